//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

func TestARenewalThatIsAboutToLapseWaitsForNoOtherBackgroundWork(t *testing.T) {
	const brief = 6
	for name, accident := range map[string]func(w *world, owner *node){
		"a third fall asleep and the owner restarts": func(w *world, owner *node) {
			for _, n := range w.nodes[21:] {
				n.kill()
			}
			owner.restartOn(owner.saved)
			owner.SetUploadCap(rpc.MinCap)
		},
		"most fall asleep": func(w *world, _ *node) {
			for _, n := range w.nodes[12:] {
				n.kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 33)
			owner := w.nodes[1]
			for k := range brief {
				owner.save(Intent{Key: content(k), Lifetime: 30 * time.Second, Renew: true})
			}
			var library []Intent
			for k := range 3000 {
				library = append(library, Intent{Key: content(brief + k), Lifetime: time.Hour, Renew: true})
			}
			owner.SetUploadCap(rpc.MinCap)
			owner.await(owner.Entrust(owner.clock(), library))
			accident(w, owner)
			gaps := 0
			for range 120 {
				owner.Lookup(owner.clock(), Query{Key: content(0)})
				owner.drain()
				w.run(time.Second)
				for k := range brief {
					if !slices.ContainsFunc(w.nodes[2:12], func(h *node) bool {
						held, ok := h.server.Get(w.pointOf(content(k)), record.TagOf(owner.contact.Key))
						return ok && held.Record.Live(w.now)
					}) {
						gaps++
					}
				}
			}
			if gaps > 0 {
				t.Errorf("no holder had a live version in %d of %d looks", gaps, 120*brief)
			}
		})
	}
}
