package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// divided is the Link of a peer that lacks the IP version of some share of the members.
type divided struct {
	newcomer
	share float64
}

func (d *divided) OutOfReach() float64 { return d.share }

// lookThroughBusyBridge makes a lookup in a divided home, whose only bridge turns every request away for a while.
func lookThroughBusyBridge(shareBeyond float64, busyFor time.Duration) result {
	return withBusyBridge(shareBeyond, busyFor).look()
}

func withBusyBridge(shareBeyond float64, busyFor time.Duration) *scene {
	s := newScene()
	s.link = &divided{share: shareBeyond}
	s.across, s.bridges = []keyspace.Point{point ^ 1, point ^ 2}, s.Scatter(1, rpctest.Anywhere)
	free := s.Now().Add(busyFor)
	serve(s.bridges, func(q *rpc.Inquiry) {
		if s.Now().Before(free) {
			q.Refuse(wire.Busy)
		} else {
			q.Reply(&wire.Answer{})
		}
	})
	return s
}

// Two histories look alike here. Either that third of the members are Sybils who announce addresses of the other IP
// version, and the bridge is theirs. Or they are honest, hold a record that our side lacks, and their only bridge is
// overloaded. To wait would let Sybils make every lookup of an absent key time out in any network of one IP version.
// So it is the writer who must not call a record saved that only the lesser side has.
func TestSybilsWhoPoseAsAnotherIPVersionDoNotMakeLookupsFail(t *testing.T) {
	if r := lookThroughBusyBridge(1.0/3, time.Hour); !r.settled || !r.Whole() || r.took > patience {
		t.Error("the lookup does not go by the honest home")
	}
}

// Half of the members are more than Sybils can be.
func TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy(t *testing.T) {
	if r := lookThroughBusyBridge(0.5, time.Second); !r.settled || !r.Whole() || r.fetched == 0 {
		t.Errorf("past a short overload, settled is %t and unsure %t, with %d answers", r.settled, !r.Whole(), r.fetched)
	}
	if r := lookThroughBusyBridge(0.5, time.Hour); r.settled || r.Whole() || r.took > 5*time.Second {
		t.Errorf("past a long overload, settled is %t and unsure %t after %v", r.settled, !r.Whole(), r.took)
	} else if len(r.Replicas()) < Quorum {
		t.Errorf("only %d replicas of the reader's own side have shown their records", len(r.Replicas()))
	}
}

// A reader already waits for longer than this for a bridge that is silent, so to ask again would give Sybils nothing.
func TestWhatIsSavedInTheLesserIPVersionIsNotDeniedIfItsBridgeIsBusyForAMoment(t *testing.T) {
	r := lookThroughBusyBridge(1.0/3, patience/3)
	if !r.settled || r.fetched == 0 {
		t.Errorf("past a short overload, settled is %t, with %d answers from the other side", r.settled, r.fetched)
	}
}

func TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWithoutABridgeThatAnswers(t *testing.T) {
	for bridges := range 3 {
		s := newScene()
		s.link = &divided{share: 0.5}
		s.across, s.bridges = []keyspace.Point{point ^ 1, point ^ 2}, s.Scatter(bridges, rpctest.Anywhere)
		serve(s.bridges, rpctest.Silent)
		if r := s.look(); !r.settled || r.Whole() || r.took > 5*time.Second {
			t.Errorf("with %d silent bridges, settled is %t and whole %t after %v", bridges, r.settled, r.Whole(), r.took)
		}
	}
}

// A bridge that says "busy" is not silent, so it never lapses.
func TestOneBusyBridgeKeepsNoRecordUnconfirmedForGood(t *testing.T) {
	s := withBusyBridge(0.5, 2*time.Hour)
	for began := s.Now(); s.Now().Sub(began) < time.Hour; s.Advance(5 * time.Minute) {
		waited := s.Now().Sub(began)
		if r := s.look(); r.settled != (waited > membership.Lifetime) || r.Whole() {
			t.Errorf("after %v, settled is %t and whole %t", waited, r.settled, r.Whole())
		}
	}
}
