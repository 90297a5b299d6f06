// Package table is the routing table: whom a peer knows.
//
// Kademlia keeps the oldest contacts, which hands a table to Sybils, since they
// never leave. Here the key space is cut into cells, finer towards the peer's
// own position, and each cell has a secret random point. Its slot is drawn by
// lot among the few peers around that point. Staying, hurrying or packing IDs
// together wins nothing: a crowd counts for the key space that it covers.
//
// Closest to the peer, where a cell would be smaller than the gaps between
// peers, it knows everyone. Those are its neighbours.
//
// Only peers that have answered us get in, and silence is never passed on.
package table

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A bucket has at least 1<<narrowest cells, which is the power of two that holds K.
	narrowest = 5
	// neighbourhood is how many peers are expected as neighbours, as a power of two.
	neighbourhood = 6
	// drawn is how many peers are expected in the draw for a cell, likewise.
	drawn = 2
)

// widths are the cells of the first buckets, as powers of two. Four give a walk its
// first hop. The contacts that it starts from share four or five bits with its target,
// so their next two buckets give the second.
var widths = [64]int{8, 7, 6, 5, 7, 6}

// fullWidth returns a bucket's width in a network that is large enough for it.
func fullWidth(bucket int) int { return max(widths[bucket], narrowest) }

// A Table holds the contacts of one peer.
type Table struct {
	self        keyspace.Point
	subnetLimit int
	rand        *rand.Rand
	salt        uint64    // of its draws
	secret      [2]uint64 // of its cells' points
	// scale is the network's size as a power of two.
	scale int
	// spacing is one peer's share of the key space.
	spacing keyspace.Distance
	// usual is what this table finds a span to be, in shares, where it should be usualSpan.
	// unattacked is that or more, if some part of the key space is sparser than chance explains.
	usual, unattacked float64
	// buckets are by depth shared with self, and their cells in order of position.
	buckets    [][]slot
	neighbours []slot // in order of position
	contacts   int    // in both
	twins      map[identity.ID]twin
	// packs says that a neighbour has been packed. Until then none is looked for.
	packs bool
}

// A slot is kept to 16 bytes, for the sake of simulations with billions.
type slot struct {
	contact *wire.Contact
	// search is the ticks until the cell's next search, and check until the
	// contact's next ping.
	search uint16
	check  uint8
	// strikes counts the requests in a row that the contact left unanswered.
	strikes uint8
	span    span
	// searched is false until the cell's first search, and after losing its contact.
	searched bool
	subnet   uint16 // a hash, to rule most slots out without following contact
}

func (s *slot) position() keyspace.Point { return s.contact.Position }

// New returns an empty table for the peer at self, laid out for a small network.
func New(self keyspace.Point, subnetLimit int, rand *rand.Rand) *Table {
	return &Table{
		self: self, subnetLimit: subnetLimit, rand: rand, scale: neighbourhood,
		salt: rand.Uint64(), secret: [...]uint64{rand.Uint64(), rand.Uint64()},
	}
}

// Resize lays the table out for a network of the given size, if it is far
// enough from the last one. Contacts keep their slots where they can.
func (t *Table) Resize(size float64) {
	t.spacing = keyspace.Radius(1, size)
	defer t.gauge()
	scale := min(max(math.Log2(size), neighbourhood), 40)
	if math.Abs(scale-float64(t.scale)) < 0.7 {
		return
	}
	before, neighbours := *t, t.neighbours
	// A neighbour that is to have a cell must not pass for one who stands alone.
	for i := range neighbours {
		neighbours[i].span = t.spanAmong(neighbours, neighbours[i].position())
	}
	t.scale = int(math.Round(scale))
	t.buckets, t.neighbours = make([][]slot, t.scale-neighbourhood), nil
	t.cutCells()
	for point, s := range before.cells() {
		if scale > float64(before.scale)+1.5 {
			s.span = 0 // Spans are kept in shares, and those were far too large.
		}
		if t.keeps(point, s) {
			if t.scale > before.scale {
				s.search = 0 // Among so many new peers, one is likely to be nearer.
			}
			*t.cell(point) = *s
		} else if s.contact != nil {
			neighbours = append(neighbours, *s)
		}
	}
	for _, s := range neighbours {
		if cell := t.cell(s.contact.Position); cell == nil {
			t.addNeighbour(s.contact)
		} else if cell.contact == nil {
			// It was not chosen for this cell, so it holds it only until a search.
			s.search, s.searched = 0, false
			*cell = s
		}
	}
	t.contacts = 0
	for range t.All() {
		t.contacts++
	}
}

// keeps reports whether s, which was searched for point, can go on as the cell that point now lies in.
func (t *Table) keeps(point keyspace.Point, s *slot) bool {
	cell := t.cell(point)
	return cell != nil && s.searched && t.pointOf(point) == point && (s.contact == nil || t.cell(s.position()) == cell)
}

// cutCells fills the buckets with empty cells, all in one piece of memory.
func (t *Table) cutCells() {
	// No cell is smaller than two peers' share, or most would be empty.
	widthAt := func(depth int) int { return min(fullWidth(depth), t.scale-2-depth) }
	total := 0
	for depth := range t.buckets {
		total += 1 << widthAt(depth)
	}
	cells := make([]slot, total)
	for depth := range t.buckets {
		n := 1 << widthAt(depth)
		t.buckets[depth], cells = cells[:n], cells[n:]
	}
}

// cells yields every cell, and its secret point.
func (t *Table) cells() iter.Seq2[keyspace.Point, *slot] {
	return func(yield func(keyspace.Point, *slot) bool) {
		for depth, bucket := range t.buckets {
			for i := range bucket {
				if !yield(t.pointOf(t.start(depth, i)), &bucket[i]) {
					return
				}
			}
		}
	}
}

