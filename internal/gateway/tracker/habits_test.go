package tracker

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func TestASlowAria2IsNoSeedWithoutMetadata(t *testing.T) {
	for _, lacks := range []bool{true, false} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			tracker.lacksMetadata = func(ctx context.Context, _ netip.AddrPort, _ string) bool {
				select {
				case <-time.After(leaseBy + time.Second):
					return lacks
				case <-ctx.Done():
					return false
				}
			}
			get(tracker, "info_hash=00000000000000000000&port=6881&left=0&downloaded=0&uploaded=0", "User-Agent", "aria2/1.36")
			time.Sleep(changeTime)
			if held := tracker.leases.On(numbered(0), lease.Tracker); len(held) != 1 || held[0].Partial != lacks {
				t.Errorf("it lacks the metadata: %t, and its leases are %+v", lacks, held)
			}
		})
	}
}
