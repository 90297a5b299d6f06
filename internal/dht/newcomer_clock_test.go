//go:build !race

package dht

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// The liars' replies are the only ones that the newcomer has for its first seconds.
func TestANewcomerDoesNotTakeItsTimeFromLiarsWhileTheHonestAreLate(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 40)
			honest, liars := w.nodes[:32], w.nodes[32:40]
			for _, n := range honest {
				n.delay = late
			}
			owner := w.add()
			w.rewrite(liars, func(to *node, reply *wire.Packet) {
				if to == owner {
					reply.Clock = reply.Clock.Add(9 * time.Minute)
				}
			})
			owner.adjust = func(cfg *Config) { cfg.Members = 40 }
			owner.startWith(honest[0].contact, honest[1].contact, honest[2].contact, liars[0].contact)
			brief := offerAt(0, elsewhere, 1)
			brief.Lifetime = 90 * time.Second
			owner.handOver(brief)
			for i := range 600 {
				if i == 300 {
					for _, n := range honest {
						n.delay = 0
					}
				}
				w.run(100 * time.Millisecond)
				if ahead := owner.env.ClockAhead(); ahead.Abs() > time.Minute {
					t.Fatalf("after %d ms it takes its right clock to be %v ahead", 100*i, ahead)
				}
			}
			if v := owner.recordOf(content(0)); v.IsZero() || v.Live(w.now.Add(brief.Lifetime+time.Second)) {
				t.Error("it has signed nothing, or a record that outlives its lifetime")
			}
		})
	}
}
