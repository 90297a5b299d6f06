//go:build !race

package dht

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

func TestSavedMeansEightReceiptsFromTheClosestTwenty(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	for i, owner := range w.nodes[:10] {
		saved := owner.await(owner.Publish(w.now, provide(i)))
		if len(saved.Receipts) != record.Quorum {
			t.Fatalf("got %d receipts and error %v", len(saved.Receipts), saved.Err)
		}
		closest := w.farthest(content(i))[len(w.nodes)-keyspace.K:]
		for _, receipt := range saved.Receipts {
			if !receipt.Covers(saved.Records[0], w.rules.ID(), identity.Verify) {
				t.Error("a receipt does not verify")
			}
			if !slices.ContainsFunc(closest, func(n *node) bool { return n.contact.Key == receipt.Peer }) {
				t.Error("a signer is not among the closest")
			}
		}
		w.run(time.Second)
		if n := len(w.holders(content(i))); n < keyspace.K {
			t.Errorf("the publish carried on to %d holders", n)
		}
		w.nodes[59-i].expect(content(i), saved.Records[0])
	}
}

func TestSignersKeepTheRecordThroughAPowerCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved := w.nodes[1].await(w.nodes[1].Publish(w.now, provide(0)))
	for _, n := range w.nodes {
		n.kill()
	}
	// Nobody has a bootstrap peer any more, either.
	for _, n := range w.nodes[1:] {
		signed := slices.ContainsFunc(saved.Receipts, func(r record.Receipt) bool { return r.Peer == n.contact.Key })
		if n.startWith(); signed && !n.Holds(content(0)) {
			t.Error("a signer came back without the record")
		}
	}
	w.run(30 * time.Second)
	w.nodes[2].expect(content(0), saved.Records[0])
}

func TestUpdatesAndWithdrawalsReplace(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	owner, reader := w.nodes[1], w.nodes[2]
	reader.expect(content(0))
	reader.expect(content(0), owner.save(provide(0)))
	reader.expect(content(0), owner.save(provide(0)))
	owner.save(Intent{Key: content(0), Withdraw: true})
	reader.expect(content(0))
}

func TestAnOwnerFindsItsUpdateBeforeTheHoldersHaveIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	owner := w.farthest(content(0))[0]
	old := owner.save(provide(0))
	for owner.Publish(w.now, provide(0)); owner.recordOf(content(0)) == old; {
		owner.drain()
		w.step()
	}
	owner.drain()
	w.cut(func(a, b *node) bool { return a == owner || b == owner })
	w.run(200 * time.Millisecond)
	w.cut(func(*node, *node) bool { return false })
	update := owner.recordOf(content(0))
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n != owner && n.has(update) }) {
		t.Fatal("a holder has the update already")
	}
	owner.expect(content(0), update)
}

func TestRecordsExpireUnlessRenewed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	owner.save(Intent{Key: content(0), Lifetime: time.Minute})
	owner.save(Intent{Key: content(1), Lifetime: time.Minute, Renew: true})
	owner.kill()
	owner.start()
	w.run(20 * time.Minute)
	reader.expect(content(0))
	if r := reader.find(content(1)); len(r.Records) != 1 {
		t.Errorf("the renewed record is gone: %v", r.Err)
	}
	if len(w.holders(content(0))) > 0 {
		t.Error("the expired record was not removed")
	}
}

func TestNoRollbackAcrossARestartAfterTheNewerVersionExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	owner.save(provide(0))
	var backups []map[Entry]string
	for _, n := range w.nodes {
		backups = append(backups, n.backup())
	}
	reader.expect(content(0), owner.save(Intent{Key: content(0), Lifetime: 10 * time.Second}))

	// Everything on every disk goes back, but for the reader's marks.
	for i, n := range w.nodes {
		n.kill()
		for e, value := range n.saved {
			if n == reader && e.Shelf == disk.Marks {
				backups[i][e] = value
			}
		}
		n.saved = backups[i]
	}
	w.run(time.Minute)
	for _, n := range w.nodes {
		n.start()
	}
	w.run(time.Minute)
	if r := reader.find(content(0)); len(r.Records) > 0 {
		t.Error("the reader went back to the older version")
	}
}

