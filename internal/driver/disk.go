package driver

import (
	"context"
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// A Disk is where a peer's writes go. It is used by one goroutine at a time.
type Disk interface {
	// Write makes entries durable, in order. It may be retried if it fails.
	Write(entries []dht.Entry) error
	// Tidy does the upkeep between writes. It fails if room is running out.
	Tidy() error
	Close() error
}

const (
	// maxBacklog is how many writes may wait before the disk counts as failed,
	// which is what stops the core from making more.
	maxBacklog = 1 << 16
	// maxBatch is about the most bytes that share a sync. The disk takes a copy of a batch to
	// write it, and again whenever it reads it back.
	maxBatch = 256 << 10
	// retryPeriod is how often a disk in trouble is tried again.
	retryPeriod = time.Second
)

var errSlow = errors.New("the disk does not keep up")

// queueWrites moves the core's writes to the backlog.
func (d *Driver) queueWrites() {
	if len(d.out.Writes) == 0 {
		return
	}
	if len(d.backlog) > maxBacklog {
		d.core.DiskFailed(d.Now(), errSlow)
	}
	d.backlog = append(d.backlog, d.out.Writes...)
	select {
	case d.written <- struct{}{}:
	default:
	}
}

// write commits the backlog until ctx ends. What arrives during one commit goes
// into the next, so the slower the disk, the more writes share a sync.
func (d *Driver) write(ctx context.Context) {
	// While retry is set the disk is in trouble, and what failed waits for it.
	var retry <-chan time.Time
	for {
		written := d.written
		if !d.commit() {
			written, retry = nil, time.After(retryPeriod)
		} else if retry == nil {
			retry = d.tidy()
		}
		select {
		case <-ctx.Done():
			return
		case <-written:
		case <-retry:
			retry = nil
		}
	}
}

// tidy returns when to try again, or nil if all is well.
func (d *Driver) tidy() <-chan time.Time {
	began := time.Now()
	err := d.disk.Tidy()
	d.step(func(time.Time) { d.core.DiskLow(err) })
	if err == nil {
		return nil
	}
	// A large store takes a while to fail, and must not be kept at it.
	return time.After(max(retryPeriod, 20*time.Since(began)))
}

// commit writes what is in the backlog now, and reports whether it could.
func (d *Driver) commit() bool {
	d.mu.Lock()
	todo := d.backlog
	d.mu.Unlock()
	for len(todo) > 0 {
		n := 0
		for size := 0; n < len(todo) && size < maxBatch; n++ {
			size += len(todo[n].Key) + len(todo[n].Value)
		}
		if !d.commitBatch(todo[:n]) {
			return false
		}
		todo = todo[n:]
	}
	return true
}

func (d *Driver) commitBatch(batch []dht.Entry) bool {
	if err := d.disk.Write(batch); err != nil {
		d.step(func(now time.Time) { d.core.DiskFailed(now, err) })
		return false
	}
	d.mu.Lock()
	d.backlog = append([]dht.Entry(nil), d.backlog[len(batch):]...) // A copy lets the memory of a burst go.
	d.mu.Unlock()
	d.step(func(now time.Time) { d.core.Synced(now, len(batch)) })
	return true
}

// restore starts a peer from what read gives, and fails unless that was all that the disk holds.
func restore(now time.Time, cfg dht.Config, read func(keep func(dht.Entry)) error) (*dht.Peer, error) {
	var readErr error
	p, err := dht.New(now, cfg, func(yield func(dht.Entry) bool) {
		if wanted := true; read != nil {
			readErr = read(func(e dht.Entry) { wanted = wanted && yield(e) })
		}
	})
	return p, errors.Join(readErr, err)
}
