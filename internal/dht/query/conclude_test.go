package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// restart gives the reader new marks, with what the old ones had on disk.
func (s *scene) restart() {
	saved := s.Marks.Entries()
	s.Marks = marks.New(s.Finder.Env, s.journal)
	for _, e := range saved {
		s.Marks.Restore(e)
	}
}

func TestAReaderThatHasSeenADeadVersionNeverGoesBackToTheOneBefore(t *testing.T) {
	for name, expires := range map[string]time.Duration{"withdrawal": -time.Minute, "expired update": -time.Second} {
		for _, holders := range []int{1, 24} {
			s := newScene(24)
			owner := s.Add(3)
			s.hold(s.nodes[:holders], s.sign(owner, -time.Minute, expires))
			if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrNotFound) {
				t.Fatalf("%d records came (%v)", len(a.Records), a.Err)
			}
			s.restart()
			s.hold(s.nodes, s.sign(owner, -time.Hour, time.Hour))
			if a, _ := s.read(Query{}); len(a.Records) > 0 {
				t.Errorf("after %d holders had shown the %s, the version before it came", holders, name)
			}
		}
	}
}

func TestLiarsWithdrawalsTakeFewMarksAndCrowdOutNoRealOne(t *testing.T) {
	s := newScene(24)
	old, withdrawal := s.withdrawn()
	s.hold(s.nodes, withdrawal)
	serve(s.nodes[:11], func(q *rpc.Inquiry) {
		a := &wire.Answer{Replica: true, Whole: true}
		for _, owner := range s.Scatter(7, rpctest.Anywhere) {
			a.Records = append(a.Records, s.sign(owner, 0, 0))
		}
		q.Reply(a)
	})
	s.read(Query{})
	if n := len(s.Marks.Entries()); n > 2*wire.MaxLimit || len(s.Marks.Returnable([]record.Record{old})) > 0 {
		t.Errorf("there are %d marks, and the withdrawn record may be returned: %t", n, len(s.Marks.Returnable([]record.Record{old})) > 0)
	}
}

// A reader of a popular key verifies far more owners than it returns, the more so if it goes from one group of caches to another.
func TestLiveOwnersCrowdOutNoWithdrawalThatFewHaveShown(t *testing.T) {
	s := newScene(24)
	old, withdrawal := s.withdrawn()
	for i := 2; i < len(s.nodes); i += 2 {
		a := &wire.Answer{Replica: true, Whole: true}
		for _, owner := range s.Scatter(5, rpctest.Anywhere) {
			r := s.sign(owner, 0, time.Hour)
			a.Records, a.Page = append(a.Records, r), append(a.Page, r.Version())
		}
		serve(s.nodes[i:i+2], rpctest.Always(a))
	}
	s.hold(s.nodes[:1], withdrawal)
	if a, _ := s.read(Query{}); !slices.Contains(a.Dead, withdrawal) {
		t.Fatalf("it has not seen the withdrawal (%v)", a.Err)
	}
	if len(s.Marks.Returnable([]record.Record{old})) > 0 {
		t.Error("the withdrawn record may be returned")
	}
}

func TestALookupThatOverlapsAnUpdateAndASecondLookupKeepsTheOwner(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(2)
	s.hold(s.nodes, older...)
	serve(s.nodes[:1], rpctest.Silent)
	s.After(2*rpctest.RoundTrip, func() {
		s.hold(s.nodes[1:], newer[0], older[1])
		s.Read(new(rpc.Job), Query{Key: key, Early: true}, func([]record.Record) {}, func(Answer) {})
	})
	if a, _ := s.read(Query{}); len(a.Records) != 2 {
		t.Errorf("%d of 2 owners came (%v)", len(a.Records), a.Err)
	}
}

func TestAVersionThatWasNeverSavedDoesNotHideItsOwner(t *testing.T) {
	for _, others := range []string{"answer", "are cut off"} {
		s := newScene(24)
		saved, unsaved := s.versions(1)
		if s.hold(s.nodes, saved...); others != "answer" {
			serve(s.nodes, rpctest.Silent)
		}
		s.hold(s.nodes[:1], unsaved...)
		s.read(Query{})
		s.Advance(time.Minute)
		s.restart()
		s.hold(s.nodes, saved...)
		if a, _ := s.read(Query{}); !slices.Equal(a.Records, unsaved) {
			t.Errorf("when the others %s, %d records came (%v)", others, len(a.Records), a.Err)
		}
	}
}

func TestAFewStaleHoldersDoNotMakeAPageWithoutAnOwnerThatWasSeen(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(2)
	s.hold(s.nodes, newer[0], older[1])
	s.read(Query{})
	s.Advance(time.Minute)
	s.holdBehind(s.nodes)
	s.hold(s.nodes[:6], older...)
	if got, err := s.walk(0); !errors.Is(err, ErrTimedOut) || among(got, older[1:]) != len(got) || len(got) == 0 {
		t.Errorf("%d records came, of 2 owners (%v)", len(got), err)
	}
}

func TestAWithdrawalThatOnlyTheReaderHasSeenKeepsItFromNoOtherOwner(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(3)
	old, withdrawal := s.withdrawn()
	s.hold(s.nodes, append(slices.Clone(real), old)...)
	s.hold(s.nodes[23:], withdrawal)
	s.read(Query{})
	s.Advance(time.Minute)
	s.holdBehind(s.nodes[9:])
	if a, _ := s.read(Query{}); len(a.Records) != len(real) || among(a.Records, real) != len(real) || a.Next.After != 0 {
		t.Errorf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}

func TestACongestedReaderAsksAnUnsureHomeOnlyOnce(t *testing.T) {
	s := newScene(24)
	serve(s.nodes, rpctest.Always(&wire.Answer{Replica: true, Whole: true, Unsure: true}))
	if a, took := s.read(Query{}); !errors.Is(a.Err, ErrUnsure) || took < 2*againGap {
		t.Fatalf("an idle reader has given up after %v (%v)", took, a.Err)
	}
	gone := s.Add(5)
	gone.Serve = rpctest.Silent
	for range 10_000 {
		s.Finder.Endpoint.Call(&rpc.Job{Purpose: wire.ForRepair}, gone.Contact, &wire.Ping{}, time.Second, func(*wire.Packet) {})
	}
	if a, took := s.read(Query{}); !errors.Is(a.Err, ErrUnsure) || took >= againGap {
		t.Errorf("it has given up after %v (%v)", took, a.Err)
	}
}

func TestAWalkThatHasPassedUnheardOwnersDoesNotEndAsIfItWereWhole(t *testing.T) {
	s := newScene(24)
	_, records := s.versions(90)
	serve(s.nodes, rpctest.Silent)
	s.hold(s.nodes[:3], records[:50]...)
	for i := range rpc.History {
		s.Finder.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%8 == 0)
	}
	s.Finder.Endpoint.Gauge.Assume()
	if got, err := s.walk(0); among(records[:50], got) != 50 || !errors.Is(err, ErrUnsure) {
		t.Errorf("the survivors' walk had %d of their 50 records (%v)", among(records[:50], got), err)
	}
	a, _ := s.read(Query{})
	a, _ = s.read(Query{From: a.Next})
	s.hold(s.nodes, records...)
	for a.Next.After != 0 {
		a, _ = s.read(Query{From: a.Next})
	}
	if !errors.Is(a.Err, ErrUnsure) {
		t.Errorf("the walk that began in the outage ended with %v", a.Err)
	}
}
