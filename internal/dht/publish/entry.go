package publish

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// An entry is a row of the ledger, and the work that is being done on it.
type entry struct {
	ledger.Row
	key   record.Key
	point keyspace.Point

	// rests is set while the entry is only a copy of a row that rests. unsigned says that its version has come from
	// such a row, and still lacks its signature. See rest.go.
	rests *packing
	// marked is the high-water mark that the row keeps in place of the reader, if it has been on disk or at rest.
	marked   uint64
	unsigned bool

	// task is what the row needed when it was last considered.
	task ledger.Task
	// written is the write that put its version on disk. unwritten says that the disk was failing at its last change.
	written   int
	unwritten bool
	// confirmation says whether it may be from an old disk.
	confirmation confirmation
	// twins says that its version is another machine's. See twin.go.
	twins bool
	// again is whether a version that has reached its holders is to be delivered once more.
	again repetition
	// fellShort is the Unix second in which a lot last failed to save it, or 0 if it has had an outcome since.
	fellShort uint32

	// attempts counts those in progress, of which current began last.
	// lastCall is the number of the user's last call that has put its word into the row.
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
	// confirmed is also for a new row, unless the peer has lately restarted.
	confirmed confirmation = iota
	// sampled has been compared with a few holders, who have no later version. Rarely, they all lie.
	sampled
	// unconfirmed may be from a backup, and holders may have a later version.
	unconfirmed
	// unasked is new since a restart, and holders may have a row under its key that the disk lacks.
	unasked
)

// A repetition is why a version is delivered again.
type repetition uint8

const (
	noRepeat   repetition = iota
	spread                // Its few holders may all be Sybils. This and the next come after all other work.
	precaution            // It may have few holders for long.
	rescue                // Most of its holders are gone.
)

// Turn makes e an Item of the backlog.
func (e *entry) Turn() *Turn { return &e.turn }

// hasSpoken is false for a row that is only a number, or whose first call has yet to sign.
func (e *entry) hasSpoken() bool { return len(e.Words) > 0 }

func (e *entry) isSaved(now time.Time) bool {
	settled := e.Stage == ledger.Saved && e.task != ledger.Replace && !e.isUnconfirmed(now)
	return settled && (e.Version.Withdrawn() || e.Version.Live(now))
}

func (e *entry) isHeld(now time.Time) bool {
	return !e.Version.IsZero() && e.Version.Keep().After(wire.Cutoff(now))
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
	// Waiting are the offers that fail with ErrMayBeBackup, and Missing those with ErrMissing.
	Waiting, Missing int
}

// totals is how many counts a Totals has, and the others are the places of three among them.
const totals, standingTotal, unsavedTotal, queuedTotal = 9, 0, 1, 4
