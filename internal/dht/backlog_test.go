//go:build !race

package dht

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// archive returns n intents that are like in, for the first n keys.
func archive(n int, in Intent) (intents []Intent) {
	for i := range n {
		in.Key = content(i)
		intents = append(intents, in)
	}
	return intents
}

func (n *node) handOver(intents ...Intent) {
	n.w.Helper()
	if r := n.await(n.Entrust(n.clock(), intents)); r.Err != nil {
		n.w.Fatal(r.Err)
	}
}

// workDownTo runs the world until n has no more than so many records queued.
func (n *node) workDownTo(left int) {
	n.w.Helper()
	for start := n.w.now; n.Queued() > left; n.w.step() {
		if n.w.now.Sub(start) > 10*time.Minute {
			n.w.Fatalf("%d records are still queued", n.Queued())
		}
	}
}

func (n *node) recordOf(key record.Key) record.Record {
	o, _ := n.Owns(key)
	return o.Record
}

// savedOnDisk returns the provider records that n's disk calls saved. After a start n itself does not, until the holders confirm it.
func (n *node) savedOnDisk() (records []record.Record) {
	n.w.Helper()
	for e, value := range n.saved {
		if e.Shelf != disk.Owned {
			continue
		}
		row, _, err := ledger.Decode(value)
		if err != nil {
			n.w.Fatal(err)
		}
		if row.Stage == ledger.Saved && row.Version.Key().Kind == record.Provider {
			records = append(records, row.Version)
		}
	}
	return records
}

func TestAnArchiveIsPublishedAcrossPowerCutsAndRenewedWithLittleRouting(t *testing.T) {
	t.Parallel()
	const keys = 400
	w := newWorld(t, 50)
	n, intents := w.nodes[7], archive(keys, Intent{Lifetime: 6 * time.Minute, Renew: true})
	tap, finds := w.wiretap(), 0
	w.tap = func(from *node, d Datagram) bool {
		if from == n && d.Purpose == wire.ForRenewal {
			_, packet := tap.open(from, d)
			if _, ok := rpc.BodyOf[*wire.Find](packet); ok {
				finds++
			}
		}
		return true
	}

	n.handOver(intents...)
	n.kill()
	n.start().workDownTo(keys / 2)
	w.run(syncTime)
	n.kill()
	done := n.savedOnDisk()
	n.start().workDownTo(0)
	if len(done) < keys/2 || slices.ContainsFunc(done, func(r record.Record) bool { return n.recordOf(r.Key()) != r }) {
		t.Errorf("of the %d that were saved before the cut, some were published again", len(done))
	}

	// Finding a home from nothing takes one request on each path. A tenth of the keys may cost that while
	// the lists are young. By the time of the renewals they are complete, and hardly a request is needed.
	const most = keys / 10 * routing.Paths
	publishing := finds
	if w.run(4 * time.Minute); publishing > most || finds-publishing > keys/10 {
		t.Errorf("%d keys took %d requests for lists to publish, and %d to renew", keys, publishing, finds-publishing)
	}
	if s := n.Status(w.now); s.Owned != keys+1 || s.Unsaved > 0 {
		t.Errorf("%d records, of which %d are not saved", s.Owned, s.Unsaved)
	}
	n.kill()
	for i := 0; i < keys; i += 10 {
		if r := w.nodes[1].find(content(i)); r.Err != nil || r.Records[0].Expires().Sub(w.now) < 2*time.Minute {
			t.Fatalf("key %d is missing or was not renewed: %v", i, r.Err)
		}
	}
}

