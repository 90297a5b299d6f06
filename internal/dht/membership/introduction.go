package membership

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides whether a newcomer has reason to think that what it sees is the network. If most of the peers that it was
// given are silent, the rest may all be Sybils, showing it only each other. They can say anything, but they cannot make
// a list longer than their work allows. So a link says how many members there were, and the newcomer holds its list against that.

const (
	// enoughGiven is so many given peers that they are seldom all Sybils. An invitation has at least as many.
	enoughGiven = 6
	// A peer goes on hearing out its given peers for guidedFor after it has been introduced, which is as long as the far
	// side of a partition is remembered. No time introduces it, since Sybils can wait as well as it can.
	guidedFor = lapsedFor
	// In a network of fewer than leastExpected members, Plenty of them are too few to tell Sybils by.
	leastExpected = HomeSize * 2 / 3
	// Half of a small community may switch off for the night. A network of largeNetwork members seldom shrinks so far,
	// but where few homes can be reached, Sybils may be half of its members. islandShare is a little above that.
	largeNetwork, islandShare = 1000, 0.55
	// smallIslandShare is a little above the Sybils' fifth. Two thirds of a dozen homes may well be off for the night.
	smallIslandShare = 0.25
)

// An Introduction is what a newcomer is waiting for. The zero value is nothing.
type Introduction struct {
	// Waiting says that it calls nothing saved.
	Waiting bool
	// Expected is how many members its link speaks of, or 0 if it does not say.
	Expected int
	// Blind says that it also trusts no lookup: it lists too few of those, or has no count and misses
	// a bootstrap peer.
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
	if b.settle() {
		return true
	}
	return !b.missesGiven() && (b.halfAnswered() || b.listsMost())
}

// listsMost reports whether the list has about as many members as the link speaks of.
func (b *Book) listsMost() bool { return b.expected > 0 && b.lists(plausibleShare) }

// shortOfLink reports whether the peer is a newcomer that has not listed as many members as its link speaks of.
// A link to a very small network cannot show that it has.
func (b *Book) shortOfLink() bool {
	if b.returned || b.expected == 0 || !b.young() {
		return false
	}
	return b.expected < leastExpected || !b.passedWith(plausibleShare)
}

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
	// Unproven says that no lookup may settle until gossip has shown more members. One home is too small a sample.
	Unproven bool
	// Least is how many members must answer, where the link speaks of too few to judge by density.
	Least int
}

// DoubtWithoutLists returns the Doubt of a peer that lists nobody, and has been told of so many members.
func DoubtWithoutLists(size float64) Doubt {
	if size < leastExpected {
		return Doubt{Least: int(math.Ceil(smallIslandShare * size))}
	}
	return Doubt{Size: size, Short: true}
}

// Doubt returns a newcomer's. It lasts until the list is long enough and of age, since a young one may have only
// Sybils in some parts.
func (b *Book) Doubt() Doubt {
	if b.settle() {
		return Doubt{}
	}
	if b.expected < leastExpected {
		blind := b.missesGiven()
		return Doubt{Short: blind, Unproven: blind}
	}
	if b.ofAge() && b.shrunk() {
		return Doubt{}
	}
	unproven := b.unproven()
	short, overdue := unproven || !b.lists(rpc.Plenty), b.ofAge() || b.waited() > youngFor
	return Doubt{Size: b.expected, Short: short, Stuck: short && overdue, Unproven: unproven}
}

// Outside reports whether the peer has never been introduced, and may be seeing only Sybils. It must then not be
// listed, or such newcomers would count each other towards the size in their links, and take themselves for the
// network.
func (b *Book) Outside() bool { return len(b.links) == 0 && b.Doubt().Short }

// unproven reports whether all that the peer has seen of a large network could be Sybils who are islandShare of it.
func (b *Book) unproven() bool {
	if b.expected < largeNetwork || b.heardVoucher() {
		return false
	}
	if b.denseSlice && !b.ofAge() {
		return false
	}
	zone := &b.members.Zone
	return !beyondIsland(evenCount(&zone.Roster, zone.within), b.members.expectedInZone(b.expected))
}

// filled takes a range of the zone that gossip has just been through, so that lookups need not wait for the whole list.
func (b *Book) filled(r keyspace.Range) {
	if !b.settled && !b.denseSlice {
		b.denseSlice = beyondIsland(b.members.Zone.Count(r), max(b.expected*r.Share(), 2*HomeSize))
	}
}

