//go:build !race

package dht

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
)

// leaveFindable is save for an owner that hears too few of the roll. The record must be findable, and not called saved.
func (n *node) leaveFindable(in Intent) record.Record {
	n.w.Helper()
	if r := n.await(n.Publish(n.clock(), in)); !errors.Is(r.Err, ErrFewHolders) {
		n.w.Fatalf("a publish gave %v, want a record that is findable and not saved", r.Err)
	}
	n.w.run(time.Second)
	return n.publisher.Latest(in.Key)
}

// judgeHoldersAlone is for a test of when a reader may do without silent holders, in a world where so few members are
// left that no record is settled. From now on a lookup counts as settled if its reader's small side is all that stands
// in the way. So the test still tells such an answer from one that has timed out, and from one with an older version.
func (w *world) judgeHoldersAlone() { w.judgesHoldersAlone = true }

// judgeInFull ends that, for a part of a story in which enough members answer and a lookup must really settle.
func (w *world) judgeInFull() { w.judgesHoldersAlone = false }

func (w *world) asJudged(r Result) Result {
	if w.judgesHoldersAlone && errors.Is(r.Err, query.ErrOutnumbered) {
		r.Err, r.Records, r.Unconfirmed, r.Unsure, r.Next.After = nil, r.Unconfirmed, nil, true, 1
	}
	return r
}

// letRollsFall has each node's roll follow its list from now on, as it does once the missing have been gone for the
// longest lifetime. Any 8 members can then save by themselves, and only the holders' doubts keep the rest from denying.
func (w *world) letRollsFall() {
	w.repeat(time.Second, func() {
		for _, n := range w.nodes {
			if n.Peer != nil && !n.paused && n.rollCall.Ready() && n.rollCall.Short() {
				n.rollCall.Assume()
			}
		}
	})
}
