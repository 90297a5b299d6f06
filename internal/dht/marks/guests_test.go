package marks

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func (s *archivist) seeAsGuest(t *testing.T, found []record.Record) (shown []record.Record) {
	t.Helper()
	s.Marks.RaiseForGuest(found, nil, func(err error) {
		if err != nil {
			t.Error(err)
		}
		shown = s.Marks.Returnable(slices.Clone(found))
	})
	s.Advance(time.Second)
	return shown
}

func TestGuestsLeaveMarksOnDiskWhileThereIsRoom(t *testing.T) {
	s := newArchivist()
	older, newer := s.versions(3)
	s.seeAsGuest(t, newer)
	s.restart()
	s.expect(t, older, nil)
}

func TestGuestsAddNothingToAFullDiskAndAreStillShownNoRollback(t *testing.T) {
	for name, fill := range map[string]func(*archivist){
		"half full": func(s *archivist) { s.crowd(guestRoom) },
		"folded":    (*archivist).overflow,
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivist()
			older, newer := s.versions(50)
			fill(s)
			saved := len(s.saved)
			if shown := s.seeAsGuest(t, newer); !slices.Equal(shown, newer) {
				t.Fatalf("a guest is shown %d of %d records", len(shown), len(newer))
			}
			if shown := s.seeAsGuest(t, older); len(shown) > 0 {
				t.Fatalf("a guest is shown %d older versions", len(shown))
			}
			if len(s.saved) != saved {
				t.Fatalf("guests have added %d entries to the log", len(s.saved)-saved)
			}
			s.overflow()
			for key, seq := range s.archived {
				if seq == 0 {
					t.Fatalf("the archive has an empty mark under %x", key)
				}
			}
			// The peer's own callers still get their marks onto the disk.
			s.expect(t, newer, newer)
			s.restart()
			s.expect(t, older, nil)
		})
	}
}

func TestOnlyAnUpdateOutdatesAKey(t *testing.T) {
	for _, marks := range []int{0, guestRoom} {
		s, outdated := newArchivist(), 0
		s.Marks.Outdated = func(record.Key) { outdated++ }
		s.crowd(marks)
		older, newer := s.versions(1)
		for i, step := range []struct {
			found []record.Record
			want  int
		}{{older, 0}, {older, 0}, {newer, 1}, {newer, 1}, {older, 1}} {
			if s.seeAsGuest(t, step.found); outdated != step.want {
				t.Fatalf("with %d marks, step %d has outdated the key %d times", marks, i, outdated)
			}
		}
	}
}
