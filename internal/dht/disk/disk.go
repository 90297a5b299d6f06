// Package disk is a peer's view of its disk: writes go out in order, and come back as a
// count of those that are durable. Whatever must survive a crash waits for that count.
package disk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
)

// An Entry is a key and a value on one shelf of a peer's disk. Writing it
// replaces the value under that key, and an empty value deletes it. The driver
// need not look inside.
type Entry struct {
	Shelf      Shelf
	Key, Value string
}

// A Shelf is one kind of thing that a peer remembers.
type Shelf uint8

// The shelves. Their numbers are on disk.
const (
	Held  Shelf = iota // records held for others
	Owned              // what this peer publishes
	Marks              // the highest sequence numbers seen
	Peers              // the other members, and whether strangers could reach this one

	Shelves = iota // how many there are
)

func (s Shelf) String() string {
	return [...]string{"held", "owned", "marks", "peers", "archive", "vault"}[s]
}

// ForgotKey is on the shelf Peers.
const ForgotKey = "forgot"

// Forgot returns the entry that says whether a peer has lost records that it held. A disk that finds itself damaged
// gives it to the peer at the start.
func Forgot(forgot bool) Entry { return flag(ForgotKey, forgot) }

var (
	// ErrFailed wraps the reason why writes cannot be made.
	ErrFailed = errors.New("cannot write to the data folder")
	// ErrShort is the error for an entry that is too short to be what its shelf says.
	ErrShort = errors.New("too short")
)

// A Journal numbers a peer's writes from 1, and follows the driver's progress through them.
type Journal struct {
	env             *env.Env
	out             *[]Entry
	written, synced int
	waiters         []waiter
	failure, low    error
	patient         bool
	// unread is nil unless a read has failed.
	unread *failedRead
}

type waiter struct {
	upTo int
	then func(error)
	// patient says that it is background work.
	patient bool
}

// NewJournal returns a Journal that appends its writes to out.
func NewJournal(e *env.Env, out *[]Entry) *Journal { return &Journal{env: e, out: out} }

// Write asks for e to be stored, and returns the number of the write.
func (j *Journal) Write(e Entry) int {
	*j.out = append(*j.out, e)
	j.written++
	return j.written
}

// Written returns the number of the last write, and Durable that of the last that is durable.
func (j *Journal) Written() int { return j.written }

// Durable is explained at Written.
func (j *Journal) Durable() int { return j.synced }

// Waiting returns how many calls of WhenDurable are waiting.
func (j *Journal) Waiting() int { return len(j.waiters) }

// Err returns why writes fail, if they do. Callers then write nothing new, which bounds
// what the driver has to keep.
func (j *Journal) Err() error { return j.failure }

// Low returns why writes may soon fail, if there is a reason.
func (j *Journal) Low() error { return j.low }

// WhenDurable calls then once the first upTo writes are durable, or with the
// reason why they will not be soon.
func (j *Journal) WhenDurable(upTo int, then func(error)) { j.await(waiter{upTo, then, j.patient}) }

// Patiently runs background work. Its calls of WhenDurable can wait for more writes to share the sync.
func (j *Journal) Patiently(work func()) {
	was := j.patient
	j.patient = true
	work()
	j.patient = was
}

// Awaited reports whether anything but background work waits for the outstanding writes.
func (j *Journal) Awaited() bool {
	return slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.patient })
}

func (j *Journal) await(w waiter) {
	switch {
	case w.upTo <= j.synced:
		w.then(nil)
	case j.failure != nil:
		w.then(j.failure)
	default:
		j.waiters = append(j.waiters, w)
	}
}

// Synced takes the driver's word that the n oldest outstanding writes are durable.
func (j *Journal) Synced(n int) {
	if j.failure != nil {
		j.env.Inform("the disk takes writes again")
	}
	j.synced, j.failure = j.synced+n, nil
	j.release()
}

// Failed takes the driver's word that the outstanding writes could not be made yet.
func (j *Journal) Failed(err error) {
	if j.failure == nil {
		j.env.Warn("cannot write to the data folder, so this node signs for nothing; free some space", "error", err)
	}
	j.failure = fmt.Errorf("%w: %w", ErrFailed, err)
	j.release()
}

// SetLow takes the driver's word that room is running out, or with nil that it no longer is.
func (j *Journal) SetLow(err error) {
	switch {
	case err != nil && j.low == nil:
		j.env.Warn("the disk is full or failing, so this node takes no new records; free some space", "error", err)
	case err == nil && j.low != nil:
		j.env.Inform("the disk has room again")
	}
	j.low = err
}

func (j *Journal) release() {
	waiters := j.waiters
	j.waiters = nil
	for _, w := range waiters {
		j.await(w)
	}
}
