package store

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
)

const foldSize = 5000

// foldOf returns a fold in which each key's mark, and its time of issue, is one more than the key.
func foldOf(number uint64) []dht.Entry {
	f := disk.Fold{Number: number, Top: (number - 1) * foldSize}
	for key := f.Top; key < f.Top+foldSize; key++ {
		f.Marks = append(f.Marks, disk.Mark{Key: key, Seq: key + 1, Issued: key + 1})
	}
	return []dht.Entry{f.Entry()}
}

// inquire asks for the marks of so many folds, and counts the answers that are exact. None may be too low unless it says so.
func inquire(t *testing.T, s *Store, folds uint64) (exact uint64) {
	t.Helper()
	var questions []dht.Entry
	for key := range folds * foldSize {
		questions = append(questions, disk.Question{Key: key, Folds: folds}.Entry())
	}
	check(t, s.Write(questions))
	for _, a := range s.Answer(questions) {
		if max(a.Seq, a.LostUntil) <= a.Key {
			t.Fatalf("the mark %d has become %d", a.Key+1, a.Seq)
		} else if a.Seq == a.Key+1 && a.LostUntil <= a.Key+1 {
			exact++
		}
	}
	return exact
}

func TestTheArchiveGrowsAndGivesBackEveryMark(t *testing.T) {
	const folds = 8
	dir := t.TempDir()
	s := open(t, dir, nil)
	for n := range uint64(folds) {
		check(t, s.Write(foldOf(n+1)))
	}
	check(t, s.Write(foldOf(folds))) // A write may be tried again.
	check(t, s.Close())
	s = open(t, dir, nil)
	unseen := s.Answer([]dht.Entry{disk.Question{Key: 1 << 40, Folds: folds}.Entry()})
	if exact := inquire(t, s, folds); exact != folds*foldSize || len(unseen) != 1 || unseen[0].Seq != 0 {
		t.Errorf("%d marks came back, and %v for a key that has none", exact, unseen)
	}
}

func TestAnArchiveThatIsLostDamagedOrOutOfDateGivesNoMarkTooLow(t *testing.T) {
	for name, spoil := range map[string]func(now, before []byte) []byte{
		"empty":         func(_, _ []byte) []byte { return nil },
		"from a backup": func(_, before []byte) []byte { return before },
		"cut short":     func(now, _ []byte) []byte { return now[:len(now)/2] },
		"zeroed":        func(now, _ []byte) []byte { clear(now[pageSize : 9*pageSize]); return now },
		"shifted":       func(now, _ []byte) []byte { copy(now[pageSize:], now[2*pageSize:]); return now },
		"torn":          func(now, before []byte) []byte { copy(now[pageSize:][:1536], before[pageSize:]); return now },
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, t.TempDir(), nil)
			var images [2][]byte
			for i := range images {
				var err error
				check(t, s.Write(foldOf(uint64(i+1))))
				images[i], err = os.ReadFile(s.archivePath())
				check(t, err)
			}
			check(t, os.WriteFile(s.archivePath(), spoil(images[1], images[0]), 0o600))
			inquire(t, s, 2)
			for n := uint64(3); n <= 5; n++ {
				check(t, s.Write(foldOf(n)))
			}
			if exact := inquire(t, s, 5); exact < 3*foldSize {
				t.Errorf("only %d marks came back, so it has not recovered", exact)
			}
		})
	}
}

// The marks are chosen to share a page, so that the archive has to double several times for one fold.
func TestAPageThatOverflowsDropsNoMark(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	check(t, s.Write(foldOf(1)))
	a, err := openArchive(s.system, s.archivePath())
	check(t, err)
	a.close()
	a.bits += 4
	fold := disk.Fold{Number: 2, Top: foldSize}
	var questions []dht.Entry
	for key := uint64(foldSize); len(fold.Marks) < 2*pageMarks; key++ {
		if a.pageOf(key) == 0 {
			fold.Marks = append(fold.Marks, disk.Mark{Key: key, Seq: key + 1, Issued: key + 1})
			questions = append(questions, disk.Question{Key: key, Folds: 2}.Entry())
		}
	}
	check(t, s.Write([]dht.Entry{fold.Entry()}))
	answers := s.Answer(questions)
	lost := func(a disk.Answer) bool { return a.Seq != a.Key+1 || a.LostUntil != 0 }
	if len(answers) != len(questions) || slices.ContainsFunc(answers, lost) || inquire(t, s, 1) != foldSize {
		t.Error("marks were dropped")
	}
}

