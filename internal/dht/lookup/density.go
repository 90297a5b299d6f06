package lookup

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This file measures how dense a home is, which decides whether its word on a key is enough.

// Capacity returns how many owners of one key the home can be trusted with, by the given scale.
func (l *Lookup) Capacity(scale routing.Scale) int {
	switch {
	case l.crowded:
		return 0
	case scale.Capacity(len(l.members)) == routing.AnyNumber:
		return routing.AnyNumber
	}
	return scale.Capacity(l.population())
}

// Dense reports whether a reader cannot trust the home with every key.
func (l *Lookup) Dense() bool { return l.Capacity(routing.Readers) != routing.AnyNumber }

// population counts the members that were asked. Liars can name any ID that was ever minted, so the
// silent count only if our own list has them, or as far as the median lister's count bears them out.
func (l *Lookup) population() int {
	named, shown := routing.NewCensus(l.home()), routing.NewCensus(l.home())
	counted := make([]keyspace.Point, 0, 64)
	for _, p := range l.members {
		if l.members.answeredElsewhere(p) || slices.Contains(counted, p.Contact.Position) {
			continue
		}
		counted = append(counted, p.Contact.Position)
		named.Admit(p.Contact.Position)
		if p.Replied() || p.By < 0 {
			shown.Admit(p.Contact.Position)
		}
	}
	return max(shown.Population, min(named.Population, l.lists.count()))
}

// Voters returns the replicas that may have a say in the order of a page. Known liars get none: where they are most of
// those who are left, they would show every reader the same owners. The salt draws those of a cell that has too many.
func (l *Lookup) Voters(salt uint32) []*Peer {
	replicas := slices.DeleteFunc(l.Replicas(), func(p *Peer) bool { return l.Directory.Liar(p.Contact.Position) })
	lot := func(p *Peer) uint64 { return keyspace.Mix(uint64(p.Contact.Position) ^ uint64(salt)) }
	slices.SortFunc(replicas, func(a, b *Peer) int { return cmp.Compare(lot(a), lot(b)) })
	census := routing.NewCensus(l.home())
	return slices.DeleteFunc(replicas, func(p *Peer) bool { return !census.Admit(p.Contact.Position) })
}
