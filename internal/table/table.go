// Package table is the routing table: whom a peer knows.
//
// It is Kademlia's. Each bucket has K slots. Any peer that answers takes a slot
// that is empty, and keeps it for as long as it goes on answering.
//
// Closest to the peer, where a cell would be smaller than the gaps between
// peers, it knows everyone. Those are its neighbours.
//
// Only peers that have answered us get in, and silence is never passed on.
package table

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// neighbourhood is how many peers are expected as neighbours, as a power of two.
	neighbourhood = 6
)

// A Table holds the contacts of one peer.
type Table struct {
	self        keyspace.Point
	subnetLimit int
	rand        *rand.Rand
	// scale is the network's size as a power of two.
	scale int
	// spacing is one peer's share of the key space.
	spacing keyspace.Distance
	// buckets are by depth shared with self.
	buckets    [][]slot
	neighbours []slot // in order of position
	twins      map[identity.ID]twin
	// packs says that a neighbour has been packed. Until then none is looked for.
	packs bool
}

// A slot is kept to 24 bytes, for the sake of simulations with billions.
type slot struct {
	contact *wire.Contact
	// point is where the slot's next refresh looks, or a neighbour's position.
	point keyspace.Point
	// search is the ticks until the cell's next search, and check until the
	// contact's next ping.
	search uint16
	check  uint8
	// strikes counts the requests in a row that the contact left unanswered.
	strikes uint8
	crowd   uint8 // as in wire.Lead, for a cell
	// searched is false until the cell's first search, and after losing its contact.
	searched bool
	subnet   uint16 // a hash, to rule most slots out without following contact
}

// New returns an empty table for the peer at self, laid out for a small network.
func New(self keyspace.Point, subnetLimit int, rand *rand.Rand) *Table {
	return &Table{self: self, subnetLimit: subnetLimit, rand: rand, scale: neighbourhood}
}

// Resize lays the table out for a network of the given size, if it is far
// enough from the last one. Contacts keep their slots where they can.
func (t *Table) Resize(size float64) {
	t.spacing = keyspace.Radius(1, size)
	scale := min(max(math.Log2(size), neighbourhood), 40)
	if math.Abs(scale-float64(t.scale)) < 0.7 {
		return
	}
	old := slices.Collect(t.All())
	t.scale = int(math.Round(scale))
	t.buckets, t.neighbours = append(t.buckets, make([][]slot, 40)...)[:t.scale-neighbourhood], nil
	for depth := range t.buckets {
		if t.buckets[depth] == nil {
			t.buckets[depth] = make([]slot, keyspace.K)
			for i := range t.buckets[depth] {
				t.buckets[depth][i].point = t.somewhereAt(depth)
			}
		}
	}
	t.rand.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
	for _, c := range old {
		if t.find(c.ID) == nil {
			t.Answered(c)
		}
	}
}

func (t *Table) somewhereAt(depth int) keyspace.Point {
	first, _ := (t.self ^ 1<<63>>depth).Subtree(depth + 1)
	return first | keyspace.Point(t.rand.Uint64()>>(depth+1))
}

// Neighbourhood returns the depth that neighbours share with the peer.
func (t *Table) Neighbourhood() int { return len(t.buckets) }

// Neighbours returns how many neighbours the table holds.
func (t *Table) Neighbours() int { return len(t.neighbours) }

// Has returns the contact that the table holds for a peer.
func (t *Table) Has(id identity.ID) (wire.Contact, bool) {
	if s := t.find(id); s != nil {
		return *s.contact, true
	}
	return wire.Contact{}, false
}

// Wants reports whether c is worth a ping: a peer that there is room for, or a
// contact that has moved or was silent.
func (t *Table) Wants(c wire.Contact) bool {
	if s := t.find(c.ID); s != nil {
		return s.contact.Addr != c.Addr && !t.twins[c.ID].servesAt(c.Addr) || s.strikes > 0
	}
	if s := t.cell(c.Position); s != nil {
		return s.contact == nil && t.subnetHasRoom(&c, s)
	}
	return t.hasRoomFor(&c)
}

