//go:build !race

package dht

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// part cuts the first so many members off from the others, but for the liars, who are the last and answer both sides.
// They sign for records, and neither show them nor pass them on.
func (w *world) part(members, cutOff, liars int) {
	large, both := slices.Clone(w.nodes[cutOff:members-liars]), slices.Clone(w.nodes[members-liars:members])
	w.rewrite(both, func(to *node, reply *wire.Packet) {
		withhold(to, reply)
		if _, ok := reply.Body.(*wire.Pulled); ok {
			reply.Body = &wire.Pulled{}
		}
	})
	lie, tap := w.tap, w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		to := w.at(d.To)
		if !slices.Contains(both, from) {
			apart := to != nil && !slices.Contains(both, to) && slices.Contains(large, from) != slices.Contains(large, to)
			return !apart && lie(from, d)
		}
		if _, packet := tap.open(from, d); packet != nil {
			if _, offers := packet.Body.(*wire.Offer); offers {
				return false
			}
		}
		return lie(from, d)
	}
}

func TestTheSmallSideOfASmallCommunityNeitherSavesNorDenies(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 30, nil)
	client := w.addAtHome(byPort).start()
	w.run(5 * time.Minute)
	w.part(30, 8, 0)
	w.run(time.Minute)
	w.nodes[1].leaveFindable(provide(0))
	client.leaveFindable(provide(1))
	w.nodes[20].save(provide(2))
	if w.nodes[1].denies(content(2)) || client.denies(content(2)) {
		t.Error("the small side denies the saved record")
	}
}

func TestNoSideOfAPartitionDeniesWhatTheOtherHasSaved(t *testing.T) {
	t.Parallel()
	const members, keys = 50, 4
	for _, c := range []struct{ cutOff, liars int }{{8, 0}, {12, 0}, {20, 0}, {25, 0}, {5, 10}, {12, 10}, {16, 10}, {20, 10}} {
		t.Run(fmt.Sprint(c.cutOff, " and ", c.liars, " liars"), func(t *testing.T) {
			t.Parallel()
			w := newPublicWorld(t, members, nil)
			w.run(5 * time.Minute)
			w.part(members, c.cutOff, c.liars)
			w.run(time.Minute)
			sides, saved := []*node{w.nodes[1], w.nodes[30]}, 0
			for i := range keys {
				owner, reader := sides[i%2], sides[1-i%2]
				if owner.await(owner.Publish(owner.clock(), provide(i))).Err != nil {
					continue
				}
				saved++
				if r := reader.find(content(i)); !errors.Is(r.Err, ErrTimedOut) {
					t.Errorf("key %d is saved on one side, and on the other gives %d records and %v", i, len(r.Records), r.Err)
				}
			}
			want := 0
			if 5*(members-c.cutOff) > 3*members {
				want = keys / 2 // Those are the larger side's.
			}
			if saved != want {
				t.Errorf("%d of %d records are saved, want %d", saved, keys, want)
			}
		})
	}
}

// Liars who fall silent look like members who have left, but they never lapse.
func TestKeysWithoutRecordsAreAnsweredThoughAFifthOfTheMembersFallSilent(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 50, nil)
	w.run(5 * time.Minute)
	kill(w.nodes[40:])
	for i, reader := range w.nodes[:20] {
		reader.expect(content(i))
		w.run(5 * time.Second)
	}
}

// The other side is the smallest that saves. With the liars, the reader hears so many holders that only its roll call
// keeps it from denying.
func TestAReaderThatHasJustStartedDeniesNothingThatIsSavedBeyondAPartition(t *testing.T) {
	t.Parallel()
	const members = 30
	w := newPublicWorld(t, members, nil)
	w.run(5 * time.Minute)
	w.part(members, 13, 6)
	w.run(time.Minute)
	w.nodes[1].save(provide(0))
	if w.nodes[20].denies(content(0)) {
		t.Fatal("a reader that was there all along denies the record")
	}
	reader := w.nodes[21]
	reader.restartOn(reader.saved)
	w.run(time.Minute)
	for range 10 {
		if reader.denies(content(0)) {
			t.Fatal("a saved key is not found")
		}
		w.run(30 * time.Second)
	}
}

// With the liars, the smaller side has half of the members, and the larger seven tenths.
func TestAFifthOfLiarsOnBothSidesOfAPartitionCauseNoDenial(t *testing.T) {
	t.Parallel()
	const members = 200
	w := newPublicWorld(t, members, nil)
	w.run(3 * time.Minute)
	w.part(members, 60, members/5)
	w.run(time.Minute)
	denied := false
	for i := range 6 {
		owner, reader := w.nodes[1+i], w.nodes[100+i]
		saved := owner.await(owner.Publish(owner.clock(), provide(i))).Err == nil
		denied = denied || (saved && reader.denies(content(i)))
	}
	if denied {
		t.Error("a saved key is not found")
	}
}

// The polls of the earlier partitions must not lower the share that readers take to be usual, and their bar with it.
func TestEarlierPartitionsDoNotMakeReadersDenyWhatALaterOneSaves(t *testing.T) {
	t.Parallel()
	const members, liars = 50, 10
	w := newPublicWorld(t, members, nil)
	w.run(time.Minute)
	for _, cutOff := range []int{18, 13, 10} {
		w.part(members, cutOff, liars)
		w.run(55 * time.Second)
		w.healFor(45 * time.Second)
	}
	w.part(members, 16, liars)
	w.run(10 * time.Second)
	for i := range 10 {
		owner, reader := w.nodes[1+i], w.nodes[20+i]
		if owner.await(owner.Publish(owner.clock(), provide(i))).Err == nil && reader.denies(content(i)) {
			t.Errorf("saved key %d is not found", i)
		}
	}
}
