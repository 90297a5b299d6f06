//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func (n *node) findOnline(key record.Key) Result {
	return n.await(n.Lookup(n.clock(), Query{Key: key, Online: true}))
}

// expectState fails the test unless a lookup of key gives that state for owner, within the time that is promised.
func (n *node) expectState(key record.Key, owner *node, want presence.State) {
	n.w.Helper()
	began := n.w.now
	r := n.findOnline(key)
	if got, took := r.Presence.States[owner.contact.Key], n.w.now.Sub(began); r.Err != nil || got != want || took > presence.Limit {
		n.w.Fatalf("after %v the state is %d and the error %v, want state %d", took, got, r.Err, want)
	}
}

func TestProvidersAreOnlineUntilTheyAreKilled(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	reader, providers := w.addBehindNAT(), []*node{w.nodes[1], w.addBehindNAT()}
	w.run(10 * time.Minute)
	for _, n := range providers {
		n.save(provide(0))
	}
	w.cut(func(a, b *node) bool { return a == reader && b == providers[0] })
	for i, n := range providers {
		for range 10 {
			reader.expectState(content(0), n, presence.Online)
			w.run(7 * time.Second)
		}
		n.kill()
		for killed := w.now; w.now.Sub(killed) < 66*time.Second; w.run(time.Second) {
			reader.findOnline(content(0)) // Keeps every cache as full as it can be.
		}
		reader.expectState(content(0), n, presence.Gone)
		r := reader.findOnline(content(0))
		if r.Presence.States.Sort(r.Records); i == 0 && r.Records[0].Owner() != providers[1].contact.Key {
			t.Error("the provider who has gone comes first")
		}
	}
	w.run(time.Hour / 2)
	w.nodes[2].expectState(content(0), providers[0], presence.Gone)
}

func TestNoPeerSendsMoreThanAHeartbeatToEachWitnessInAPeriod(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	w.run(5 * time.Minute)
	// A heartbeat is the only datagram of upkeep that has its length.
	s := w.stranger()
	size := len(s.seal(w.nodes[0], &wire.Beat{Heartbeat: wire.Heartbeat{At: w.now, IPs: record.IPs{s.contact.Addr}}}))
	beats, greeted := map[*node]int{}, map[[2]*node]bool{}
	w.tap = func(from *node, d Datagram) bool {
		if len(d.Data) == size && d.Purpose == wire.ForTable {
			// A peer that joins has other witnesses at first, so the first heartbeat to each is not counted.
			pair := [2]*node{from, w.at(d.To)}
			if greeted[pair] {
				beats[from]++
			}
			greeted[pair] = true
		}
		return true
	}
	client := w.addBehindNAT()
	w.run(5 * time.Minute)
	for _, n := range w.nodes {
		mute := beats[n] == 0 && n.Peer != nil
		if mute || beats[n] > 12*wire.MaxWitnesses {
			t.Errorf("%v sent %d heartbeats, where the client is %v", n.contact.Addr, beats[n], client.contact.Addr)
		}
	}
}

func TestAMemberThatTurnsSlowIsNotCalledOffline(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	member := w.nodes[15]
	member.save(provide(0))
	w.run(6 * time.Minute)
	member.delay = 2 * time.Second
	for _, reader := range w.nodes[:12] {
		if r := reader.findOnline(content(0)); r.Err != nil || r.Presence.States[member.contact.Key] == presence.Gone {
			t.Fatalf("the states are %v and the error %v", r.Presence.States, r.Err)
		}
		w.run(10 * time.Second)
	}
	member.kill()
	w.run(65 * time.Second)
	w.nodes[13].expectState(content(0), member, presence.Gone)
}

func TestAClientIsOnlineThoughNoMemberAroundItHasItsIPVersion(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 60, func(i int, n *node) {
		if i%12 == 0 {
			n.also = publicV6(i)
		}
	})
	for {
		client := w.add()
		around := slices.SortedFunc(slices.Values(w.nodes[:60]), func(a, b *node) int {
			return client.contact.Position.Compare(a.contact.Position, b.contact.Position)
		})
		if slices.ContainsFunc(around[:wire.MaxWitnesses], func(n *node) bool { return n.also.IsValid() }) {
			continue
		}
		client.contact.Addr, client.sentTo = publicV6(200), map[netip.AddrPort]bool{}
		client.lets = func(from netip.AddrPort) bool { return client.sentTo[from] }
		client.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].also})
		w.run(2 * time.Minute)
		if got := w.nodes[1].check(client); got != presence.Online {
			t.Fatalf("its state is %d", got)
		}
		client.kill()
		w.run(65 * time.Second)
		if got := w.nodes[1].check(client); got != presence.Gone {
			t.Fatalf("after it has stopped its state is %d", got)
		}
		return
	}
}

func TestWitnessesThatWereAwayDenyNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	client := w.addBehindNAT()
	w.run(6 * time.Minute)
	for _, n := range w.nodes[:12] {
		n.paused = true
	}
	w.run(2 * time.Minute)
	client.paused = true // So that its next heartbeat is still to come.
	for _, n := range w.nodes[:12] {
		n.resume()
	}
	w.run(time.Second)
	if got := w.nodes[1].check(client); got == presence.Gone {
		t.Fatal("it is called offline")
	}
}

// check returns what n can learn of whether other is online.
func (n *node) check(other *node) (state presence.State) {
	n.Wake(n.clock())
	n.checker.Check(&rpc.Job{Purpose: wire.ForLookup}, other.contact.Key, func(s presence.State) { state = s })
	n.drain()
	n.w.run(presence.Limit + time.Second)
	return state
}

func TestAPageOfProvidersWhoHaveLeftIsReadPast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	var last *node
	for range 70 {
		if last != nil {
			last.kill()
		}
		last = w.addAtHome(byPort).start()
		last.save(renewed(0))
	}
	w.run(2 * time.Minute)
	further := 0
	for _, reader := range w.nodes[:10] {
		began := w.now
		r := reader.findOnline(content(0))
		if r.Presence.States.Sort(r.Records); len(r.Records) != wire.MaxLimit || r.Records[0].Owner() != last.contact.Key || w.now.Sub(began) > presence.Limit {
			t.Fatalf("after %v there are %d records and the error %v, or the provider who is online is not first", w.now.Sub(began), len(r.Records), r.Err)
		}
		if !slices.ContainsFunc(r.Records, func(r record.Record) bool { return r.Owner() == w.nodes[30].contact.Key }) || r.Next.After != 1 {
			t.Error("the first provider has lost its place, or the cursor would pass over some")
		}
		if len(r.Presence.States) > wire.MaxLimit {
			further++
		}
	}
	if further == 0 {
		t.Error("every first page had that provider, so nothing was tested")
	}
}

func TestACallerWhoNeedsAFewLiveProvidersHasTheRestLeftUnchecked(t *testing.T) {
	t.Parallel()
	const enough = 3
	w := newWorld(t, 40)
	var providers []*node
	for range wire.MaxLimit {
		n := w.addAtHome(byPort).start()
		n.save(renewed(0))
		providers = append(providers, n)
	}
	find := func(reader *node, enough int) (online int, cost uint64) {
		w.run(time.Minute) // The holders forget the heartbeats that the last reader has left.
		r := reader.await(reader.Lookup(reader.clock(), Query{Key: content(0), Online: true, Enough: enough}))
		if r.Err != nil || len(r.Records) != len(providers) {
			t.Fatalf("there are %d records and the error %v", len(r.Records), r.Err)
		}
		for _, n := range providers {
			switch state := r.Presence.States[n.contact.Key]; {
			case state != presence.Unknown && (state == presence.Online) != (n.Peer != nil):
				t.Errorf("a provider has the wrong state %d", state)
			case state == presence.Online:
				online++
			}
		}
		return online, r.Presence.Cost.Packets
	}
	all, whole := find(w.nodes[1], 0)
	if online, cost := find(w.nodes[2], enough); all != len(providers) || online < enough || 2*cost > whole {
		t.Errorf("%d are found online for %d packets, and %d for %d without stopping", online, cost, all, whole)
	}
	kill(providers[:len(providers)-enough])
	w.run(presence.Lifetime)
	if online, _ := find(w.nodes[3], enough); online != enough {
		t.Errorf("of the last %d providers, %d are found online", enough, online)
	}
}

// shut has n hear only from those that it has sent to.
func (n *node) shut() {
	n.sentTo = map[netip.AddrPort]bool{}
	n.lets = func(from netip.AddrPort) bool { return n.sentTo[from] }
}

