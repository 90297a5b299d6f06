package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A vault is a Disk that can give single records back, so that the core need not keep them all in memory.
type vault interface {
	// Fetch may be called by several goroutines at once, and during any other call.
	Fetch(disk.Read) disk.Reading
}

// maxReaders is how many reads a disk is given at once.
const maxReaders = 4

// A queuedRead has a timer that fails it, also if the reads before it are stuck.
type queuedRead struct {
	disk.Read
	stalled *time.Timer
}

// queueReads hands the core's reads to goroutines of their own, so that a slow disk holds up only the requests that
// need it.
func (d *Driver) queueReads() {
	if len(d.out.Reads) > 0 && d.reads == nil {
		d.reads = make(chan queuedRead, dht.MaxReads)
		for range maxReaders {
			d.workers.Go(d.read)
		}
	}
	for _, r := range d.out.Reads {
		select {
		case d.reads <- queuedRead{r, time.AfterFunc(stallAfter, func() { d.fetched(r.Failed(errSlow)) })}:
		default: // The queue is full of reads that have timed out, and this one will too.
		}
	}
	if d.stopped && d.reads != nil {
		close(d.reads)
	}
}

func (d *Driver) read() {
	for r := range d.reads {
		reading := d.disk.(vault).Fetch(r.Read)
		if r.stalled.Stop() && !d.fetched(reading) {
			return
		}
	}
}

func (d *Driver) fetched(reading disk.Reading) bool {
	return d.step(func(now time.Time) { d.core.Fetched(now, reading) })
}

// ReadHeld returns the records that the peer holds at some places. It leaves out those that are gone.
func (d *Driver) ReadHeld(ctx context.Context, places []wire.Place) ([]record.Record, error) {
	read := func(now time.Time) dht.Call { return d.core.ReadHeld(now, places) }
	result := d.call(ctx, make(chan dht.Result, 1), nil, read)
	return result.Records, result.Err
}
