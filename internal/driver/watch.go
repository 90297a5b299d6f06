package driver

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
)

// Watch has hints receive a result whenever one of keys should be looked up again, until stop is called.
// Hints that come while one is waiting are dropped. A result with an error ends the watch.
func (d *Driver) Watch(keys []record.Key) (hints <-chan dht.Result, stop func()) {
	// There is room for a hint and an error, so the core never waits.
	results := make(chan dht.Result, 2)
	var ids []dht.Call
	end := func() {
		for _, id := range ids {
			delete(d.watches, id)
			d.core.Cancel(id)
		}
	}
	ended := false
	deliver := func(r dht.Result) {
		if ended || (r.Early && len(results) > 0) {
			return
		}
		ended = !r.Early
		results <- r
	}
	running := d.step(func(now time.Time) {
		for _, key := range keys {
			id := d.core.Watch(now, key)
			ids, d.watches[id] = append(ids, id), deliver
		}
	})
	if !running {
		results <- dht.Result{Err: dht.ErrStopped}
	}
	return results, func() { d.step(func(time.Time) { end() }) }
}
