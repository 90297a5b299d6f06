//go:build !race

package dht

import (
	"errors"
	"time"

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

// sayOutnumbered is leaveFindable for an intent that may be a withdrawal, which is saved without a roll call.
func (n *node) sayOutnumbered(in Intent) record.Record {
	n.w.Helper()
	if in.Withdraw {
		return n.save(in)
	}
	return n.leaveFindable(in)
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
