package membership

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides whether a newcomer has reason to think that what it sees is the network. If most of the peers that it was
// given are silent, the rest may all be Sybils, showing it only each other. They can say anything, but they cannot make
// a list longer than their work allows. So a link says how many members there were, and the newcomer holds its list against that.
// A founder or the link's maker can correct that count. Its reply alone shows nothing about the list.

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
	b.linked, b.counted, b.inviter = float64(size), counted, inviter
	b.expected = b.linked
	b.members.expected = func() float64 {
		if b.settled {
			return 0
		}
		return b.expected
	}
}

// Expected returns the size that a founder or the link's maker has given, or else the link's. It is 0 without either.
func (b *Book) Expected() float64 { return b.expected }

// Linked returns the link's size, or 0.
func (b *Book) Linked() float64 { return b.linked }

// ReturnedWith returns the usual size that Restore has just loaded, if the peer had been introduced, or else 0.
func (b *Book) ReturnedWith() float64 {
	if !b.returned {
		return 0
	}
	return max(b.members.size, b.members.UsualSize()) // Those who have lapsed may only have been upgraded first.
}

// View returns the parts of the peer's view that follow from its lists and its bootstrap peers.
func (b *Book) View() view.View {
	v := view.View{Expects: b.KnowsOthers(), Unvouched: !b.introduced()}
	v.Trust, v.Size = b.trust()
	v.Hearsay = v.Size > b.expected
	if !b.settled && !b.accounted {
		v.LeastToDeny = leastToDeny(b.expected)
	}
	switch {
	case !b.members.Knows(b.env.Self.Position):
		v.Lists = view.Missing
	case !b.ofAge() || len(b.Guides()) > 0:
		v.Lists = view.Young
	}
	return v
}

// introduced reports whether the peer may call a record saved, if the lookup that offered it was settled.
func (b *Book) introduced() bool {
	if b.settled || b.vouched {
		return true
	}
	return !b.missesGiven() && (b.halfAnswered() || b.listsMost())
}

// listsMost reports whether the list has about as many members as the link speaks of.
func (b *Book) listsMost() bool { return b.expected > 0 && b.lists(plausibleShare) }

// ListsFairly reports whether the peer has a list of which Sybils can hardly be more than their share.
func (b *Book) ListsFairly() bool {
	trust, _ := b.trust()
	sound := trust == view.Verified || (trust == view.Likely && b.listsMost())
	return sound && b.members.Knows(b.env.Self.Position)
}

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
	judged := !b.settled && b.expected >= leastExpected && b.members.Zone.passes > 0
	return judged && !b.passedWith(threat.Plenty) && b.lists(threat.Plenty)
}

// WithoutLists returns the view of a peer that lists nobody, and has been told of so many members.
func WithoutLists(size float64) view.View {
	if size < leastExpected {
		least := int(math.Ceil(smallIslandShare * size))
		return view.View{Lists: view.Missing, Trust: view.Likely, Least: least, LeastToDeny: leastToDeny(size)}
	}
	return view.View{Lists: view.Missing, Trust: view.Short, Size: size}
}

// leastToDeny returns the View's, for a count. Records have to settle while most of a small community is off, and
// nothing forces a reader to say that there are no others. So that takes as many as it does for a member.
func leastToDeny(size float64) int {
	if size < record.Quorum || size >= leastExpected {
		return 0
	}
	return int(math.Ceil(threat.Plenty * size))
}

// trust returns a newcomer's, with the size that its lookups must bear out. The doubt lasts until the list is long
// enough and of age, since a young one may have only Sybils in some parts.
func (b *Book) trust() (view.Trust, float64) {
	switch {
	case b.settled:
		return view.Verified, 0
	case b.missesGiven(), b.vouched && b.expected < leastExpected && !b.listsMost():
		return view.Unproven, 0
	case b.belied() && b.ofAge():
		return view.Stuck, b.leastClaim()
	case b.belied() && !b.unproven():
		return view.Short, b.leastClaim()
	case b.expected >= leastExpected:
	default:
		return view.Verified, 0
	}
	unproven := b.unproven()
	short := unproven || !b.lists(threat.Plenty)
	switch {
	case b.ofAge() && b.shrunk():
		return view.Verified, 0
	case short && (b.ofAge() || b.waited() > youngFor):
		return view.Stuck, b.expected
	case unproven:
		return view.Unproven, b.expected
	case short:
		return view.Short, b.expected
	}
	return view.Likely, b.expected
}

// belied reports whether each bootstrap peer speaks of far more members than the peer lists, and than its link does.
// Either none of those is honest, or the list is not the network's. The link may be from before the network grew.
func (b *Book) belied() bool {
	claim := b.leastClaim()
	outgrown := claim >= leastExpected && b.expected < plausibleShare*claim
	return outgrown && !b.vouched && !b.listsOf(claim, threat.Plenty)
}

// leastClaim returns the smallest size that a bootstrap peer gives the network, or 0. No liar can raise it beside an
// honest peer.
func (b *Book) leastClaim() (least float64) {
	for _, h := range b.answered {
		if h.size > 0 && (least == 0 || h.size < least) {
			least = h.size
		}
	}
	return least
}

// short reports whether Sybils could be all whom the peer lists.
func (b *Book) short() bool {
	trust, _ := b.trust()
	return trust >= view.Short
}

// Size returns the network's size as the peer tells it to others, and whether it stands by its lists. One that may be
// among Sybils passes on the count that it was given, so that it vouches for no island.
func (b *Book) Size() (size float64, sound bool) {
	if b.short() {
		return max(b.members.size, b.expected), false
	}
	return b.members.size, true
}

