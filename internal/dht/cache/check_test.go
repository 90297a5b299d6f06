package cache

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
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

// flicker has n new owners keep replacing records that are about to expire. It returns what signs the next of an owner's.
func (s *scene) flicker(n, addresses int) (next map[record.Tag]func() record.Record) {
	next = map[record.Tag]func() record.Record{}
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		sign := func() record.Record {
			d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Expires: s.Now().Add(2 * time.Second), Keep: s.Now().Add(time.Hour)}
			for i := range addresses {
				d.Addresses = append(d.Addresses, bytes.Repeat([]byte{byte(i)}, 75))
			}
			r, err := d.Sign(owner.Env.Network, owner.Env.Keys)
			if err != nil {
				panic(err)
			}
			return r
		}
		next[record.TagOf(owner.Key)] = sign
		s.Every(time.Second, s.Rand, func() { s.fill(s.store, sign()) })
	}
	s.Advance(2 * time.Second)
	return next
}

// expectAll fails unless nearly all answers have all of the records.
func expectAll(t *testing.T, answers []query.Answer, records []record.Record) {
	t.Helper()
	failed := 0
	for _, a := range answers {
		if slices.ContainsFunc(records, func(r record.Record) bool { return !slices.Contains(a.Records, r) }) {
			failed++
		}
	}
	if failed > len(answers)/100 {
		t.Errorf("%d of %d answers lack a lasting record", failed, len(answers))
	}
}

// As holders the liars show one newer record and claim more, and as caches they answer no follow-ups.
func TestLiarsWhoSpoilTheChecksOfTheirOwnRecordsHideNoOthers(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, lasting := s.provide(5)
	brief := s.flicker(10, 3)
	for i := 0; i < size; i += 5 {
		honest := s.peers[i].Serve
		s.peers[i].Serve = func(q *rpc.Inquiry) {
			get, ok := q.Body.(*wire.Get)
			if !ok || get.Limit > 0 {
				honest(q)
				return
			}
			a := &wire.Answer{Replica: true}
			for _, have := range get.Have {
				if sign := brief[have.Owner]; sign != nil && a.Records == nil {
					a.Records = []record.Record{sign()}
				} else if sign != nil {
					a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: record.SeqAt(s.Now().Add(time.Minute))})
				}
			}
			if !get.ToCache() {
				q.Reply(a)
			}
		}
	}
	s.crowd(100, 5*time.Second)
	began := s.Now()
	expectAll(t, s.crowd(100, 5*time.Second), lasting)
	if late := s.Since(began) - 5*time.Second; late > 5*time.Second {
		t.Errorf("the last answer took %v", late)
	}
}

func TestLongRecordsThatAreAlwaysAboutToExpireDoNotSwampTheHolders(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, lasting := s.provide(5)
	s.flicker(14, 8)
	sent := func() (bytes uint64) {
		for _, holder := range s.peers[:membership.HomeSize] {
			bytes += holder.Endpoint.Counters.Sent[wire.ForLookup].Bytes
		}
		return bytes / membership.HomeSize
	}
	s.crowd(80, 10*time.Second)
	began, before := s.Now(), sent()
	expectAll(t, s.crowd(80, 10*time.Second), lasting)
	if rate := float64(sent()-before) / s.Since(began).Seconds(); rate > 70_000 {
		t.Errorf("each holder sends %.0f bytes a second, of the 100,000 that it usually may", rate)
	}
}

// The owner has renewed its record, and no cache can find that out.
func TestAnOwnerWhoseRenewalCannotBeCheckedIsNotPassedOffAsGone(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, lasting := s.provide(3)
	owner := s.Add(0)
	s.fill(s.store, owner.Sign(key, time.Hour-12*time.Second))
	s.crowd(100, 5*time.Second)
	s.fill(s.store, owner.Sign(key, 0))
	for _, holder := range s.peers[:2*membership.HomeSize] {
		holder.Serve = rpctest.Silent
	}
	s.Advance(8 * time.Second)
	if a := s.readFromCaches(s.peers[size-1]); len(a.Records) < len(lasting) || len(a.Records) == len(lasting) && a.Next.After == 0 {
		t.Errorf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}

// The reader has its version from another cache, so this one does not know when that expires.
func TestACacheThatHasMissedARenewalDoesNotVouchThatItWasTheLast(t *testing.T) {
	t.Parallel()
	s := newScene()
	owner, cache := s.Add(0), s.group(firstPage)[0]
	renew := func() record.Record {
		r := owner.Sign(key, time.Hour-10*time.Second)
		s.fill(s.store, r)
		return r
	}
	askForRenewal := func(of record.Record) *wire.Answer {
		a, _ := s.peers[size/2].Ask(cache.Node, &wire.Get{Have: []record.Version{of.Version()}, Cached: key, Optional: true}).(*wire.Answer)
		return a
	}
	renew()
	s.pay(cache, firstPage)
	s.Advance(4 * time.Second)
	second := renew()
	s.Advance(7 * time.Second)
	askForRenewal(second)
	third := renew()
	s.Advance(4 * time.Second)
	if a := askForRenewal(second); a == nil || !slices.Contains(a.Records, third) {
		t.Errorf("it answered %+v", a)
	}
}
