//go:build linux

package firewall

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

const (
	firstQueue = 7400
	// tick is how often a queue is tended. Packets are late by about half of it. It keeps out of step with the
	// kernel's own tick, whose samples of the cores' use would otherwise always fall on a burst, or never.
	tick = 1070 * time.Microsecond
)

// A delayer holds each packet in the kernel until its pair's delay has passed.
type delayer struct {
	links  *plan.Links
	layout *layout.Layout
	watch  func(from, to plan.PeerID)

	queues  []*queue
	tenders sync.WaitGroup
	stopped atomic.Bool

	mu     sync.Mutex
	delays history.Delays
}

type held struct {
	id       uint32
	from, to plan.PeerID
	due      time.Time
}

// Delays returns how well the delays have been kept since it was last called.
func (d *delayer) Delays() history.Delays {
	d.mu.Lock()
	defer d.mu.Unlock()
	delays := d.delays
	d.delays = history.Delays{}
	return delays
}

func (d *delayer) start() error {
	for i := range 1 + runtime.NumCPU()/8 {
		q, err := openQueue(uint16(firstQueue + i))
		if err != nil {
			return err
		}
		d.queues = append(d.queues, q)
		d.tenders.Go(func() { d.tend(q) })
	}
	return nil
}

func (d *delayer) stop() (err error) {
	d.stopped.Store(true)
	d.tenders.Wait()
	for _, q := range d.queues {
		err = errors.Join(err, q.close())
	}
	return err
}

// tend files each packet under the first tick at which it is due.
func (d *delayer) tend(q *queue) {
	tickOf := func(t time.Time) int64 { return t.UnixNano() / int64(tick) }
	waiting := map[int64][]held{}
	for next := tickOf(time.Now()); !d.stopped.Load(); time.Sleep(min(tick, time.Until(time.Unix(0, next*int64(tick))))) {
		var counted history.Delays
		for p := range q.arrivals {
			counted.Dropped += int64(p.skipped)
			from, known := d.layout.PeerAt(p.from)
			to, _ := d.layout.PeerAt(p.to)
			if !known {
				q.release(p.id)
				continue
			}
			due := p.came.Add(d.links.Delay(from, to) + d.links.Jitter(rand.Uint64))
			at := max(tickOf(due)+1, next)
			waiting[at] = append(waiting[at], held{p.id, from, to, due})
		}

		var ready []held
		for now := tickOf(time.Now()); next <= now; next++ {
			ready = append(ready, waiting[next]...)
			delete(waiting, next)
		}
		for _, h := range ready {
			q.release(h.id)
		}
		q.flush()
		d.count(ready, counted)
	}
}

func (d *delayer) count(released []held, counted history.Delays) {
	now := time.Now()
	for _, h := range released {
		counted.Add(now.Sub(h.due))
		d.watch(h.from, h.to)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.delays.Merge(counted)
}
