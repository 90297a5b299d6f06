package lookup

import (
	"cmp"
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
		// claims is how many listers tell a newcomer of a crowd, or 0 for a peer that has long been there.
		claims int
	}{
		"the members who have gone":            {density: shrunk, lapsed: true},
		"a crowd that has gone":                {density: 20 * shrunk, lapsed: true, crowded: true},
		"a crowd that is there":                {density: 20, crowded: true},
		"a newcomer the members who have gone": {density: 2 * shrunk, lapsed: true, claims: 6},
		"a newcomer a crowd that has gone":     {density: 20, lapsed: true, crowded: true, claims: 12},
		"a newcomer a crowd that is there":     {density: 20, crowded: true, claims: 3},
	} {
		s := newScene()
		if s.newcomer = c.claims > 0; !s.newcomer {
			s.lately = shrunk * size
		}
		var announced []wire.Announcement
		for _, node := range rpctest.Closest(0, s.Scatter(int(c.density*membership.HomeSize), keyspace.Ball{Centre: point, Radius: home.Radius})) {
			announced = append(announced, membershiptest.Announce(node))
		}
		if c.lapsed {
			s.Advance(membership.Lifetime + time.Minute)
		}
		serve(s.listers[:cmp.Or(c.claims, 3)], func(q *rpc.Inquiry) {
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
