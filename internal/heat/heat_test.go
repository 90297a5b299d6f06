package heat

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func request(asker int, tier Tier) Request {
	return Request{Get: &wire.Get{Limit: 1}, Point: 1, Asker: record.Tag(asker), Tier: tier, Further: true}
}

func TestACrowdMakesAKeyHotAndOneWhoPollsDoesNot(t *testing.T) {
	for askers, hot := range map[int]bool{1: false, 2: true} {
		var (
			w   Watch
			due bool
		)
		for i := range int(hotBy/coolDown) + 1 {
			_, due = w.Note(epoch, request(1+i%askers, Distant))
		}
		if due != hot {
			t.Errorf("with %d askers, hot is %t", askers, due)
		}
	}
}

func TestACacheWaitsItsTurnOnceAndIsFilledOnceInAWhile(t *testing.T) {
	var w Watch
	r := request(1, Distant)
	r.Hot, r.Ours = true, Inner
	c, _ := w.Note(epoch, r)
	if wait := c.Begin(epoch, time.Second, Refresh); wait != time.Second {
		t.Errorf("the first filling waits %v", wait)
	}
	c.Add(epoch, Page{Point: r.Point, AsOf: epoch})
	if _, due := w.Note(epoch.Add(Refresh), r); due {
		t.Error("it is due too soon")
	}
	later := epoch.Add(2 * Refresh)
	if _, due := w.Note(later, r); !due || c.Begin(later, time.Second, Refresh) != 0 {
		t.Error("the second filling does not begin at once")
	}
}

func TestATurnCountsFromWhenTheRushBegan(t *testing.T) {
	var w Watch
	w.Note(epoch.Add(-2*coolDown), request(-1, Distant))
	for i := 0; ; i++ {
		passed := time.Duration(i) * coolDown / 4
		now := epoch.Add(passed)
		if c, due := w.Note(now, request(1+i, Distant)); due {
			if wait := c.Begin(now, time.Minute, Refresh); wait != time.Minute-passed {
				t.Errorf("%v into the rush, it waits %v of a minute", passed, wait)
			}
			return
		}
	}
}

// A cry of hot is not heeded far from the key, but one host can pose as a crowd anywhere.
func TestOneSourceBeginsOneCacheInAnyTier(t *testing.T) {
	for _, tier := range []Tier{Distant, Outer, Inner} {
		var w Watch
		for key := range keyspace.Point(2 * MaxKeys) {
			for asker := range int(hotBy/coolDown) + 1 {
				r := request(1+asker, Distant)
				r.Point, r.Ours = 1+key, tier
				if c, due := w.Note(epoch, r); due {
					c.Begin(epoch, 0, Refresh)
				}
			}
		}
		if w.Caches() != 1 {
			t.Errorf("in tier %d, one source began %d caches", tier, w.Caches())
		}
	}
}

func TestAWarmKeyIsDivertedAndNotCached(t *testing.T) {
	var w Watch
	for i := range 10 {
		now, r := epoch.Add(time.Duration(i)*time.Second), request(1+i, Distant)
		r.Hot, r.Ours = true, Outer
		if c, _ := w.Note(now, r); c != nil || w.Diverts(now, r) != (i >= 3) {
			t.Fatalf("request %d began a cache, or was wrongly diverted or not", i)
		}
	}
}

func TestTheDistantAreRationedFirst(t *testing.T) {
	served := map[Tier]int{}
	for _, tier := range []Tier{Distant, Outer, Inner} {
		var w Watch
		for range 1000 {
			if !w.Ration(epoch, request(1, tier), &wire.Answer{Others: make([]record.Version, 20)}).Hot {
				served[tier]++
			}
		}
	}
	if served[Distant] >= served[Outer] || served[Outer] >= served[Inner] || served[Inner] == 1000 {
		t.Errorf("served, by tier: %v", served)
	}
}
