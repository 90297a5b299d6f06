package lookup

import (
	"cmp"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// This part of the verdict decides whether a lookup may say that a key has no more records than were shown. A member
// that has been silent for long may be dead, paused or beyond a partition, and no reader can tell which. Records have
// to be returned without it, since one survivor must be enough. But nothing forces a reader to say that there are no
// others. So for that only answers count, and a silent member keeps its seat until it has lapsed from the lists.

// whyPartial returns why the key may have other records, and whether that will outlast the call.
func (e *evidence) whyPartial() (why Reason, lasting bool) {
	lost := e.view.Lost || 2*e.count(func(p *Peer) bool { return p.Replica && p.Lost }) > e.count(isReplica)
	switch {
	case e.mayBeSplit() && !e.roll.ready:
		return UnverifiedNetwork, false
	case e.mayBeSplit():
		return NetworkSplit, true
	case e.members.answered() < e.view.LeastToDeny:
		return UnverifiedNetwork, false
	case lost:
		return HoldersLost, true
	case !e.vouched() && e.goal == ReadCaches:
		return HoldersSilent, false // A cache is unsure if its own lookup was partial, and never catches up.
	case !e.vouched(), e.count((*Peer).vouches) < e.view.Witnesses:
		return HoldersCatchingUp, false
	case e.sourceUnheard():
		return e.whySourceIsNeeded(), false
	case e.crossing.unheard() || e.biasedMinority() || !e.seatsFilled():
		return e.whyUnheard(), false
	}
	return NoReason, false
}

// seatsFilled reports whether Plenty of the replica set's seats vouch for the key, with at most a quorum of them open.
// Fewer will do if every other member has shown all that it has. Those around a silent set have no say, since Sybils
// claim to have taken over any. Nor has a Sybil cluster that has just come.
func (e *evidence) seatsFilled() bool {
	seated := func(p *Peer) bool { return p.elder || (e.elders == 0 && e.listed.Has(p.Contact.Position)) }
	credible := func(p *Peer) bool { return seated(p) && !e.isLiar(p.Contact.Position) }
	filled := float64(e.count(func(p *Peer) bool { return p.vouches() && credible(p) }))
	told := float64(countIDs(e.members, func(p *Peer) bool { return p.Outcome.Answered() && !p.Unsure && credible(p) }))
	asked, believed := float64(countIDs(e.members, seated)), float64(countIDs(e.members, credible))
	// Known liars have no seats, and IDs that are placed there add none.
	usual := min(membership.HomeSize, max(cmp.Or(float64(e.elders), e.size), asked))
	seats := min(usual, believed+max(usual-asked, 0))
	switch {
	case told >= max(seats, believed):
		return filled > 0
	case seats-told >= record.Quorum && e.mostLackedRoom():
		return false // The unheard could be all the signers of a record that repair has brought to nobody else.
	case e.size < record.Quorum:
		return filled > threat.SybilShare*seats // They are no sample, so chance adds no Sybils.
	}
	return filled >= threat.Plenty*seats && seats-told <= Quorum
}
