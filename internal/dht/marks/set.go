package marks

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
)

// MaxInMemory is how many marks a peer keeps in memory for other owners' records. They take about 3 MiB.
const MaxInMemory = 50_000

// maxUpdates bounds the updates that are remembered. The oldest makes room, since the fewest lookups can still need it.
// One that does has that owner hidden by its mark.
const maxUpdates = 4096

// maxKept bounds the records that are kept beside their marks.
const maxKept = 512

// A markKey is a hash of a record's key and owner, or else a floorKey.
type markKey [16]byte

// A mark is the highest number seen under a markKey.
type mark struct {
	Key markKey
	level
}

type level struct {
	Seq uint64
	// Owner is anyone for a mark of the first release, which did not note it.
	Owner record.Tag
	// Issued is when the last version that it covers was, in Unix milliseconds. Marks are aged by that and not by
	// their numbers, which renewals leave days behind the clock and a liar can put any distance ahead of it.
	Issued uint64
}

// cover raises l to stand for other too.
func (l level) cover(other level) level {
	return level{max(l.Seq, other.Seq), l.Owner, max(l.Issued, other.Issued)}
}

// markOf returns the mark that r would set.
func markOf(r record.Record) mark {
	return mark{markKeyOf(r.Key(), r.Owner()), level{r.Seq(), record.TagOf(r.Owner()), record.Millis(r.Issued())}}
}

func markKeyOf(key record.Key, owner identity.Key) markKey {
	sum := sha256.Sum256(append(key.Append(make([]byte, 0, 96)), owner[:]...))
	return markKey(sum[:])
}

// anyone stands for all owners.
const anyone record.Tag = 0

// floorKey is where an owner's floor is kept. A floor is a mark for all the keys under which the owner has none of
// its own. Marks are only ever forgotten by raising a floor to them, so forgetting never allows a rollback.
func floorKey(owner record.Tag) (key markKey) {
	binary.BigEndian.PutUint64(key[:], uint64(owner))
	return key
}

func (k markKey) isFloor() bool { return binary.BigEndian.Uint64(k[8:]) == 0 }

// A markSet is one peer's marks. The zero value is empty.
type markSet struct {
	// self is the peer. The own marks are for what it has published, which is bounded otherwise, and are never folded.
	self record.Tag
	own  int
	// inLedger is explained at Marks.UseLedger, and may be nil.
	inLedger func(record.Key) uint64
	levels   map[markKey]level
	updates  []update // the oldest first
	// kept has the records of some marks.
	kept map[markKey]update
	// inUse are the marks that were last looked at, the latest last.
	inUse []markKey
	// guests has the marks that guests had no room for, or is nil.
	guests *recent.Map[markKey, uint64]
}

// An update is a record that raised a mark. A lookup that has the older version
// on one of its pages gives this one instead, so that the owner is not left out.
type update struct {
	key      markKey
	replaced uint64
	record   record.Record
	written  int
}

// Compare returns +1 if r is newer than any version that may have been seen, -1 if it is older, and otherwise 0.
func (s *markSet) Compare(r record.Record) int {
	if s.HasOldValue(r) {
		return -1
	}
	return cmp.Compare(r.Seq(), s.seq(r, markOf(r)))
}

// seq returns the highest number that may have been seen for the key and owner of r, whose mark would be m.
func (s *markSet) seq(r record.Record, m mark) uint64 {
	if l, ok := s.levelOf(r, m.Key); ok {
		return l.Seq
	}
	return s.floor(m.Owner).Seq
}

// floor covers all of an owner's marks that have left memory.
func (s *markSet) floor(owner record.Tag) level {
	return level{Owner: owner}.cover(s.levels[floorKey(owner)]).cover(s.levels[floorKey(anyone)])
}

