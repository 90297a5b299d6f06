package query

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An archivist is a scene whose reader's disk has an archive.
type archivist struct {
	*scene
	writes   []disk.Entry
	saved    map[string]string
	archived map[uint64]uint64
	// deaf has it leave questions unanswered.
	deaf    bool
	crowded uint64
}

func newArchivist() *archivist {
	s := &archivist{scene: newScene(24), saved: map[string]string{}, archived: map[uint64]uint64{}}
	s.stalled, s.journal = true, disk.NewJournal(s.Finder.Env, &s.writes)
	s.restart()
	s.Every(5*time.Millisecond, s.Rand, func() {
		for _, e := range s.writes {
			if f, ok := disk.FoldIn(e); ok {
				for _, m := range f.Marks {
					s.archived[m.Key] = max(s.archived[m.Key], m.Seq)
				}
			} else if q, ok := disk.QuestionIn(e); !ok {
				s.saved[e.Key] = e.Value
			} else if !s.deaf {
				s.Marks.Recalled(disk.Answer{Question: q, Seq: s.archived[q.Key]})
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
		m := mark{level: level{record.SeqAt(s.Now().Add(-time.Minute)) + s.crowded/4, record.Tag(s.crowded)}}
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

// Such a floor is left by an earlier release, or by the loss of the archive.
func TestAFloorWithoutItsMarksHidesNoRecordThatWasNeverSeen(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(2)
	s.Marks.set.Restore(mark{floorKey(older[0].Version().Owner), level{newer[0].Seq(), older[0].Version().Owner}})
	s.hold(s.nodes, older...)
	a, _ := s.read(Query{})
	knownbug.Shows(t, "R10", slices.Equal(a.Records, older[1:]) && a.Next.After == 0, "the page lacks a live owner, and has no cursor")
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
				s.saved[key] = value[:min(len(value), 16)]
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
	folds := s.Marks.archive.folds
	if s.Marks.Raise(nil, func(error) {}); s.Marks.archive.folds == folds || len(s.Marks.Returnable(older)) != 1 {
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
