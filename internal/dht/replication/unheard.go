package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// While a peer was away, any quorum of its neighbours may have saved a record. Whoever has stayed would have that too.
// If the peer finds only others who have been away, it cannot say that a key has nothing while a holder is unheard
// that may be the last of such a quorum. The rest of it are unheard too, or have forgotten what they signed for.

// stayed reports whether the neighbour has said that it lacks nothing.
func (o Outcome) stayed() bool { return o.CaughtUp && !o.Unsettled }

// forgot reports whether the neighbour has said that it may have signed for records which it lacks.
func (o Outcome) forgot() bool { return o.Rootless && o.Unsettled }

// manyForgetful is more members than lose their disks together by chance.
const manyForgetful = 3

// A gap is the members who may have saved records that the peer could not copy.
type gap struct {
	unheard, forgetful []keyspace.Point
	// quorum is how many of them it takes for a doubt.
	quorum int
	// lapses is when all of the unheard will have, but for those who run. Others can reach them, or they lie.
	lapses time.Time
}

// gapAfter returns what a round has left, which is nothing if one who has stayed took part.
func (r *Repairer) gapAfter(this *round) gap {
	g := gap{quorum: record.Quorum, lapses: r.env.Now().Add(membership.Lifetime)}
	compared := 0
	for _, a := range this.neighbours {
		if a.Compared {
			compared++
		}
		switch {
		case a.stayed():
			return gap{}
		case !a.Answered:
			g.unheard = append(g.unheard, a.with.Position)
		case a.forgot():
			g.forgetful = append(g.forgetful, a.with.Position)
		}
	}
	// If more have forgotten than liars explain, the rest may be on old disks without knowing it.
	if len(g.forgetful) >= manyForgetful && float64(len(g.forgetful)) >= rpc.Plenty*float64(compared) {
		g.quorum = manyForgetful
	}
	if r.forgot {
		g.forgetful = append(g.forgetful, r.env.Self.Position)
	}
	return g
}

// noteCompared takes a session that has left nothing to fetch.
func (g *gap) noteCompared(with keyspace.Point, o Outcome) {
	if i := slices.Index(g.unheard, with); i >= 0 {
		g.unheard = slices.Delete(g.unheard, i, i+1)
		if o.forgot() {
			g.forgetful = append(g.forgetful, with)
		}
	}
	if o.stayed() || len(g.unheard) == 0 {
		*g = gap{}
	}
}

// quorumUnheard reports whether a quorum of the gap lies within a ball, of whom one who is unheard is still listed.
func (r *Repairer) quorumUnheard(ball keyspace.Ball) bool {
	g, n, awaited := &r.catchUp.gap, 0, false
	if !r.env.Now().Before(g.lapses) {
		return false
	}
	for _, position := range g.unheard {
		if ball.Has(position) {
			_, listed := r.members.Get(position)
			n, awaited = n+1, awaited || listed
		}
	}
	for _, position := range g.forgetful {
		if ball.Has(position) {
			n++
		}
	}
	return awaited && n >= g.quorum
}
