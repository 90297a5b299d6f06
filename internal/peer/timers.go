package peer

import (
	"container/heap"
	"time"
)

// A timer runs fire when its time comes. The zero value is stopped.
type timer struct {
	fire  func()
	at    time.Time
	place int // in timers, plus one
}

func (t *timer) running() bool { return t.place > 0 }

// timers is a heap of the running timers, the earliest first.
type timers []*timer

// after runs fire once, d from now.
func (p *Peer) after(d time.Duration, fire func()) { p.timers.set(&timer{fire: fire}, p.now.Add(d)) }

// every runs fire for ever, about period apart.
func (p *Peer) every(period time.Duration, fire func()) {
	t := new(timer)
	t.fire = func() {
		p.timers.set(t, p.now.Add(p.jitter(period)))
		fire()
	}
	p.timers.set(t, p.now.Add(1+time.Duration(p.rand.Int64N(int64(period)))))
}

// set starts t or moves it. The zero time stops it.
func (ts *timers) set(t *timer, at time.Time) {
	t.at = at
	switch running := t.running(); {
	case running && at.IsZero():
		heap.Remove(ts, t.place-1)
	case running:
		heap.Fix(ts, t.place-1)
	case !at.IsZero():
		heap.Push(ts, t)
	}
}

func (ts *timers) stop(t *timer) { ts.set(t, time.Time{}) }

// next needs no check for an empty heap, since upkeep never stops.
func (ts *timers) next() time.Time { return (*ts)[0].at }

func (ts *timers) run(now time.Time) {
	for len(*ts) > 0 && !ts.next().After(now) {
		heap.Pop(ts).(*timer).fire()
	}
}

func (ts *timers) Len() int           { return len(*ts) }
func (ts *timers) Less(i, j int) bool { return (*ts)[i].at.Before((*ts)[j].at) }

func (ts *timers) Swap(i, j int) {
	s := *ts
	s[i], s[j] = s[j], s[i]
	s[i].place, s[j].place = i+1, j+1
}

func (ts *timers) Push(x any) {
	t := x.(*timer)
	*ts = append(*ts, t)
	t.place = len(*ts)
}

func (ts *timers) Pop() any {
	s, last := *ts, len(*ts)-1
	t := s[last]
	s[last], t.place, *ts = nil, 0, s[:last]
	return t
}
