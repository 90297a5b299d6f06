package membership

import (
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
	// A network that has really shrunk looks like an island of Sybils, however long one looks. A newcomer takes it
	// for that after running for introductionTime, which is as long as the far side of a partition is remembered.
	introductionTime = lapsedFor
	// In a network of fewer than leastExpected members, Plenty of them are too few to tell Sybils by.
	leastExpected = HomeSize * 2 / 3
)

// An Introduction is what a newcomer is waiting for. The zero value is nothing.
type Introduction struct {
	// Left is how long it will wait at most.
	Left time.Duration
	// Expected is how many members its link speaks of, or 0 if it does not say.
	Expected int
	// Blind says that it lists so few of those that it trusts no lookup. Otherwise it only calls nothing saved.
	Blind bool
}

// Expect takes the size that the network had when the peer's link was made.
func (b *Book) Expect(size int) {
	if size >= leastExpected {
		b.expected = float64(size)
	}
}

// Introduced reports whether the peer may call a record saved, if the lookup that offered it was settled.
func (b *Book) Introduced() bool { return b.settle() || b.halfAnswered() }

// Expected returns the size of the network that each lookup must see signs of, or 0 if the peer has other reasons to trust what it sees.
func (b *Book) Expected() float64 {
	if b.expected == 0 || b.settle() || b.lists(rpc.Plenty) {
		return 0
	}
	return b.expected
}

// Guides returns the bootstrap peers who have answered, for as long as a newcomer has not listed as many members as it was told
// of. Its lists may be mostly the Sybils' work although some of those peers are honest, and one honest referrer is enough.
func (b *Book) Guides() []wire.Contact {
	if b.expected == 0 || b.guided {
		return nil
	}
	if b.guided = b.lists(plausibleShare) || b.waited() > introductionTime; b.guided {
		return nil
	}
	silent := func(c wire.Contact) bool { _, heard := b.answered[c.Key]; return !heard }
	return b.sample(slices.DeleteFunc(slices.Clone(b.given), silent), entrances/2)
}

// Introduction returns what the peer is waiting for.
func (b *Book) Introduction() Introduction {
	if blind := b.Expected() > 0; blind || !b.Introduced() {
		return Introduction{introductionTime - b.waited(), int(b.expected), blind}
	}
	return Introduction{}
}

// settle reports whether the peer has been introduced for good.
func (b *Book) settle() bool {
	b.settled = b.settled || b.vouchedFor() || b.waited() > introductionTime ||
		len(b.answered) > 0 && b.halfAnswered() && b.lists(rpc.Plenty) || b.expected > 0 && b.lists(plausibleShare)
	return b.settled
}

// vouchedFor reports whether a founder has answered, or all of a few peers that were picked by hand. Most of an invitation's
// peers will not do: where Sybils are a third of the members, that is how most newcomers come to hear nobody else.
func (b *Book) vouchedFor() bool {
	given := b.givenPeers()
	return given > 0 && given < enoughGiven && len(b.answered) >= given ||
		slices.ContainsFunc(b.founders, func(k identity.Key) bool { _, heard := b.answered[k]; return heard })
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
	return float64(evenCount(&zone.Roster, zone.within)) >= share*b.expected*zone.within.Share()
}

// waited returns for how long the peer has run, in all its lives, without being introduced.
func (b *Book) waited() time.Duration { return b.waitedBefore + b.env.Since(b.started) }
