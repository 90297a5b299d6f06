//go:build !race

package dht

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAMemberThatProvidedWhileItsLineWasDownLeavesNobodyInDoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	owner, others := w.nodes[23], w.nodes[:23]
	owner.stop()
	owner.adjust = func(cfg *Config) { cfg.UploadCap = 100_000 }
	owner.start().awaitServing()
	w.run(2 * time.Minute)
	w.cut(func(a, _ *node) bool { return a == owner })
	w.run(15 * time.Second)
	for i := range 400 {
		owner.Publish(owner.clock(), provide(i))
		owner.drain()
		w.run(100 * time.Millisecond)
	}
	w.run(30 * time.Second)
	had := others[0].server.Changes()
	w.tap = nil
	for began := w.now; others[0].server.Changes() == had; w.run(100 * time.Millisecond) {
		if w.now.Sub(began) > time.Minute {
			t.Fatal("no record has come")
		}
	}
	w.run(8 * time.Second)
	owner.kill()
	for i, n := range others {
		if r := n.find(content(1000 + i)); !errors.Is(r.Err, ErrNotFound) {
			t.Fatalf("a key without records gave %v", r.Err)
		}
	}
}

// newSplit returns a community of 26 in which nine have been cut off for a time, and have then saved a library. Eight of them have died since. The holder has the least cap.
func newSplit(t *testing.T, apart time.Duration, keys, padding int) *homecoming {
	w := newWorld(t, 26)
	side := w.nodes[17:]
	m, owner := &homecoming{world: w, holder: side[0], returners: w.nodes[:17]}, side[1]
	m.holder.stop()
	m.holder.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	m.holder.start().awaitServing()
	w.run(2 * time.Minute)
	for i := range updates {
		w.plant(owner, i, padding, w.nodes...)
	}
	w.cut(func(a, b *node) bool { return slices.Contains(side, a) && !slices.Contains(side, b) })
	w.run(apart)
	for i := range keys {
		m.library = append(m.library, w.plant(owner, i, padding, m.holder))
	}
	kill(side[1:])
	return m
}

// Nobody is silent then, since each side has struck the other off its lists.
func TestAHolderIsWaitedForAfterAPartitionThatOutlastedTheLists(t *testing.T) {
	t.Parallel()
	m := newSplit(t, time.Hour, 3000, 4)
	m.tap = nil
	for began := m.now; !slices.ContainsFunc(m.library[updates:], m.returners[0].has); m.run(time.Second) {
		if m.now.Sub(began) > 20*time.Minute {
			t.Fatal("the sides have not met")
		}
	}
	if s := m.watch(); s.old+s.unheard+s.denied > 0 || s.right == 0 {
		t.Errorf("a minute after they met, lookups ended so: %+v", s)
	}
}

// ask has the returners look up so many keys in each second, from now on. Half are the library's new ones, and half have no records.
func (m *homecoming) ask(rate int) {
	dice := rand.New(m.rand)
	m.repeat(time.Second/time.Duration(rate), func() {
		n := m.returners[dice.IntN(len(m.returners))]
		n.Lookup(n.clock(), Query{Key: content(updates + dice.IntN(2*len(m.library)))})
		n.drain()
	})
}

// Readers fill its cap from the moment that they reach it, so no pull gets through.
func TestAHolderWhoseCapIsFullWhenAPartitionEndsIsWaitedFor(t *testing.T) {
	t.Parallel()
	m := newSplit(t, time.Minute, 3000, 4)
	m.tap = nil
	m.ask(60)
	if s := m.watch(); s.old+s.unheard+s.denied > 0 || s.right == 0 {
		t.Errorf("a minute after the partition, lookups ended so: %+v", s)
	}
}

// Members wait for a holder beyond 10 minutes only while it sends five records a second. Pulls brought them one.
func TestAHolderWhoseCapIsFullHandsOverFastEnoughToBeWaitedFor(t *testing.T) {
	t.Parallel()
	m := newSplit(t, time.Minute, 3000, 7)
	m.tap = nil
	m.ask(20)
	left := func(records []record.Record) int {
		return len(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool {
			return slices.ContainsFunc(m.returners, func(n *node) bool { return n.has(r) })
		}))
	}
	m.run(time.Minute)
	before := left(m.library)
	if m.run(time.Minute); left(m.library[:updates]) > updates/10 {
		t.Errorf("after two minutes %d updates have not come", left(m.library[:updates]))
	}
	if m.run(2 * time.Minute); before-left(m.library) < 5*180 {
		t.Errorf("in three minutes it has handed over %d records of %d", before-left(m.library), before)
	}
}

// The holder has been in touch with the home all along, and readers leave no room for a pull.
func TestAHolderWhoseCapIsFullIsWaitedForThoughItReachedBothSides(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 27)
	m, signers := &homecoming{world: w, holder: w.nodes[19], returners: w.nodes[:19]}, w.nodes[20:]
	m.holder.stop()
	m.holder.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	m.holder.start().awaitServing()
	w.run(12 * time.Minute)
	for i := range updates {
		w.plant(signers[0], i, 4, w.nodes...)
	}
	w.cut(func(a, b *node) bool { return slices.Contains(signers, a) && slices.Contains(m.returners, b) })
	w.run(time.Minute)
	for i := range 3000 {
		m.library = append(m.library, w.plant(signers[0], i, 4, m.holder))
	}
	kill(signers)
	m.tap = nil
	m.ask(60)
	if s := m.watch(); s.old+s.unheard+s.denied > 0 || s.right == 0 {
		t.Errorf("a minute after the partition, lookups ended so: %+v", s)
	}
}

// plant gives holders a new version of an owner's record, with so many long addresses.
func (w *world) plant(owner *node, key, padding int, holders ...*node) record.Record {
	in := Intent{Key: content(key), Lifetime: 24 * time.Hour, Addresses: [][]byte{owner.multiaddr()}}
	for j := range padding {
		name := sha256.Sum256(fmt.Append(nil, key, j)) // No two are alike, so they cannot be packed.
		in.Addresses = append(in.Addresses, hex.AppendEncode([]byte{0x35, 60}, name[:30]))
	}
	r := owner.signAt(w.now, in)
	var err error
	for _, n := range holders {
		if err == nil {
			_, err = n.server.Hold(&wire.Store{Record: r}, w.pointOf(r.Key()), wire.Contact{})
		}
	}
	if err != nil {
		w.Fatal(err)
	}
	return r
}
