package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/wire"
)

// addGuide gives the asker a bootstrap peer in another zone, who speaks of a network of some size and names honest listers.
func (s *scene) addGuide(claimed float64) (guide *rpctest.Node, listers []*rpctest.Node) {
	guide, listers = s.Add(2), s.Scatter(routing.Paths, rpctest.Anywhere)
	serve(listers, s.naming(s.members))
	guide.Serve = rpctest.Always(&wire.Found{Size: uint32(claimed), Count: routing.Paths, Contacts: rpctest.Contacts(listers)})
	s.guides = []membership.Guide{{Contact: guide.Contact, Size: claimed}}
	return guide, listers
}

func TestOneHonestGuideLeadsALookupPastTheSybils(t *testing.T) {
	for name, hinder := range map[string]func(s *scene, guide *rpctest.Node, listers []*rpctest.Node){
		"loses three requests": func(_ *scene, guide *rpctest.Node, _ []*rpctest.Node) {
			answer := guide.Serve
			guide.Serve = func(q *rpc.Inquiry) {
				if guide.Asked > 3 {
					answer(q)
				}
			}
		},
		"is slow": func(_ *scene, guide *rpctest.Node, _ []*rpctest.Node) { guide.Lag = 2 * time.Second },
		"names one honest lister, last": func(s *scene, _ *rpctest.Node, listers []*rpctest.Node) {
			serve(listers[:len(listers)-1], s.listers[0].Serve)
		},
	} {
		s := newScene()
		s.link = &newcomer{}
		s.amongSybils()
		guide, listers := s.addGuide(size)
		hinder(s, guide, listers)
		if r := s.look(); !r.settled || r.heard(s.members) == 0 {
			t.Errorf("if the guide %s, settled is %t and %d honest members were heard", name, r.settled, r.heard(s.members))
		}
	}
}

func TestAGuideWhoBoastsAndFallsSilentCostsALookupThreeSeconds(t *testing.T) {
	s := newScene()
	s.link = &newcomer{}
	liar, _ := s.addGuide(100 * size)
	liar.Serve = rpctest.Silent
	if r := s.look(); !r.settled || r.took > rpc.ReplyWait+2*patience {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

func TestASilentGuideIsNotWaitedForWhereTheHomeIsAsDenseAsItSaid(t *testing.T) {
	s := newScene()
	s.link = &newcomer{view.View{Size: size, Trust: view.Likely}}
	gone, _ := s.addGuide(size)
	gone.Serve = rpctest.Silent
	if r := s.look(); !r.settled || r.took > patience {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

// Where Sybils are half of the members, they alone make one home in fifty as dense as the guide says.
func TestWithoutACountADenseHomeDoesNotStandInForASlowGuide(t *testing.T) {
	s := newScene()
	s.link = &newcomer{}
	s.amongSybils()
	guide, _ := s.addGuide(size / 2)
	guide.Lag = 2 * time.Second
	if r := s.look(); !r.settled || r.heard(s.members) == 0 {
		t.Errorf("settled is %t and %d honest members were heard", r.settled, r.heard(s.members))
	}
}

func TestALookupTimesOutWhileAGuideIsAwaited(t *testing.T) {
	s := newScene()
	s.link = &newcomer{}
	s.amongSybils()
	parted, _ := s.addGuide(0)
	parted.Serve, s.guides[0].Awaited = rpctest.Silent, true
	if r := s.look(); r.settled || r.took > readDeadline+patience {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}
