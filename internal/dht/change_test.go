//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// raisedTo is far enough above the world's difficulty that none of these keys meets it by luck.
const raisedTo = 12

// restartRaised restarts n with a network file that has a raise, and with the work that this asks.
func (n *node) restartRaised(from time.Time) *node {
	stamp, work := identity.Stamp(1), n.w.rules.Puzzle.Work
	for work(n.contact.Key, stamp) < raisedTo {
		stamp++
	}
	n.adjust = func(cfg *Config) {
		cfg.Rules.Raises, cfg.Stamp = []network.Raise{{Difficulty: raisedTo, From: from}}, stamp
	}
	n.kill()
	return n.start()
}

func TestARaiseLosesNoRecordAndShutsOutNoOwner(t *testing.T) {
	w := newWorld(t, 16)
	informed, uninformed, gone := w.nodes[:12], w.nodes[12:15], w.nodes[15]
	lasting := func(i int) Intent { return Intent{Key: content(i), Lifetime: 40 * time.Hour} }
	orphan := gone.save(lasting(1))
	gone.kill()

	from := w.now.Add(13 * time.Hour)
	for _, n := range informed {
		n.restartRaised(from)
		w.run(10 * time.Second)
	}
	// Until the date draws near, those without the new file are members still, and are told of it.
	w.run(20 * time.Minute)
	for _, n := range uninformed {
		if _, listed := informed[0].listed(n); !listed || !n.Status(w.now).Outdated {
			t.Errorf("a member without the new file: listed %v, told %v", listed, n.Status(w.now).Outdated)
		}
	}

	w.run(from.Sub(w.now))
	newcomer := w.add().restartRaised(from)
	newcomer.awaitServing()
	for _, n := range append(slices.Clone(informed), newcomer) {
		for _, other := range w.nodes[:15] {
			if _, listed := n.listed(other); listed != slices.Contains(informed, other) {
				t.Fatalf("at the date, %v lists %v: %v", n.contact.Addr, other.contact.Addr, listed)
			}
		}
		if n.Status(w.now).Outdated {
			t.Error("a member with the new file is told that it is out of date")
		}
	}
	weak, strong := uninformed[0].save(lasting(2)), informed[0].save(lasting(3))
	for _, reader := range []*node{newcomer, informed[1], uninformed[1]} {
		for _, r := range []record.Record{orphan, weak, strong} {
			reader.expect(r.Key(), r)
		}
	}

	informed[1].expectState(weak.Key(), uninformed[0], presence.Online)

	// A latecomer is a member again at once, as the same peer.
	late := uninformed[2].restartRaised(from)
	w.run(time.Minute)
	if _, listed := informed[0].listed(late); !listed {
		t.Error("a member that has added the work is not listed")
	}
}

func TestAnIDWithoutTheRaisedWorkCannotAnswerAsAMember(t *testing.T) {
	w := newWorld(t, 3)
	asker, strong, weak := w.nodes[0].restartRaised(w.now), w.nodes[1].restartRaised(w.now), w.nodes[2]
	// A stamp is public, and good for no other key.
	weak.adjust = strong.adjust
	weak.kill()
	weak.start()
	w.run(time.Minute)
	for _, step := range asker.explain(content(1)).Steps {
		if answered := step.Outcome.Answered(); answered == (step.Contact == weak.contact) {
			t.Errorf("%v is %v", step.Contact.Addr, step.Outcome)
		}
	}
}

func TestAFewLiarsCannotMakeANetworkFileLookOutdated(t *testing.T) {
	w := newWorld(t, 12)
	for _, liar := range w.nodes[8:] {
		liar.restartRaised(w.now.Add(1000 * time.Hour))
	}
	for range 60 {
		w.run(time.Minute)
		if w.nodes[0].Status(w.now).Outdated {
			t.Fatal("a third of the members have convinced a peer")
		}
	}
}

