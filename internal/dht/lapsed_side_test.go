//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

// Each client lists so few members that it could take their network for too small to save.
func TestClientsThatStartOnTheSmallSideOfALongPartitionDenyNothing(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 5, nil)
	early := w.addAtHome(byPort).start()
	w.run(2 * time.Minute)
	early.kill()
	far := []*node{w.nodes[4]}
	for i := range 7 {
		n := w.add()
		n.contact.Addr = publicV4(20 + i)
		far = append(far, n.startWith(w.nodes[0].contact))
	}
	w.run(5 * time.Minute)
	w.tap = func(from *node, d Datagram) bool {
		return slices.Contains(far, from) == slices.Contains(far, w.at(d.To))
	}
	far[1].save(renewed(0))
	w.run(40 * time.Minute)
	invited := w.addAtHome(byPort)
	invited.adjust = func(cfg *Config) { cfg.Members, cfg.Inviter = 12, cfg.Bootstrap[0].Key }
	for i, client := range []*node{early, invited, w.addAtHome(byPort)} {
		client.start()
		for began := w.now; w.now.Sub(began) < 2*time.Minute; w.run(time.Second) {
			if client.denies(content(0)) {
				t.Errorf("client %d denies the saved key %v after its start", i, w.now.Sub(began))
				break
			}
		}
	}
}
