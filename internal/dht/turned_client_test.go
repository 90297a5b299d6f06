//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// A client announces nothing and is compared with by nobody, so it counts as a member that is still off.
func TestAClubDoesNotWaitForAMemberThatIsOnAsAClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	c, laptop := club{w, nil, w.nodes}, w.nodes[1]
	laptop.stop()
	laptop.sentTo = map[netip.AddrPort]bool{}
	laptop.lets = func(from netip.AddrPort) bool { return laptop.sentTo[from] }
	laptop.start()
	c.run(5 * time.Minute)
	if laptop.Role() != Client {
		t.Fatalf("its role is %v", laptop.Role())
	}
	c.switchTo(c.morning, 9*time.Hour)
	c.run(time.Hour)
	timedOut := errors.Is(laptop.find(content(0)).Err, ErrTimedOut)
	knownbug.Shows(t, "turned-client", timedOut, "a key without records times out an hour after all came on")
}
