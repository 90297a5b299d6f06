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
