package lookup

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

func (s *scene) write() result { return s.lookAdjusted(func(p *Plan) { p.Goal = Write }) }

// shortening answers with some contacts whole, and with short names for others.
func shortening(whole, short []wire.Contact) func(*rpc.Inquiry) {
	return func(q *rpc.Inquiry) {
		find, found := q.Body.(*wire.Find), listOf(whole)
		for _, c := range short {
			if find.Abridged != nil {
				found.Short = append(found.Short, find.Abridged.Shorten(c))
			}
		}
		q.Reply(found)
	}
}

func TestShortNamesBearOutWhatOtherListsGaveWhole(t *testing.T) {
	s := newScene()
	dead := s.members[0]
	dead.Serve = rpctest.Silent
	for _, lister := range s.listers {
		lister.Serve = shortening(rpctest.Contacts(s.members[1:]), []wire.Contact{dead.Contact})
	}
	s.listers[0].Serve, s.listers[0].Lag = shortening([]wire.Contact{dead.Contact}, nil), rpctest.RoundTrip
	r := s.write()
	if unheard := r.Unheard(); len(unheard) != 1 || !r.Shown(unheard[0]) {
		t.Errorf("%d members are unheard, or the one that every list has is not taken for a member", len(unheard))
	}
}

func TestOneHonestListerGivesAWriterTheWholeHome(t *testing.T) {
	hiding := map[string]func(s *scene, sybils []*rpctest.Node) func(*rpc.Inquiry){
		"bear the honest out by short names alone": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) {
			return shortening(nil, rpctest.Contacts(s.members))
		},
	}
	maps.Copy(hiding, lies)
	for name, lie := range hiding {
		s := newScene()
		sybils := s.Scatter(Quorum, home)
		serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
		serve(slices.Concat(s.listers[1:], s.spares), lie(s, sybils))
		s.listers[0].Lag = patience * 3 / 4
		s.answerPolls()
		if r := s.write(); r.heard(s.members) != len(s.members) {
			t.Errorf("among listers who %s, %d honest members were heard", name, r.heard(s.members))
		}
	}
}

func TestMadeUpShortNamesCostAWriterNoTimeAndNoRequests(t *testing.T) {
	s := newScene()
	invented := s.invent()
	serve(s.listers, shortening(rpctest.Contacts(s.members), nil))
	serve(s.listers[:routing.Paths/3], shortening(rpctest.Contacts(s.members[:fewContacts]), invented))
	r := s.write()
	sent := int(s.us.Endpoint.Counters.Sent[wire.ForLookup].Packets)
	if !r.settled || r.took != 2*rpctest.RoundTrip || sent != routing.Paths+len(s.members) {
		t.Errorf("settled is %t after %v and %d requests", r.settled, r.took, sent)
	}
}

func TestAShortNameOfAnInventedMemberDoesNotMakeItsListerALiar(t *testing.T) {
	s := newScene()
	invented := s.invent()[:1]
	s.listers[0].Serve = rpctest.Always(listOf(invented))
	s.listers[1].Serve = shortening(rpctest.Contacts(s.members[1:]), invented) // As if by chance.
	if s.write(); slices.Contains(s.caught, s.listers[1].Position) || !slices.Contains(s.caught, s.listers[0].Position) {
		t.Errorf("those who were caught are %v", s.caught)
	}
}

func TestShortNamesGiveAListNoSecondAddressForAMember(t *testing.T) {
	s := newScene()
	moved := s.members[0].Contact
	moved.Addr = s.spares[0].Addr
	s.listers[0].Serve = rpctest.Always(listOf([]wire.Contact{moved}))
	s.listers[1].Serve = shortening(rpctest.Contacts(s.members[:1]), []wire.Contact{moved})
	for _, p := range s.write().discovery.lists.named {
		if p.Contact == moved && p.namers != 1 {
			t.Errorf("%d lists have the wrong address", p.namers)
		}
	}
}

func TestAMemberAtAWrongAddressDoesNotHaveItsListerAskedAgain(t *testing.T) {
	s := newScene()
	moved := s.members[0].Contact
	moved.Addr = s.spares[0].Addr
	serve(s.listers, shortening(rpctest.Contacts(s.members), nil))
	s.listers[0].Serve = shortening([]wire.Contact{moved}, s.invent())
	if s.write(); s.listers[0].Asked != 1 {
		t.Errorf("it was asked %d times", s.listers[0].Asked)
	}
}
