//go:build !race

package dht

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// visit has so many owners provide some keys one after another, and leave. It returns the ten who came first.
func (w *world) visit(owners, keys int, lifetime time.Duration) (seniors []identity.Key) {
	for range owners {
		n := w.addAtHome(byPort).start()
		n.save(Intent{Key: content(0), Lifetime: lifetime})
		var library []Intent
		for i := 1; i < keys; i++ {
			library = append(library, Intent{Key: content(i), Lifetime: lifetime})
		}
		n.await(n.Entrust(n.clock(), library))
		for began := w.now; slices.ContainsFunc(library, func(in Intent) bool { return !n.hasSaved(in.Key) }); {
			if w.run(time.Second); w.now.Sub(began) > 5*time.Minute {
				w.Fatal("a library is not saved")
			}
		}
		n.kill()
		seniors = append(seniors, n.contact.Key)
	}
	return seniors[:wire.MaxLimit/2]
}

// join adds members a second apart, and gives them three minutes.
func (w *world) join(members int) {
	for range members {
		w.add().start()
		w.run(time.Second)
	}
	w.run(3 * time.Minute)
}

// pagesWithout returns how many of the first pages of some keys lack any of the seniors.
func (n *node) pagesWithout(seniors []identity.Key, keys int) (lacking int) {
	n.w.Helper()
	for i := range keys {
		r := n.find(content(i))
		if len(r.Records) != wire.MaxLimit {
			n.w.Fatalf("a first page has %d records (%v)", len(r.Records), r.Err)
		}
		isOff := func(senior identity.Key) bool {
			return !slices.ContainsFunc(r.Records, func(r record.Record) bool { return r.Owner() == senior })
		}
		if slices.ContainsFunc(seniors, isOff) {
			lacking++
		}
	}
	return lacking
}

// costOf returns how many of the first pages of some keys lack seniors after a change of members.
func (w *world) costOf(seniors []identity.Key, keys int, change func()) int {
	w.Helper()
	reader := w.nodes[0]
	if reader.pagesWithout(seniors, keys) > 0 {
		w.Fatal("the first pages lack seniors from the start")
	}
	change()
	return reader.pagesWithout(seniors, keys)
}

// keepsSeniors expects a change of members to cost no senior its place.
func (w *world) keepsSeniors(seniors []identity.Key, keys int, change func()) {
	w.Helper()
	if lacking := w.costOf(seniors, keys, change); lacking > 0 {
		w.Errorf("%d of %d first pages lack some of the oldest providers", lacking, keys)
	}
}

// showsLostSeniors expects a change of members to cost the seniors of some keys their places.
func (w *world) showsLostSeniors(name string, seniors []identity.Key, keys int, change func()) {
	w.Helper()
	lacking := w.costOf(seniors, keys, change)
	knownbug.Shows(w.T, name, lacking > 0, fmt.Sprintf("%d of %d first pages lack some of the oldest providers", lacking, keys))
}

func TestSeniorsKeepTheirPlacesIfMembersJoinAfterEarlierOwnersHaveExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	w.visit(35, 1, 10*time.Second)
	seniors := w.visit(30, 1, time.Hour)
	w.run(70 * time.Second)
	w.keepsSeniors(seniors, 1, func() { w.join(23) })
}

func TestSeniorsKeepTheirPlacesIfOneHolderKnowsTheirOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.keepsSeniors(w.visit(40, 1, time.Hour), 1, func() {
		kill(w.nodes[1:10])
		for _, n := range w.nodes[1:10] {
			n.restartOn(map[Entry]string{})
		}
		w.run(5 * time.Minute)
	})
}

func TestSeniorsOfAMirroredLibraryKeepTheirPlacesWhenMembersJoin(t *testing.T) {
	t.Parallel()
	const keys = 400
	w := newWorld(t, 9)
	w.keepsSeniors(w.visit(22, keys, time.Hour), keys, func() { w.join(14) })
}

func TestSeniorsOfAMirroredLibraryKeepTheirPlacesIfTheOldMembersLeaveSoonAfterOthersJoin(t *testing.T) {
	t.Parallel()
	const keys = 400
	w := newWorld(t, 9)
	w.showsLostSeniors("library-seniors", w.visit(22, keys, time.Hour), keys, func() {
		w.join(14)
		kill(w.nodes[1:9])
		w.run(time.Minute)
	})
}
