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

// queueReads hands the core's reads to goroutines of their own, so that a slow disk holds up only the requests that
// need it. The core bounds how many are out, so the queue always has room.
func (d *Driver) queueReads() {
	if len(d.out.Reads) > 0 && d.reads == nil {
		d.reads = make(chan disk.Read, dht.MaxReads)
		for range maxReaders {
			d.workers.Go(d.read)
		}
	}
	for _, r := range d.out.Reads {
		d.reads <- r
	}
	if d.stopped && d.reads != nil {
		close(d.reads)
	}
}

func (d *Driver) read() {
	for r := range d.reads {
		answer := func(reading disk.Reading) bool {
			return d.step(func(now time.Time) { d.core.Fetched(now, reading) })
		}
		stalled := time.AfterFunc(stallAfter, func() { answer(r.Failed(errSlow)) })
		reading := d.disk.(vault).Fetch(r)
		if stalled.Stop() && !answer(reading) {
			return
		}
	}
}

// ReadHeld returns the records that the peer holds at some places. It leaves out those that are gone.
func (d *Driver) ReadHeld(ctx context.Context, places []wire.Place) ([]record.Record, error) {
	read := func(now time.Time) dht.Call { return d.core.ReadHeld(now, places) }
	result := d.call(ctx, make(chan dht.Result, 1), nil, read)
	return result.Records, result.Err
}
