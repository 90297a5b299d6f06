package publish

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// An entry is a row of the ledger, and the work that is being done on it.
type entry struct {
	ledger.Row
	key   record.Key
	point keyspace.Point

	// task is what the row needed when it was last considered.
	task ledger.Task
	// written is the write that put its version on disk. unwritten says that the disk was failing at its last change.
	written   int
	unwritten bool
	// confirmation says whether it may be from an old disk.
	confirmation confirmation
	// again is whether a version that has reached its holders is to be delivered once more.
	again repetition
	// fellShort is the Unix second in which a lot last failed to save it, or 0 if it has had an outcome since.
	fellShort uint32

	// attempts counts those in progress, of which current began last. lastCall is the number of the user's last call.
	attempts int
	current  *attempt
	lastCall uint64
	trial    *trial
	// waiters are told how the next attempt ends.
	waiters []*waiter

	// These are from the last attempt. After one that failed, the next waits until retry.
	attacked bool
	err      error
	retry    time.Time
	backoff  time.Duration

	timer   timer.Timer
	turn    Turn
	counted [totals]bool
}

// A confirmation is what holders have said about a row since the start.
type confirmation uint8

const (
	// confirmed is also for a row that did not come from a disk.
	confirmed confirmation = iota
	// unconfirmed may be from a backup, and holders may have a later version.
	unconfirmed
)

// A repetition is why a version is delivered again.
type repetition uint8

const (
	noRepeat   repetition = iota
	precaution            // It has few holders. That comes after all other work.
	rescue                // Most of its holders are gone.
)

// Turn makes e an Item of the backlog.
func (e *entry) Turn() *Turn { return &e.turn }

func (e *entry) isSaved(now time.Time) bool {
	settled := e.Stage == ledger.Saved && e.task != ledger.Replace && !e.isUnconfirmed(now)
	return settled && (e.Version.Withdrawn() || e.Version.Live(now))
}

func (e *entry) isUnconfirmed(now time.Time) bool {
	return e.confirmation == unconfirmed && e.Guards(now)
}

// Totals counts a peer's records. One may be in several of the counts.
type Totals struct {
	// Standing are those that it provides, of which Unsaved are not saved and Attacked are under attack.
	Standing, Unsaved, Attacked int
	// Lapsed are those that it renews, and that have expired while they wait for that.
	Lapsed int
	// Queued are the records and withdrawals that it has yet to save, to confirm or to renew, and is at work on.
	Queued int
	// Routed and Tracked are those with a lease through the router, and through the tracker.
	Routed, Tracked int
}

// totals is how many counts a Totals has.
const totals = 7

// A shelf has the peer's entries in order of point.
type shelf struct {
	byPlace btree.Map[string, *entry]
	// leased are those that have leases.
	leased btree.Map[string, *entry]
	totals Totals
}

func placeOf(point keyspace.Point, key record.Key) string {
	return string(key.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+record.KeySize), uint64(point))))
}

func (s *shelf) get(point keyspace.Point, key record.Key) (*entry, bool) {
	return s.byPlace.Get(placeOf(point, key))
}

func (s *shelf) in(r keyspace.Range) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		s.byPlace.Ascend(placeOf(r.First, record.Key{}), func(_ string, e *entry) bool {
			return e.point <= r.Last && yield(e)
		})
	}
}

func (s *shelf) from(point keyspace.Point) iter.Seq[*entry] {
	return s.in(keyspace.Range{First: point, Last: keyspace.All.Last})
}

func (s *shelf) remove(e *entry) {
	s.count(e, [totals]bool{})
	s.byPlace.Delete(placeOf(e.point, e.key))
	s.leased.Delete(placeOf(e.point, e.key))
}

// recount brings the totals and the index of leases up to date with e.
func (s *shelf) recount(e *entry, setting ledger.Setting, queued bool) {
	now, stands := setting.Now, e.Stands(setting)
	lapsed := e.Lapses > 0 && e.Lapses <= now.UnixMilli() && e.Lifetime(setting) > 0
	s.count(e, [...]bool{
		stands, stands && !e.isSaved(now), stands && e.attacked, lapsed, queued || e.isUnconfirmed(now),
		e.Leases(record.Router, now), e.Leases(record.Tracker, now),
	})
	if e.HasLeases() {
		s.leased.Set(placeOf(e.point, e.key), e)
	} else if s.leased.Len() > 0 {
		s.leased.Delete(placeOf(e.point, e.key))
	}
}

func (s *shelf) count(e *entry, states [totals]bool) {
	t := &s.totals
	for i, total := range [...]*int{&t.Standing, &t.Unsaved, &t.Attacked, &t.Lapsed, &t.Queued, &t.Routed, &t.Tracked} {
		if states[i] && !e.counted[i] {
			*total++
		} else if !states[i] && e.counted[i] {
			*total--
		}
	}
	e.counted = states
}
