package dht

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// archive returns n intents that are like in, for the first n keys.
func archive(n int, in Intent) (intents []Intent) {
	for i := range n {
		in.Key = content(i)
		intents = append(intents, in)
	}
	return intents
}

func (n *node) handOver(intents ...Intent) {
	n.w.Helper()
	if r := n.await(n.Entrust(n.clock(), intents)); r.Err != nil {
		n.w.Fatal(r.Err)
	}
}

// workDownTo runs the world until n has no more than so many records queued.
func (n *node) workDownTo(left int) {
	n.w.Helper()
	for start := n.w.now; n.Queued() > left; n.w.step() {
		if n.w.now.Sub(start) > 10*time.Minute {
			n.w.Fatalf("%d records are still queued", n.Queued())
		}
	}
}

func (n *node) recordOf(key record.Key) record.Record {
	o, _ := n.Owns(key)
	return o.Record
}

func TestWhatIsEntrustedIsTriedUntilSavedAndTheLastWordStands(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.nodes[1]
	w.cut(func(a, _ *node) bool { return a == n })
	n.handOver(archive(3, Intent{Lifetime: time.Hour})...)
	w.run(2 * time.Minute)
	if o, _ := n.Owns(content(0)); !errors.Is(o.Err, ErrNotSaved) {
		t.Errorf("the error is %v", o.Err)
	}
	n.handOver(Intent{Key: content(1), Withdraw: true})
	n.Publish(n.clock(), Intent{Key: content(2), Withdraw: true})
	n.drain()
	w.tap = nil
	n.workDownTo(0)
	w.run(time.Minute)
	w.nodes[2].expect(content(0), n.recordOf(content(0)))
	w.nodes[2].expect(content(1))
	w.nodes[2].expect(content(2))

	if w.run(time.Hour); n.Status(w.now).Owned != 1 {
		t.Error("an expired record is still counted")
	}
	if w.run(time.Hour); len(maps.Collect(n.Owned(0))) != 1 {
		t.Error("expired records are not forgotten")
	}
}
