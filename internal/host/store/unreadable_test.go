package store

import (
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// A scratchedSystem cannot read one byte, and so many more, of the files whose paths begin with prefix, unless that
// is empty.
type scratchedSystem struct {
	OS
	prefix   string
	at, more int64
	// only, if set, is the one file that is scratched. Another in its place lies elsewhere on the disk.
	only os.FileInfo
}

type scratchedFile struct {
	File
	system *scratchedSystem
}

func (s *scratchedSystem) Open(path string, flags int) (File, error) {
	file, err := s.OS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return scratchedFile{file, s}, nil
}

func (f scratchedFile) ReadAt(b []byte, at int64) (int, error) {
	s := f.system
	touches := at <= s.at+s.more && s.at < at+int64(len(b))
	if info, _ := f.Stat(); s.only != nil && !os.SameFile(info, s.only) {
		touches = false
	}
	if touches && s.prefix != "" && strings.HasPrefix(f.Name(), s.prefix) {
		return 0, &os.PathError{Op: "read", Path: f.Name(), Err: syscall.EIO}
	}
	return f.File.ReadAt(b, at)
}

func TestASegmentThatCannotBeReadLosesNothingUntilItsOperatorSaysSo(t *testing.T) {
	dir, entries := t.TempDir(), inSegment(0, 2000)
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(entries), s.Close()))
	path := s.vault.segments[0].path
	start := func(scratched string) (kept int, _ error) {
		s, err := OpenOn(&scratchedSystem{prefix: scratched, at: 5 * sector, more: mostBadSectors * sector}, dir)
		check(t, err)
		err = s.Read(func(e dht.Entry) {
			if slices.Contains(entries, e) {
				kept++
			}
		})
		return kept, errors.Join(err, s.Close())
	}
	if _, err := start(path); err == nil || !strings.Contains(err.Error(), "move "+path+" to "+path+damagedSuffix) {
		t.Fatalf("the start ends with %v", err)
	}
	if kept, err := start(""); err != nil || kept != len(entries) {
		t.Fatalf("once the disk is back it has %d entries (%v)", kept, err)
	}
	check(t, os.Rename(path, path+damagedSuffix))
	for range 2 {
		if kept, err := start(path + damagedSuffix); err != nil || kept < len(entries)-(mostBadSectors+1)*sector/200-1 {
			t.Errorf("after the salvage it has %d entries (%v)", kept, err)
		}
	}
}

func TestAStartSurvivesABadSectorInTheVault(t *testing.T) {
	dir, entries := t.TempDir(), inSegment(0, 200)
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(entries), s.Close()))
	for _, at := range []int64{0, 5 * sector} {
		s, err := OpenOn(&scratchedSystem{prefix: s.vault.dir, at: at}, dir)
		check(t, err)
		var got []dht.Entry
		check(t, errors.Join(s.Read(func(e dht.Entry) { got = append(got, e) }), s.Close()))
		if told := slices.Contains(got, disk.Forgot(true)); !told || len(got) < len(entries)-sector/200 {
			t.Errorf("it has %d entries, and tells the peer that some are lost: %t", len(got), told)
		}
	}
	if _, got := reopened(t, dir); !slices.Equal(got[:len(got)-1], entries) {
		t.Errorf("once the sector can be read it has %d entries", len(got)-1)
	}
}

// A fickleFile fails the reads whose numbers lie in a range.
type fickleFile struct{ reads, from, to int }

func (f *fickleFile) ReadAt(b []byte, _ int64) (int, error) {
	f.reads++
	if f.from <= f.reads && f.reads <= f.to {
		return 0, syscall.EIO
	}
	return len(b), nil
}

func TestADiskThatIsAwayForAnyStretchHasNoBadSectors(t *testing.T) {
	const sectors = 8
	for from := range 2 * sectors {
		for to := from; to <= 2*sectors; to++ {
			if bad, _ := badSectors(io.NewSectionReader(&fickleFile{0, from, to}, 0, sectors*sector)); bad != nil {
				t.Fatalf("if reads %d to %d fail, %v are given up", from, to, bad)
			}
		}
	}
}

