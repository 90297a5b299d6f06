// Package marks remembers the highest sequence number that a peer has seen or
// published for each key and owner, so that no caller is ever shown a rollback.
//
// A mark must be on disk before any caller sees its record, and stays until every
// older version must have expired. Writes are known here only by their numbers,
// which rise in the order in which they become durable.
package marks

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// Max is six new records a second for the default lifetime of two days.
// Forgetting a mark early could allow a rollback, so past this, lookups fail.
const Max = 1 << 20

// maxUpdates bounds the updates that are remembered. It is more than the peer's own
// backlog signs in the time of a lookup.
const maxUpdates = 4096

// ErrFull is Raise's error when there are Max marks.
var ErrFull = errors.New("no room for another mark")

// A Key is a hash of a record's key and owner.
type Key [16]byte

// A Mark is the highest number seen under a Key.
type Mark struct {
	Key Key
	Seq uint64
}

// Of returns the mark that r would set.
func Of(r record.Record) Mark {
	owner := r.Owner()
	sum := sha256.Sum256(append(r.Key().Append(make([]byte, 0, 96)), owner[:]...))
	return Mark{Key(sum[:]), r.Seq()}
}

// A Set is one peer's marks. The zero value is empty.
type Set struct {
	seqs    map[Key]uint64
	updates []update // the oldest first
}

// An update is a record that raised a mark. A lookup that has the older version
// on one of its pages gives this one instead, so that the owner is not left out.
type update struct {
	key      Key
	replaced uint64
	record   record.Record
	written  int
}

// Compare returns +1 if r is newer than any version seen, -1 if it is outdated, and otherwise 0.
func (s *Set) Compare(r record.Record) int { return cmp.Compare(r.Seq(), s.seqs[Of(r).Key]) }

// Raise sets the mark of r, which must be newer, and has write store it. If it keeps r as
// an update, the caller must ForgetUpdate once the lookups now in progress are over.
func (s *Set) Raise(r record.Record, write func(Mark) int) (kept bool, err error) {
	m := Of(r)
	replaced, known := s.seqs[m.Key]
	if !known && len(s.seqs) >= Max {
		return false, ErrFull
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
func (s *Set) ForgetUpdate() {
	s.updates[0] = update{}
	s.updates = s.updates[1:]
	if len(s.updates) == 0 {
		s.updates = nil
	}
}

// Latest returns the version that a caller may see in place of r, if there is one,
// when the writes up to synced are durable.
func (s *Set) Latest(r record.Record, synced int) (record.Record, bool) {
	key := Of(r).Key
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
func (s *Set) Restore(m Mark) {
	if s.seqs == nil {
		s.seqs = map[Key]uint64{}
	}
	s.seqs[m.Key] = m.Seq
}

// Expire forgets the marks of versions issued before cutoff, and returns them.
func (s *Set) Expire(cutoff time.Time) []Mark {
	expired := s.matching(func(seq uint64) bool { return seq < record.SeqAt(cutoff) })
	for _, m := range expired {
		delete(s.seqs, m.Key)
	}
	return expired
}

// All returns every mark.
func (s *Set) All() []Mark { return s.matching(func(uint64) bool { return true }) }

// matching keeps the order of a map out of its result, so that runs can be replayed.
func (s *Set) matching(match func(seq uint64) bool) (marks []Mark) {
	for key, seq := range s.seqs {
		if match(seq) {
			marks = append(marks, Mark{key, seq})
		}
	}
	slices.SortFunc(marks, func(a, b Mark) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return marks
}
