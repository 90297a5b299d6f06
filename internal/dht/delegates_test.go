//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests hold a library, which is published through delegates, to the promise about saved records.

// collector returns a member with the default cap, in a network whose members all have it.
func collector(t *testing.T, members int) *node {
	w := newWorld(t, 0)
	for range members {
		n := w.add()
		n.adjust = func(cfg *Config) { cfg.UploadCap = homeCap }
		n.start()
		w.run(50 * time.Millisecond)
	}
	w.run(3 * time.Minute)
	return w.nodes[1]
}

// expectTrulySaved fails unless each key that the owner calls saved is on a quorum of the closest running nodes.
// It returns how many those keys are.
func (n *node) expectTrulySaved(intents []Intent) (saved int) {
	n.w.Helper()
	for _, in := range intents {
		owned, _ := n.Owns(in.Key)
		if !owned.Saved {
			continue
		}
		saved++
		closest := slices.DeleteFunc(n.w.closest(in.Key), func(n *node) bool { return n.Peer == nil })
		closest = closest[:min(len(closest), keyspace.K)]
		holding := len(slices.DeleteFunc(closest, func(n *node) bool { return !n.has(owned.Record) }))
		if holding < record.Quorum {
			n.w.Fatalf("a key is called saved, and %d of the closest members have it", holding)
		}
	}
	return saved
}

func TestALibraryCostsItsOwnerLittleForEachKey(t *testing.T) {
	t.Parallel()
	for _, members := range []int{10, 40} {
		owner := collector(t, members)
		for _, in := range []Intent{{Lifetime: time.Hour, Renew: true}, {Withdraw: true}} {
			intents, before, began := archive(400, in), owner.Counters().Sent[wire.ForRenewal].Bytes, owner.w.now
			owner.handOver(intents...)
			owner.workDownTo(0)
			each := int(owner.Counters().Sent[wire.ForRenewal].Bytes-before) / len(intents)
			rate := float64(owner.expectTrulySaved(intents)) / owner.w.now.Sub(began).Seconds()
			if each > 1500 || rate < 30 {
				t.Errorf("among %d members, %.0f keys are saved a second, for %d bytes each", members, rate, each)
			}
		}
	}
}

func TestALibraryAmongTooFewMembersIsFindableAndNotSaved(t *testing.T) {
	t.Parallel()
	owner, intents := collector(t, 4), archive(400, Intent{Lifetime: time.Hour, Renew: true})
	owner.handOver(intents...)
	owner.w.run(10 * time.Second)
	for _, in := range intents {
		owned, _ := owner.Owns(in.Key)
		if owned.Saved || !errors.Is(owned.Err, publish.ErrFewHolders) || len(owner.w.holders(in.Key)) != 4 {
			t.Fatalf("saved: %v, error: %v, holders: %d", owned.Saved, owned.Err, len(owner.w.holders(in.Key)))
		}
	}
}

// The liars are a quorum, and here most of the closest members of some keys.
func TestDelegatesWhoReachOnlyTheirAccomplicesCostOnlyTime(t *testing.T) {
	t.Parallel()
	owner, intents := collector(t, 60), archive(400, provide(0))
	w, tap := owner.w, owner.w.wiretap()
	liars := slices.DeleteFunc(w.closest(content(0)), func(n *node) bool { return n == owner })[:14]
	w.tap = func(from *node, d Datagram) bool {
		if !slices.Contains(liars, from) {
			return true
		}
		to, packet := tap.open(from, d)
		if packet == nil || slices.Contains(liars, to) {
			return true
		}
		switch packet.Body.(type) {
		case *wire.StoreLot, *wire.Reserve, *wire.Pulled, *wire.Offer:
			return false
		}
		return true
	}
	owner.handOver(intents...)
	owner.workDownTo(0)
	if saved := owner.expectTrulySaved(intents); saved != len(intents) {
		t.Errorf("%d of %d keys are saved", saved, len(intents))
	}
	for _, in := range intents {
		honest := slices.DeleteFunc(w.holders(in.Key), func(n *node) bool { return slices.Contains(liars, n) })
		if len(honest) == 0 {
			t.Fatal("a key is called saved, and only liars have it")
		}
	}
}

func TestReceiptsThatDelegatesMakeUpSaveNothing(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(x *exchange, r *wire.LotReceipt, signed []byte){
		"signed by the delegate, in the member's place": func(x *exchange, r *wire.LotReceipt, signed []byte) {
			r.Signer.Key, r.Signature = x.liar.contact.Key, x.liar.env.Keys.Sign(signed)
		},
		"not signed by the member": func(x *exchange, r *wire.LotReceipt, signed []byte) {
			r.Signature = x.asker.env.Keys.Sign(signed[1:])
		},
	} {
		owner, intents := collector(t, 30), archive(64, provide(0))
		for _, n := range owner.w.nodes {
			n.DiskLow(errors.New("no space left on device"))
		}
		owner.w.intercept(owner.w.nodes, func(x *exchange) {
			m, ok := x.request.(*wire.Delegate)
			if !ok {
				return
			}
			reply := new(wire.Delegated)
			for _, target := range m.To {
				member, _ := owner.table.At(target.Prefix)
				r := wire.LotReceipt{Signer: member.ID}
				var records []record.Record
				for _, c := range wire.Pick(target, m.Copies) {
					records = append(records, c.Record)
					r.Verdicts = append(r.Verdicts, byte(wire.HeldWithin(keyspace.Everywhere)))
				}
				forge(x, &r, record.LotReceipt(owner.env.Network, record.LotOf(records, r.Verdicts)))
				reply.Receipts = append(reply.Receipts, r)
			}
			x.reply.Body = reply
		})
		owner.handOver(intents...)
		owner.w.run(20 * time.Second)
		if saved := owner.expectTrulySaved(intents); saved > 0 {
			t.Errorf("%s: %d keys are saved on full disks", name, saved)
		}
	}
}