// Raise sets the mark of r, which must be newer, and has write store it. It keeps r as an update if there was a mark,
// or if it is wanted. If that has added to their number, the caller must ForgetUpdate once the lookups now in progress
// are over.
func (s *markSet) Raise(r record.Record, wanted bool, write func(mark) int) (added bool) {
	m := markOf(r)
	replaced, known := s.levelOf(r, m.Key)
	m.level = m.cover(replaced)
	s.Restore(m)
	written := write(m)
	if !known && !wanted {
		return false
	}
	s.updates = append(s.updates, update{m.Key, replaced.Seq, r, written})
	if len(s.updates) > maxUpdates {
		s.ForgetUpdate()
		return false
	}
	return true
}

// Keep holds on to r for as long as its mark stands at it, and has write store that. If there is no room, the
// owner with the most records gives up its oldest, so liars who sign many only push out their own.
func (s *markSet) Keep(r record.Record, write func(mark) int) {
	m := markOf(r)
	l, marked := s.levels[m.Key]
	if _, kept := s.kept[m.Key]; kept || m.Owner == s.self {
		return
	}
	if !marked || l.Seq != m.Seq || l.Owner != m.Owner {
		return
	}
	if len(s.kept) == maxKept {
		counts := map[record.Tag]int{}
		for key := range s.kept {
			counts[s.levels[key].Owner]++
		}
		out := slices.MinFunc(slices.Collect(maps.Keys(s.kept)), func(a, b markKey) int {
			x, y := s.levels[a], s.levels[b]
			return cmp.Or(cmp.Compare(counts[y.Owner], counts[x.Owner]), cmp.Compare(x.Issued, y.Issued),
				bytes.Compare(a[:], b[:]))
		})
		delete(s.kept, out)
		write(mark{out, s.levels[out]})
	}
	if s.kept == nil {
		s.kept = map[markKey]update{}
	}
	s.kept[m.Key] = update{record: r}
	s.kept[m.Key] = update{record: r, written: write(mark{m.Key, l})}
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
	r, ok := s.highest(r, synced)
	return r, ok && !s.HasOldValue(r) && !s.guestSawNewer(r)
}

// highest is Latest by numbers alone.
func (s *markSet) highest(r record.Record, synced int) (record.Record, bool) {
	m := markOf(r)
	if r.Seq() >= s.seq(r, m) {
		return r, true
	}
	for _, u := range s.updates {
		switch {
		case u.key != m.Key || u.record.Seq() <= r.Seq():
		case u.written > synced:
			return r, u.replaced == r.Seq() // No caller has seen the update yet.
		default:
			r = u.record
		}
	}
	if u, ok := s.kept[m.Key]; ok && u.written <= synced {
		r = u.record
	}
	return r, r.Seq() >= s.seq(r, m)
}

// Restore takes a mark that is on disk already.
func (s *markSet) Restore(m mark) {
	if s.levels == nil {
		s.levels = map[markKey]level{}
	}
	s.remove(m.Key)
	if s.levels[m.Key] = m.level; m.Owner == s.self {
		s.own++
	}
}

func (s *markSet) remove(key markKey) {
	if l, ok := s.levels[key]; ok && l.Owner == s.self {
		s.own--
	}
	delete(s.levels, key)
	delete(s.kept, key)
}

// Expire forgets the marks of versions issued before cutoff, and returns them.
func (s *markSet) Expire(cutoff time.Time) []mark {
	return s.forget(func(m mark) bool { return m.Issued < record.Millis(cutoff) && !m.lasts() })
}

func (s *markSet) forget(match func(mark) bool) []mark {
	gone := s.matching(match)
	for _, m := range gone {
		s.remove(m.Key)
	}
	return gone
}

// All returns every mark.
func (s *markSet) All() []mark { return s.matching(func(mark) bool { return true }) }

// matching keeps the order of a map out of its result, so that runs can be replayed.
func (s *markSet) matching(match func(mark) bool) (marks []mark) {
	for key, l := range s.levels {
		if m := (mark{key, l}); match(m) {
			marks = append(marks, m)
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return marks
}