// start returns where one of a bucket's cells begins.
func (t *Table) start(bucket, cell int) keyspace.Point {
	first, _ := (t.self ^ 1<<63>>bucket).Subtree(bucket + 1)
	return first | keyspace.Point(cell)<<(64-t.cellDepth(bucket))
}

// pointOf returns the secret point of the cell that p lies in. A cell that a larger network
// would cut in two has the point of one of the halves, so that its contact can stay.
func (t *Table) pointOf(p keyspace.Point) keyspace.Point {
	bucket := t.self.Depth(p)
	depth := t.cellDepth(bucket)
	for p, _ = p.Subtree(depth); depth <= bucket+fullWidth(bucket); depth++ {
		p |= t.hash(p, depth) & (1 << 63 >> depth)
	}
	return p | t.hash(p, depth)>>depth
}

// hash is a strong one, since a search shows its point to those whom it asks.
func (t *Table) hash(p keyspace.Point, depth int) keyspace.Point {
	in := make([]byte, 0, 32)
	for _, word := range [...]uint64{t.secret[0], t.secret[1], uint64(p), uint64(depth)} {
		in = binary.BigEndian.AppendUint64(in, word)
	}
	sum := sha256.Sum256(in)
	return keyspace.Point(binary.BigEndian.Uint64(sum[:]))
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

// Wants reports whether c is worth a ping: a new neighbour, or a contact that
// has moved or was silent. Nobody gets into a cell by asking.
func (t *Table) Wants(c wire.Contact) bool {
	if s := t.find(c.ID); s != nil {
		return s.contact.Addr != c.Addr && !t.twins[c.ID].servesAt(c.Addr) || s.strikes > 0
	}
	return t.cell(c.Position) == nil && t.hasRoomFor(&c)
}

// Answered notes that c has answered us, and reports whether that made it a
// neighbour. Whom we hear from is up to Sybils, so it fills no cell.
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
	}
	return false
}

// Searched takes the result of a search for point: the winner of its draw among
// those that answered, and how far it takes to have wire.Packed peers, or 0. The table may
// keep the pointer. A point that the table did not choose stands in for its cell's own,
// if that has yet to be searched.
func (t *Table) Searched(point keyspace.Point, winner *wire.Contact, span keyspace.Distance) {
	cell := t.cell(point)
	if cell == nil || cell.searched && t.pointOf(point) != point {
		return
	}
	cell.searched, cell.search, cell.span = true, t.searchPeriod(), cell.span.toward(t.spanOf(span))
	switch {
	case t.cell(winner.Position) != cell || !t.subnetHasRoom(winner, cell):
	case cell.contact == nil || cell.strikes > 0 || t.Draw(point).Compare(winner.Position, cell.contact.Position) <= 0:
		t.seat(cell, winner)
	}
}

// Draw returns the lottery that a search for point is to find the winner of.
func (t *Table) Draw(point keyspace.Point) keyspace.Draw {
	d, depth := keyspace.Draw{Point: point, Salt: t.salt}, t.self.Depth(point)
	if depth < len(t.buckets) {
		d.Reach = keyspace.Everywhere >> max(t.scale-drawn, t.cellDepth(depth))
	}
	return d
}

// cellDepth returns how many leading bits the points in one of a bucket's cells share.
func (t *Table) cellDepth(bucket int) int { return bucket + bits.Len(uint(len(t.buckets[bucket]))) }

func (t *Table) seat(s *slot, c *wire.Contact) {
	if s.contact == nil {
		t.contacts++
	} else if *s.contact == *c {
		c = s.contact // Most searches find whom they found before, and other tables may share that copy.
	}
	s.contact, s.strikes, s.check, s.subnet = c, 0, t.checkPeriod(), subnetHash(c)
}

// cell returns the slot of the cell that point lies in, or nil among the neighbours.
func (t *Table) cell(point keyspace.Point) *slot {
	depth := t.self.Depth(point)
	if depth >= len(t.buckets) {
		return nil
	}
	return &t.buckets[depth][t.index(depth, point)]
}

// index returns the cell of a bucket that is closest to point.
func (t *Table) index(depth int, point keyspace.Point) int {
	cell, _ := bits.Mul64(uint64(point)<<(depth+1), uint64(len(t.buckets[depth])))
	return int(cell)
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
	return slices.BinarySearchFunc(t.neighbours, position, func(s slot, p keyspace.Point) int { return cmp.Compare(s.position(), p) })
}

// hasRoomFor reports whether c may be a neighbour. Those who came first stay,
// so a crowd that moves in cannot make honest neighbours forget each other, and
// it gets only so many places in each half of a peer's share.
func (t *Table) hasRoomFor(c *wire.Contact) bool {
	first, last := c.Position.Subtree(t.scale + 1)
	from, _ := t.neighbourAt(first)
	_, taken := t.neighbourAt(c.Position)
	full := from+wire.Packed <= len(t.neighbours) && t.neighbours[from+wire.Packed-1].position() <= last
	return !taken && !full && t.subnetHasRoom(c, nil)
}

func (t *Table) addNeighbour(c *wire.Contact) bool {
	if !t.hasRoomFor(c) {
		return false
	}
	i, _ := t.neighbourAt(c.Position)
	if n := len(t.neighbours); n == cap(t.neighbours) {
		// Their number is steady, so the usual doubling would mostly stay empty.
		t.neighbours = append(make([]slot, 0, n+n/16+8), t.neighbours...)
	}
	t.neighbours = slices.Insert(t.neighbours, i, slot{})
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
