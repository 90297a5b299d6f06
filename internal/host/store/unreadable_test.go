package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// A scratchedSystem cannot read one byte of the files whose paths begin with prefix, unless that is empty.
type scratchedSystem struct {
	OS
	prefix string
	at     int64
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
	touches := at <= s.at && s.at < at+int64(len(b))
	if touches && s.prefix != "" && strings.HasPrefix(f.Name(), s.prefix) {
		return 0, &os.PathError{Op: "read", Path: f.Name(), Err: syscall.EIO}
	}
	return f.File.ReadAt(b, at)
}

func TestASegmentThatCannotBeReadLosesNothingUntilItsOperatorSaysSo(t *testing.T) {
	dir, entries := t.TempDir(), inSegment(0, 200)
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(entries), s.Close()))
	path := s.vault.segments[0].path
	start := func(scratched string) (kept int, _ error) {
		s, err := OpenOn(&scratchedSystem{prefix: scratched, at: 5 * sector}, dir)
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
		if kept, err := start(path + damagedSuffix); err != nil || kept < len(entries)-sector/200-1 {
			t.Errorf("after the salvage it has %d entries (%v)", kept, err)
		}
	}
}

func TestAStartSurvivesABadSectorInTheVault(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(inSegment(0, 200)), s.Close()))
	s, err := OpenOn(&scratchedSystem{prefix: s.vault.dir, at: 5 * sector}, dir)
	check(t, err)
	err = s.Read(func(dht.Entry) {})
	check(t, s.Close())
	knownbug.Shows(t, "U7", errors.Is(err, syscall.EIO), "the start fails until the operator has renamed the file")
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
