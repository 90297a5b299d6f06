package rpc_test

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about who gets what of a full upload cap while a network recovers.

func TestReadersAreAnsweredBeforeThePeersOwnLookupsBegin(t *testing.T) {
	net := rpctest.New(1)
	us, them, _ := congested(net, wire.ForLookup)
	listing(net, us)
	var reader customer
	reader.ask(net, them, us, wire.ForLookup, time.Second/12)
	if net.Advance(time.Minute); reader.served < reader.asked-1 {
		t.Errorf("%d of %d were answered, which would take two thirds of the cap", reader.served, reader.asked)
	}
}

func TestRepairIsAnsweredThoughReadersAndRenewalsAskForFarTooMuch(t *testing.T) {
	net := rpctest.New(1)
	others := net.Scatter(30, rpctest.Anywhere)
	net.UploadCap = rpc.MinCap
	us := answering(net, 0)
	listing(net, us)
	var repairer customer
	repairer.ask(net, others[0], us, wire.ForRepair, time.Second)
	for _, other := range others[1:] {
		new(customer).ask(net, other, us, wire.ForLookup, other.Env.Jitter(time.Second/4))
		new(customer).ask(net, other, us, wire.ForRenewal, other.Env.Jitter(time.Second))
	}
	if net.Advance(time.Minute); repairer.served < repairer.asked*9/10 {
		t.Errorf("%d of %d were answered", repairer.served, repairer.asked)
	}
	if share := shareOfCap(us, wire.ForLookup, time.Minute); share < 0.5 {
		t.Errorf("readers had %.2f of the cap", share)
	}
}

func TestRenewalsAndRepairShareTheBackgroundOfAFullCap(t *testing.T) {
	net := rpctest.New(1)
	us, them, _ := congested(net, wire.ForLookup)
	for _, job := range []*rpc.Job{{Purpose: wire.ForRenewal}, {Purpose: wire.ForRepair}} {
		for range 1000 {
			us.Endpoint.Call(job, them.Contact, &wire.Sync{}, patience, func(*wire.Packet) {})
		}
	}
	net.Advance(time.Minute)
	renewals, repair := shareOfCap(us, wire.ForRenewal, time.Minute), shareOfCap(us, wire.ForRepair, time.Minute)
	if min(renewals, repair) < 0.1 || renewals+repair > 0.3 {
		t.Errorf("renewals had %.2f of the cap, and repair %.2f", renewals, repair)
	}
}

func TestWritersWhoInsistHaveOnlyAShareOfAFullCap(t *testing.T) {
	rounds := func(full bool) (n int) {
		net := rpctest.New(1)
		us, _, backlog := congested(net, wire.ForLookup)
		backlog.Over = !full
		net.Advance(5 * time.Second)
		writer := &rpc.Job{Purpose: wire.ForPublish}
		for range 60 {
			if us.Endpoint.MayRetry(writer, false) {
				n++
			}
			net.Advance(time.Second / 2)
		}
		return n
	}
	// An eighth of the least cap pays for a round in 2.6 s.
	if idle, full := rounds(false), rounds(true); idle != 60 || full < 10 || full > 16 {
		t.Errorf("of 60 rounds, %d were allowed under an idle cap and %d under a full one", idle, full)
	}
}

func TestALookupThatHasBegunFinishesBeforeOthersGetTheCap(t *testing.T) {
	net := rpctest.New(1)
	us, _, _ := congested(net, wire.ForLookup)
	us.Endpoint.Admit(new(rpc.Job), func() {})
	net.Advance(2 * time.Second)
	jobs, further := make([]rpc.Job, 20), 0
	for i := range jobs {
		for round := range 2 {
			if !us.Endpoint.MayRetry(&jobs[i], false) {
				t.Fatalf("lookup %d may not have round %d", i, round+1)
			}
		}
		if us.Endpoint.MayRetry(&jobs[i], false) {
			further++
		}
	}
	if further > 3 {
		t.Errorf("%d had a third", further)
	}
}
