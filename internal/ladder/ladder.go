// Package ladder decides where a key lives when its home is crowded.
//
// Every key has salted homes, in levels of 4, 16, 64 and 256. A writer fills one
// level after another until three quarters of one are clean. A reader samples
// its way up until it finds two clean homes, and leaves a level only when it has
// seen that the writer cannot have stopped there: what lies above may be old.
//
// Crowding one home costs an attacker well over a hundred IDs, so
// ten thousand run out before the ladder does, and a key that is
// only near the attacked one climbs a single level.
package ladder

import (
	"math/rand/v2"

	"github.com/lanternway/lanternway/internal/record"
)

// Levels is how many there are above home 0.
const Levels = 4

// Size returns how many homes a level has.
func Size(level int) int { return 1 << (2 * level) }

// First returns a level's first home.
func First(level int) record.Home { return record.Home((Size(level) - 1) / 3) }

// LevelOf returns the level that home is on, which is above Levels if it is on none.
func LevelOf(home record.Home) (level int) {
	for level <= Levels && home >= First(level+1) {
		level++
	}
	return level
}

// A Writer goes through the homes that a record is to be written to.
type Writer struct {
	level int
	next  record.Home
	out   int
	// A home that is neither could not be written to, for some other reason.
	clean, crowded [Levels + 1]int
}

// NewWriter returns a Writer at the foot of the ladder.
func NewWriter() *Writer { return &Writer{level: 1, next: First(1)} }

// Next returns a home to write to now, if there is one.
func (w *Writer) Next() (record.Home, bool) {
	if w.next == First(w.level+1) {
		if 4*w.crowded[w.level] <= Size(w.level) || w.level == Levels {
			return 0, false
		}
		w.level++
	}
	w.next, w.out = w.next+1, w.out+1
	return w.next - 1, true
}

// A Writing is what came of writing to one home.
type Writing struct{ Saved, Crowded bool }

// Wrote takes what came of a home that Next gave. Only crowds drive a writer higher. Where
// packets are lost every home fails, and all 340 would be a flood.
func (w *Writer) Wrote(home record.Home, result Writing) {
	w.out--
	switch {
	case result.Crowded:
		w.crowded[LevelOf(home)]++
	case result.Saved:
		w.clean[LevelOf(home)]++
	}
}

// Out returns how many homes are being written to. The Writer is done when that
// is 0 and Next has no more. Until then a reader could draw two that it has missed.
func (w *Writer) Out() int { return w.out }

// Saved reports whether enough of the highest level is clean. On the last level
// there is no going on, and an eighth must do.
func (w *Writer) Saved() bool {
	return 4*w.clean[w.level] >= 3*Size(w.level) || w.level == Levels && 8*w.clean[w.level] >= Size(w.level)
}

// A Finding is what a reader makes of one home.
type Finding uint8

// The findings.
const (
	Spoiled  Finding = iota // it is crowded, or could not be reached
	Doubtful                // it holds the key, but may have missed a write
	Holds                   // it is clean, and holds the key
	Empty                   // it is clean, and does not
)

const (
	// needed is how many clean homes a reader takes the word of.
	needed = 2
	// proof is how many failures show that a large level is not three quarters
	// clean, but for once in a hundred thousand. Meeting no clean home among them,
	// that is: one is enough to have the newest version.
	proof = 8
)

// A Reader samples the ladder.
type Reader struct {
	rand *rand.Rand
	// level is being sampled, and no level above top has been written.
	level, top int
	// untried holds each level's homes in random order, once it has been begun.
	untried [Levels + 1][]record.Home
	found   [Levels + 1][Empty + 1]int
	out     int
}

// NewReader returns a Reader at the foot of the ladder.
func NewReader(rand *rand.Rand) *Reader { return &Reader{rand: rand, level: 1, top: Levels} }

// Next returns a home to read now, if there is one.
func (r *Reader) Next() (record.Home, bool) {
	// Each home that fails shows that more will.
	width := min(needed-r.total(Holds)+2*(r.total(Spoiled)+r.total(Doubtful)), proof)
	if r.Done() || r.out >= width {
		return 0, false
	}
	homes := r.homes(r.level)
	if len(homes) == 0 {
		return 0, false
	}
	r.untried[r.level], r.out = homes[1:], r.out+1
	return homes[0], true
}

// Found takes the finding for a home that Next gave.
func (r *Reader) Found(home record.Home, f Finding) {
	level := LevelOf(home)
	r.out--
	r.found[level][f]++
	found := r.found[r.level]
	switch failed := found[Spoiled] + found[Doubtful]; {
	case r.found[level][Empty] >= needed && r.found[level][Holds] == 0:
		r.top = min(r.top, level-1)
		r.level = min(r.level, r.top)
	case failed >= min(Size(r.level)/4+1, proof) && r.level < r.top:
		r.level++
	}
	for r.out == 0 && r.level > 0 && len(r.homes(r.level)) == 0 {
		if r.level < r.top {
			r.level++
		} else {
			r.top--
			r.level--
		}
	}
}

// Done reports whether there is no more to learn.
func (r *Reader) Done() bool { return r.total(Holds) >= needed || r.level == 0 }

// Holds reports whether the ladder has the key. It is valid once Done.
func (r *Reader) Holds() bool { return r.total(Holds)+r.total(Doubtful) > 0 }

// Empty reports whether the key was surely never lifted. It is valid once Done.
func (r *Reader) Empty() bool { return !r.Holds() && r.total(Empty) >= needed }

func (r *Reader) homes(level int) []record.Home {
	if r.untried[level] == nil && level > 0 {
		for _, i := range r.rand.Perm(Size(level)) {
			r.untried[level] = append(r.untried[level], First(level)+record.Home(i))
		}
	}
	return r.untried[level]
}

func (r *Reader) total(f Finding) (n int) {
	for _, found := range r.found {
		n += found[f]
	}
	return n
}
