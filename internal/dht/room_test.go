//go:build !race

package dht

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A hoarder is an attacker's ID, with the keys that it has taken room under at one holder.
type hoarder struct {
	*stranger
	holder *node
	keys   []record.Key
}

var longAddresses = [][]byte{bytes.Repeat([]byte{1}, 190), bytes.Repeat([]byte{2}, 190), bytes.Repeat([]byte{3}, 190)}

// offer sends h's holder a new version under key, at a pace that its gate allows.
func (h *hoarder) offer(key record.Key, home record.Home, addresses [][]byte) record.Record {
	r := h.sign(func(d *record.Draft) { d.Key, d.Addresses, d.Expires = key, addresses, h.w.now.Add(47*time.Hour) })
	h.post(0, h.holder, &wire.Store{Record: r, Home: home})
	h.w.run(3 * time.Millisecond)
	return r
}

// hoard takes room under new keys until the holder declines.
func (h *hoarder) hoard(next *int, home record.Home, addresses [][]byte) {
	for taken := true; taken; {
		var last record.Record
		for range 10 {
			*next++
			if last = h.offer(content(*next), home, addresses); home == 0 {
				h.keys = append(h.keys, last.Key())
			}
		}
		h.w.run(oneWay)
		_, taken = h.holder.server.Get(last.Key().Point(h.w.rules.ID(), home), last.Version().Owner)
	}
}

// The network is smaller than a home, so every key is in the home under attack. The quota is the real one.
func TestAHundredIDsOnTenAddressesDoNotStopAnHonestPublish(t *testing.T) {
	t.Parallel()
	const size = 10
	cheap := func(cfg *Config) { cfg.Keys = plainKeys{cfg.Keys} } // Signatures would be most of the test's time.
	w := newPublicWorld(t, size, func(_ int, n *node) { n.w.rules.SubnetLimit, n.adjust = 4, cheap })
	honest, began := w.nodes, w.now
	var gang []*hoarder
	for i := range 100 {
		h := &hoarder{stranger: w.stranger(), holder: honest[i%size]}
		h.contact.Addr, h.wire = publicV4(100+i%10), wire.NewCodec(w.rules.ID(), plainKeys{h.keyring})
		gang, w.nodes = append(gang, h), w.nodes[:size]
	}
	var saved []record.Record
	publish := func() {
		in := Intent{Key: content(-1 - len(saved)), Lifetime: 24 * time.Hour}
		saved = append(saved, honest[len(saved)%size].save(in))
	}

	// One after another, which leaves the least, each ID takes all that it can from one holder, and repair spreads it.
	next := 0
	gang[0].hoard(&next, 0, longAddresses)
	w.run(5 * time.Minute)
	for i, h := range gang[1:] {
		h.hoard(&next, 0, nil)
		if h.hoard(&next, 1, longAddresses); i%10 == 0 {
			w.run(time.Minute)
			publish()
		}
	}
	// Then they make their records longer, and try again at a holder that has restarted, for the rest of the hour.
	for round := 0; w.now.Sub(began) < time.Hour; round++ {
		for _, h := range gang[1:] {
			for _, key := range h.keys[round*len(h.keys)/8%len(h.keys):][:max(len(h.keys)/8, 1)] {
				h.offer(key, 0, longAddresses)
			}
		}
		victim := honest[round%size]
		victim.kill()
		victim.start().awaitServing()
		for _, h := range gang {
			if h.holder == victim {
				h.hoard(&next, 0, longAddresses)
			}
		}
		w.run(3 * time.Minute)
		publish()
	}

	newcomer := w.add()
	newcomer.adjust, newcomer.contact.Addr = cheap, publicV4(size)
	newcomer.start().awaitServing()
	w.run(5 * time.Minute)
	for _, n := range w.nodes {
		if n.server.Bytes() > DefaultQuota || slices.ContainsFunc(saved, func(r record.Record) bool { return !n.has(r) }) {
			t.Errorf("%v holds %d bytes, or lacks an honest record", n.contact.Addr, n.server.Bytes())
		}
	}
	for _, r := range saved {
		newcomer.expect(r.Key(), r)
	}
	t.Logf("%d keys were tried and %d honest records saved; the newcomer holds %d bytes", next, len(saved), newcomer.server.Bytes())
}

func TestHoldersWithNoRoomForAnUpdateDoNotVouchForTheVersionBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 21)
	nodes := w.closest(content(0))
	signers, full := nodes[:8], nodes[8:]
	owner, reader, longer := signers[0], full[0], provide(0)
	old := owner.save(provide(0))
	for _, n := range full {
		n.kill()
		n.adjust = func(cfg *Config) { cfg.Quota = 1 }
		n.start().awaitServing()
	}
	longer.Addresses = longAddresses
	update := owner.save(longer)
	w.cut(func(a, b *node) bool { return a == reader && slices.Contains(signers, b) })
	if w.run(time.Minute); !reader.has(old) {
		t.Fatal("it has had room for the update")
	}
	reader.expect(content(0), update)

	// If nobody has the update, it may never have been saved.
	for _, n := range signers {
		n.kill()
	}
	full[1].expect(content(0), old)
}

func TestHoldersWhoCouldNotTakeARecordDoNotVouchThatThereIsNone(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*node){
		"a disk that has failed": func(n *node) { n.full = true },
		"a disk that had failed": func(n *node) {
			n.full = true
			n.w.after(50*time.Second, func() { n.full = false })
		},
		"a disk that is low": func(n *node) { n.DiskLow(errors.New("no space left on device")) },
		"a quota that is used up": func(n *node) {
			n.kill()
			n.adjust = func(cfg *Config) { cfg.Quota = 1 }
			n.start().awaitServing()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, lastIsOff := range []bool{false, true} {
				w := newWorld(t, 20)
				signers, full, reader := w.nodes[:8:8], w.nodes[8:20:20], w.addBehindNAT()
				signers[0].save(provide(1))
				for _, n := range full {
					fill(n)
				}
				signers[0].save(withdrawal(1))
				saved := signers[0].save(provide(0))
				kill(signers[:7])
				if lastIsOff {
					signers[7].kill()
				}
				w.cut(func(a, b *node) bool { return a == reader && b == signers[7] })
				w.run(time.Minute)
				if r := reader.find(content(1)); len(r.Records)+len(r.Unconfirmed) > 0 {
					t.Errorf("a withdrawn key has %d records (%v)", len(r.Records)+len(r.Unconfirmed), r.Err)
				}
				// The twelve are enough for the reader's roll call, though none of them may have heard of the record.
				if lastIsOff {
					w.expectNoDenial([]*node{reader}, 5*time.Minute)
					continue
				}
				reader.expect(content(0), saved)
				w.cut(func(_, _ *node) bool { return false })
				w.run(time.Minute)
				reader.expect(content(1))
			}
		})
	}
}
