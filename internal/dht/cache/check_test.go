package cache

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// askAbout asks a cache for anything newer than the given versions, and returns nil if it refuses.
func (s *scene) askAbout(cache *peer, have ...record.Version) *wire.Answer {
	a, _ := s.peers[size/2].Ask(cache.Node, &wire.Get{Have: have, Cached: key}).(*wire.Answer)
	return a
}

func TestNamingAnOwnerTwiceDoesNotMakeACacheVouchForItsOldVersion(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	cache, old := s.group(firstPage)[0], older[0].Version()
	s.askAbout(cache, record.Version{Owner: old.Owner, Seq: 1<<48 - 1}, record.Version{Owner: old.Owner})
	if a := s.askAbout(cache, old); a == nil || !slices.Equal(a.Records, newer) {
		t.Errorf("it answered %+v", a)
	}
}

// A fifth of the holders withhold, and the rest are overloaded.
func TestACheckThatOnlyLiarsAnswerProvesNothing(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, _ := s.provide(1)
	for i, holder := range s.peers[:2*membership.HomeSize] {
		if holder.Serve = rpctest.Silent; i%5 == 0 {
			holder.Serve = rpctest.Always(&wire.Answer{Replica: true, Whole: true})
		}
	}
	caches, fooled := s.peers[100:160], 0
	for _, cache := range caches {
		for range 3 {
			if s.askAbout(cache, older[0].Version()) != nil {
				fooled++
				break
			}
			s.Advance(checkPause + rpc.ReplyWait)
		}
	}
	if t.Logf("%d of %d caches vouch for the old version", fooled, len(caches)); fooled > len(caches)/6 {
		t.Error("that is more than drew two liars among their first three holders")
	}
}

func TestAKeyWhoseHoldersAreSilentStopsNoChecksForOthers(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	cache, dead := s.group(firstPage)[0], record.ProvidersOf([]byte("dead"))
	for _, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); !ok || get.ToCache() || get.Point == s.point {
				honest(q)
			}
		}
	}
	s.peers[size-1].Ask(cache.Node, &wire.Get{Have: []record.Version{{Owner: 1, Seq: 1}}, Cached: dead})
	if a := s.askAbout(cache, older[0].Version()); a == nil || !slices.Equal(a.Records, newer) {
		t.Errorf("it answered %+v", a)
	}
}

func TestAForgerCannotUseUpAReadersPlacesAtACache(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	cache, reader, forger := s.group(firstPage)[0], s.peers[size-1], s.peers[size-2]
	reader.Ask(cache.Node, &wire.Get{Page: firstPage, Cached: key})
	forger.Addr = reader.Addr
	get := &wire.Get{Have: []record.Version{older[0].Version()}, Cached: key}
	for range waitingEach {
		forger.Endpoint.Tell(wire.ForLookup, cache.Contact, get)
	}
	if a, ok := reader.Ask(cache.Node, get).(*wire.Answer); !ok || !slices.Equal(a.Records, newer) {
		t.Errorf("it answered %+v", a)
	}
}

// A reader would take the cache for a liar, and hear no more of what it has to say.
func TestACachePassesOnNoClaimThatAHolderCannotProve(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(2)
	bluff := record.Version{Owner: newer[1].Version().Owner, Seq: newer[1].Seq() + 1}
	for i := 0; i < 2*membership.HomeSize; i += 3 {
		s.peers[i].Serve = rpctest.Always(&wire.Answer{Replica: true, Others: []record.Version{bluff}, Records: slices.Repeat(newer[:1], 3)})
	}
	for _, cache := range s.group(firstPage) {
		if a := s.askAbout(cache, older[0].Version(), newer[1].Version()); a != nil && slices.Contains(a.Others, bluff) {
			t.Fatalf("it answered %+v", a)
		}
	}
}

func TestARecordThatIsRenewedInTimeIsNeverMissingFromTheCaches(t *testing.T) {
	t.Parallel()
	for _, others := range []int{0, 3} {
		s := newScene()
		s.provide(others)
		owner := s.Add(0)
		renew := func() { s.fill(s.store, owner.Sign(key, time.Hour-4*time.Second)) }
		renew()
		for i := range 10 {
			s.After(time.Duration(i)*2*time.Second, renew)
		}
		missing := 0
		answers := s.crowd(100, 12*time.Second)
		for _, a := range answers {
			if len(a.Records) != others+1 {
				missing++
			}
		}
		if missing > 0 || s.declined == 0 {
			t.Errorf("beside %d others it is missing from %d of %d answers, and the holders declined %d Gets", others, missing, len(answers), s.declined)
		}
	}
}
