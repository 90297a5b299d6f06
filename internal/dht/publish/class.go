package publish

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
)

// A class is the resting rows that are alike but for their keys and some times. It has one timer and one place in the
// backlog for them all.
type class struct {
	state
	// shape and err are what the state has as strings.
	shape []byte
	err   error

	number, rows int
	// span has the points of all its rows.
	span  keyspace.Range
	timer timer.Timer
	// proxy waits in the backlog for its rows, if they are queued.
	proxy *entry
}

// A state is all of a resting entry but its point and its own bytes. Its times are in Unix milliseconds, and are
// rounded so that many entries have the same.
type state struct {
	shapeText, errText string
	// due is when its timer fires.
	due, retry, concern int64
	backoff             time.Duration
	// turn is without its point and place.
	turn         Turn
	fellShort    uint32
	task         ledger.Task
	confirmation confirmation
	again        repetition
	counted      [totals]bool

	attacked, unwritten, twins bool
	traits
}

// traits are what entries can be picked by without unpacking them.
type traits struct {
	// held says that its version is yet to be forgotten by its holders. The others are as the entry's methods say.
	held, guards, contested, queued bool
	// unconfirmed is also for an unasked row, whether or not it guards anything.
	unconfirmed bool
}

func (e *entry) traits(now time.Time) traits {
	return traits{
		held: e.isHeld(now), guards: e.Guards(now), contested: e.isContested(now), queued: e.turn.Queued(),
		unconfirmed: e.confirmation >= unconfirmed,
	}
}

// shortStep is in how many seconds the rows are alike that have fallen short.
const shortStep = 16

// state returns e's, if it has the given shape.
func (e *entry) state(clock *timer.Clock, shape []byte) state {
	now := clock.Now()
	s := state{
		shapeText: string(shape), backoff: e.backoff, fellShort: e.fellShort / shortStep * shortStep, task: e.task,
		confirmation: e.confirmation, again: e.again, counted: e.counted, attacked: e.attacked, unwritten: e.unwritten,
		twins: e.twins, traits: e.traits(now), concern: min(e.concern(), e.concern()/concernStep*concernStep),
	}
	if e.err != nil {
		s.errText = e.err.Error()
	}
	if e.retry.After(now) {
		s.retry = coarsely(now, e.retry)
	}
	if e.timer.Running() {
		s.due = coarsely(now, now.Add(clock.Left(&e.timer)))
	}
	if s.contested {
		s.due = min(s.due, coarsely(now, time.UnixMilli(e.Contested)))
	}
	if s.queued {
		s.turn = e.turn
		s.turn.point, s.turn.place = 0, 0
	}
	return s
}

// coarsely returns a time to come in Unix milliseconds, early by at most an eighth of what is left. So a row is looked
// at a few times on its way there. Within the last seconds it is exact.
func coarsely(now, t time.Time) int64 {
	left := t.Sub(now)
	millis := now.Add(left + time.Millisecond - 1).UnixMilli()
	if left < 2*time.Second {
		return millis
	}
	step := int64(1) << (bits.Len64(uint64(left.Milliseconds())) - 4)
	return millis / step * step
}

// A packing says where an entry came from that is not on the shelf.
type packing struct {
	class *class
	own   []byte
}

// unpack returns an entry like the one that a row of c was made of. It is a copy: the row goes on resting until the
// entry is woken.
func (c *class) unpack(row packedRow) *entry {
	e := &entry{
		point: row.point, rests: &packing{c, slices.Clone(row.own)}, err: c.err, backoff: c.backoff,
		fellShort: c.fellShort, task: c.task, confirmation: c.confirmation, again: c.again, counted: c.counted,
		attacked: c.attacked, unwritten: c.unwritten, twins: c.twins,
	}
	e.key, e.Row, e.unsigned = ledger.Packed{Shape: c.shape, Own: row.own}.Unpack()
	e.marked = e.Top
	if c.retry > 0 {
		e.retry = time.UnixMilli(c.retry)
	}
	return e
}

// classes gives a number to each class that has a row. The zero value has none.
type classes struct {
	byState map[state]*class
	// byNumber has nil for the numbers in free.
	byNumber []*class
	free     []int
}

// add returns a new class without rows.
func (cs *classes) add(s state, err error) *class {
	if cs.byState == nil {
		cs.byState = map[state]*class{}
	}
	if len(cs.free) == 0 {
		cs.free, cs.byNumber = append(cs.free, len(cs.byNumber)), append(cs.byNumber, nil)
	}
	c := &class{state: s, shape: []byte(s.shapeText), err: err, number: cs.free[len(cs.free)-1]}
	c.span.First = keyspace.All.Last
	cs.free, cs.byNumber[c.number], cs.byState[s] = cs.free[:len(cs.free)-1], c, c
	return c
}

func (cs *classes) remove(c *class) {
	delete(cs.byState, c.state)
	cs.free, cs.byNumber[c.number] = append(cs.free, c.number), nil
}

func (cs *classes) all(yield func(*class) bool) {
	for _, c := range cs.byNumber {
		if c != nil && !yield(c) {
			return
		}
	}
}
