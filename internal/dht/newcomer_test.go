//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/view"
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

// This and the next are the same to the newcomer, so it cannot be right in both. It times out, and asks for a new link.
func TestANewcomerWhoHearsOnlySybilsForHoursStillRefuses(t *testing.T) {
	t.Parallel()
	w, _, start := castaway(t, true)
	n := outwait(w, start)
	if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("a lookup of a saved key gave %v", r.Err)
	}
	if r := n.await(n.Publish(n.clock(), provide(1))); !errors.Is(r.Err, publish.ErrUnintroduced) {
		t.Errorf("a publish gave %v", r.Err)
	}
}

// Two histories look alike for ever: this one, in which the ten are all that is left and must be believed, and the one
// above, in which they are Sybils beside a network of 30. The newcomer takes the time-out, and says what will cure it.
func TestAnOldLinkToANetworkThatHasShrunkAndLostItsInviterAsksForANewOne(t *testing.T) {
	t.Parallel()
	w, _, start := castaway(t, false)
	n := outwait(w, start)
	if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) || !errors.Is(r.Err, publish.ErrUnintroduced) {
		t.Errorf("a lookup gave %v", r.Err)
	}
	if in := n.Status(w.now).Introduction; !in.Blind || in.Expected != 40 {
		t.Errorf("its status says %+v", in)
	}
}

func TestANewcomerToANetworkThatHasReallyShrunkComesToWork(t *testing.T) {
	t.Parallel()
	for name, relink := range map[string]func(cfg *Config){
		"with a new link":     func(cfg *Config) { cfg.Members = 10 },
		"through its inviter": func(cfg *Config) { cfg.Members, cfg.Inviter = 40, cfg.Bootstrap[2].Key },
	} {
		t.Run(name, func(t *testing.T) {
			w, _, start := castaway(t, false)
			n := start()
			w.run(time.Minute)
			n.stop()
			n.adjust = relink
			start()
			w.run(15 * time.Second)
			n.expect(content(0))
			n.expect(content(1), n.save(provide(1)))
		})
	}
}

// findThroughReplayers looks a saved key up from a newcomer whose link names so many Sybils, and nobody else. They replay old.
func findThroughReplayers(t *testing.T, named int) Result {
	w, mainland, _ := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	old := mainland[9].publisher.Latest(content(0))
	latest := mainland[9].save(provide(0))
	w.intercept(island, replay(old))
	n := w.invite(40, island[:named])()
	w.run(2 * time.Minute)
	mainland[10].expect(content(0), latest)
	return n.find(content(0))
}

