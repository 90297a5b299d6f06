package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// inSegment returns n entries that follow each other from the start of a segment.
func inSegment(number uint64, n int) (entries []dht.Entry) {
	address := number*disk.SegmentSize + disk.SegmentHead
	for i := range n {
		value := fmt.Sprint(address) + strings.Repeat("x", 200+i%7)
		entries, address = append(entries, disk.InVault(address, value)), address+uint64(disk.FrameSize(len(value)))
	}
	return entries
}

// reopened returns the store in dir, and the entries of its vault.
func reopened(t *testing.T, dir string) (s *Store, entries []dht.Entry) {
	t.Helper()
	s, err := Open(dir)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	check(t, s.Read(func(e dht.Entry) { entries = append(entries, e) }))
	return s, entries
}

func fetch(s *Store, e dht.Entry) disk.Reading {
	return s.Fetch(disk.Read{Extents: []disk.Extent{{Address: e.Address(), Length: len(e.Value)}}})
}

func scanned(t *testing.T, s *segment, file io.ReaderAt, size int) (entries []dht.Entry, damaged int64) {
	t.Helper()
	keep := func(e dht.Entry) { entries = append(entries, e) }
	salvaged, err := readAround(file, int64(size))
	check(t, err)
	damaged, err = s.scanFrom(io.NewSectionReader(bytes.NewReader(salvaged), 0, int64(size)), keep)
	check(t, err)
	return entries, damaged
}

func segmentImage(t *testing.T, s *Store) []byte {
	t.Helper()
	b, err := os.ReadFile(s.vault.segments[0].path)
	check(t, err)
	return b
}

func TestTheVaultGivesBackWhatIsNotFreedAndGoesOnInANewSegment(t *testing.T) {
	dir, kept := t.TempDir(), slices.Concat(inSegment(1, 2000), inSegment(3, 10))
	s := open(t, dir, nil)
	check(t, s.Write(slices.Concat(inSegment(0, 10), kept[:5])))
	check(t, s.Write(append(slices.Clone(kept[5:]), disk.InVault(disk.SegmentSize, ""))))
	check(t, errors.Join(s.Tidy(), s.Close()))
	s, got := reopened(t, dir)
	if !slices.Equal(got, append(slices.Clone(kept), disk.InVault(4*disk.SegmentSize, ""))) || s.Unreadable() > 0 {
		t.Fatalf("it has %d entries, and %d bytes are unreadable", len(got), s.Unreadable())
	}
	for _, e := range kept {
		if r := fetch(s, e); r.Err != nil || r.Values[0] != e.Value {
			t.Fatalf("a read gave %v", r)
		}
	}
}

func TestASparedSegmentOutlastsLaterOnesUntilItIsFreedToo(t *testing.T) {
	s, spared, later := open(t, t.TempDir(), nil), inSegment(1, 1)[0], inSegment(2, 1)[0]
	check(t, s.Write(slices.Concat(inSegment(0, 1), []dht.Entry{spared, later}, inSegment(3, 1))))
	check(t, s.Write([]dht.Entry{disk.Freeing(3*disk.SegmentSize, []uint64{spared.Address()})}))
	if len(s.vault.segments) != 2 || fetch(s, spared).Values[0] != spared.Value {
		t.Errorf("it has the segments %v", s.vault.segments)
	}
	check(t, s.Write([]dht.Entry{disk.Freeing(3*disk.SegmentSize, nil)}))
	if len(s.vault.segments) != 1 {
		t.Errorf("it still has the segments %v", s.vault.segments)
	}
}

func TestAPowerCutLosesNothingConfirmedOfTheVault(t *testing.T) {
	const sector, each = 512, 20
	r, s, entries := rand.New(rand.NewPCG(2, 2)), open(t, t.TempDir(), nil), inSegment(0, 20*each)
	check(t, s.Write(entries[:each]))
	for confirmed := each; confirmed < len(entries); confirmed += each {
		before := segmentImage(t, s)
		check(t, s.Write(entries[confirmed:][:each]))
		after := segmentImage(t, s)
		for range 10 {
			cut := append(slices.Clone(before), make([]byte, r.IntN(len(after)-len(before)))...)
			for at := headSize; at < len(cut); at += sector {
				if r.IntN(4) > 0 {
					copy(cut[at:min(at+sector, len(cut))], after[at:])
				}
			}
			got, damaged := scanned(t, s.vault.segments[0], bytes.NewReader(cut), len(cut))
			invented := slices.ContainsFunc(got, func(e dht.Entry) bool { return !slices.Contains(entries, e) })
			if damaged > 0 || invented || !slices.Equal(got[:confirmed], entries[:confirmed]) {
				t.Fatalf("of %d confirmed entries it has %d, and calls %d bytes damaged", confirmed, len(got), damaged)
			}
		}
	}
}

