package driver

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/timer"
)

// A Disk is where a peer's writes go. It is used by one goroutine at a time.
type Disk interface {
	// Write makes entries durable, in order. It may be retried if it fails.
	Write(entries []dht.Entry) error
	// Tidy does the upkeep between writes. It fails if room is running out.
	Tidy() error
	Close() error
}

// A mender is a Disk that can tell when it has lost what it was given, and start afresh.
type mender interface {
	// Check reads everything back. Damaged reports whether that, or any other reading, has failed.
	Check()
	Damaged() bool
	// Replace makes entries all that the disk holds.
	Replace(entries iter.Seq[dht.Entry]) error
}

// A shared disk is a mender that others can take away or fill up while nothing is being written to it.
type shared interface {
	// Glance finds out cheaply whether it has been taken away. It is then Damaged.
	Glance()
	// Cramped reports whether Tidy may find that it is full.
	Cramped() bool
}

// An archive is a Disk that can answer the questions among entries that it has written.
type archive interface {
	Answer(entries []dht.Entry) []disk.Answer
}

const (
	// stallAfter is how long writes may wait in vain before the disk counts as failed. By then no lookup that needs one can succeed.
	stallAfter = dht.LookupTime
	// closeWait is how long Close waits for the disk.
	closeWait = 20 * time.Second
	// checkPeriod is how often the disk is read back, to find damage while the core still has everything in memory.
	checkPeriod = time.Hour
	// glancePeriod is how long an idle node may take to notice that its folder has changed or is full.
	glancePeriod = 3 * time.Second
	// maxBacklog is how many writes may wait before the disk counts as failed,
	// which is what stops the core from making more.
	maxBacklog = 1 << 16
	// maxBatch is about the most bytes that share a sync. The disk takes a copy of a batch to
	// write it, and again whenever it reads it back.
	maxBatch = 256 << 10
	// retryPeriod is how often a disk in trouble is tried again.
	retryPeriod = time.Second
	// Writes that no caller waits for get one sync in syncGap, after a burst, unless manyWrites have come together.
	// Each sync rewrites a few pages however little is new, so a library would otherwise wear out a flash card.
	syncGap, syncBurst, manyWrites = 250 * time.Millisecond, 10 * time.Second, 96
)

var (
	errSlow  = errors.New("the disk does not keep up")
	errStuck = errors.New("the disk does not answer, so the node has stopped without its last writes; check the disk")
)

// queueWrites moves the core's writes to the backlog. It runs at every step, and so notices a disk that has stalled.
func (d *Driver) queueWrites(now time.Time) {
	paused := now.Sub(d.stepped) > stallAfter
	if d.stepped = now; len(d.backlog) == 0 || paused {
		d.progressed = now
	} else if now.Sub(d.progressed) > stallAfter || len(d.backlog) > maxBacklog && len(d.out.Writes) > 0 {
		d.core.DiskFailed(now, errSlow)
	}
	d.backlog = append(d.backlog, d.out.Writes...)
	if len(d.backlog) == 0 {
		return
	}
	pressing := len(d.backlog) >= manyWrites || d.core.WritesAwaited()
	news := pressing != d.pressing || len(d.out.Writes) > 0
	d.pressing = pressing
	if !news {
		return
	}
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
	var syncs timer.Bucket
	checks, glances := time.Tick(checkPeriod), time.Tick(glancePeriod)
	for {
		written := d.written
		if !d.mend() || !d.commit() {
			written, retry = nil, time.After(retryPeriod)
		} else if retry == nil {
			retry = d.tidy()
		}
		for idle := true; idle; {
			idle = false
			select {
			case <-ctx.Done():
				return
			case <-written:
				d.gather(ctx, &syncs)
			case <-retry:
				retry = nil
			case <-checks:
				d.check()
			case <-glances:
				idle = !d.needsCare(retry != nil)
			}
		}
	}
}

// needsCare reports whether a glance finds new trouble. known says that the disk is being tried again anyway.
func (d *Driver) needsCare(known bool) bool {
	s, ok := d.disk.(shared)
	if !ok || d.damaged() {
		return false
	}
	s.Glance()
	return d.damaged() || (!known && s.Cramped())
}

