//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestTwoClientsWhoWillNotKnockDoNotShutAProvenMember(t *testing.T) {
	t.Parallel()
	w, n, _ := provenHome(t)
	n.kill()
	n.start()
	if w.run(time.Minute); n.Role() != Serving {
		t.Fatalf("it is %v", n.Role())
	}
	one, two := w.addAtHome(byPort), w.addAtHome(byPort)
	w.cut(func(a, b *node) bool { return (a == one || a == two) && b == n })
	one.start()
	two.start()
	w.run(6 * time.Minute)
	knownbug.Shows(t, "two-silent-clients", n.Role() == Client, "a member with an open port has stepped down")
}
