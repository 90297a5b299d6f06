package tracker

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestAnAnnounceOfATorrentThatTheClientLacksIsNotPublished(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return false }
		get(tracker, started)
		time.Sleep(time.Minute)
		knownbug.Shows(t, "V5", len(node.published) > 0, "a forged announce has published a stranger's hash")
	})
}
