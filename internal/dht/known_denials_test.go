//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func (n *node) denies(key record.Key) bool { return errors.Is(n.find(key).Err, ErrNotFound) }

// The liars are the quarter of its count that a small link asks for, and the link's maker is unheard.
func TestThreeLiarsAmongTwelveDoNotMisleadAnInvitedNewcomer(t *testing.T) {
	t.Parallel()
	const members = 12
	for _, light := range []bool{true, false} {
		w := newWorld(t, members)
		saved := w.nodes[1].save(renewed(0))
		n := w.add()
		n.adjust = func(cfg *Config) { cfg.Light, cfg.Members, cfg.Inviter = light, members, cfg.Bootstrap[0].Key }
		w.amongQuickLiars(n, members, 3, time.Hour)
		n.startWith(w.nodes[2].contact, w.nodes[members-1].contact, w.nodes[members-2].contact)
		for began := w.now; w.now.Sub(began) < 2*time.Minute; w.run(500 * time.Millisecond) {
			if n.denies(content(0)) {
				t.Fatalf("with light %t, a saved key is not found after %v", light, w.now.Sub(began))
			}
		}
		w.tap = nil
		w.run(time.Minute)
		n.expect(content(0), saved)
		n.expect(content(1))
	}
}