// Answered notes that c has answered us, and reports whether that made it a
// neighbour.
func (t *Table) Answered(c wire.Contact) (neighbour bool) {
	switch s := t.find(c.ID); {
	case s != nil && s.contact.Addr == c.Addr:
		s.strikes, s.check = 0, t.checkPeriod()
	case s != nil && s.strikes == 0 && s.isTwin(c.Addr):
		t.setTwin(c.ID, twin{c.Addr, t.checkPeriod(), serves})
	case s != nil:
		if t.subnetHasRoom(&c, s) {
			t.seat(s, new(c))
		}
	case t.cell(c.Position) == nil:
		return t.addNeighbour(new(c))
	case t.Wants(c):
		t.seat(t.cell(c.Position), new(c))
	}
	return false
}

// Searched takes the result of a search for point: the nearest peer that answered.
func (t *Table) Searched(point keyspace.Point, nearest *wire.Contact, _ int) {
	if depth := t.self.Depth(point); depth < len(t.buckets) {
		for i := range t.buckets[depth] {
			if s := &t.buckets[depth][i]; s.point == point {
				s.point, s.searched, s.search = t.somewhereAt(depth), true, t.searchPeriod()
			}
		}
	}
	if s := t.cell(nearest.Position); s != nil && s.contact == nil && t.subnetHasRoom(nearest, s) {
		t.seat(s, nearest)
	}
}

func (t *Table) seat(s *slot, c *wire.Contact) {
	s.contact, s.strikes, s.check, s.subnet = c, 0, t.checkPeriod(), subnetHash(c)
}

// cell returns the slot of the peer at point, or else an empty slot of its bucket,
// or else any. Among the neighbours it returns nil.
func (t *Table) cell(point keyspace.Point) *slot {
	depth := t.self.Depth(point)
	if depth >= len(t.buckets) {
		return nil
	}
	best := &t.buckets[depth][0]
	for i := range t.buckets[depth] {
		if s := &t.buckets[depth][i]; s.contact == nil {
			best = s
		} else if s.contact.Position == point {
			return s
		}
	}
	return best
}

func (t *Table) find(id identity.ID) *slot {
	s := t.cell(id.Position)
	if s == nil {
		if i, ok := t.neighbourAt(id.Position); ok {
			s = &t.neighbours[i]
		}
	}
	if s == nil || s.contact == nil || s.contact.ID != id {
		return nil
	}
	return s
}

func (t *Table) neighbourAt(position keyspace.Point) (int, bool) {
	return slices.BinarySearchFunc(t.neighbours, position, func(s slot, p keyspace.Point) int { return cmp.Compare(s.point, p) })
}

// hasRoomFor reports whether c may be a neighbour. Those who came first stay,
// so a crowd that moves in cannot make honest neighbours forget each other, and
// it gets only so many places in each half of a peer's share.
func (t *Table) hasRoomFor(c *wire.Contact) bool {
	first, last := c.Position.Subtree(t.scale + 1)
	from, _ := t.neighbourAt(first)
	_, taken := t.neighbourAt(c.Position)
	full := from+wire.Packed <= len(t.neighbours) && t.neighbours[from+wire.Packed-1].point <= last
	return !taken && !full && t.subnetHasRoom(c, nil)
}

func (t *Table) addNeighbour(c *wire.Contact) bool {
	if !t.hasRoomFor(c) {
		return false
	}
	i, _ := t.neighbourAt(c.Position)
	t.neighbours = slices.Insert(t.neighbours, i, slot{point: c.Position})
	t.seat(&t.neighbours[i], c)
	t.packs = t.packs || t.crowdOf(&t.neighbours[i]) == wire.Packed
	return true
}

// subnetHasRoom reports whether c is within its subnet's limit, leaving out the
// slot that it would take.
func (t *Table) subnetHasRoom(c *wire.Contact, instead *slot) bool {
	if t.subnetLimit == 0 {
		return true
	}
	hash, subnet, n := subnetHash(c), network.SubnetOf(c.Addr.Addr()), 0
	for s := range t.slots() {
		if s.subnet == hash && s.contact != nil && s != instead && network.SubnetOf(s.contact.Addr.Addr()) == subnet {
			n++
		}
	}
	return n < t.subnetLimit
}

func subnetHash(c *wire.Contact) uint16 {
	return uint16(network.SubnetOf(c.Addr.Addr()) * 0x9e3779b97f4a7c15 >> 48)
}
