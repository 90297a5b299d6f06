package membership

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Any one bootstrap peer may be the only honest peer that a newcomer knows of, and Sybils may have filled its lists.
// So each of them guides every lookup until it has been heard out: the lists are of age, and either have as many
// members as it speaks of, or it has been asked to show more and could not. This file keeps track of that.

const (
	// maxGuides bounds the guides of one lookup.
	maxGuides = entrances
	// A bootstrap peer is heard out after idleChecks in a row that show nothing, or after mostChecks of any kind.
	idleChecks, mostChecks = 2, 12
	// One that has missed silentAfter checks in a row counts as if it had never answered.
	silentAfter = 3
	// silentHalfWait is how long a newcomer without a count waits if half of its bootstrap peers are silent.
	// That outlasts a short partition, in which the other half may be Sybils.
	silentHalfWait = time.Minute
	// A zone that Sybils have made too wide spans several honest members' zones, so it is judged in zoneParts.
	zoneParts = 4
)

// A Guide is a bootstrap peer that a lookup must hear, unless it has found as many members as that peer could show.
type Guide struct {
	wire.Contact
	// Size is the network's by its word, or else by the link's, or 0.
	Size float64
	// Awaited says that it has yet to answer anything, and that no lookup may go on without it.
	Awaited bool
}

// A hearing is what has come of one bootstrap peer that has answered.
type hearing struct {
	position keyspace.Point
	// size is the network's by its last word.
	size float64
	// checks counts all that it has had. idle counts the latest that showed nothing, and missed those without a reply.
	checks, idle, missed int
	checking, heardOut   bool
	// late says that its first answer took longer than lateAnswer.
	late bool
	// matched says that its own list had nothing to add in its latest check.
	matched bool
}

// silent is true of a nil hearing too.
func (h *hearing) silent() bool { return h == nil || h.missed >= silentAfter }

// Told takes the network's size by the word of any peer.
func (b *Book) Told(by identity.Key, size float64) {
	h := b.answered[by]
	if h == nil || h.size == size {
		return
	}
	h.size = size
	if !b.settled {
		b.noteVouchers()
	}
	b.review()
}

// Guides returns the bootstrap peers that have yet to be heard out.
func (b *Book) Guides() (guides []Guide) {
	if b.settledFor() > guidedFor {
		return nil
	}
	awaitsSilent := b.awaitsSilent()
	var awaited []Guide
	for _, c := range b.given {
		switch h := b.answered[c.Key]; {
		case h == nil && awaitsSilent && b.prefers(c):
			awaited = append(awaited, Guide{Contact: c, Size: b.expected, Awaited: true})
		case !h.silent() && !h.heardOut && b.prefers(c):
			guides = append(guides, Guide{Contact: c, Size: cmp.Or(h.size, b.expected)})
		}
	}
	guides = append(guides, awaited...)
	return guides[:min(len(guides), maxGuides)]
}

// prefers reports whether c is the address to use, of a peer that may be given at one of each IP version.
func (b *Book) prefers(c wire.Contact) bool {
	var addrs [2]netip.AddrPort
	for _, other := range b.given {
		if other.Key == c.Key {
			addrs[wire.IPOf(other.Addr)] = other.Addr
		}
	}
	return c.Addr == b.members.families.Pick(addrs)
}

// awaitsSilent reports whether the bootstrap peers that have not answered may only be slower than the Sybils.
func (b *Book) awaitsSilent() bool {
	if b.returned || b.vouched {
		return false
	}
	wait, given := rpc.ReplyWait, b.givenPeers()
	// Founders may all have left for good. Enough other peers are as fair a sample without them.
	if others := given - len(b.founders); others >= enoughGiven {
		given = others
	}
	if b.expected == 0 && given >= enoughGiven && 2*len(b.answered) <= given {
		wait = silentHalfWait
	}
	return len(b.answered) == 0 || b.env.Since(b.firstAnswer) < wait
}

// heardVoucher reports whether a founder or the link's maker has given the network's size. One that has yet to join
// gives none, and its reply leads nowhere.
func (b *Book) heardVoucher() bool {
	for key, h := range b.answered {
		if b.isVoucher(key) && h.size > 0 {
			return true
		}
	}
	return false
}

// hearsOnlyVouchers reports whether some have answered, and no other bootstrap peer, who might lead to liars.
func (b *Book) hearsOnlyVouchers() bool {
	for key := range b.answered {
		if !b.isVoucher(key) {
			return false
		}
	}
	return len(b.answered) > 0
}

// noteHeardOut marks the bootstrap peers that have nothing to add to the lists.
func (b *Book) noteHeardOut() {
	if b.members.passes() < FullPasses {
		return
	}
	for _, h := range b.answered {
		h.heardOut = h.heardOut || h.exhausted() || b.members.bearOut(h.size)
	}
}

// agrees reports whether it has been heard out by evidence, and not by running out of checks that all came too late.
func (h *hearing) agrees() bool { return h.heardOut && (h.checks < mostChecks || h.idle >= idleChecks) }

// exhausted reports whether the peer has had all the checks that it is owed.
func (h *hearing) exhausted() bool { return h.idle >= idleChecks || h.checks >= mostChecks }

// bearOut reports whether every part of the zone's list has about as many members as a network of the given size would.
func (m *Members) bearOut(size float64) bool {
	part, members := m.thinnestPart(size)
	expected := m.expectedInZone(size) * part.Share() / m.Zone.within.Share()
	return size > 0 && float64(members) >= plausibleShare*expected
}

// thinnestPart returns the part of the zone that has the fewest members, and how many those are.
// That is all of it, if a network of the given size has only one zone.
func (m *Members) thinnestPart(size float64) (thinnest keyspace.Range, members int) {
	zone := &m.Zone
	if size < 2*minZone {
		return zone.within, evenCount(&zone.Roster, zone.within)
	}
	width := (zone.within.Last-zone.within.First)/zoneParts + 1
	for i := range keyspace.Point(zoneParts) {
		first := zone.within.First + i*width
		part := keyspace.Range{First: first, Last: first + width - 1}
		if n := evenCount(&zone.Roster, part); i == 0 || n < members {
			thinnest, members = part, n
		}
	}
	return thinnest, members
}

// longSilent returns the silent bootstrap peers of a peer that is no longer young, if no voucher has answered.
func (b *Book) longSilent() []wire.Contact {
	if b.settledFor() > guidedFor || b.heardVoucher() {
		return nil
	}
	silent := slices.DeleteFunc(slices.Clone(b.given), func(c wire.Contact) bool { return !b.answered[c.Key].silent() })
	if len(silent) == 0 || b.young() {
		return nil
	}
	return b.sample(silent, entrances/2)
}
