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
	place int // in the heap, plus one
}

// Running reports whether t has been set, and has neither fired nor been stopped since.
func (t *Timer) Running() bool { return t.place > 0 }

// A Heap has the running timers. The zero value is empty.
type Heap struct {
	running byTime
	// next is the earliest of them, which a driver asks for after every call.
	next time.Time
	// base is what the entries' times are counted from.
	base time.Time
}

// Set starts t or moves it. The zero time stops it.
func (h *Heap) Set(t *Timer, at time.Time) {
	if h.Len() == 0 {
		h.base = at
	}
	switch running := t.Running(); {
	case running && at.IsZero():
		heap.Remove(&h.running, t.place-1)
	case !at.IsZero():
		if !running {
			h.running.Push(t)
		}
		h.running[t.place-1].at = at.Sub(h.base)
		heap.Fix(&h.running, t.place-1)
	}
	h.noteNext()
}

// Stop stops t if it is running.
func (h *Heap) Stop(t *Timer) { h.Set(t, time.Time{}) }

// Skip brings every timer forward by d, for when the clock that they go by has missed that much time.
func (h *Heap) Skip(d time.Duration) {
	h.base = h.base.Add(-d)
	h.noteNext()
}

// Len returns how many timers are running.
func (h *Heap) Len() int { return len(h.running) }

// Next returns the time of the earliest timer. There must be one. Only its monotonic reading counts, if it has one.
func (h *Heap) Next() time.Time { return h.next }

// Run fires the timers that are due by now, the earliest first, and any that those
// set to be.
func (h *Heap) Run(now time.Time) {
	for h.Len() > 0 && !h.Next().After(now) {
		t := heap.Pop(&h.running).(*Timer)
		h.noteNext()
		t.Fire()
	}
}

func (h *Heap) noteNext() {
	if h.Len() > 0 {
		h.next = h.base.Add(h.running[0].at)
	}
}

type byTime []entry

// An entry repeats its timer's time, so that ordering them need not visit each timer.
type entry struct {
	at    time.Duration
	timer *Timer
}

func (ts *byTime) Len() int           { return len(*ts) }
func (ts *byTime) Less(i, j int) bool { return (*ts)[i].at < (*ts)[j].at }

func (ts *byTime) Swap(i, j int) {
	s := *ts
	s[i], s[j] = s[j], s[i]
	s[i].timer.place, s[j].timer.place = i+1, j+1
}

func (ts *byTime) Push(x any) {
	t := x.(*Timer)
	*ts = append(*ts, entry{timer: t})
	t.place = len(*ts)
}

func (ts *byTime) Pop() any {
	s, last := *ts, len(*ts)-1
	t := s[last].timer
	s[last], t.place, *ts = entry{}, 0, s[:last]
	if last < cap(s)/4 && cap(s) > 16 {
		*ts = append(make(byTime, 0, 2*last), *ts...) // A burst of requests is over.
	}
	return t
}
