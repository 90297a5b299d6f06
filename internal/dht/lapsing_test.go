//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

func TestARenewalThatIsAboutToLapseWaitsForNoOtherBackgroundWork(t *testing.T) {
	const brief = 6
	for name, accident := range map[string]func(w *world, owner *node){
		"a third fall asleep and the owner restarts": func(w *world, owner *node) {
			for _, n := range w.nodes[21:] {
				n.kill()
			}
			owner.restartOn(owner.saved)
			owner.SetUploadCap(rpc.MinCap)
		},
		"most fall asleep": func(w *world, _ *node) {
			for _, n := range w.nodes[12:] {
				n.kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 33)
			owner := w.nodes[1]
			for k := range brief {
				owner.save(Intent{Key: content(k), Lifetime: 30 * time.Second, Renew: true})
			}
			var library []Intent
			for k := range 3000 {
				library = append(library, Intent{Key: content(brief + k), Lifetime: time.Hour, Renew: true})
			}
			owner.SetUploadCap(rpc.MinCap)
			owner.await(owner.Entrust(owner.clock(), library))
			accident(w, owner)
			gaps := 0
			for range 120 {
				owner.Lookup(owner.clock(), Query{Key: content(0)})
				owner.drain()
				w.run(time.Second)
				for k := range brief {
					if !slices.ContainsFunc(w.nodes[2:12], func(h *node) bool {
						held, ok := h.server.Get(w.pointOf(content(k)), record.TagOf(owner.contact.Key))
						return ok && held.Record.Live(w.now)
					}) {
						gaps++
					}
				}
			}
			if gaps > 0 {
				t.Errorf("no holder had a live version in %d of %d looks", gaps, 120*brief)
			}
		})
	}
}

// Receipts then take 22 s, and several times the usual upload. Neither may keep the next version from the holders.
func TestBriefRecordsStayLiveWhileEarlierVersionsWaitForTheDead(t *testing.T) {
	for name, c := range map[string]struct{ brief, library int }{
		"their offers overdraw the pace":     {brief: 60},
		"a library's lots have fallen short": {brief: 24, library: 300},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 40)
			owner := w.farthest(content(0))[0]
			for _, n := range w.nodes {
				n.SetUploadCap(100_000)
			}
			if c.library > 0 {
				var library []Intent
				for k := range c.library {
					library = append(library, Intent{Key: content(100 + k), Lifetime: 2 * time.Minute, Renew: true})
				}
				owner.await(owner.Entrust(owner.clock(), library))
			}
			for k := range c.brief {
				owner.save(Intent{Key: content(k), Lifetime: 30 * time.Second, Renew: true})
			}
			w.run(31 * time.Second)
			dead := w.closest(content(0))[:18]
			var survivors [][]*node
			for k := range c.brief {
				closest := slices.Clone(w.closest(content(k))[:keyspace.K])
				survivors = append(survivors, slices.DeleteFunc(closest, func(n *node) bool { return slices.Contains(dead, n) }))
			}
			kill(dead)
			gaps := 0
			for range 90 {
				w.run(time.Second)
				for k, holders := range survivors {
					if w.liveCopies(content(k), owner, holders) < len(holders) {
						gaps++
					}
				}
			}
			if gaps > 0 {
				t.Errorf("a surviving holder had no live version in %d of %d looks", gaps, 90*c.brief)
			}
		})
	}
}

func TestBriefRecordsStaySavedWhileLookupsFillTheirOwnersUplink(t *testing.T) {
	for name, link := range map[string]thinLink{
		"an endless queue": {bytesPerSecond: 16_000, queue: time.Hour, lookups: 5, seconds: 60, dead: 9},
		"a router's queue": {bytesPerSecond: 10_000, queue: 2 * time.Second, lookups: 3, seconds: 75, dead: 14},
	} {
		t.Run(name, link.keepsBriefRecords)
	}
}

// A thinLink is an owner's, which makes so many lookups in each second.
type thinLink struct {
	bytesPerSecond, lookups, seconds, dead int
	queue                                  time.Duration
}

