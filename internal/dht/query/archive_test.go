package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/record"
)

// withArchive gives the reader a floor over all records so far, and an archive that answers as told.
func (s *scene) withArchive(t *testing.T, answer func(disk.Question) disk.Answer) {
	var writes []disk.Entry
	s.stalled, s.journal = true, disk.NewJournal(s.Finder.Env, &writes)
	s.Marks = marks.New(s.Finder.Env, s.journal)
	for _, floor := range marks.FloorsOver(1, disk.Mark{Seq: record.SeqAt(s.Now()), Issued: record.Millis(s.Now())}) {
		if err := s.Marks.Restore(floor); err != nil {
			t.Fatal(err)
		}
	}
	s.Every(5*time.Millisecond, s.Rand, func() {
		batch := writes
		writes = nil
		for _, e := range batch {
			if q, ok := disk.QuestionIn(e); ok {
				s.Marks.Recalled(answer(q))
			}
		}
		s.journal.Synced(len(batch))
	})
}

func TestALookupAsksTheArchiveAboutRecordsUnderAFloor(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(2)
	s.withArchive(t, func(q disk.Question) disk.Answer {
		if record.Tag(q.Owner) == newer[0].Version().Owner {
			return disk.Answer{Question: q, Seq: newer[0].Seq()}
		}
		return disk.Answer{Question: q}
	})
	s.hold(s.nodes, older...)
	if a, _ := s.read(Query{}); !slices.Equal(a.Records, older[1:]) {
		t.Errorf("%d records came, want only that of the owner who was never seen (%v)", len(a.Records), a.Err)
	}
}

func TestALookupFailsWhileTheArchiveCannotBeRead(t *testing.T) {
	s := newScene(24)
	older, _ := s.versions(1)
	away := errors.New("input/output error")
	s.withArchive(t, func(q disk.Question) disk.Answer { return disk.Answer{Question: q, Err: away} })
	s.hold(s.nodes, older...)
	if a, _ := s.read(Query{}); !errors.Is(a.Err, disk.ErrFailed) {
		t.Errorf("the lookup ends with %v", a.Err)
	}
	away = nil
	s.Advance(time.Minute)
	if a, _ := s.read(Query{}); !slices.Equal(a.Records, older) {
		t.Errorf("once it can be read, %d records come (%v)", len(a.Records), a.Err)
	}
}
