//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// Writer and reader both count the 21 members who stand farthest from the key, and none of those holds it. Nobody lies.
func TestMembersWhoChangeSidesDoNotLetASavedKeyBeDenied(t *testing.T) {
	t.Parallel()
	const members, movers, holders = 100, 21, 30
	w := newPublicWorld(t, members, nil)
	nodes := w.closest(content(0))
	var first, second []*node
	for i, n := range nodes[:members-movers] {
		if i%2 == 0 {
			second = append(second, n)
		} else {
			first = append(first, n)
		}
	}
	cutOff := first
	w.tap = func(from *node, d Datagram) bool {
		return slices.Contains(cutOff, from) == slices.Contains(cutOff, w.at(d.To))
	}
	second[holders].save(provide(0))
	cutOff = second
	w.run(2 * time.Minute)
	knownbug.Shows(t, "both-sides", first[holders].denies(content(0)), "a saved key is not found")
}
