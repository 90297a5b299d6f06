package driver

// Thousands of callers must not take the lock in turn, since each hand-over leaves the core idle until the next
// goroutine has woken. So lookups wait in a queue, and one goroutine gives them to the core in batches. That also keeps
// the core's deep calls off the callers' stacks.

import (
	"context"
	"time"
)

const (
	// maxInputs is how many may wait for the core, and maxInBatch how many it takes before it lets go of the lock.
	maxInputs, maxInBatch = 1024, 64
	// batchTime ends a batch too, since its datagrams and results wait for its end.
	batchTime = time.Millisecond
)

// An input is something for the core. It is run under the lock, or never if the core has stopped.
type input interface{ run(now time.Time) }

// post queues an input, unless the core has stopped.
func (d *Driver) post(in input) {
	select {
	case d.inputs <- in:
		return
	default:
	}
	select {
	case d.inputs <- in:
	case <-d.ended:
	}
}

// work gives the core its inputs until ctx ends.
func (d *Driver) work(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-d.inputs:
			d.step(func(now time.Time) { d.runBatch(now, first) })
		}
	}
}

func (d *Driver) runBatch(began time.Time, first input) {
	first.run(began)
	for range maxInBatch - 1 {
		if len(d.inputs) == 0 {
			return
		}
		now := d.Now()
		if now.Sub(began) > batchTime {
			return
		}
		(<-d.inputs).run(now)
	}
}
