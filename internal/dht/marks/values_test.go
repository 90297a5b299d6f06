package marks

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
)

const day = 24 * time.Hour

// pointerSetAt returns what owner signs now for a value that it set at the given time.
func pointerSetAt(t *testing.T, owner *rpctest.Node, set time.Time) []record.Record {
	t.Helper()
	now, edit := owner.Env.Now(), record.Millis(set)
	r, err := record.Draft{
		Key: record.PointerOf(owner.Key, "news"), Owner: owner.Key, Issued: now, Expires: now.Add(time.Hour), Keep: now.Add(time.Hour),
		Seq:    record.SeqOf(max(edit, record.Millis(now.Add(-record.MaxLag))), 0),
		Claims: []record.Claim{{Writer: record.User, Edit: edit, Lifetime: time.Hour, Addresses: record.Pieces("value")}},
	}.Sign(owner.Env.Network, owner.Env.Keys)
	if err != nil {
		t.Fatal(err)
	}
	return []record.Record{r}
}

// shows reports whether the reader would give records to a caller.
func (s *archivist) shows(t *testing.T, records []record.Record) bool {
	t.Helper()
	shown, err := s.see(records)
	if err != nil {
		t.Error(err)
	}
	return len(shown) > 0
}

func TestAnEarlierValueOfAPointerStaysHiddenUnderAHigherNumber(t *testing.T) {
	expire := func(s *archivist) {
		s.Marks.erase(s.Marks.set.Expire(s.Now().Add(365 * day)))
		s.Advance(time.Second)
	}
	for name, meanwhile := range map[string][]func(*archivist){
		"at once":                       nil,
		"after a restart":               {(*archivist).restart},
		"after the numbers have gone":   {expire, (*archivist).restart},
		"from the archive":              {(*archivist).overflow, (*archivist).restart},
		"from the archive, a year late": {(*archivist).overflow, expire, (*archivist).restart},
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivist()
			owner, stranger := s.Add(2), s.Add(3)
			first, second := s.Now().Add(-18*day), s.Now().Add(-17*day)
			if !s.shows(t, pointerSetAt(t, owner, second)) {
				t.Fatal("the second value is hidden")
			}
			for _, step := range meanwhile {
				step(s)
			}
			if s.shows(t, pointerSetAt(t, owner, first)) {
				t.Error("the pointer has gone back")
			}
			if !s.shows(t, pointerSetAt(t, owner, second)) || !s.shows(t, pointerSetAt(t, owner, s.Now())) {
				t.Error("a renewal of the second value, or a third, is hidden")
			}
			if !s.shows(t, pointerSetAt(t, stranger, first)) {
				t.Error("another owner's old value is hidden")
			}
		})
	}
}

func TestAValueFromTheFutureDoesNotHideAPointerForGood(t *testing.T) {
	s := newArchivist()
	owner := s.Add(2)
	s.shows(t, pointerSetAt(t, owner, s.Now().Add(3650*day)))
	s.Marks.set.Expire(s.Now())
	if !s.shows(t, pointerSetAt(t, owner, s.Now())) {
		t.Error("a value that was set later is hidden, although the number has been forgotten")
	}
}

func TestAMarkOfAnEarlierReleaseGainsItsValueAtTheNextLookup(t *testing.T) {
	s := newArchivist()
	owner := s.Add(2)
	seen := pointerSetAt(t, owner, s.Now().Add(-17*day))
	s.Marks.Assume(seen[0])
	s.shows(t, seen)
	if s.shows(t, pointerSetAt(t, owner, s.Now().Add(-18*day))) {
		t.Error("the pointer has gone back")
	}
}
