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
