// Package table is the routing table: whom a peer knows.
//
// It is Kademlia's. Each bucket holds K peers that have answered us, and an
// entry makes way only when it has stopped answering.
package table

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// strikes is how many requests in a row an entry may leave unanswered.
	strikes = 3
	// recheck is how long an entry is trusted to be up without being heard.
	recheck = 15 * time.Minute
)

// A Table holds the contacts of one peer.
type Table struct {
	self        keyspace.Point
	subnetLimit int
	buckets     [][]entry // by depth shared with self
}

type entry struct {
	contact *wire.Contact
	asked   time.Time
	silent  int
}

// New returns an empty table for the peer at self.
func New(self keyspace.Point, subnetLimit int) *Table {
	return &Table{self: self, subnetLimit: subnetLimit}
}

// Wants reports whether c would be admitted, or moved, if it answered.
func (t *Table) Wants(c wire.Contact) bool {
	if e := t.find(c); e != nil {
		return e.contact.Addr != c.Addr
	}
	depth := t.self.Depth(c.Position)
	return (depth >= len(t.buckets) || len(t.buckets[depth]) < keyspace.K) && t.subnetHasRoom(c)
}

// Answered notes that c has answered us. The table may keep the pointer.
func (t *Table) Answered(now time.Time, c *wire.Contact) {
	if e := t.find(*c); e != nil {
		*e = entry{contact: c, asked: now}
		return
	}
	if !t.Wants(*c) {
		return
	}
	depth := t.self.Depth(c.Position)
	for len(t.buckets) <= depth {
		t.buckets = append(t.buckets, nil)
	}
	t.buckets[depth] = append(t.buckets[depth], entry{contact: c, asked: now})
}

// Silent notes that c has left a request unanswered.
func (t *Table) Silent(c wire.Contact) {
	e := t.find(c)
	if e == nil || e.contact.Addr != c.Addr {
		return
	}
	if e.silent++; e.silent == strikes {
		depth := t.self.Depth(c.Position)
		t.buckets[depth] = slices.DeleteFunc(t.buckets[depth], func(e entry) bool { return e.silent == strikes })
	}
}

// Due returns up to n entries that should be pinged, and takes it that they are.
func (t *Table) Due(now time.Time, n int) (due []wire.Contact) {
	for _, bucket := range t.buckets {
		for i := range bucket {
			if e := &bucket[i]; len(due) < n && (e.silent > 0 || now.Sub(e.asked) > recheck) {
				e.asked = now
				due = append(due, *e.contact)
			}
		}
	}
	return due
}

// Closest returns the n contacts closest to point, the closest first.
func (t *Table) Closest(point keyspace.Point, n int) []wire.Contact {
	// The bucket that point falls in is closest, then all deeper ones together,
	// then each shallower one in turn.
	var near []*wire.Contact
	add := func(buckets ...[]entry) {
		for _, bucket := range buckets {
			for _, e := range bucket {
				near = append(near, e.contact)
			}
		}
	}
	depth := min(t.self.Depth(point), len(t.buckets))
	if depth < len(t.buckets) {
		if add(t.buckets[depth]); len(near) < n {
			add(t.buckets[depth+1:]...)
		}
	}
	for depth--; depth >= 0 && len(near) < n; depth-- {
		add(t.buckets[depth])
	}
	slices.SortFunc(near, func(a, b *wire.Contact) int { return point.Compare(a.Position, b.Position) })
	closest := make([]wire.Contact, min(n, len(near)))
	for i := range closest {
		closest[i] = *near[i]
	}
	return closest
}

// All yields every contact.
func (t *Table) All() iter.Seq[wire.Contact] {
	return func(yield func(wire.Contact) bool) {
		for _, bucket := range t.buckets {
			for _, e := range bucket {
				if !yield(*e.contact) {
					return
				}
			}
		}
	}
}

// Len returns the number of contacts.
func (t *Table) Len() (n int) {
	for _, bucket := range t.buckets {
		n += len(bucket)
	}
	return n
}

func (t *Table) find(c wire.Contact) *entry {
	if depth := t.self.Depth(c.Position); depth < len(t.buckets) {
		for i, e := range t.buckets[depth] {
			if e.contact.ID == c.ID {
				return &t.buckets[depth][i]
			}
		}
	}
	return nil
}

func (t *Table) subnetHasRoom(c wire.Contact) bool {
	if t.subnetLimit == 0 {
		return true
	}
	subnet, n := network.SubnetOf(c.Addr.Addr()), 0
	for other := range t.All() {
		if network.SubnetOf(other.Addr.Addr()) == subnet {
			n++
		}
	}
	return n < t.subnetLimit
}