func TestAnArchiveStarvesNothing(t *testing.T) {
	t.Parallel()
	const keys = 4000
	w := newWorld(t, 30)
	refused := map[bool]int{}
	n := w.capped(func(_ Datagram, h wire.Header) { refused[h.Busy]++ })
	theirs := w.nodes[1].save(provide(keys))
	brief := n.save(Intent{Key: content(keys + 1), Lifetime: 20 * time.Second, Renew: true}).Key()
	n.handOver(archive(keys, Intent{Lifetime: time.Hour})...)

	clear(refused)
	began, before := w.now, n.Counters().Sent[wire.ForRenewal].Bytes
	for range 12 {
		w.run(5 * time.Second)
		asked := w.now
		if n.expect(theirs.Key(), theirs); w.now.Sub(asked) > time.Second {
			t.Errorf("a lookup took %v", w.now.Sub(asked))
		}
		if r := w.nodes[2].find(brief); r.Err != nil {
			t.Fatalf("a short-lived record lapsed: %v", r.Err)
		}
	}
	if rate := float64(n.Counters().Sent[wire.ForRenewal].Bytes-before) / w.now.Sub(began).Seconds(); rate > rpc.MinCap/2 || rate < rpc.MinCap/4 {
		t.Errorf("the backlog sends %.0f bytes a second", rate)
	}
	if refused[true] > refused[false]/4 {
		t.Errorf("%d requests were turned away, and %d answered", refused[true], refused[false])
	}
	n.save(provide(keys + 2))

	n.contact.Addr = publicV4(99)
	n.SetLocal(n.clock(), nil)
	n.drain()
	w.run(time.Minute)
	if r := w.nodes[2].find(record.AddressOf(n.contact.Key)); r.Err != nil || !slices.Equal(r.Records[0].Addresses()[0], n.multiaddr()) || n.Queued() < keys/2 {
		t.Errorf("the address record did not go ahead of the %d in the queue: %v", n.Queued(), r.Err)
	}
}

func TestWhatIsEntrustedIsTriedUntilSavedAndTheLastWordStands(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.nodes[1]
	w.cut(func(a, _ *node) bool { return a == n })
	n.handOver(archive(3, Intent{Lifetime: time.Hour})...)
	w.run(2 * time.Minute)
	if o, _ := n.Owns(content(0)); !errors.Is(o.Err, ErrNotSaved) {
		t.Errorf("the error is %v", o.Err)
	}
	n.handOver(Intent{Key: content(1), Withdraw: true})
	n.Publish(n.clock(), Intent{Key: content(2), Withdraw: true})
	n.drain()
	w.tap = nil
	n.workDownTo(0)
	w.run(time.Minute)
	w.nodes[2].expect(content(0), n.recordOf(content(0)))
	w.nodes[2].expect(content(1))
	w.nodes[2].expect(content(2))

	if w.run(time.Hour); n.Status(w.now).Owned != 1 {
		t.Error("an expired record is still counted")
	}
	if w.run(time.Hour); len(maps.Collect(n.Owned(0))) != 1 {
		t.Error("expired records are not forgotten")
	}
}

func TestARecordThatHasLapsedOnceDoesNotWaitBehindALibrary(t *testing.T) {
	t.Parallel()
	// The library is new, or has lapsed too.
	for _, pause := range []time.Duration{35 * time.Second, 11 * time.Minute} {
		w := newWorld(t, 12)
		owner, brief := w.nodes[1], Intent{Key: content(-1), Lifetime: 30 * time.Second, Renew: true}
		owner.handOver(archive(600, Intent{Lifetime: 10 * time.Minute, Renew: true})...)
		if pause > 10*time.Minute {
			owner.workDownTo(0)
		}
		owner.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
		owner.restartOn(owner.saved)
		owner.awaitServing()
		for i := range 5 {
			brief.Key = content(-1 - i)
			owner.save(brief)
		}
		owner.paused = true
		w.run(pause)
		owner.resume()
		w.run(45 * time.Second)
		for i := range 5 {
			if r := w.nodes[2].find(content(-1 - i)); len(r.Records) != 1 {
				t.Errorf("after a pause of %v, record %d gives %v", pause, i, r.Err)
			}
		}
	}
}
