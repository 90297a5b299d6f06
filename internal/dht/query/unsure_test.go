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
	for ahead, want := range map[time.Duration]error{3 * time.Minute: ErrUnsure, 0: ErrNotFound} {
		s := newScene(24)
		owner := s.Add(2)
		lifetime := owner.Sign(key, 0).Expires().Sub(s.Now())
		records := []record.Record{owner.Sign(key, lifetime+time.Minute)}
		serve(s.nodes, func(q *rpc.Inquiry) { q.Reply(&wire.Answer{Replica: true, Whole: true, Records: records}) })
		s.Finder.Env.SetClockState(env.ClockAgreed)
		s.Finder.Env.SetClockAhead(ahead)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, want) {
			t.Errorf("with a clock that is %v ahead, the error is %v", ahead, a.Err)
		}
	}
}

// Where clocks differ by minutes, so does what each peer takes for the agreed time.
func TestARecordIsNotDeniedWhileItIsLiveByMoreHoldersClocksThanLiarsExplain(t *testing.T) {
	for listing, want := range map[int]error{10: ErrUnsure, 9: ErrNotFound} {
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
