package membership

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Census counts the members of the zone who are live by our clock, and those who have lapsed by it and are remembered.
func (m *Members) Census() (live, lapsed int) {
	for _, isLive := range m.census {
		if isLive {
			live++
		} else {
			lapsed++
		}
	}
	return live, lapsed
}

// Counted yields the positions of all whom Census counts.
func (m *Members) Counted(yield func(keyspace.Point) bool) {
	for e := range m.census {
		if !yield(e.Position) {
			return
		}
	}
}

// Remembered returns up to n of the other peers that Remembers knows, each with the same chance and in random order.
// Whether they are live plays no part, so neither does our clock.
func (b *Book) Remembered(n int) (contacts []wire.Contact) {
	for e := range b.members.census {
		if c, usable := b.members.Contact(e); usable && c.Key != b.env.Self.Key {
			contacts = append(contacts, c)
		}
	}
	for _, c := range slices.Concat(b.given, b.old) {
		if !slices.ContainsFunc(contacts, func(listed wire.Contact) bool { return listed.Key == c.Key }) {
			contacts = append(contacts, c)
		}
	}
	return env.Draw(b.env.Rand, contacts, n)
}

// census yields each member of the zone that is remembered, and whether it is live.
// Between two sweeps the zone has some who have lapsed, and m.Lapsed some who are back.
func (m *Members) census(yield func(Entry, bool) bool) {
	now := m.env.Now()
	for e := range m.Zone.In(keyspace.All) {
		if !yield(e, e.Live(now)) {
			return
		}
	}
	for e := range m.Lapsed.In(keyspace.All) {
		if _, back := m.Zone.Get(e.Position); !back && !yield(e, false) {
			return
		}
	}
}
