package cache

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var firstPage = wire.Page{Limit: wire.MaxLimit, Salt: 1}

func TestACrowdIsServedWhatTheHoldersWouldSay(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(100)
	s.crowd(200, 4*time.Second)
	s.held = 0
	answers, salts := s.crowd(200, 3*time.Second), map[uint32]bool{}
	for _, a := range answers {
		if salts[a.Next.Salt] = true; a.Err != nil || among(a.Records, newer) != wire.MaxLimit || !slices.Equal(a.Records[:10], newer[:10]) {
			t.Fatalf("%d records came, and %d of the seniors (%v)", len(a.Records), among(a.Records, newer[:10]), a.Err)
		}
	}
	if uncached := len(answers) * membership.HomeSize; s.held > uncached/5 || len(salts) < query.MinGroups {
		t.Errorf("the holders answered %d Gets in place of %d, and there were %d different pages", s.held, uncached, len(salts))
	}
}

func TestAQuietKeyIsNotCached(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(100)
	if s.crowd(hotRate/3, 10*time.Second); s.declined > 0 {
		t.Errorf("the holders declined %d Gets", s.declined)
	}
}

func TestAKeyWithShortAnswersStaysAtHomeForLonger(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		owners, rate int
		cached       bool
	}{{1, 110, false}, {20, 110, true}, {1, 300, true}} {
		s := newScene()
		s.weighed = true
		s.provide(c.owners)
		s.crowd(c.rate, 3*time.Second)
		if cached := s.declined > 0; cached != c.cached {
			t.Errorf("with %d owners and %d lookups a second, the holders declined %d Gets", c.owners, c.rate, s.declined)
		}
	}
}

func TestAListerCallsAKeyHotSoonerOnceItsHoldersHaveDeclinedIt(t *testing.T) {
	t.Parallel()
	s := newScene()
	lister, readers := s.peers[100], s.peers[200:]
	// In this network each Find stands for 60 readers.
	hotAfter := func(finds int, gap time.Duration, declined keyspace.Point) (hot bool) {
		for range finds {
			s.Advance(gap)
			q := &rpc.Inquiry{Addr: readers[0].Addr}
			hot, readers = lister.adviser.Listed(q, &wire.Find{Point: s.point, Reader: true}).Hot(), readers[1:]
			lister.adviser.Listed(q, &wire.Find{Declined: declined})
		}
		return hot
	}
	if hotAfter(2, time.Millisecond, 0) || hotAfter(50, 600*time.Millisecond, 0) {
		t.Error("it takes one reader, or 100 a second of a light key, for a crowd")
	}
	if !hotAfter(2, 600*time.Millisecond, s.point) {
		t.Error("it keeps sending 100 readers a second to holders who decline them")
	}
	if hotAfter(20, 5*time.Second, s.point) {
		t.Error("readers can make a quiet key hot by saying so")
	}
}

func TestAReaderWhoseGroupIsStillBeingFilledGoesOnToAnotherAtOnce(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(1)
	s.crowd(200, 3*time.Second)
	met := 0
	for _, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.ToCache() && get.Salt == query.SaltAt(s.Now(), 0) {
				met++
				q.Reply(&wire.Answer{Filling: true})
				return
			}
			honest(q)
		}
	}
	for _, p := range s.peers[size-20:] {
		began := s.Now()
		if a := s.readFromCaches(p); !slices.Equal(a.Records, newer) || s.Since(began) > 250*time.Millisecond {
			t.Fatalf("%d records came after %v (%v)", len(a.Records), s.Since(began), a.Err)
		}
	}
	if met == 0 {
		t.Error("nobody drew the new group")
	}
}

func TestNothingIsServedForLongerThanMaxAge(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	s.store = s.fill(storage.NewStore(1<<20), older...)
	cache, asker := s.group(firstPage)[0], s.peers[0]
	if a := s.pay(cache, firstPage); !slices.Equal(a.Records, older) {
		t.Fatalf("a cache that was paid answered %+v", a)
	}
	s.fill(s.store, newer...)
	s.Advance(maxAge)
	if a := asker.Ask(cache.Node, &wire.Get{Page: firstPage, Cached: key}).(*wire.Answer); a.Replica || len(a.Page) > 0 {
		t.Errorf("it still lists %v", a.Page)
	}
	if a := asker.Ask(cache.Node, &wire.Get{Have: []record.Version{older[0].Version()}, Cached: key}).(*wire.Answer); !slices.Equal(a.Records, newer) {
		t.Error("it vouches for the older version")
	}
}

