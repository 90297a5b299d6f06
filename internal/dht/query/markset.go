package query

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// MaxMarks is six new records a second for the default lifetime of two days.
// Forgetting a mark early could allow a rollback, so past this, lookups fail.
const MaxMarks = 1 << 20

// maxUpdates bounds the updates that are remembered. It is more than the peer's own
// backlog signs in the time of a lookup.
const maxUpdates = 4096

// errNoMarks is Raise's error when there are MaxMarks marks.
var errNoMarks = errors.New("no room for another mark")

// A markKey is a hash of a record's key and owner.
type markKey [16]byte

// A mark is the highest number seen under a markKey.
type mark struct {
	Key markKey
	Seq uint64
}

// markOf returns the mark that r would set.
func markOf(r record.Record) mark {
	owner := r.Owner()
	sum := sha256.Sum256(append(r.Key().Append(make([]byte, 0, 96)), owner[:]...))
	return mark{markKey(sum[:]), r.Seq()}
}

// A markSet is one peer's marks. The zero value is empty.
type markSet struct {
	seqs    map[markKey]uint64
	updates []update // the oldest first
}

// An update is a record that raised a mark. A lookup that has the older version
// on one of its pages gives this one instead, so that the owner is not left out.
type update struct {
	key      markKey
	replaced uint64
	record   record.Record
	written  int
}

// Compare returns +1 if r is newer than any version seen, -1 if it is outdated, and otherwise 0.
func (s *markSet) Compare(r record.Record) int { return cmp.Compare(r.Seq(), s.seqs[markOf(r).Key]) }

// Raise sets the mark of r, which must be newer, and has write store it. If it keeps r as
// an update, the caller must ForgetUpdate once the lookups now in progress are over.
func (s *markSet) Raise(r record.Record, write func(mark) int) (kept bool, err error) {
	m := markOf(r)
	replaced, known := s.seqs[m.Key]
	if !known && len(s.seqs) >= MaxMarks {
		return false, errNoMarks
	}
	s.Restore(m)
	written := write(m)
	if !known || len(s.updates) == maxUpdates {
		return false, nil
	}
	s.updates = append(s.updates, update{m.Key, replaced, r, written})
	return true, nil
}

// ForgetUpdate drops the oldest update.
func (s *markSet) ForgetUpdate() {
	s.updates[0] = update{}
	s.updates = s.updates[1:]
	if len(s.updates) == 0 {
		s.updates = nil
	}
}

// Latest returns the version that a caller may see in place of r, if there is one,
// when the writes up to synced are durable.
func (s *markSet) Latest(r record.Record, synced int) (record.Record, bool) {
	key := markOf(r).Key
	if r.Seq() >= s.seqs[key] {
		return r, true
	}
	for _, u := range s.updates {
		switch {
		case u.key != key || u.record.Seq() <= r.Seq():
		case u.written > synced:
			return r, u.replaced == r.Seq() // No caller has seen the update yet.
		default:
			r = u.record
		}
	}
	return r, r.Seq() >= s.seqs[key]
}

// Restore takes a mark that is on disk already.
func (s *markSet) Restore(m mark) {
	if s.seqs == nil {
		s.seqs = map[markKey]uint64{}
	}
	s.seqs[m.Key] = m.Seq
}

// Expire forgets the marks of versions issued before cutoff, and returns them.
func (s *markSet) Expire(cutoff time.Time) []mark {
	expired := s.matching(func(seq uint64) bool { return seq < record.SeqAt(cutoff) })
	for _, m := range expired {
		delete(s.seqs, m.Key)
	}
	return expired
}

// All returns every mark.
func (s *markSet) All() []mark { return s.matching(func(uint64) bool { return true }) }

// matching keeps the order of a map out of its result, so that runs can be replayed.
func (s *markSet) matching(match func(seq uint64) bool) (marks []mark) {
	for key, seq := range s.seqs {
		if match(seq) {
			marks = append(marks, mark{key, seq})
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return marks
}
