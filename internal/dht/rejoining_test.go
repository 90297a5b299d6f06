//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The survivor tells the island of the owner, who is still listed and never answers again.
func TestALastSurvivorsRecordsSettleAllOverAnIslandThatHasGrown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	wiped, survivor, owner := w.nodes[:7:7], w.nodes[7], w.nodes[8]
	var saved []record.Record
	for key := range 30 {
		saved = append(saved, owner.save(lasting(key, 1)))
	}
	var founders []wire.Contact
	var keys []identity.Key
	for _, n := range w.nodes[:8] {
		founders, keys = append(founders, n.contact), append(keys, n.contact.Key)
	}
	start := func(n *node) {
		n.adjust = func(cfg *Config) { cfg.Founders = keys }
		n.startWith(founders...)
	}
	w.run(time.Minute)
	kill(w.nodes)
	for _, n := range wiped {
		n.saved = map[Entry]string{}
		start(n)
	}
	w.run(10 * time.Second)
	for range 45 {
		start(w.add())
	}
	w.run(30 * time.Second)
	start(survivor)
	w.run(90 * time.Second)
	for key, r := range saved {
		w.nodes[10+key].expect(content(key), r)
	}
}