func TestAnOwnerWithoutItsDiskAndWithASlowerClockCountsUpwards(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	owner := w.farthest(content(0))[0]
	first := owner.save(provide(0))
	owner.kill()
	owner.saved, owner.offset = map[Entry]string{}, -5*time.Minute
	owner.startWith(w.farthest(content(0))[1].contact)
	w.run(5 * time.Second)
	if second := owner.save(provide(0)); second.Seq() <= first.Seq() {
		t.Errorf("sequence number %d after %d", second.Seq(), first.Seq())
	}
}

func TestPublishesUnderOneKeyKeepTheirOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	first := owner.Publish(w.now, provide(0))
	second := owner.Publish(w.now, Intent{Key: content(0), Withdraw: true})
	if a, b := owner.await(first), owner.await(second); a.Err != nil || b.Err != nil {
		t.Fatal(a.Err, b.Err)
	}
	w.nodes[2].expect(content(0))
}

func TestEveryNodePublishesItsAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.run(time.Minute)
	for i, n := range w.nodes {
		r := w.nodes[0].find(record.AddressOf(n.contact.Key))
		want := string([]byte{0x04, 10, 0, byte(i), 1, 0x91, 0x02, 7500 >> 8, 7500 & 0xff})
		if len(r.Records) != 1 || string(r.Records[0].Addresses()[0]) != want {
			t.Fatalf("node %d: %v", i, r.Err)
		}
	}
}

func TestPagesCoverEveryProviderAtItsNewestVersion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	want := map[record.Record]bool{}
	for i, n := range w.nodes {
		if r := n.save(provide(0)); i%3 == 0 {
			n.save(Intent{Key: content(0), Withdraw: true})
		} else {
			want[r] = true
		}
	}
	reader, got := w.farthest(content(0))[0], map[record.Record]bool{}
	for q := (Query{Key: content(0)}); ; {
		page := reader.await(reader.Lookup(w.now, q))
		if page.Err != nil || q.From == (query.Cursor{}) && len(page.Records) != 20 {
			t.Fatalf("a page of %d records, and error %v", len(page.Records), page.Err)
		}
		for _, r := range page.Records {
			if got[r] = true; !want[r] {
				t.Error("a page has a withdrawn record")
			}
		}
		if q.From = page.Next; q.From == (query.Cursor{}) {
			break
		}
	}
	if len(got) != len(want) {
		t.Errorf("the pages had %d providers of %d", len(got), len(want))
	}
}

func TestAFullDiskSignsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	for _, n := range w.nodes[:5] {
		n.full = true
	}
	owner := w.nodes[11]
	if r := owner.await(owner.Publish(w.now, provide(0))); !errors.Is(r.Err, ErrNotSaved) {
		t.Fatalf("saved on 7 disks: %v", r.Err)
	}
	w.nodes[0].full = false
	w.run(2 * time.Second)
	owner.save(provide(0))
}

func TestTooFewPeersSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	r := w.nodes[1].await(w.nodes[1].Publish(w.now, provide(0)))
	if !errors.Is(r.Err, ErrNotSaved) || !strings.Contains(r.Err.Error(), "only 5 answer") {
		t.Errorf("got %v", r.Err)
	}
	alone := w.add().startWith()
	if r := alone.find(content(0)); !errors.Is(r.Err, ErrTimedOut) || !errors.Is(r.Err, ErrNoPeers) {
		t.Errorf("got %v", r.Err)
	}
}

func TestEarlyRecordsComeBeforeTheAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	saved := w.nodes[1].save(provide(0))
	reader := w.farthest(content(0))[0]
	call := reader.Lookup(w.now, Query{Key: content(0), Early: true, Explain: true})
	last := reader.await(call)
	if results := reader.results[call]; len(results) != 2 || !results[0].Early || results[0].Records[0] != saved {
		t.Errorf("got %d results", len(results))
	}
	if len(last.Steps) == 0 {
		t.Error("no explanation")
	}
}
