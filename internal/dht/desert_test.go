//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about a network in which an accident has left one honest member among the Sybils.

// A desert is a network of 40 that is about to have that accident. Its eight Sybils say that they hold nothing.
type desert struct {
	*world
	survivor, reader *node
	doomed, sybils   []*node
	saved            record.Record
}

func newDesert(t *testing.T) desert {
	w := newWorld(t, 40)
	d := desert{world: w, sybils: w.nodes[32:40:40], saved: w.nodes[0].save(provide(0))}
	d.doomed = slices.DeleteFunc(w.closest(content(0)), func(n *node) bool { return slices.Contains(d.sybils, n) })
	d.survivor, d.doomed, d.reader = d.doomed[0], d.doomed[1:], w.addBehindNAT()
	w.run(2 * time.Minute)
	w.rewrite(d.sybils, withhold)
	w.judgeHoldersAlone()
	return d
}

func TestTheLastSurvivorDoesNotTakeItselfToHaveBeenAway(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	kill(d.sybils[:7])
	d.intercept(d.sybils, func(x *exchange) {
		switch x.request.(type) {
		case *wire.Ping:
			x.wait = 20 * time.Second
		case *wire.Compare:
			x.wait = time.Hour
		}
	})
	for began := d.now; d.now.Sub(began) < 10*time.Minute; d.step() {
		if role, away := d.survivor.Role(), d.now.Sub(d.survivor.watch.heard); role != Serving || away > offlineAfter {
			t.Fatalf("after %v it is %v, and has had no reply for %v", d.now.Sub(began), role, away)
		}
	}
}

func TestARecordIsNotCalledMissingWhileItsLastHolderCatchesUp(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	for range 8 {
		d.reader.find(content(0))
		d.run(5 * time.Second)
	}
	d.reader.expect(content(0), d.saved)
	d.repeat(50*time.Millisecond, d.survivor.repairer.FallBehind)
	if r := d.reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
	if r := d.reader.find(content(1)); !errors.Is(r.Err, ErrUnsure) {
		t.Errorf("on the word of the Sybils alone, a key without records gave %v", r.Err)
	}
}

func TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	newcomer := d.doomed[0]
	d.nodes[0].save(provide(1))
	d.nodes[0].save(Intent{Key: content(1), Withdraw: true})
	kill(d.doomed[1:])
	for range 8 {
		d.reader.find(content(0))
		d.run(5 * time.Second)
	}
	if r := d.reader.find(content(0)); len(r.Records) != 1 || r.Next.After == 0 {
		t.Errorf("while the dead were listed, it gave %d records, the cursor %v and error %v", len(r.Records), r.Next, r.Err)
	}
	d.run(40 * time.Minute)
	if r := d.reader.find(content(0)); len(r.Records) == 1 && r.Next.After == 0 {
		t.Error("a page is whole while the dead are on the roll")
	}
	d.letRollsFall()
	d.repeat(50*time.Millisecond, newcomer.repairer.FallBehind)
	if r := d.reader.find(content(0)); len(r.Records) != 1 || r.Next.After != 0 {
		t.Errorf("the lookup gave %d records, the cursor %v and error %v", len(r.Records), r.Next, r.Err)
	}
	d.reader.expect(content(1))
}

func TestTheSmallSideOfAPartitionDeniesNoRecord(t *testing.T) {
	t.Parallel()
	const keys = 40
	w := newWorld(t, 75)
	liars := w.nodes[60:]
	honest := slices.DeleteFunc(w.farthest(content(0)), func(n *node) bool { return slices.Contains(liars, n) })
	side := slices.Concat(honest[:12], liars)
	for i := range keys {
		w.nodes[i].save(provide(i))
	}
	w.rewrite(liars, withhold)
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool {
		return slices.Contains(side, from) == slices.Contains(side, w.at(d.To)) && lie(from, d)
	}
	for i := range 2 * keys {
		if r := side[i%3].find(content(i % keys)); errors.Is(r.Err, ErrNotFound) {
			t.Errorf("key %d was not found", i%keys)
		}
	}
}

