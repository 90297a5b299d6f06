package query

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An archivist is a scene whose reader's disk has an archive.
type archivist struct {
	*scene
	writes   []disk.Entry
	saved    map[string]string
	archived map[uint64]uint64
	// floor is what an archive that has just been begun knows of earlier marks.
	floor uint64
	// deaf has it leave questions unanswered.
	deaf    bool
	crowded uint64
	// away, if set, is the error of every answer.
	away error
}

func newArchivist() *archivist {
	s := &archivist{scene: newScene(24), saved: map[string]string{}, archived: map[uint64]uint64{}}
	s.stalled, s.journal = true, disk.NewJournal(s.Finder.Env, &s.writes)
	s.restart()
	s.Every(5*time.Millisecond, s.Rand, func() {
		for _, e := range s.writes {
			if f, ok := disk.FoldIn(e); ok {
				if len(s.archived) == 0 {
					s.floor = f.Top
				}
				for _, m := range f.Marks {
					s.archived[m.Key] = max(s.archived[m.Key], m.Seq)
				}
			} else if q, ok := disk.QuestionIn(e); !ok {
				s.saved[e.Key] = e.Value
			} else if !s.deaf && len(s.archived) > 0 {
				s.Marks.Recalled(disk.Answer{Question: q, Seq: s.archived[q.Key], LostUntil: s.floor, Err: s.away})
			}
		}
		n := len(s.writes)
		s.writes = nil
		s.journal.Synced(n)
	})
	return s
}

func (s *archivist) restart() {
	s.Marks = NewMarks(s.Finder.Env, s.journal)
	for key, value := range s.saved {
		if value != "" {
			_ = s.Marks.Restore(disk.Entry{Key: key, Value: value})
		}
	}
}

// overflow has the reader see more owners than it has memory for, whose records are newer than any before.
func (s *archivist) overflow() {
	s.Advance(2 * time.Minute)
	s.Marks.set.inUse = nil
	s.crowd(MaxMarks + 1)
	s.Marks.Raise(nil, func(error) {})
	s.Advance(time.Second)
}

// crowd adds marks until there are so many.
func (s *archivist) crowd(marks int) {
	for len(s.Marks.set.levels) < marks {
		s.crowded++
		issued := record.Millis(s.Now().Add(-time.Minute)) + s.crowded/4
		m := mark{level: level{record.SeqOf(issued, 0), record.Tag(s.crowded), issued}}
		binary.BigEndian.PutUint64(m.Key[8:], s.crowded)
		s.Marks.set.Restore(m)
	}
}

func (s *archivist) expect(t *testing.T, held, want []record.Record) {
	t.Helper()
	s.hold(s.nodes, held...)
	if a, _ := s.read(Query{}); len(a.Records) != len(want) || among(a.Records, want) != len(want) {
		t.Errorf("%d records came, and %d of the %d that should (%v)", len(a.Records), among(a.Records, want), len(want), a.Err)
	}
}

func TestAFloorHidesNoRecordThatWasNeverSeen(t *testing.T) {
	s := newArchivist()
	older, _ := s.versions(wire.MaxLimit)
	s.overflow()
	s.expect(t, older, older)
}

// The archive is lost, and a floor is all that is left of an owner's marks. In one history the reader had seen the
// newer version, and in the other it had seen that number only under another key of the owner's. Its disk is the same
// and the holders show the same, and the first forbids the older version. So that stays hidden, and nothing else does:
// not other owners, and not this one once it has signed a version after the floor.
func TestAFloorWithoutItsMarksHidesOnlyWhatMayBeARollback(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(2)
	s.Marks.set.Restore(mark{floorKey(older[0].Version().Owner), markOf(newer[0]).level})
	s.hold(s.nodes, older...)
	if a, _ := s.read(Query{}); !slices.Equal(a.Records, older[1:]) {
		t.Errorf("%d records came, want only the other owner's (%v)", len(a.Records), a.Err)
	}
	s.hold(s.nodes, newer...)
	if a, _ := s.read(Query{}); among(a.Records, newer) != len(newer) {
		t.Errorf("%d of the newer versions came (%v)", among(a.Records, newer), a.Err)
	}
}

