//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/identity"
)

// FuzzRestore puts other bytes in the place of some in one entry of a sound disk. A peer must refuse that or run.
func FuzzRestore(f *testing.F) {
	for i := range uint8(40) {
		f.Add(i, i, uint8(1), "\x02", i%4 == 0)
	}
	var n *node
	var sound []Entry
	f.Fuzz(func(t *testing.T, i, at, length uint8, other string, inVault bool) {
		if n == nil {
			n, sound = stoppedWithRecords(t)
		}
		w, entries := n.w, slices.Clone(sound)
		e := &entries[int(i)%len(entries)]
		e.Value = e.Value[:min(int(at), len(e.Value))] + other + e.Value[min(int(at)+int(length), len(e.Value)):]
		if inVault {
			entries = append(slices.Clone(sound), disk.InVault(disk.SegmentHead, string(make([]byte, 10))+e.Value))
		}
		cfg := Config{Rules: w.rules, Self: n.contact.ID, Keys: identity.NewKeyring(n.secret), Local: []netip.AddrPort{n.contact.Addr}, Out: new(Output), Resident: 1 << 20}
		if p, err := New(w.now, cfg, slices.Values(entries)); err == nil {
			p.Wake(w.now.Add(time.Second))
			p.Status(w.now.Add(time.Second))
			_ = slices.Collect(p.Snapshot(AtOnce))
		}
	})
}

func stoppedWithRecords(t *testing.T) (n *node, entries []Entry) {
	w := newWorld(t, 9)
	n = w.nodes[1]
	n.save(renewed(0))
	w.nodes[2].save(renewed(1))
	n.find(content(1))
	n.stop()
	for e, value := range n.saved {
		entries = append(entries, Entry{Shelf: e.Shelf, Key: e.Key, Value: value})
	}
	return n, sorted(entries)
}
