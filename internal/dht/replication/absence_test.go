package replication

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// vouches reports whether h would let a reader conclude that a point has nothing more.
func (h holder) vouches(point keyspace.Point) bool {
	return h.Duty(point) == storage.Replica && !h.needs(point)
}

// The holder gives a record to one member, with whom another has already compared, and then loses its disk.
func TestARecordThatMovesBetweenTwoComparisonsIsNotMissed(t *testing.T) {
	t.Parallel()
	s := newScene(3)
	other := s.Add(1).Sign(keyOf(0), time.Minute)
	members := s.startAll(s.nodes[:2])
	for i, h := range members {
		h.give(other)
		members[i] = s.restart(t, h)
	}
	h, between := members[0], members[1]
	s.Advance(time.Minute)
	if !h.CaughtUp() || h.vouches(s.point) {
		t.Fatal("the member must serve, and await the holder")
	}
	between.give(s.record)
	s.nodes[2].Serve = rpctest.Always(&wire.Compared{
		Rootless: true, Unsettled: true, Forgot: true, Radius: keyspace.Everywhere,
		Parts: []wire.Part{{Last: wire.Everything.Last}},
	})
	h.sources.askNow(s.nodes[2].Position)
	if s.Until(time.Minute, func() bool { return h.vouches(s.point) }); !h.has(s.record) || !h.vouches(s.point) {
		t.Errorf("it has the record: %t, and vouches for its key: %t", h.has(s.record), h.vouches(s.point))
	}
}

func TestLiarsFromAfarDoNotOutvoteAHolderByClaimingAWideRadius(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	s.nodes[1].Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	for _, liar := range s.nodes[60:] {
		liar.Serve = func(q *rpc.Inquiry) {
			parts := []wire.Part{{Last: wire.Everything.Last}}
			q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: parts})
		}
	}
	home := s.startAll(append(s.nodes[2:60:60], s.nodes[0]))
	s.Advance(3 * time.Minute)
	if got := home[len(home)-1].inDoubt(s.point); got.caughtUp < 8 || got.judge() < mayBeOld {
		t.Errorf("the liars must be heard, and must end no doubt: %+v", got)
	}
}

func TestAStoreWithoutNotesOfTheClockWasCompleteWhenItWasLastSentARecord(t *testing.T) {
	t.Parallel()
	s := newScene(2)
	h := s.settle(s.nodes[:1])[0]
	s.Advance(time.Minute)
	h.give(s.record)
	sent := s.Now()
	s.Advance(time.Hour)
	h = s.restart(t, h)
	h.env.RestoreUptime("")
	if h.Restore(nil); !h.absence.since.Equal(sent) {
		t.Errorf("it was complete until %v, want %v", h.absence.since, sent)
	}
}

func TestAnEarlierReleasesStoreWasCompleteWhenItLastHeardAPeerUnlessItShowsADoubt(t *testing.T) {
	t.Parallel()
	s := newScene(2)
	h := s.settle(s.nodes[:1])[0]
	h.give(s.record)
	h.env.NoteClock()
	heard := s.Now()
	s.Advance(time.Minute)
	millis := func(d time.Duration) string { return strconv.FormatInt(heard.Add(d).UnixMilli(), 10) }
	for name, c := range map[string]struct {
		saved            map[string]string
		complete, served bool
	}{
		"in step":          {map[string]string{}, true, true},
		"new long ago":     {map[string]string{"new-until": millis(-time.Hour)}, true, true},
		"still new":        {map[string]string{"new-until": millis(time.Minute)}, false, true},
		"with debts":       {map[string]string{"debts": `{"sources":[{"position":7,"corrections":{"9":"2027-01-01T00:00:00Z"}}]}`}, false, true},
		"rootless":         {map[string]string{"standing": "rootless"}, false, true},
		"never caught up":  {map[string]string{"standing": "behind"}, false, false},
		"already migrated": {map[string]string{"absence": "{}"}, false, false},
	} {
		h = s.resume(t, h, c.saved)
		for range 2 {
			if a := h.absence; a.since.Equal(heard) != c.complete || a.served.Equal(heard) != c.served {
				t.Errorf("%s: it was complete until %v, and served until %v", name, a.since, a.served)
			}
			if debtor := h.sources.find(7); (debtor != nil && len(debtor.edits) == 1) != (name == "with debts") {
				t.Errorf("%s: it awaits %+v", name, debtor)
			}
			h = s.resume(t, h, h.entries())
		}
	}
}

// Under churn a member of a large network has seen as many lapse within a day.
func TestAMemberThatRemembersAllItCanStillNotesWhoLapses(t *testing.T) {
	t.Parallel()
	s := newScene(4)
	h := s.settle(s.nodes[:1])[0]
	for i := range maxSources {
		h.lapsed = append(h.lapsed, lapse{Position: keyspace.Point(i), Noticed: h.env.Now()})
	}
	for range 3 {
		_, _ = h.members.Admit(membershiptest.Announce(s.nodes[0])) // It stays listed itself.
		s.Advance(membership.Lifetime / 2)
	}
	if !h.hasLapsed(s.nodes[1].Position) || len(h.lapsed) > maxSources {
		t.Errorf("it remembers %d members, and the latest: %t", len(h.lapsed), h.hasLapsed(s.nodes[1].Position))
	}
}
