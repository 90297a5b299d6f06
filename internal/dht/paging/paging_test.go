package paging

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var (
	keyA, keyB = record.ProvidersOf([]byte("a")), record.ProvidersOf([]byte("b"))
	errBusy    = errors.New("busy")
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A scene stands in for the reader below a Search. Each page takes a tenth of a second, unless its key is silent.
type scene struct {
	*rpctest.Network
	t      *testing.T
	source Source
	// held has each key's records, the oldest first.
	held map[record.Key][]record.Record
	// spoil may change a page as it is asked for.
	spoil  func(q query.Query, page *query.Answer)
	silent map[record.Key]bool
	// outdated are the records that the marks hide.
	outdated []record.Record
}

func newScene(t *testing.T) *scene {
	s := &scene{Network: rpctest.New(1), t: t, held: map[record.Key][]record.Record{}, silent: map[record.Key]bool{}}
	s.source = Source{Env: s.Add(1).Env, Marks: s, Read: s.read, Busy: errBusy}
	s.source.Held = func(_ query.Query, then func([]record.Record)) { then(nil) }
	s.spoil = func(query.Query, *query.Answer) {}
	return s
}

func (s *scene) Recall(_ []record.Record, then func(error)) { then(nil) }

func (s *scene) Returnable(records []record.Record) []record.Record {
	return slices.DeleteFunc(records, func(r record.Record) bool { return !r.Live(s.Now()) || slices.Contains(s.outdated, r) })
}

// provide has the owners with the numbers from one to another provide key at an address.
func (s *scene) provide(key record.Key, from, to int, address byte) {
	for i := from; i < to; i++ {
		secret, end := identity.Secret{byte(i), byte(i >> 8)}, s.Now().Add(time.Hour)
		r, err := record.Draft{
			Key: key, Owner: secret.Key(), Seq: record.SeqAt(s.Now()), Expires: end, Keep: end, Addresses: [][]byte{{address}},
		}.Sign(s.source.Env.Network, identity.NewKeyring(secret))
		check(s.t, err)
		s.held[key] = append(s.held[key], r)
	}
}

type fakeReading struct {
	giveUp  func()
	stopped bool
}

func (r *fakeReading) GiveUp() { r.giveUp() }
func (r *fakeReading) Stop()   { r.stopped = true }

func (s *scene) read(q query.Query, _ func([]record.Record), done func(query.Answer, presence.Findings)) Reading {
	page, takes := s.page(q), 100*time.Millisecond
	unsettled := query.Answer{Err: query.ErrTimedOut, Reason: lookup.HoldersCatchingUp, Unconfirmed: page.Records}
	if s.spoil(q, &page); s.silent[q.Key] {
		page, takes = unsettled, query.Deadline-Margin
	}
	r := new(fakeReading)
	end := func(a query.Answer) {
		if !r.stopped {
			r.stopped = true
			done(a, presence.Findings{})
		}
	}
	r.giveUp = func() { end(unsettled) }
	s.source.Env.After(takes, func() { end(page) })
	return r
}

func (s *scene) page(q query.Query) (a query.Answer) {
	all, limit := slices.Clone(s.held[q.Key]), min(q.Limit, wire.MaxLimit)
	next := query.Cursor{Salt: s.Rand.Uint32(), After: 1}
	if q.From.After > 0 {
		w := &walk{at: &cursor{from: q.From}}
		all = slices.DeleteFunc(all, func(r record.Record) bool { return w.rank(r) <= q.From.After })
		slices.SortFunc(all, w.byRank)
		if len(all) > limit {
			next = query.Cursor{Salt: q.From.Salt, After: w.rank(all[limit-1])}
		}
	}
	switch {
	case len(all) == 0:
		return query.Answer{Err: query.ErrNotFound}
	case len(all) > limit:
		return query.Answer{Records: all[:limit], Next: next}
	}
	return query.Answer{Records: all}
}

// find returns the answer to r, and how long that took.
func (s *scene) find(r Request) (a Answer, took time.Duration) {
	s.t.Helper()
	began, answers := s.Now(), 0
	_, err := s.source.Start(r, nil, func(got Answer) { a, took, answers = got, s.Now().Sub(began), answers+1 })
	check(s.t, err)
	if s.Advance(query.Deadline); answers != 1 {
		s.t.Fatalf("%d answers came by the deadline", answers)
	}
	return a, took
}

// expectOnce follows the cursor to its end, and fails unless so many providers have come, each once.
func (s *scene) expectOnce(providers int, r Request, afterEach func(Answer)) {
	s.t.Helper()
	came := map[provider]bool{}
	for calls := 0; calls == 0 || r.Cursor != ""; calls++ {
		a, _ := s.find(r)
		if len(a.Records) > r.Limit || calls > 2*providers || errors.Is(a.Err, query.ErrNotFound) {
			s.t.Fatalf("call %d has %d records, with a limit of %d (%v)", calls, len(a.Records), r.Limit, a.Err)
		}
		for _, each := range a.Records {
			p := providerOf(each, s.Now())
			if came[p] {
				s.t.Fatalf("with a limit of %d, a provider came twice after %d", r.Limit, len(came))
			}
			came[p] = true
		}
		if a.Err == nil {
			r.Cursor = a.Cursor
		}
		afterEach(a)
	}
	if len(came) != providers {
		s.t.Errorf("with a limit of %d, %d of %d providers came", r.Limit, len(came), providers)
	}
}

// hybrid has 900 owners, of whom 700 name the same address under both keys, and 50 different ones.
func hybrid(t *testing.T) (s *scene, providers int) {
	s = newScene(t)
	s.provide(keyA, 0, 850, 1)
	s.provide(keyB, 850, 900, 1)
	s.provide(keyB, 100, 150, 2)
	s.provide(keyB, 150, 850, 1)
	s.Rand.Shuffle(len(s.held[keyB]), func(i, j int) { s.held[keyB][i], s.held[keyB][j] = s.held[keyB][j], s.held[keyB][i] })
	return s, 950
}

func TestAProviderOfBothKeysComesOnceHoweverManyThereAre(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{7, 20, 21, 100, 1000} {
		s, providers := hybrid(t)
		s.expectOnce(providers, Request{Keys: []record.Key{keyA, keyB}, Limit: limit}, func(a Answer) {
			if check(t, a.Err); a.Cursor != "" && len(a.Records) < limit {
				t.Fatalf("an answer has %d of %d records, and a cursor", len(a.Records), limit)
			}
		})
	}
}

func TestAProviderOfBothKeysComesOnceThoughOneKeyFailsForAWhile(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{20, 1000} {
		s, providers := hybrid(t)
		s.silent[keyB] = true
		failures := 0
		s.expectOnce(providers, Request{Keys: []record.Key{keyA, keyB}, Limit: limit}, func(a Answer) {
			if a.Err != nil {
				s.silent[keyB], failures = false, failures+1
			}
		})
		if failures != 1 {
			t.Errorf("%d calls failed", failures)
		}
	}
}

func TestNothingIsNotFoundOnlyIfEveryKeyHasSettled(t *testing.T) {
	s := newScene(t)
	both := Request{Keys: []record.Key{keyA, keyB}}
	if a, _ := s.find(both); !errors.Is(a.Err, query.ErrNotFound) {
		t.Errorf("two empty keys gave %v", a.Err)
	}
	s.silent[keyB] = true
	if a, _ := s.find(both); !errors.Is(a.Err, query.ErrTimedOut) || a.Reason != lookup.HoldersCatchingUp {
		t.Errorf("an empty key and a silent one gave %v, for the reason %q", a.Err, a.Reason)
	}
}

func TestUnconfirmedRecordsAreJudgedLikeAnyOthers(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 6, 1)
	s.provide(keyB, 4, 8, 1)
	s.silent[keyA], s.silent[keyB] = true, true
	blocked := s.held[keyA][0]
	s.outdated = s.held[keyA][1:2]
	a, _ := s.find(Request{Keys: []record.Key{keyA, keyB}, Blocked: func(k identity.Key) bool { return k == blocked.Owner() }})
	want := slices.Concat(s.held[keyA][2:], s.held[keyB][2:])
	if !errors.Is(a.Err, query.ErrTimedOut) || len(a.Records) > 0 || a.Cursor != "" || !slices.Equal(a.Unconfirmed, want) {
		t.Errorf("%d records and %d unconfirmed ones came, and %d should (%v)", len(a.Records), len(a.Unconfirmed), len(want), a.Err)
	}
	s.Advance(time.Hour)
	if a = a.Revise(s.Returnable); len(a.Unconfirmed) > 0 || !errors.Is(a.Err, query.ErrTimedOut) {
		t.Errorf("%d are left once all have expired (%v)", len(a.Unconfirmed), a.Err)
	}
}

