package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// While a peer was away, any quorum of its neighbours may have saved a record. Whoever has stayed would have that too.
// If the peer finds only others who have been away, it cannot say that a key has nothing while a quorum is unheard.

// stayed reports whether the neighbour has said that it lacks nothing.
func (o Outcome) stayed() bool { return o.CaughtUp && !o.Unsettled }

// unheardIn returns the neighbours who were silent in a round, unless one who has stayed took part.
func unheardIn(this *round) (unheard []keyspace.Point) {
	for _, a := range this.neighbours {
		if a.stayed() {
			return nil
		}
		if !a.Answered {
			unheard = append(unheard, a.with.Position)
		}
	}
	return unheard
}

// noteCompared takes a session that has left nothing to fetch.
func (c *catchUp) noteCompared(with keyspace.Point, o Outcome) {
	c.unheard = slices.DeleteFunc(c.unheard, func(p keyspace.Point) bool { return p == with })
	if o.stayed() || len(c.unheard) < record.Quorum {
		c.unheard = nil
	}
}

// quorumUnheard reports whether so many of the unheard are still listed within a ball.
func (r *Repairer) quorumUnheard(ball keyspace.Ball) bool {
	n := 0
	for _, position := range r.catchUp.unheard {
		if _, listed := r.members.Get(position); listed && ball.Has(position) {
			n++
		}
	}
	return n >= record.Quorum
}
