package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// testdata/format-1.zip was written by this package at commit 29c9538. It has oldEntries, and an archive
// of one fold in which each of the first oldMarks keys has the mark oldMark plus that key, above a floor of oldFloor.
const (
	oldMarks                 = 100
	oldMark, oldFloor uint64 = 1_800_000_000_000, 1_799_000_000_000
)

var oldEntries = model{
	{disk.Held, "copy"}: "\x01new headand the rest", {disk.Marks, "mark"}: "a numberand more",
	{disk.Peers, "size"}: "7", {disk.Peers, "table"}: "contacts",
}

func oldFolder(t *testing.T) string {
	zipped, err := zip.OpenReader("testdata/format-1.zip")
	check(t, err)
	dir := t.TempDir()
	check(t, errors.Join(os.CopyFS(dir, zipped), zipped.Close()))
	return dir
}

func expectOldMarks(t *testing.T, s *Store, folds uint64) {
	t.Helper()
	for key := range uint64(oldMarks + 1) {
		want := record.SeqOf(oldMark+key, 0)
		if key == oldMarks {
			want = 0
		}
		if got := s.Answer([]dht.Entry{disk.Question{Key: key, Folds: folds}.Entry()}); len(got) != 1 || got[0].Seq != want || got[0].LostUntil != oldFloor {
			t.Fatalf("the archive answers %v, want %d", got, want)
		}
	}
}

func TestAFolderOfFormat1OpensWholeAndItsMarksBecomeRanks(t *testing.T) {
	dir := oldFolder(t)
	s := open(t, dir, oldEntries)
	if expectOldMarks(t, s, 1); !bytes.HasPrefix(image(t, s), []byte(magic)) {
		t.Error("an earlier release would still take the log for its own")
	}
	// The first fold rewrites some pages, and the later ones all of them, since the archive doubles.
	added := []dht.Entry{{Shelf: disk.Marks, Key: "other", Value: "a longer value than a number"}}
	for i, size := range []uint64{10, 4 * foldSize} {
		fold := disk.Fold{Number: uint64(i + 2), Top: oldMark + oldMarks}
		for key := range size {
			fold.Marks = append(fold.Marks, disk.Mark{Key: 1000 + key, Seq: record.SeqOf(oldMark, key), Issued: oldMark})
		}
		check(t, errors.Join(s.Write(append(added, fold.Entry())), s.Close()))
		s = open(t, dir, oldEntries.with(added))
		expectOldMarks(t, s, fold.Number)
	}
	check(t, errors.Join(s.compact(), s.Close()))
	open(t, dir, oldEntries.with(added))
}

// It may have returned a record that lies exactly at a floor, for which it makes no mark.
func TestTheArchiveIsNotReliedOnIfAReleaseWithoutOneRanLast(t *testing.T) {
	dir, entries := oldFolder(t), []dht.Entry{{Shelf: disk.Marks, Key: "floor", Value: "a number"}}
	path := filepath.Join(dir, Name)
	log, err := os.ReadFile(path)
	check(t, err)
	h, err := parseHead(log)
	check(t, err)
	check(t, os.WriteFile(path, append(log[:h.end], h.frame(entries)...), 0o600))
	s := open(t, dir, oldEntries.with(entries))
	if got := s.Answer([]dht.Entry{disk.Question{Key: 1, Folds: 1}.Entry()}); len(got) > 0 {
		t.Errorf("the archive answers %v", got)
	}
}
