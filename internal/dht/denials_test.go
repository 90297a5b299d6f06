//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about keys whose records have all ended. To deny one takes as much as if it had never had any.

// expectSplit fails the test unless a lookup times out for a partition.
func (n *node) expectSplit(q Query) {
	n.w.Helper()
	if r := n.await(n.Lookup(n.clock(), q)); !errors.Is(r.Err, ErrTimedOut) || r.Reason != lookup.NetworkSplit {
		n.w.Fatalf("a key that is saved beyond a partition gave %v, with the reason %v", r.Err, r.Reason)
	}
}

// cutOff parts some nodes from all the others, on top of any lies.
func (w *world) cutOff(beyond []*node) {
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool {
		return slices.Contains(beyond, from) == slices.Contains(beyond, w.at(d.To)) && lie(from, d)
	}
}

// ownerFarFrom sorts the nodes by their distance from the pointer of one of the first so many, and returns that one.
func (w *world) ownerFarFrom(cutOff int) *node {
	for _, owner := range w.nodes {
		if nodes := w.farthest(owner.pointerAt(0).Key); slices.Index(nodes, owner) < cutOff {
			w.nodes = nodes
			return owner
		}
	}
	w.Fatal("every node is close to its own pointer")
	return nil
}

// A withdrawal comes onto a reader's page only if someone lists an earlier version, as the liar does.
func TestAWithdrawnPointerThatIsSetAgainBeyondAPartitionIsNotDenied(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 31, 1
	for _, age := range []time.Duration{0, time.Minute} {
		w := newPublicWorld(t, members, nil)
		owner := w.ownerFarFrom(cutOff)
		key, readers := owner.pointerAt(0).Key, w.nodes[cutOff:members-liars]
		old := owner.save(owner.pointerAt(1))
		owner.save(Intent{Key: key, Label: []byte("p"), Withdraw: true})
		w.intercept(w.nodes[members-liars:], replay(old))
		readers[0].expectWithin(time.Second, key)
		w.run(2 * time.Second)
		w.cutOff(w.nodes[:cutOff])
		w.run(age)
		saved := owner.save(owner.pointerAt(2))
		for _, reader := range readers {
			reader.expectSplit(Query{Key: key})
		}
		w.healFor(time.Minute)
		readers[0].expect(key, saved)
	}
}

func TestAKeyWhoseProvidersHaveAllEndedIsNotDeniedAsAPartitionBegins(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	w.nodes[1].save(provide(0))
	w.nodes[1].save(Intent{Key: content(0), Withdraw: true})
	w.nodes[2].save(Intent{Key: content(0), Lifetime: time.Minute})
	w.run(3 * time.Minute)
	w.part(members, cutOff, liars)
	w.nodes[0].save(provide(0))
	for _, reader := range w.nodes[cutOff : members-liars] {
		reader.expectSplit(Query{Key: content(0)})
	}
}

// Most pages list the version before the withdrawal, so the lookup is one of a key with records until its end.
func TestLiarsWhoReplayAWithdrawnRecordSpareNoReaderItsCensus(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 70, 43, 14
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	owner := w.nodes[0]
	old := owner.save(provide(0))
	owner.save(Intent{Key: content(0), Withdraw: true})
	w.intercept(w.nodes[members-liars:], replay(old))
	w.nodes[cutOff].expectWithin(time.Second, content(0))
	w.run(2 * time.Second)
	w.cutOff(w.nodes[:cutOff])
	owner.save(provide(0))
	for _, reader := range w.nodes[cutOff : members-liars] {
		reader.expectSplit(Query{Key: content(0)})
	}
}

func TestASpotCheckDoesNotDenyAKeyWhoseOnlyRecordHasExpired(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	reader, q := w.nodes[cutOff], Query{Key: content(0), MaySpotCheck: true}
	w.nodes[1].save(provide(0)) // Holders keep the next version for as long as this one would have lived.
	old := w.nodes[1].save(Intent{Key: content(0), Lifetime: 5 * time.Minute})
	w.run(old.Expires().Sub(w.now) - time.Second)
	if r := reader.await(reader.Lookup(reader.clock(), q)); !slices.Equal(r.Records, []record.Record{old}) {
		t.Fatalf("the record was not found in its last second: %v", r.Err)
	}
	w.part(members, cutOff, liars)
	w.nodes[0].save(provide(0))
	w.run(old.Expires().Sub(w.now) + 7*time.Second)
	reader.expectSplit(q)
}

// The owners have counted everyone just before. With the liars their side has 42%, so the other does without it.
func TestACountFromBeforeAPartitionLetsNoSmallSideSave(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 11, 10
	denials := func(counted bool) (denied int) {
		w := newPublicWorld(t, members, nil)
		owners, reader := w.nodes[:cutOff], w.nodes[cutOff]
		for i, n := range owners {
			if counted {
				n.Lookup(n.clock(), Query{Key: content(cutOff + i)})
				n.drain()
			}
		}
		w.run(200 * time.Millisecond)
		w.part(members, cutOff, liars)
		var calls []Call
		for i, n := range owners {
			calls = append(calls, n.Publish(n.clock(), provide(i)))
			n.drain()
		}
		w.run(2 * time.Minute)
		for i, n := range owners {
			if n.await(calls[i]).Err == nil && reader.denies(content(i)) {
				denied++
			}
		}
		return denied
	}
	if counted, uncounted := denials(true), denials(false); counted > uncounted {
		t.Errorf("two minutes later, %d saved keys are not found after a count, and %d without one", counted, uncounted)
	}
}

// A library is published in lots, which make no lookup of their own.
func TestACountFromBeforeAPartitionDoesNotVouchForALot(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 11, 10
	w := newPublicWorld(t, members, nil)
	owner := w.nodes[1]
	owner.expect(content(0))
	w.part(members, cutOff, liars)
	for range 5 {
		var outcomes []bool
		owner.publisher.Finder.CallRoll(new(rpc.Job), 0, 0, func(passed bool) { outcomes = append(outcomes, passed) })
		if w.run(5 * time.Second); !slices.Equal(outcomes, []bool{false}) {
			t.Fatalf("on a side of 42%%, a lot's roll call gave %v", outcomes)
		}
	}
}

// With the liars the owner's side has 42%. By chance that is over 45% of the holders of many keys.
func TestASmallSideSavesNoPartOfALibrary(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 11, 10
	w := newPublicWorld(t, members, nil)
	owner, reader := w.nodes[1], w.nodes[cutOff]
	intents := archive(400, Intent{Lifetime: time.Hour, Renew: true})
	w.part(members, cutOff, liars)
	owner.handOver(intents...)
	w.run(2 * time.Minute)
	for i, in := range intents {
		if owned, _ := owner.Owns(in.Key); owned.Saved && reader.denies(in.Key) {
			t.Fatalf("key %d is saved, and is not found two minutes later", i)
		}
	}
}
