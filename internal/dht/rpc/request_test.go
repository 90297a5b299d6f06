package rpc_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const patience = 500 * time.Millisecond

// answering adds a node that answers everything after a lag.
func answering(net *rpctest.Network, lag time.Duration) *rpctest.Node {
	node := net.Scatter(1, rpctest.Anywhere)[0]
	node.Serve, node.Lag = rpctest.Always(&wire.Pong{}), lag
	return node
}

func TestACallEndsOnceWithItsReplyOrWithout(t *testing.T) {
	for lag, want := range map[time.Duration]bool{0: true, patience: false} {
		net := rpctest.New(1)
		us, missed := answering(net, 0), 0
		us.Missed = func(wire.Contact) { missed++ }
		var got []bool
		us.Endpoint.Call(new(rpc.Job), answering(net, lag).Contact, &wire.Ping{}, patience, func(reply *wire.Packet) { got = append(got, reply != nil) })
		if net.Advance(time.Minute); !slices.Equal(got, []bool{want}) || (missed == 0) != want {
			t.Errorf("with a lag of %v the call ended with %v, and %d were missed", lag, got, missed)
		}
	}
}

func TestOnlyTheFirstReplyToARequestIsHeard(t *testing.T) {
	net := rpctest.New(1)
	us, them, heard := answering(net, 0), answering(net, 0), 0
	us.Replied = func(wire.Contact, *wire.Packet) { heard++ }
	them.Serve = func(q *rpc.Inquiry) {
		q.Reply(&wire.Pong{})
		q.Reply(&wire.Pong{})
	}
	us.Ask(them, &wire.Ping{})
	if net.Advance(time.Second); heard != 1 {
		t.Errorf("%d replies were heard", heard)
	}
}

func TestAPeerIsHeardOnlyUnderTheIDThatWasAsked(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Contact)
		heard  bool
	}{
		"another key":         {func(c *wire.Contact) { c.Key[0]++ }, false},
		"another position":    {func(c *wire.Contact) { c.Position++ }, false},
		"an unknown position": {func(c *wire.Contact) { c.Position = 0 }, true},
	} {
		net := rpctest.New(1)
		us, them := answering(net, 0), answering(net, 0)
		if c.change(&them.Contact); (us.Ask(them, &wire.Ping{}) != nil) != c.heard {
			t.Errorf("asked under %s, heard is %t", name, !c.heard)
		}
	}
}

func TestARequestFromAWrongClockIsRefusedUnserved(t *testing.T) {
	net := rpctest.New(1)
	us, them := answering(net, 0), answering(net, 0)
	them.Env.Clock = timer.NewClock(net.Now().Add(network.Skew + time.Second))
	if refusal, ok := us.Ask(them, &wire.Ping{}).(*wire.Refusal); !ok || refusal.Reason != wire.BadClock || them.Asked > 0 {
		t.Errorf("the reply is %v, and %d requests were served", refusal, them.Asked)
	}
}

func TestAPeerAsksItselfWithoutTheNetworkAndNeverAtOnce(t *testing.T) {
	net := rpctest.New(1)
	us, heard := answering(net, 0), false
	us.Sent = func(netip.AddrPort) { t.Error("a datagram was sent") }
	us.Endpoint.Call(new(rpc.Job), us.Contact, &wire.Ping{}, patience, func(reply *wire.Packet) { heard = reply != nil })
	if heard {
		t.Error("the caller was called back before Call had returned")
	}
	if net.Advance(0); !heard {
		t.Error("there was no reply")
	}
}

// fanOut asks nodes, and returns the Fanout and a list that grows by whether each reply was timely.
func fanOut(us *rpctest.Node, changed func(), nodes ...*rpctest.Node) (*rpc.Fanout, *[]bool) {
	f, replies := us.Endpoint.Fanout(new(rpc.Job), changed), new([]bool)
	for _, node := range nodes {
		f.Ask(node.Contact, &wire.Ping{}, patience, func(_ *wire.Packet, timely bool) { *replies = append(*replies, timely) })
	}
	return f, replies
}

func TestQuickRepliesDoNotShortenTheWaitForTheRest(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{0: rpctest.RoundTrip, patience / 2: patience/2 + rpctest.RoundTrip, time.Hour: patience} {
		net := rpctest.New(1)
		nodes := []*rpctest.Node{answering(net, lag)}
		for range 20 {
			nodes = append(nodes, answering(net, 0))
		}
		var f *rpc.Fanout
		told := false
		f, _ = fanOut(answering(net, 0), func() { told = !f.Waiting() }, nodes...)
		if took := net.Until(time.Minute, func() bool { return told }); took != want {
			t.Errorf("with one peer %v behind, the wait was %v", lag, took)
		}
	}
}

