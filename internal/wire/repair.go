package wire

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// Compare asks a neighbour for fingerprints of what it holds in a scope.
type Compare struct {
	Scope Scope
	// Parts is how many fingerprints the scope may be split into.
	Parts int
}

// Compared answers Compare.
type Compared struct {
	// CaughtUp says that the neighbour believes that it holds all it should.
	CaughtUp bool
	// Radius is how far from itself it holds records.
	Radius keyspace.Distance
	// Parts cover the scope in order, each starting where the last one ended.
	Parts []Part
}

// A Part is the fingerprint of the copies in a stretch that ends at Last.
type Part struct {
	Last Place
	Sum  uint64
}

// Pull asks for the copies in a scope that the asker lacks.
type Pull struct {
	Scope Scope
	// Have is a short fingerprint of each copy that it holds there.
	Have []uint32
}

// Pulled answers Pull with as many copies as fit, in order of place.
type Pulled struct {
	More   bool
	Copies []Store
}

// Recall asks a neighbour how long it has held the owners at a point, beginning with the oldest.
type Recall struct {
	Point keyspace.Point
	// MaxAge, unless it is 0, leaves out those held for more than so many milliseconds.
	MaxAge uint64
	// Limit is how many it should list at most.
	Limit int
}

// Recalled answers Recall.
type Recalled struct{ Tenures []Tenure }

// A Tenure is what a holder knows of an owner beside its record.
type Tenure struct {
	Owner record.Tag
	// Age is how long it has been held, in milliseconds. Unlike a time, that means the same by any clock.
	Age uint64
	// Source stands for the subnet that the owner sends from, or is 0.
	Source uint32
}

// The sizes of a Recalled, and the most that one has.
const (
	EmptyRecalledSize = 1
	TenureSize        = 8 + ageSize + 4
	MaxTenures        = 64

	ageSize = 5
)

// AgeOf returns the age of what began at since, which is in Unix milliseconds.
func AgeOf(now time.Time, since int64) uint64 {
	return uint64(min(max(now.UnixMilli()-since, 0), 1<<(8*ageSize)-1))
}

// A Scope picks the copies that two neighbours should both hold: those from
// First to Last that are within Radius of the asker, within the other's radius
// of the other, and not over by the request's clock.
type Scope struct {
	Radius keyspace.Distance
	// Salt goes into every fingerprint, so that none can be forged beforehand.
	Salt uint64
	Span
	// Tier, unless it is 0, leaves out the copies of whoever holds more than TierBytes at that peer.
	Tier uint8
}

// Tiers is the highest Scope.Tier. A higher one means the same.
const Tiers = 5

// TierBytes returns the limit of a tier, which is from 1 KiB to 256.
func TierBytes(tier uint8) int { return 256 << (2 * min(tier, Tiers)) }

// A Span is the places from First to Last, both included.
type Span struct{ First, Last Place }

// Everything is the span of all places.
var Everything = Span{Last: Place{math.MaxUint64, math.MaxUint64}}

// A Place orders copies, so that even one key's owners can be split up.
type Place struct {
	Point keyspace.Point
	Owner record.Tag
}

// Compare orders a and b.
func (a Place) Compare(b Place) int {
	if a.Point != b.Point {
		return cmp.Compare(a.Point, b.Point)
	}
	return cmp.Compare(a.Owner, b.Owner)
}

// After returns the part of s that follows p, if p is in s and is not its end.
func (s Span) After(p Place) (Span, bool) {
	if p.Compare(s.First) < 0 || p.Compare(s.Last) >= 0 {
		return Span{}, false
	}
	if p.Owner++; p.Owner == 0 {
		p.Point++
	}
	return Span{p, s.Last}, true
}
