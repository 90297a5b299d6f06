package rollcall

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A node that starts with a new identity leaves the old one in the lists for half an hour, at the same address and
// port. Only one of them can be running there. So in a network that is called in full, an address counts once towards
// the roll, and once in a call. journal/bugs/membership/x-roll-too-high.md has what liars can make of that.

// countAddresses returns how many addresses the listed members have, or 0 if each identity is to count.
func (r *Roll) countAddresses() float64 {
	if r.Large() || r.Crowded() {
		return 0
	}
	taken, shared := map[netip.AddrPort]bool{}, 0
	for e := range r.members.Zone.In(keyspace.All) {
		c, usable := r.members.Contact(e)
		if !usable || e.Addrs()[wire.IPOf(c.Addr)] != c.Addr {
			continue // It was only sighted there, and a liar may have relayed that.
		}
		if taken[c.Addr] {
			shared++
		}
		taken[c.Addr] = true
	}
	if shared == 0 {
		return 0
	}
	return float64(r.members.Zone.Len() - shared)
}

// isEcho reports whether another identity has already been counted for p's address.
func (d *round) isEcho(p *member) bool {
	counted := func(other *member) bool { return other != p && other.there && other.Addr == p.Addr }
	return d.r.addresses > 0 && slices.ContainsFunc(d.called, counted)
}