func TestABadSectorInTheArchiveStopsWritesOnlyForAWhile(t *testing.T) {
	for at, least := range map[int64]uint64{0: foldSize, 3 * pageSize: foldSize * 19 / 10} {
		system := &scratchedSystem{at: at}
		s, err := OpenOn(system, t.TempDir())
		check(t, err)
		check(t, s.Write(foldOf(1)))
		system.prefix, system.only = s.archivePath(), statOf(t, s.archivePath())
		check(t, os.Link(s.archivePath(), s.path+".old")) // So no new file gets its number.
		for range foldTries {
			if s.Write(foldOf(2)) == nil {
				t.Fatal("marks are given up too soon")
			}
		}
		check(t, s.Write(foldOf(2)))
		if exact := inquire(t, s, 2); exact < least {
			t.Errorf("%d marks came back", exact)
		}
		check(t, errors.Join(s.Write(foldOf(3)), s.Close()))
	}
}

func statOf(t *testing.T, path string) os.FileInfo {
	info, err := os.Stat(path)
	check(t, err)
	return info
}

func TestASecondNodeIsKeptOutThoughTheLockFileIsDeleted(t *testing.T) {
	dir := t.TempDir()
	if os.Remove(open(t, dir, nil).lock.file.Path()) != nil {
		t.Skip("this system does not delete an open file")
	}
	if _, err := Open(dir); !errors.Is(err, ErrInUse) {
		t.Errorf("the second start ends with %v", err)
	}
}

func TestAnArchiveThatCannotBeReadSaysSoAndLosesNoMark(t *testing.T) {
	for _, at := range []int64{0, 3 * pageSize} {
		system := &scratchedSystem{at: at}
		s, err := OpenOn(system, t.TempDir())
		check(t, err)
		check(t, s.Write(foldOf(1)))
		system.prefix = s.archivePath()
		var questions []dht.Entry
		for key := range uint64(foldSize) {
			questions = append(questions, disk.Question{Key: key, Folds: 1}.Entry())
		}
		answers := s.Answer(questions)
		told := slices.ContainsFunc(answers, func(a disk.Answer) bool { return errors.Is(a.Err, syscall.EIO) })
		if err := s.Write(foldOf(2)); err == nil || !told || len(answers) != foldSize {
			t.Errorf("a fold ends with %v; there are %d answers, and some have the error: %v", err, len(answers), told)
		}
		system.prefix = ""
		check(t, s.Write(foldOf(2)))
		if exact := inquire(t, s, 2); exact != 2*foldSize {
			t.Errorf("%d marks came back", exact)
		}
		check(t, s.Close())
	}
}

func TestALogIsNotReplacedBeforeTheCopiesThatHaveLeftItAreInTheVault(t *testing.T) {
	dir, logged := t.TempDir(), []dht.Entry{{Key: "moving", Value: "copy"}}
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(logged), os.WriteFile(s.vault.dir, nil, 0o600))) // A file is in the vault's way.
	if s.Replace(slices.Values(inSegment(0, 1))) == nil {
		t.Fatal("it is said to be durable")
	}
	check(t, errors.Join(s.Close(), os.Remove(s.vault.dir)))
	open(t, dir, model{}.with(logged))
}

func TestDamageInALargeWriteCostsASalvageOnlyItsParts(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	var entries []dht.Entry
	for i := range 1000 {
		entries = append(entries, dht.Entry{Key: strconv.Itoa(i), Value: strings.Repeat("x", 120)})
	}
	began := s.head.end
	check(t, s.Write(entries))
	for name, c := range map[string]struct {
		harm     func(log []byte)
		mostLost int
	}{
		"a bit":              {func(log []byte) { log[10*sector]++ }, 16},
		"the frame's length": {func(log []byte) { log[began+4]++ }, 0},
		"a sector":           {func(log []byte) { clear(log[10*sector:][:sector]) }, 64},
	} {
		log, kept := image(t, s), 0
		c.harm(log)
		check(t, salvage(log, func(e dht.Entry) {
			if kept++; !slices.Contains(entries, e) {
				t.Errorf("with %s damaged, it makes up %v", name, e)
			}
		}))
		if lost := len(entries) - kept; lost > c.mostLost {
			t.Errorf("%s costs %d entries", name, lost)
		}
	}
}

func TestASalvageTakesNoPartOfAWriteThatWasCutShort(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	filler := dht.Entry{Key: "filler", Value: strings.Repeat("x", sector)}
	torn := s.head.frame([]dht.Entry{filler, {Key: "k", Value: "never confirmed"}})
	_, err := s.file.WriteAt(torn[frameHead:], s.head.end+frameHead)
	check(t, errors.Join(err, s.Write([]dht.Entry{{Key: "k", Value: "confirmed"}})))
	check(t, salvage(image(t, s), func(e dht.Entry) {
		if e.Value != "confirmed" {
			t.Errorf("it keeps %.20q", e.Value)
		}
	}))
}
