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

// usualLength is that of a lookup with two hops and a silent member, if the gauge has measured nothing.
var usualLength = patience + listingTime(patience)

func TestListersCannotLengthenAReadingWheneverTheyNameNewMembers(t *testing.T) {
	for lag := time.Duration(0); lag < patience; lag += 10 * time.Millisecond {
		s := newScene()
		for _, liar := range s.listers[:2] {
			found := listOf(rpctest.Contacts(s.Scatter(ownNames, home)))
			found.Count = routing.CrowdCount
			liar.Serve, liar.Lag = rpctest.Always(found), lag
		}
		r := s.look()
		if !r.settled || r.took > usualLength || s.listers[0].Asked != 1 {
			t.Errorf("with a lag of %v, settled is %t after %v and %d lists", lag, r.settled, r.took, s.listers[0].Asked)
		}
	}
}

// A liar chooses when the reply comes that makes up the quorum.
func TestASlowReplyThatMakesUpTheQuorumDoesNotCutTheSecondTryShort(t *testing.T) {
	s := newScene()
	serve(s.members[Quorum+1:], rpctest.Silent)
	s.members[0].Lag, s.members[Quorum].Lag = patience*3/2, patience*7/4
	r := s.look()
	if !r.settled || r.heard(s.members) != Quorum+1 || r.took > 2*usualLength {
		t.Errorf("settled is %t after %v, and %d were heard", r.settled, r.took, r.heard(s.members))
	}
	if r.LosesReplies() {
		t.Error("a slow reply was taken for a lost one")
	}
}

func TestAQuickQuorumTakesNoTimeFromTheOthers(t *testing.T) {
	s := newScene()
	for _, member := range s.members[Quorum+4:] {
		member.Lag = patience - rpctest.RoundTrip - time.Millisecond
	}
	s.own = true
	if r := s.look(); r.heard(s.members) != len(s.members) {
		t.Errorf("the lookup ended after %v, when %d were heard", r.took, r.heard(s.members))
	}
}

func TestAfterALostFirstTryTheQuickestDoNotSettleTheSecond(t *testing.T) {
	s := newScene()
	for i, member := range s.members {
		member.Serve = func(q *rpc.Inquiry) {
			if member.Asked > 1 {
				q.Reply(&wire.Answer{Replica: true})
			}
		}
		if i >= Quorum {
			member.Lag = patience / 2
		}
	}
	r := s.look()
	if r.heard(s.members) != len(s.members) || !r.LosesReplies() {
		t.Errorf("%d were heard, and LosesReplies is %t", r.heard(s.members), r.LosesReplies())
	}
}

func TestAllOfADenseHomeAreAskedThoughSamplesHaveRoomForFew(t *testing.T) {
	s := newScene()
	s.members = s.Scatter(3*membership.HomeSize, home)
	serve(s.members, rpctest.Always(&wire.Answer{Replica: true}))
	r := s.look()
	if r.heard(s.members) != len(s.members) {
		t.Errorf("%d of %d were heard", r.heard(s.members), len(s.members))
	}
}

// The honest lists count a crowd, so their names are held back for its proof, which does not come.
func TestNamesThatWereHeldBackGetTheirTimeThoughLiarsHaveMadeAQuorum(t *testing.T) {
	s := newScene()
	placed := s.Scatter(membership.HomeSize, home)
	serve(placed, rpctest.Always(&wire.Answer{Replica: true}))
	for i, liar := range s.listers[:enoughSamples] {
		liar.Serve = rpctest.Always(listOf(rpctest.Contacts(placed[i*ownNames:])))
	}
	for _, lister := range s.listers[enoughSamples:] {
		lister.Lag = rpctest.RoundTrip
		lister.Serve = func(q *rpc.Inquiry) {
			if _, find := q.Body.(*wire.Find); find {
				q.Reply(&wire.Found{Whole: true, Size: size, Count: 2 * vastCount})
			}
		}
	}
	last := listOf(rpctest.Contacts(s.members[:1]))
	last.Count = 2 * vastCount
	s.listers[routing.Paths-1].Serve, s.members[0].Lag = rpctest.Always(last), patience/2
	r := s.look()
	if r.heard(s.members) == 0 {
		t.Errorf("the lookup ended after %v without the honest member", r.took)
	}
}

func TestWrongAddressesDoNotMakeAThinHomeHollow(t *testing.T) {
	s := newScene()
	inner := s.members[:Quorum-4]
	s.members = slices.Clone(inner)
	for i := range membership.HomeSize - len(inner) {
		s.members = append(s.members, s.Add(point^keyspace.Point(home.Radius.Times(1.1+float64(i)/100))))
	}
	serve(s.members, rpctest.Always(&wire.Answer{Replica: true}))
	for i, liar := range s.listers[:4] {
		wrong := rpctest.Contacts(inner)
		for j := range wrong {
			wrong[j].Addr = s.spares[i*len(wrong)+j].Addr
		}
		liar.Serve = rpctest.Always(listOf(wrong))
	}
	r := s.look()
	if !r.settled || r.took > usualLength {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

func TestWrongAddressesDoNotProlongASecondTry(t *testing.T) {
	s := newScene()
	serve(s.members[Quorum:], rpctest.Silent)
	serve(s.beyond[16:], rpctest.Silent)
	s.members[0].Lag = patience * 3 / 2
	for i, liar := range s.listers[:6] {
		wrong := rpctest.Contacts(s.members[Quorum+1:][:ownNames])
		for j := range wrong {
			wrong[j].Addr = s.spares[i*len(wrong)+j].Addr
		}
		liar.Serve = rpctest.Always(listOf(wrong))
	}
	if r := s.look(); !r.settled || r.Round() != 1 {
		t.Errorf("settled is %t after %v and %d rounds", r.settled, r.took, r.Round())
	}
}
