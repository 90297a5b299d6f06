//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A gateway is what a home router lets in.
type gateway int

const (
	byPort    gateway = iota // replies from where the node has sent
	byHost                   // anything from a host that it has sent to
	forwarded                // anything
)

// addAtHome mints a node that knows only its address on the LAN.
func (w *world) addAtHome(g gateway) *node {
	n := w.add()
	n.contact.Addr, n.adjust = publicV4(len(w.nodes)), func(cfg *Config) { cfg.Local = []netip.AddrPort{lanAddress} }
	door := func(addr netip.AddrPort) netip.AddrPort {
		if g == byHost {
			return netip.AddrPortFrom(addr.Addr(), 0)
		}
		return addr
	}
	sent := map[netip.AddrPort]time.Time{}
	n.sending = func(to netip.AddrPort) { sent[door(to)] = w.now }
	n.lets = func(from netip.AddrPort) bool { return g == forwarded || w.now.Sub(sent[door(from)]) < 2*time.Minute }
	return n
}

func renewed(i int) Intent { return Intent{Key: content(i), Lifetime: 24 * time.Hour, Renew: true} }

// offerUnsaved publishes in, which must end soon and for the given reason.
func (n *node) offerUnsaved(in Intent, reason error) record.Record {
	n.w.Helper()
	began := n.w.now
	r := n.await(n.Publish(n.clock(), in))
	if took := n.w.now.Sub(began); !errors.Is(r.Err, ErrNotSaved) || !errors.Is(r.Err, reason) || took > 3*time.Second {
		n.w.Fatalf("after %v a publish gave %v, want %v", took, r.Err, reason)
	}
	return n.publisher.Latest(in.Key)
}

func (n *node) hasSaved(key record.Key) bool {
	o, _ := n.Owns(key)
	return o.Saved
}

func TestAFounderAndTwoHomesWorkAndSaveOnceThereAreEight(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 0, nil)
	founder := w.addAtHome(forwarded).start()
	founder.offerUnsaved(renewed(9), ErrAlone)
	w.run(time.Hour)
	ann := w.addAtHome(byPort).start()
	w.run(10 * time.Second)
	ann.expect(content(9), founder.publisher.Latest(content(9)))
	first := ann.offerUnsaved(renewed(0), ErrFewHolders)
	ann.offerUnsaved(renewed(1), ErrFewHolders)

	bob := w.addAtHome(byPort).start()
	bob.expectWithin(2*time.Second, content(0), first)
	bob.expectState(record.AddressOf(ann.contact.Key), ann, presence.Online)
	bob.expectState(content(9), founder, presence.Online)
	ann.offerUnsaved(Intent{Key: content(1), Withdraw: true}, ErrFewHolders)
	bob.expect(content(1))

	for range record.Quorum - 1 {
		if w.run(10 * time.Minute); ann.hasSaved(content(0)) {
			t.Fatal("a record is saved among fewer than eight members")
		}
		w.addAtHome(forwarded).start()
	}
	if w.run(20 * time.Second); !ann.hasSaved(content(0)) || !ann.hasSaved(content(1)) || ann.Status(w.now).Unsaved > 0 {
		t.Errorf("the eighth member has come, and %d records are not saved", ann.Status(w.now).Unsaved)
	}

	founder.kill()
	bob.expectWithin(2*time.Second, content(2), ann.offerUnsaved(renewed(2), ErrFewHolders))
	founder.start()
	if w.run(30 * time.Second); !ann.hasSaved(content(2)) {
		t.Error("the eighth member is back, and a record is not saved")
	}
}

func TestAnOfferForOnceThatIsCalledFindableStaysFound(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	owner, reader := w.nodes[1], w.nodes[2]
	once := offerAt(0, elsewhere, 2)
	once.Renew = false
	owner.offerUnsaved(offerAt(0, elsewhere, 1), ErrFewHolders)
	owner.offerUnsaved(once, ErrFewHolders)
	owner.kill()
	owner.start()
	w.run(8 * time.Minute)
	reader.expectOffer(once)
}

func TestAnOwnerWhoHearsFewOfManyMembersDoesNotCallItsRecordFindable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	owner := w.nodes[1]
	w.cut(func(a, b *node) bool { return a == owner && b != w.nodes[2] && b != owner })
	for i := range 5 {
		if r := owner.await(owner.Publish(w.now, provide(i))); !errors.Is(r.Err, ErrNotSaved) || errors.Is(r.Err, ErrFewHolders) {
			t.Fatalf("the publish ended with %v", r.Err)
		}
	}
}

