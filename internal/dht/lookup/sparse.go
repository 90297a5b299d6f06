package lookup

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// sparse reports whether a newcomer has been named so few members around the point, for the size of network that it
// expects, that Sybils could be all of them. Liars can add only IDs that have worked. But they can name honest IDs at
// addresses where nobody is, so enough members must also have answered.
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
	l.dense = l.plentyAreThere(size) && l.plentyAreNamed(size)
	return !l.dense
}

// plentyAreThere reports whether a quorum, or any larger number, of those who have answered stand as close together as Plenty of the members do.
func (l *Lookup) plentyAreThere(size float64) bool {
	var distances []keyspace.Distance
	for _, p := range l.members {
		if p.Outcome.Answered() && l.Env.HasWorked(p.Contact.ID) {
			distances = append(distances, l.plan.Point.To(p.Contact.Position))
		}
	}
	slices.Sort(distances)
	least := min(float64(cmp.Or(l.plan.Quorum, Quorum)), rpc.Plenty*size)
	for i, distance := range slices.Compact(distances) {
		if n := float64(i + 1); n >= least && distance <= keyspace.Radius(n/rpc.Plenty, size) {
			return true
		}
	}
	return false
}

// plentyAreNamed is a finer test than that, since lists reach further than questions do.
func (l *Lookup) plentyAreNamed(size float64) bool {
	needed := min(keyspace.K, rpc.Plenty*size)
	around := keyspace.Ball{Centre: l.plan.Point, Radius: keyspace.Radius(needed/rpc.Plenty, size)}
	var last keyspace.Point
	for _, p := range l.lists.named {
		if c := p.Contact; needed > 0 && c.Position != last && around.Has(c.Position) && l.Env.HasWorked(c.ID) {
			needed, last = needed-1, c.Position
		}
	}
	return needed <= 0
}
