package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestWhereMostMembersHaveLapsedOnlyATrueCrowdIsProved(t *testing.T) {
	const shrunk = 12
	for name, c := range map[string]struct {
		density         float64
		lapsed, crowded bool
	}{
		"the members who have gone": {density: shrunk, lapsed: true},
		"a crowd that has gone":     {density: 20 * shrunk, lapsed: true, crowded: true},
		"a crowd that is there":     {density: 20, crowded: true},
	} {
		s := newScene()
		s.lately = shrunk * size
		var announced []wire.Announcement
		for _, node := range rpctest.Closest(0, s.Scatter(int(c.density*membership.HomeSize), keyspace.Ball{Centre: point, Radius: home.Radius})) {
			announced = append(announced, membershiptest.Announce(node))
		}
		if c.lapsed {
			s.Advance(membership.Lifetime + time.Minute)
		}
		serve(s.listers[:3], func(q *rpc.Inquiry) {
			sync, ok := q.Body.(*wire.Sync)
			if !ok {
				q.Reply(&wire.Found{Whole: true, Count: 1000})
				return
			}
			synced := new(wire.Synced)
			for _, a := range announced {
				if sync.Range.Has(a.Position) && len(synced.Announcements) < routing.CrowdProof {
					synced.Announcements = append(synced.Announcements, a)
				}
			}
			q.Reply(synced)
		})
		if r := s.look(); r.Crowded() != c.crowded {
			t.Errorf("shown %s, crowded is %t", name, r.Crowded())
		}
	}
}
