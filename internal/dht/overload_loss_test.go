//go:build !race

package dht

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/testseed"
)

// These tests hold peers to the promises that overload costs no right answer, and that it ends with its cause.

// sharedLink passes so many datagrams a second for the whole world, and drops a fair share of the rest.
type sharedLink struct {
	perSecond int
	// sent counts the datagrams of this second, and lately those of the last.
	sent, lately int
}

func (w *world) shareLink(perSecond int) *sharedLink {
	link, dice := &sharedLink{perSecond: perSecond}, rand.New(rand.NewPCG(testseed.Mix(1), 2))
	w.repeat(time.Second, func() { link.sent, link.lately = 0, link.sent })
	w.tap = func(*node, Datagram) bool {
		link.sent++
		return dice.IntN(max(link.lately, 1)) < link.perSecond
	}
	return link
}

// A reading is a steady load of lookups from every running node, for keys that are all saved.
type reading struct {
	w     *world
	keys  int
	calls map[*node][]Call
}

func (r *reading) run(d time.Duration, perSecond int) {
	r.calls = map[*node][]Call{}
	for i := range int(d.Seconds()) * perSecond {
		if n := r.w.nodes[i%len(r.w.nodes)]; n.Peer != nil {
			r.calls[n] = append(r.calls[n], n.Lookup(n.clock(), Query{Key: content(i % r.keys)}))
			n.drain()
		}
		r.w.run(time.Second / time.Duration(perSecond))
	}
}

// tally counts the lookups of the last run that have ended.
func (r *reading) tally() (found, denied, ended int) {
	for n, calls := range r.calls {
		for _, c := range calls {
			for _, result := range n.results[c] {
				if ended++; len(result.Records) > 0 {
					found++
				} else if errors.Is(result.Err, ErrNotFound) {
					denied++
				}
			}
		}
	}
	return found, denied, ended
}

func newReading(t *testing.T, members, keys int) *reading {
	w := newWorld(t, members)
	for i := range keys {
		w.nodes[i%members].save(provide(i))
	}
	w.run(time.Minute)
	return &reading{w: w, keys: keys}
}

// Half of the members lose their disks while a link that all share drops four datagrams in five.
func TestLostDatagramsAreNotTakenForDeadHolders(t *testing.T) {
	t.Parallel()
	r := newReading(t, 48, 23)
	w, dice := r.w, rand.New(rand.NewPCG(testseed.Mix(1), 2))
	w.tap = func(*node, Datagram) bool { return dice.IntN(5) == 0 }
	r.run(30*time.Second, 48)
	wiped := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Index(w.nodes, n)%2 == 0 })
	for _, n := range wiped {
		n.restartOn(map[Entry]string{})
	}
	r.run(2*time.Minute, 48)
	if _, denied, ended := r.tally(); denied > 0 {
		t.Errorf("%d of %d lookups of saved keys say that there is nothing", denied, ended)
	}
	for _, n := range wiped {
		for i := range r.keys {
			if n.Role() == Serving && slices.Contains(w.closest(content(i))[:20], n) && !n.Holds(content(i)) {
				t.Fatalf("%v serves without key %d", n.contact.Addr, i)
			}
		}
	}
}

// The link has room for twice the usual traffic. For a minute it has a tenth of that room.
func TestRetriesDoNotKeepASharedLinkFullOnceItHasRoomForTheLoad(t *testing.T) {
	t.Parallel()
	const perSecond = 48
	r := newReading(t, 48, 23)
	link := r.w.shareLink(1 << 30)
	r.run(5*time.Second, perSecond)
	usual := link.lately
	link.perSecond = usual / 5
	r.run(time.Minute, perSecond)
	link.perSecond = 2 * usual
	r.run(20*time.Second, perSecond)
	r.run(10*time.Second, perSecond)
	if found, _, ended := r.tally(); found < ended || ended < 9*perSecond {
		t.Errorf("20 s later %d of %d lookups succeed, and %d datagrams are sent for the usual %d", found, 10*perSecond, link.lately, usual)
	}
}

func TestLookupsAreAsQuickAsBeforeAMinuteAfterAnOverload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	saved := w.nodes[1].save(provide(0))
	kill(w.closest(saved.Key())[1:3]) // So that a lookup takes all of its patience.
	for _, n := range w.nodes {
		n.delay = 100 * time.Millisecond
	}
	reader := w.addBehindNAT()
	w.run(10 * time.Minute)
	for _, n := range w.nodes {
		n.delay = 0
	}
	w.run(time.Minute)
	reader.expectWithin(400*time.Millisecond, saved.Key(), saved)
}