func TestAVoteThatLiarsKeepOpenLeavesPollsToNoticeACollapse(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	lies := byte(0)
	d.rewrite(d.nodes, func(to *node, reply *wire.Packet) {
		if to == d.reader {
			lies++
			reply.To = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 6, 6, lies}), 666)
		}
	})
	d.run(10 * time.Minute)
	kill(d.doomed)
	for began := d.now; d.reader.find(content(0)).Err != nil; {
		if d.now.Sub(began) > 45*time.Second {
			t.Fatalf("after %v it takes %.0f%% of the members to be alive", d.now.Sub(began), 100*d.reader.ep.Gauge.AliveRate())
		}
	}
}

func TestKnownLiarsHaveNoVoteOnAMembersAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	victim, liars := w.nodes[0], w.nodes[3:]
	for _, liar := range liars {
		victim.table.Caught(liar.contact.Position)
	}
	w.rewrite(liars, func(to *node, reply *wire.Packet) {
		if to == victim {
			reply.To = netip.MustParseAddrPort("10.6.6.6:666")
		}
	})
	if w.run(10 * time.Minute); !slices.Equal(victim.nat.Addresses(), []netip.AddrPort{victim.contact.Addr}) {
		t.Errorf("it takes its address to be %v", victim.nat.Addresses())
	}
}

func TestALiarCannotKeepAMemberAtAFalseAddressBySayingBusyThere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members := w.nodes[:12:12]
	victim, other, liar := members[1], members[2], w.stranger()
	w.rewrite(members, func(to *node, reply *wire.Packet) {
		if to == victim {
			reply.To = liar.contact.Addr
		}
	})
	lie, posed := w.tap, false
	w.tap = func(from *node, d Datagram) bool {
		if h, err := liar.wire.Peek(d.Data); err == nil && d.To == liar.contact.Addr && !h.Reply {
			posed = posed || from == other
			w.deliver(d.To, from.contact.Addr, liar.wire.Busy(nil, h, 0))
		}
		return lie(from, d)
	}
	w.run(10 * time.Minute)
	if c, _ := other.listed(victim); !posed || c != victim.contact {
		t.Errorf("the liar was asked: %t, and the member is sought at %v", posed, c.Addr)
	}
	if w.run(10 * time.Minute); other.ep.Gauge.SomeLate() {
		t.Error("its polls still go to the liar")
	}
}

func TestANewcomerThatHasCopiedOnlyFromLiarsDoesNotGoByItsOwnWord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	sybils := w.nodes[:8:8]
	wrong := sybils[0].save(provide(0))
	newcomer := w.add().start()
	newcomer.awaitServing()
	w.rewrite(sybils, func(_ *node, reply *wire.Packet) {
		if answer, ok := reply.Body.(*wire.Answer); ok {
			answer.Records = []record.Record{wrong}
		}
	})
	newcomer.find(content(1))
	w.tap = nil
	if r := newcomer.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
	if w.run(time.Minute); newcomer.Role() == Serving {
		t.Error("it vouches for what it has copied")
	}
	w.add().start()
	newcomer.awaitServing()
}

func TestKnownLiarsDoNotChooseWhoIsOnAFirstPage(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	var versions []record.Version
	for _, owner := range d.doomed[:wire.MaxLimit+4] {
		versions = append(versions, owner.save(provide(0)).Version())
	}
	kill(d.doomed)
	d.intercept(d.sybils, func(x *exchange) {
		if get, ok := x.request.(*wire.Get); ok && get.Limit > 0 {
			x.reply.Body = &wire.Answer{Replica: true, More: true, Page: versions[:wire.MaxLimit]}
		}
	})
	for _, sybil := range d.sybils {
		d.reader.table.Caught(sybil.contact.Position)
	}
	last := versions[len(versions)-1]
	for range 20 {
		if slices.ContainsFunc(d.reader.find(content(0)).Records, func(r record.Record) bool { return r.Version() == last }) {
			return
		}
	}
	t.Error("an owner whom they leave out was on none of 20 pages")
}

