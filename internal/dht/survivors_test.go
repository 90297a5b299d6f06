//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func pause(nodes []*node) {
	for _, n := range nodes {
		n.paused = true
	}
}

func resume(nodes []*node) {
	for _, n := range nodes {
		n.resume()
	}
}

func kill(nodes []*node) {
	for _, n := range nodes {
		n.kill()
	}
}

func TestAReaderLeftAloneWithLiarsDoesNotGoBackAndHeedsTheFirstHonestPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	honest, liars, reader, other := w.nodes[:10], w.nodes[10:16], w.addBehindNAT(), w.addBehindNAT()
	old := honest[1].save(provide(0))
	pause(liars)
	newest := honest[1].save(provide(0))
	reader.expect(content(0), newest)
	pause(honest)
	resume(liars)
	w.intercept(liars, replay(old))
	w.run(time.Minute)
	if r := reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
	honest[0].resume()
	other.expect(content(0), newest)
}

func TestAReaderLeftAloneWithLiarsDoesNotBelieveThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	honest, liars, reader := w.nodes[:10], w.nodes[10:16], w.addBehindNAT()
	wrong := honest[1].save(provide(0))
	w.rewrite(liars, func(_ *node, reply *wire.Packet) {
		if answer, ok := reply.Body.(*wire.Answer); ok {
			answer.Records = []record.Record{wrong}
		}
	})
	for i := range 8 {
		reader.find(content(1 + i))
	}
	for _, n := range w.nodes[:16] {
		if reader.table.Liar(n.contact.Position) != slices.Contains(liars, n) {
			t.Fatalf("%v was misjudged", n.contact.Addr)
		}
	}

	w.tap = nil
	pause(liars)
	honest[1].save(provide(0))
	pause(honest)
	resume(liars)
	w.run(time.Minute)
	if r := reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

// oneHolderLeft returns a world in which only holder has saved, and the other servers have the version before it.
func oneHolderLeft(t *testing.T) (w *world, holder, reader *node, saved record.Record) {
	w = newWorld(t, 18)
	holder, rest, reader := w.nodes[0], w.nodes[11:18], w.addBehindNAT()
	holder.save(provide(0))
	pause(rest)
	saved = holder.save(provide(0))
	kill(w.nodes[1:11])
	resume(rest)
	return w, holder, reader, saved
}

func TestTheOneHolderOfAnUpdateIsHeardThoughItIsFarAway(t *testing.T) {
	t.Parallel()
	w, far, reader, saved := oneHolderLeft(t)
	w.tap = func(from *node, d Datagram) bool {
		if from == far && d.To == reader.contact.Addr {
			w.after(700*time.Millisecond, func() { w.deliver(far.contact.Addr, d.To, d.Data) })
		}
		return from != far
	}
	w.run(time.Minute)
	reader.expect(content(0), saved)
}

func TestTheOneHolderOfAnUpdateIsHeardThoughItHasFallenBehind(t *testing.T) {
	t.Parallel()
	w, behind, reader, saved := oneHolderLeft(t)
	w.cut(func(a, b *node) bool { return a == behind && b != reader })
	w.repeat(time.Second, behind.repairer.FallBehind)
	// The reader asks before it has noticed who is dead, and again once it has had time to.
	for range 2 {
		for range 5 {
			reader.expect(content(0), saved)
			w.run(time.Second)
		}
		w.run(time.Minute)
	}
}

func TestAnOwnerGivesAnUpdateToThePeerThatMissedIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	away, owner := w.nodes[3], w.addBehindNAT()
	// It hears of nothing from the others, as if they were Sybils.
	w.cut(func(a, b *node) bool { return a == away && b != owner })
	away.paused = true
	saved := owner.save(provide(0))
	w.run(10 * time.Second)
	away.resume()
	w.run(30 * time.Second)
	if !away.has(saved) {
		t.Error("it still lacks the record")
	}
}

func TestAnOwnerNoticesThatEveryHolderIsGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 50)
	owner := w.addBehindNAT()
	saved := owner.save(provide(0))
	kill(w.holders(content(0)))
	w.run(time.Minute)
	if !slices.ContainsFunc(w.holders(content(0)), func(n *node) bool { return n.has(saved) }) {
		t.Error("nobody has the record")
	}
}

// One home is too small a part of this network for its loss to show in the owner's polls.
func TestAnOwnerNoticesThatTheHoldersOfAnUpdateAreGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 200)
	owner := w.addBehindNAT()
	w.run(2 * time.Minute)
	owner.save(provide(0))
	saved := owner.save(provide(0))
	w.run(time.Minute)
	holds := func(n *node) bool { return n.Peer != nil && n.has(saved) }
	for _, n := range w.nodes {
		if holds(n) {
			n.kill()
		}
	}
	if w.run(time.Minute); !slices.ContainsFunc(w.nodes, holds) {
		t.Error("nobody has the update")
	}
}

