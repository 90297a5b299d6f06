//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests each play a partition, and an outage that sends a reader the same datagrams.

// heardBy collects the datagrams that reach a node from now on. It must be called after any other use of the tap.
func (w *world) heardBy(reader *node) *[]string {
	heard, passes := new([]string), w.tap
	w.tap = func(from *node, d Datagram) bool {
		delivered := passes == nil || passes(from, d)
		if delivered && w.at(d.To) == reader {
			*heard = append(*heard, string(d.Data))
		}
		return delivered
	}
	return heard
}

// Two thirds of the members are cut off and withdraw a record, or they have died. Its last holders must then show it,
// and cannot call it settled.
func TestAWithdrawalBeyondAPartitionLooksLikeARecordThatHasOutlivedMostHolders(t *testing.T) {
	t.Parallel()
	play := func(parted bool) []string {
		w := newWorld(t, 12)
		owner, reader, beyond := w.nodes[11], w.nodes[1], w.nodes[4:]
		old := owner.save(provide(0))
		w.cut(func(a, b *node) bool { return slices.Contains(beyond, a) && !slices.Contains(beyond, b) })
		heard := w.heardBy(reader)
		var withdrawal Call
		if parted {
			withdrawal = owner.Publish(owner.clock(), Intent{Key: content(0), Withdraw: true})
		} else {
			kill(beyond)
		}
		w.run(2 * time.Minute)
		r := reader.await(reader.Find(reader.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20}))
		if !errors.Is(r.Err, ErrTimedOut) || !slices.Equal(r.Unconfirmed, []record.Record{old}) || r.Reason != lookup.NetworkSplit {
			t.Errorf("with parted %t, there are %d records, %v and the reason %v", parted, len(r.Records), r.Err, r.Reason)
		}
		until := slices.Clone(*heard)
		if parted {
			if err := owner.await(withdrawal).Err; err != nil {
				t.Fatalf("the withdrawal gave %v", err)
			}
			w.tap = nil
			w.run(time.Minute)
			reader.expect(content(0))
		}
		return until
	}
	if a, b := play(true), play(false); len(a) == 0 || !slices.Equal(a, b) {
		t.Errorf("the reader has heard %d and %d datagrams, which differ", len(a), len(b))
	}
}

// A third of the members are cut off and have the liars' help, or they have left for good. The rest cannot tell which,
// and need not wait, since that side saves nothing.
func TestAThirdWhoAreMissingSaveNothingAndKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	const members, missing, liars = 36, 12, 7
	for _, parted := range []bool{true, false} {
		w := newPublicWorld(t, members, nil)
		owner, reader := w.nodes[1], w.nodes[20]
		w.part(members, missing, liars)
		if !parted {
			kill(w.nodes[:missing])
		}
		for i, wait := range []time.Duration{time.Minute, membership.Lifetime} {
			w.run(wait)
			reader.expect(content(0))
			reader.save(provide(1 + i))
			if !parted {
				continue
			}
			owner.leaveFindable(provide(3 + i))
			if owner.denies(content(1 + i)) {
				t.Errorf("after %v more the small side denies a saved key", wait)
			}
		}
	}
}
