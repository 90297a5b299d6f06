package rpc

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
)

const (
	// WarningGap is how often an overloaded member tells its neighbours so, and warningLife how long they believe it.
	// Meanwhile they take nobody for dead, so that is little more than the RipeAfter which polls need to show a death.
	WarningGap, warningLife = 20 * time.Second, 30 * time.Second
	// Neighbours is how many members it tells, and so about how many can warn any one peer.
	Neighbours = 48
	// someWarnings is more than a few stragglers explain, and few enough to have come in the first second or two
	// of an overload, even where half of the neighbours are gone. manyWarnings is Plenty of them.
	someWarnings, manyWarnings = 4, 20
)

// Warnings are the latest from neighbours who say that they are overloaded. A peer that drops most of what it is sent
// looks dead to everyone who asks it, but it can still send. The zero value is ready.
type Warnings struct {
	// latest has one for each neighbour, the newest first.
	latest []warning
	// fewer is by how much a network that is too small to have all the Neighbours lowers manyWarnings.
	fewer int
}

type warning struct {
	from keyspace.Point
	at   time.Time
}

// Add takes a neighbour's warning, in a network of the given size.
func (w *Warnings) Add(now time.Time, from keyspace.Point, size float64) {
	w.fewer = max(manyWarnings-max(int(math.Ceil(threat.Plenty*size)), someWarnings), 0)
	others := slices.DeleteFunc(w.latest, func(old warning) bool { return old.from == from })
	w.latest = slices.Insert(others[:min(len(others), manyWarnings-1)], 0, warning{from, now})
}

// Some reports whether enough neighbours are overloaded to matter to a publisher. Sybils can make that true, and cannot make it false.
func (w *Warnings) Some(now time.Time) bool { return w.atLeast(someWarnings, now) }

// many reports whether more neighbours are than Sybils explain.
func (w *Warnings) many(now time.Time) bool { return w.atLeast(manyWarnings-w.fewer, now) }

func (w *Warnings) atLeast(n int, now time.Time) bool {
	return len(w.latest) >= n && now.Sub(w.latest[n-1].at) < warningLife
}