// Outside reports whether the peer has never been introduced, and may be seeing only Sybils. It must then not be
// listed, or such newcomers would count each other towards the size in their links, and take themselves for the
// network.
func (b *Book) Outside() bool { return len(b.links) == 0 && b.short() }

// unproven reports whether all that the peer has seen of a large network could be Sybils who are islandShare of it.
func (b *Book) unproven() bool {
	if b.expected < largeNetwork {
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
	if b.vouched || b.unproven() { // A voucher's count is of today.
		return false
	}
	zone := &b.members.Zone
	return b.lists(threat.Plenty) && b.passedWith(threat.Plenty) &&
		(evenCount(&zone.Roster, zone.within) == zone.Len() || b.waited() > youngFor)
}

func (b *Book) ofAge() bool { return b.members.Zone.passes == FullPasses }

// Introduction returns what the peer is waiting for.
func (b *Book) Introduction() Introduction {
	blind := b.short()
	if !blind && b.introduced() {
		return Introduction{}
	}
	return Introduction{Waiting: true, Expected: int(b.expected), Blind: blind}
}

// review draws the conclusions that last, after anything that may have brought new evidence. All else in this file only
// reads.
func (b *Book) review() {
	if b.settledFor() <= guidedFor {
		b.noteHeardOut()
	}
	if b.settled {
		return
	}
	answered := len(b.answered) > 0 && b.halfAnswered()
	if b.expected < leastExpected && !b.vouched && len(b.answered) > 0 {
		b.accounted = b.accounted || b.accountsForGiven((*hearing).agrees)
	}
	smallCount := b.meetsSmallCount() && b.members.Zone.Len() >= leastToDeny(b.expected)
	uncounted := b.expected < leastExpected && !b.vouched && answered && (b.accounted || smallCount)
	counted := b.expected > 0 && b.ofAge() && (b.listsMost() || (answered && b.shrunk()))
	borneOut := (counted || uncounted) && !b.belied()
	if borneOut || b.matchesVoucher() {
		b.settled, b.settledAt = true, b.env.Now()
	}
}

// settledFor returns for how much of this life the peer has been introduced for good.
func (b *Book) settledFor() time.Duration {
	if !b.settled {
		return 0
	}
	return b.env.Since(b.settledAt)
}

// missesGiven reports whether a peer without a count to go by has a given peer that it can find no trace of. That one
// may have been the only honest one. One that is silent and listed will do: liars do not know whom a newcomer was
// given, and cannot list the honest members without leading it to them. Founders may have left long ago, so they
// get only a minute, and none while only vouchers answer, as when all of them have lost their disks.
func (b *Book) missesGiven() bool {
	if b.expected >= leastExpected || b.vouched || b.accounted {
		return false
	}
	return !b.meetsSmallCount() && !b.accountsForGiven(b.mayAgree)
}

func (b *Book) meetsSmallCount() bool { return b.expected > 0 && b.lists(smallIslandShare) }

// mayAgree reports whether a bootstrap peer that has answered, and is not listed, gives no reason to think that the
// lists lack most members. Lookups wait for a prompt one, so that need not have been heard out yet.
func (b *Book) mayAgree(h *hearing) bool {
	if h.agrees() || (h.size > 0 && h.size < record.Quorum) {
		return true
	}
	belied := b.members.Knows(h.position) && h.size > 0 && !b.members.bearOut(h.size)
	return !h.late && h.missed == 0 && !belied
}

// accountsForGiven reports whether each given peer is listed, or has answered in a way that will do.
func (b *Book) accountsForGiven(willDo func(*hearing) bool) bool {
	pastFounders := b.hearsOnlyVouchers() || b.waited() > silentHalfWait
	missing := slices.DeleteFunc(b.givenKeys(), func(key identity.Key) bool {
		if h := b.answered[key]; h != nil {
			return willDo(h)
		}
		return (pastFounders && slices.Contains(b.founders, key)) ||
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
	return len(missing) == 0
}

// isVoucher reports whether a peer is taken to be honest: a founder, or the link's maker. Such a one is how a network
// that has really shrunk is told from an island. No number of the other peers will do, since all may be Sybils.
func (b *Book) isVoucher(key identity.Key) bool {
	return key == b.inviter || slices.Contains(b.founders, key)
}

// noteVouchers puts the vouchers' count in the place of the link's. It takes the median, so that neither a founder who
// has lost its lists nor one who lies decides alone.
func (b *Book) noteVouchers() {
	var sizes []float64
	for key, h := range b.answered {
		if b.isVoucher(key) && h.size > 0 {
			sizes = append(sizes, h.size)
		}
	}
	if len(sizes) > 0 {
		slices.Sort(sizes)
		b.expected, b.vouched = sizes[(len(sizes)-1)/2], true
	}
}

// matchesVoucher reports whether the lists are of age, and a comparison with a voucher has found them no thinner than
// its own. Its count may have members who have only just lapsed.
func (b *Book) matchesVoucher() bool {
	for key, h := range b.answered {
		if h.matched && b.isVoucher(key) {
			return b.ofAge()
		}
	}
	return false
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
func (b *Book) lists(share float64) bool { return b.listsOf(b.expected, share) }

func (b *Book) listsOf(size, share float64) bool {
	zone := &b.members.Zone
	return float64(evenCount(&zone.Roster, zone.within)) >= share*b.members.expectedInZone(size)
}

// waited returns for how long the peer has run, in all its lives, without being introduced.
func (b *Book) waited() time.Duration { return b.waitedBefore + b.env.Since(b.started) }