func TestDamageToASegmentCostsOnlyTheRecordsInItAndIsReported(t *testing.T) {
	s, entries := open(t, t.TempDir(), nil), inSegment(0, 200)
	check(t, s.Write(entries))
	whole, perSector := segmentImage(t, s), sector/len(entries[0].Value)+1
	harmed := func(harm func([]byte)) io.ReaderAt {
		b := slices.Clone(whole)
		harm(b)
		return bytes.NewReader(b)
	}
	for name, c := range map[string]struct {
		file     io.ReaderAt
		mostLost int
	}{
		"a flipped bit":        {harmed(func(b []byte) { b[3*sector]++ }), 1},
		"a zeroed sector":      {harmed(func(b []byte) { clear(b[2*sector:][:sector]) }), perSector},
		"an unreadable sector": {scratched{bytes.NewReader(whole), 5 * sector}, perSector},
		"a lost end":           {bytes.NewReader(whole[:len(whole)-sector]), perSector},
		"a zeroed head":        {harmed(func(b []byte) { clear(b[:headSize]) }), 0},
		"an unreadable head":   {scratched{bytes.NewReader(whole), 0}, 0},
	} {
		got, damaged := scanned(t, s.vault.segments[0], c.file, len(whole))
		lost := len(entries) - len(got)
		invented := slices.ContainsFunc(got, func(e dht.Entry) bool { return !slices.Contains(entries, e) })
		if invented || lost > c.mostLost || (damaged > 0) != (c.mostLost > 0) {
			t.Errorf("%s costs %d entries, and %d bytes are reported", name, lost, damaged)
		}
	}
}

func TestAReadNeverGivesADamagedRecord(t *testing.T) {
	s, entries := open(t, t.TempDir(), nil), inSegment(0, 2)
	check(t, s.Write(entries))
	_, err := s.vault.segments[0].file.Load().WriteAt([]byte("rot"), headSize+100)
	check(t, err)
	if lost, whole := fetch(s, entries[0]), fetch(s, entries[1]); lost.Values[0] != "" || whole.Values[0] == "" {
		t.Errorf("the reads gave %v and %v", lost, whole)
	}
}

func TestAVaultThatHasBeenAwayLosesNothingAndItsMountPointStaysBare(t *testing.T) {
	dir, entries := filepath.Join(t.TempDir(), "mount"), inSegment(0, 2)
	check(t, os.Mkdir(dir, 0o700))
	s := open(t, dir, nil)
	check(t, s.Write(entries[:1]))
	check(t, errors.Join(s.file.Close(), s.vault.segments[0].file.Load().Close()))
	check(t, errors.Join(os.Rename(dir, dir+" away"), os.Mkdir(dir, 0o700)))
	if fetch(s, entries[0]).Err == nil || s.Write(entries[1:]) == nil || s.Tidy() == nil {
		t.Fatal("something succeeded without the disk")
	}
	check(t, errors.Join(os.Remove(dir), os.Rename(dir+" away", dir)))
	check(t, errors.Join(fetch(s, entries[0]).Err, s.Write(entries[1:]), s.Close()))
	if _, got := reopened(t, dir); !slices.Equal(got[:2], entries) {
		t.Errorf("it has %d entries", len(got))
	}
}

func TestAVaultThatIsDeletedWhileItIsOpenIsPutBack(t *testing.T) {
	dir, entries := t.TempDir(), slices.Concat(inSegment(0, 5), inSegment(1, 5))
	s := open(t, dir, nil)
	check(t, s.Write(entries[:8]))
	if os.RemoveAll(filepath.Join(dir, VaultName)) != nil {
		t.Skip("this system does not delete an open file")
	}
	check(t, errors.Join(s.Write(entries[8:]), s.Tidy(), s.Close()))
	if _, got := reopened(t, dir); !slices.Equal(got[:len(got)-1], entries) {
		t.Errorf("it has %d entries", len(got)-1)
	}
}
