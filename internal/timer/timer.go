// Package timer runs functions at times that the caller's clock decides, so that a
// state machine can have many timers and show its driver a single deadline.
package timer

import (
	"container/heap"
	"time"
)

// A Timer runs Fire when its time comes. The zero value is stopped, and one that
// is running must not be copied.
type Timer struct {
	Fire  func()
	at    time.Time
	place int // in the heap, plus one
}

// Running reports whether t has been set, and has neither fired nor been stopped since.
func (t *Timer) Running() bool { return t.place > 0 }

// At returns the time that t was last set to.
func (t *Timer) At() time.Time { return t.at }

// A Heap has the running timers. The zero value is empty.
type Heap struct{ running byTime }

// Set starts t or moves it. The zero time stops it.
func (h *Heap) Set(t *Timer, at time.Time) {
	t.at = at
	switch running := t.Running(); {
	case running && at.IsZero():
		heap.Remove(&h.running, t.place-1)
	case running:
		heap.Fix(&h.running, t.place-1)
	case !at.IsZero():
		heap.Push(&h.running, t)
	}
}

// Stop stops t if it is running.
func (h *Heap) Stop(t *Timer) { h.Set(t, time.Time{}) }

// Len returns how many timers are running.
func (h *Heap) Len() int { return len(h.running) }

// Next returns the time of the earliest timer. There must be one.
func (h *Heap) Next() time.Time { return h.running[0].at }

// Run fires the timers that are due by now, the earliest first, and any that those
// set to be.
func (h *Heap) Run(now time.Time) {
	for h.Len() > 0 && !h.Next().After(now) {
		heap.Pop(&h.running).(*Timer).Fire()
	}
}

type byTime []*Timer

func (ts *byTime) Len() int           { return len(*ts) }
func (ts *byTime) Less(i, j int) bool { return (*ts)[i].at.Before((*ts)[j].at) }

func (ts *byTime) Swap(i, j int) {
	s := *ts
	s[i], s[j] = s[j], s[i]
	s[i].place, s[j].place = i+1, j+1
}

func (ts *byTime) Push(x any) {
	t := x.(*Timer)
	*ts = append(*ts, t)
	t.place = len(*ts)
}

func (ts *byTime) Pop() any {
	s, last := *ts, len(*ts)-1
	t := s[last]
	s[last], t.place, *ts = nil, 0, s[:last]
	return t
}
