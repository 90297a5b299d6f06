//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
)

// This test is about a version that expires while a lookup waits, though its owner has renewed it.

// briefProvider returns a reader among 12 members, of whom one renews a brief record under content(0). Another
// has died, so each lookup waits for it. If it is to be asked for, it has provided that key too.
func briefProvider(t *testing.T, online bool) (w *world, reader, owner *node) {
	w = newWorld(t, 12)
	owner, reader = w.nodes[1], w.addBehindNAT()
	if w.run(time.Minute); online {
		w.nodes[2].save(provide(0))
	}
	owner.save(Intent{Key: content(0), Lifetime: 30 * time.Second, Renew: true})
	w.nodes[2].kill()
	w.run(2 * time.Minute)
	return w, reader, owner
}

// leavesOut reports whether r gives its caller no reason to ask again for owner.
func leavesOut(r Result, owner *node) bool {
	owned := func(found record.Record) bool { return found.Owner() == owner.contact.Key }
	return !slices.ContainsFunc(slices.Concat(r.Records, r.Dead), owned) && r.Next.After == 0 && !errors.Is(r.Err, ErrTimedOut)
}

func TestAReaderThatIsPausedDoesNotLeaveOutARenewedRecord(t *testing.T) {
	t.Parallel()
	for _, q := range []Query{{}, {From: query.Cursor{After: 1}}, {Online: true}, {Online: true, From: query.Cursor{After: 1}}} {
		for after := 100 * time.Millisecond; after < time.Second; after += 400 * time.Millisecond {
			w, reader, owner := briefProvider(t, q.Online)
			q.Key = content(0)
			reader.find(q.Key) // Its mark is then on disk, so the next answer need not wait for that.
			call := reader.Lookup(w.now, q)
			reader.drain()
			if w.run(after); len(reader.results[call]) > 0 {
				continue
			}
			reader.paused = true
			w.run(45 * time.Second)
			reader.resume()
			if r := reader.await(call); leavesOut(r, owner) {
				t.Errorf("paused after %v, a lookup from %d with presence %t gave %d records and error %v", after, q.From.After, q.Online, len(r.Records), r.Err)
			}
		}
	}
}
