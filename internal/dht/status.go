package dht

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Status is how a peer is doing.
type Status struct {
	Role Role
	// Addresses are how other peers see this one, at most one for each IP version.
	Addresses []netip.AddrPort
	// Open are those of them at which strangers reach it, by IP version.
	Open [2]netip.AddrPort
	// Contacts counts the members that the peer lists and would ask.
	Contacts int
	// KnowsOthers says that the peer has been told of another member, or remembers one.
	KnowsOthers bool
	// NetworkSize estimates the serving peers, or is 0 if that is not known yet.
	NetworkSize int
	// Unheard is for how long no other peer has answered this one. For a client, other clients do not count.
	Unheard time.Duration
	// Held counts the live records held for others. HeldBytes also has those that
	// are over and are kept to contradict older versions.
	Held, HeldBytes int
	// Declined counts the records that there was no room to hold. Declining says that there was one in the last hour.
	Declined  uint64
	Declining bool
	// Owned counts the records that the peer publishes, and Unsaved those of
	// them whose last version is not saved.
	Owned, Unsaved int
	// Lapsed counts those of the unsaved that have expired while they wait to be renewed.
	Lapsed int
	// Waiting counts those of them that fail with ErrMayBeBackup, and Missing the further ones with ErrMissing.
	Waiting, Missing int
	// Twin is another machine that has lately signed with the peer's identity.
	Twin publish.Twin
	// Queued counts the records and withdrawals that the peer has yet to save, to confirm or to
	// renew, and is at work on.
	Queued int
	// Attacked counts those whose keys are under attack. Crowded says that the
	// peer's own neighbourhood is, or lately was.
	Attacked int
	Crowded  bool
	// ClockDoubted says that the peer may not date what it signs by its clock.
	ClockDoubted bool
	// ClockAhead is how far the peer's clock is ahead of most others'.
	ClockAhead time.Duration
	// Outdated says that most members have a network file with a raise that the peer's lacks.
	Outdated   bool
	Objections membership.Objections
	// Introduction is what a newcomer is waiting for before it trusts what it sees.
	Introduction membership.Introduction
	// Overload is what has lately kept the peer from doing all that it is asked, if anything.
	Overload rpc.Overload
	// DiskErr is why writes fail, if they do.
	DiskErr error
	Counters
}

// Counters only ever grow.
type Counters struct {
	rpc.Counters
	PuzzleChecks, SignatureChecks uint64
}

// A Role is the part that a peer plays.
type Role uint8

// The roles.
const (
	Joining    Role = iota // does not know its zone yet, or anyone in it
	Client                 // publishes and looks up, but strangers cannot reach it
	CatchingUp             // is listed, but signs nothing and answers for no key by itself
	Serving                // is listed, holds records and signs for them
)

func (r Role) String() string { return [...]string{"joining", "client", "catching-up", "serving"}[r] }

// Role returns the part that the peer plays now. Unlike Status it is cheap.
func (p *Peer) Role() Role {
	switch {
	case !p.roll.Knows(p.env.Self.Position) || p.roll.Zone.Len() == 0:
		return Joining
	case p.nat.Open() == [2]netip.AddrPort{}:
		return Client
	case !p.repairer.CaughtUp():
		return CatchingUp
	}
	return Serving
}

// shownRole is Role as users know it. A peer that the network refuses for its clock is no part of it, whomever it
// lists.
func (p *Peer) shownRole() Role {
	if p.linkState() == view.Shunned {
		return Joining
	}
	return p.Role()
}

// Counters returns the peer's counters. Unlike Status it is cheap.
func (p *Peer) Counters() Counters {
	return Counters{p.ep.Counters, p.env.Checks.Puzzles, p.env.Checks.Signatures}
}

// Unanswered returns for how long no other peer has answered this one. Unlike Status it is cheap.
func (p *Peer) Unanswered(now time.Time) time.Duration { return now.Sub(p.watch.heard) }

// MissesBootstrap reports whether a bootstrap peer that has answered this one is listed still, and has fallen silent.
func (p *Peer) MissesBootstrap() bool {
	return slices.ContainsFunc(p.roll.book.Given(), p.table.Silent)
}

// Queued returns Status.Queued. Unlike Status it is cheap.
func (p *Peer) Queued() int { return p.publisher.Totals().Queued }

