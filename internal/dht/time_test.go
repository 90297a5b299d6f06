//go:build !race

package dht

import (
	"container/heap"
	"time"
	"unsafe"
)

func (w *world) after(d time.Duration, f func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now.Add(max(d, 0)), w.events.count, f})
}

// repeat runs f now, and then once in every period.
func (w *world) repeat(period time.Duration, f func()) {
	f()
	w.after(period, func() { w.repeat(period, f) })
}

func (w *world) step() {
	e := heap.Pop(&w.events).(event)
	w.now = e.at
	e.run()
}

func (w *world) run(d time.Duration) {
	over := false
	for w.after(d, func() { over = true }); !over; {
		w.step()
	}
}

type event struct {
	at    time.Time
	order int
	run   func()
}

type events struct {
	heap  []event
	count int
}

func (q *events) Len() int      { return len(q.heap) }
func (q *events) Swap(i, j int) { q.heap[i], q.heap[j] = q.heap[j], q.heap[i] }
func (q *events) Push(x any)    { q.heap = append(q.heap, x.(event)) }

func (q *events) Less(i, j int) bool {
	a, b := q.heap[i], q.heap[j]
	return a.at.Before(b.at) || a.at.Equal(b.at) && a.order < b.order
}

func (q *events) Pop() any {
	e := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	return e
}

// withMonotonic returns wall with a monotonic reading, such as time.Now gives on a machine that has
// been up for so long. The time package has no way to set the two apart, so this writes the field itself.
func withMonotonic(wall time.Time, up time.Duration) time.Time {
	base := time.Now()
	t := base.Add(wall.Sub(base.Round(0)))
	(*struct {
		wall      uint64
		monotonic int64
	})(unsafe.Pointer(&t)).monotonic = int64(up)
	return t
}
