package routing

import (
	"iter"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Contacts yields every member that the peer would ask: both lists, less those who are likely to be gone.
func (t *Table) Contacts() iter.Seq[wire.Contact] {
	return func(yield func(wire.Contact) bool) {
		for e := range t.likelyThere {
			if c, ok := t.members.Contact(e); ok && !yield(c) {
				return
			}
		}
	}
}

// CountContacts returns how many Contacts yields, without decoding their addresses.
func (t *Table) CountContacts() (n int) {
	for e := range t.likelyThere {
		if t.members.HasContact(e) {
			n++
		}
	}
	return n
}

// likelyThere yields each other member of either list once, unless it is likely to be gone.
func (t *Table) likelyThere(yield func(membership.Entry) bool) {
	m, now, self := t.members, t.env.Now(), t.env.Self.Position
	var zoneRadius keyspace.Distance
	for _, l := range []*membership.List{&m.Zone, &m.Column} {
		gone := t.likelyGone(l.In(keyspace.All))
		for e := range l.In(keyspace.All) {
			skipped := e.Position == self
			if l == &m.Zone {
				zoneRadius = max(zoneRadius, self.To(e.Position))
			} else if !skipped && self.To(e.Position) <= zoneRadius {
				_, skipped = m.Zone.Get(e.Position)
			}
			if skipped || !e.Live(now) || gone(e) {
				continue
			}
			if !yield(e) {
				return
			}
		}
	}
}