// gather waits until the backlog is worth a sync. syncs is run up by those that nobody has waited for.
func (d *Driver) gather(ctx context.Context, syncs *timer.Bucket) {
	for {
		d.mu.Lock()
		goesNow := d.pressing || len(d.backlog) == 0
		d.mu.Unlock()
		if goesNow {
			return
		}
		wait := syncs.Owed(time.Now()) - syncBurst
		if wait <= 0 {
			syncs.Spend(time.Now(), syncGap)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-d.written:
		case <-time.After(wait):
		}
	}
}

func (d *Driver) check() {
	if m, ok := d.disk.(mender); ok {
		m.Check()
	}
}

func (d *Driver) damaged() bool {
	m, ok := d.disk.(mender)
	return ok && m.Damaged()
}

// mend writes all that the core has in memory in place of a damaged log, and reports whether the log is sound now.
func (d *Driver) mend() bool {
	if !d.damaged() {
		return true
	}
	covered, err := d.rewrite()
	if err != nil {
		d.failed(err)
		return false
	}
	d.synced(covered) // Even if that is none, since a core that has heard of a failure writes nothing more.
	return true
}

// rewrite returns how many writes of the backlog a new log has made durable.
func (d *Driver) rewrite() (covered int, err error) {
	m, ok := d.disk.(mender)
	if !ok || !m.Damaged() {
		return 0, nil
	}
	d.mu.Lock()
	covered = len(d.backlog)
	snapshot := d.core.Snapshot(func(take func()) { d.Inspect(func(*dht.Peer, time.Time) { take() }) })
	d.mu.Unlock()
	var backlog []dht.Entry
	err = m.Replace(func(yield func(dht.Entry) bool) {
		for e := range snapshot {
			if !yield(e) {
				return
			}
		}
		// The snapshot lacks whatever had left for the archive or the vault by its end.
		d.Inspect(func(*dht.Peer, time.Time) { backlog = d.backlog })
		for _, e := range backlog {
			if e.Shelf >= disk.Shelves && !yield(e) {
				return
			}
		}
	})
	if err != nil {
		return 0, err
	}
	d.answer(backlog[:min(covered, len(backlog))])
	d.logger.Warn("the store was damaged, and has been written anew with nothing lost; check the disk")
	return covered, nil
}

// flush is the last writing, when the core has stopped.
func (d *Driver) flush() error {
	d.check()
	covered, err := d.rewrite()
	if err != nil || covered == len(d.backlog) {
		return err
	}
	return d.disk.Write(d.backlog[covered:])
}

// tidy returns when to try again, or nil if all is well.
func (d *Driver) tidy() <-chan time.Time {
	began := time.Now()
	err := d.disk.Tidy()
	if d.damaged() && d.mend() {
		err = d.disk.Tidy()
	}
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
	d.noteMeeting()
	for len(todo) > 0 {
		n := 0
		for size := 0; n < len(todo) && size < maxBatch; n++ {
			size += len(todo[n].Key) + len(todo[n].Value)
		}
		if err := d.commitBatch(todo[:n]); err != nil && d.damaged() {
			return d.mend()
		} else if err != nil {
			d.failed(err)
			return false
		}
		todo = todo[n:]
	}
	return true
}

// noteMeeting calls Config.Met if that is due. It comes before the writes that a meeting causes, and so before any
// receipt.
func (d *Driver) noteMeeting() {
	met := false
	if d.met != nil {
		d.Inspect(func(p *dht.Peer, _ time.Time) { met = p.HasMet() })
	}
	if met {
		d.met()
		d.met = nil
	}
}

func (d *Driver) commitBatch(batch []dht.Entry) error {
	if err := d.disk.Write(batch); err != nil {
		return err
	}
	d.answer(batch)
	d.synced(len(batch))
	return nil
}

func (d *Driver) answer(written []dht.Entry) {
	if a, ok := d.disk.(archive); ok {
		if answers := a.Answer(written); len(answers) > 0 {
			d.step(func(time.Time) { d.core.Recalled(answers) })
		}
	}
}

func (d *Driver) failed(err error) {
	d.step(func(now time.Time) {
		d.progressed = now
		d.core.DiskFailed(now, err)
	})
}

func (d *Driver) synced(n int) {
	d.mu.Lock()
	d.backlog, d.progressed = append([]dht.Entry(nil), d.backlog[n:]...), d.Now() // A copy lets the memory of a burst go.
	d.mu.Unlock()
	d.step(func(now time.Time) { d.core.Synced(now, n) })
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
