package storage

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A wreck is a vault with several bad sectors, whose power is cut in the middle of its syncs.
type wreck struct {
	*pager
	dice *rand.Rand
	bad  map[uint64]bool
	// may has what each key may be after a cut, from the last that is confirmed on. The zero record is an end.
	may [][]record.Record
}

func (w *wreck) read() {
	for len(w.reads) > 0 {
		r := w.reads[0]
		w.reads = w.reads[1:]
		reading := disk.Reading{ID: r.ID}
		for i, extent := range r.Extents {
			value := w.saved[disk.InVault(extent.Address, "")]
			if w.bad[extent.Address] {
				value, reading.Unread, reading.Err = "", append(reading.Unread, i), errors.New("input/output error")
			}
			reading.Values = append(reading.Values, value)
		}
		w.Fetched(reading)
		w.net.Advance(0)
	}
}

func (w *wreck) confirm() {
	for key, versions := range w.may {
		w.may[key] = versions[len(versions)-1:]
	}
	w.sync(len(w.writes))
}

// tear keeps any of the vault's entries in a sync. Or it keeps all, and deletes the first few of the freed segments.
func (w *wreck) tear() {
	isWhole, freeing := w.dice.IntN(2) == 0, disk.Freeing(0, nil)
	for _, e := range w.writes {
		switch {
		case e.Shelf != disk.Vault:
		case e.Value == "":
			freeing = e
		case isWhole || w.dice.IntN(2) == 0:
			w.saved[disk.InVault(e.Address(), "")] = e.Value
		}
	}
	for _, n := range slices.Sorted(maps.Keys(w.segmentsOnDisk())) {
		if !isWhole || n >= freeing.Address()/disk.SegmentSize || w.dice.IntN(3) == 0 {
			break
		}
		maps.DeleteFunc(w.saved, func(e disk.Entry, _ string) bool {
			return e.Shelf == disk.Vault && e.Address()/disk.SegmentSize == n && !freeing.Spares(n)
		})
	}
	w.cutPower()
}

// check compares what a start has loaded with what was confirmed. It reads past the bad sectors.
func (w *wreck) check(t *testing.T, seed uint64) {
	t.Helper()
	for key, versions := range w.may {
		var has record.Record
		if st := w.vault.stubs.find(placeOf(key)); st != nil {
			c, _ := parseVaultValue(w.saved[disk.InVault(w.vault.address(st.at), "")])
			has = c.Record
		}
		if !slices.Contains(versions, has) {
			t.Fatalf("seed %d: key %d is not as it was confirmed, and is gone: %t", seed, key, has == record.Record{})
		}
		w.may[key] = []record.Record{has}
	}
}

func TestPowerCutsBesideBadSectorsLoseNoCopyAndBringNoneBack(t *testing.T) {
	const keys = 12
	detours := 0
	for seed := range uint64(200) {
		w := &wreck{pager: library(keys, 1), dice: rand.New(rand.NewPCG(seed, 1)), bad: map[uint64]bool{}}
		for key := range keys {
			w.may = append(w.may, []record.Record{fresh(key, 0).Record})
		}
		for range 400 {
			key := w.dice.IntN(keys)
			st := w.vault.stubs.find(placeOf(key))
			switch roll := w.dice.IntN(100); {
			case roll < 15:
				w.net.Advance(sweepPeriod / 10)
				c := long(key, 0, w.net.Since(start))
				w.With([]keyspace.Point{c.Point}, func(err error) {
					if err != nil {
						return
					}
					if held, taken, _ := w.Put(w.net.Now(), c); taken {
						w.save(&held)
						w.may[key] = append(w.may[key], c.Record)
					}
				})
			case roll < 20 && st != nil && !w.vault.moves.running:
				w.bury(placeOf(key))
				w.may[key] = append(w.may[key], record.Record{})
			case roll < 26 && st != nil && len(w.bad) < 4:
				w.bad[w.vault.address(st.at)] = true
			case roll == 26:
				clear(w.bad)
			case roll < 30:
				w.sweep()
			case roll < 38:
				w.vault.end = nextSegment(w.vault.end) // This stands for a segment's worth of updates.
			case roll < 48:
				if len(w.vault.spared) > 0 {
					detours++
				}
				w.tear()
				w.check(t, seed)
			case roll < 65:
				w.confirm()
			default:
				w.read()
				w.net.Advance(0)
				w.trim()
			}
		}
	}
	if t.Log(detours); detours < 20 {
		t.Errorf("only %d cuts came while a segment was spared", detours)
	}
}

func placeOf(key int) wire.Place {
	c := fresh(key, 0)
	c.owner = c.Record.Version().Owner
	return c.Place()
}
