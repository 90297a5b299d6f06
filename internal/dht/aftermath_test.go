//go:build !race

package dht

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the half hour after a disaster, in which the dead are still listed.

func TestANewcomerSoonHasItsListThoughMostMembersAreDead(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	kill(d.sybils[3:])
	var took time.Duration
	const newcomers = 8
	for range newcomers {
		newcomer := d.invite(40, []*node{d.survivor, d.sybils[0]})()
		for ; !newcomer.roll.Knows(newcomer.contact.Position) && took < time.Hour; took += time.Second {
			d.run(time.Second)
		}
		newcomer.kill()
	}
	if took > newcomers*10*time.Second {
		t.Errorf("it took %v on average", took/newcomers)
	}
}

// findOften has n look content(0) up four times a second for so long, and returns the results.
func (n *node) findOften(d time.Duration) (results []Result) {
	var calls []Call
	for range d / (time.Second / 4) {
		calls = append(calls, n.Lookup(n.clock(), Query{Key: content(0)}))
		n.drain()
		n.w.run(time.Second / 4)
	}
	for _, c := range calls {
		results = append(results, n.await(c))
	}
	return results
}

func TestLookupsAmongTheDeadSendLittleMoreThanOrdinaryOnes(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	kill(d.sybils[2:])
	d.reader.findOften(time.Minute)
	sent := func() int {
		return int(d.reader.Counters().Sent[wire.ForLookup].Packets + d.survivor.Counters().Sent[wire.ForLookup].Packets)
	}
	before, results := sent(), d.reader.findOften(30*time.Second)
	if slices.ContainsFunc(results, func(r Result) bool { return !slices.Contains(r.Records, d.saved) }) {
		t.Error("a lookup missed the record")
	}
	if each := (sent() - before) / len(results); each > 50 {
		t.Errorf("the reader and the survivor sent %d packets for each lookup", each)
	}
}

func TestAMemberThatWasLongGoneIsSoonAskedAgain(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	d.survivor.lets = func(from netip.AddrPort) bool { return from != d.reader.contact.Addr }
	d.reader.findOften(time.Minute)
	d.survivor.lets = nil
	d.reader.findOften(6 * time.Second)
	d.reader.expect(content(0), d.saved)
}

func TestABusyReaderStillFetchesFromASurvivorThatItIsBlockedFrom(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	kill(d.sybils[2:])
	d.survivor.lets = func(from netip.AddrPort) bool { return from != d.reader.contact.Addr }
	// The relays pass on what the survivor says, and show nothing of their own.
	d.intercept(d.sybils, func(x *exchange) {
		if _, relayed := x.request.(*wire.Fetch); !relayed {
			withhold(x.asker, x.reply)
		}
	})
	d.reader.findOften(time.Minute)
	if slices.ContainsFunc(d.reader.findOften(30*time.Second), func(r Result) bool { return !slices.Contains(r.Records, d.saved) }) {
		t.Error("a lookup missed the record")
	}
}

func TestALinkThatIsMadeAfterADisasterStillShowsUpAnIslandOfSybils(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island, maker := slices.Clone(w.nodes[len(mainland):][:10]), mainland[9]
	old := maker.publisher.Latest(content(0))
	maker.save(provide(0))
	w.intercept(island, replay(old))
	kill(mainland[10:])
	maker.findOften(time.Minute)
	n := w.invite(maker.LinkSize(), island[:8])()
	w.run(2 * time.Minute)
	if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

// The dead have lapsed by then, and the link's maker still remembers how many there were.
func TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island, maker := slices.Clone(w.nodes[len(mainland):][:10]), mainland[9]
	old := maker.publisher.Latest(content(0))
	maker.save(renewed(0))
	w.intercept(island, replay(old))
	kill(mainland[10:])
	w.run(time.Hour)
	n := w.invite(maker.LinkSize(), island[:8])()
	w.run(2 * time.Minute)
	if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}

	// The same link works for a newcomer who reaches its maker, once that has given up on the dead.
	other, linked := w.add(), maker.LinkSize()
	other.adjust = func(cfg *Config) { cfg.Members, cfg.Inviter = linked, maker.contact.Key }
	for _, n := range mainland[:10] {
		if n.Peer != nil {
			n.rollCall.Assume()
		}
	}
	other.startWith(maker.contact, mainland[8].contact)
	w.run(15 * time.Second)
	other.expect(content(0), maker.publisher.Latest(content(0)))
}

