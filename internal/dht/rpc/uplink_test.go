package rpc_test

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// every calls f at the given intervals, for as long as the network runs.
func every(net *rpctest.Network, interval time.Duration, f func()) {
	f()
	net.After(interval, func() { every(net, interval, f) })
}

// A customer asks for a list at regular intervals, and counts the lists that it gets.
type customer struct{ asked, served int }

func (c *customer) ask(net *rpctest.Network, from, to *rpctest.Node, purpose wire.Purpose, interval time.Duration) {
	every(net, interval, func() {
		c.asked++
		from.Endpoint.Call(&rpc.Job{Purpose: purpose}, to.Contact, &wire.Find{}, patience, func(reply *wire.Packet) {
			if _, ok := rpc.BodyOf[*wire.Found](reply); ok {
				c.served++
			}
		})
	})
}

// listing has a node answer with about 1 kB, which at the least cap it can do 18 times a second.
func listing(net *rpctest.Network, node *rpctest.Node) {
	node.Serve = rpctest.Always(&wire.Found{Contacts: rpctest.Contacts(net.Scatter(18, rpctest.Anywhere))})
}

func shareOfCap(node *rpctest.Node, purpose wire.Purpose, span time.Duration) float64 {
	return float64(node.Endpoint.Counters.Sent[purpose].Bytes) / rpc.MinCap / span.Seconds()
}

func TestALookupDoesNotWaitForBackgroundWork(t *testing.T) {
	net := rpctest.New(1)
	us, _, _ := congested(net, wire.ForRenewal)
	net.Advance(5 * time.Second)
	for i := range 8 {
		begun := false
		us.Endpoint.Admit(new(rpc.Job), func() { begun = true })
		if took := net.Until(time.Minute, func() bool { return begun }); took > 100*time.Millisecond {
			t.Fatalf("lookup %d waited for %v", i, took)
		}
		net.Advance(time.Second)
	}
}

func TestOurBackgroundWorkLeavesRoomForTheLookupsOfOthers(t *testing.T) {
	net := rpctest.New(1)
	us, them, _ := congested(net, wire.ForRepair)
	listing(net, us)
	var reader customer
	reader.ask(net, them, us, wire.ForLookup, time.Second/12)
	if net.Advance(time.Minute); reader.served < reader.asked-1 {
		t.Errorf("%d of %d were answered, which would take two thirds of the cap", reader.served, reader.asked)
	}
}

func TestTheBackgroundWorkOfOthersLeavesRoomForTheirLookups(t *testing.T) {
	net := rpctest.New(1)
	them := answering(net, 0)
	net.UploadCap = rpc.MinCap
	us := answering(net, 0)
	listing(net, us)
	var reader, repairer customer
	repairer.ask(net, them, us, wire.ForRepair, time.Second/40)
	reader.ask(net, them, us, wire.ForLookup, time.Second/7)
	if net.Advance(time.Minute); reader.served < reader.asked-1 {
		t.Errorf("%d of %d were answered", reader.served, reader.asked)
	}
}

func TestLookupsDoNotStarveBackgroundWorkAtEitherEnd(t *testing.T) {
	net := rpctest.New(1)
	others := net.Scatter(30, rpctest.Anywhere)
	us, _, _ := congested(net, wire.ForRenewal)
	listing(net, us)
	for _, other := range others {
		new(customer).ask(net, other, us, wire.ForLookup, other.Env.Jitter(time.Second))
		new(customer).ask(net, other, us, wire.ForRepair, other.Env.Jitter(2*time.Second))
	}
	net.Advance(time.Minute)
	if own, theirs := shareOfCap(us, wire.ForRenewal, time.Minute), shareOfCap(us, wire.ForRepair, time.Minute); own < 0.2 || theirs < 0.1 {
		t.Errorf("renewals had %.2f of the cap, and the repair of others %.2f", own, theirs)
	}
}

func TestAnswersHaveHalfOfACapThatThePeersOwnLookupsFill(t *testing.T) {
	net := rpctest.New(1)
	us, them, _ := congested(net, wire.ForLookup)
	listing(net, us)
	new(customer).ask(net, them, us, wire.ForPublish, time.Second/20)
	if net.Advance(time.Minute); shareOfCap(us, wire.ForPublish, time.Minute) < 0.45 || shareOfCap(us, wire.ForLookup, time.Minute) < 0.35 {
		t.Errorf("answers had %.2f of the cap, and requests %.2f", shareOfCap(us, wire.ForPublish, time.Minute), shareOfCap(us, wire.ForLookup, time.Minute))
	}
}

func TestOurOwnCallsLeaveBackgroundWorkItsShare(t *testing.T) {
	t.Run("padded", func(t *testing.T) { shareWithRenewals(t, &wire.Sync{}, 1) })
	// It takes three times as many to make jobs of the same size.
	t.Run("unpadded", func(t *testing.T) { shareWithRenewals(t, &wire.Find{}, 3) })
}

