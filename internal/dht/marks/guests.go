package marks

import (
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
)

// A public gateway looks up whatever its visitors ask for, and they must not be able to fill its disk. So their
// lookups add marks only while there is no fold in sight. Beyond that, their new marks are kept in memory alone.

const (
	// guestRoom is the number of marks from which guests add none to the disk.
	guestRoom = MaxInMemory / 2
	// guestMarks is how many of the further ones are remembered, at least. Twice as many take about 20 MiB.
	guestMarks = 1 << 18
)

// RaiseForGuest is RaiseAndKeep for a stranger's lookup.
func (m *Marks) RaiseForGuest(records, unsaved []record.Record, then func(error)) {
	if m.set.others() < guestRoom {
		m.RaiseAndKeep(records, unsaved, then)
		return
	}
	m.Recall(records, func(err error) {
		if err != nil {
			then(err)
			return
		}
		var marked []record.Record
		for _, r := range records {
			if m.set.levels[markOf(r).Key].Seq > 0 {
				marked = append(marked, r)
			} else {
				m.announce(r)
				m.set.noteForGuest(r)
			}
		}
		m.RaiseAndKeep(marked, unsaved, then)
	})
}

// announce calls Outdated if r, which is about to be marked, is the peer's own or replaces a version that it has seen.
func (m *Marks) announce(r record.Record) {
	if m.Outdated == nil {
		return
	}
	of := markOf(r)
	seen := max(m.set.levels[of.Key].Seq, m.set.guestSeq(of.Key))
	if seen < of.Seq && (seen > 0 || of.Owner == m.set.self) {
		m.Outdated(r.Key())
	}
}

func (s *markSet) noteForGuest(r record.Record) {
	if s.guests == nil {
		s.guests = new(recent.New[markKey, uint64](guestMarks))
	}
	for _, m := range s.marksOf(r) {
		s.guests.Put(m.Key, max(m.Seq, s.guestSeq(m.Key)))
	}
}

func (s *markSet) guestSeq(key markKey) (seq uint64) {
	if s.guests != nil {
		seq, _ = s.guests.Get(key)
	}
	return seq
}

// guestSawNewer reports whether a guest's lookup has seen a newer version than r, or a later value.
func (s *markSet) guestSawNewer(r record.Record) bool {
	if s.guests == nil {
		return false
	}
	value, isPointer := s.valueMarkOf(r)
	return r.Seq() < s.guestSeq(markOf(r).Key) || (isPointer && valueSeq(r) < s.guestSeq(value.Key))
}
