package cache

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// warm fills the caches of every group that a reader may go to, and returns those and the holders.
func (s *scene) warm() (needed []*peer) {
	for slot := range query.MinGroups {
		page := wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)}
		for _, cache := range s.group(page) {
			for _, payer := range s.peers[:price] {
				payer.Endpoint.Call(new(rpc.Job), cache.Contact, &wire.Get{Page: page, Cached: key}, time.Second, func(*wire.Packet) {})
			}
			needed = append(needed, cache)
		}
	}
	s.Advance(3 * time.Second)
	return append(needed, s.peers[:membership.HomeSize]...)
}

func TestACachedPageIsWholeOnlyIfItsReaderPassesARollCall(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, records := s.provide(1)
	needed, reader := s.warm(), s.peers[size-1]
	reader.callsRoll()
	held := s.held
	if a := s.readFromCaches(reader); !slices.Equal(a.Records, records) || a.Next.After != 0 || s.held > held {
		t.Errorf("it got %d records and the cursor %v, and asked %d holders", len(a.Records), a.Next, s.held-held)
	}
	for _, p := range s.peers {
		if !slices.Contains(needed, p) {
			p.Serve = rpctest.Silent
		}
	}
	// In so large a network a page with records takes a roll call only on a hint, and all these caches answer.
	for i := range rpc.History {
		reader.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%5 == 0)
	}
	if a := s.readFromCaches(reader); a.Err == nil && a.Next.After == 0 {
		t.Error("with most members silent, the page is whole")
	}
}

func TestACachedPageThatLacksANewOwnerIsNotWhole(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(1)
	s.warm()
	s.provide(1)
	a := s.readFromCaches(s.peers[size-1])
	knownbug.Shows(t, "cached-whole", len(a.Records) == 1 && a.Next.After == 0, "the page lacks an owner, and has no cursor")
}