// beyondIsland reports whether n members, where so many are expected, are four standard deviations above islandShare.
func beyondIsland(n int, expected float64) bool {
	sybils := islandShare * expected
	return float64(n) >= sybils+4*math.Sqrt(sybils)
}

// shrunk reports whether a list that is short of the link may be that of a network which has lost members. Such a one is thin
// everywhere. One that is much denser in places may have only Sybils in the others, or else a crowd, so gossip is given time to show which.
func (b *Book) shrunk() bool {
	if b.unproven() {
		return false
	}
	zone := &b.members.Zone
	return b.lists(rpc.Plenty) && b.passedWith(rpc.Plenty) && (evenCount(&zone.Roster, zone.within) == zone.Len() || b.waited() > youngFor)
}

func (b *Book) ofAge() bool { return b.members.Zone.passes == FullPasses }

// Introduction returns what the peer is waiting for.
func (b *Book) Introduction() Introduction {
	blind := b.Doubt().Short
	if !blind && b.Introduced() {
		return Introduction{}
	}
	return Introduction{Waiting: true, Expected: int(b.expected), Blind: blind}
}

// settle reports whether the peer has been introduced for good.
func (b *Book) settle() bool {
	if !b.settled {
		answered := len(b.answered) > 0 && b.halfAnswered()
		uncounted := b.expected < leastExpected && answered && !b.missesGiven()
		counted := b.expected > 0 && b.ofAge() && (b.lists(plausibleShare) || (answered && b.shrunk()))
		b.settled, b.doubted = b.vouchedFor() || uncounted || counted, b.env.Now()
	}
	return b.settled
}

// settledFor returns for how much of this life the peer has been introduced for good.
func (b *Book) settledFor() time.Duration {
	b.settle()
	return b.env.Since(b.doubted)
}

// missesGiven reports whether a peer without a count to go by has a given peer that it can find no trace of. That one
// may have been the only honest one. One that is silent and listed will do: liars do not know whom a newcomer was
// given, and cannot list the honest members without leading it to them. Founders may have left long ago, and prove
// nothing.
func (b *Book) missesGiven() bool {
	if b.expected >= leastExpected || b.heardVoucher() || b.accounted {
		return false
	}
	if b.expected > 0 && b.lists(smallIslandShare) {
		return false
	}
	missing := slices.DeleteFunc(b.givenKeys(), func(key identity.Key) bool {
		return b.hasAnswered(key) || slices.Contains(b.founders, key) ||
			slices.ContainsFunc(b.old, func(c wire.Contact) bool { return c.Key == key })
	})
	for _, r := range []*Roster{&b.members.Zone.Roster, &b.members.Column.Roster, &b.members.Lapsed} {
		for e := range r.In(keyspace.All) {
			if len(missing) == 0 {
				break
			}
			if i := slices.Index(missing, e.ID().Key); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			}
		}
	}
	b.accounted = len(missing) == 0 && len(b.answered) > 0
	return len(missing) > 0
}

// vouchedFor reports whether a founder has answered, or the link's maker has and the list is of age. The link was taken on that member's word,
// so it is how a network that has really shrunk is told from an island. No number of the other peers will do, since all may be Sybils.
func (b *Book) vouchedFor() bool {
	invited := b.hasAnswered(b.inviter) || b.inviter == b.env.Self.Key
	if invited && b.ofAge() {
		return true
	}
	return slices.ContainsFunc(b.founders, b.hasAnswered)
}

// halfAnswered reports whether half of the given peers have answered, or they are too few to ask that of.
func (b *Book) halfAnswered() bool {
	given := b.givenPeers()
	return given < enoughGiven || len(b.answered) >= min(enoughGiven, (given+1)/2)
}

// givenPeers counts the given peers, of whom some may have several addresses.
func (b *Book) givenPeers() int { return len(b.givenKeys()) }

func (b *Book) givenKeys() []identity.Key {
	keys := append(make([]identity.Key, 0, 8), b.named...)
	for _, c := range b.given {
		if !slices.Contains(keys, c.Key) {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// lists reports whether the zone's list has a share of the members that are expected there. IDs that are packed together count for little.
func (b *Book) lists(share float64) bool {
	zone := &b.members.Zone
	return float64(evenCount(&zone.Roster, zone.within)) >= share*b.members.expectedInZone(b.expected)
}

// waited returns for how long the peer has run, in all its lives, without being introduced.
func (b *Book) waited() time.Duration { return b.waitedBefore + b.env.Since(b.started) }
