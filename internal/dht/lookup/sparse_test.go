package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A newcomer is the Link and the view of a peer that has a doubt.
type newcomer struct{ doubt view.View }

func (*newcomer) Hail()               {}
func (*newcomer) TakeCensus()         {}
func (*newcomer) OutOfReach() float64 { return 0 }
func (n *newcomer) View() view.View   { return n.doubt }

// amongSybils has all listers name only Sybils, who by chance stand half as close together as all the members do.
func (s *scene) amongSybils() (sybils []*rpctest.Node) {
	for i := range membership.HomeSize {
		sybils = append(sybils, s.Add(point^keyspace.Point(keyspace.Radius(float64(2*i+1), size))))
	}
	serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
	serve(slices.Concat(s.listers, s.spares), rpctest.Always(listOf(rpctest.Contacts(sybils))))
	return sybils
}

func TestANewcomerSettlesOnlyWhereItHasAskedAsManyAsItsLinkSpeaksOf(t *testing.T) {
	s := newScene()
	s.link = &newcomer{view.View{Size: size, Trust: view.Likely}}
	if r := s.look(); !r.settled || r.took > patience {
		t.Errorf("among honest members, settled is %t after %v", r.settled, r.took)
	}
	if s.amongSybils(); s.look().settled {
		t.Error("it has settled among Sybils")
	}
}

func TestALookupThatOutlivesTheDoubtTakesItsRouteAfresh(t *testing.T) {
	s, link := newScene(), &newcomer{view.View{Size: size, Trust: view.Short}}
	honest := s.Scatter(len(s.listers), rpctest.Anywhere)
	serve(honest, func(q *rpc.Inquiry) { q.Reply(listOf(rpctest.Contacts(s.members))) })
	s.link = link
	s.amongSybils()
	s.us.Env.After(3*time.Second, func() { link.doubt, s.listers = view.View{}, honest })
	if r := s.look(); !r.settled || r.heard(s.members) == 0 {
		t.Errorf("settled is %t, and %d honest members were heard", r.settled, r.heard(s.members))
	}
}

func TestMembersFarBeyondAHomeDoNotMakeUpForItsBeingSparse(t *testing.T) {
	s := newScene()
	s.link = &newcomer{view.View{Size: size, Trust: view.Likely}}
	sybils := s.amongSybils()
	var far []*rpctest.Node
	for i := range membership.HomeSize {
		far = append(far, s.Add(point^keyspace.Point(keyspace.Radius(55+float64(i)/4, size))))
	}
	serve(far, rpctest.Always(&wire.Answer{}))
	serve(slices.Concat(s.listers, s.spares), func(q *rpc.Inquiry) {
		if find, ok := q.Body.(*wire.Find); ok {
			q.Reply(listOf(rpctest.Contacts([][]*rpctest.Node{sybils, far}[min(find.Ring, 1)])))
		}
	})
	if s.look().settled {
		t.Error("it has settled, though only Sybils have spoken for the home")
	}
}

// A publisher would pass over the members whom it has yet to hear of. A reader is told so at once.
func TestALookupFromAnIslandDoesNotSettleUntilTheNewListIsOfAge(t *testing.T) {
	for _, goal := range []Goal{Write, Read} {
		s, link := newScene(), &newcomer{view.View{Size: size, Trust: view.Stuck}}
		s.link = link
		s.us.Env.After(time.Second, func() { link.doubt = view.View{Size: size, Trust: view.Likely} })
		s.us.Env.After(4*time.Second, func() { link.doubt = view.View{} })
		r := s.lookAdjusted(func(plan *Plan) { plan.Goal = goal })
		if goal == Write && (!r.settled || r.took < 4*time.Second) {
			t.Errorf("a writer's settled is %t after %v", r.settled, r.took)
		}
		atOnce := r.took <= patience && r.heard(s.members) == len(s.members)
		if goal == Read && (r.settled || !atOnce) {
			t.Errorf("a reader's settled is %t after %v, with %d answers", r.settled, r.took, r.heard(s.members))
		}
		s.Advance(4 * time.Second)
		if !s.look().settled {
			t.Error("it does not settle once the list is of age")
		}
	}
}

func TestALookupThatBeganUnprovenTakesItsRouteAfresh(t *testing.T) {
	s, link := newScene(), &newcomer{view.View{Trust: view.Unproven}}
	honest := s.Scatter(len(s.listers), rpctest.Anywhere)
	serve(honest, func(q *rpc.Inquiry) { q.Reply(listOf(rpctest.Contacts(s.members))) })
	s.link = link
	s.amongSybils()
	s.us.Env.After(3*time.Second, func() { link.doubt, s.listers = view.View{}, honest })
	if r := s.look(); !r.settled || r.heard(s.members) == 0 {
		t.Errorf("settled is %t, and %d honest members were heard", r.settled, r.heard(s.members))
	}
}

// A joiner is the Link of a peer whose list may be yet to come.
type joiner struct {
	newcomer
	listless bool
}

func (j *joiner) View() view.View {
	if j.listless {
		return view.View{Lists: view.Missing}
	}
	return view.View{}
}

func TestControlsFromBeforeThereWasAListDoNotPassForAFairSample(t *testing.T) {
	s, link := newScene(), &joiner{listless: true}
	all := s.spares
	for _, nodes := range [][]*rpctest.Node{s.members[6:], s.beyond[6:], s.listers[4:], all[12:]} {
		for _, honest := range nodes {
			honest.Lag = 10 * time.Second
		}
	}
	// Until it has its list, the peer knows only of those who have answered it.
	s.link, s.spares = link, all[:12]
	s.us.Env.After(2500*time.Millisecond, func() { link.listless, s.spares = false, all })
	if s.look().settled {
		t.Error("it has settled on the quarter who were quick")
	}
}

func TestAHomeThatIsDenseByChanceDoesNotOutweighTheLinksCount(t *testing.T) {
	s := newScene()
	us := s.Add(point)
	var dense []*rpctest.Node
	for i := range membership.HomeSize {
		dense = append(dense, s.Add(point^keyspace.Point(keyspace.Radius(float64(i+1), 1.7*size))))
	}
	serve(s.listers, s.naming(dense))
	s.listers[0].Serve = rpctest.Always(&wire.Found{Whole: true, Size: 2.4 * size})
	finder := Finder{Env: us.Env, Endpoint: us.Endpoint, Directory: s, View: (&newcomer{view.View{Size: size, Trust: view.Likely}}).View}
	var told float64
	finder.Locate(rpctest.Contacts(s.listers[:8]), func(_ []wire.Contact, size float64) { told = size })
	s.Advance(10 * time.Second)
	if told != size {
		t.Errorf("the size is taken to be %v", told)
	}
}
