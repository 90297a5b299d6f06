package storage

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// flood adds n owners from one source to the popular key, and returns their versions.
func flood(k *Store, n int, source uint32) (all []record.Version) {
	first := len(k.At(point))
	for i := range n {
		c := fresh(0, first+i)
		c.Source = source
		k.Put(start.Add(time.Duration(first+i)*time.Second), c)
		all = append(all, c.Record.Version())
	}
	return all
}

func firstPage(k *Store, salt uint32) []record.Version {
	a, _ := k.Answer(start, &wire.Get{Point: point, Page: wire.Page{Limit: 20, Salt: salt}}, 1100)
	return a.Page
}

func TestOneSubnetCannotFillAPageEvenIfItCameFirstAndSendsThroughOthers(t *testing.T) {
	k := NewStore(32 << 20)
	flood(k, 500, 77)
	flood(k, 500, 0)
	var latecomers []record.Version
	for source := range uint32(4) {
		latecomers = append(latecomers, flood(k, 1, 1+source)...)
	}
	for salt := range uint32(100) {
		page := firstPage(k, salt)
		if len(page) != 20 || slices.ContainsFunc(latecomers, func(v record.Version) bool { return !slices.Contains(page, v) }) {
			t.Fatalf("a page of %d lacks one of 4 latecomers", len(page))
		}
	}
}

func TestOwnersOfOneSubnetFillThePlacesThatNobodyElseWants(t *testing.T) {
	k := NewStore(32 << 20)
	all, seen := flood(k, 60, 77), map[record.Version]int{}
	const readers = 2000
	for salt := range uint32(readers) {
		for _, v := range firstPage(k, salt) {
			seen[v]++
		}
	}
	for i, v := range all {
		want := map[bool]float64{true: readers, false: readers * 10 / 50}[i < 10]
		if math.Abs(float64(seen[v])-want) > 5*math.Sqrt(readers/5) {
			t.Errorf("owner %d was on %d pages, and not about %.0f", i, seen[v], want)
		}
	}
}

func BenchmarkFirstPage(b *testing.B) {
	for _, owners := range []int{1, 100, 3000} {
		k, _ := popular(owners)
		b.Run(fmt.Sprint(owners), func(b *testing.B) {
			for salt := uint32(0); b.Loop(); salt++ {
				firstPage(k, salt)
			}
		})
	}
}
