package plan

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// A writer writes the script by playing the scenario through, with peers that
// do just as they are told and publishes that always succeed.
type writer struct {
	*Plan
	roster
	catalog

	now    time.Duration
	agenda agenda
	tasks  int
	// backups are the steps that are written after their time has passed.
	backups []Step
}

func newWriter(p *Plan) *writer {
	w := &writer{Plan: p}
	w.cast = w.dice("cast", 0)
	return w
}

// dice returns a stream of random numbers for one purpose, so that a sweep
// over one key of a scenario changes as little else as it can.
func (w *writer) dice(purpose string, n int) *rand.Rand {
	return rand.New(rand.NewChaCha8(w.derive(purpose, int32(n))))
}

// write adds a step at the present time.
func (w *writer) write(step Step) {
	step.At = w.now
	w.Script = append(w.Script, step)
}

// at runs do at the given time, unless that is never.
func (w *writer) at(t time.Duration, do func()) {
	if t != scenario.Forever {
		w.tasks++
		heap.Push(&w.agenda, &task{t, w.tasks, do})
	}
}

// poisson runs do at random times between from and the end of the measured time.
func (w *writer) poisson(from time.Duration, dice *rand.Rand, perSecond func() float64, do func()) {
	var fire func()
	next := func(after time.Duration) {
		if gap := dice.ExpFloat64() / perSecond(); gap < (w.Until - after).Seconds() {
			w.at(after+time.Duration(gap*1e6)*time.Microsecond, fire)
		}
	}
	fire = func() {
		do()
		next(w.now)
	}
	next(from)
}

func steady(perSecond float64) func() float64 { return func() float64 { return perSecond } }

func (w *writer) run() {
	for len(w.agenda) > 0 {
		t := heap.Pop(&w.agenda).(*task)
		w.now = t.at
		t.do()
	}
	slices.SortStableFunc(w.backups, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	w.Script = merge(w.Script, w.backups)
}

// merge joins two lists of steps that are in order. At equal times a comes first.
func merge(a, b []Step) []Step {
	i, j := len(a)-1, len(b)-1
	a = append(a, b...)
	for j >= 0 {
		if i >= 0 && a[i].At > b[j].At {
			a[i+j+1], i = a[i], i-1
		} else {
			a[i+j+1], j = b[j], j-1
		}
	}
	return a
}

// part returns the i-th of n equal parts of a span, in whole microseconds.
func part(span time.Duration, i, n float64) time.Duration {
	return time.Duration(float64(span) * i / n).Truncate(time.Microsecond)
}

type task struct {
	at    time.Duration
	order int
	do    func()
}

// agenda is a heap of tasks, the earliest first.
type agenda []*task

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(t any)   { *a = append(*a, t.(*task)) }

func (a agenda) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(a[i].at, a[j].at), a[i].order-a[j].order) < 0
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
