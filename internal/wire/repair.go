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
	// Calling says that the asker is catching up, and may have lost what it once acknowledged.
	Calling bool
	// Naming asks for versions too: with Calling those that the neighbour owes, and otherwise those in the scope.
	Naming bool
}

// Compared answers Compare.
type Compared struct {
	// CaughtUp says that the neighbour believes that it holds all it should.
	CaughtUp bool
	// Owing says that it has copies beyond its radius and within the asker's, which it has yet to hand to their homes.
	Owing bool
	// Rootless says that it came with nothing, and has found nobody to copy some of its keys from.
	Rootless bool
	// Unsettled says that it may yet turn out to lack any number of records.
	Unsettled bool
	// Radius is how far from itself it holds records.
	Radius keyspace.Distance
	// Parts cover the scope in order, each starting where the last one ended.
	Parts []Part
	// Listed are the first of the versions that Naming asks for, and More says that there are others.
	Listed []Listing
	More   bool
}

// A Part is the fingerprint of the copies in a stretch that ends at Last.
type Part struct {
	Last Place
	Sum  uint64
	// Count is how many they are.
	Count uint32
}

// Pull asks for the copies in a scope that the asker lacks.
type Pull struct {
	Scope Scope
	// Have is a short fingerprint of each copy that it holds there.
	Have []uint32
	// CatchingUp says that the asker does not serve until it has them.
	CatchingUp bool
	// Known has the numbers of some of those copies, so that older versions need not be sent.
	Known []Known
}

// A Known is the number of the version that an asker holds at a place, of which it has a short fingerprint.
type Known struct {
	Place uint32
	Seq   uint64
}

// Pulled answers Pull with as many copies as fit, in order of place.
type Pulled struct {
	More   bool
	Copies []Store
}

// Offer hands copies to a member of their home. A holder lists them first, and then sends those that are wanted.
type Offer struct {
	Listed []Listing
	Copies []Store
}

// IsSample reports whether m both lists and carries one copy. By that its sender says that it may have many more.
func (m *Offer) IsSample() bool { return len(m.Listed) == 1 && len(m.Copies) == 1 }

// A Listing is one version at one place.
type Listing struct {
	Place
	Seq uint64
}

// Offered answers Offer. Its fields have a bit for each of Listed and then each of Copies, from the lowest.
// One that has neither is declined.
type Offered struct {
	// Held are those that the member answers for, and has on its disk in that version or a newer one.
	Held uint64
	// Wanted are those that it answers for, and lacks.
	Wanted uint64
}

const (
	// MaxOffered is the most that one Offer lists and has, together.
	MaxOffered = 44
	// OfferRoom is the bytes that its copies may take.
	OfferRoom = MaxDatagram - 128

	// ListingSize is the bytes that one Listing takes.
	ListingSize = 24

	offeredSize = 16
)

// Recall asks a neighbour how long it has held the owners at a point, beginning with the oldest.
type Recall struct {
	Point keyspace.Point
	// MaxAge, unless it is 0, leaves out those held for more than so many milliseconds.
	MaxAge uint64
	// Limit is how many it should list at most.
	Limit int
	// Owners, if there are any, are the only ones to list.
	Owners []record.Tag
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

// Has reports whether p is in s.
func (s Span) Has(p Place) bool { return p.Compare(s.First) >= 0 && p.Compare(s.Last) <= 0 }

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
