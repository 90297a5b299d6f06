package routing

import (
	"math"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This file has the rule that decides when a key needs more homes than its own. A home has about the same number of
// honest members however many IDs an attacker adds, so their share of it falls as its population grows. The fewer
// owners a key has, the smaller the share that keeps them on its page. docs/design/odds.md has the bounds.

const (
	// PerCell is how many members count in each cell of a home. A cell is the space of one member, so IDs that are
	// packed together weigh no more than a few, and chance fills a cell beyond this once in 1,700 times.
	PerCell = 5
	// AnyNumber is the capacity of a home that is no denser than most.
	AnyNumber = math.MaxInt
)

// A Scale turns the population of a home into its capacity.
type Scale struct{ plain, most int }

// Writers, and holders who write in their place, go further at a lower population than readers do. So a reader
// finds the records where it looks for them, although no two peers count a home quite alike.
var (
	Writers = Scale{plain: 30, most: 80}
	Readers = Scale{plain: 32, most: CrowdCount}
)

// Capacity returns how many owners of one key a home with the given population can be trusted with.
// A key that has more is kept at salted homes too.
func (s Scale) Capacity(population int) int {
	if population <= s.plain {
		return AnyNumber
	}
	return s.most / population
}

// A Census counts the population of a home, cell by cell.
type Census struct {
	// Population is how many of those who have been admitted stand in the home.
	Population int

	home keyspace.Ball
	// cells reaches as far beyond the home as a lookup does. All who stand further out are admitted.
	cells [(Rings + 2) * membership.HomeSize]uint8
}

// NewCensus returns an empty Census of home.
//
// A home that is over a third of the network starts below zero. Chance would otherwise make half of all keys dense at
// once, in one such network of eight, and their salted homes would mostly be the same members again.
func NewCensus(home keyspace.Ball) *Census {
	c := &Census{home: home}
	if home.Radius > keyspace.Everywhere/3 {
		c.Population = -membership.HomeSize / 3
	}
	return c
}

// Admit counts a member unless its cell is full, and reports whether it has.
func (c *Census) Admit(position keyspace.Point) bool {
	cell := c.home.Centre.To(position) / (c.home.Radius/membership.HomeSize + 1)
	if cell >= keyspace.Distance(len(c.cells)) {
		return true
	}
	if c.cells[cell] == PerCell {
		return false
	}
	c.cells[cell]++
	if c.home.Has(position) {
		c.Population++
	}
	return true
}

// Exceeds reports whether our own list shows that a key with so many owners must be written to its salted homes.
func (t *Table) Exceeds(point keyspace.Point, owners int) bool {
	if !t.MayExceed(t.homeOf(point), owners) {
		return false
	}
	return Writers.Capacity(t.population(point, nobody)) < owners || t.Crowded(point)
}

// MayExceed is a quick test of all the homes in a ball that is at least as wide as one. It errs only towards true.
func (t *Table) MayExceed(ball keyspace.Ball, owners int) bool {
	m, hull := t.members, ball.Hull()
	listed := m.Zone.Count(hull)
	return Writers.Capacity(listed) < owners || listed+m.Lapsed.Count(hull) > CrowdCount
}

// EldersAreDense reports whether the home of a point is too dense for some keys even without its junior members.
func (t *Table) EldersAreDense(point keyspace.Point) bool {
	return Readers.Capacity(t.population(point, t.members.Junior)) != AnyNumber
}

func nobody(keyspace.Point) bool { return false }

// population returns that of a point's home by our own list, less those who are left out.
// It is 0 if the point is not in the list.
func (t *Table) population(point keyspace.Point, leftOut func(keyspace.Point) bool) int {
	if !t.members.Knows(point) {
		return 0
	}
	census, walked := NewCensus(t.homeOf(point)), 0
	for e := range t.members.Live(&t.members.Zone.Roster, point) {
		if !census.home.Has(e.Position) {
			break
		}
		if !leftOut(e.Position) {
			census.Admit(e.Position)
		}
		walked++
	}
	t.spendOnWalk(walked)
	return census.Population
}
