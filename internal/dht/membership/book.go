package membership

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// bookSize bounds each kind of contact in a Book.
	bookSize = 64
	// youngFor is how long a peer that has been introduced still asks the peers that its list lacks.
	youngFor = 10 * time.Minute
	// lateAnswer is how long a bootstrap peer may take, for a lookup to hear both it and those whom it names.
	lateAnswer = rpc.ReplyWait / 3
)

// A Book is the address book: peers to turn to when the lists are empty, young or cut off.
type Book struct {
	// LastLife says that nothing will ever start from what Entries returns, so it may leave out the lists.
	LastLife bool

	env     *env.Env
	members *Members
	// given are the bootstrap peers. answered has those that have, of whom the first did at firstAnswer.
	given       []wire.Contact
	answered    map[identity.Key]*hearing
	firstAnswer time.Time
	// reached is those of given that have, with their positions.
	reached  []wire.Contact
	founders []identity.Key
	inviter  identity.Key
	// mismatched has the version of each that says that we do not belong with it.
	mismatched map[identity.Key]uint8
	// nearby were found on the LAN, and old were members too long ago for any list.
	nearby, old []wire.Contact
	// callers came to us while we were not listed, and have answered when we called back.
	callers []wire.Contact
	// seeds are members of our zone that joining found, by several independent paths.
	seeds   []wire.Contact
	started time.Time
	// named are the given peers whose addresses must be looked up first.
	named []identity.Key
	// settled says that the peer has been introduced, in this life or an earlier one.
	settled bool
	// settledAt is since when, or else when it started.
	settledAt time.Time
	// accounted says that each given peer has answered, or has been listed.
	accounted bool
	// returned says that it was introduced in an earlier life.
	returned bool
	// linked is the size of the network by the peer's link, or 0. expected is the same, unless vouched says that a
	// founder or the link's maker has given it.
	linked, expected float64
	vouched          bool
	// waitedBefore is for how long earlier lives were not introduced.
	waitedBefore time.Duration
	// denseSlice says that some part of the zone has had more members than Sybils account for.
	denseSlice bool
	// counted is when the network had that size, or zero.
	counted time.Time
	// links are the sizes in the last few links with which the peer has been introduced.
	links []string
}

// NewBook returns a Book with the bootstrap peers, whose positions need not be known. Founders
// are those that the whole community vouches for.
func NewBook(e *env.Env, members *Members, given []wire.Contact, founders []identity.Key) *Book {
	b := &Book{env: e, members: members, founders: founders, started: e.Now(), settledAt: e.Now()}
	b.SetGiven(given)
	return b
}

// SetGiven replaces the bootstrap peers.
func (b *Book) SetGiven(given []wire.Contact) {
	b.given = slices.DeleteFunc(slices.Clone(given), func(c wire.Contact) bool { return c.Key == b.env.Self.Key })
	b.noteReached()
}

// Given returns the positions of the bootstrap peers that have answered.
func (b *Book) Given() []keyspace.Point {
	var positions []keyspace.Point
	for _, h := range b.answered {
		positions = append(positions, h.position)
	}
	slices.Sort(positions)
	return positions
}

// GivenContacts returns how to reach them. The caller must not change the slice.
func (b *Book) GivenContacts() []wire.Contact { return b.reached }

// GivenCount returns how many bootstrap peers there are, whether they have answered or not.
func (b *Book) GivenCount() int { return len(b.given) }

func (b *Book) noteReached() {
	b.reached = nil
	for _, c := range b.given {
		if h := b.answered[c.Key]; h != nil {
			c.Position = h.position
			b.reached = append(b.reached, c)
		}
	}
}

// Name takes the bootstrap peers that are given by name. They count as given, and as silent, before their addresses are known.
func (b *Book) Name(keys []identity.Key) { b.named = keys }

// Nearby draws one of the addresses at which a peer has been found on the LAN.
func (b *Book) Nearby(key identity.Key) (netip.AddrPort, bool) {
	found := slices.DeleteFunc(slices.Clone(b.nearby), func(c wire.Contact) bool { return c.Key != key })
	if len(found) == 0 {
		return netip.AddrPort{}, false
	}
	return found[b.env.Rand.IntN(len(found))].Addr, true
}

// NearbyAddrs returns those of all the peers that have been found on the LAN.
func (b *Book) NearbyAddrs() (addrs []netip.AddrPort) {
	for _, c := range b.nearby {
		addrs = append(addrs, c.Addr)
	}
	return addrs
}

// Seeds returns up to n of the members of our zone that joining found.
func (b *Book) Seeds(n int) []wire.Contact { return b.sample(b.seeds, n) }

// Substitute sometimes returns a seed to ask in place of a listed member. It never does while half of
// those answer, and does every other time once none do. Only a member can correct its address, and it needs
// other peers' help for that, so a list whose addresses have all changed could not otherwise recover.
func (b *Book) Substitute(responseRate float64) (wire.Contact, bool) {
	if responseRate >= 0.5 || len(b.seeds) == 0 || b.env.Rand.Float64() >= 0.5-responseRate {
		return wire.Contact{}, false
	}
	return b.Seeds(1)[0], true
}

