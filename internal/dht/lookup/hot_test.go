package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// lookWith makes a lookup like look, but by the rest of plan and without relays.
func (s *scene) lookWith(directory Directory, plan Plan) (r result) {
	over, finder := false, s.finder()
	finder.Directory, plan.Point = directory, point
	plan.Question = func(*Peer, bool) wire.Request { return &wire.Get{Point: point, Optional: plan.Hot != nil} }
	plan.Heard = func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome, p.Replica = Held, true }
	plan.Done = func(settled bool) { r.settled, over = settled, true }
	r.Lookup = finder.Start(new(rpc.Job), plan)
	r.took = s.Until(time.Minute, func() bool { return over })
	return r
}

// A partial is a Directory whose own list is of age, and has only some members around the point.
type partial struct {
	*scene
	listed []*rpctest.Node
}

func (partial) Route(keyspace.Point) routing.Route { return routing.Route{Own: routing.Paths} }

func (p partial) List(*wire.Find, rpc.Families, int) *wire.Found {
	return listOf(rpctest.Contacts(p.listed))
}

// Sybils are a fifth of the members, so it takes five times the room of a group to have as many of them.
func TestSybilsFromFarAroundAGroupOfCachesAreNoQuorumOfIt(t *testing.T) {
	s := newScene()
	var sybils []*rpctest.Node
	for i := range keyspace.Distance(membership.HomeSize) {
		sybils = append(sybils, s.Add(point^keyspace.Point(home.Radius/membership.HomeSize*5*(i+1))))
	}
	serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
	among := func() Plan {
		rounds := 0
		return Plan{Goal: ReadCaches, Retry: func(tiebreak bool) bool {
			if !tiebreak {
				rounds++
			}
			return !tiebreak && rounds <= 3
		}}
	}
	if r := s.lookWith(partial{s, sybils}, among()); r.settled {
		t.Errorf("it settled on %d Sybils alone", r.heard(sybils))
	}
	if r := s.lookWith(partial{s, s.members}, among()); !r.settled {
		t.Error("it did not settle on a whole group")
	}
}

// A referred is the Directory of a newcomer, who has only some peers to ask for listers.
type referred struct{ *scene }

func (r referred) Route(keyspace.Point) routing.Route {
	return routing.Route{Referrers: rpctest.Contacts(r.listers[:8])}
}

func TestANewcomerDoesNotAskTheHoldersOfAHotKeyForLists(t *testing.T) {
	s, advice, lists := newScene(), wire.Advice{Open: 4}, 0
	found := listOf(rpctest.Contacts(s.members))
	found.Advice = advice
	serve(s.listers, rpctest.Always(found))
	serve(s.members, func(q *rpc.Inquiry) {
		if _, ok := q.Body.(*wire.Find); ok {
			lists++
			q.Reply(found)
		} else {
			q.Reply(&wire.Answer{Advice: advice})
		}
	})
	r := s.lookWith(referred{s}, Plan{Hot: new(wire.Choice), Redirect: func() {}})
	if !r.settled || !r.Advice().Hot() || lists > 0 {
		t.Errorf("settled is %t, diverted is %t, and the holders were asked for %d lists", r.settled, r.Advice().Hot(), lists)
	}
	holders := slices.DeleteFunc(r.advisers(), func(c wire.Contact) bool { return !slices.Contains(rpctest.Contacts(s.members), c) })
	if len(r.advisers()) < 8 || len(holders) > enoughAdvice-8 {
		t.Errorf("of the %d who are to be asked about the caches, %d are holders", len(r.advisers()), len(holders))
	}
}