func (link thinLink) keepsBriefRecords(t *testing.T) {
	t.Parallel()
	const brief = 4
	lookups, seconds := link.lookups, link.seconds
	w := newWorld(t, 48)
	owner := w.nodes[1]
	for k := range brief {
		owner.save(Intent{Key: content(k), Lifetime: 30 * time.Second, Renew: true})
	}
	free := w.now
	w.tap = func(from *node, d Datagram) bool {
		if from != owner || d.Aside {
			return true
		}
		queued := max(free.Sub(w.now), 0) + time.Duration(len(d.Data)+28)*time.Second/time.Duration(link.bytesPerSecond)
		if queued > link.queue {
			return false
		}
		free = w.now.Add(queued)
		w.after(queued, func() { w.deliver(from.addressFor(d.To), d.To, d.Data) })
		return false
	}
	kill(w.nodes[len(w.nodes)-link.dead:])
	gaps := 0
	for second := range seconds {
		for i := range lookups {
			owner.Lookup(owner.clock(), Query{Key: content(brief + lookups*second + i)})
			owner.drain()
			w.run(time.Second / time.Duration(lookups))
		}
		gaps += owner.publisher.Totals().Lapsed
	}
	if gaps > 0 {
		t.Errorf("a record had lapsed in %d of %d looks", gaps, seconds*brief)
	}
}

// overloadedOwner has an owner renew a library and some brief records for five minutes, at the least cap, of which its
// lookups take half. It counts the looks, one a second, at which a brief record had under 4 live copies, and returns the
// most records that had lapsed at a time.
func overloadedOwner(t *testing.T, keys int, lifetime time.Duration, restarts bool) (gaps, lapsed int) {
	const lookups = 3
	w := newWorld(t, 36)
	owner, holders, dead := w.nodes[1], w.nodes[2:31], w.nodes[31:]
	for _, n := range w.nodes {
		n.SetUploadCap(100_000)
	}
	var library []Intent
	for k := range keys {
		library = append(library, Intent{Key: content(100 + k), Lifetime: lifetime, Renew: true})
	}
	owner.handOver(library...)
	w.run(40 * time.Second)
	pointer := owner.pointerAt(1)
	pointer.Lifetime = 30 * time.Second
	brief := []Intent{
		pointer,
		{Key: content(0), Lifetime: 30 * time.Second, Renew: true},
		{Key: content(1), Lifetime: 90 * time.Second, Renew: true},
	}
	owner.saveAll(brief...)
	kill(dead)
	owner.SetUploadCap(rpc.MinCap)
	answered := 0
	countAnswers := func() {
		for _, results := range owner.results {
			if errors.Is(results[len(results)-1].Err, ErrNotFound) {
				answered++
			}
		}
	}
	for second := range 300 {
		if restarts && second == 150 {
			countAnswers()
			owner.restartOn(owner.saved)
			owner.SetUploadCap(rpc.MinCap)
		}
		for i := range lookups {
			owner.Lookup(owner.clock(), Query{Key: content(10_000 + lookups*second + i)})
			owner.drain()
			w.run(time.Second / lookups)
		}
		for _, in := range brief {
			if w.liveCopies(in.Key, owner, holders) < 4 {
				gaps++
			}
		}
		lapsed = max(lapsed, owner.publisher.Totals().Lapsed)
	}
	if countAnswers(); answered < 300*lookups*2/3 {
		t.Errorf("renewals have left room for only %d of %d lookups", answered, 300*lookups)
	}
	return gaps, lapsed
}

func TestAFewBriefRecordsStayLiveBesideALibraryThatTheCapCannotCarry(t *testing.T) {
	for name, c := range map[string]struct {
		keys     int
		lifetime time.Duration
		restarts bool
	}{
		"1,300 keys of 4 minutes":   {1300, 4 * time.Minute, false},
		"600 keys of 2 minutes":     {600, 2 * time.Minute, false},
		"its owner restarts midway": {1300, 4 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gaps, lapsed := overloadedOwner(t, c.keys, c.lifetime, c.restarts)
			if gaps > 0 || lapsed > 0 {
				t.Errorf("a brief record had under 4 live copies in %d looks, and up to %d records had lapsed", gaps, lapsed)
			}
		})
	}
}

// The usual share of background work is too small for this library.
func TestALibraryOfShortLifetimesIsRenewedInTimeBesideLookups(t *testing.T) {
	t.Parallel()
	if _, lapsed := overloadedOwner(t, 1300, 4*time.Minute, false); lapsed > 0 {
		t.Errorf("up to %d records of a running owner's library had expired", lapsed)
	}
}