// inProtocol2 returns up to size bytes of a mark's value as a release of protocol 2 would have written it.
func inProtocol2(value string, size int) string {
	if value == "" {
		return ""
	}
	edit := record.EditOf(binary.BigEndian.Uint64([]byte(value[1:])))
	value = string(binary.BigEndian.AppendUint64(nil, edit)) + value[1+numberSize:][:numberSize] + value[1+3*numberSize:]
	return value[:min(len(value), size)]
}

func TestMarksOfEveryEarlierReleaseStillForbidARollbackAndNothingElse(t *testing.T) {
	for _, size := range []int{numberSize, 2 * numberSize, record.MaxSize} {
		s := newArchivist()
		older, newer := s.versions(2)
		s.expect(t, newer, newer)
		if size == record.MaxSize { // Only the last of them had an archive.
			s.overflow()
		}
		for key, value := range s.saved {
			s.saved[key] = inProtocol2(value, size)
		}
		folds := s.Marks.folds
		if s.restart(); s.Marks.folds != folds {
			t.Errorf("it knows of %d folds, want %d", s.Marks.folds, folds)
		}
		s.expect(t, []record.Record{older[0], newer[1]}, newer[1:])
	}
}

// renewal returns a version of an edit, issued now.
func renewal(t *testing.T, owner *rpctest.Node, edit time.Time, n uint64) record.Record {
	now := owner.Env.Now()
	r, err := record.Draft{
		Key: key, Owner: owner.Key, Seq: record.SeqOf(record.Millis(edit), n), Issued: now, Expires: now.Add(time.Hour), Keep: now.Add(time.Hour),
	}.Sign(owner.Env.Network, owner.Env.Keys)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestARenewalOfAnOldEditGoesByItsMarkAndOnlyWithoutOneByItsDate(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newArchivist()
		steady, restored, lastWeek := s.Add(2), s.Add(3), s.Now().Add(-7*24*time.Hour)
		seen := []record.Record{renewal(t, steady, lastWeek, 1), renewal(t, restored, s.Now(), 0)}
		s.expect(t, seen, seen)
		s.overflow()
		s.deaf = lost
		later := []record.Record{renewal(t, steady, lastWeek, 2), renewal(t, restored, lastWeek, 2)}
		if lost {
			s.expect(t, later[:1], later[:1])
		} else {
			s.expect(t, later, later[:1])
		}
		s.restart()
		s.expect(t, seen[:1], nil)
	}
}

func TestLiarsWhoSignTheHighestNumberPinNoFloorAndNoMark(t *testing.T) {
	s := newArchivist()
	for i := range uint64(MaxMarks + 1) {
		m := mark{level: level{math.MaxUint64, record.Tag(i + 1), record.Millis(s.Now()) - i}}
		binary.BigEndian.PutUint64(m.Key[8:], i+1)
		s.Marks.set.Restore(m)
	}
	s.Marks.Raise(nil, func(error) {})
	s.Advance(time.Minute)
	s.deaf = true
	honest := []record.Record{s.Add(2).Sign(key, 0)}
	s.expect(t, honest, honest)
	if s.Marks.set.Expire(s.Now().Add(time.Second)); s.Marks.folds == 0 || len(s.Marks.set.levels) > 0 {
		t.Errorf("after %d folds, %d marks outlast their time", s.Marks.folds, len(s.Marks.set.levels))
	}
}

// Its number is as low as those of protocol 2 were.
func TestAMarkOfAnEditIn1970IsNotRaisedByARestart(t *testing.T) {
	s := newArchivist()
	low := mark{floorKey(anyone), level{Seq: record.SeqOf(1, 2)}}
	if err := s.Marks.Restore(s.Marks.entry(low)); err != nil || s.Marks.set.levels[low.Key] != low.level {
		t.Errorf("it has become %v (%v)", s.Marks.set.levels[low.Key], err)
	}
}

func TestAMarkThatHasLeftMemoryStillAdmitsItsVersionAndNoOlderOne(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := newArchivist()
		older, newer := s.versions(2)
		s.expect(t, newer, newer)
		if s.overflow(); restart {
			s.restart()
		}
		if !s.Marks.set.Floored(newer[0]) {
			t.Fatal("the mark is still in memory")
		}
		s.expect(t, []record.Record{older[0], newer[1]}, newer[1:])
	}
}

