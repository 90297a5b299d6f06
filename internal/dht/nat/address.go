package nat

import "net/netip"

// lead is by how many votes a value must be ahead to be believed, and how far
// ahead it can get. Replacing it therefore takes twice as many net votes, which
// liars who are a third of the voters manage once in four billion tries.
const lead = 16

// splitTurns is how often the lead must change before the port counts as different for everybody. Where it is, that
// happens at every other vote. A move to another port is one such change.
const splitTurns = 6

// A vote that is still level when scatteredAfter reports have each differed from the one before is one among several
// true addresses. Where there is only one, it has won long before, even if a third of the voters lie.
const scatteredAfter = 6 * lead

// A ballot is a running majority vote.
type ballot[T comparable] struct {
	believed, leader T
	margin           int
	// turns counts the changes of the lead since a value was last believed.
	turns int
}

func (b *ballot[T]) cast(v T) {
	switch {
	case b.margin == 0:
		*b = ballot[T]{leader: v, margin: 1, turns: min(b.turns+1, splitTurns)}
	case v != b.leader:
		b.margin--
	case b.margin < lead:
		b.margin++
	}
	if b.margin == lead {
		b.believed, b.turns = b.leader, 0
	}
}

// unsure allows for a lone liar.
func (b *ballot[T]) unsure() bool { return b.leader != b.believed || b.margin < lead-1 }

// An Address is a peer's public address in one IP version, as other peers
// report it. The zero value is unknown.
type Address struct {
	ip ballot[netip.Addr]
	// The port has its own vote, since some NATs show a new one to everybody.
	port ballot[uint16]
	// pool is the vote on the IP's subnet, for a NAT that has several.
	pool ballot[netip.Addr]
	// last is the IP of the latest report. changes counts how often that has changed since an IP has led in full.
	last    netip.Addr
	changes uint8
	// half says that half a vote has been cast by silence.
	half bool
}

// Vote takes one peer's report. Voters must be of our choosing.
func (a *Address) Vote(seen netip.AddrPort) {
	if seen.Addr() != a.last {
		a.last, a.changes = seen.Addr(), min(a.changes+1, scatteredAfter)
	}
	a.castIP(seen.Addr())
	a.port.cast(seen.Port())
}

func (a *Address) castIP(ip netip.Addr) {
	a.ip.cast(ip)
	a.pool.cast(poolOf(ip))
	if a.ip.margin == lead {
		a.changes = 0
	}
}

// poolOf returns the first address of ip's /24 or /64.
func poolOf(ip netip.Addr) netip.Addr {
	subnet, _ := ip.Prefix(min(ip.BitLen()-8, 64)) // The length fits.
	return subnet.Addr()
}

// Scattered reports whether so many IPs are reported that none will win.
func (a *Address) Scattered() bool { return a.changes == scatteredAfter && a.ip.margin <= 1 }

// Abstain takes a voter that was silent, which is half a vote for the address that stands, if any does. So
// it takes over a third of all who are drawn to move a peer, and liars cannot once the honest have died.
func (a *Address) Abstain(standing netip.AddrPort) {
	if a.half = !a.half; a.half || !standing.IsValid() {
		return
	}
	// A port of 0 only says that the vote was split, which silence itself may have caused.
	a.castIP(standing.Addr())
	if standing.Port() != 0 {
		a.port.cast(standing.Port())
	}
}

// Assume settles the vote for addr.
func (a *Address) Assume(addr netip.AddrPort) {
	for range 2 * lead {
		a.Vote(addr)
	}
}

// Get returns the address. Its IP is invalid unless the voters agree on one, and
// its port 0 unless they agree on that.
func (a *Address) Get() netip.AddrPort { return netip.AddrPortFrom(a.ip.believed, a.port.believed) }

// Leading returns the IP that has the most votes so far, however few those are.
func (a *Address) Leading() netip.Addr { return a.ip.leader }

// Unsure reports whether more votes could soon change the address.
func (a *Address) Unsure() bool {
	split := a.port.believed == 0 && a.port.margin <= 1 && a.port.turns == splitTurns
	return a.ip.unsure() || (a.port.unsure() && !split)
}
