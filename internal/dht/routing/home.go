package routing

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Rings is how many groups of members beyond a home a lookup may ask, when the home has died.
	Rings = 4

	// A home may be crowded if it has over CrowdCount members. It is crowded if, besides, a stretch of it
	// where CrowdStretch of a member is expected has CrowdProof of them, which is as many
	// announcements as fit in a datagram. Honest members are that dense once in 50,000 tries.
	CrowdCount, CrowdStretch, CrowdProof = 4 * membership.HomeSize, 0.8, 7

	// SurelyNamed is how many members of each cell a sample of a home has before it has more of any.
	SurelyNamed = 3

	// walkTime is what it costs to go past one member in order of distance.
	walkTime = 40 * time.Nanosecond
)

// Home returns the members of a point's home: all within the radius, and at least the closest
// HomeSize. An attacker's IDs add to the first of those groups, and can take nobody's place in it.
func (t *Table) Home(point keyspace.Point) []membership.Entry {
	return t.ring(t.homeOf(point), 0)
}

func (t *Table) homeOf(point keyspace.Point) keyspace.Ball {
	return keyspace.Ball{Centre: point, Radius: t.members.Radius(membership.HomeSize)}
}

// ring returns a home for 0, and otherwise the nth group of HomeSize members beyond it.
func (t *Table) ring(home keyspace.Ball, n int) []membership.Entry {
	return t.ringIn(make([]membership.Entry, 0, 2*membership.HomeSize), home, n)
}

// ringIn is ring in the room of an empty slice, which can then be on the caller's stack.
func (t *Table) ringIn(entries []membership.Entry, home keyspace.Ball, n int) []membership.Entry {
	ring, walked := 0, 0
	for e := range t.members.Live(&t.members.Zone.Roster, home.Centre) {
		if len(entries) >= membership.HomeSize && !home.Has(e.Position) {
			if ring == min(n, Rings) {
				break
			}
			entries, ring = entries[:0], ring+1
		}
		if len(entries) == cap(entries) {
			entries = slices.Grow(entries, max(t.members.Zone.Count(home.Hull())-len(entries), 1)) // A crowd may be thousands.
		}
		entries, walked = append(entries, e), walked+1
	}
	t.spendOnWalk(walked)
	if ring < n {
		return nil
	}
	return entries
}

func (t *Table) spendOnWalk(members int) { t.env.Spend(time.Duration(members) * walkTime) }

// lingering counts the members of a home that have lately lapsed. A crowd counts for an hour
// after it has gone, which gives the salted replicas time to bring the home up to date.
//
// If much of the network has lapsed with them, they count only within the narrower home that they had.
func (t *Table) lingering(home keyspace.Ball) (n int) {
	if size := t.members.LatelySize(); size > t.members.Size() {
		home.Radius = min(home.Radius, keyspace.Radius(membership.HomeSize, size))
	}
	for e := range t.members.LatelyLapsed(home.Hull()) {
		if home.Has(e.Position) {
			n++
		}
	}
	return n
}

// Spread puts entries in an order such that any number of the first are a fair sample. It is random,
// but takes turns among the parts of the ball, so IDs that are packed together get only the turns
// of the part that they stand in. Those who have just joined a crowd come last, so that the holders
// are still found until they have copied their records elsewhere.
func (t *Table) Spread(ball keyspace.Ball, entries []membership.Entry) []membership.Entry {
	env.Draw(t.env.Rand, entries, len(entries))
	return t.TakeTurns(ball, entries)
}

// TakeTurns is Spread for entries that are in a random order already.
func (t *Table) TakeTurns(ball keyspace.Ball, entries []membership.Entry) []membership.Entry {
	if len(entries) <= membership.HomeSize {
		return entries
	}
	// Chance alone puts few parts over a fair number, so ordinary homes are simply shuffled.
	const parts, fair, usual = membership.HomeSize, SurelyNamed, 4 * membership.HomeSize
	var taken [2][parts]int
	// It is a counting sort by round. places has each entry's round at first, and then where it goes.
	places, starts := make([]int, 0, usual), append(make([]int, 0, 2*usual), make([]int, 2*len(entries)+1)...)
	doubled := float64(len(entries)) > 2*ball.Radius.Share()*t.members.Size()
	for _, e := range entries {
		part, junior := min(ball.Centre.To(e.Position)/(ball.Radius/parts+1), parts-1), 0
		if doubled && t.members.Junior(e.Position) {
			junior = 1
		}
		round := max(taken[junior][part]-fair+1, 0) + junior*len(entries)
		places = append(places, round)
		starts[round+1]++
		taken[junior][part]++
	}
	for round := 1; round < len(starts); round++ {
		starts[round] += starts[round-1]
	}
	for i, round := range places {
		places[i] = starts[round]
		starts[round]++
	}
	for i := range entries {
		for j := places[i]; j != i; j = places[i] {
			entries[i], entries[j], places[i], places[j] = entries[j], entries[i], places[j], j
		}
	}
	return entries
}

