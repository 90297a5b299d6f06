//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// shard starts one for n, and runs the world until it is fit to be asked.
func (n *node) shard() *node {
	w := n.w
	s := w.add()
	_, _ = w.rand.Read(s.secret[:])
	s.contact.ID = identity.ID{Key: s.secret.Key(), Position: ShardPosition(n.contact.Position)}
	s.contact.Addr = netip.AddrPortFrom(n.contact.Addr.Addr(), 40000)
	s.adjust = func(cfg *Config) { cfg.Shard = true }
	for _, e := range n.ShardEntries() {
		s.saved[Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value
	}
	s.start()
	for began := w.now; !s.Untroubled(); w.step() {
		if w.now.Sub(began) > 10*time.Second {
			w.Fatalf("the shard's view is %+v", s.View())
		}
	}
	s.Inherit(n.Experience())
	return s
}

// adopt returns what a caller of n's gets of a shard's result.
func (n *node) adopt(s Search, r Result) Result {
	if err := n.await(n.Adopt(n.clock(), s, r)).Err; err != nil {
		return Result{Err: err}
	}
	return r.Revise(func(records []record.Record) []record.Record { return n.Returnable(n.clock(), records) })
}

func TestAShardsAnswersPassThroughItsParentsMarks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	w.run(2 * time.Minute)
	far := w.farthest(content(0))
	parent, owner, holder := far[0], far[1], far[len(far)-1]
	shard, search := parent.shard(), Search{Keys: []record.Key{content(0)}}
	read := func() Result { return shard.await(shard.Find(shard.clock(), search)) }
	returnable := func(r record.Record) bool {
		return slices.Contains(parent.Returnable(parent.clock(), []record.Record{r}), r)
	}

	absent := read()
	if r := parent.adopt(search, absent); !errors.Is(r.Err, ErrNotFound) {
		t.Fatalf("an absent key gave %v", r.Err)
	}
	first := owner.save(provide(0))
	old := read()
	second := owner.save(Intent{Key: content(0), Lifetime: 2 * time.Hour})
	if r := parent.adopt(search, read()); !slices.Equal(r.Records, []record.Record{second}) {
		t.Fatalf("a saved key gave %d records and %v", len(r.Records), r.Err)
	}
	if r := parent.adopt(search, old); slices.Contains(r.Records, first) || errors.Is(r.Err, ErrNotFound) {
		t.Errorf("an earlier answer gave %d records and %v", len(r.Records), r.Err)
	}
	if r := holder.adopt(search, absent); !errors.Is(r.Err, ErrNotAdopted) {
		t.Errorf("a holder of the key adopted its denial: %v", r.Err)
	}

	online := Search{Keys: search.Keys, Online: true}
	checked := shard.await(shard.Find(shard.clock(), online))
	if r := parent.adopt(online, checked); r.Presence.States[owner.contact.Key] != presence.Online {
		t.Errorf("a running owner is %v (%v)", r.Presence.States[owner.contact.Key], r.Err)
	}
	unchecked := checked
	unchecked.Presence.Heartbeats = nil
	parent.await(parent.Find(parent.clock(), online))
	if r := parent.adopt(online, unchecked); r.Err != nil {
		t.Errorf("an owner who has not moved, and was not checked, gave %v", r.Err)
	}
	// The parent is then shown a later address of the owner's.
	moved := checked.Presence.Heartbeats[owner.contact.Key]
	moved.At, moved.IPs = parent.clock().Add(time.Second), record.IPsOf([]netip.AddrPort{netip.MustParseAddrPort("10.9.9.9:7500")})
	parent.checker.Adopt(checked.Records, presence.Findings{Heartbeats: presence.Heartbeats{owner.contact.Key: moved}})
	if r := parent.adopt(online, checked); !errors.Is(r.Err, ErrNotAdopted) {
		t.Errorf("an answer with the earlier address gave %v", r.Err)
	}

	owner.save(Intent{Key: content(0), Withdraw: true})
	withdrawn := read()
	parent.adopt(search, withdrawn)
	parent.kill()
	if parent.start(); returnable(first) || returnable(second) {
		t.Error("after a power cut, the parent has forgotten what its shard had seen")
	}
	if r := parent.adopt(search, withdrawn); !errors.Is(r.Err, ErrNotAdopted) {
		t.Errorf("a parent that has yet to join adopted a denial: %v", r.Err)
	}
	w.run(3 * time.Minute)
	parent.save(provide(0))
	if r := parent.adopt(search, withdrawn); !parent.Untroubled() || !errors.Is(r.Err, ErrNotAdopted) {
		t.Errorf("an answer that lacks the parent's own record gave %v", r.Err)
	}

	// All this time, the shard has been no member and has published nothing.
	for purpose, sent := range shard.Counters().Sent {
		if p := wire.Purpose(purpose); sent.Packets > 0 && p != wire.ForLookup && p != wire.ForTable {
			t.Errorf("the shard has sent %d packets for %v", sent.Packets, p)
		}
	}
	if _, listed := holder.roll.Get(shard.contact.Position); listed || shard.Role() != Client {
		t.Errorf("the shard is %v, and listed is %t", shard.Role(), listed)
	}
}

// A provider comes once, so its record under the second key is shown only when that under the first has ended.
func TestARecordThatTakesAnothersPlaceInAShardsAnswerHasItsMark(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	w.run(2 * time.Minute)
	owner, search := w.nodes[1], Search{Keys: []record.Key{content(0), content(1)}}
	owner.save(Intent{Key: content(0), Lifetime: time.Minute})
	older := owner.save(provide(1))
	newer := owner.save(Intent{Key: content(1), Lifetime: 2 * time.Hour})
	holdsNeither := func(n *node) bool { return n != owner && !n.Holds(content(0)) && !n.Holds(content(1)) }
	parent := w.nodes[slices.IndexFunc(w.nodes, holdsNeither)]
	shard := parent.shard()
	read := shard.await(shard.Find(shard.clock(), search))
	w.run(time.Minute)
	if r := parent.adopt(search, read); len(read.Records) != 1 || !slices.Equal(r.Records, []record.Record{newer}) {
		t.Fatalf("the shard has %d records, and its parent %d and %v", len(read.Records), len(r.Records), r.Err)
	}
	if slices.Contains(parent.Returnable(parent.clock(), []record.Record{older}), older) {
		t.Error("the parent would return an older version than it has shown")
	}
}

// With a fifth of liars on both sides, the three tenths who are cut off could save.
func TestAShardThatBeginsInAPartitionDeniesNoMoreThanItsParent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	w.run(5 * time.Minute)
	parent, away := w.nodes[1], slices.Clone(w.nodes[49:])
	parent.table.Caught(away[0].contact.Position)
	for _, n := range away {
		n.kill()
	}
	w.run(10 * time.Second)
	shard := parent.shard()
	if !shard.table.Liar(away[0].contact.Position) || shard.table.Liar(away[1].contact.Position) {
		t.Error("the shard does not know the liars that its parent does")
	}
	denials := map[*node]int{}
	for i := range 20 {
		shard.Inherit(parent.Experience())
		for _, n := range []*node{parent, shard} {
			if errors.Is(n.find(content(i)).Err, ErrNotFound) {
				denials[n]++
			}
		}
	}
	if denials[shard] > denials[parent] {
		t.Errorf("the shard has denied %d keys, and its parent %d", denials[shard], denials[parent])
	}
}