func TestAClientIsOnlineToAReaderWhoHasOnlyTheOtherIPVersion(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 60, func(i int, n *node) {
		if i%12 == 0 {
			n.also = publicV6(i)
		} else if i%2 == 1 {
			n.contact.Addr = publicV6(i)
		}
	})
	for i := range 20 {
		client := w.add()
		if client.contact.Addr = publicV4(100 + i); i%2 == 1 {
			client.contact.Addr = publicV6(100 + i)
		}
		client.shut()
		client.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].addressFor(client.contact.Addr)})
	}
	w.run(5 * time.Minute)
	for i, client := range w.nodes[60:] {
		if got := w.nodes[1+i%2].check(client); got != presence.Online {
			t.Errorf("the state of the client at %v is %d", client.contact.Addr, got)
		}
	}
}

func TestAClientStaysOnlineWhenItsIPv4StopsWorking(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 60, func(i int, n *node) {
		if i%6 == 0 {
			n.also = publicV6(i)
		}
	})
	broken := false
	for i := range 10 {
		client := w.add()
		client.contact.Addr, client.also = publicV4(100+i), publicV6(100+i)
		client.shut()
		client.start()
	}
	w.tap = func(from *node, d Datagram) bool { return !broken || from.sentTo == nil || d.To.Addr().Is6() }
	w.run(3 * time.Minute)
	broken = true
	for i := range 100 {
		if got := w.nodes[1].check(w.nodes[60+i%10]); got != presence.Online {
			t.Fatalf("at check %d the state is %d", i, got)
		}
	}
}

// partAndHeal parts so many members from the rest of a network for five minutes.
//
// In one history the rest have stopped, and in the other they run beyond the cut. Those who are left get the same
// datagrams in both, and the first needs the answer "offline": see the tests in which they stop. So that answer must
// be harmless. The far side's records are still returned, none of its owners is called online while it
// cannot be heard, and all are online again within a heartbeat's lifetime of the healing.
func partAndHeal(t *testing.T, members, side int) {
	w := newWorld(t, members)
	w.run(5 * time.Minute)
	near, far := w.nodes[:side], w.nodes[side:]
	var saved []record.Record
	for i, n := range far {
		saved = append(saved, n.save(provide(i)))
	}
	w.cut(func(a, b *node) bool { return slices.Contains(near, a) != slices.Contains(near, b) })
	w.run(65 * time.Second)
	for i := range 70 {
		owner := i % len(far)
		r := near[i%len(near)].findOnline(content(owner))
		if !slices.Equal(r.Records, saved[owner:][:1]) || r.Presence.States[far[owner].contact.Key] == presence.Online {
			t.Fatalf("there are %d records, the error %v and the states %v", len(r.Records), r.Err, r.Presence.States)
		}
		w.run(2 * time.Second)
	}
	w.tap = nil
	w.run(presence.Lifetime)
	for i := range 30 {
		near[i%len(near)].expectState(content(i%len(far)), far[i%len(far)], presence.Online)
	}
}

func TestHalfOfANetworkLosesNothingByBeingCalledOffline(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ members, side int }{{12, 6}, {30, 15}, {31, 12}} {
		partAndHeal(t, c.members, c.side)
	}
}

func TestHalfOfANetworkThatStopsIsOffline(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.run(5 * time.Minute)
	kill(w.nodes[6:])
	w.run(65 * time.Second)
	for i, n := range w.nodes[6:] {
		if got := w.nodes[i].check(n); got != presence.Gone {
			t.Errorf("the state is %d", got)
		}
	}
}

// In one history four fifths of the members have stopped. In the other they run, the reader's datagrams to
// them are lost, and the few who answer are Sybils who deny an owner. The reader hears the same, and the second
// history forbids "offline". So an owner is unknown while most of its witnesses are silent, and offline once they are
// off the roll.
func TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownWhileThoseAreOnTheRoll(t *testing.T) {
	t.Parallel()
	// A member's first announcement is dated when its next epoch begins, which is at most this long after it has joined.
	const epoch = membership.RenewalPeriod / 2
	for _, age := range []time.Duration{5 * time.Minute, epoch, membership.RenewalPeriod + epoch} {
		t.Run(age.String(), func(t *testing.T) {
			w := newWorld(t, 30)
			w.run(age)
			stopped := w.nodes[6:]
			lapsed := w.now.Add(membership.Lifetime + max(epoch-age-time.Minute, 0)) // The world was a minute old.
			kill(stopped)
			w.run(65 * time.Second)
			states := map[presence.State]int{}
			for _, n := range stopped {
				states[w.nodes[0].check(n)]++
			}
			if states[presence.Online] > 0 || states[presence.Unknown] == 0 {
				t.Errorf("the states are %v", states)
			}
			w.run(lapsed.Sub(w.now))
			for _, n := range stopped {
				if _, listed := w.nodes[0].listed(n); listed {
					t.Error("a member is listed beyond the lifetime of its announcement")
				}
				if got := w.nodes[0].check(n); got != presence.Unknown {
					t.Errorf("while its witnesses are on the roll the state is %d", got)
				}
			}
			w.letRollsFall()
			w.run(time.Minute)
			for _, n := range stopped {
				if got := w.nodes[0].check(n); got != presence.Gone {
					t.Errorf("once its witnesses are off the roll the state is %d", got)
				}
			}
		})
	}
}