func shareWithRenewals(t *testing.T, request wire.Request, times int) {
	net := rpctest.New(1)
	them := answering(net, 0)
	net.UploadCap = 100_000
	us := answering(net, 0)
	// Each job is followed by another once its last request is answered.
	var work func(purpose wire.Purpose, requests int)
	work = func(purpose wire.Purpose, requests int) {
		job, out := &rpc.Job{Purpose: purpose}, times*requests
		us.Endpoint.Admit(job, func() {
			for range times * requests {
				us.Endpoint.Call(job, them.Contact, request, patience, func(*wire.Packet) {
					if out--; out == 0 {
						work(purpose, requests)
					}
				})
			}
		})
	}
	for range 8 {
		work(wire.ForPublish, 60)
	}
	work(wire.ForRenewal, 30)
	work(wire.ForRenewal, 30)
	net.Advance(time.Minute)
	sent := us.Endpoint.Counters.Sent
	if renewals, calls := sent[wire.ForRenewal].Bytes/60, sent[wire.ForPublish].Bytes/60; renewals < 20_000 || calls < 60_000 {
		t.Errorf("renewals had %d bytes a second, and calls %d", renewals, calls)
	}
}

func TestTheBackgroundWorkOfOthersLeavesRoomForOurOwnLookups(t *testing.T) {
	net := rpctest.New(1)
	others := net.Scatter(30, rpctest.Anywhere)
	us, _, _ := congested(net, wire.ForLookup)
	listing(net, us)
	for _, other := range others {
		new(customer).ask(net, other, us, wire.ForRepair, other.Env.Jitter(time.Second))
	}
	if net.Advance(time.Minute); shareOfCap(us, wire.ForRepair, time.Minute) > 0.15 {
		t.Errorf("their repair had %.2f of the cap, and our lookups %.2f", shareOfCap(us, wire.ForRepair, time.Minute), shareOfCap(us, wire.ForLookup, time.Minute))
	}
}

// storeAndRead floods a peer at the least cap with stores and with reads, each from 20 hosts and so many a second.
func storeAndRead(stores, reads time.Duration) (writers, readers *customer) {
	const hosts = 20
	net := rpctest.New(1)
	strangers := net.Scatter(2*hosts, rpctest.Anywhere)
	net.UploadCap = rpc.MinCap
	us := answering(net, 0)
	listing(net, us)
	list := us.Serve
	us.Serve = func(q *rpc.Inquiry) {
		if _, stores := q.Body.(*wire.Store); stores {
			q.Reply(&wire.Stored{})
		} else {
			list(q)
		}
	}
	writers, readers = new(customer), new(customer)
	for i, writer := range strangers[:hosts] {
		store := &wire.Store{Record: writer.Sign(record.ProvidersOf(nil), 0)}
		every(net, hosts*time.Second/stores, func() {
			writers.asked++
			writer.Endpoint.Call(&rpc.Job{Purpose: wire.ForPublish}, us.Contact, store, patience, func(reply *wire.Packet) {
				if _, ok := rpc.BodyOf[*wire.Stored](reply); ok {
					writers.served++
				}
			})
		})
		readers.ask(net, strangers[hosts+i], us, wire.ForLookup, hosts*time.Second/reads)
		net.Advance(time.Second/reads + time.Second/stores)
	}
	net.Advance(time.Minute)
	return writers, readers
}

func TestAFloodOfStoresLeavesRoomForReads(t *testing.T) {
	if _, readers := storeAndRead(300, 7); readers.served < readers.asked*99/100 {
		t.Errorf("%d of %d reads were answered", readers.served, readers.asked)
	}
}

func TestAFloodOfReadsLeavesRoomForStores(t *testing.T) {
	if writers, _ := storeAndRead(5, 60); writers.served < writers.asked*9/10 {
		t.Errorf("%d of %d stores were answered", writers.served, writers.asked)
	}
}

func TestOurOwnLookupsHaveAFifthOfACapThatStrangersAndBackgroundWorkFill(t *testing.T) {
	net := rpctest.New(1)
	strangers := net.Scatter(20, rpctest.Anywhere)
	us, them, _ := congested(net, wire.ForRepair)
	listing(net, us)
	lookups := &rpc.Job{Purpose: wire.ForLookup}
	for range 3000 {
		us.Endpoint.Call(lookups, them.Contact, &wire.Sync{}, patience, func(*wire.Packet) {})
	}
	for _, stranger := range strangers {
		new(customer).ask(net, stranger, us, wire.ForPublish, time.Second/5)
		net.Advance(10 * time.Millisecond)
	}
	net.Advance(time.Minute)
	if share := shareOfCap(us, wire.ForLookup, time.Minute); share < 0.2 {
		t.Errorf("they had %.2f of it", share)
	}
}

func TestALookupDoesNotWaitForLessUrgentRequestsThatFillTheCap(t *testing.T) {
	for _, purpose := range []wire.Purpose{wire.ForPublish, wire.ForTable} {
		net := rpctest.New(1)
		us, _, _ := congested(net, purpose)
		net.Advance(5 * time.Second)
		for i := range 8 {
			job, begun := new(rpc.Job), false
			us.Endpoint.Admit(job, func() { begun = true })
			if took := net.Until(time.Minute, func() bool { return begun }); took > 100*time.Millisecond {
				t.Fatalf("lookup %d waited for %v behind requests for %v", i, took, purpose)
			}
			net.Advance(5 * time.Second)
			job.Over = true
		}
	}
}
