package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
)

// VaultName is the folder, beside the log, that has the segments of a large store.
const VaultName = "held"

// The file spareName takes up spareSize bytes, and is given up when the disk is full. The writes that are under way
// then succeed, and the peer hears that room is low before any fails.
const spareName, spareSize = "spare", 4 << 20

// A vault is the shelf disk.Vault. Only fetch may be called while another method runs.
type vault struct {
	system System
	dir    string
	// damaged is how many bytes that had been durable could not be read at the start.
	damaged int64

	// mu guards the map against fetch. Nothing else changes it.
	mu       sync.Mutex
	segments map[uint64]*segment
}

// open finds the segments of an earlier life.
func (v *vault) open(system System, dir string) error {
	v.system, v.dir, v.segments = system, dir, map[uint64]*segment{}
	listed, err := files.List(dir)
	if files.Absent(dir) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, file := range listed {
		name, damaged := strings.CutSuffix(file.Name(), damagedSuffix)
		s, ok := v.segmentNamed(name)
		if !ok {
			continue
		}
		if v.segments[s.number] != nil {
			// A salvage that was cut short leaves both files. If this fails, the next start tries again.
			_ = os.Rename(s.path+damagedSuffix, s.path+salvagedSuffix)
			continue
		}
		v.segments[s.number] = s
		if damaged {
			err = s.salvage()
		}
		if err == nil {
			err = s.resume()
		}
		if err != nil {
			return s.withAdvice(err)
		}
	}
	return system.SyncFolder(dir)
}

// read gives keep the entries in order, and then the address to go on at. That is in a new segment, so that nothing
// is ever written over the remains of a write that was cut short.
func (v *vault) read(keep func(dht.Entry)) error {
	numbers := slices.Sorted(maps.Keys(v.segments))
	v.damaged = 0
	for _, n := range numbers {
		damaged, err := v.segments[n].scan(keep)
		if err != nil {
			return v.segments[n].withAdvice(err)
		}
		v.damaged += damaged
	}
	if v.damaged > 0 {
		keep(disk.Forgot(true))
	}
	if len(numbers) > 0 {
		keep(disk.InVault((slices.Max(numbers)+1)*disk.SegmentSize, ""))
	}
	return nil
}

// write makes those of entries durable that are for the vault. It may be tried again if it fails.
func (v *vault) write(entries []dht.Entry) error {
	bySegment, freeing := map[uint64][]dht.Entry{}, disk.Freeing(0, nil)
	for _, e := range entries {
		if e.Shelf != disk.Vault {
			continue
		}
		if n := e.Address() / disk.SegmentSize; e.Value == "" {
			freeing = e
		} else {
			bySegment[n] = append(bySegment[n], e)
		}
	}
	for _, n := range slices.Sorted(maps.Keys(bySegment)) {
		if err := v.segment(n).append(bySegment[n]); err != nil {
			return err
		}
	}
	return v.free(freeing)
}

// writeOrSpare is write, but tries once more without the spare file. Systems differ in their errors for a full disk.
func (v *vault) writeOrSpare(entries []dht.Entry) error {
	err := v.write(entries)
	if err != nil && files.Remove(filepath.Join(v.dir, spareName)) == nil {
		return v.write(entries)
	}
	return err
}

// segment returns the one with a number, which may be new.
func (v *vault) segment(number uint64) *segment {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.segments[number] == nil {
		v.segments[number] = v.newSegment(number, newHead().seed)
	}
	return v.segments[number]
}

// free deletes the segments that e says. Each is gone for good before the next goes, or an older version could come
// back.
func (v *vault) free(e dht.Entry) error {
	for _, n := range slices.Sorted(maps.Keys(v.segments)) {
		if n >= e.Address()/disk.SegmentSize || e.Spares(n) {
			continue
		}
		if err := v.segments[n].remove(); err != nil {
			return err
		}
		v.mu.Lock()
		delete(v.segments, n)
		v.mu.Unlock()
	}
	return nil
}

// tidy makes the spare file if it is missing, and fails if there is no room for it.
func (v *vault) tidy() error {
	path := filepath.Join(v.dir, spareName)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := v.putBack(); err != nil {
		return err
	}
	return v.system.Replace(path, func(f File) error { return extend(f, 0, spareSize) })
}

// putBack restores the segments that were deleted while they were open.
func (v *vault) putBack() (err error) {
	for _, s := range v.segments {
		err = errors.Join(err, s.putBack())
	}
	return err
}

func (v *vault) fetch(r disk.Read) disk.Reading {
	reading := disk.Reading{ID: r.ID, Values: make([]string, len(r.Extents))}
	for i, extent := range r.Extents {
		v.mu.Lock()
		s := v.segments[extent.Address/disk.SegmentSize]
		v.mu.Unlock()
		if s == nil {
			continue
		}
		value, err := s.fetch(extent)
		if err != nil {
			reading.Unread, reading.Err = append(reading.Unread, i), err
		}
		reading.Values[i] = value
	}
	return reading
}

func (v *vault) close() (err error) {
	for _, s := range v.segments {
		err = errors.Join(err, s.close())
	}
	return err
}

// Fetch answers a Read. Unlike the other methods, it may be called at any time and by many at once.
func (s *Store) Fetch(r disk.Read) disk.Reading { return s.vault.fetch(r) }

// Unreadable returns how many bytes of the records that the peer holds for others were found damaged by Read.
// They are left out, since the peer's neighbours have them.
func (s *Store) Unreadable() int64 { return s.vault.damaged }

func (s *Store) tidyVault() error {
	if len(s.vault.segments) == 0 || !s.inPlace() {
		return nil
	}
	return s.vault.tidy()
}