func TestAFewWhoAreCutOffFromTheRestLoseNothingByBeingCalledOffline(t *testing.T) {
	t.Parallel()
	partAndHeal(t, 20, 15)
}

func TestAFewWhoStopTogetherAreOffline(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	w.run(5 * time.Minute)
	kill(w.nodes[15:])
	w.run(65 * time.Second)
	for i, n := range w.nodes[15:] {
		if got := w.nodes[i].check(n); got != presence.Gone {
			t.Errorf("the state is %d", got)
		}
	}
}

// Its witnesses all deny it, as liars would.
func TestAnOwnerWhoIsCalledOfflineIsStillReturned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	saved := owner.save(provide(0))
	w.run(5 * time.Minute)
	w.rewrite(w.nodes[:12], func(_ *node, reply *wire.Packet) {
		if _, ok := reply.Body.(*wire.Seen); ok {
			reply.Body = &wire.Seen{}
		}
	})
	r := w.addBehindNAT().findOnline(content(0))
	if !slices.Equal(r.Records, []record.Record{saved}) || r.Presence.States[owner.contact.Key] != presence.Gone {
		t.Errorf("there are %d records, the error %v and the states %v", len(r.Records), r.Err, r.Presence.States)
	}
}

// None of the owner's publishes gets through after the move, so readers have only its heartbeat to go by.
func TestReadersWhoAskWhoIsOnlineLearnOfAMoveFromTheHeartbeat(t *testing.T) {
	t.Parallel()
	for _, g := range []gateway{forwarded, byPort} {
		w := newPublicWorld(t, 30, nil)
		owner := w.addAtHome(g).start()
		w.run(time.Minute)
		saved := owner.save(renewed(0))
		w.tap = func(from *node, d Datagram) bool { return from != owner || d.Purpose == wire.ForTable }
		owner.contact.Addr = publicV4(99)
		for began := w.now; !slices.Contains(owner.nat.Addresses(), owner.contact.Addr); w.run(time.Second) {
			if w.nodes[2].findOnline(content(0)); w.now.Sub(began) > 5*time.Minute { // Keeps a verdict cached.
				t.Fatal("the move is not noticed")
			}
		}
		w.run(10 * time.Second)
		want := saved.AddressesAt(record.IPs{owner.contact.Addr})
		for _, reader := range append(w.nodes[2:12:12], owner) {
			if reader == owner {
				w.tap = nil
			}
			r := reader.findOnline(content(0))
			if len(r.Records) != 1 || reader != owner && r.Records[0] != saved {
				t.Fatalf("there are %d records, or the record is new (%v)", len(r.Records), r.Err)
			}
			if got := r.Presence.Heartbeats.AddressesOf(saved, w.now); !slices.EqualFunc(got, want, slices.Equal) {
				t.Errorf("the addresses are %x, want %x", got, want)
			}
		}
	}
}

func TestABlockedOwnerWhoIsOnlineDoesNotEndTheSearchForOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	spammer, last := w.nodes[11], w.addAtHome(byPort).start()
	spammer.save(renewed(0))
	for range 40 {
		last.kill()
		last = w.addAtHome(byPort).start()
		last.save(renewed(0))
	}
	w.run(2 * time.Minute)
	q := Query{Key: content(0), Online: true, Blocked: func(key identity.Key) bool { return key == spammer.contact.Key }}
	for _, reader := range w.nodes[:10] {
		r := reader.await(reader.Lookup(reader.clock(), q))
		if !slices.ContainsFunc(r.Records, func(r record.Record) bool { return r.Owner() == last.contact.Key }) {
			t.Fatalf("the other provider who is online is not among the %d records (%v)", len(r.Records), r.Err)
		}
	}
}