func TestAnUpdateIsAskedForAgainWhenMostOfTheLastRoundIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	liar, reader := w.nodes[0], w.addBehindNAT()
	old := w.nodes[1].save(provide(0))
	saved := w.nodes[1].save(provide(0))
	// As on a full page, the holders only list the update. Each one's first reply to a follow-up is lost.
	lost := map[*node]bool{}
	w.intercept(w.nodes[:20], func(x *exchange) {
		get, _ := x.request.(*wire.Get)
		switch answer, ok := x.reply.Body.(*wire.Answer); {
		case !ok:
		case x.liar == liar:
			replay(old)(x)
		case get.Limit > 0:
			answer.Records = nil
		case !lost[x.liar]:
			lost[x.liar], x.wait = true, time.Hour
		}
	})
	reader.expect(content(0), saved)
}

func TestAPeerServesThoughOnlyItsBootstrapPeerWillKnockAndThatIsNoMember(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	sybils, tap := w.nodes[:6], w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		if _, packet := tap.open(from, d); packet != nil && slices.Contains(sybils, from) {
			_, knock := packet.Body.(*wire.Knock)
			return !knock
		}
		return true
	}
	first := w.add().start()
	if w.run(time.Minute); first.Role() == Serving {
		t.Fatal("a knock got through")
	}
	second := w.add().startWith(sybils[0].contact, first.contact)
	if w.run(3 * time.Minute); second.Role() != Serving {
		t.Errorf("its role is %v", second.Role())
	}
}

func TestTheSizeOfASmallNetworkFallsWithTheContactsThatAreLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	survivor := w.nodes[0]
	kill(w.nodes[7:])
	for i := range 90 {
		survivor.Publish(survivor.clock(), provide(i))
		survivor.drain()
		w.run(time.Second)
	}
	if s := survivor.Status(survivor.clock()); s.NetworkSize != 7 {
		t.Errorf("it takes the network for %d peers, with %d contacts left", s.NetworkSize, s.Contacts)
	}
}

func TestANetworkIsNoSmallerThanTheContactsThatAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 39)
	w.rewrite(w.nodes, func(_ *node, reply *wire.Packet) {
		if found, ok := reply.Body.(*wire.Found); ok {
			found.Size = 4
		}
	})
	n := w.add().start()
	if w.run(time.Minute); n.Status(n.clock()).NetworkSize != 40 {
		t.Errorf("what it was told on joining made it %d peers", n.Status(n.clock()).NetworkSize)
	}
}

func TestTheLastSignerStaysKnownThoughSybilsVoteItAnotherAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	w.judgeHoldersAlone()
	last, sybils := w.nodes[0], w.nodes[12:16]
	// As behind a forwarded port, it knows its address only from the vote.
	last.contact.Addr = netip.MustParseAddrPort("10.9.9.9:7600")
	w.run(2 * time.Minute)
	reader := w.addBehindNAT()
	saved := w.nodes[1].save(provide(0))
	kill(w.nodes[1:12])
	w.rewrite(sybils, func(to *node, reply *wire.Packet) {
		if withhold(to, reply); to == last {
			reply.To = netip.MustParseAddrPort("10.6.6.6:666")
		}
	})
	w.run(3 * time.Minute)
	if c, _ := reader.listed(last); c != last.contact {
		t.Errorf("the reader seeks it at %v", c.Addr)
	}
	reader.expect(content(0), saved)
}

func TestMembersThatHaveLiedAreStillAsked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	honest, liars, reader := w.nodes[:12], w.nodes[12:16], w.addBehindNAT()
	saved, wrong := honest[1].save(provide(0)), honest[1].save(provide(1))
	w.rewrite(liars, func(_ *node, reply *wire.Packet) {
		if answer, ok := reply.Body.(*wire.Answer); ok {
			answer.Records = []record.Record{wrong}
		}
	})
	for _, want := range []lookup.Outcome{lookup.Lied, lookup.Held} {
		r := reader.explain(content(0))
		if !slices.Equal(r.Records, []record.Record{saved}) {
			t.Fatalf("the lookup gave %d records and error %v", len(r.Records), r.Err)
		}
		for _, liar := range liars {
			if got := outcomeOf(liar, r); got != want {
				t.Errorf("%v is %v, want %v", liar.contact.Addr, got, want)
			}
		}
		if slices.ContainsFunc(honest, func(n *node) bool { return outcomeOf(n, r) == lookup.Lied }) {
			t.Error("an honest member was taken for a liar")
		}
		w.tap = nil
	}
}

