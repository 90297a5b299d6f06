package rpc_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// An acquaintance is an asker, and a holder whose pass it has.
type acquaintance struct {
	*rpctest.Network
	us, them *rpctest.Node
	// room is what the holder had for its last answer.
	room int
}

var wholePage = &wire.Get{Padded: true}

func acquaint() *acquaintance {
	net := rpctest.New(1)
	a := &acquaintance{Network: net, us: answering(net, 0), them: answering(net, 0)}
	a.them.Serve = func(q *rpc.Inquiry) {
		a.room = q.Room
		q.Reply(&wire.Answer{})
	}
	for range 4 {
		a.ask()
	}
	return a
}

// ask returns the bytes that it took to get an answer, and the time.
func (a *acquaintance) ask() (sent uint64, took time.Duration) {
	sent, began := a.us.Endpoint.Counters.Sent[wire.ForLookup].Bytes, a.Now()
	a.room = 0
	a.us.Ask(a.them, wholePage)
	return a.us.Endpoint.Counters.Sent[wire.ForLookup].Bytes - sent, a.Since(began)
}

const paddedBytes, unpaddedBytes = 439, 147

var elsewhere = netip.MustParseAddrPort("99.0.0.1:7500")

func TestAPassTakesThePlaceOfPadding(t *testing.T) {
	a := acquaint()
	if sent, _ := a.ask(); sent != unpaddedBytes || a.room != wire.Room(wire.MaxDatagram, a.us.Addr) {
		t.Errorf("%d bytes bought room for %d", sent, a.room)
	}
}

func TestAPassFromAnotherAddressBuysNothingAndTheRequestIsRepeated(t *testing.T) {
	a := acquaint()
	a.us.Move(elsewhere)
	before := a.them.Asked
	sent, took := a.ask()
	if served := a.them.Asked - before; served != 1 || sent != unpaddedBytes+paddedBytes || took != 2*rpctest.RoundTrip {
		t.Errorf("it was served %d times, for %d bytes and after %v", served, sent, took)
	}
	if sent, took = a.ask(); sent != paddedBytes || took != rpctest.RoundTrip {
		t.Errorf("the next took %d bytes and %v", sent, took)
	}
}

func TestAPeerThatMovedWhileItHeardNothingLosesNoRoundTrip(t *testing.T) {
	a := acquaint()
	a.Advance(time.Minute)
	a.us.Move(elsewhere)
	if _, took := a.ask(); took != rpctest.RoundTrip {
		t.Errorf("it took %v", took)
	}
}

func TestPassesFromBeforeAMoveAreNotReliedOnAfterIt(t *testing.T) {
	a := acquaint()
	a.us.Move(elsewhere)
	for other, i := answering(a.Network, 0), 0; i < 20; i++ {
		a.us.Ask(other, &wire.Ping{})
	}
	if _, took := a.ask(); took != rpctest.RoundTrip {
		t.Errorf("it took %v", took)
	}
}

func TestALiarGainsOneRequestAndNoTimeByRefusingAPass(t *testing.T) {
	a := acquaint()
	before := a.them.Asked
	a.them.Serve = rpctest.Always(&wire.Refusal{Reason: wire.NoPass})
	refusal, _ := a.us.Ask(a.them, wholePage).(*wire.Refusal)
	if refusal == nil || refusal.Reason != wire.Busy || a.them.Asked-before != 2 {
		t.Errorf("after %d requests the asker was told %v", a.them.Asked-before, refusal)
	}

	a = acquaint()
	a.them.Serve, a.them.Lag = rpctest.Always(&wire.Refusal{Reason: wire.NoPass}), patience*2/3
	f := a.us.Endpoint.Fanout(new(rpc.Job), func() {})
	f.Ask(a.them.Contact, wholePage, patience, func(*wire.Packet, bool) {})
	if a.Advance(patience); f.Waiting() {
		t.Error("the liar is still waited for")
	}
}
