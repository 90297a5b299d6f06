//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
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

func TestMembersSendNothingToBeSeenOnline(t *testing.T) {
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
	if w.run(5 * time.Minute); len(beats) != 1 || beats[client] == 0 || beats[client] > 13*wire.MaxWitnesses {
		t.Errorf("%d peers sent heartbeats, and the client %d", len(beats), beats[client])
	}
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