func TestALateReplyIsHeardAsLateUntilTheFanoutIsClosed(t *testing.T) {
	net := rpctest.New(1)
	us, slow, slower, gone := answering(net, 0), answering(net, patience), answering(net, 3*patience), answering(net, time.Hour)
	var missed []wire.Contact
	us.Missed = func(c wire.Contact) { missed = append(missed, c) }
	f, replies := fanOut(us, func() {}, answering(net, 0), slow, slower, gone)
	net.Advance(2 * patience)
	f.Close()
	if net.Advance(time.Minute); !slices.Equal(*replies, []bool{true, false}) {
		t.Errorf("the replies were timely: %v", *replies)
	}
	if !slices.Equal(missed, []wire.Contact{gone.Contact}) {
		t.Errorf("%d peers were taken for silent, and only one is", len(missed))
	}
}

// congested returns a node with the least upload cap and a long queue of requests, and a node without a cap.
func congested(net *rpctest.Network, purpose wire.Purpose) (us, them *rpctest.Node, backlog *rpc.Job) {
	them, net.UploadCap = answering(net, 0), rpc.MinCap
	us, backlog = answering(net, 0), &rpc.Job{Purpose: purpose}
	for range 3000 {
		// A Sync is padded, and shares no datagram.
		us.Endpoint.Call(backlog, them.Contact, &wire.Sync{}, patience, func(*wire.Packet) {})
	}
	return us, them, backlog
}

func TestOurOwnQueueKeepsToTheCapAndNeverCountsAgainstAPeer(t *testing.T) {
	net := rpctest.New(1)
	us, them, _ := congested(net, wire.ForRepair)
	us.Missed = func(wire.Contact) { t.Fatal("a peer that answers at once was taken for silent") }
	net.Advance(rpc.CapSpan)
	if sent := us.Endpoint.Counters.Sent[wire.ForRepair].Bytes; sent > 30*rpc.MinCap || sent < 27*rpc.MinCap || !us.Endpoint.Congested() {
		t.Errorf("%d bytes were sent in %v", sent, rpc.CapSpan)
	}
	if net.Advance(2 * rpc.CapSpan); them.Asked != 3000 || us.Endpoint.Congested() {
		t.Errorf("%d requests arrived", them.Asked)
	}
}

func TestRequestsLeaveInOrderOfPurposeAndThenOfArrival(t *testing.T) {
	net := rpctest.New(1)
	us, other, _ := congested(net, wire.ForRepair)
	for !us.Endpoint.Queued() { // Repair leaves room, which must be used up for the others to queue at all.
		us.Endpoint.Call(new(rpc.Job), other.Contact, &wire.Find{}, patience, func(*wire.Packet) {})
	}
	var order []int
	them := answering(net, 0)
	them.Serve = func(q *rpc.Inquiry) { order = append(order, q.Body.(*wire.Find).Ring) }
	for i, purpose := range []wire.Purpose{wire.ForRepair, wire.ForTable, wire.ForLookup, wire.ForPublish, wire.ForLookup} {
		us.Endpoint.Call(&rpc.Job{Purpose: purpose}, them.Contact, &wire.Find{Ring: i}, patience, func(*wire.Packet) {})
	}
	if net.Advance(time.Second); !slices.Equal(order, []int{2, 4, 3, 1}) {
		t.Errorf("in the first second, these left: %v", order)
	}
}

func TestAJobThatIsOverSendsNothingMoreAndIsNeverBegun(t *testing.T) {
	net := rpctest.New(1)
	us, them, backlog := congested(net, wire.ForTable)
	dropped, begun := new(rpc.Job), false
	us.Endpoint.Admit(dropped, func() { t.Error("a job that is over was begun") })
	us.Endpoint.Admit(new(rpc.Job), func() { begun = true })
	if net.Advance(time.Second); begun {
		t.Error("a job was begun while requests were waiting")
	}
	backlog.Over, dropped.Over = true, true
	net.Advance(rpctest.RoundTrip)
	before := them.Asked
	if net.Advance(time.Minute); them.Asked != before || !begun {
		t.Errorf("%d more requests were sent, and begun is %t", them.Asked-before, begun)
	}
}

func TestStrangersAreAnsweredHoweverMuchThePeerHasToSend(t *testing.T) {
	for _, purpose := range []wire.Purpose{wire.ForLookup, wire.ForRepair} {
		net := rpctest.New(1)
		us, them, _ := congested(net, purpose)
		net.Advance(5 * time.Second)
		if reply, ok := them.Ask(us, &wire.Ping{}).(*wire.Pong); !ok {
			t.Errorf("behind a queue for %v the reply is %v", purpose, reply)
		}
	}
}
