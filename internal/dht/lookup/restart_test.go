package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const restartedSize = 20

// A restarted is the Directory of a reader in a small community that has just been switched on again. Its list is
// young, most of its polls were made while the others were starting, and some of those have warned of an overload.
type restarted struct{ *scene }

func newRestarted(back int) (restarted, *newcomer) {
	r, link := restarted{newScene()}, &newcomer{view.View{Lists: view.Young}}
	r.directory, r.link, r.members = r, link, r.Scatter(restartedSize, rpctest.Anywhere)
	serve(r.members, rpctest.Silent)
	serve(r.members[:back], func(q *rpc.Inquiry) {
		if _, ok := q.Body.(*wire.Find); ok {
			q.Reply(r.List(nil, rpc.Families{}, 0))
		} else {
			q.Reply(&wire.Answer{Replica: true})
		}
	})
	ep := r.us.Endpoint
	for i := range rpc.Samples {
		if poll := ep.Gauge.Begin(); i%8 < 3 {
			ep.Gauge.End(poll, rpctest.RoundTrip)
		}
	}
	for _, m := range r.members[:4] {
		ep.Warnings.Add(r.us.Env.Now(), m.Contact.Position, restartedSize)
	}
	return r, link
}

func (restarted) Size() float64               { return restartedSize }
func (restarted) LatelySize() (float64, bool) { return restartedSize, true }

func (r restarted) List(*wire.Find, rpc.Families, int) *wire.Found {
	return &wire.Found{Whole: true, Size: restartedSize, Count: restartedSize, Contacts: rpctest.Contacts(r.members)}
}

func (r restarted) Route(keyspace.Point) routing.Route {
	return routing.Route{Own: routing.Paths - 1, Listers: rpctest.Contacts(r.members[:1])}
}

func (r restarted) Spare(keyspace.Point) routing.Route {
	return routing.Route{Listers: env.Draw(r.Rand, rpctest.Contacts(r.members), routing.Paths)}
}

func TestMostOfASmallNetworkSettlesALookupOnceTheListHasComeOfAge(t *testing.T) {
	for name, c := range map[string]struct {
		back    int
		lists   view.Lists
		settles bool
	}{
		"most are back":        {12, view.Mature, true},
		"half are back":        {10, view.Mature, false},
		"the list stays young": {12, view.Young, false},
	} {
		t.Run(name, func(t *testing.T) {
			const later = 3 * time.Second
			s, link := newRestarted(c.back)
			s.us.Env.After(later, func() { link.doubt.Lists = c.lists })
			if r := s.look(); r.settled != c.settles || r.took < later {
				t.Errorf("settled is %t after %v, with %d answers", r.settled, r.took, r.heard(s.members))
			}
		})
	}
}

func TestMostOfASmallNetworkOutweighsItsWarningsButNotTheReadersOwnBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		back    int
		backlog time.Duration
		settles bool
	}{
		"most are back":        {12, 0, true},
		"half are back":        {10, 0, false},
		"the reader is behind": {12, 2 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, link := newRestarted(c.back)
			for _, m := range s.members[:c.back] {
				s.us.Endpoint.Warnings.Add(s.us.Env.Now(), m.Contact.Position, restartedSize)
			}
			s.us.Endpoint.SetBacklog(c.backlog)
			if link.doubt.Lists = view.Mature; !s.us.Endpoint.Strained() {
				t.Fatal("the warnings have had no effect")
			}
			if r := s.look(); r.settled != c.settles {
				t.Errorf("settled is %t after %v, with %d answers", r.settled, r.took, r.heard(s.members))
			}
		})
	}
}