func TestWhatThePeerHoldsItselfIsShownUnlessItsDiskIsTooSlow(t *testing.T) {
	for takes, want := range map[time.Duration]int{Margin / 2: 2, time.Minute: 0} {
		s := newScene(t)
		s.provide(keyB, 0, 3, 1)
		s.silent[keyA], s.outdated = true, s.held[keyB][:1]
		s.source.Held = func(_ query.Query, then func([]record.Record)) {
			s.source.Env.After(takes, func() { then(s.held[keyB]) })
		}
		a, _ := s.find(Request{Keys: []record.Key{keyA}})
		if len(a.Unconfirmed) != want || !errors.Is(a.Err, query.ErrTimedOut) || a.Reason != lookup.HoldersCatchingUp {
			t.Errorf("with a disk that takes %v, %d records came (%v, %v)", takes, len(a.Unconfirmed), a.Err, a.Reason)
		}
	}
}

func TestALaterPageThatIsUnconfirmedIsLeftToTheCursor(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 30, 1)
	s.spoil = func(q query.Query, _ *query.Answer) { s.silent[keyA] = q.From.After > 0 }
	r := Request{Keys: []record.Key{keyA}, Limit: 100}
	first, _ := s.find(r)
	if len(first.Records) != 20 || len(first.Unconfirmed) > 0 || first.Cursor == "" || first.Reason != lookup.HoldersCatchingUp {
		t.Fatalf("got %d records, the cursor %q and the reason %q (%v)", len(first.Records), first.Cursor, first.Reason, first.Err)
	}
	r.Cursor = first.Cursor
	next, _ := s.find(r)
	again := slices.ContainsFunc(next.Unconfirmed, func(r record.Record) bool { return hasOwner(first.Records, r) })
	if !errors.Is(next.Err, query.ErrTimedOut) || len(next.Unconfirmed) == 0 || again {
		t.Errorf("the cursor gave %d unconfirmed records, with repeats: %t (%v)", len(next.Unconfirmed), again, next.Err)
	}
}

