package attack

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A roster lists peers in order of position, so every subtree of the key space
// is a slice of it.
type roster []member

type member struct {
	position keyspace.Point
	peer     plan.PeerID
	// from and until bound the time for which the peer is of use.
	from, until time.Duration
}

func (m member) upAt(t time.Duration) bool { return m.from <= t && t < m.until }

func accomplicesOf(p *plan.Plan) roster {
	return rosterOf(p, func(peer *plan.Peer) (time.Duration, bool) {
		if peer.Honest() || p.Attacks[peer.Attack].Kind == scenario.Spam {
			return 0, false
		}
		return hostileFrom(&p.Attacks[peer.Attack]), true
	})
}

// honestOf returns what a crawl of the network would show. Peers behind a NAT
// have a place in it, but are never of use.
func honestOf(p *plan.Plan) roster {
	return rosterOf(p, func(peer *plan.Peer) (time.Duration, bool) {
		if peer.NAT {
			return scenario.Forever, true
		}
		return -scenario.Forever, peer.Honest()
	})
}

// rosterOf lists the peers that pick takes. Each is of use from its first start
// to its last stop, but not before the time that pick gives.
func rosterOf(p *plan.Plan, pick func(*plan.Peer) (time.Duration, bool)) roster {
	all := make(roster, len(p.Peers))
	for i, peer := range p.Peers {
		all[i] = member{peer.Position, plan.PeerID(i), scenario.Forever, scenario.Forever}
		if peer.First && p.Scenario.Start == scenario.Settled {
			all[i].from = -scenario.Forever
		}
	}
	for _, steps := range [][]plan.Step{p.Setup, p.Script} {
		for _, step := range steps {
			switch step.Do {
			case plan.Start:
				all[step.Peer].from, all[step.Peer].until = min(all[step.Peer].from, step.At), scenario.Forever
			case plan.Stop, plan.CutPower:
				all[step.Peer].until = step.At
			}
		}
	}
	var r roster
	for i, m := range all {
		if from, ok := pick(&p.Peers[i]); ok {
			m.from = max(m.from, from)
			r = append(r, m)
		}
	}
	slices.SortFunc(r, func(a, b member) int { return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.peer, b.peer)) })
	return r
}

// nearest returns the n members closest to point that are of use at the given
// time, the closest first, after passing over skip members of any kind.
func (r roster) nearest(point keyspace.Point, skip, n int, at time.Duration) []member {
	found := make([]member, 0, n)
	for m := range r.outward(point, skip) {
		if len(found) == n {
			break
		}
		if m.upAt(at) {
			found = append(found, m)
		}
	}
	return found
}

// outward yields the members in order of distance from point, but for the first skip.
func (r roster) outward(point keyspace.Point, skip int) iter.Seq[member] {
	return func(yield func(member) bool) { r.walk(point, skip, yield) }
}

func (r roster) walk(point keyspace.Point, skip int, yield func(member) bool) bool {
	switch {
	case skip >= len(r):
		return true
	case len(r) == 1:
		return yield(r[0])
	}
	near, far := r.split(point)
	return near.walk(point, skip, yield) && far.walk(point, max(skip-len(near), 0), yield)
}

// in returns the members in a range.
func (r roster) in(within keyspace.Range) roster {
	r = r[sort.Search(len(r), func(i int) bool { return r[i].position >= within.First }):]
	return r[:sort.Search(len(r), func(i int) bool { return r[i].position > within.Last })]
}

// draw returns a random member that is of use at the given time and whose position ends in
// the same so many bits as column, if there is any.
func (r roster) draw(dice *rand.Rand, column keyspace.Point, bits int, at time.Duration) (member, bool) {
	start := dice.IntN(max(len(r), 1))
	for i := range r {
		if m := r[(start+i)%len(r)]; membership.SameColumn(m.position, column, bits) && m.upAt(at) {
			return m, true
		}
	}
	return member{}, false
}

// split cuts two or more members at the first bit in which they differ.
func (r roster) split(point keyspace.Point) (near, far roster) {
	bit := keyspace.Point(1<<63) >> r[0].position.Depth(r[len(r)-1].position)
	if bit == 0 {
		return r[:1], r[1:]
	}
	i := sort.Search(len(r), func(i int) bool { return r[i].position&bit != 0 })
	if point&bit == 0 {
		return r[:i], r[i:]
	}
	return r[i:], r[:i]
}

// at returns the peer that stands at position.
func (r roster) at(position keyspace.Point) (plan.PeerID, bool) {
	i, ok := slices.BinarySearchFunc(r, position, func(m member, p keyspace.Point) int { return cmp.Compare(m.position, p) })
	if !ok {
		return plan.Nobody, false
	}
	return r[i].peer, true
}
