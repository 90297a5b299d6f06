package cache

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A quarter of the holders withhold. Strangers have each cache ask about one owner again and again, in the hope that
// it will draw only those, and remember that there is nothing newer.
func TestAskingOftenDoesNotMakeACacheVouchForAnOldVersion(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	have := older[0].Version()
	for i := 0; i < 2*membership.HomeSize; i += 4 {
		s.peers[i].Serve = func(q *rpc.Inquiry) {
			s.After(100*time.Millisecond, func() { q.Reply(&wire.Answer{Replica: true, Whole: true}) })
		}
	}
	caches, fooled := s.group(firstPage), 0
	for _, cache := range caches {
		ask := func(stranger int, have ...record.Version) {
			s.peers[size-1-stranger].Endpoint.Tell(wire.ForLookup, cache.Contact, &wire.Get{Have: have, Cached: key})
		}
		refutes := func() bool {
			a, _ := s.peers[size/2].Ask(cache.Node, &wire.Get{Have: []record.Version{have}, Cached: key}).(*wire.Answer)
			return a == nil || slices.Equal(a.Records, newer)
		}
		for try := 0; try < 40 && refutes(); try++ {
			// Questions about made-up owners push out what it remembers.
			for stranger := range 2*maxKnown/wire.MaxLimit + 1 {
				var madeUp []record.Version
				for range wire.MaxLimit {
					madeUp = append(madeUp, record.Version{Owner: record.Tag(s.Rand.Uint64())})
				}
				ask(stranger, madeUp...)
			}
			s.Advance(400 * time.Millisecond)
		}
		if !refutes() {
			fooled++
		}
	}
	if t.Logf("%d of %d caches vouch for it", fooled, len(caches)); fooled > len(caches)/4 {
		t.Error("that is more than one draw explains")
	}
}

// Nobody else reads the key, so honest caches never have its page.
func TestIDsThatOutnumberAnIdleGroupCannotHideAKey(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(1)
	reader := s.peers[size-1]
	for slot := range query.MinGroups {
		point := query.GroupPoint(s.point, wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)}, size)
		for _, sybil := range s.Scatter(36, keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize/2, size)}) {
			sybil.Serve = rpctest.Always(&wire.Answer{Replica: true, Whole: true})
			reader.cache.members.Admit(membershiptest.Announce(sybil))
		}
	}
	for range 10 {
		if a := s.readFromCaches(reader); !slices.Equal(a.Records, newer) {
			t.Fatalf("%d records came (%v)", len(a.Records), a.Err)
		}
	}
}

func TestAFillDoesNotGoOnToTheSaltedHomesOfACrowdedKey(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(1)
	cache := s.group(firstPage)[0]
	for _, sybil := range s.Scatter(300, keyspace.Ball{Centre: s.point, Radius: keyspace.Radius(membership.HomeSize, size)}) {
		cache.cache.members.Admit(membershiptest.Announce(sybil))
	}
	s.pay(cache, firstPage)
	if s.Advance(query.Deadline); cache.Endpoint.Counters.Sent[wire.ForLookup].Packets > price*wire.Amplification {
		t.Errorf("it sent %+v", cache.Endpoint.Counters.Sent[wire.ForLookup])
	}
}

func TestAReaderGoesHomeInTimeIfEveryGroupIsSpoiled(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(1)
	for _, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.ToCache() {
				q.Reply(&wire.Answer{Filling: true})
			} else {
				honest(q)
			}
		}
	}
	began := s.Now()
	if a := s.readFromCaches(s.peers[size-1]); !slices.Equal(a.Records, newer) || s.Since(began) > 5*time.Second {
		t.Errorf("%d records came after %v (%v)", len(a.Records), s.Since(began), a.Err)
	}
}

func TestStrangersDoNotKeepACachesOwnLookupsFromBeginning(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(1)
	cache, strangers := s.group(firstPage)[0], s.Scatter(64, rpctest.Anywhere)
	// They ask about a key of their own, whose holders are silent accomplices, or gone.
	for _, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); !ok || get.ToCache() || get.Limit > 0 {
				honest(q)
			}
		}
	}
	s.Every(5*time.Millisecond, s.Rand, func() {
		madeUp := []record.Version{{Owner: record.Tag(s.Rand.Uint64())}}
		strangers[s.Rand.IntN(len(strangers))].Endpoint.Tell(wire.ForLookup, cache.Contact, &wire.Get{Have: madeUp, Cached: key})
	})
	s.Advance(5 * time.Second)
	for range 3 {
		var a query.Answer
		job := new(rpc.Job)
		cache.reader.Read(job, query.Query{Key: key}, nil, func(answer query.Answer) { a = answer })
		if took := s.Until(time.Minute, func() bool { return job.Over }); !slices.Equal(a.Records, newer) || took > 2*time.Second {
			t.Errorf("%d records came after %v (%v)", len(a.Records), took, a.Err)
		}
	}
}

// Four questions in the reader's name are enough to have an honest cache refuse it.
func TestIDsInAGroupCannotShowAnOldVersionWhileItsHonestCachesAreBusy(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, _ := s.provide(1)
	reader, replayed := s.peers[size-1], s.fill(storage.NewStore(1<<20), older...)
	for _, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			switch get, ok := q.Body.(*wire.Get); {
			case !ok || !get.ToCache():
				honest(q)
			case get.Limit > 0:
				q.Reply(&wire.Answer{Replica: true}) // as if the owner had withdrawn
			default:
				q.Refuse(wire.Busy)
			}
		}
	}
	for slot := range query.MinGroups {
		point := query.GroupPoint(s.point, wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)}, size)
		for _, sybil := range s.Scatter(36, keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize/2, size)}) {
			sybil.Serve = func(q *rpc.Inquiry) {
				get := *q.Body.(*wire.Get)
				get.Point = s.point
				answerFrom(replayed, s.Now(), q, get)
			}
			reader.cache.members.Admit(membershiptest.Announce(sybil))
		}
	}
	if a := s.readFromCaches(reader); len(a.Records) == 0 || among(a.Records, older) > 0 {
		t.Errorf("%d of %d records are old (%v)", among(a.Records, older), len(a.Records), a.Err)
	}
}