func TestACallerWithItsOwnDeadlineGetsWhatIsUnconfirmedInTime(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 3, 1)
	s.silent[keyA] = true
	for _, within := range []time.Duration{200 * time.Millisecond, 7 * time.Second} {
		a, took := s.find(Request{Keys: []record.Key{keyA}, Within: within})
		if len(a.Unconfirmed) != 3 || took >= within || took < within*3/4 {
			t.Errorf("%d records came after %v of %v", len(a.Unconfirmed), took, within)
		}
	}
}

func TestAMomentOfBeingBusyDoesNotCutAnAnswerShort(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 22, 1)
	until := s.Now().Add(3 * time.Second)
	s.spoil = func(q query.Query, page *query.Answer) {
		if q.From.After > 0 && s.Now().Before(until) {
			*page = query.Answer{Err: errBusy}
		}
	}
	if a, took := s.find(Request{Keys: []record.Key{keyA}, Limit: 100}); len(a.Records) != 22 || a.Cursor != "" {
		t.Errorf("it gave up after %v, with %d of 22 records", took, len(a.Records))
	}
}

func TestARecordThatEndsBeforeAPageIsRefilledTakesNoPlace(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 8, 1)
	hidden, gone, late := s.held[keyA][0], s.held[keyA][1], s.held[keyA][2]
	blocked := []record.Record{hidden}
	s.spoil = func(q query.Query, _ *query.Answer) {
		if q.From.After > 0 {
			blocked, s.outdated = append(blocked, late), []record.Record{gone}
		}
	}
	a, _ := s.find(Request{Keys: []record.Key{keyA}, Limit: 4, Blocked: func(k identity.Key) bool {
		return slices.ContainsFunc(blocked, func(r record.Record) bool { return r.Owner() == k })
	}})
	if len(a.Records) != 4 {
		t.Errorf("the page has %d records of 4", len(a.Records))
	}
	if hasOwner(a.Records, hidden) || hasOwner(a.Records, late) || hasOwner(a.Records, gone) {
		t.Error("it has a blocked owner, or the withdrawn record")
	}
}

func TestAnAnswerWhoseRecordsHaveAllEndedOnItsWayIsNoDenial(t *testing.T) {
	s := newScene(t)
	s.provide(keyA, 0, 1, 1)
	a, _ := s.find(Request{Keys: []record.Key{keyA}})
	s.outdated = s.held[keyA]
	if a = a.Revise(s.Returnable); !errors.Is(a.Err, query.ErrTimedOut) || a.Reason != lookup.JustExpired {
		t.Errorf("got %d records and %v", len(a.Records), a.Err)
	}
}

func TestTheCursorOfAHybridFromAnEarlierReleaseLeadsToTheEnd(t *testing.T) {
	s, _ := hybrid(t)
	s.expectOnce(len(s.held[keyB]), Request{Keys: []record.Key{keyA, keyB}, Limit: 100, Cursor: "~..AAAAAAAAAAE"}, func(Answer) {})
}

func FuzzCursor(f *testing.F) {
	f.Add(CursorAt(query.Cursor{After: 1}), false)
	f.Add("~..~AAAAAAAAAAAAAAAB", true)
	f.Fuzz(func(t *testing.T, s string, several bool) {
		keys := 1
		if several {
			keys = 2
		}
		if p, err := parsePosition(s, keys); err == nil {
			_, err = parsePosition(p.String(), keys)
			check(t, err)
		}
	})
}
