package nat

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// It takes a vote to gain an address. This file has the ways of losing one that need none.

// MayBeAt reports whether the peer may still have an earlier public IP, in a version in which it knows of none.
func (m *Monitor) MayBeAt(ip netip.Addr) bool {
	f := &m.families[wire.IPOf(netip.AddrPortFrom(ip, 0))]
	return !f.public.IsValid() && !f.gone && (ip.Is4() || m.local.public[f.ip].Addr() == ip)
}

// followMachine takes a change of the machine's addresses.
//
// An IPv6 address that it has left is given up at once. Most traffic goes by IPv4, so there only polls vote, and the
// silent could keep it standing for as long as they are listed. The new one needs a vote, as a VPN may hide it.
func (m *Monitor) followMachine(f *family, before *Local) {
	left := f.public.IsValid() && m.local.hasLeft(f.public.Addr(), before)
	had, has := before.public[f.ip], m.local.public[f.ip]
	// A machine without a link has no address in either version, and keeps the standing ones until it is back.
	isBackElsewhere := f.public.IsValid() && !had.IsValid() && has.Addr() != f.public.Addr()
	replaced := (left || isBackElsewhere) && has.IsValid()
	switch {
	case !f.public.IsValid() && had.IsValid() && m.local.hasLeft(had.Addr(), before):
		m.Changed() // MayBeAt has.
	case !m.ep.Families.Usable[f.ip]:
		m.giveUp(f, left)
	case replaced && f.ip == wire.IPv6:
		f.votes = Address{}
		m.leave(f)
	}
}

// ForgetFormer gives up an IPv6 address of an earlier life if the machine now sends from another. Behind a NAT, which
// IPv6 seldom has, that costs a vote. A peer's only address is kept, since a founder would have no other to serve at.
func (m *Monitor) ForgetFormer() {
	f, own := &m.families[wire.IPv6], m.local.public[wire.IPv6]
	if len(m.Addresses()) == 2 && own.IsValid() && own.Addr() != f.public.Addr() {
		f.leave(m.env.Now())
	}
}

// leave gives up an address that is dead, in an IP version that may well work.
func (m *Monitor) leave(f *family) {
	m.env.Inform("this node has left a public address, and asks peers for the new one", "address", f.public)
	f.leave(m.env.Now())
	m.save(f)
	m.Changed()
}

func (f *family) leave(now time.Time) {
	f.public, f.gone, f.doubted = netip.AddrPort{}, true, time.Time{}
	f.ports = portTrial{}
	f.forgetProof(now)
}

// forgetProof takes a move. The verdict stands until probes overturn it. Liars can withhold every knock, and
// the address that is listed is dead in any case.
func (f *family) forgetProof(now time.Time) {
	f.dialBack = dialBack{open: f.open, saved: f.saved, opened: now}
}

// followPool takes a report in a vote that no IP will win, and reports whether that has changed the address.
//
// Behind a NAT with a pool, no true address need have more votes than a false one. So the vote is on their subnet, and
// any address in that will do: none of them leads a stranger to the peer. Without such a subnet it has no address.
func (m *Monitor) followPool(f *family, reported netip.Addr) bool {
	pool := f.votes.pool
	// Only a member needs more than a vote to move.
	outvoted := !f.open && !pool.unsure() && poolOf(f.public.Addr()) != pool.believed
	switch {
	case f.public.IsValid() && !outvoted && !f.isAbandoned(m.env.Now()):
		return false
	case !pool.unsure() && poolOf(reported) == pool.believed:
		m.adopt(f, netip.AddrPortFrom(reported, 0))
	case f.public.IsValid() && pool.unsure():
		m.leave(f)
	default:
		return false
	}
	return true
}

// isAt reports whether a peer that sees ip sees the standing address.
func (f *family) isAt(ip netip.Addr) bool {
	return ip == f.public.Addr() || (f.pooled && poolOf(ip) == poolOf(f.public.Addr()))
}

// isAbandoned reports whether for some time all datagrams have been sent to other addresses than the standing one.
func (f *family) isAbandoned(now time.Time) bool {
	return !f.doubted.IsZero() && now.Sub(f.doubted) > abandonedAfter
}