func TestAPeerOfAnotherNetworkIsToldSo(t *testing.T) {
	w := newWorld(t, 3)
	lost := w.add()
	lost.adjust = func(cfg *Config) { cfg.Rules.Name = "another" }
	w.nodes[2].kill()
	lost.startWith(w.nodes[0].contact, w.nodes[1].contact, w.nodes[2].contact)
	w.run(time.Second)
	if got, want := lost.Status(w.now).Objections, (membership.Objections{Asked: 3, Network: 2}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMismatchIsShortRareAndNeverAnswered(t *testing.T) {
	w := newWorld(t, 2)
	s, peer := w.stranger(), w.nodes[0]
	request := s.seal(peer, &wire.Ping{})
	request[0]++
	got := s.send(peer, request)
	if len(got) != 1 || 3*len(got[0]) > len(request) {
		t.Fatalf("a request of a later version gets %x", got)
	}
	if m, ok := wire.ParseMismatch(got[0]); !ok || m.Version != wire.Version {
		t.Errorf("it says %+v", m)
	}
	later := append([]byte{wire.Version + 1}, got[0][1:]...)
	for _, datagram := range [][]byte{got[0], later, append(later, make([]byte, 100)...), request[:60]} {
		if got := s.send(peer, datagram); len(got) > 0 {
			t.Errorf("%x gets %x", datagram, got)
		}
	}
	for range 1000 {
		w.deliver(s.contact.Addr, peer.contact.Addr, request)
	}
	if got := s.send(peer, request); len(got) > 20 {
		t.Errorf("a flood gets %d answers", len(got))
	}
}

// The liar sees every request, and answers each in the name of its addressee before that can.
func TestForgedMismatchesKeepNobodyOut(t *testing.T) {
	w := newWorld(t, 10)
	saved, newcomer := w.nodes[1].save(provide(1)), w.add()
	w.tap = func(from *node, d Datagram) bool {
		if forged, ok := wire.AppendMismatch(nil, d.Data); ok && from == newcomer {
			w.deliver(d.To, newcomer.contact.Addr, forged)
		}
		return true
	}
	newcomer.startWith(w.nodes[0].contact, w.nodes[1].contact).awaitServing()
	newcomer.expect(saved.Key(), saved)
}

func TestStrangersHaveNoSayInWhetherThisIsTheRightNetwork(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[0].kill()
	lonely, liars, lies := w.add().start(), []*stranger{w.stranger(), w.stranger(), w.stranger()}, 0
	w.tap = func(_ *node, d Datagram) bool {
		// Those who visit a peer that has not joined are asked back.
		if forged, ok := wire.AppendMismatch(nil, d.Data); ok && d.To != w.nodes[0].contact.Addr {
			w.deliver(d.To, lonely.contact.Addr, forged)
			lies++
		}
		return true
	}
	for _, liar := range liars {
		w.deliver(liar.contact.Addr, lonely.contact.Addr, liar.seal(lonely, &wire.Ping{}))
	}
	w.run(time.Minute)
	if got := lonely.Status(w.now).Objections; lies < len(liars) || got != (membership.Objections{Asked: 1}) {
		t.Errorf("after %d lies it has %+v", lies, got)
	}
}

func TestAMemberThatTakesUpARaiseOnAnEmptyDiskIsListedWithItsStamp(t *testing.T) {
	w := newWorld(t, 12)
	n := w.nodes[5]
	clear(n.saved)
	// Gossip does not show it how it was listed, so it signs the same announcement again.
	w.rewrite(w.nodes, func(to *node, reply *wire.Packet) {
		if synced, ok := reply.Body.(*wire.Synced); ok && to == n && n.Role() < CatchingUp {
			synced.Announcements = slices.DeleteFunc(synced.Announcements, func(a wire.Announcement) bool { return a.ID == n.contact.ID })
		}
	})
	n.restartRaised(w.now.Add(14 * 24 * time.Hour))
	w.run(15 * time.Minute)
	for _, other := range w.nodes {
		if e, _ := other.roll.Get(n.contact.Position); e.Announcement().Stamp == 0 {
			t.Fatalf("%v lists it without its stamp", other.contact.Addr)
		}
	}
}

func TestTheFewWhoTakeUpARaiseAtShortNoticeStillFindRecords(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 29)
	w.judgeHoldersAlone()
	saved, from := w.nodes[0].save(provide(0)), w.now.Add(40*time.Second)
	for _, n := range w.nodes[:9] {
		n.restartRaised(from)
		w.run(2 * time.Second)
	}
	w.run(2 * time.Minute)
	for _, n := range w.nodes[:9] {
		n.expect(content(0), saved)
	}
}
