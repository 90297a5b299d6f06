package query

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that "not found" and an empty cursor mean that there is no more.

func TestAFastClockDeniesNoRecord(t *testing.T) {
	type clock struct{ ahead, spread time.Duration }
	for c, want := range map[clock]error{{3 * time.Minute, 0}: ErrUnsure, {0, time.Minute}: ErrUnsure, {}: ErrNotFound} {
		s := newScene(24)
		owner := s.Add(2)
		lifetime := owner.Sign(key, 0).Expires().Sub(s.Now())
		records := []record.Record{owner.Sign(key, lifetime+time.Minute)}
		serve(s.nodes, func(q *rpc.Inquiry) { q.Reply(&wire.Answer{Replica: true, Whole: true, Records: records}) })
		s.Finder.Env.SetClockState(env.ClockAgreed)
		s.Finder.Env.SetClockAhead(c.ahead)
		s.Finder.Env.SetClockSpread(c.spread)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, want) {
			t.Errorf("with %+v, the error is %v", c, a.Err)
		}
	}
}

// A peer that has just started knows of no agreed time.
func TestARecordIsNotDeniedWhileItIsLiveByMostHoldersClocks(t *testing.T) {
	for listing, want := range map[int]error{13: ErrUnsure, 12: ErrNotFound} {
		s := newScene(24)
		owner := s.Add(2)
		r := owner.Sign(key, owner.Sign(key, 0).Expires().Sub(s.Now())+time.Minute)
		answer := wire.Answer{Replica: true, Whole: true, Page: []record.Version{r.Version()}, Records: []record.Record{r}}
		serve(s.nodes[:listing], rpctest.Always(&answer))
		if a, _ := s.read(Query{}); !errors.Is(a.Err, want) {
			t.Errorf("where %d holders list it, the error is %v", listing, a.Err)
		}
	}
}

// A record that has run out by the reader's clock cannot be returned. If it is live by everybody else's, the walk
// must not pass for whole.
func TestAWalkIsSpoiltOnlyByAClockThatIsFastBeyondTheSpreadOfOthers(t *testing.T) {
	for spread, want := range map[time.Duration]error{30 * time.Second: nil, time.Second: ErrUnsure} {
		s := newScene(24)
		_, records := s.versions(3 * wire.MaxLimit)
		s.hold(s.nodes, records...)
		ending := s.Add(2).Sign(key, records[0].Expires().Sub(s.Now())+time.Second)
		tamper(s.nodes, func(get *wire.Get, a *wire.Answer) bool {
			if get.Limit > 0 && len(a.Records) > 1 {
				a.Records = []record.Record{ending}
			}
			return true
		})
		s.Finder.Env.SetClockState(env.ClockAgreed)
		s.Finder.Env.SetClockAhead(time.Minute)
		s.Finder.Env.SetClockSpread(spread)
		if all, err := s.walk(0); !errors.Is(err, want) || among(records, all) != len(records) {
			t.Errorf("with clocks %v apart, the walk gave %d owners (%v)", spread, among(records, all), err)
		}
	}
}

// The home answers at once again, but the owner's renewal was held up with everything else a moment ago.
func TestAShortRecordThatIsRenewedIsNotDeniedJustAfterItHasRunOut(t *testing.T) {
	for _, c := range []struct {
		lifetime, ago time.Duration
		renewed       bool
		holders       int
		want          error
	}{
		{30 * time.Second, time.Second, true, 24, ErrUnsure},
		{30 * time.Second, 50 * time.Second, true, 13, ErrUnsure},
		{30 * time.Second, 61 * time.Second, true, 24, ErrNotFound},
		{30 * time.Second, time.Second, false, 24, ErrNotFound},
		{30 * time.Second, time.Second, true, 12, ErrNotFound},
		{5 * time.Second, 11 * time.Second, true, 24, ErrNotFound},
		{time.Hour, time.Second, true, 24, ErrNotFound},
	} {
		s := newScene(24)
		owner, expires := s.Add(2), s.Now().Add(-c.ago)
		issued := expires.Add(-c.lifetime)
		claim := record.Claim{Writer: record.User, Edit: record.Millis(issued), Until: expires}
		if c.renewed {
			claim.Lifetime, claim.Until = c.lifetime, time.Time{}
		}
		r, err := record.Draft{
			Key: key, Owner: owner.Key, Seq: record.SeqAt(issued), Issued: issued, Expires: expires, Keep: expires,
			Claims: []record.Claim{claim},
		}.Sign(owner.Env.Network, owner.Env.Keys)
		if err != nil {
			t.Fatal(err)
		}
		answer := wire.Answer{Replica: true, Whole: true, Others: []record.Version{r.Version()}, Records: []record.Record{r}}
		serve(s.nodes[:c.holders], rpctest.Always(&answer))
		if a, _ := s.read(Query{}); !errors.Is(a.Err, c.want) || len(a.Unconfirmed) > 0 {
			t.Errorf("%+v: %d records came (%v)", c, len(a.Unconfirmed), a.Err)
		}
	}
}