func TestANewcomerWhoseLinkNamesOnlySybilsIsNotGivenAnOldVersion(t *testing.T) {
	t.Parallel()
	if r := findThroughReplayers(t, 8); !errors.Is(r.Err, ErrTimedOut) || len(r.Records) > 0 {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

func TestANewcomerWhoIsGivenFiveSybilsIsNotGivenAnOldVersion(t *testing.T) {
	t.Parallel()
	if r := findThroughReplayers(t, 5); !errors.Is(r.Err, ErrTimedOut) || len(r.Records) > 0 {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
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

func TestALinkFromTheEarlyDaysOfANetworkLetsANewcomerSave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	kill(w.nodes[1:5])
	n := w.invite(10, w.nodes[1:8])()
	w.run(10 * time.Second)
	n.expect(content(0), n.save(provide(0)))
}

func TestAPeerThatReturnsWithANewLinkHoldsWhatItSeesAgainstThat(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	start := w.invite(10, island[:8])
	n := start()
	w.run(time.Minute)
	n.stop()
	w.run(4 * time.Hour)
	earlier := n.adjust
	n.adjust = func(cfg *Config) { cfg.Members = 40 }
	for range 2 {
		start()
		w.run(time.Minute)
		if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Errorf("a lookup of a saved key gave %v", r.Err)
		}
		n.stop()
	}
	n.adjust = earlier
	if start(); n.Status(w.now).Introduction.Blind {
		t.Error("its earlier link does not end the doubt")
	}
}

// morning has a third of 30 members start ten hours after all were last on, with a link that was made at some time since. They hold a saved key.
func morning(t *testing.T, linkMade time.Duration) (w *world, early []*node) {
	w = newWorld(t, 30)
	w.judgeHoldersAlone()
	early = w.nodes[20:]
	early[0].save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	for _, n := range w.nodes {
		n.stop()
	}
	counted := w.now.Add(linkMade)
	w.run(10 * time.Hour)
	for i, n := range early {
		n.adjust = func(cfg *Config) { cfg.Members, cfg.Counted = 30, counted }
		n.startWith(w.nodes[0].contact, early[(i+1)%len(early)].contact)
	}
	w.run(3 * time.Minute)
	return w, early
}

func TestMembersWhoStartWithANewLinkAfterANightWorkThoughMostAreOff(t *testing.T) {
	t.Parallel()
	for _, linkMade := range []time.Duration{-time.Hour, 2 * time.Hour} {
		_, early := morning(t, linkMade)
		if r := early[1].find(content(0)); r.Err != nil {
			t.Errorf("with a link made %v after they left, a lookup gave %v", linkMade, r.Err)
		}
	}
}

// Two histories look alike to a member whose link shows that 30 were on after it had left. Either the other nine who are
// on are honest, and must be believed. Or they are Sybils who replay, and the rest have moved and saved updates since.
// It takes the time-out, until the link's maker, a founder or two fifths of the members are heard.
func TestMembersWhoStartWithALinkFromLongAfterTheyLeftWaitUntilMoreAreOn(t *testing.T) {
	t.Parallel()
	w, early := morning(t, 4*time.Hour)
	if r := early[1].find(content(0)); !errors.Is(r.Err, ErrTimedOut) || !errors.Is(r.Err, publish.ErrUnintroduced) {
		t.Errorf("with a third of the members on, a lookup gave %v", r.Err)
	}
	for _, n := range w.nodes[15:20] {
		n.startWith(early[0].contact)
	}
	w.run(time.Minute)
	w.judgeInFull()
	early[1].expect(content(0), early[0].publisher.Latest(content(0)))
}

func TestANewLinkDoesNotStopMembersWhoHaveSeenTheNetworkShrink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.judgeHoldersAlone()
	left := w.nodes[20:]
	w.nodes[29].save(renewed(0))
	kill(w.nodes[:20])
	w.run(time.Hour)
	for i, n := range left {
		n.stop()
		n.adjust = func(cfg *Config) { cfg.Members = 30 }
		if i == 0 { // It made the link, and has been away since.
			w.run(4 * time.Hour)
			n.adjust = func(cfg *Config) { cfg.Members, cfg.Inviter = 30, n.contact.Key }
		}
		n.startWith(w.nodes[0].contact, left[(i+1)%len(left)].contact)
		w.run(30 * time.Second)
		n.expect(content(0), w.nodes[29].publisher.Latest(content(0)))
	}
}

func TestSybilsWhoHoldBackGossipDoNotKeepANewcomerGuessing(t *testing.T) {
	t.Parallel()
	w, mainland, start := castaway(t, true)
	w.intercept(slices.Clone(w.nodes[len(mainland):][:10]), func(x *exchange) {
		if _, gossip := x.request.(*wire.Sync); gossip {
			x.wait = time.Hour
		}
	})
	n := start()
	if w.run(11 * time.Minute); n.View().Trust != view.Stuck {
		t.Error("a home that is dense by chance would still settle a lookup")
	}
}

// The eight are a fifth of the roll, so the peer denies nothing on their word. It must not stay among them once somebody
// else is in reach.
func TestAPeerThatReturnsToOnlySybilsFindsItsWayBackWithinAMinute(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	d.reader.stop()
	d.run(time.Hour)
	saved := d.nodes[0].save(provide(1))
	isSybil := func(addr netip.AddrPort) bool { return slices.Contains(d.sybils, d.at(addr)) }
	behindNAT := d.reader.lets
	d.reader.lets = isSybil
	d.rewrite(d.sybils, func(to *node, reply *wire.Packet) {
		withhold(to, reply)
		if synced, ok := reply.Body.(*wire.Synced); ok && to == d.reader {
			synced.Renewals = nil
			synced.Announcements = slices.DeleteFunc(synced.Announcements, func(a wire.Announcement) bool { return !isSybil(a.Addrs[wire.IPv4]) })
		}
	})
	d.reader.start()
	d.run(5 * time.Minute)
	if r := d.reader.find(content(1)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("a lookup among the eight gave %v", r.Err)
	}
	d.reader.lets = behindNAT
	d.run(time.Minute)
	d.judgeInFull()
	d.reader.expect(content(1), saved)
}

func TestANewcomerAmongSybilsCallsBackAMemberWhoCallsOnIt(t *testing.T) {
	t.Parallel()
	w, mainland, start := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	w.cut(func(a, b *node) bool { return slices.Contains(island, a) && slices.Contains(mainland, b) })
	n := start()
	w.run(time.Minute)
	mainland[9].request(n.contact, &wire.Ping{})
	apart := w.tap
	w.tap = func(from *node, d Datagram) bool { // It asks nothing more, like a member that has nothing to learn there.
		return apart(from, d) && (from != mainland[9] || d.To != n.contact.Addr || d.Data[wire.DirectionAt] != 0)
	}
	w.run(30 * time.Second)
	n.expect(content(0), mainland[9].publisher.Latest(content(0)))
}

// A knock comes from a port at which nobody listens.
func TestKnocksDoNotUseUpANewcomersCallsOnItsVisitors(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	w.cut(func(a, b *node) bool { return slices.Contains(island, a) && slices.Contains(mainland, b) })
	n, apart := w.invite(11, island[:8])(), w.tap
	w.run(time.Minute)
	for port := range uint16(4) {
		w.tap = func(from *node, d Datagram) bool {
			w.deliver(netip.AddrPortFrom(from.contact.Addr.Addr(), 60_000+port), d.To, slices.Clone(d.Data))
			return false
		}
		mainland[8].request(n.contact, &wire.Knock{})
		w.tap = apart
		w.run(100 * time.Millisecond)
	}
	mainland[9].request(n.contact, &wire.Ping{})
	w.tap = func(from *node, d Datagram) bool { // It asks nothing more.
		return apart(from, d) && (from != mainland[9] || d.To != n.contact.Addr || d.Data[wire.DirectionAt] != 0)
	}
	w.run(5 * time.Second)
	if _, listed := n.listed(mainland[9]); !listed {
		t.Error("it has not found the way out that a visitor showed it")
	}
}