func TestAMarkForEverOutlastsEveryCutoff(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	lasting := disk.Fold{Number: 1, Marks: []disk.Mark{{Key: 1 << 40, Seq: 7, Issued: disk.Forever}}}
	later := disk.Fold{Number: 2, Top: 1, Cutoff: record.Millis(time.Now().AddDate(100, 0, 0))}
	for key := range uint64(foldSize) {
		later.Marks = append(later.Marks, disk.Mark{Key: key, Seq: 1, Issued: later.Cutoff})
	}
	check(t, s.Write([]dht.Entry{lasting.Entry(), later.Entry()}))
	if got := s.Answer([]dht.Entry{disk.Question{Key: 1 << 40, Folds: 2}.Entry()}); len(got) != 1 || got[0].Seq != 7 {
		t.Errorf("the archive answers %v", got)
	}
}

func TestAMarkOfTheHighestNumberLeavesTheArchiveLikeAnyOther(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	pinned, later := disk.Fold{Number: 1, Marks: []disk.Mark{{Key: 1 << 40, Seq: math.MaxUint64, Issued: 1}}}, disk.Fold{Number: 2, Top: 1, Cutoff: 2 * minute}
	for key := range uint64(foldSize) {
		later.Marks = append(later.Marks, disk.Mark{Key: key, Seq: 1, Issued: later.Cutoff})
	}
	check(t, s.Write([]dht.Entry{pinned.Entry(), later.Entry()}))
	if got := s.Answer([]dht.Entry{disk.Question{Key: 1 << 40, Folds: 2}.Entry()}); len(got) != 1 || got[0].Seq != 0 || got[0].LostUntil != 0 {
		t.Errorf("the archive answers %v", got)
	}
}

func TestAFoldThatCannotBeArchivedFailsAndLosesNothing(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	// The archive cannot grow while a folder has the name of its next file.
	check(t, s.Write(foldOf(1)))
	obstacle := filepath.Join(s.archivePath()+".new", "in the way")
	check(t, os.MkdirAll(obstacle, 0o700))
	n := uint64(2)
	for ; s.Write(foldOf(n)) == nil; n++ {
		if n == 8 {
			t.Fatal("every fold is said to be durable")
		}
	}
	check(t, os.Remove(obstacle))
	check(t, s.Write(foldOf(n)))
	check(t, s.Replace(func(func(dht.Entry) bool) {})) // So is a damaged log mended.
	if exact := inquire(t, s, n); exact != n*foldSize {
		t.Errorf("%d of %d marks came back", exact, n*foldSize)
	}
}

func TestTheArchiveIsStillAskedAfterASalvageHasLostItsFloors(t *testing.T) {
	dir, net := t.TempDir(), rpctest.New(1)
	s := open(t, dir, nil)
	fold := disk.Fold{Number: 1, Marks: []disk.Mark{{Key: 1, Seq: record.SeqAt(net.Now()), Issued: record.Millis(net.Now())}}}
	check(t, s.Write([]dht.Entry{fold.Entry()}))
	check(t, s.Close())
	check(t, os.Rename(s.path, s.path+damagedSuffix))
	s, entries := reopened(t, dir)

	var writes []dht.Entry
	reader := net.Add(1).Env
	journal := disk.NewJournal(reader, &writes)
	marks := marks.New(reader, journal)
	for _, e := range entries {
		if e.Shelf == disk.Marks {
			check(t, marks.Restore(e))
		}
	}
	unseen := []record.Record{net.Add(2).Sign(record.ProvidersOf([]byte("key")), 0)}
	marks.Recall(unseen, func(error) {})
	answers := s.Answer(writes)
	if len(answers) != 1 {
		t.Fatalf("the archive has answered %d questions", len(answers))
	}
	marks.Recalled(answers[0])
	journal.Synced(len(writes))
	if len(marks.Returnable(unseen)) != 1 {
		t.Error("a record that was never seen is hidden")
	}
	net.Advance(time.Second)
	if marks.Floored([]record.Record{net.Add(3).Sign(unseen[0].Key(), 0)}) {
		t.Error("a record that is later than all in the archive depends on it")
	}
}
