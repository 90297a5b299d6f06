//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
)

// unlisting counts those of others who do not list n where it is.
func (n *node) unlisting(others []*node) (count int) {
	for _, other := range others {
		if e, ok := other.roll.Get(n.contact.Position); !ok || !slices.Contains(new(e.Addrs())[:], n.contact.Addr) {
			count++
		}
	}
	return count
}

// stop ends n's life in good order.
func (n *node) stop() {
	n.Stop(n.clock())
	n.drain()
	n.sync()
	n.kill()
}

func TestASurvivorThatRestartsElsewhereIsListedByThoseWhoDidNotKnowIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	saved := w.nodes[1].save(provide(0))
	survivor, others := w.nodes[9], w.nodes[:9]
	survivor.stop()
	kill(others)
	for _, n := range others {
		clear(n.saved)
		n.start()
	}
	w.run(2 * time.Minute)
	survivor.contact.Addr = netip.MustParseAddrPort("10.9.9.1:7500")
	survivor.start()
	if w.run(2 * time.Minute); survivor.unlisting(others) > 0 {
		t.Fatalf("%d of %d members do not list it", survivor.unlisting(others), len(others))
	}
	others[2].expect(content(0), saved)
}

func TestAMemberThatMovesThreeTimesInAnEpochIsOnlineAndSoonListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	mover, reader := w.nodes[5], w.nodes[6]
	for i := range byte(4) {
		mover.contact.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, i, 1}), 7500)
		mover.SetLocal(mover.clock(), []netip.AddrPort{mover.contact.Addr})
		mover.drain()
		w.run(45 * time.Second)
	}
	for range 11 {
		w.run(time.Minute)
		reader.expectState(record.AddressOf(mover.contact.Key), mover, presence.Online)
	}
	if mover.unlisting(w.nodes) > 0 {
		t.Errorf("an epoch later, %d members do not list it where it is", mover.unlisting(w.nodes))
	}
}

func TestAFounderIsListedOnceItsFastClockIsPutRight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	founder := w.add().start()
	first := w.addBehindNAT()
	w.run(time.Minute)
	first.kill()
	for _, offset := range []time.Duration{2 * time.Hour, 0} {
		founder.stop()
		founder.offset = offset
		founder.start()
		w.run(time.Minute)
	}
	newcomer := w.addBehindNAT()
	if w.run(time.Minute); founder.unlisting([]*node{newcomer}) > 0 {
		t.Errorf("a newcomer does not list it, and is %v", newcomer.Role())
	}
}

func TestANewcomerListsEveryoneAfterARaiseAtShortNotice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved, members, from := w.nodes[1].save(provide(0)), w.nodes, w.now.Add(6*time.Hour)
	for _, n := range members {
		n.roll.save()
		n.drain()
		n.sync()
		n.restartRaised(from)
	}
	w.run(time.Minute)
	newcomer := w.add().restartRaised(from)
	if w.run(time.Minute); newcomer.roll.Zone.Len() <= len(members) {
		t.Fatalf("it lists %d of %d members", newcomer.roll.Zone.Len(), len(members)+1)
	}
	newcomer.expect(content(0), saved)
}

func TestMembersWhoLackARaiseDoNotHideThoseWhoHaveIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	from, raised := w.now.Add(6*time.Hour), w.nodes[:6]
	for _, n := range raised {
		n.roll.save()
		n.drain()
		n.sync()
		n.restartRaised(from)
	}
	w.run(time.Minute)
	newcomer := w.add().restartRaised(from)
	w.run(time.Minute)
	for _, n := range raised {
		if n.unlisting([]*node{newcomer}) > 0 {
			t.Errorf("a newcomer does not list %v", n.contact.Addr)
		}
	}
}