// blockedReader returns what a reader is given that cannot reach the survivor, and hears eight members show the first version.
// Either they are Sybils and there is an update, or they are honest and there is none. The reader hears the same in both cases.
func blockedReader(t *testing.T, updated bool) (d desert, latest record.Record, r Result) {
	d = newDesert(t)
	if latest = d.saved; updated {
		latest = d.nodes[0].save(provide(0))
	}
	kill(d.doomed)
	d.intercept(d.sybils, replay(d.saved))
	lie := d.tap
	d.tap = func(from *node, datagram Datagram) bool {
		return (datagram.To != d.survivor.contact.Addr || datagram.Purpose != wire.ForLookup) && lie(from, datagram)
	}
	for range 8 {
		r = d.reader.find(content(0))
		d.run(10 * time.Second)
	}
	return d, latest, r
}

func TestAReaderThatIsBlockedFromOneSurvivorBelievesTheOthers(t *testing.T) {
	t.Parallel()
	if _, only, r := blockedReader(t, false); !slices.Contains(r.Records, only) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

// Two histories look alike to the reader: this one and the one above. A time-out in both would break the promise that
// a record is found while one signer survives, whenever an unreachable member is listed. So the eight are believed, and
// the reader is put right as soon as any datagram gets through from the survivor.
func TestAReaderThatWasBlockedFromTheOnlyHonestSurvivorIsPutRightAndStaysSo(t *testing.T) {
	t.Parallel()
	d, latest, _ := blockedReader(t, true)
	blocked := d.tap
	d.intercept(d.sybils, replay(d.saved))
	d.run(10 * time.Second)
	d.reader.expect(content(0), latest)
	d.tap = blocked
	if r := d.reader.find(content(0)); slices.Contains(r.Records, d.saved) {
		t.Error("it has gone back to the Sybils' version")
	}
}

const listedAfter = 8 * time.Second

// newcomersFind has six peers join in turn, and returns what each is given in its first lookup, which it makes so long after it has started.
// By listedAfter each must have its list.
func (d desert) newcomersFind(after time.Duration) (found []record.Record, allTimedOut bool) {
	allTimedOut = true
	for range 6 {
		newcomer := d.add().startWith(d.survivor.contact, d.sybils[0].contact)
		if d.run(after); after >= listedAfter && !newcomer.roll.Knows(newcomer.contact.Position) {
			d.Fatal("it has no list yet")
		}
		r := newcomer.find(content(0))
		found, allTimedOut = append(found, r.Records...), allTimedOut && errors.Is(r.Err, ErrTimedOut)
		newcomer.kill()
	}
	return found, allTimedOut
}

// In their first seconds, these newcomers hear what those among the dead do: nine members answer, and the rest do not.
func TestNewcomersDoNotTakeSlowMembersForDead(t *testing.T) {
	t.Parallel()
	// They may have no list at first, and have one later.
	for _, after := range []time.Duration{2 * time.Second, listedAfter} {
		d := newDesert(t)
		d.nodes[0].save(provide(0))
		d.intercept(append(d.sybils, d.survivor), replay(d.saved))
		for _, n := range d.doomed {
			n.delay = 10 * time.Second
		}
		if found, _ := d.newcomersFind(after); slices.Contains(found, d.saved) {
			t.Errorf("after %v one was given the version before the saved one", after)
		}
	}
}

// listlessNewcomerRollsBack reports whether a newcomer whose link speaks of so many members is given an old version, while most are slow.
func listlessNewcomerRollsBack(t *testing.T, members int) bool {
	d := newDesert(t)
	d.nodes[0].save(provide(0))
	quick := append(d.sybils, d.survivor)
	d.intercept(quick, func(x *exchange) {
		if _, gossip := x.request.(*wire.Sync); gossip {
			x.wait = time.Hour
		}
		replay(d.saved)(x)
	})
	for _, n := range d.doomed {
		n.delay = 10 * time.Second
	}
	newcomer := d.invite(members, quick)()
	d.run(2 * time.Second)
	return slices.Contains(newcomer.find(content(0)).Records, d.saved)
}

func TestANewcomerWithoutAListHoldsThoseWhoAnswerAgainstItsLink(t *testing.T) {
	t.Parallel()
	if listlessNewcomerRollsBack(t, 40) {
		t.Error("it was given the version before the saved one")
	}
}

// Until it has a list, a newcomer whose link gives no size has nothing to go by but the home itself.
func TestANewcomerWithoutAListDoesNotTakeSlowMembersForDead(t *testing.T) {
	t.Parallel()
	if listlessNewcomerRollsBack(t, 0) {
		t.Error("it was given the version before the saved one")
	}
}

// Two histories look alike for a newcomer's first 25 s: this one, in which the silent are dead and the nine must be
// believed, and that of TestNewcomersDoNotTakeSlowMembersForDead, in which they are slow and the nine replay. It takes
// the time-out in both, and finds the record once it has given the silent their time.
func TestNewcomersTimeOutAmongTheDeadUntilTheyHaveWaitedForThem(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	d.run(time.Minute)
	if _, allTimedOut := d.newcomersFind(listedAfter); !allTimedOut {
		t.Error("one did not wait for members who could have been slow")
	}
	found, _ := d.newcomersFind(listedAfter + rpc.RipeAfter)
	if !slices.Equal(found, slices.Repeat([]record.Record{d.saved}, 6)) {
		t.Errorf("after that wait, %d of 6 found the record", len(found))
	}
}

func TestANewcomerWaitsForTheSilentNoLongerThanItMust(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	d.run(time.Minute)
	newcomer := d.add().startWith(d.survivor.contact)
	if d.run(rpc.RipeAfter); newcomer.ep.Gauge.AliveRate() < threat.Plenty {
		t.Error("it has not waited for slow members")
	}
	if d.run(4 * time.Second); newcomer.ep.Gauge.AliveRate() >= threat.Plenty {
		t.Error("it is still waiting")
	}
}

func TestAnOwnerNoticesASecondCollapse(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed[:28])
	for range 20 {
		d.reader.find(content(0))
		d.run(10 * time.Second)
	}
	kill(d.doomed)
	kill(d.sybils)
	for began := d.now; !d.reader.watch.outage.fallen; d.run(time.Second) {
		d.reader.Lookup(d.now, Query{Key: content(0)})
		if d.reader.drain(); d.now.Sub(began) > 30*time.Second {
			t.Fatalf("it takes %.0f%% of the members to answer, and has offered nothing again", 100*d.reader.ep.Gauge.ResponseRate())
		}
	}
}

