package marks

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

var key = record.ProvidersOf([]byte("content"))

// An archivist is a peer whose disk has an archive.
type archivist struct {
	*rpctest.Network
	us       *rpctest.Node
	Marks    *Marks
	journal  *disk.Journal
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
	s := &archivist{Network: rpctest.New(1), saved: map[string]string{}, archived: map[uint64]uint64{}}
	s.us = s.Add(1)
	s.journal = disk.NewJournal(s.us.Env, &s.writes)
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
	s.Marks = New(s.us.Env, s.journal)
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
	s.crowd(MaxInMemory + 1)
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

// versions returns an older and a newer record from each of n new owners.
func (s *archivist) versions(n int) (older, newer []record.Record) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		older, newer = append(older, owner.Sign(key, time.Minute)), append(newer, owner.Sign(key, 0))
	}
	return older, newer
}

// see does what a lookup does with the records that it has found, and returns those that its caller is shown.
func (s *archivist) see(found []record.Record) (shown []record.Record, err error) {
	err = errors.New("the marks were never written")
	s.Marks.Raise(found, func(failure error) {
		if err = failure; err == nil {
			shown = s.Marks.Returnable(slices.Clone(found))
		}
	})
	s.Advance(time.Second)
	return shown, err
}

func (s *archivist) expect(t *testing.T, found, want []record.Record) {
	t.Helper()
	if shown, err := s.see(found); err != nil || !slices.Equal(shown, want) {
		t.Errorf("%d records came, and they are not the %d that should (%v)", len(shown), len(want), err)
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
	s := newArchivist()
	older, newer := s.versions(2)
	s.Marks.set.Restore(mark{floorKey(older[0].Version().Owner), markOf(newer[0]).level})
	s.expect(t, older, older[1:])
	s.expect(t, newer, newer)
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
	for i := range uint64(MaxInMemory + 1) {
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
			if shown, _ := s.see(older); len(shown) > 0 {
				t.Errorf("after marks were lost %s, a version came that may be a rollback", name)
			}
		}
	}
}

func TestAFoldDoesNotHideARecordThatIsOnItsWayToACaller(t *testing.T) {
	s := newArchivist()
	older, _ := s.versions(1)
	s.overflow()
	s.crowd(MaxInMemory)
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
	_, failure := s.see(older)
	s.Advance(time.Minute)
	if !errors.Is(failure, disk.ErrFailed) || !errors.Is(s.journal.ReadErr(), s.away) {
		t.Errorf("the lookup ends with %v, and the report is %v", failure, s.journal.ReadErr())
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