func TestARestartedPeerServesThoughSybilsPromiseItStrangers(t *testing.T) {
	t.Parallel()
	// In a private network a knock would pass for a stranger.
	w := newWorld(t, 0)
	w.rules.Private = false
	for i := range byte(12) {
		n := w.add()
		n.contact.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{81, i, 0, 1}), 7500)
		n.start()
		w.run(5 * time.Second)
	}
	w.run(time.Minute)
	last, sybils := w.nodes[0], w.nodes[8:12]
	kill(w.nodes[:8])
	w.run(time.Minute)
	madeUp := w.add().contact
	madeUp.Addr = publicV4(99)
	w.rewrite(sybils, func(_ *node, reply *wire.Packet) {
		if found, ok := reply.Body.(*wire.Found); ok && len(found.Contacts) > 0 {
			madeUp.Addr = netip.AddrPortFrom(madeUp.Addr.Addr().Next(), 7500)
			found.Contacts[0] = madeUp
		}
	})
	last.startWith(sybils[0].contact, sybils[1].contact, sybils[2].contact, sybils[3].contact)
	w.run(30 * time.Second)
	if role := last.Role(); role != Serving {
		t.Errorf("its role is %v", role)
	}
}

func TestOneContactThatWasCutOffIsMetAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	away, reader := w.nodes[5], w.addBehindNAT()
	w.run(time.Minute)
	w.cut(func(a, b *node) bool { return a == away && b == reader })
	for i := range 12 {
		reader.find(content(i))
		w.run(10 * time.Second)
	}
	if slices.Contains(slices.Collect(reader.Contacts()), away.contact) {
		t.Fatal("it was never taken for silent")
	}
	// The others name nobody, as if they were Sybils.
	w.rewrite(w.nodes, func(_ *node, reply *wire.Packet) {
		switch m := reply.Body.(type) {
		case *wire.Found:
			m.Contacts = nil
		case *wire.Synced:
			m.Announcements, m.Renewals = nil, nil
		}
	})
	if got := outcomeOf(away, reader.explain(content(0))); !got.Answered() || !slices.Contains(slices.Collect(reader.Contacts()), away.contact) {
		t.Errorf("in the first lookup after the cut it is %v, or it is no contact afterwards", got)
	}
}

// Beside a deserted half, the other looks like a crowd that hides the closest peers.
func TestAKeyInADesertedHalfCanBeSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	spared := 0
	for _, n := range w.nodes {
		if n.contact.Position>>63 != w.nodes[0].contact.Position>>63 {
			if spared++; spared > 5 {
				n.kill()
			}
		}
	}
	for range 10 {
		w.add().start()
	}
	w.run(time.Minute)
	for i, n := range w.nodes {
		if n.Peer != nil {
			n.save(provide(i))
		}
	}
}

func TestACallHasANewcomerTryToJoinAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	saved := w.nodes[1].save(provide(1))
	const longestRetry = 30 * time.Second
	for wait := range 4 {
		n := w.add()
		n.lets = func(netip.AddrPort) bool { return false }
		n.start()
		w.run(2*time.Minute + time.Duration(wait)*longestRetry/4)
		n.lets = nil
		n.expect(content(1), saved)
	}
}

func TestTheLastSignerStaysKnownThoughSybilsSplitTheVoteOnItsNewAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	last, reader, sybils := w.nodes[0], w.nodes[1], w.nodes[12:16]
	kill(w.nodes[2:12])
	w.rewrite(sybils, func(to *node, reply *wire.Packet) {
		if to == last {
			reply.To = netip.MustParseAddrPort("10.6.6.6:666")
		}
	})
	last.contact.Addr = netip.MustParseAddrPort("10.9.9.9:7600")
	w.run(3 * time.Minute)
	if c, _ := reader.listed(last); c != last.contact {
		t.Error("the reader does not know where it is")
	}
}

func TestTheLastSurvivorIsNotPassedOverForAFewLostRequests(t *testing.T) {
	t.Parallel()
	w, honest, liars, newest := withReplayers(t)
	reader, want := w.addBehindNAT(), newest[0]
	w.run(2 * time.Minute)
	survivor := honest[slices.IndexFunc(honest, func(n *node) bool { return n.has(want) })]
	kill(slices.DeleteFunc(slices.Clone(honest), func(n *node) bool { return n == survivor }))
	w.intercept(liars, func(x *exchange) { withhold(x.asker, x.reply) })
	for range 20 {
		reader.find(want.Key())
		w.run(5 * time.Second)
	}
	lost, tap := 0, w.tap
	w.tap = func(from *node, d Datagram) bool {
		if d.To == survivor.contact.Addr && d.Purpose == wire.ForLookup && from != reader {
			return false // Liars pass nothing on.
		}
		if d.To == survivor.contact.Addr && d.Purpose == wire.ForLookup && lost < 4 {
			lost++
			return false
		}
		return tap == nil || tap(from, d)
	}
	reader.expect(want.Key(), want)
}