// foundAfterDisksAreLost has all members but one come back with no more than some shelves of their disks, and reports
// whether a record is found a minute later. The one is a signer of it, and has the given round trip.
func foundAfterDisksAreLost(t *testing.T, members int, roundTrip time.Duration, kept ...Shelf) bool {
	w := newWorld(t, members)
	others := slices.DeleteFunc(w.closest(content(0)), func(n *node) bool { return n == w.nodes[0] })
	survivor, owner := others[0], w.addBehindNAT()
	saved := owner.save(provide(0))
	owner.kill()
	survivor.delay, others[0] = roundTrip/2, w.nodes[0]
	w.run(time.Minute)
	kill(others)
	for _, n := range others {
		maps.DeleteFunc(n.saved, func(e Entry, _ string) bool { return !slices.Contains(kept, e.Shelf) })
		n.start()
	}
	w.run(time.Minute)
	return slices.Contains(others[5].find(content(0)).Records, saved)
}

func TestMembersWhoHaveLostTheirListsCallBackTheSurvivor(t *testing.T) {
	t.Parallel()
	// In one network the survivor may happen to check that it is listed.
	for members := 30; members < 34; members++ {
		if !foundAfterDisksAreLost(t, members, 0) {
			t.Errorf("among %d, its record was not found", members)
		}
	}
}

func TestWhatOnlyASlowMemberHoldsIsCopiedFromIt(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		if !foundAfterDisksAreLost(t, 30, roundTrip, disk.Peers) {
			t.Errorf("with a round trip of %v, its record was not found", roundTrip)
		}
	}
}

func TestASlowSurvivorAmongLiarsIsWaitedFor(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(d.doomed)
	d.reader.findOften(time.Minute)
	d.survivor.delay = 1400 * time.Millisecond
	for range 5 {
		d.reader.expect(content(0), d.saved)
	}
}

func TestOneLiarCannotHaveARecordCalledMissingWhileItsHomeCatchesUp(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	d.rewrite([]*node{d.survivor}, withhold)
	for _, n := range slices.Concat(d.doomed, d.sybils) {
		d.repeat(50*time.Millisecond, n.repairer.FallBehind)
	}
	// Members who are catching up show the record if they are asked as each other's sources.
	if r := d.reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) && !slices.Contains(r.Records, d.saved) {
		t.Errorf("the lookup gave %d records and error %v", len(r.Records), r.Err)
	}
}

// With so few members left, chance can have 32 polls in a row miss them all. Here the survivor lets them go unanswered.
func TestAClientWhosePollsAllMissKeepsItsList(t *testing.T) {
	t.Parallel()
	d := newDesert(t)
	kill(slices.Concat(d.doomed, d.sybils))
	d.intercept([]*node{d.survivor}, func(x *exchange) {
		if _, poll := x.request.(*wire.Ping); poll {
			x.wait = time.Hour
		}
	})
	d.reader.findOften(time.Minute)
	if slices.ContainsFunc(d.reader.findOften(2*time.Minute), func(r Result) bool { return errors.Is(r.Err, ErrTimedOut) }) {
		t.Error("a lookup timed out")
	}
}

func TestWhatOnlyASlowMemberHoldsIsCopiedByMembersOnEmptyDisks(t *testing.T) {
	t.Parallel()
	// In one network the survivor may happen to be heard of in time.
	for members := 30; members < 38; members++ {
		for _, roundTrip := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
			if !foundAfterDisksAreLost(t, members, roundTrip) {
				t.Errorf("among %d and with a round trip of %v, its record was not found", members, roundTrip)
			}
		}
	}
}

// A comparison of lists gives up on a member after under a second, and any request may be lost.
func TestASlowSurvivorThatHasMissedAFewRequestsIsStillWaitedFor(t *testing.T) {
	t.Parallel()
	for _, missed := range []int{1, 4} {
		d := newDesert(t)
		kill(d.doomed)
		d.reader.findOften(time.Minute)
		d.survivor.delay = 1400 * time.Millisecond
		for range missed {
			d.reader.table.Missed(d.survivor.contact)
		}
		if r := d.reader.find(content(0)); !slices.Contains(r.Records, d.saved) {
			t.Errorf("after %d misses the lookup gave %d records and error %v", missed, len(r.Records), r.Err)
		}
	}
}
