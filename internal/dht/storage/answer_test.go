package storage

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var point = fresh(0, 0).Point

// popular returns a store with n owners under one key, who came a second apart, and their versions.
func popular(n int) (k *Store, all []record.Version) {
	k = NewStore(32 << 20)
	for i := range n {
		at := time.Duration(i) * time.Second
		c, _, _ := k.Put(start.Add(at), version(0, i, at, time.Hour))
		all = append(all, c.Record.Version())
	}
	return k, all
}

func TestTheFirstPageMixesTheLongHeldAndTheLowestRanks(t *testing.T) {
	k, all := popular(100)
	page := wire.Page{Limit: 20, Salt: 7}
	byRank := slices.SortedFunc(slices.Values(all[10:]), func(a, b record.Version) int { return cmp.Compare(page.Rank(a.Owner), page.Rank(b.Owner)) })
	a, _ := k.Answer(start.Add(time.Minute*2), &wire.Get{Point: point, Page: page}, 1100)
	for _, v := range slices.Concat(all[:10], byRank[:10]) {
		if !slices.Contains(a.Page, v) || !a.More || a.Whole {
			t.Fatalf("the page lacks owner %d, or does not say that there is more", slices.Index(all, v))
		}
	}
}

func TestThereIsNoAnswerWithoutRoomForEveryVersion(t *testing.T) {
	k, _ := popular(1)
	if _, ok := k.Answer(start, &wire.Get{Point: point, Page: wire.Page{Limit: 20}}, 10); ok {
		t.Error("an answer that left a version out reads as if there were none")
	}
}

func TestAReadersSaltDecidesWhichLatecomersItSees(t *testing.T) {
	k, all := popular(100)
	seen := map[record.Version]bool{}
	for salt := range uint32(100) {
		a, _ := k.Answer(start, &wire.Get{Point: point, Page: wire.Page{Limit: 20, Salt: salt}}, 1100)
		for _, v := range a.Page {
			seen[v] = true
		}
	}
	if len(seen) != len(all) {
		t.Errorf("100 readers saw %d of %d owners", len(seen), len(all))
	}
}

func TestAnAnswerFitsItsRoomAndIsWholeOnlyIfItListsEverything(t *testing.T) {
	for n := range 40 {
		k, _ := popular(n)
		for room := 0; room < wire.MaxDatagram; room += 13 {
			a, ok := k.Answer(start, &wire.Get{Point: point, Page: wire.Page{Limit: 20}}, room)
			if ok && (a.Size() > room || a.Whole != (len(a.Page)+len(a.Others) == n) || a.More != (n > 20)) {
				t.Fatalf("with %d owners and %d bytes, the answer takes %d and is %+v", n, room, a.Size(), a)
			}
		}
	}
}

func TestADeadVersionIsToldOfAndTakesNoPlaceOnAPage(t *testing.T) {
	k, _ := popular(2)
	dead := version(0, 0, time.Minute, time.Minute)
	takes(k, dead)
	a, _ := k.Answer(start.Add(2*time.Minute), &wire.Get{Point: point, Page: wire.Page{Limit: 1}}, 1100)
	if len(a.Page) != 1 || a.More || !slices.Equal(a.Others, []record.Version{dead.Record.Version()}) || !slices.Contains(a.Records, dead.Record) {
		t.Errorf("the answer is %+v", a)
	}
}

func TestAnOwnerAskedAboutByNameIsReportedOnlyIfItDiffers(t *testing.T) {
	k, all := popular(100)
	have := slices.Concat(all[:4], []record.Version{{Owner: 1, Seq: 1}, {Owner: 2}})
	have[0].Seq--
	have[1].Seq = 0
	have[3].Seq++
	a, _ := k.Answer(start, &wire.Get{Point: point, Have: have}, 1100)
	if !slices.Equal(a.Others, all[:2]) || len(a.Records) != 2 || a.Lacks != 1<<3|1<<4 || a.Whole {
		t.Errorf("the answer is %+v", a)
	}
}

func TestHoldersWithDifferentStripesSendAWholePageBetweenThem(t *testing.T) {
	k, _ := popular(20)
	sent := map[record.Record]bool{}
	for stripe := range uint8(20) {
		a, _ := k.Answer(start, &wire.Get{Point: point, Page: wire.Page{Limit: 20}, Stripe: 13 * stripe}, 560)
		sent[a.Records[0]] = true
	}
	if len(sent) != 20 {
		t.Errorf("%d different records were sent", len(sent))
	}
}
