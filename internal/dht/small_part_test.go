//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about how much of the network a reader must hear to call a record the newest.

// expectUnconfirmed is expect for a reader that hears too little of the network to settle anything.
func (n *node) expectUnconfirmed(key record.Key, want ...record.Record) {
	n.w.Helper()
	r := n.find(key)
	if !errors.Is(r.Err, ErrTimedOut) || r.Reason != lookup.NetworkSplit || !slices.Equal(r.Unconfirmed, want) {
		n.w.Fatalf("lookup gave %d records, %d unconfirmed ones, reason %q and error %v, want %d unconfirmed ones",
			len(r.Records), len(r.Unconfirmed), r.Reason, r.Err, len(want))
	}
}

func TestAReaderThatIsCutOffWithFourOfTwelveDoesNotSettleAWithdrawnRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	large, owner := slices.Clone(w.nodes[4:]), w.nodes[5]
	offer := owner.save(renewed(0))
	light := w.lightClient(12, w.nodes[:7], w.nodes[0])()
	w.cut(func(a, b *node) bool { return slices.Contains(large, a) != slices.Contains(large, b) })
	w.run(time.Minute)
	owner.save(Intent{Key: content(0), Withdraw: true})
	// The far side lapses from the lists in between.
	for _, wait := range []time.Duration{time.Minute, 35 * time.Minute} {
		w.run(wait)
		w.nodes[0].expectUnconfirmed(content(0), offer)
		if r := light.find(content(0)); len(r.Records) > 0 || !slices.Equal(r.Unconfirmed, []record.Record{offer}) {
			t.Errorf("a light client got %d records, %d unconfirmed ones and %v", len(r.Records), len(r.Unconfirmed), r.Err)
		}
	}
	w.tap = nil
	w.run(5 * time.Minute)
	w.nodes[0].expect(content(0))
}

// The second history is the limit: a reader cannot settle the first, and not the second.
func TestFiveOfTwelveWhoAreLeftLookLikeFiveWhoAreCutOff(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		w := newWorld(t, 12)
		rest := slices.Clone(w.nodes[5:])
		offer := w.nodes[5].save(renewed(0))
		if cutOff {
			w.cut(func(a, b *node) bool { return slices.Contains(rest, a) != slices.Contains(rest, b) })
			rest[0].await(rest[0].Publish(rest[0].clock(), Intent{Key: content(0), Withdraw: true}))
		} else {
			kill(rest)
		}
		w.run(2 * time.Minute)
		w.nodes[0].expect(content(0), offer)
	}
}

func TestAnAddressSettlesWithoutARollCallOnAnOrdinaryDayAndWithOneWhileHalfAreOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	w.run(2 * time.Minute)
	reader, owners := w.nodes[0], w.nodes[1:11]
	find := func() (waves int) {
		t.Helper()
		before := reader.rollCall.Waves()
		for _, owner := range owners {
			if r := reader.find(record.AddressOf(owner.contact.Key)); len(r.Records) != 1 {
				t.Errorf("a lookup gave %d records and %v", len(r.Records), r.Err)
			}
		}
		return reader.rollCall.Waves() - before
	}
	kill(w.nodes[52:])
	if waves := find(); waves > 0 {
		t.Errorf("it sent %d waves of pings", waves)
	}
	kill(w.nodes[30:52])
	w.run(2 * time.Minute)
	find()
}

func TestAWithdrawalIsNotCalledSavedOnTheSmallerSideOfAPartition(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	small, owner := slices.Clone(w.nodes[:9]), w.nodes[1]
	offer := owner.save(renewed(0))
	w.cut(func(a, b *node) bool { return slices.Contains(small, a) != slices.Contains(small, b) })
	w.run(time.Minute)
	if err := owner.await(owner.Publish(owner.clock(), Intent{Key: content(0), Withdraw: true})).Err; !errors.Is(err, quorum.ErrOutnumbered) {
		t.Errorf("the withdrawal gave %v", err)
	}
	w.run(time.Minute)
	w.nodes[10].expect(content(0), offer)
	w.tap = nil
	w.run(5 * time.Minute)
	w.nodes[10].expect(content(0))
}