func TestALibraryIsNotSavedBeyondNewcomersWhomItsOwnerDoesNotList(t *testing.T) {
	t.Parallel()
	owner, intents := collector(t, 30), archive(64, provide(0))
	w, tap, elders := owner.w, owner.w.wiretap(), slices.Clone(owner.w.nodes)
	// The owner hears of nobody new, and repair cannot make up for where the records are sent.
	publishing := false
	w.tap = func(from *node, d Datagram) bool {
		if d.To != owner.contact.Addr && !publishing {
			return true
		}
		to, packet := tap.open(from, d)
		if packet == nil {
			return true
		}
		switch m := packet.Body.(type) {
		case *wire.Synced:
			return to != owner || len(m.Announcements) == 0
		case *wire.Announce:
			return to != owner
		case *wire.Pulled, *wire.Offer:
			return !publishing
		}
		return true
	}
	for range 70 {
		w.add().start()
		w.run(50 * time.Millisecond)
	}
	w.run(90 * time.Second)
	if listed := owner.roll.Zone.Len(); listed != len(elders) {
		t.Fatalf("the owner lists %d members", listed)
	}
	publishing = true
	owner.handOver(intents...)
	w.run(time.Minute)
	if saved := owner.expectTrulySaved(intents); saved != len(intents) {
		t.Errorf("%d of %d keys are saved", saved, len(intents))
	}
}

func TestALibrarysPlacesAreReservedBeforeAnyDelegateLearnsItsKeys(t *testing.T) {
	t.Parallel()
	owner, intents := collector(t, 30), archive(64, provide(0))
	w, tap, revealed := owner.w, owner.w.wiretap(), map[record.Key]time.Time{}
	w.tap = func(from *node, d Datagram) bool {
		if from != owner {
			return true
		}
		_, packet := tap.open(from, d)
		if m, ok := rpc.BodyOf[*wire.Delegate](packet); ok {
			for _, c := range m.Copies {
				if revealed[c.Record.Key()].IsZero() {
					revealed[c.Record.Key()] = w.now
				}
			}
		}
		return true
	}
	owner.handOver(intents...)
	owner.workDownTo(0)
	for _, in := range intents {
		for _, holder := range w.closest(in.Key)[:keyspace.K] {
			held, ok := holder.server.Get(w.pointOf(in.Key), record.TagOf(owner.contact.Key))
			if !ok || held.Since >= revealed[in.Key].UnixMilli() {
				t.Fatalf("a record counts as held since %d, and its key was known at %d", held.Since, revealed[in.Key].UnixMilli())
			}
		}
	}
}

func TestADelegateIsNoAmplifier(t *testing.T) {
	t.Parallel()
	w := collector(t, 30).w
	delegate, victim, abuser := w.nodes[2], w.nodes[3], w.add().start()
	w.run(time.Minute)
	m := &wire.Delegate{Wait: time.Second}
	for i := range wire.MaxLot {
		m.Copies = append(m.Copies, wire.Store{Record: abuser.signAt(w.now, provide(i))})
	}
	sent := map[[2]netip.AddrPort]int{}
	w.tap = func(from *node, d Datagram) bool {
		if len(d.Data) > 800 && d.Data[wire.DirectionAt] == 0 {
			sent[[2]netip.AddrPort{from.contact.Addr, d.To}] += len(d.Data)
		}
		return true
	}
	m.To = slices.Repeat([]wire.Target{{Prefix: wire.PrefixOf(victim.contact.Position), Records: 0xff}}, wire.MaxDelegated)
	abuser.request(delegate.contact, m)
	w.run(2 * time.Second)
	paid := sent[[2]netip.AddrPort{abuser.contact.Addr, delegate.contact.Addr}]
	if got := sent[[2]netip.AddrPort{delegate.contact.Addr, victim.contact.Addr}]; got == 0 || got > paid {
		t.Errorf("a request of %d bytes has %d sent to one member", paid, got)
	}

	for i := range m.To {
		m.To[i].Prefix = wire.PrefixOf(w.nodes[10+i].contact.Position)
	}
	before := delegate.Counters().Sent[wire.ForRenewal].Bytes
	for range 600 {
		abuser.request(delegate.contact, m)
		w.run(50 * time.Millisecond)
	}
	if rate := int(delegate.Counters().Sent[wire.ForRenewal].Bytes-before) / 30; rate == 0 || rate > homeCap/7 {
		t.Errorf("one host has a delegate send %d bytes a second", rate)
	}
}

func TestALotsReceiptsGoBeyondTheClosestEightWhoMayBePlaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	owner, lots := w.add(), 0
	owner.adjust = func(cfg *Config) {
		cfg.OnSaved = func(r record.Record, receipts []record.Receipt) {
			if len(receipts[0].Lot) == 0 {
				return
			}
			lots++
			placed := w.closest(r.Key())[:2*record.Quorum]
			isHonest := func(receipt record.Receipt) bool {
				return !slices.ContainsFunc(placed, func(n *node) bool { return n.contact.Key == receipt.Peer })
			}
			if !slices.ContainsFunc(receipts, isHonest) {
				t.Errorf("all %d receipts are from the closest %d", len(receipts), len(placed))
			}
		}
	}
	owner.start()
	w.run(time.Minute)
	owner.handOver(archive(100, renewed(0))...)
	if owner.workDownTo(0); lots == 0 {
		t.Error("no record has gone in a lot")
	}
}