func TestAnOwnerOnAnOldDiskDoesNotCallSavedWhatItOnlyFinds(t *testing.T) {
	t.Parallel()
	for _, members := range []int{5, 12} {
		w := newWorld(t, members)
		owner, reader, first := w.nodes[1], w.nodes[2], offerAt(0, elsewhere, 1)
		owner.await(owner.Publish(w.now, first))
		w.run(time.Second)
		backup := owner.backup()
		owner.await(owner.Publish(w.now, Intent{Key: first.Key, Withdraw: true}))
		owner.kill()
		owner.saved = backup
		owner.start()
		if w.run(9 * time.Minute); owner.hasSaved(first.Key) != (members >= record.Quorum) {
			t.Errorf("among %d members, its withdrawal counts as saved: %t", members, owner.hasSaved(first.Key))
		}
		reader.expect(first.Key)
	}
}

// That is what the tracker does when a torrent is stopped and started again.
func TestOneVersionReplacesAWithdrawalThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 1, nil)
	ann, bob := w.addAtHome(byPort).start(), w.addAtHome(byPort).start()
	w.run(time.Minute)
	once := Intent{Key: content(0), Lifetime: time.Hour}
	ann.offerUnsaved(once, ErrFewHolders)
	ann.offerUnsaved(Intent{Key: content(0), Withdraw: true}, ErrFewHolders)
	again := ann.offerUnsaved(once, ErrFewHolders)
	if o, _ := ann.Owns(content(0)); !o.Stands(w.now) {
		t.Error("the owner does not list what readers get")
	}
	w.run(20 * time.Minute)
	bob.expect(content(0), again)
}

func TestTheOnlyMemberComesBackAfterAnyAbsence(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{time.Second, 5 * time.Minute, 3 * time.Hour} {
		for _, others := range []int{0, 1} {
			w := newPublicWorld(t, 1+others, nil)
			founder, ann, bob := w.nodes[0], w.addAtHome(byPort).start(), w.addAtHome(byPort).start()
			w.run(time.Minute)
			ann.offerUnsaved(renewed(0), ErrFewHolders)
			for _, n := range w.nodes[:1+others] {
				n.kill()
			}
			if w.run(away); ann.Status(w.now).Unheard < away-oneWay { // A last reply may have been under way.
				t.Errorf("after %v alone, a client has heard someone %v ago", away, ann.Status(w.now).Unheard)
			}
			founder.start()
			w.run(time.Minute)
			t.Log("away for", away, "with", others)
			if r := bob.find(content(0)); len(r.Records) != 1 {
				t.Errorf("after %v, with %d other members gone: %v", away, others, r.Err)
			}
			bob.expect(content(1), ann.offerUnsaved(renewed(1), ErrFewHolders))
		}
	}
}

func TestAPortThatIsForwardedLaterIsNoticedWithoutARestart(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 12} {
		w := newPublicWorld(t, size, nil)
		n := w.addAtHome(byPort).start()
		w.run(time.Hour)
		n.lets = nil
		if took := n.awaitServing(); took > 90*time.Second {
			t.Errorf("among %d members it took %v", size, took)
		}
	}
}

// Where a node has sent to every member, a NAT that admits whole hosts looks like an open port.
func TestANodeThatOnlyAcquaintancesReachStepsDownOnceAStrangerFails(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		size     int
		stranger gateway
		restarts bool
	}{{1, byPort, false}, {10, byPort, false}, {10, byPort, true}, {40, byPort, false}, {1, forwarded, false}, {10, forwarded, false}} {
		w := newPublicWorld(t, c.size, nil)
		open := w.addAtHome(forwarded).start()
		w.run(time.Minute)
		n := w.addAtHome(byHost).start()
		if w.run(time.Minute); c.restarts {
			n.kill()
			n.start()
		}
		w.run(12 * time.Minute)
		w.addAtHome(c.stranger).start()
		w.run(5 * time.Minute)
		// A client stays a stranger, and keeps it down for good. A member is soon an acquaintance like the rest.
		for range map[gateway]int{byPort: 60, forwarded: 20}[c.stranger] {
			if w.run(time.Minute); n.Role() != Client || open.Role() != Serving {
				t.Fatalf("%+v: it is %v, and one whose port is forwarded is %v", c, n.Role(), open.Role())
			}
		}
	}
}

func TestInventedStrangersDoNotShutANodeThatARealOneHasReached(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 5, nil)
	n := w.addAtHome(forwarded).start()
	w.run(time.Minute)
	w.addAtHome(byPort).start()
	w.run(time.Minute)
	w.intercept(w.nodes[:5], func(x *exchange) {
		if _, ok := x.request.(*wire.Probe); ok {
			x.reply.Body = &wire.Probed{Knocker: publicV4(200)}
		}
	})
	for minute := range 30 {
		if minute == 10 {
			n.kill()
			n.start()
		}
		if w.run(time.Minute); n.Role() != Serving {
			t.Fatalf("it is %v", n.Role())
		}
	}
}