func TestAWithdrawalThatIsSeenUnderAFloorIsNotGoneBackFrom(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		s := newArchivist()
		owner := s.Add(2)
		offer := owner.Sign(key, time.Minute)
		withdrawal, err := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Withdrawn: true, Expires: s.Now(), Keep: offer.Keep()}.Sign(owner.Env.Network, owner.Env.Keys)
		if err != nil {
			t.Fatal(err)
		}
		s.overflow()
		s.deaf = deaf
		s.expect(t, []record.Record{withdrawal}, nil)
		s.deaf = false
		s.restart()
		s.expect(t, []record.Record{offer}, nil)
	}
}

// Whether the reader had seen the newer version or nothing, its disk is now the same, and one of the two forbids the older.
func TestAFloorStandsInForMarksThatAreLost(t *testing.T) {
	for name, lose := range map[string]func(*archivist){
		"with the archive": func(s *archivist) { s.deaf = true },
		"by an earlier release": func(s *archivist) {
			clear(s.archived)
			for key, value := range s.saved {
				s.saved[key] = inProtocol2(value, 2*numberSize)
			}
			s.restart()
			s.overflow() // This writes the floor anew.
			s.restart()
		},
	} {
		for _, seen := range []bool{true, false} {
			s := newArchivist()
			older, newer := s.versions(1)
			if seen {
				s.expect(t, newer, newer)
			}
			s.overflow()
			lose(s)
			s.hold(s.nodes, older...)
			if a, _ := s.read(Query{}); slices.Contains(a.Records, older[0]) {
				t.Errorf("after marks were lost %s, a version came that may be a rollback", name)
			}
		}
	}
}

func TestAFoldDoesNotHideARecordThatIsOnItsWayToACaller(t *testing.T) {
	s := newArchivist()
	older, _ := s.versions(1)
	s.overflow()
	s.crowd(MaxMarks)
	s.expect(t, older, older)
	folds := s.Marks.folds
	if s.Marks.Raise(nil, func(error) {}); s.Marks.folds == folds || len(s.Marks.Returnable(older)) != 1 {
		t.Error("there was no fold, or it has hidden the record")
	}
}

func TestAQuestionThatGoesUnansweredOnceHidesNoLiveRecordForGood(t *testing.T) {
	s := newArchivist()
	older, _ := s.versions(1)
	s.overflow()
	s.deaf = true
	s.expect(t, older, nil)
	s.deaf = false
	s.expect(t, older, older)
}

func TestRecordsWhoseMarksAreFoldedWhileTheyWaitAreStillJudgedByThem(t *testing.T) {
	s := newArchivist()
	older, newer := s.versions(2)
	s.expect(t, newer, newer)
	s.overflow()
	var got []record.Record
	held := []record.Record{older[0], newer[1]}
	s.Marks.Recall(held, func(error) { got = s.Marks.Returnable(held) })
	if s.Advance(time.Second); !slices.Equal(got, newer[1:]) {
		t.Errorf("%d records may be returned", len(got))
	}
}

func TestAnArchiveThatCannotBeReadFailsItsLookupsAndIsReportedUntilItCan(t *testing.T) {
	s := newArchivist()
	older, _ := s.versions(1)
	s.overflow()
	s.away = errors.New("input/output error")
	s.hold(s.nodes, older...)
	a, _ := s.read(Query{})
	s.Advance(time.Minute)
	if !errors.Is(a.Err, disk.ErrFailed) || !errors.Is(s.journal.ReadErr(), s.away) {
		t.Errorf("the lookup ends with %v, and the report is %v", a.Err, s.journal.ReadErr())
	}
	s.away = nil
	s.Advance(time.Minute)
	if err := s.journal.ReadErr(); err != nil {
		t.Errorf("it still reports %v", err)
	}
	s.expect(t, older, older)
}

func TestARecordThatIsSeenExpiredWithoutTheArchiveIsFoundOnceItIsRenewed(t *testing.T) {
	s := newArchivist()
	owner, lastWeek := s.Add(2), s.Now().Add(-7*24*time.Hour)
	first := []record.Record{renewal(t, owner, lastWeek, 1)}
	s.expect(t, first, first)
	s.overflow()
	s.deaf = true
	s.Advance(time.Hour)
	s.Marks.Raise(first, func(error) {})
	s.Advance(time.Second)
	renewed := []record.Record{renewal(t, owner, lastWeek, 2)}
	s.Marks.Raise(renewed, func(error) {})
	s.Advance(time.Second)
	if len(s.Marks.Returnable(renewed)) == 0 {
		t.Error("the renewal is hidden")
	}
}
