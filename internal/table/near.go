package table

import (
	"iter"
	"slices"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Leads returns n contacts for someone who seeks point. Those within radius of
// it come first, in random order, so that askers who follow only the first few
// do not all lean on the same ones. The rest follow in order of distance.
func (t *Table) Leads(point keyspace.Point, radius keyspace.Distance, n int) []wire.Lead {
	return t.leads(point, radius, n, nil)
}

// LeadsIn is Leads for someone who has only one IP version.
func (t *Table) LeadsIn(v wire.IP, point keyspace.Point, radius keyspace.Distance, n int) []wire.Lead {
	return t.leads(point, radius, n, &v)
}

func (t *Table) leads(point keyspace.Point, radius keyspace.Distance, n int, only *wire.IP) []wire.Lead {
	if n == 0 {
		return nil
	}
	near, inside := make([]*slot, 0, 64), 0
	// A crowd around us is no way to a distant point, and in a young table it would be the only one.
	swamped := t.packs && len(t.neighbours) > 2<<neighbourhood && t.cell(point) != nil
	for s := range t.outward(point) {
		if swamped && t.cell(s.position()) == nil {
			continue
		}
		if only != nil {
			c, ok := t.in(s, *only, serves)
			if !ok {
				continue
			}
			s = &slot{contact: &c, span: s.span}
		}
		within := point.To(s.contact.Position) < radius
		if !within && len(near) >= n {
			break
		}
		// A pack of neighbours is named no more often than one peer in its place.
		if radius > 0 && t.isPacked(s) && t.rand.IntN(wire.Packed*3/2) > 0 {
			continue
		}
		if near = append(near, s); within {
			inside++
		}
	}
	leads, least := make([]wire.Lead, min(n, len(near))), t.crowdAround(point)
	for i := range leads {
		if i < inside {
			j := i + t.rand.IntN(inside-i)
			near[i], near[j] = near[j], near[i]
		}
		leads[i] = wire.Lead{Contact: *near[i].contact, Crowd: max(t.crowdOf(near[i]), least)}
	}
	return leads
}

func (t *Table) isPacked(s *slot) bool {
	return t.packs && t.cell(s.position()) == nil && t.crowdOf(s) == wire.Packed
}

// Outward yields the contacts in order of distance from point, less those
// whose last request went unanswered.
func (t *Table) Outward(point keyspace.Point) iter.Seq[*wire.Contact] {
	return func(yield func(*wire.Contact) bool) {
		t.outward(point)(func(s *slot) bool { return yield(s.contact) })
	}
}

// Random returns any contact that answers in IP version v.
func (t *Table) Random(v wire.IP) (wire.Contact, bool) {
	for s := range t.outward(keyspace.Point(t.rand.Uint64())) {
		if c, ok := t.in(s, v, answers); ok {
			return c, true
		}
	}
	return wire.Contact{}, false
}

// Reach returns how far a key can be from the peer for it to be among the n
// closest that it knows of.
func (t *Table) Reach(n int) keyspace.Distance {
	return t.reach(n, func(s *slot) bool { return s.strikes == 0 })
}

// ReachAmong is Reach if the only contacts left are those at the given positions.
func (t *Table) ReachAmong(n int, present []keyspace.Point) keyspace.Distance {
	return t.reach(n, func(s *slot) bool { return slices.Contains(present, s.contact.Position) })
}

// reach counts the contacts that are present, and the cells that have yet to be searched.
func (t *Table) reach(n int, present func(*slot) bool) (reach keyspace.Distance) {
	// A whole bucket is closer to a key than we are, or none of it: that depends
	// on whether the key differs from our position at the bucket's depth.
	var sizes [65]int
	for i := range t.neighbours {
		if s := &t.neighbours[i]; present(s) {
			sizes[t.self.Depth(s.position())]++
		}
	}
	from := max(len(t.buckets)-1, 0)
	if len(t.buckets) > 0 {
		for i := range t.buckets[from] {
			if s := &t.buckets[from][i]; s.contact == nil && !s.searched || s.contact != nil && present(s) {
				sizes[from]++
			}
		}
		// That is how many share these cells when they are about K. Were they more, it would not matter.
		sizes[from] = sizes[from] * 4 / 3
	}
	for depth := from; depth < 64; depth++ {
		if sizes[depth] < n {
			reach, n = reach|1<<63>>depth, n-sizes[depth]
		}
	}
	return reach
}

// All yields every contact.
func (t *Table) All() iter.Seq[wire.Contact] {
	return func(yield func(wire.Contact) bool) {
		t.slots()(func(s *slot) bool { return s.contact == nil || yield(*s.contact) })
	}
}

// Len returns the number of contacts.
func (t *Table) Len() int { return t.contacts }

func (t *Table) slots() iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for depth := range len(t.buckets) + 1 {
			slots := t.neighbours
			if depth < len(t.buckets) {
				slots = t.buckets[depth]
			}
			for i := range slots {
				if !yield(&slots[i]) {
					return
				}
			}
		}
	}
}

func (t *Table) outward(point keyspace.Point) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		t.visit(0, point, func(s *slot) bool { return s.contact == nil || s.strikes > 0 || yield(s) })
	}
}

// visit goes through the buckets from depth down, and the neighbours, in order
// of distance from point. It needs no sorting.
func (t *Table) visit(depth int, point keyspace.Point, yield func(*slot) bool) bool {
	if depth == len(t.buckets) {
		return visitSorted(t.neighbours, point, yield)
	}
	if t.self.To(point)<<depth>>63 == 1 {
		return t.visitBucket(depth, point, yield) && t.visit(depth+1, point, yield)
	}
	return t.visit(depth+1, point, yield) && t.visitBucket(depth, point, yield)
}

func (t *Table) visitBucket(depth int, point keyspace.Point, yield func(*slot) bool) bool {
	bucket, closest := t.buckets[depth], t.index(depth, point)
	for i := range bucket {
		if !yield(&bucket[closest^i]) {
			return false
		}
	}
	return true
}

func visitSorted(slots []slot, point keyspace.Point, yield func(*slot) bool) bool {
	if len(slots) <= 1 {
		return len(slots) == 0 || yield(&slots[0])
	}
	bit := keyspace.Point(1<<63) >> slots[0].position().Depth(slots[len(slots)-1].position())
	split := sort.Search(len(slots), func(i int) bool { return slots[i].position()&bit != 0 })
	near, far := slots[:split], slots[split:]
	if point&bit != 0 {
		near, far = far, near
	}
	return visitSorted(near, point, yield) && visitSorted(far, point, yield)
}
