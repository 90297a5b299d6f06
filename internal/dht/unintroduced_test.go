//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/wire"
)

// expectDoubt fails the test unless n says that it cannot tell whether it is in the network.
func (n *node) expectDoubt() {
	n.w.Helper()
	if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) || !errors.Is(r.Err, publish.ErrUnintroduced) {
		n.w.Errorf("a lookup of a saved key gave %v", r.Err)
	}
	if r := n.await(n.Publish(n.clock(), provide(1))); !errors.Is(r.Err, publish.ErrUnintroduced) {
		n.w.Errorf("a publish gave %v", r.Err)
	}
	if s := n.Status(n.w.now); !s.Introduction.Blind || s.Role == Serving {
		n.w.Errorf("it is %v, and its status says %+v", s.Role, s.Introduction)
	}
}

func TestANewcomerWithoutACountWaitsForItsOneHonestBootstrapPeer(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island := w.nodes[len(mainland):]
	n := w.invite(0, slices.Concat(mainland[2:3], island[:3]))()
	for _, wait := range []time.Duration{10 * time.Second, 3 * time.Hour} {
		w.run(wait)
		n.expectDoubt()
	}
	mainland[2].startWith(mainland[9].contact)
	w.run(2 * time.Minute)
	n.expect(content(0), mainland[9].publisher.Latest(content(0)))
	n.save(provide(1))
	n.awaitServing()
}

func TestANewcomerWithoutACountWorksThoughAListedBootstrapPeerIsBlockedFromIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved := w.nodes[9].save(renewed(0))
	start := w.invite(0, w.nodes[1:4])
	w.cut(func(a, b *node) bool { return a == w.nodes[30] && b == w.nodes[2] })
	n := start()
	n.expect(content(0), saved)
	n.save(provide(1))
	n.awaitServing()
}

func TestNewcomersDoNotCountEachOtherTowardsTheirLinksSize(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	given := slices.Concat(mainland[2:4], w.nodes[len(mainland):][:6])
	var newcomers []*node
	for range 22 {
		newcomers = append(newcomers, w.invite(40, given)())
	}
	w.run(5 * time.Minute)
	newcomers[0].expectDoubt()

	mainland[2].startWith(mainland[9].contact)
	w.run(time.Minute)
	for _, n := range newcomers {
		n.expect(content(0), mainland[9].publisher.Latest(content(0)))
		n.awaitServing()
	}
}

// Sybils who go on listing the honest members that have died lose nothing by it. This history and the next look alike
// for ever, so a newcomer that doubted here would never settle a lookup or save a record there. Only a link helps.
func TestANewcomerWithoutALinkCannotTellSybilsWhoListItsDeadBootstrapPeer(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island := w.nodes[len(mainland):]
	island[3].kill()
	bare, linked := w.invite(0, island[:4])(), w.invite(40, island[:4])()
	w.run(time.Minute)
	linked.expectDoubt()
	bare.expect(content(0))
	mainland[9].request(bare.contact, &wire.Compare{Scope: wire.Scope{Span: wire.Everything}, Parts: 1})
	w.run(time.Minute)
	bare.expect(content(0), mainland[9].publisher.Latest(content(0)))
}

// It hears just what the newcomer above does, but these ten are the whole network.
func TestANewcomerWithoutACountWorksThoughAListedBootstrapPeerHasJustDied(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, false)
	members := w.nodes[len(mainland):]
	saved := members[9].save(renewed(2))
	members[3].kill()
	n := w.invite(0, members[:4])()
	w.run(time.Minute)
	n.expect(content(2), saved)
	n.expect(content(0))
	n.save(provide(1))
}

func TestALinkToADozenMembersWorksWhileFourAreOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	saved := w.nodes[9].save(renewed(0))
	kill(w.nodes[4:])
	w.run(6 * time.Hour)
	w.invite(12, w.nodes[1:8])().expect(content(0), saved)
}

// Five of its bootstrap peers answer, and none knows the sixth. In one history they are Sybils and that was its only
// honest peer, so it must not take their word. In the other they are the network. A link tells which.
func TestANewcomerWithoutACountCannotTellABootstrapPeerThatLeftLongAgoFromItsOnlyHonestOne(t *testing.T) {
	t.Parallel()
	for _, areSybils := range []bool{true, false} {
		w, mainland, _ := castaway(t, areSybils)
		island := w.nodes[len(mainland):][:10]
		given, network := slices.Concat(mainland[2:3], island[:5]), island
		if areSybils {
			network = mainland[4:]
		}
		saved := network[5].save(renewed(2))
		n := w.invite(0, given)()
		w.run(time.Minute)
		n.expectDoubt()
		if err := n.join(network[5].LinkSize(), given, network[5:8]...); err != nil {
			t.Fatal(err)
		}
		w.run(10 * time.Second)
		n.expect(content(2), saved)
	}
}

func TestANewcomerThatHasWaitedForHoursHearsOutItsOneHonestBootstrapPeer(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	n := w.invite(0, slices.Concat(mainland[2:3], w.nodes[len(mainland):][:3]))()
	w.run(3 * time.Hour)
	mainland[2].startWith(mainland[9].contact)
	for began := w.now; n.Status(w.now).Introduction.Blind; w.run(time.Millisecond) {
		if w.now.Sub(began) > time.Minute {
			t.Fatal("it has not heard that peer")
		}
	}
	if err := n.find(content(0)).Err; errors.Is(err, ErrNotFound) {
		t.Error("a saved key was not found")
	}
}

func TestNoTimeMakesUpForAShortListAndSilentBootstrapPeers(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	n := outwait(w, w.invite(22, slices.Concat(mainland[:4], w.nodes[len(mainland):][:2])))
	if r := n.await(n.Publish(n.clock(), provide(1))); !errors.Is(r.Err, publish.ErrUnintroduced) {
		t.Errorf("a publish gave %v", r.Err)
	}
}