// Status returns how the peer is doing.
func (p *Peer) Status(now time.Time) Status {
	totals := p.publisher.Totals()
	s := Status{
		Role: p.shownRole(), NetworkSize: p.table.AnsweringSize(),
		Addresses: p.nat.Addresses(), Open: p.nat.Open(), ClockAhead: p.nat.Clocks.Ahead(),
		Crowded: p.tender.Crowded(), HeldBytes: p.server.Bytes(), DiskErr: p.DiskErr(), Counters: p.Counters(),
		Owned: totals.Standing, Unsaved: totals.Unsaved, Lapsed: totals.Lapsed, Attacked: totals.Attacked, Queued: totals.Queued,
		Overload: p.ep.Overload(), Outdated: p.nat.Outdated(), Objections: p.roll.book.Objections(), KnowsOthers: p.roll.book.KnowsOthers(),
		Introduction: p.roll.book.Introduction(), ClockDoubted: !p.env.ClockIsAgreed(),
	}
	s.Waiting, s.Missing, s.Twin = totals.Waiting, totals.Missing, p.publisher.Twin()
	s.Declined, s.Declining = p.server.Declined(now)
	s.Unheard = now.Sub(p.watch.heard)
	if p.Role() >= CatchingUp {
		s.Unheard = min(s.Unheard, now.Sub(p.ep.GotThrough))
	}
	s.Contacts, s.Held = p.table.CountContacts(), p.server.Live(now)
	return s
}

// LinkSize returns the number of members that a link should speak of. It counts the silent, as the newcomer's list will: without
// them, the Sybils who have outlived a disaster could pass for the whole network. A peer that doubts what it sees passes on what it was told.
//
// A member counts those who have lapsed too, by giving the network's usual size. If the network has really shrunk,
// its own answer tells the newcomer so. A client cannot answer, so its link would then never work.
func (p *Peer) LinkSize() int {
	size := p.rollCall.Number() // A link to a side of a partition must not found a new network there.
	if p.Role() >= CatchingUp {
		size = max(size, p.roll.UsualSize())
	}
	return max(int(size+0.5), p.roll.book.Introduction().Expected)
}

// Contacts yields the members that the peer lists and would ask.
func (p *Peer) Contacts() iter.Seq[wire.Contact] { return p.table.Contacts() }

// Visited reports whether any peer has asked this one anything since it started.
func (p *Peer) Visited() bool { return !p.watch.visited.IsZero() }

// HasMet reports whether any other peer has come to this one, or is known to it.
func (p *Peer) HasMet() bool { return p.Visited() || p.roll.book.KnowsOthers() }

// Invitees returns the other members who have answered a lookup, if the peer lists them at those addresses. Any liar
// can have a lookup ask its accomplices, members or not.
func (p *Peer) Invitees(steps []lookup.Step) (members []wire.Contact) {
	for _, step := range steps {
		c := step.Contact
		e, listed := p.roll.Get(c.Position)
		announced := listed && e.ID() == c.ID && e.Addrs()[wire.IPOf(c.Addr)] == c.Addr
		if announced && step.Outcome.Answered() && c.Key != p.env.Self.Key {
			members = append(members, c)
		}
	}
	return members
}

// Remembered draws up to n other peers that are or have been members.
func (p *Peer) Remembered(n int) []wire.Contact {
	return slices.DeleteFunc(p.roll.book.Remembered(n), func(c wire.Contact) bool {
		return c.Key == p.env.Self.Key || !c.Addr.IsValid()
	})
}

// AlsoAt returns the address that c has announced in its other IP version, if the peer lists one.
func (p *Peer) AlsoAt(c wire.Contact) (addr netip.AddrPort) {
	if e, listed := p.roll.Get(c.Position); listed && e.ID() == c.ID {
		addr = e.Addrs()[wire.IPOf(c.Addr).Other()]
	}
	return addr
}

// Owned yields what the peer publishes, in order of point from a given one on.
func (p *Peer) Owned(from keyspace.Point) iter.Seq2[keyspace.Point, Owned] {
	return p.publisher.Owned(from)
}

// Provided is [publish.Publisher.Provided].
func (p *Peer) Provided(from keyspace.Point) iter.Seq2[keyspace.Point, []byte] {
	return p.publisher.Provided(from)
}

// Glance is [publish.Publisher.Glance].
func (p *Peer) Glance(key record.Key) (Owned, bool) { return p.publisher.Glance(key) }

// Pointers returns those that the peer publishes.
func (p *Peer) Pointers() []Owned { return p.publisher.Pointers() }

// Soonest is as for a publish.Publisher.
func (p *Peer) Soonest(limit int) (first []Owned, total int) { return p.publisher.Soonest(limit) }

// Withdrawing is as for a publish.Publisher.
func (p *Peer) Withdrawing(limit int) (first []Owned, total int) {
	return p.publisher.Withdrawing(limit)
}

// Failures is as for a publish.Publisher.
func (p *Peer) Failures() (count int, one Owned) { return p.publisher.Failures() }

// Owns returns what the peer publishes under key, if anything.
func (p *Peer) Owns(key record.Key) (Owned, bool) { return p.publisher.Owns(key) }