// Entrances returns up to n peers to reach the network through, of every kind that there is.
func (b *Book) Entrances(n int) []wire.Contact {
	var listed []wire.Contact
	for _, r := range []*Roster{&b.members.Zone.Roster, &b.members.Lapsed} {
		for range n / 2 {
			if e, ok := b.members.Draw(r); ok {
				c, _ := b.members.Contact(e)
				listed = append(listed, c)
			}
		}
	}
	entrances := b.sample(b.given, n/2)
	for _, c := range b.sample(slices.Concat(b.given, b.seeds, b.old, listed), 4*n) {
		if len(entrances) < n && !slices.ContainsFunc(entrances, func(other wire.Contact) bool { return other.Key == c.Key && other.Addr == c.Addr }) {
			entrances = append(entrances, c)
		}
	}
	return entrances
}

// Joins reports whether the peer has been given any bootstrap peer, by address or by name.
func (b *Book) Joins() bool { return len(b.given)+len(b.named) > 0 }

// KnowsOthers reports whether the peer has been told of any other member, or remembers one.
func (b *Book) KnowsOthers() bool { return b.Joins() || b.RemembersOthers() }

// RemembersOthers reports whether it has ever listed another member that it still remembers.
func (b *Book) RemembersOthers() bool {
	others := func(r *Roster) bool {
		_, self := r.Get(b.env.Self.Position)
		return r.Len() > 1 || r.Len() == 1 && !self
	}
	if others(&b.members.Zone.Roster) || others(&b.members.Lapsed) {
		return true
	}
	return slices.ContainsFunc(b.old, func(c wire.Contact) bool { return c.Key != b.env.Self.Key })
}

// Empty reports whether the peer lists nobody, not even itself, and has no address to turn to.
func (b *Book) Empty() bool {
	return b.members.Zone.Len()+len(b.given)+len(b.seeds)+len(b.old) == 0 && !b.KnowsOthers()
}

// Remembers reports whether a peer was given, or is or has been a member.
func (b *Book) Remembers(id identity.ID) bool {
	e, held := b.members.held(id.Position)
	return held && e.ID() == id || b.gave(id.Key) || slices.ContainsFunc(b.old, func(c wire.Contact) bool { return c.Key == id.Key })
}

// KnowsOnly reports whether the peer has just joined through others, and every other member that it has listed is of some kind.
func (b *Book) KnowsOnly(kind func(keyspace.Point) bool) bool {
	if len(b.given) == 0 || b.members.Zone.Len() <= 1 || b.members.Lapsed.Len()+len(b.old) > 0 {
		return false
	}
	for e := range b.members.Zone.In(keyspace.All) {
		if e.Position != b.env.Self.Position && !kind(e.Position) {
			return false
		}
	}
	return b.young()
}

// Heard takes a peer that has answered, and reports whether it is a bootstrap peer that had not before.
func (b *Book) Heard(id identity.ID) bool {
	delete(b.mismatched, id.Key)
	if h := b.answered[id.Key]; h != nil {
		h.missed = 0
		return false
	}
	if !b.gave(id.Key) {
		return false
	}
	if b.answered == nil {
		b.answered, b.firstAnswer = map[identity.Key]*hearing{}, b.env.Now()
	}
	b.answered[id.Key] = &hearing{position: id.Position, late: b.env.Since(b.started) >= lateAnswer}
	b.noteReached()
	b.review()
	return true
}

// Missing returns some of the bootstrap peers and callers that a peer which has just started cannot account for: they
// have not answered, or its list lacks them. Any one of them may be its only way out of an island of Sybils.
func (b *Book) Missing() (missing []wire.Contact) {
	if !b.young() {
		return nil
	}
	for _, c := range b.given {
		if h := b.answered[c.Key]; h.silent() || b.members.lacks(h.position) {
			missing = append(missing, c)
		}
	}
	for _, c := range b.callers {
		if b.members.lacks(c.Position) && b.members.lacks(b.env.Self.Position) {
			missing = append(missing, c)
		}
	}
	return env.Draw(b.env.Rand, missing, entrances/2)
}

// young reports whether the peer has just started, or has yet to be introduced.
func (b *Book) young() bool {
	_, expected := b.trust()
	return b.env.Since(b.started) <= youngFor || !b.introduced() || expected > 0
}

// gave reports whether key is that of a bootstrap peer.
func (b *Book) gave(key identity.Key) bool {
	return slices.ContainsFunc(b.given, func(c wire.Contact) bool { return c.Key == key })
}

// keep puts some of the members that the lists are forgetting in the book: as large a share of
// it as they were of the zone. So those who were lost in a partition stay for many hours.
func (b *Book) keep(forgotten []Entry) {
	share := (bookSize*len(forgotten) + b.members.Zone.Len()) / (len(forgotten) + b.members.Zone.Len() + 1)
	for _, e := range env.Draw(b.env.Rand, forgotten, share) {
		if c, ok := b.members.Contact(e); ok && c.Key != b.env.Self.Key {
			b.old = b.add(b.old, c)
		}
	}
}

// add puts c among contacts, in place of a random one if there are enough.
func (b *Book) add(contacts []wire.Contact, c wire.Contact) []wire.Contact {
	switch {
	case slices.Contains(contacts, c):
	case len(contacts) < bookSize:
		contacts = append(contacts, c)
	default:
		contacts[b.env.Rand.IntN(bookSize)] = c
	}
	return contacts
}

func (b *Book) sample(contacts []wire.Contact, n int) []wire.Contact {
	return env.Draw(b.env.Rand, slices.Clone(contacts), n)
}
