package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// In these tests the scene's members are a group of caches, of a key whose home is at hotPoint.
const hotPoint, otherGroup = point ^ 1<<60, point ^ 1<<59

var anyChoice = wire.Choice{Limit: wire.MaxLimit}

// leadTo has a lister call every key hot, and pass its usual list off as that of a group.
func leadTo(group keyspace.Point, lister *rpctest.Node) {
	usual := lister.Serve
	lister.Serve = func(q *rpc.Inquiry) {
		if find, ok := q.Body.(*wire.Find); ok && find.Choice.Limit > 0 {
			reply := q.Reply
			q.Reply = func(body wire.Body) {
				found := *body.(*wire.Found)
				found.Group, found.Advice = group, wire.Advice{Open: 4}
				reply(&found)
			}
		}
		usual(q)
	}
}

// lookAfterAdvice looks up hotPoint, and returns the lookup of the group that its listers send the reader to.
func (s *scene) lookAfterAdvice() result {
	diverted, over := false, false
	first := s.finder().Start(new(rpc.Job), Plan{
		Point: hotPoint, Goal: ReadCaches, Hot: new(anyChoice),
		Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: hotPoint, Optional: true} },
		Heard:    func(*Peer, wire.Request, wire.Body) {},
		Retry:    func(bool) bool { return false },
		Redirect: func() { diverted = true },
		Done:     func(bool) { over = true },
	})
	defer first.Stop()
	s.Until(time.Minute, func() bool { return diverted || over })
	if !diverted {
		return result{}
	}
	return s.lookAdjusted(func(plan *Plan) { plan.After = first })
}

// lookUnlessHot is look for a reader who would go to caches.
func (s *scene) lookUnlessHot() result {
	return s.lookAdjusted(func(plan *Plan) { plan.Redirect, plan.Hot = func() {}, new(anyChoice) })
}

func TestListersWhoNameTheCachesOfAHotKeyAreAskedOnce(t *testing.T) {
	s := newScene()
	for i, lister := range s.listers {
		leadTo(point, lister)
		lister.Lag = time.Duration(i) * 5 * time.Millisecond
	}
	r := s.lookAfterAdvice()
	sent := int(s.us.Endpoint.Counters.Sent[wire.ForLookup].Packets)
	if !r.settled || r.heard(s.members) != len(s.members) || sent != routing.Paths+len(s.members) {
		t.Errorf("settled is %t after %d requests, and %d were heard", r.settled, sent, r.heard(s.members))
	}
}

func TestOneHonestListerIsEnoughThoughAllOthersNameFalseCaches(t *testing.T) {
	for _, named := range []keyspace.Point{point, otherGroup, 0} {
		s := newScene()
		sybils := s.Scatter(Quorum, home)
		serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
		serve(s.listers[1:], s.naming(sybils))
		for _, liar := range s.listers[1:] {
			leadTo(point, liar)
		}
		s.listers[0].Lag = patience / 5
		if named != 0 {
			leadTo(named, s.listers[0])
		}
		r := s.lookAfterAdvice()
		if !r.settled || r.heard(s.members) < ownNames {
			t.Errorf("if it first names %v, settled is %t, and %d were heard", named, r.settled, r.heard(s.members))
		}
	}
}

func TestAReaderWhoStaysAtHomeStillHearsTheListersWhoNamedCaches(t *testing.T) {
	for _, honest := range []int{1, earlyAdvice - 1} {
		s := newScene()
		sybils := s.Scatter(Quorum, home)
		serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
		serve(s.listers[honest:], s.naming(sybils))
		serve(s.listers[honest+enoughAdvice-1:], rpctest.Silent)
		for _, lister := range s.listers[:honest] {
			leadTo(otherGroup, lister)
			lister.Lag = patience / 5
		}
		r := s.lookUnlessHot()
		if !r.settled || r.heard(s.members) < ownNames {
			t.Errorf("with %d honest listers, settled is %t, and %d were heard", honest, r.settled, r.heard(s.members))
		}
	}
}

// longestPastShortcuts returns the longest that so many listers can make a lookup, by naming caches of a quiet key.
func longestPastShortcuts(t *testing.T, liars int) (longest time.Duration) {
	for lag := time.Duration(0); lag < 2*patience; lag += 10 * time.Millisecond {
		s := newScene()
		for _, liar := range s.listers[:liars] {
			liar.Serve, liar.Lag = rpctest.Always(listOf(rpctest.Contacts(s.Scatter(ownNames, home)))), lag
			leadTo(otherGroup, liar)
		}
		r := s.lookUnlessHot()
		if !r.settled {
			t.Errorf("with a lag of %v, it was not settled", lag)
		}
		longest = max(longest, r.took)
	}
	return longest
}

func TestAFewListersWhoNameCachesOfAQuietKeyAddLittleTime(t *testing.T) {
	if took := longestPastShortcuts(t, severalShortcuts-1); took > usualLength+patience/5 {
		t.Errorf("it took up to %v", took)
	}
}

func TestSeveralListersWhoNameCachesOfAQuietKeyAddLittleTime(t *testing.T) {
	slow := longestPastShortcuts(t, severalShortcuts) > usualLength+patience/5
	knownbug.Shows(t, "late-shortcuts", slow, "four listers lengthened the lookup")
}

// The reader is without its list as the group's lookup begins, and has one again before the last lister replies.
func TestALateListerDoesNotCrashALookupThatHasDroppedItsControls(t *testing.T) {
	defer func() {
		if p := recover(); p != nil {
			t.Error("panic: ", p)
		}
	}()
	s, link := newScene(), &joiner{}
	s.link = link
	for i, lister := range s.listers {
		leadTo(point, lister)
		lister.Lag = time.Duration(i) * 10 * time.Millisecond
	}
	first := s.finder().Start(new(rpc.Job), Plan{
		Point: hotPoint, Goal: Read, Hot: new(anyChoice),
		Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: hotPoint, Optional: true} },
		Heard:    func(*Peer, wire.Request, wire.Body) {},
		Redirect: func() { link.listless = true },
		Done:     func(bool) {},
	})
	s.Until(time.Minute, func() bool { return link.listless })
	s.After(20*time.Millisecond, func() { link.listless = false })
	s.lookAdjusted(func(plan *Plan) { plan.After = first })
}
