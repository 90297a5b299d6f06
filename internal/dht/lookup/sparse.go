package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// sparse reports whether a newcomer has been named so few members around the point, for the size of network that it
// expects, that Sybils could be all of them. One honest list rules that out, and liars can add only IDs that have worked.
func (l *Lookup) sparse() bool {
	if l.Link == nil || l.dense {
		return false
	}
	size := l.Link.Expected()
	if size == 0 {
		return false
	}
	if l.lists.ofAge {
		return true // Its whole list is too short, so a part that is dense enough is chance.
	}
	needed := min(keyspace.K, rpc.Plenty*size)
	around := keyspace.Ball{Centre: l.plan.Point, Radius: keyspace.Radius(needed/rpc.Plenty, size)}
	var last keyspace.Point
	for _, p := range l.lists.named {
		if c := p.Contact; needed > 0 && c.Position != last && around.Has(c.Position) && l.Env.HasWorked(c.ID) {
			needed, last = needed-1, c.Position
		}
	}
	l.dense = needed <= 0
	return !l.dense
}