// Liars are all but one of every group, and list old versions of owners whom the honest cache has not heard of.
func TestOneHonestCacheIsEnough(t *testing.T) {
	t.Parallel()
	for _, warm := range []bool{true, false} {
		s := newScene()
		older, newer := s.provide(300)
		slices.Reverse(older)
		replayed := s.fill(storage.NewStore(1<<30), older[:wire.MaxLimit]...)
		for _, p := range s.peers[2*membership.HomeSize:] {
			p.Serve = func(q *rpc.Inquiry) {
				get := *q.Body.(*wire.Get)
				get.Point = s.point
				answerFrom(replayed, s.Now(), q, get)
			}
		}
		for slot := range query.MinGroups {
			page := wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)}
			honest := s.group(page)[0]
			if honest.Serve = func(q *rpc.Inquiry) { s.serve(honest, q) }; warm {
				s.pay(honest, page)
			}
		}
		for _, reader := range s.peers[:10] {
			if a := s.readFromCaches(reader); len(a.Records) == 0 || among(a.Records, newer) != len(a.Records) {
				t.Fatalf("warm %t: %d of %d records are up to date (%v)", warm, among(a.Records, newer), len(a.Records), a.Err)
			}
		}
	}
}

func TestAPageStaysFullWhenItsOwnersExpire(t *testing.T) {
	t.Parallel()
	s := newScene()
	for _, ago := range []time.Duration{2 * time.Hour, time.Hour - 6*time.Second, time.Hour - 6*time.Second} {
		s.fill(s.store, s.Add(0).Sign(key, ago))
	}
	s.Advance(time.Second)
	_, lasting := s.provide(100)
	s.crowd(200, 3*time.Second)
	s.Advance(3 * time.Second)
	if a := s.readFromCaches(s.peers[size-1]); among(a.Records, lasting) != wire.MaxLimit {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestAPageStaysFullWhenTheKeysFirstOwnerLeaves(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.fill(s.store, s.Add(0).Sign(key, time.Hour-6*time.Second))
	s.Advance(time.Second)
	_, lasting := s.provide(100)
	s.crowd(200, 3*time.Second)
	s.Advance(3 * time.Second)
	if a := s.readFromCaches(s.peers[size-1]); among(a.Records, lasting) != wire.MaxLimit {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestAFillKeepsSparesThoughMostOfThoseWhoAnswerHoldNothing(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(100)
	for i, holder := range s.peers[:2*membership.HomeSize] {
		if i%3 > 0 {
			holder.Serve = rpctest.Always(&wire.Answer{Whole: true})
		}
	}
	cache := s.group(firstPage)[0]
	s.pay(cache, firstPage)
	s.Advance(10 * time.Second)
	if a := s.pay(cache, firstPage); a == nil || len(a.Page) != wire.MaxLimit+wire.MaxSpares {
		t.Errorf("the cache has %+v", a)
	}
}

func TestACacheThatCannotReachTheHoldersVouchesForNothing(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, _ := s.provide(1)
	for _, holder := range s.peers[:2*membership.HomeSize] {
		holder.Serve = rpctest.Silent
	}
	reply := s.peers[0].Ask(s.group(firstPage)[0].Node, &wire.Get{Have: []record.Version{older[0].Version()}, Cached: key})
	if _, refused := reply.(*wire.Refusal); !refused {
		t.Errorf("it answered %+v", reply)
	}
}

func TestAReaderWhoIsWronglyAdvisedStillGetsItsAnswerAtOnce(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, newer := s.provide(1)
	began := s.Now()
	if a := s.readFromCaches(s.peers[size-1]); !slices.Equal(a.Records, newer) || s.Since(began) > time.Second {
		t.Errorf("%d records came after %v (%v)", len(a.Records), s.Since(began), a.Err)
	}
}

func TestAReaderWhoHasSeenAnUpdateIsNotLeftWithoutIt(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	s.store = s.fill(storage.NewStore(1<<20), older...)
	s.crowd(200, 3*time.Second)
	s.fill(s.store, newer...)
	reader := s.peers[size-1]
	reader.reader.Marks.Assume(newer[0])
	if a := s.readFromCaches(reader); !slices.Equal(a.Records, newer) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestAWatchThatHasHadANoticeReadsFromTheHolders(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	s.store = s.fill(storage.NewStore(1<<20), older...)
	s.crowd(200, 3*time.Second)
	s.fill(s.store, newer...)
	job, reader := new(rpc.Job), *s.peers[size-1].reader
	reader.Advice = func(keyspace.Point) wire.Advice { return wire.Advice{Open: query.MinGroups} }
	var a query.Answer
	reader.Read(job, query.Query{Key: key, Noticed: true}, nil, func(answer query.Answer) { a = answer })
	if s.Until(time.Minute, func() bool { return job.Over }); !slices.Equal(a.Records, newer) {
		t.Errorf("it has not got the change (%v)", a.Err)
	}
}

// Otherwise whoever makes a key hot for its few honest holders would have the Sybils heard alone.
func TestAMinorityThatDeclinesIsAskedAgain(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	replayed, honest := s.fill(storage.NewStore(1<<20), older...), s.peers[0]
	for _, p := range s.peers[1:] {
		p.Serve = func(q *rpc.Inquiry) { answerFrom(replayed, s.Now(), q, *q.Body.(*wire.Get)) }
	}
	honest.Serve = func(q *rpc.Inquiry) {
		if get := q.Body.(*wire.Get); get.Optional {
			q.Reply(&wire.Answer{Advice: wire.Advice{Open: 1}})
		} else {
			answerFrom(s.store, s.Now(), q, *get)
		}
	}
	if a := s.crowd(1, time.Second)[0]; !slices.Equal(a.Records, newer) {
		t.Errorf("%d records came, and not the newer (%v)", len(a.Records), a.Err)
	}
}

func TestAFewStrangersCannotMakeAKeyHot(t *testing.T) {
	t.Parallel()
	s := newScene()
	for i := range 5000 {
		s.peers[1+i%16].Endpoint.Tell(wire.ForLookup, s.peers[0].Contact, &wire.Get{Point: s.point, Page: firstPage, Optional: true})
		s.Advance(time.Millisecond)
	}
	if s.declined > 0 {
		t.Errorf("the holder declined %d Gets", s.declined)
	}
}

func TestOnlyDistinctPeersWithWorkPayForAFill(t *testing.T) {
	t.Parallel()
	for name, disguise := range map[string]func(i int, stranger *rpctest.Node){
		"one host with many IDs": func(i int, stranger *rpctest.Node) {
			stranger.Move(netip.AddrPortFrom(netip.MustParseAddr("99.0.0.1"), uint16(1+i)))
		},
		"many hosts without work": func(_ int, stranger *rpctest.Node) { stranger.Env.Self.Position++ },
	} {
		s := newScene()
		for i, stranger := range s.Scatter(4*price, rpctest.Anywhere) {
			disguise(i, stranger)
			stranger.Ask(s.group(firstPage)[0].Node, &wire.Get{Page: firstPage, Cached: key})
		}
		if s.held > 0 {
			t.Errorf("%s had the holders asked %d times", name, s.held)
		}
	}
}

func TestQuestionsAboutOwnersAreNotAmplified(t *testing.T) {
	t.Parallel()
	s := newScene()
	cache := s.group(firstPage)[0]
	ask := func(n int, get func(i int) *wire.Get) (held int) {
		s.held = 0
		for i := range n {
			s.peers[i].Endpoint.Tell(wire.ForLookup, cache.Contact, get(i))
			s.Advance(time.Millisecond)
		}
		s.Advance(time.Second)
		return s.held
	}
	about := func(owner int, optional bool) *wire.Get {
		return &wire.Get{Have: []record.Version{{Owner: record.Tag(owner), Seq: 1}}, Optional: optional, Cached: key}
	}
	if held := ask(200, func(int) *wire.Get { return about(0, false) }); held > wire.Amplification {
		t.Errorf("200 questions about one owner caused %d", held)
	}
	if held := ask(200, func(i int) *wire.Get { return about(1000+i, false) }); held > 200*wire.Amplification {
		t.Errorf("200 questions about different owners caused %d", held)
	}
	if held := ask(200, func(i int) *wire.Get { return about(2000+i, true) }); held > (optionalBurst+1)*wire.Amplification {
		t.Errorf("200 optional questions caused %d", held)
	}
}

func TestGroupsOpenNoFasterThanTheyCanBeFilled(t *testing.T) {
	t.Parallel()
	m := meter{threshold: &light, open: 1}
	for since := time.Duration(0); since < time.Minute; since += time.Millisecond {
		m.pass(since)
		if m.add(2); m.open > 1+float64(since)/float64(query.GroupGap) {
			t.Fatalf("%.0f are open after %v", m.open, since)
		}
	}
	if m.open < 2000/mostRate {
		t.Errorf("only %.0f are open in the end", m.open)
	}
}

// The lab cannot see this, since all readers of a group share one draw, and a run has too few groups.
func TestACacheHoldsTheVeryLotteryOfItsSalt(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(100)
	for salt := range uint32(8) {
		page := wire.Page{Limit: wire.MaxLimit, Salt: 1 + salt}
		want, _ := s.store.Answer(s.Now(), &wire.Get{Point: s.point, Page: page}, wire.MaxDatagram)
		spared, _ := s.store.Answer(s.Now(), &wire.Get{Point: s.point, Page: page, Spares: true}, wire.MaxDatagram)
		got := s.pay(s.group(page)[0], page)
		if got == nil || !sameVersions(got.Page, spared.Page) || !sameVersions(got.Page[:page.Limit], want.Page) {
			t.Fatalf("for salt %d a cache has %+v, and the holders %+v", salt, got, want.Page)
		}
	}
}

func sameVersions(a, b []record.Version) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(v record.Version) bool { return !slices.Contains(b, v) })
}

func TestAHotKeyInAnUnsureHomeIsCachedAndNotPassedOffAsWhole(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, records := s.provide(1)
	s.unsure = true
	if a := s.pay(s.group(firstPage)[0], firstPage); !slices.Equal(a.Records, records) || !a.Unsure {
		t.Fatalf("a cache that was paid answered %+v", a)
	}
	for _, a := range s.crowd(200, 10*time.Second) {
		if a.Err == nil && (!slices.Equal(a.Records, records) || a.Next.After == 0) {
			t.Fatalf("a reader got %d records, and the cursor %v", len(a.Records), a.Next)
		}
	}
}

func TestAFullPageFromAnUnsureHomeIsCachedAsUnsure(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(3 * wire.MaxLimit)
	s.unsure = true
	later := wire.Page{Limit: wire.MaxLimit, Salt: firstPage.Salt, After: 1}
	if a := s.pay(s.group(later)[0], later); !a.More || !a.Unsure {
		t.Errorf("a cache says that more is %t and unsure %t, so a walk would forget the gap", a.More, a.Unsure)
	}
}

func TestCachesDoNotDenyAKeyOnTheSmallSideOfAPartition(t *testing.T) {
	t.Parallel()
	s := newScene()
	for _, p := range s.peers {
		p.Serve = rpctest.Silent
	}
	for slot := range query.MinGroups {
		for _, liar := range s.group(wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)})[:20] {
			liar.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok && get.ToCache() {
					q.Reply(&wire.Answer{Replica: true})
				}
			}
		}
	}
	reader := s.peers[0]
	reader.callsRoll()
	for i := range rpc.History {
		reader.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%8 == 0)
	}
	reader.Endpoint.Gauge.Assume()
	if a := s.readFromCaches(reader); !errors.Is(a.Err, query.ErrTimedOut) {
		t.Errorf("the error is %v", a.Err)
	}
}
