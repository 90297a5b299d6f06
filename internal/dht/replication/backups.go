package replication

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// When nearly all members are back on backups, one that answers late may be the only holder of all that was saved
// since. Liars can answer late too, so it has only as long as any holder has to begin a hand-over, and then for as long
// as missed versions come.

// soleHolderWait is how long it has for each reply. That is all the time that a lookup has.
const soleHolderWait = 10 * time.Second

// justRestored reports whether the peer is on a backup, and holders still have time to give it what that lacks.
func (r *Repairer) justRestored() bool {
	return r.forgot && r.keptRecords() && !r.nothingComes()
}

// unwitnessed is as in a tally.
func (r *Repairer) unwitnessed(members []member) bool {
	if !r.justRestored() {
		return false
	}
	known, witnesses := 1, 0
	for i := range members {
		n := &members[i]
		if n.spoke || n.wait != notAwaited {
			known++
		}
		if heardOut := n.compared && n.wait == notAwaited; heardOut && n.caughtUp && !n.forgot {
			witnesses++
		}
	}
	return witnesses*threat.OneIn <= known
}

// mayBeSoleHolder reports whether a neighbour is a source that is worth soleHolderWait. No round waits so long.
func (r *Repairer) mayBeSoleHolder(position keyspace.Point) bool {
	if !r.catchUp.done || !r.justRestored() {
		return false
	}
	s := r.sources.find(position)
	return s != nil && r.awaits(s) != notAwaited
}
