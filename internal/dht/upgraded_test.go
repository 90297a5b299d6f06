//go:build !race

package dht

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// upgradeAsNewcomer starts a stopped node on the store that an earlier release leaves in a newcomer's first 10 minutes.
func (n *node) upgradeAsNewcomer(bootstrap ...*node) {
	delete(n.saved, Entry{Shelf: disk.Peers, Key: "absence"})
	n.saved[Entry{Shelf: disk.Peers, Key: "new-until"}] = strconv.FormatInt(worldBegins.Add(10*time.Minute).UnixMilli(), 10)
	n.adjust = func(cfg *Config) {
		cfg.Bootstrap = nil
		for _, given := range bootstrap {
			cfg.Bootstrap = append(cfg.Bootstrap, given.contact)
		}
	}
	n.start()
}

// Earlier releases took a founder for a newcomer too. One member leaves, and all the others are upgraded together.
func TestAYoungCommunityIsUpgradedWithoutDoubtOnlyIfItsFounderIsThere(t *testing.T) {
	t.Parallel()
	for name, isFounder := range map[string]bool{"the founder": true, "a newcomer that joined through the leaver": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 11)
			first, leaver := w.nodes[0], w.nodes[10]
			left := leaver.save(provide(0))
			w.run(time.Second)
			for _, n := range w.nodes {
				n.stop()
			}
			if isFounder {
				first.upgradeAsNewcomer()
			} else {
				first.upgradeAsNewcomer(leaver)
			}
			for _, n := range w.nodes[1:10] {
				n.upgradeAsNewcomer(first)
			}
			w.run(30 * time.Second)
			reader := w.add().start()
			if isFounder {
				reader.expect(content(0), left)
				reader.expect(content(1))
			} else if reader.denies(content(1)) {
				t.Error("a key that only the leaver may have is not found")
			}
		})
	}
}
