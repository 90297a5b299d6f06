package peer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// maxMarks is six new records a second for the default lifetime of two days.
// Forgetting a mark early could allow a rollback, so past this, lookups fail.
const maxMarks = 1 << 20

// maxUpdates bounds the updates that are remembered. It is more than the peer's own
// backlog signs in LookupTime.
const maxUpdates = 4096

// marks are the highest sequence numbers that this peer has seen or published.
// Each is on disk before any caller sees its record, and stays until every
// older version must have expired.
type marks struct {
	seqs    map[markKey]uint64
	written int // the write that made the latest mark
	// updates are those of the last LookupTime, the oldest first.
	updates []update
}

// An update is a record that raised a mark. A lookup that has the older version
// on one of its pages gives this one instead, so that the owner is not left out.
type update struct {
	key      markKey
	replaced uint64
	record   record.Record
	written  int
}

// A markKey is a hash of a key and an owner.
type markKey [16]byte

func markOf(r record.Record) markKey {
	owner := r.Owner()
	sum := sha256.Sum256(append(r.Key().Append(make([]byte, 0, 96)), owner[:]...))
	return markKey(sum[:])
}

// outdated reports whether a higher number than r's has been seen.
func (m *marks) outdated(r record.Record) bool { return r.Seq() < m.seqs[markOf(r)] }

// mark remembers the numbers of records, and calls then once that is durable.
func (p *Peer) mark(records []record.Record, then func(error)) {
	m := &p.marks
	for _, r := range records {
		key := markOf(r)
		seq, known := m.seqs[key]
		switch {
		case r.Seq() <= seq:
			continue
		case p.disk.failure != nil:
			then(p.disk.failure)
			return
		case !known && len(m.seqs) >= maxMarks:
			then(ErrBusy)
			return
		}
		m.set(key, r.Seq())
		if m.written = p.write(markEntry(key, r.Seq())); known && len(m.updates) < maxUpdates {
			m.updates = append(m.updates, update{key, seq, r, m.written})
			p.after(LookupTime, m.forgetUpdate)
		}
		// Otherwise they would come back with an answer that may no longer be given.
		for _, other := range p.readings[r.Key()] {
			other.tally.Know(r)
		}
	}
	if len(records) == 0 {
		then(nil)
		return
	}
	p.whenSynced(m.written, then)
}

func (m *marks) forgetUpdate() {
	if m.updates[0], m.updates = (update{}), m.updates[1:]; len(m.updates) == 0 {
		m.updates = nil
	}
}

// latest returns the version that a caller may see in place of r, if there is one.
func (p *Peer) latest(r record.Record) (record.Record, bool) {
	if !p.marks.outdated(r) {
		return r, true
	}
	key := markOf(r)
	for _, u := range p.marks.updates {
		switch {
		case u.key != key || u.record.Seq() <= r.Seq():
		case u.written > p.disk.synced:
			return r, u.replaced == r.Seq() // No caller has seen the update yet.
		default:
			r = u.record
		}
	}
	return r, !p.marks.outdated(r)
}

// expire forgets the marks of versions issued before cutoff, and returns the
// entries that delete them.
func (m *marks) expire(cutoff time.Time) (deletions []Entry) {
	for key, seq := range m.seqs {
		if seq < record.SeqAt(cutoff) {
			delete(m.seqs, key)
			deletions = append(deletions, Entry{Shelf: ShelfMarks, Key: string(key[:])})
		}
	}
	return sorted(deletions)
}

func (m *marks) set(key markKey, seq uint64) {
	if m.seqs == nil {
		m.seqs = map[markKey]uint64{}
	}
	m.seqs[key] = seq
}

func markEntry(key markKey, seq uint64) Entry {
	return Entry{ShelfMarks, string(key[:]), string(binary.BigEndian.AppendUint64(nil, seq))}
}

func (m *marks) restore(e Entry) error {
	if len(e.Key) != len(markKey{}) || len(e.Value) != 8 {
		return errShort
	}
	m.set(markKey([]byte(e.Key)), binary.BigEndian.Uint64([]byte(e.Value)))
	return nil
}

func (m *marks) entries() (entries []Entry) {
	for key, seq := range m.seqs {
		entries = append(entries, markEntry(key, seq))
	}
	return sorted(entries)
}

// sorted keeps the order of a map out of the output, so that runs can be replayed.
func sorted(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries
}
