//go:build !race

package dht

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
)

func TestRecordsThatAreOnDiskAloneOutliveRestartsAndAllTheirHolders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	join := func(count int, through int) {
		for range count {
			n := w.add()
			n.adjust = func(cfg *Config) { cfg.Resident = 1 }
			n.startWith(w.nodes[through].contact)
			w.run(50 * time.Millisecond)
		}
		w.run(2 * time.Minute)
	}
	join(10, 0)
	var saved []record.Record
	for i := range 60 {
		saved = append(saved, w.nodes[1].save(provide(i)))
	}
	away := w.nodes[2]
	away.kill()
	for i := range 20 {
		saved[i] = w.nodes[1].save(provide(i))
	}
	w.nodes[1].kill()
	away.start().awaitServing()
	for i, r := range saved {
		if !away.has(r) || away.written(disk.Held) > 0 {
			t.Fatalf("the member that was away serves without key %d, or has not moved its copies", i)
		}
	}
	join(40, 0)
	for _, n := range w.nodes[:10] {
		n.kill()
	}
	w.run(time.Minute)
	for i, r := range saved {
		w.nodes[10+i%40].expect(content(i), r)
	}
}

func TestABadSectorKeepsNoFileOfTheVaultIfOthersHoldItsRecords(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n, owner := w.nodes[2], w.nodes[1]
	n.adjust = func(cfg *Config) { cfg.Resident = 1 }
	n.restartOn(n.saved)
	w.run(time.Minute)
	var saved []record.Record
	for i := range 60 {
		saved = append(saved, owner.save(Intent{Key: content(i), Lifetime: 24 * time.Hour}))
	}
	w.run(time.Minute)
	kill([]*node{n, owner})
	for e, value := range n.saved {
		isIn := func(r record.Record) bool { return strings.HasSuffix(value, r.Signed()) }
		if e.Shelf == disk.Vault && slices.ContainsFunc(saved[:20], isIn) {
			n.scratched = append(n.scratched, e.Address())
		}
	}
	n.saved[disk.InVault(4*disk.SegmentSize, "")] = "" // So most of the vault is dead.
	n.start()
	w.run(30 * time.Minute)
	if segments := n.saved[Entry{Shelf: disk.Peers, Key: storage.SegmentsKey}]; len(n.scratched) < 20 || segments != "4" {
		t.Fatalf("with %d copies that cannot be read, the vault has the segments %q", len(n.scratched), segments)
	}
	for i, r := range saved {
		isCopy := func(address uint64) bool {
			return address >= 4*disk.SegmentSize && strings.HasSuffix(n.saved[disk.InVault(address, "")], r.Signed())
		}
		if !slices.ContainsFunc(n.vaultAddresses(), isCopy) {
			t.Errorf("key %d has not moved", i)
		}
	}
}

func (n *node) vaultAddresses() (addresses []uint64) {
	for e := range n.saved {
		if e.Shelf == disk.Vault {
			addresses = append(addresses, e.Address())
		}
	}
	return addresses
}
