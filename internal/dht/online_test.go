//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/knownbug"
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
	size := len(s.seal(w.nodes[0], &wire.Beat{Heartbeat: wire.Heartbeat{At: w.now}}))
	beats := map[*node]int{}
	w.tap = func(from *node, d Datagram) bool {
		if len(d.Data) == size && d.Purpose == wire.ForTable {
			beats[from]++
		}
		return true
	}
	client := w.addBehindNAT()
	w.run(5 * time.Minute)
	for _, n := range w.nodes {
		if beats[n] == 0 && n.Peer != nil || beats[n] > 13*wire.MaxWitnesses {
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

// calledOffline parts so many members from the rest of a network, and returns how often they call one of those offline, then or soon after.
func calledOffline(t *testing.T, members, side int) (times int) {
	w := newWorld(t, members)
	w.run(5 * time.Minute)
	near, far := w.nodes[:side], w.nodes[side:]
	w.cut(func(a, b *node) bool { return slices.Contains(near, a) != slices.Contains(near, b) })
	for i := range 100 {
		if i == 70 {
			w.tap = nil
		}
		if near[i%len(near)].check(far[i%len(far)]) == presence.Gone {
			times++
		}
	}
	return times
}

func TestHalfOfANetworkDoesNotCallTheOtherHalfOffline(t *testing.T) {
	t.Parallel()
	times := 0
	for _, c := range []struct{ members, side int }{{12, 6}, {30, 15}, {31, 12}} {
		times += calledOffline(t, c.members, c.side)
	}
	knownbug.Shows(t, "N1", times > 0, "running peers are called offline")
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

func TestOwnersWhoStopWithMostOfTheirWitnessesAreOffline(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.run(5 * time.Minute)
	kill(w.nodes[6:])
	w.run(65 * time.Second)
	unknown := slices.ContainsFunc(w.nodes[6:], func(n *node) bool { return w.nodes[0].check(n) == presence.Unknown })
	knownbug.Shows(t, "N1", unknown, "a peer that has stopped is unknown")
}

// To those who are left, this and the next test are one history.
func TestAFewWhoAreCutOffFromTheRestAreNotCalledOffline(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "N1", calledOffline(t, 20, 15) > 0, "running peers are called offline")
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
