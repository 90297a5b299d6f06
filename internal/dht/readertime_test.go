//go:build !race

package dht

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// By their clocks all others have lapsed, and the record has run out. So they seem to be the whole network.
func TestReadersWhoseClocksAreHoursFastDenyNoRecord(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ fast, dead int }{{1, 0}, {1, 16}, {3, 0}, {3, 13}} {
		t.Run(fmt.Sprintf("%d fast and %d dead", c.fast, c.dead), func(t *testing.T) {
			w := newWorld(t, 20-c.fast)
			if 3*(20-c.dead) <= 20 {
				w.judgeHoldersAlone()
			}
			for range c.fast {
				n := w.add()
				n.monotonic = true
				n.start().awaitServing()
			}
			saved, fast := w.nodes[0].save(provide(0)), w.nodes[20-c.fast:]
			w.run(5 * time.Minute)
			setClocks := func(offset time.Duration) {
				for _, n := range fast {
					n.offset = offset
					n.resume()
				}
			}
			kill(w.nodes[:c.dead])
			setClocks(3 * time.Hour)
			for began := w.now; w.now.Sub(began) < 3*time.Minute; w.run(time.Second) {
				if r := fast[0].find(content(0)); errors.Is(r.Err, ErrNotFound) {
					t.Fatalf("after %v it is not found", w.now.Sub(began))
				}
			}
			setClocks(0)
			w.run(2 * time.Minute)
			fast[0].expect(content(0), saved)
		})
	}
}

// The reader has its answers, and is writing the mark of what they showed. That is renewed while it stands still.
// On waking it hears from the disk before any timer fires.
func TestAReaderThatStandsStillDuringALookupDeniesNoRecord(t *testing.T) {
	t.Parallel()
	for name, standStill := range map[string]func(*node, time.Duration){
		"suspended": (*node).suspend,
		"paused": func(n *node, d time.Duration) {
			n.paused = true
			n.w.run(d)
			n.resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 12)
			reader, in := w.add(), renewed(0)
			reader.monotonic, in.Lifetime = true, 2*time.Minute
			reader.start().awaitServing()
			w.nodes[0].save(in)
			w.run(10 * time.Second)
			call := reader.Lookup(reader.clock(), Query{Key: in.Key})
			for reader.drain(); !slices.ContainsFunc(reader.unsynced, func(e Entry) bool { return e.Shelf == disk.Marks }); {
				if w.step(); len(reader.results[call]) > 0 {
					t.Fatal("the lookup has ended without a mark")
				}
			}
			standStill(reader, 3*time.Minute)
			if r := reader.await(call); len(r.Records) == 0 && !errors.Is(r.Err, ErrTimedOut) {
				t.Errorf("the error is %v", r.Err)
			}
			w.run(time.Minute)
			reader.expect(in.Key, w.nodes[0].publisher.Latest(in.Key))
		})
	}
}

// The others have shared the wrong time for a while, as Sybils would. The reader asks before its clock has been voted on.
func TestAReaderWhoseClockHasJustJumpedDeniesNoRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	for range 3 {
		n := w.add()
		n.monotonic = true
		n.start().awaitServing()
	}
	w.nodes[0].save(provide(0))
	w.run(5 * time.Minute)
	reader := w.nodes[14]
	for _, n := range w.nodes[15:] {
		n.offset = 3 * time.Hour
		n.resume()
	}
	w.run(time.Minute)
	reader.offset = 3 * time.Hour
	reader.resume()
	if r := reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the error is %v", r.Err)
	}
}

// As in soak seed 74, the owner's clock is slow by over half of the lifetime.
func TestARenewedRecordIsNotDeniedBetweenTheRenewalsOfASlowOwner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, in := w.add(), renewed(0)
	owner.offset, in.Lifetime = -167*time.Second, 217*time.Second
	owner.start().awaitServing()
	w.run(time.Minute)
	owner.save(in)
	denied := false
	for range 60 {
		denied = denied || errors.Is(w.nodes[0].find(in.Key).Err, ErrNotFound)
		w.run(10 * time.Second)
	}
	if denied {
		t.Error("the record was not found")
	}
}
