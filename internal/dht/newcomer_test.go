//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// invite mints a node whose link names the given peers, and says that the network has so many members.
func (w *world) invite(members int, peers []*node) (start func() *node) {
	n := w.add()
	n.adjust = func(cfg *Config) { cfg.Members = members }
	var given []wire.Contact
	for _, peer := range peers {
		given = append(given, peer.contact)
	}
	return func() *node { return n.startWith(given...) }
}

// castaway returns a newcomer to a network of 40, of whose eight contacts two are gone and six are Sybils. The ten Sybils list only
// each other. If the others are to be there, they have a record under content(0). Either way the newcomer hears exactly the same.
func castaway(t *testing.T, othersAreThere bool) (w *world, mainland []*node, start func() *node) {
	w = newWorld(t, 30)
	mainland = slices.Clone(w.nodes)
	mainland[9].save(renewed(0))
	if kill(mainland[:4]); !othersAreThere {
		kill(mainland)
	}
	island := []*node{w.add().startWith()}
	for range 9 {
		island = append(island, w.add().startWith(island[0].contact))
	}
	w.run(2 * time.Minute)
	return w, mainland, w.invite(40, slices.Concat(mainland[2:4], island[:6]))
}

func TestANewcomerWhoHearsOnlySybilsRefusesToBeWrong(t *testing.T) {
	t.Parallel()
	w, mainland, start := castaway(t, true)
	n := start()
	for _, wait := range []time.Duration{0, time.Minute, time.Hour} {
		w.run(wait)
		if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Errorf("after %v a lookup of a saved key gave %v", wait, r.Err)
		}
		if r := n.await(n.Publish(n.clock(), provide(1))); !errors.Is(r.Err, publish.ErrUnintroduced) {
			t.Errorf("after %v a publish gave %v", wait, r.Err)
		}
	}
	if in := n.Status(w.now).Introduction; !in.Blind || in.Expected != 40 {
		t.Errorf("its status says %+v", in)
	}

	mainland[2].startWith(mainland[9].contact)
	w.run(2 * time.Minute)
	n.expect(content(0), mainland[9].publisher.Latest(content(0)))
	n.save(provide(1))
}

// outwait has a newcomer run for three hours, in lives of half an hour.
func outwait(w *world, start func() *node) *node {
	for range 6 {
		n := start()
		w.run(30 * time.Minute)
		n.stop()
	}
	n := start()
	w.run(time.Minute)
	return n
}

// This and the next are the same to the newcomer, so it cannot be right in both.
func TestANewcomerToANetworkThatHasReallyShrunkComesToWork(t *testing.T) {
	t.Parallel()
	w, _, start := castaway(t, false)
	n := outwait(w, start)
	n.expect(content(0))
	n.expect(content(1), n.save(provide(1)))
}

func TestANewcomerWhoHearsOnlySybilsForHoursStillRefuses(t *testing.T) {
	t.Parallel()
	w, _, start := castaway(t, true)
	r := outwait(w, start).find(content(0))
	knownbug.Shows(t, "R7", errors.Is(r.Err, ErrNotFound), "after 150 minutes it takes the Sybils for a network that has shrunk, and calls a saved key not found")
}

// findThroughReplayers looks a saved key up from a newcomer whose link names so many Sybils, and nobody else. They replay old.
func findThroughReplayers(t *testing.T, named int) (r Result, old record.Record) {
	w, mainland, _ := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	old = mainland[9].publisher.Latest(content(0))
	latest := mainland[9].save(provide(0))
	w.intercept(island, replay(old))
	n := w.invite(40, island[:named])()
	w.run(2 * time.Minute)
	mainland[10].expect(content(0), latest)
	return n.find(content(0)), old
}

func TestANewcomerWhoseLinkNamesOnlySybilsIsNotGivenAnOldVersion(t *testing.T) {
	t.Parallel()
	if r, _ := findThroughReplayers(t, 8); !errors.Is(r.Err, ErrTimedOut) || len(r.Records) > 0 {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

// So few are taken to have been picked by hand. The soak lets a kept seed pass if this is all that went wrong in it.
func TestANewcomerWhoIsGivenFiveSybilsIsNotGivenAnOldVersion(t *testing.T) {
	t.Parallel()
	r, old := findThroughReplayers(t, 5)
	knownbug.Shows(t, "R7", slices.Contains(r.Records, old), "the lookup returned the version before the saved one")
}

func TestANewcomerWithAnOldLinkSavesOnceItListsAsManyAsItWasToldOf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	kill(w.nodes[1:7])
	n := w.invite(30, w.nodes[1:8])()
	w.run(10 * time.Second)
	n.expect(content(0), n.save(provide(0)))
}

func TestANewcomerIsNotFooledBySybilsWhoNameHonestIDsWhereNobodyIs(t *testing.T) {
	t.Parallel()
	w, mainland, start := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	old := mainland[9].publisher.Latest(content(0))
	mainland[9].save(provide(0))
	w.intercept(island, func(x *exchange) {
		replay(old)(x)
		found, ok := x.reply.Body.(*wire.Found)
		if !ok || slices.Contains(island, x.asker) {
			return
		}
		for i, honest := range mainland[4:16] {
			found.Contacts = append(found.Contacts, wire.Contact{ID: honest.contact.ID, Addr: mainland[i%2].contact.Addr})
		}
	})
	n := start()
	for range 12 {
		if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Fatalf("the lookup gave %d records and %v", len(r.Records), r.Err)
		}
		w.run(5 * time.Second)
	}
}
