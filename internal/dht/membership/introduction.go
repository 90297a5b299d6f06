package membership

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides whether a newcomer has reason to think that what it sees is the network. If most of the peers that it was
// given are silent, the rest may all be Sybils, showing it only each other. They can say anything, but they cannot make
// a list longer than their work allows. So a link says how many members there were, and the newcomer holds its list against that.

const (
	// enoughGiven is so many given peers that they are seldom all Sybils. An invitation has at least as many.
	enoughGiven = 6
	// A newcomer stops waiting for its given peers after running for introductionTime, which is as long as the far side of a partition is remembered.
	// No time makes up for a list that is too short, since Sybils can wait as well as it can.
	introductionTime = lapsedFor
	// In a network of fewer than leastExpected members, Plenty of them are too few to tell Sybils by.
	leastExpected = HomeSize * 2 / 3
)

// An Introduction is what a newcomer is waiting for. The zero value is nothing.
type Introduction struct {
	// Left is how long it will wait at most, unless it is Blind.
	Left time.Duration
	// Expected is how many members its link speaks of, or 0 if it does not say.
	Expected int
	// Blind says that it lists so few of those that it trusts no lookup. Otherwise it only calls nothing saved.
	Blind bool
}

// Expect takes the size that the network had when the peer's link was made, and when and by whom that was, if those are known.
func (b *Book) Expect(size int, counted time.Time, inviter identity.Key) {
	b.expected, b.counted, b.inviter = float64(size), counted, inviter
	b.members.expected = func() float64 {
		if b.settle() {
			return 0
		}
		return b.expected
	}
}

// Introduced reports whether the peer may call a record saved, if the lookup that offered it was settled.
func (b *Book) Introduced() bool {
	return b.settle() || b.halfAnswered() || b.listsMost()
}

// listsMost reports whether the list has about as many members as the link speaks of.
func (b *Book) listsMost() bool { return b.expected > 0 && b.lists(plausibleShare) }

// passedWith reports whether it had a share of them when its last pass ended.
func (b *Book) passedWith(share float64) bool {
	return b.expected >= leastExpected && float64(b.members.Zone.passedLen) >= share*b.members.expectedInZone(b.expected)
}

// leavesIsland reports whether a list that Sybils could have been all of has become longer than that since its last pass.
func (b *Book) leavesIsland() bool {
	return !b.settled && b.expected >= leastExpected && b.members.Zone.passes > 0 && !b.passedWith(rpc.Plenty) && b.lists(rpc.Plenty)
}

// A Doubt is what each lookup of a newcomer must see signs of. The zero value is nothing.
type Doubt struct {
	// Size is that of the network, by the link.
	Size float64
	// Short says that Sybils could be all whom the newcomer lists, and Stuck that this is so after all its passes, or all the time that they should take.
	Short, Stuck bool
}

// DoubtWithoutLists returns the Doubt of a peer that lists nobody, and has been told of so many members.
func DoubtWithoutLists(size float64) Doubt {
	if size < leastExpected {
		return Doubt{}
	}
	return Doubt{Size: size, Short: true}
}

// Doubt returns a newcomer's. It lasts until the list is long enough and of age, since a young one may have only
// Sybils in some parts.
func (b *Book) Doubt() Doubt {
	if b.expected < leastExpected || b.settle() {
		return Doubt{}
	}
	short, ofAge := !b.lists(rpc.Plenty), b.ofAge()
	if ofAge && b.shrunk() {
		return Doubt{}
	}
	return Doubt{b.expected, short, short && (ofAge || b.waited() > youngFor)}
}

// shrunk reports whether a list that is short of the link may be that of a network which has lost members. Such a one is thin
// everywhere. One that is much denser in places may have only Sybils in the others, or else a crowd, so gossip is given time to show which.
func (b *Book) shrunk() bool {
	zone := &b.members.Zone
	return b.lists(rpc.Plenty) && b.passedWith(rpc.Plenty) && (evenCount(&zone.Roster, zone.within) == zone.Len() || b.waited() > youngFor)
}

func (b *Book) ofAge() bool { return b.members.Zone.passes == FullPasses }

// Guides returns the bootstrap peers who have answered, for as long as a newcomer has not listed as many members as it was told
// of. Its lists may be mostly the Sybils' work although some of those peers are honest, and one honest referrer is enough.
func (b *Book) Guides() []wire.Contact {
	if b.expected < leastExpected || b.guided {
		return nil
	}
	if b.guided = b.lists(plausibleShare) || b.waited() > introductionTime; b.guided {
		return nil
	}
	// A peer may be given at an address of each IP version, and must take only one place.
	addrs := map[identity.Key][2]netip.AddrPort{}
	for _, c := range b.given {
		both := addrs[c.Key]
		both[wire.IPOf(c.Addr)] = c.Addr
		addrs[c.Key] = both
	}
	useless := func(c wire.Contact) bool {
		_, heard := b.answered[c.Key]
		return !heard || c.Addr != b.members.families.Pick(addrs[c.Key])
	}
	return b.sample(slices.DeleteFunc(slices.Clone(b.given), useless), entrances/2)
}

// Introduction returns what the peer is waiting for.
func (b *Book) Introduction() Introduction {
	switch {
	case b.Doubt().Short:
		return Introduction{Expected: int(b.expected), Blind: true}
	case !b.Introduced():
		return Introduction{Left: introductionTime - b.waited(), Expected: int(b.expected)}
	}
	return Introduction{}
}

// settle reports whether the peer has been introduced for good.
func (b *Book) settle() bool {
	if !b.settled {
		patient := len(b.answered) > 0 && b.halfAnswered() || b.waited() > introductionTime
		b.settled = b.vouchedFor() || b.expected < leastExpected && patient || b.expected > 0 && b.ofAge() && (b.lists(plausibleShare) || patient && b.shrunk())
	}
	return b.settled
}

// vouchedFor reports whether a founder has answered, or the link's maker has and the list is of age. The link was taken on that member's word,
// so it is how a network that has really shrunk is told from an island. No number of the other peers will do, since all may be Sybils.
func (b *Book) vouchedFor() bool {
	heard := func(k identity.Key) bool { _, ok := b.answered[k]; return ok }
	return slices.ContainsFunc(b.founders, heard) || (heard(b.inviter) || b.inviter == b.env.Self.Key) && b.ofAge()
}

// halfAnswered reports whether half of the given peers have answered, or they are too few to ask that of.
func (b *Book) halfAnswered() bool {
	given := b.givenPeers()
	return given < enoughGiven || len(b.answered) >= min(enoughGiven, (given+1)/2)
}

// givenPeers counts the given peers, of whom some may have several addresses.
func (b *Book) givenPeers() int {
	keys := append(make([]identity.Key, 0, 8), b.named...)
	for _, c := range b.given {
		if !slices.Contains(keys, c.Key) {
			keys = append(keys, c.Key)
		}
	}
	return len(keys)
}

// lists reports whether the zone's list has a share of the members that are expected there. IDs that are packed together count for little.
func (b *Book) lists(share float64) bool {
	zone := &b.members.Zone
	return float64(evenCount(&zone.Roster, zone.within)) >= share*b.members.expectedInZone(b.expected)
}

// waited returns for how long the peer has run, in all its lives, without being introduced.
func (b *Book) waited() time.Duration { return b.waitedBefore + b.env.Since(b.started) }
