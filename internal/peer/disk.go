package peer

import (
	"fmt"
	"time"
)

// maxWaiters bounds the receipts that may be waiting for a slow disk.
const maxWaiters = 1024

// disk follows the driver's progress through the writes, which it counts from
// the peer's start.
type disk struct {
	written, synced int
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
