package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// This file says who is gone, for readers and publishers alike. A member that is busy, late or unasked is never gone.
// One that has been silent for long is [Lookup.Gone], which only spares a lookup the wait for it. It may be paused or
// beyond a partition, and so it keeps its seat in [Lookup.SpeakForHome] until it has lapsed from the lists.

// Gone reports whether p had been silent for long, and has let this lookup's own request go unanswered too.
// If any such member has answered, the others may be back as well.
func (l *Lookup) Gone(p *Peer) bool {
	back := func(other *Peer) bool { return other.wasGone && other.Replied() }
	return p.wasGone && p.waitedOut > 0 && !slices.ContainsFunc(l.members, back)
}

// homeHasDied reports whether each of its silent members is gone, or the polls show that much of the network is.
func (l *Lookup) homeHasDied() bool {
	open := func(p *Peer) bool { return !p.Replied() && l.Shown(p) && !l.Gone(p) }
	return l.Endpoint.Gauge.AliveRate() < lossyRate || !slices.ContainsFunc(l.Unheard(), open)
}

// SpeakForHome reports whether the chosen members fill more of the home's seats than Sybils explain, and most of the
// network is there. Whatever the silent could contradict, such as that a key has no records, must rest on that.
func (l *Lookup) SpeakForHome(chosen func(*Peer) bool) bool {
	return l.fillSeats(chosen) && l.networkIsThere()
}

// fillSeats takes Plenty of the seats, with at most a quorum of them open. Fewer will do if every other member of the
// home has shown all that it has. Those around a silent home have no say, since Sybils claim to have taken over any.
// Nor has a crowd that has just come.
func (l *Lookup) fillSeats(chosen func(*Peer) bool) bool {
	home := l.listedHome()
	seated := func(p *Peer) bool { return p.elder || (l.elders == 0 && home.Has(p.Contact.Position)) }
	credible := func(p *Peer) bool { return seated(p) && !l.discredited(p.Contact.Position) }
	filled := float64(len(l.inHome(func(p *Peer) bool { return chosen(p) && credible(p) })))
	told := float64(countIDs(l.members, func(p *Peer) bool { return p.Outcome.Answered() && !p.Unsure && credible(p) }))
	seats := l.seats(countIDs(l.members, seated), countIDs(l.members, credible))
	switch {
	case told >= max(seats, float64(countIDs(l.members, credible))):
		return filled > 0
	case l.Size() < record.Quorum:
		return filled > sybilShare*seats // They are no sample, so chance adds no Sybils.
	}
	return filled >= rpc.Plenty*seats && seats-told <= Quorum
}
