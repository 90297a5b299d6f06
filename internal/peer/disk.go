package peer

import (
	"fmt"
	"time"

	"github.com/lanternway/lanternway/internal/marks"
	"github.com/lanternway/lanternway/internal/record"
)

// maxWaiters bounds the receipts that may be waiting for a slow disk.
const maxWaiters = 1024

// disk follows the driver's progress through the writes, which it counts from
// the peer's start.
type disk struct {
	written, synced int
	marked          int // the write that made the latest mark
	waiters         []waiter
	failure, low    error
}

type waiter struct {
	upTo int
	then func(error)
}

// Synced reports that the n oldest outstanding writes are durable.
func (p *Peer) Synced(now time.Time, n int) {
	p.setClock(now)
	if p.disk.failure != nil {
		p.inform("the disk takes writes again")
	}
	p.disk.synced, p.disk.failure = p.disk.synced+n, nil
	p.releaseWaiters()
}

// DiskFailed reports that the outstanding writes could not be made. The driver
// keeps them and tries again. Until it reports success, the peer signs for
// nothing and does nothing else that would have to be remembered.
func (p *Peer) DiskFailed(now time.Time, err error) {
	p.setClock(now)
	if p.disk.failure == nil {
		p.warn("cannot write to the data folder, so this node signs for nothing; free some space", "error", err)
	}
	p.disk.failure = fmt.Errorf("%w: %w", ErrDisk, err)
	p.releaseWaiters()
}

// write asks for e to be stored, and returns the count to pass to whenSynced.
func (p *Peer) write(e Entry) int {
	p.out.Writes = append(p.out.Writes, e)
	p.disk.written++
	return p.disk.written
}

// whenSynced calls then once the first upTo writes are durable, or with the
// reason why they will not be soon.
func (p *Peer) whenSynced(upTo int, then func(error)) {
	switch d := &p.disk; {
	case upTo <= d.synced:
		then(nil)
	case d.failure != nil:
		then(d.failure)
	default:
		d.waiters = append(d.waiters, waiter{upTo, then})
	}
}

func (p *Peer) releaseWaiters() {
	waiters := p.disk.waiters
	p.disk.waiters = nil
	for _, w := range waiters {
		p.whenSynced(w.upTo, w.then)
	}
	p.timers.Run(p.now)
}

// mark remembers the numbers of records, and calls then once that is durable.
func (p *Peer) mark(records []record.Record, then func(error)) {
	for _, r := range records {
		if p.marks.Compare(r) <= 0 {
			continue
		}
		if p.disk.failure != nil {
			then(p.disk.failure)
			return
		}
		kept, err := p.marks.Raise(r, p.writeMark)
		if err != nil {
			then(ErrBusy)
			return
		}
		if kept {
			p.after(LookupTime, p.marks.ForgetUpdate)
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
	p.whenSynced(p.disk.marked, then)
}

func (p *Peer) writeMark(m marks.Mark) int {
	p.disk.marked = p.write(markEntry(m))
	return p.disk.marked
}
