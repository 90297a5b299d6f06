//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// withProviders returns a world in which so many clients provide content 0.
func withProviders(t *testing.T, n int) (w *world, providers []*node) {
	w = newWorld(t, 20)
	for range n {
		providers = append(providers, w.addBehindNAT())
		providers[len(providers)-1].save(provide(0))
	}
	w.run(time.Minute)
	return w, providers
}

func TestLaterReadersOfAPopularKeyHaveTheHeartbeatsFromItsHolders(t *testing.T) {
	t.Parallel()
	w, providers := withProviders(t, 12)
	seeks, tap := 0, w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		_, p := tap.open(from, d)
		if _, ok := rpc.BodyOf[*wire.Seek](p); ok {
			seeks++
		}
		return true
	}
	alone := 0
	for i, reader := range w.nodes[:20] {
		states := reader.findOnline(content(0)).Presence.States
		for _, provider := range providers {
			if states[provider.contact.Key] != presence.Online {
				t.Fatalf("the states are %v", states)
			}
		}
		if w.run(100 * time.Millisecond); i == 0 {
			alone = seeks
		}
	}
	if seeks > 5*alone {
		t.Errorf("20 readers sent %d requests to witnesses, and the first alone %d", seeks, alone)
	}
}

func TestHoldersCanNeitherKeepAnOwnerOnlineNorHideOne(t *testing.T) {
	t.Parallel()
	w, providers := withProviders(t, 4)
	gone, last := providers[0], providers[0].witness.Heartbeat()
	gone.kill()
	w.run(66 * time.Second)
	redated := last
	redated.At = w.now
	for i, shown := range []wire.Heartbeat{{}, last, redated, providers[2].witness.Heartbeat()} {
		asked := false
		w.rewrite(w.nodes[:20], func(_ *node, reply *wire.Packet) {
			if gathered, ok := reply.Body.(*wire.Gathered); ok {
				for j := range gathered.Beats {
					gathered.Beats[j].Heartbeat, asked = shown, true
				}
			}
		})
		reader := w.addBehindNAT()
		w.run(5 * time.Second)
		states := reader.findOnline(content(0)).Presence.States
		if !asked || states[gone.contact.Key] != presence.Gone || states[providers[1].contact.Key] != presence.Online {
			t.Errorf("with lie %d the states are %v, and a holder was asked: %t", i, states, asked)
		}
	}
}

func TestAnOwnerWhoHasMissedAHeartbeatComesAfterTheOthersWhoAreOnline(t *testing.T) {
	t.Parallel()
	w, providers := withProviders(t, 2)
	first := w.nodes[1].findOnline(content(0)).Records[0].Owner()
	leaver := providers[slices.IndexFunc(providers, func(n *node) bool { return n.contact.Key == first })]
	leaver.witness.Away() // Its next pulse goes to every witness.
	w.run(8 * time.Second)
	leaver.kill()
	w.run(34 * time.Second)
	r := w.nodes[2].findOnline(content(0))
	if r.Presence.States[first] != presence.Online || r.Records[0].Owner() == first {
		t.Errorf("it still comes first, or the states are %v", r.Presence.States)
	}
}