// thinSubnets leaves out those who exceed the subnet limit, and keeps the order of the rest. The peer itself is the
// last to go, and those who have missed the most requests are the first, or the dead could hide a survivor.
func (t *Table) thinSubnets(entries []membership.Entry, families rpc.Families) []membership.Entry {
	excess := func(entries []membership.Entry) (over []keyspace.Point) {
		var subnets network.SubnetCount
		for _, e := range entries {
			addr := families.Pick(t.members.Addrs(e))
			if addr.IsValid() && !subnets.Admit(addr, t.env.Rules.SubnetLimit) {
				over = append(over, e.Position)
			}
		}
		return over
	}
	// Only a part of a crowd is named in any case.
	if t.env.Rules.SubnetLimit == 0 || len(entries) > CrowdCount || excess(entries) == nil {
		return entries
	}
	misses := func(e membership.Entry) int {
		if e.Position == t.env.Self.Position {
			return -1
		}
		missed, _ := t.Misses(e.Position)
		return missed
	}
	byMisses := func(a, b membership.Entry) int { return misses(a) - misses(b) }
	sorted := slices.Clone(entries)
	slices.SortStableFunc(sorted, byMisses)
	over := excess(sorted)
	return slices.DeleteFunc(entries, func(e membership.Entry) bool { return slices.Contains(over, e.Position) })
}

// name returns contacts for the first n entries that the asker can use, within the subnet limit.
func (t *Table) name(entries []membership.Entry, families rpc.Families, n int) []wire.Contact {
	var subnets network.SubnetCount
	contacts := make([]wire.Contact, 0, min(n, len(entries)))
	for _, e := range t.thinSubnets(entries, families) {
		if len(contacts) == n {
			break
		}
		if addr := families.Pick(t.members.Addrs(e)); addr.IsValid() && subnets.Admit(addr, t.env.Rules.SubnetLimit) {
			contacts = append(contacts, wire.Contact{ID: e.ID(), Addr: addr})
		}
	}
	return contacts
}

// Stretch draws a part of home to test for a crowd, in a network of the given size.
func Stretch(e *env.Env, home keyspace.Ball, size float64) keyspace.Range {
	first := home.Centre ^ keyspace.Range{Last: keyspace.Point(home.Radius)}.Pick(e.Rand)
	return keyspace.Range{First: first, Last: first + min(keyspace.Point(keyspace.Radius(CrowdStretch, size)), keyspace.All.Last-first)}
}

// LatelySize returns the size of the network that members who have lately lapsed are measured against, and whether the peer has run for long enough to have counted them all.
func (t *Table) LatelySize() (size float64, counted bool) {
	return t.members.LatelySize(), t.members.SawThemLapse()
}

// MayBeCrowded reports whether our own list counts so many in the home of point that a reader would ask for proof.
func (t *Table) MayBeCrowded(point keyspace.Point) bool {
	m, home := t.members, t.homeOf(point)
	if !m.Knows(point) || m.Zone.Count(home.Hull())+m.Lapsed.Count(home.Hull()) <= CrowdCount {
		return false
	}
	return len(t.Home(point))+t.lingering(home) > CrowdCount
}

// Crowded reports whether our own list shows a crowd in the home of point. That is so if the home can be trusted
// with no owner at all, or by the test that a lookup from elsewhere would have each of its paths make.
func (t *Table) Crowded(point keyspace.Point) bool {
	m := t.members
	if !t.MayBeCrowded(point) {
		return false
	}
	if Readers.Capacity(t.population(point, nobody)) == 0 {
		return true
	}
	return t.dense(point, m.LatelySize(), t.env.Now().Add(-membership.CrowdLingers)) || m.LatelySize() > m.Size() && t.dense(point, m.Size(), t.env.Now())
}

// dense reports whether the members who were live at some time since then make a crowd at point, in a network of the given size.
func (t *Table) dense(point keyspace.Point, size float64, then time.Time) bool {
	home := keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, size)}
	for range Paths {
		n := 0
		for e := range t.members.Lately(Stretch(t.env, home, size)) {
			if !e.Live(then) {
				break
			}
			if n++; n == CrowdProof {
				return true
			}
		}
	}
	return false
}
