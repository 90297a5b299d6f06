package lookup

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// This file decides whether a lookup may say that a key has no more records than were shown. A member that has been
// silent for long may be dead, paused or beyond a partition, and no reader can tell which. Records have to be returned
// without it, since one survivor must be enough. But nothing forces a reader to say that there are no others. So for
// that only answers count, and a silent member stays open until it has lapsed from the lists.

// Whole reports whether the key has no records beyond those that the lookup was shown.
func (l *Lookup) Whole() bool {
	unheard := l.sourceUnheard() || l.otherSideUnheard()
	if unheard || l.founderUnsure() || l.unfairMinority() {
		return false
	}
	return l.Vouched() && l.SpeakForHome((*Peer).vouches)
}

// MaySoonBeWhole reports whether enough members answer for that, once they have copied what they lack.
func (l *Lookup) MaySoonBeWhole() bool { return l.networkIsThere() }

// Vouched reports whether no more than half of the replicas say that the key may have records which never reached them.
// It takes most, so that a few liars cannot say so for them.
func (l *Lookup) Vouched() bool { return 2*len(l.inHome((*Peer).vouches)) >= len(l.Replicas()) }

func (p *Peer) vouches() bool { return p.Replica && !p.Unsure }

// seats returns how many members the home should have, without its known liars. IDs that are placed there add none.
func (l *Lookup) seats(listed, credible int) float64 {
	usual := min(membership.HomeSize, max(cmp.Or(float64(l.elders), l.Size()), float64(listed)))
	return min(usual, float64(credible)+max(usual-float64(listed), 0))
}

// listedHome returns the home, widened if it is thin until it has HomeSize listed members, whether they answer or not.
func (l *Lookup) listedHome() keyspace.Ball {
	home, near := l.home(), l.near()
	wanted, last := membership.HomeSize, keyspace.Point(0)
	for _, p := range l.lists.named {
		position := p.Contact.Position
		if position == last || !l.likelyMember(p) {
			continue
		}
		wanted, last = wanted-1, position
		if wanted == 0 {
			home.Radius = min(max(home.Radius, l.plan.Point.To(position)), near.Radius)
			return home
		}
	}
	return near
}

// networkIsThere reports whether most members answer, so that the reader is not on the small side of a partition, where
// the Sybils of some homes are Plenty.
func (l *Lookup) networkIsThere() bool { return l.shareThere() > 0.5 }

// shareThere returns that of the members who answer. The home weighs only as much as its seats, and the latest polls
// stand in for members whom the lookup has not asked. A small network counts as whole if too few are missing to have
// saved a record.
func (l *Lookup) shareThere() float64 {
	home := l.listedHome()
	inside := func(p *Peer) bool { return home.Has(p.Contact.Position) }
	seats := min(membership.HomeSize, l.Size())
	present := min(float64(countIDs(l.members, func(p *Peer) bool { return inside(p) && p.Replied() })), seats)
	if l.Size()-present < record.Quorum {
		return 1
	}
	// A peer without a list draws no fair sample itself.
	fair := func(p *Peer) bool { return !inside(p) && (p.namers > 1 || (p.By < 0 && !l.trail.unfair)) }
	asked := seats + float64(countIDs(l.trail.steps, fair))
	heard := present + float64(countIDs(l.trail.steps, func(p *Peer) bool { return fair(p) && p.Replied() }))
	if l.trail.unfair {
		return heard / asked
	}
	rate, made := l.Endpoint.Gauge.Latest()
	polls := min(float64(made), max(l.Size()-asked, 0))
	return (heard + rate*polls) / (asked + polls)
}

// countIDs counts the members that any of the wanted peers stands for. One may have been asked in several ways, and
// liars can name it at several addresses.
func countIDs(peers []*Peer, wanted func(*Peer) bool) int {
	seen := make([]keyspace.Point, 0, 2*usualHome)
	for _, p := range peers {
		if wanted(p) && !slices.Contains(seen, p.Contact.Position) {
			seen = append(seen, p.Contact.Position)
		}
	}
	return len(seen)
}

// founderUnsure reports whether a founder or a bootstrap peer is unsure among so few members that they may be an
// island of newcomers. Those would outvote it, though only it knows that there was a community before them.
func (l *Lookup) founderUnsure() bool {
	if l.Size() >= record.Quorum {
		return false
	}
	return (l.AwaitsCommunity != nil && l.AwaitsCommunity()) || slices.ContainsFunc(l.members, func(p *Peer) bool {
		return p.Unsure && (slices.Contains(l.Founders, p.Contact.Key) || slices.Contains(l.Bootstrap, p.Contact.Key))
	})
}

// FounderLost reports whether a founder is unsure although others have joined it, and so not for having just started.
func (l *Lookup) FounderLost() bool { return l.Size() > 1 && l.founderUnsure() }
