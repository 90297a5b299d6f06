package lookup

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// askedShare is a density that 20 IDs fall short of once in 50 times if they are of all the members, and reach once in 300 if they are of a third.
const askedShare = 0.7

// sparse reports whether a newcomer has asked so few members around the point, for the size of network that it expects, that
// Sybils could be all of them. Liars can name only IDs that have worked. But they can name honest IDs at addresses where nobody
// is, so unless its own list has them, enough must also have answered. That is the coarser test, since some always are silent.
func (l *Lookup) sparse() bool {
	if l.Link == nil {
		return false
	}
	doubt := l.Link.Doubt()
	switch l.expected, l.stuck = max(l.expected, doubt.Size), l.stuck || doubt.Stuck; {
	case l.expected == 0:
		return l.members.answered() < doubt.Least
	case l.stuck:
		return true // Its whole list is too short, so a part that is dense enough is chance, or a few honest names among the Sybils'.
	case !l.dense:
		listed := slices.DeleteFunc(l.askedInOrder(), func(p *Peer) bool { return p.By >= 0 })
		l.dense = l.asDenseAs(askedShare, l.expected, listed, keyspace.K) || l.denseFor(l.expected, askedShare, rpc.Plenty)
	}
	return !l.dense
}

// denseFor reports whether the members who were asked, and those who have answered, stand as close together as
// the given shares of a network of some size.
func (l *Lookup) denseFor(size, ofAsked, ofAnswered float64) bool {
	asked := l.askedInOrder()
	if !l.asDenseAs(ofAsked, size, asked, keyspace.K) {
		return false
	}
	answered := slices.DeleteFunc(asked, func(p *Peer) bool { return !p.Outcome.Answered() })
	return l.asDenseAs(ofAnswered, size, answered, cmp.Or(l.plan.Quorum, Quorum))
}

// askedInOrder returns the members who were asked, the closest first.
func (l *Lookup) askedInOrder() []*Peer {
	return slices.SortedFunc(slices.Values(l.members), func(a, b *Peer) int {
		return l.plan.Point.Compare(a.Contact.Position, b.Contact.Position)
	})
}

// outlivedDoubt reports whether the peer has come to trust its list, or learned that the network is smaller, while the
// lookup was sparse. That does nothing for those whom the lookup has asked so far, so it must take its route afresh.
func (l *Lookup) outlivedDoubt() bool { return l.sparse() && l.Link.Doubt().Size < l.expected }

// asDenseAs reports whether at least so many of peers, who are in order of distance, stand as close together
// as a share of the members do in a network of the given size.
func (l *Lookup) asDenseAs(share, size float64, peers []*Peer, least int) bool {
	n, last := 0.0, keyspace.Point(0)
	// A list may be sound further out and have only Sybils here. Within two homes, it cannot be dense enough without being sound in the first.
	near := keyspace.Ball{Centre: l.plan.Point, Radius: keyspace.Radius(2*membership.HomeSize, size)}
	for _, p := range peers {
		if !near.Has(p.Contact.Position) || p.Contact.Position == last || !l.Env.HasWorked(p.Contact.ID) {
			continue
		}
		n, last = n+1, p.Contact.Position
		if n >= min(float64(least), share*size) && l.plan.Point.To(last) <= keyspace.Radius(n/share, size) {
			return true
		}
	}
	return false
}
