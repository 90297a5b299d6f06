package plan

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/lanternway/lanternway/internal/record"
)

// A Pointer names the one record that a pointer's key can have.
type Pointer struct {
	Owner PeerID
	Label string
}

// PointerOf reports whether a key is a pointer's, and which.
func (p *Plan) PointerOf(key KeyID) (Pointer, bool) {
	pointer, ok := p.pointers[key]
	return pointer, ok
}

// ValueOf returns the value that a Publish step gives a pointer. No two steps give the same one, and the lengths
// are spread up to the most that a value may have.
func ValueOf(step Step) string {
	value := fmt.Sprintf("set at %v ", step.At)
	return value + strings.Repeat("é", int(step.At.Microseconds()%int64(record.MaxValue-len(value)+1))/2)
}

// schedulePointers begins in the warm-up, so that there are pointers to watch when the measured time begins.
func (w *writer) schedulePointers() {
	perSecond, dice := w.Scenario.Load.PointersPerSecond, w.dice("pointers", 0)
	w.pointers = map[KeyID]Pointer{}
	w.poisson(0, dice, steady(perSecond), func() {
		if !w.setAgain(dice) {
			w.setNew(dice)
		}
	})
}

func (w *writer) setNew(dice *rand.Rand) {
	owner, ok := w.up.draw(dice.IntN, w.ready)
	if !ok {
		return
	}
	key := w.newKey(Nobody)
	w.pointers[key] = Pointer{owner, fmt.Sprint("lab/", key)}
	w.publish(key, owner)
	w.admit(key)
}

// setAgain gives a value to a pointer that was withdrawn or has expired, at most one time in three.
func (w *writer) setAgain(dice *rand.Rand) bool {
	if len(w.over) == 0 || dice.IntN(3) > 0 {
		return false
	}
	i, last := dice.IntN(len(w.over)), len(w.over)-1
	key := w.over[i]
	pointer, ok := w.PointerOf(key)
	if !ok || !w.ready(pointer.Owner) {
		return false
	}
	w.over[i] = w.over[last]
	w.over = w.over[:last]
	w.publish(key, pointer.Owner)
	w.admit(key)
	return true
}

// takesProviders reports whether a key is not a pointer's.
func (w *writer) takesProviders(key KeyID) bool {
	_, pointer := w.PointerOf(key)
	return !pointer
}