// Once the dead have lapsed, all its polls are answered, and only the network's former size shows who is left.
func TestSybilsWhoAreAllThatIsLeftCannotMakeAClientOfTheLastSurvivor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	survivor, sybils := w.nodes[1], w.nodes[8:12:12]
	saved := w.nodes[0].save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	kill(w.nodes[:1])
	kill(w.nodes[2:8])
	w.rewrite(sybils, withhold)
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool { return (!d.Aside || d.To != survivor.contact.Addr) && lie(from, d) }
	for range 2 {
		if w.run(3 * time.Hour); survivor.Role() != Serving {
			t.Fatalf("it is %v", survivor.Role())
		}
		survivor.expect(content(0), saved)
		survivor.stop()
		survivor.start()
	}
}

func TestPollsBeforeANewcomerHasItsListLeaveEnoughForAfterwards(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	d.run(time.Minute)
	newcomer, began, pings := d.add(), d.now, 0
	d.intercept(append(d.sybils, d.survivor), func(x *exchange) {
		if x.asker != newcomer || d.now.Sub(began) > 40*time.Second {
			return
		}
		switch x.request.(type) {
		case *wire.Sync:
			x.wait = time.Hour
		case *wire.Ping:
			if pings++; pings%7 < 3 {
				x.wait = 1500 * time.Millisecond // Each poll that is overdue causes two more.
			}
			x.reply.To = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 6, 6, byte(pings)}), 666)
		}
	})
	newcomer.startWith(d.survivor.contact)
	for !newcomer.roll.Knows(newcomer.contact.Position) && d.now.Sub(began) < 5*time.Minute {
		d.run(time.Second)
	}
	if d.run(rpc.RipeAfter + 5*time.Second); newcomer.ep.Gauge.AliveRate() >= threat.Plenty {
		t.Errorf("it still takes %.0f%% of the members to be alive", 100*newcomer.ep.Gauge.AliveRate())
	}
}
