//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// reread looks up content(0) as a node's programs do.
func (n *node) reread() Result {
	return n.await(n.Lookup(n.clock(), Query{Key: content(0), MaySpotCheck: true}))
}

func TestARepeatedLookupAsksAFewHoldersAndSeesEveryChangeAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.run(time.Minute)
	far := w.farthest(content(0))
	reader, first, second := far[0], far[1], far[2]
	expect := func(want ...record.Record) {
		t.Helper()
		for i := range 3 {
			got := reader.reread()
			if !slices.Equal(got.Records, want) {
				t.Fatalf("lookup %d gave %d records and %v", i, len(got.Records), got.Err)
			}
			if i > 0 && len(want) > 0 && got.Cost.Packets > 6 {
				t.Errorf("lookup %d took %d packets", i, got.Cost.Packets)
			}
		}
	}
	expect(first.save(provide(0)))
	update := first.save(Intent{Key: content(0), Lifetime: 2 * time.Hour})
	expect(update)
	brief := second.save(Intent{Key: content(0), Lifetime: 4 * time.Second})
	expect(update, brief)
	w.run(4 * time.Second)
	expect(update)
	first.save(Intent{Key: content(0), Withdraw: true})
	expect()
}

func TestSpotChecksOfAKeyWithManyOwnersStillDrawHalfOfThePageByLot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.run(time.Minute)
	far := w.farthest(content(0))
	var offers []record.Record
	for _, owner := range far[1:37] {
		offers = append(offers, owner.save(provide(0)))
	}
	checked, drawn := 0, map[record.Record]int{}
	for range 80 {
		got := far[0].reread()
		if len(got.Records) != wire.MaxLimit || got.Records[0] != offers[0] || got.Next.After == 0 {
			t.Fatalf("a lookup gave %d records, the cursor %v and %v", len(got.Records), got.Next, got.Err)
		}
		if got.Cost.Packets <= 6 {
			checked++
			for _, r := range got.Records {
				drawn[r]++
			}
		}
	}
	for i, r := range offers {
		senior := i < wire.MaxLimit/2
		if checked < 60 || drawn[r] < checked/6 || senior != (drawn[r] == checked) {
			t.Errorf("owner %d was on %d of the %d pages that were spot-checked", i, drawn[r], checked)
		}
	}
}

func TestHoldersWhoReplayAtSpotChecksHideAnUpdateForSecondsAtMost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.run(time.Minute)
	far := w.farthest(content(0))
	reader, owner := far[0], far[1]
	old := owner.save(provide(0))
	reader.reread()
	// The liars are just those who are asked next.
	recruiting, liars := true, map[*node]bool{}
	w.intercept(w.holders(content(0)), func(x *exchange) {
		if _, read := x.request.(*wire.Get); !read {
			return
		}
		liars[x.liar] = liars[x.liar] || recruiting
		if liars[x.liar] {
			x.reply.Body = &wire.Answer{Replica: true, Whole: true, Page: []record.Version{old.Version()}}
		}
	})
	reader.reread()
	recruiting = false
	update := owner.save(Intent{Key: content(0), Lifetime: 2 * time.Hour})
	for range 10 {
		reader.reread()
		w.run(time.Second)
	}
	if got := reader.reread(); !slices.Equal(got.Records, []record.Record{update}) {
		t.Errorf("the update is still hidden: %v", got.Err)
	}
}

func TestNoSpotCheckRestsOnAReadingThatMayHaveMissedAnUpdatesSigners(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.run(time.Minute)
	far := w.farthest(content(0))
	reader, unheard := far[0], w.closest(content(0))[:record.Quorum/2]
	far[1].save(provide(0))
	w.cut(func(a, b *node) bool { return a == reader && slices.Contains(unheard, b) })
	reader.reread()
	if got := reader.reread(); got.Err != nil || got.Cost.Packets < 30 {
		t.Errorf("the second lookup took %d packets, and gave %v", got.Cost.Packets, got.Err)
	}
}

func TestASpotCheckThatNobodyAnswersGivesNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.run(time.Minute)
	far := w.farthest(content(0))
	reader := far[0]
	far[1].save(provide(0))
	reader.reread()
	w.cut(func(a, _ *node) bool { return a == reader })
	if got := reader.reread(); got.Err == nil {
		t.Error("a reader that is cut off has settled")
	}
}

func TestASpotCheckDoesNotCallAPageWholeBeyondWhichARecordHasBeenSaved(t *testing.T) {
	t.Parallel()
	d := newDivide(t, 50)
	reader := d.near[0]
	d.near[1].save(provide(0))
	read := func() {
		t.Helper()
		if r := reader.reread(); len(r.Records) != 1 || r.Next.After != 0 {
			t.Fatalf("a lookup gave %d records, the cursor %v and %v", len(r.Records), r.Next, r.Err)
		}
	}
	read()
	read()
	d.split()
	// The far side may save from now on.
	if r := reader.reread(); len(r.Records) != 1 || r.Next.After == 0 {
		t.Errorf("a lookup gave %d records, the cursor %v and %v", len(r.Records), r.Next, r.Err)
	}
}
