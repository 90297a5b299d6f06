// Package marks keeps a peer's high-water marks, so that no caller is shown an older version of a record, or an earlier
// value of a pointer, than the peer has seen. docs/design/marks.md has the design.
package marks

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// LongestReading is how long a reading may go on, and so how long an update is kept for those in progress.
const LongestReading = 10 * time.Second

// sweepPeriod is how often marks that are no longer needed are removed.
const sweepPeriod = 5 * time.Minute

// Marks are a peer's high-water marks: the highest sequence number that it has seen or published
// for each key and owner. A mark is on disk before any caller sees its record, and stays until
// every older version must have expired, in memory or in the archive. So no caller is ever shown a rollback.
type Marks struct {
	// Outdated, if set, is told the key of each of the peer's own versions, and of each that replaces one it has seen.
	Outdated func(record.Key)
	// Forgetful is for a peer whose answers all pass through other Marks. It drops its own instead of archiving them.
	Forgetful bool

	env     *env.Env
	journal *disk.Journal
	set     markSet
	// folds is the number of the last fold into the archive.
	folds uint64
	// unread counts the questions for which the archive could not be read.
	unread int
	// written is the write that made the latest mark.
	written int
	// readings counts those in progress for each key.
	readings map[record.Key]int
}

// New returns an empty set of marks.
func New(e *env.Env, journal *disk.Journal) *Marks {
	m := &Marks{env: e, journal: journal, set: markSet{self: record.TagOf(e.Self.Key)}}
	e.Every(sweepPeriod, e.Rand, m.sweep)
	return m
}

// Raise remembers the numbers of records, and calls then once that is durable.
func (m *Marks) Raise(records []record.Record, then func(error)) { m.RaiseAndKeep(records, nil, then) }

// RaiseAndKeep also stores some records beside their marks. That is for versions that may not have been saved. If their
// few copies are lost, the mark rules out the version that the holders have, and this is the only one left to return.
func (m *Marks) RaiseAndKeep(records, unsaved []record.Record, then func(error)) {
	m.Recall(records, func(err error) {
		if err != nil {
			then(err)
			return
		}
		folds := m.folds
		m.raise(records, func(err error) {
			if err == nil && folds != m.folds {
				m.Recall(records, then)
			} else {
				then(err)
			}
		})
		for _, r := range unsaved {
			if m.journal.Err() == nil {
				m.set.Keep(r, m.write)
			}
		}
	})
}

func (m *Marks) raise(records []record.Record, then func(error)) {
	for _, r := range records {
		value, newValue := m.set.NewValue(r)
		order := m.set.Compare(r)
		if order < 0 || (order == 0 && !newValue) {
			continue
		}
		if err := m.journal.Err(); err != nil {
			then(err)
			return
		}
		m.announce(r)
		if newValue {
			m.set.Restore(value)
			m.write(value)
		}
		// Another reading may have an older version of a new owner's, which it has not marked yet.
		if order > 0 && m.set.Raise(r, m.readings[r.Key()] > 1, m.write) {
			m.env.After(LongestReading, m.set.ForgetUpdate)
		}
	}
	if len(records) == 0 {
		then(nil)
		return
	}
	m.journal.WhenDurable(m.written, then)
}

// Own returns the mark of the peer's own record under key, or 0.
func (m *Marks) Own(key record.Key) uint64 { return m.set.levels[markKeyOf(key, m.env.Self.Key)].Seq }

// Hides reports whether a newer version than r may have been seen, and there is none to give in its place.
func (m *Marks) Hides(r record.Record) bool {
	_, ok := m.Latest(r)
	return !ok
}

// Latest returns the version that a caller may see in place of r, which may be r itself, if there is one.
func (m *Marks) Latest(r record.Record) (record.Record, bool) {
	return m.set.Latest(r, m.journal.Durable())
}

// Has reports whether a mark for r would take no new room.
func (m *Marks) Has(r record.Record) bool {
	_, ok := m.set.levels[markOf(r).Key]
	return ok
}

// Kept returns those of some records that are stored beside their marks.
func (m *Marks) Kept(lists ...[]record.Record) (kept []record.Record) {
	if len(m.set.kept) == 0 {
		return nil
	}
	for _, r := range slices.Concat(lists...) {
		if m.set.kept[markOf(r).Key].record == r {
			kept = append(kept, r)
		}
	}
	return kept
}

// BeginReading notes that a lookup of key is in progress, until EndReading.
func (m *Marks) BeginReading(key record.Key) {
	if m.readings == nil {
		m.readings = map[record.Key]int{}
	}
	m.readings[key]++
}

// EndReading undoes one BeginReading.
func (m *Marks) EndReading(key record.Key) {
	if m.readings[key]--; m.readings[key] == 0 {
		delete(m.readings, key)
	}
	if len(m.readings) == 0 {
		m.readings = nil // A map never shrinks.
	}
}

// Returnable updates or drops the records that a caller must not see, and reuses the slice. It is
// the last step before any result, since time passes and other calls end while a write syncs.
func (m *Marks) Returnable(records []record.Record) []record.Record {
	return m.ReturnableAt(m.env.Now(), records)
}

// ReturnableAt is Returnable for a caller that knows the time better than the clock does. It changes nothing.
func (m *Marks) ReturnableAt(now time.Time, records []record.Record) []record.Record {
	kept := records[:0]
	for _, r := range records {
		if r, ok := m.Latest(r); ok && r.Live(now) {
			kept = append(kept, r)
		}
	}
	return kept
}

// Assume takes it that r's mark is on disk. It is for simulations.
func (m *Marks) Assume(r record.Record) { m.set.Restore(markOf(r)) }

func (m *Marks) sweep() {
	if m.journal.Err() == nil {
		m.erase(m.set.Expire(m.cutoff()))
	}
}

// cutoff returns a time such that all versions below one that was issued before it have expired.
func (m *Marks) cutoff() time.Time {
	lifetime := record.MaxLag + m.env.Rules.MaxLifetime + network.Skew
	return m.env.ProvenNow(lifetime).Add(-lifetime)
}

func (m *Marks) write(raised mark) int {
	m.written = m.journal.Write(m.entry(raised))
	return m.written
}

func (m *Marks) erase(marks []mark) {
	for _, old := range marks {
		m.journal.Write(disk.Entry{Shelf: disk.Marks, Key: string(old.Key[:])})
	}
}
