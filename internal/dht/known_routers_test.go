//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestOneBlockedClientDoesNotShutAMemberThatNoStrangerHasTried(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtHome(forwarded).start()
	if w.run(12 * time.Minute); n.Role() != Serving {
		t.Fatalf("it is %v", n.Role())
	}
	client := w.addAtHome(byPort).start()
	w.cut(func(a, b *node) bool { return a == client && b == n })
	w.run(5 * time.Minute)
	knownbug.Shows(t, "one-blocked-client", n.Role() == Client, "a member with an open port has stepped down")
}
