package lookup

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides whose answers count, and whether there are enough of them.

// Quorate reports whether the lookup has heard all that it needs in the ordinary way.
func (l *Lookup) Quorate() bool {
	if l.plan.Question == nil {
		return len(l.lists.all) > 0 && l.plan.Enough(l)
	}
	return l.anyEvidence() && len(l.inHome((*Peer).inQuorum)) >= l.quorum() && l.plan.Enough(l)
}

// quorum is how many replicas must be heard. That is a majority, except where much of the network is gone.
// A home that answers no worse than the controls then has nothing more to give.
func (l *Lookup) quorum() int {
	if rate := answerRate(l.trail.controls); l.last.round > 0 && rate >= rpc.Plenty {
		return min(l.majority(), int(max(usualShare*rate, rpc.Plenty)*membership.HomeSize)+1)
	}
	return l.majority()
}

// majority is that of the home, which in a small network is everyone. It goes by the largest size that
// anyone gives, since our own list may be an island of Sybils. A liar gains only a last phase by that.
func (l *Lookup) majority() int {
	size := l.Size()
	for _, list := range l.lists.all {
		size = max(size, float64(list.Size))
	}
	return min(cmp.Or(l.plan.Quorum, Quorum), int(size/2+1))
}

// Near reports whether p stands within the reach that a lookup has before its last phase.
func (l *Lookup) Near(p *Peer) bool { return l.near().Has(p.Contact.Position) }

func (l *Lookup) near() keyspace.Ball {
	return keyspace.Ball{Centre: l.plan.Point, Radius: l.home().Radius.Times(maxReach)}
}

// Replicas returns the members whose answers count.
func (l *Lookup) Replicas() []*Peer { return l.appendInHome(make([]*Peer, 0, usualHome), isReplica) }

func isReplica(p *Peer) bool { return p.Replica }

// usualHome is more members than a lookup usually asks.
const usualHome = 32

// inHome returns the members of one kind that stand in the home, within the subnet limit.
// Liars' lists can have others asked before the honest lists are in.
func (l *Lookup) inHome(wanted func(*Peer) bool) []*Peer {
	return l.appendInHome(make([]*Peer, 0, usualHome), wanted) // This is inlined, so they stay on the stack.
}

func (l *Lookup) appendInHome(members []*Peer, wanted func(*Peer) bool) []*Peer {
	var subnets network.SubnetCount
	reach := l.reach()
	for _, p := range l.members {
		if wanted(p) && l.plan.Point.To(p.Contact.Position) <= reach && subnets.Admit(p.Contact.Addr, l.Env.Rules.SubnetLimit) {
			members = append(members, p)
		}
	}
	return members
}

// anyEvidence reports whether anyone who holds the key has been heard: a replica, or a peer that has shown a record and is not catching up.
// Known liars are still asked, but a lookup would rather time out than end on their word alone.
//
// A peer far outside the home may have kept a copy from long ago. That is the best to be had if the home is dead,
// and so it counts only while there is no sign that the home, or the way to it, is merely overloaded.
func (l *Lookup) anyEvidence() bool {
	if l.sparse() {
		return false
	}
	near := l.near()
	credible := func(position keyspace.Point) bool {
		if position == l.Env.Self.Position && l.cutOff() {
			return false
		}
		return !l.discredited(position) && (near.Has(position) || !l.homeMayBeOverloaded())
	}
	return slices.ContainsFunc(l.shown, credible) || slices.ContainsFunc(l.Replicas(), func(p *Peer) bool { return credible(p.Contact.Position) })
}

// noteShown takes the answer of a member that is no replica. One that is catching up may be on a disk of any age, so it can only correct others.
func (l *Lookup) noteShown(position keyspace.Point, answer *wire.Answer) {
	if len(answer.Records) > 0 && !answer.Filling {
		l.shown = append(l.shown, position)
	}
}

// cutOff reports whether the peer's own word is worthless, since the rest of the network may have moved on without it.
// A link that has just come back does not make up for that until the silent have been asked over it.
func (l *Lookup) cutOff() bool { return l.last.cutOff || l.Link != nil && l.Link.CutOff(l.began) }

// discredited reports whether a member's word is worth nothing. Our own is worth no more than that of those whom we have copied from.
func (l *Lookup) discredited(position keyspace.Point) bool {
	return l.Directory.Liar(position) || position == l.Env.Self.Position && l.Link != nil && l.Link.Misled()
}

// homeMayBeOverloaded reports whether the home's holders may be there, and unheard only for the load on them or on us.
// A full uplink drops the polls that would show it. All that shows is that no reply is prompt.
func (l *Lookup) homeMayBeOverloaded() bool {
	return l.MayBeSlow() || l.cutOff() || l.Endpoint.Overload() != rpc.None || l.homeIsBusy() || l.awaitsBridge()
}

// homeIsBusy reports whether members who may have a newer version than the far copies have said that they are busy.
// One is enough, unless the rest of the home is known to be dead. It then gets all of the lookup's time, and after that
// it takes more than the Sybils' share, or one liar could hide a last survivor for ever.
//
// After a disaster the Sybils are most of every home, and the last holders stand far out. It then takes Plenty.
func (l *Lookup) homeIsBusy() bool {
	if l.last.deadline.Running() || !l.homeHasDied() {
		return l.busyIn(l.near()) > 0
	}
	share := sybilShare
	if l.Endpoint.Gauge.AliveRate() < rpc.Plenty {
		share = rpc.Plenty
	}
	return l.busyIn(l.near()) >= l.quorum() || float64(l.busyIn(l.home())) >= share*membership.HomeSize
}

func (l *Lookup) busyIn(ball keyspace.Ball) (n int) {
	for _, p := range l.members {
		if p.busy && ball.Has(p.Contact.Position) {
			n++
		}
	}
	return n
}
