package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// An overload is a scene whose Sybils stay prompt while the honest peers become late. The reader's polls are all from before.
type overload struct {
	*scene
	honestMembers, honestListers, honestSpares []*rpctest.Node
}

// newOverload makes Sybils of so many members of the home and of the first listers, and of three in ten of the others.
// They name only each other.
func newOverload(members, listers int) overload {
	s := newScene()
	for i := range rpc.History {
		s.us.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%7 != 0)
	}
	s.us.Endpoint.Gauge.Assume()
	serve(slices.Concat(s.listers[:listers], s.spares[:18]), func(q *rpc.Inquiry) {
		find, ok := q.Body.(*wire.Find)
		if ok && find.Ring == 0 {
			s.naming(s.members[:members])(q)
		} else {
			s.naming(s.beyond[:7])(q)
		}
	})
	return overload{s, slices.Concat(s.members[members:], s.beyond[7:]), s.listers[listers:], s.spares[18:]}
}

func (o overload) honest() []*rpctest.Node {
	return slices.Concat(o.honestMembers, o.honestListers, o.honestSpares)
}

func delay(nodes []*rpctest.Node, by time.Duration) {
	for _, node := range nodes {
		node.Lag = by
	}
}

// expectNoWrongAnswer makes a lookup in which the Sybils show an old version.
func (o overload) expectNoWrongAnswer(t *testing.T) result {
	t.Helper()
	r := o.look()
	if r.settled && r.heard(o.honestMembers) == 0 {
		t.Errorf("it settled after %v on Sybils alone", r.took)
	}
	return r
}

func TestALookupDoesNotSettleOnPromptSybilsWhenHonestPeersAreSuddenlyLate(t *testing.T) {
	for lag := 500 * time.Millisecond; lag <= 9*time.Second; lag += 500 * time.Millisecond {
		t.Run(lag.String(), func(t *testing.T) {
			for _, members := range []int{3, 7, 11} {
				for _, own := range []bool{false, true} {
					o := newOverload(members, 6)
					o.own = own
					delay(o.honest(), lag)
					r := o.expectNoWrongAnswer(t)
					if !r.settled && lag <= 2*time.Second {
						t.Errorf("with %d Sybils and own list %v, it timed out", members, own)
					}
				}
			}
		})
	}
}

func TestListersWhoAnsweredBeforeAStallDoNotVouchForTheSilenceAfterIt(t *testing.T) {
	o := newOverload(7, 6)
	delay(slices.Concat(o.honestMembers, o.honestSpares), 5*time.Second)
	o.expectNoWrongAnswer(t)
}

func TestAQuorumOfSybilsDoesNotSettleALookupInWhichMostAreSilent(t *testing.T) {
	o := newOverload(Quorum, 8)
	delay(o.honest(), 2*time.Second)
	o.expectNoWrongAnswer(t)

	o = newOverload(Quorum, 0)
	o.own = true
	more := o.Scatter(6, home)
	serve(more, rpctest.Always(&wire.Answer{Replica: true}))
	o.members, o.honestMembers = append(o.members, more...), append(o.honestMembers, more...)
	delay(o.honest(), 2*time.Second)
	o.expectNoWrongAnswer(t)
}