func TestANewCrowdDoesNotSpeakForTheSilentElders(t *testing.T) {
	t.Parallel()
	for answering, want := range map[int]error{10: ErrUnsure, 11: ErrNotFound} {
		s := withHomeOf(24)
		s.hold(s.nodes)
		serve(s.nodes[answering:24], rpctest.Silent)
		s.surround()
		if a, _ := s.read(Query{}); !errors.Is(a.Err, want) {
			t.Errorf("with %d elders of 24, the error is %v", answering, a.Err)
		}
	}
}

func TestAFirstPageInAnOldCrowdIsWholeOnlyIfItsSaltedHomesAreSure(t *testing.T) {
	t.Parallel()
	for _, unsure := range []bool{false, true} {
		s := newScene(denseSceneSize)
		_, records := s.versions(3)
		s.hold(s.nodes, records...)
		tamper(s.nodes, func(_ *wire.Get, a *wire.Answer) bool {
			a.Unsure = unsure
			return true
		})
		s.listSinceLong(s.surround())
		if a, _ := s.read(Query{}); len(a.Records) != len(records) || a.Unsure != unsure {
			t.Errorf("where unsure is %t, %d records came with the cursor %v (%v)", unsure, len(a.Records), a.Next, a.Err)
		}
	}
}

func TestAWalkDoesNotEndWithoutARecordThatMostHoldersListAsLive(t *testing.T) {
	for listing, want := range map[int]error{24: ErrUnsure, 12: ErrNotFound} {
		s := newScene(24)
		owner := s.Add(2)
		r := owner.Sign(key, owner.Sign(key, 0).Expires().Sub(s.Now())+time.Minute)
		answer := wire.Answer{Replica: true, Whole: true, Page: []record.Version{r.Version()}, Records: []record.Record{r}}
		serve(s.nodes[:listing], rpctest.Always(&answer))
		if a, _ := s.read(Query{From: Cursor{Salt: 1, After: 1}}); !errors.Is(a.Err, want) {
			t.Errorf("where %d holders list it, the error is %v", listing, a.Err)
		}
	}
}

// By the holders' clocks it may have minutes left, and its owner may be about to renew it.
func TestARecordThatRunsOutDuringALookupIsNotDenied(t *testing.T) {
	for name, delay := range map[string]func(*scene){
		"while a holder is waited for": func(s *scene) { serve(s.nodes[:1], rpctest.Silent) },
		"while its mark is written": func(s *scene) {
			s.stalled = true
			s.After(time.Second, func() { s.stalled = false })
		},
	} {
		s := newScene(24)
		owner := s.Add(2)
		r := owner.Sign(key, owner.Sign(key, 0).Expires().Sub(s.Now())-patience*2/3)
		answer := wire.Answer{Replica: true, Whole: true, Page: []record.Version{r.Version()}, Records: []record.Record{r}}
		serve(s.nodes, rpctest.Always(&answer))
		delay(s)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrUnsure) {
			t.Errorf("%s, %d records came, and the error is %v", name, len(a.Records), a.Err)
		}
	}
}

func TestALaterPageOmitsNoRecordThatIsLiveByTheAgreedTime(t *testing.T) {
	s := newScene(24)
	owner := s.Add(2)
	r := owner.Sign(key, owner.Sign(key, 0).Expires().Sub(s.Now())+time.Second)
	answer := wire.Answer{Replica: true, Whole: true, Page: []record.Version{r.Version()}, Records: []record.Record{r}}
	serve(s.nodes[:12], rpctest.Always(&answer))
	s.Finder.Env.SetClockState(env.ClockAgreed)
	s.Finder.Env.SetClockAhead(time.Minute)
	a, _ := s.read(Query{From: Cursor{Salt: 1, After: 1}})
	if !errors.Is(a.Err, ErrUnsure) {
		t.Errorf("the walk ended without the record (%v)", a.Err)
	}
}
