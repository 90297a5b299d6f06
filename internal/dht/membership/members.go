// Package membership keeps track of who serves in the network.
//
// Think of the members as a grid. The leading bits of a position say which zone it is in, and the
// trailing bits which column. A peer lists every member of its own zone and of its own column.
// Its column has a few dozen members in every zone, and each of those lists that whole zone. So
// any key's neighbourhood is one question away.
//
// A member is listed by its own signed announcement, and stays listed until that lapses. Nobody
// else can add, move or remove it, and silence does not remove it either. Announcements spread
// by gossip, in which a liar can only leave things out.
package membership

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// HomeSize is how many members are expected in a key's home, and how many it has at
	// least. As many fit in one datagram. docs/design/odds.md derives what it buys.
	HomeSize = 24

	// A list is Complete after completePasses of gossip, and is worth as many
	// independent lists as it has had passes, up to FullPasses.
	completePasses, FullPasses = 3, 16

	// maxListed bounds a list. It has room for a full zone and twice the brief's attacker. Beyond
	// it, a list takes only members who stand apart from any crowd, and a quarter more at most.
	maxListed = 32_000
	// Members who have lapsed are remembered for lapsedFor, since they may only be beyond a
	// partition. A crowd is believed in for CrowdLingers after it has lapsed.
	lapsedFor, CrowdLingers = 150 * time.Minute, time.Hour
	// maxAhead is how far in the future an announcement may be dated. A new one is dated at the start of its member's next epoch.
	maxAhead = network.Skew + epochSeconds*time.Second
	// sightings is how many members we remember having seen at another address, at least.
	sightings = 64
	// sweepPeriod is how often lapsed members are moved aside. Those who join are
	// junior for between one and two of these.
	sweepPeriod = 5 * time.Minute
)

// A List is the members of a zone or of a column.
type List struct {
	Roster
	// within and columnBits say who belongs in it.
	within     keyspace.Range
	columnBits int
	// passes counts how often gossip has been through all of it, and passedLen is how long it was the last time.
	passes, passedLen int
}

// Passes returns how many times the whole list has been compared with those of others, each
// time with peers drawn afresh. It is at most FullPasses.
func (l *List) Passes() int { return l.passes }

// Members is what one peer knows of the others.
type Members struct {
	Zone, Column List
	// Lapsed are the members of the zone whose announcements have lapsed.
	Lapsed Roster
	// Joined is told of each member that is new in the zone's list, and Moved of each that could be asked before at another address.
	Joined, Moved func(Entry)

	env      *env.Env
	families *rpc.Families
	shape    Shape
	size     float64
	// told is a larger size that the list has yet to bear out, or 0. See suppose.
	told float64
	// trimmed says that the zone's list has only the part around the peer. See Trim.
	trimmed bool
	// lapsedSize estimates how many members of the network had lately lapsed at the last sweep.
	lapsedSize float64
	ebb        ebb
	// since is when the peer started.
	since time.Time
	// expected returns the size in a newcomer's link, or 0 once it has been introduced.
	expected func() float64
	// counted is the length of the zone's list when size was estimated.
	counted int
	// sizedByColumn says that the column's estimate was the lower.
	sizedByColumn bool
	// known is the part of the zone whose list is complete, if complete is set. The zone
	// may have grown since.
	known    keyspace.Range
	complete bool
	// juniors are those who were first listed in this sweep or the last.
	juniors [2]Roster
	pool    Pool
	// sighted has where some members have been heard from, who are silent where they are listed.
	sighted recent.Map[keyspace.Point, sighting]
}

// NewMembers returns empty lists. It keeps the pointer to families.
func NewMembers(e *env.Env, families *rpc.Families) *Members {
	return &Members{
		Zone: List{within: keyspace.All}, Column: List{within: keyspace.All}, Joined: func(Entry) {}, Moved: func(Entry) {},
		env: e, families: families, since: e.Now(), expected: func() float64 { return 0 }, sighted: recent.New[keyspace.Point, sighting](sightings),
	}
}

// Share has lists that are still empty keep their entries in a Pool.
func (m *Members) Share(p Pool) {
	m.pool = p
	m.Zone.root, m.Column.root = rootOf(p, ListKind{}), rootOf(p, ListKind{})
	m.Lapsed.root, m.juniors[0].root = rootOf(p, ListKind{lapsed: true}), rootOf(p, ListKind{junior: true})
}

// Size returns the estimate of how many members the network has, or 0 if there is none yet.
func (m *Members) Size() float64 { return m.size }

// UsualSize returns the size that the network had at its last peak. It falls to Size over days.
func (m *Members) UsualSize() float64 { return m.ebb.usual }

// LatelySize returns the size to go by when members who have lapsed within CrowdLingers are counted too. Ordinary churn
// adds up to a half, which the test for a crowd allows for. If more have gone, it grows with them, so an even loss is no crowd.
func (m *Members) LatelySize() float64 { return max(m.size, (m.size+m.lapsedSize)*2/3) }

// SawThemLapse reports whether the peer has been there for all the time that LatelySize covers.
func (m *Members) SawThemLapse() bool { return m.env.Since(m.since) > CrowdLingers }

// Shape returns how the peer divides the network.
func (m *Members) Shape() Shape { return m.shape }

// Radius returns the distance from a point within which n members are expected.
func (m *Members) Radius(n float64) keyspace.Distance { return keyspace.Radius(n, m.size) }

// Knows reports whether the zone's list has everyone around point.
func (m *Members) Knows(point keyspace.Point) bool { return m.complete && m.known.Has(point) }

// Junior reports whether a member has been listed only in the last few minutes.
func (m *Members) Junior(position keyspace.Point) bool {
	_, inThis := m.juniors[0].Get(position)
	_, inLast := m.juniors[1].Get(position)
	return inThis || inLast
}

// Get returns the live member at position, from either list.
func (m *Members) Get(position keyspace.Point) (Entry, bool) {
	e, ok := m.listFor(position).Get(position)
	return e, ok && e.Live(m.env.Now())
}

// lacks reports whether a member at position belongs in the zone's list, and is not in it.
func (m *Members) lacks(position keyspace.Point) bool {
	_, listed := m.Get(position)
	return !listed && m.Zone.within.Has(position)
}

// Live yields the live members of r, the closest to point first.
func (m *Members) Live(r *Roster, point keyspace.Point) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		lapsed := lapsedBy(m.env.Now())
		for e := range r.Outward(point) {
			if e.date > lapsed && !yield(e) {
				return
			}
		}
	}
}

// Contact returns how to reach a member, and whether we can try.
func (m *Members) Contact(e Entry) (wire.Contact, bool) {
	addr := m.families.Pick(m.Addrs(e))
	return wire.Contact{ID: e.ID(), Addr: addr}, addr.IsValid()
}

// Usable is the second result of Contact, and quicker.
func (m *Members) Usable(e Entry) bool {
	byIPv4, byIPv6 := m.families.Usable[wire.IPv4] && e.hasIPv4(), m.families.Usable[wire.IPv6] && e.hasIPv6()
	if byIPv4 || byIPv6 {
		return true
	}
	_, usable := m.Contact(e)
	return usable
}

// ContactAt returns how to reach the member at a position, if one is listed there.
func (m *Members) ContactAt(position keyspace.Point) (wire.Contact, bool) {
	if e, listed := m.Get(position); listed {
		return m.Contact(e)
	}
	return wire.Contact{}, false
}

// Addrs returns where to reach a member, by IP version.
func (m *Members) Addrs(e Entry) [2]netip.AddrPort {
	addrs := e.Addrs()
	if s, ok := m.sighted.Get(e.Position); ok && s.inUse {
		addrs[wire.IPOf(s.addr)] = s.addr
	}
	return addrs
}

type sighting struct {
	addr  netip.AddrPort
	inUse bool
}

// Sight has us use addr for a member in place of the one that it announced.
// A member that has moved needs honest peers to tell it where to, and until then only they know.
func (m *Members) Sight(position keyspace.Point, addr netip.AddrPort) {
	m.sighted.Put(position, sighting{addr, true})
}

// Alternate has us try a member's other address, if it has been sighted. Neither is given
// up: a liar may have relayed the sighting, and a lost datagram must not undo a true one.
func (m *Members) Alternate(position keyspace.Point) {
	if s, ok := m.sighted.Get(position); ok {
		m.sighted.Put(position, sighting{s.addr, !s.inUse})
	}
}

// Draw returns a member of r other than ourselves, by picking a random point and then one of the
// few closest to it. So a crowd is drawn no more often than the space that it stands in.
func (m *Members) Draw(r *Roster) (Entry, bool) { return m.drawBy(m.env.Rand, r) }

func (m *Members) drawBy(dice *rand.Rand, r *Roster) (Entry, bool) {
	// Liars may have filled a young column with their accomplices. The part in our own zone is not their work.
	if r == &m.Column.Roster && m.Column.passes == FullPasses {
		return m.draw(dice, r, keyspace.All)
	}
	return m.draw(dice, r, m.Zone.within)
}

func (m *Members) draw(dice *rand.Rand, r *Roster, within keyspace.Range) (e Entry, ok bool) {
	// Taking only the closest would favour those who stand alone.
	const choices = 4
	seen := 0
	for other := range r.Outward(within.Pick(dice)) {
		if _, usable := m.Contact(other); !usable || other.Position == m.env.Self.Position {
			continue
		}
		seen++
		if dice.IntN(seen) == 0 {
			e = other
		}
		if seen == choices {
			break
		}
	}
	return e, seen > 0
}

// DrawAny is Draw from the zone or the column, with equal chances unless one of them is flooded. Half of the draws
// from a flooded list, with the Sybils' usual share of the other, would be enough to outvote the honest.
// If both are, it takes the one that gave the network's size. That has only clumps, which Draw passes over.
func (m *Members) DrawAny() (Entry, bool) { return m.DrawAnyBy(m.env.Rand) }

// DrawAnyBy is DrawAny with the caller's own dice.
func (m *Members) DrawAnyBy(dice *rand.Rand) (Entry, bool) {
	zone, column := m.flooded(&m.Zone), m.flooded(&m.Column)
	columnWillDo := m.Column.Len() > 1 && (!column || (zone && m.sizedByColumn))
	if columnWillDo && (dice.IntN(2) == 0 || zone) {
		return m.drawBy(dice, &m.Column.Roster)
	}
	return m.drawBy(dice, &m.Zone.Roster)
}

// flooded reports whether l has a quarter more members than the network's size explains. That size is the lower of the two lists' estimates.
func (m *Members) flooded(l *List) bool {
	return float64(l.Len()) > m.expectedIn(l)*5/4
}

// expectedIn returns how many members the network's size puts in l.
func (m *Members) expectedIn(l *List) float64 {
	return math.Ldexp(m.size*l.within.Share(), -l.columnBits)
}

// ErrBadAnnouncement is the error for an announcement that no honest peer would pass on.
var ErrBadAnnouncement = errors.New("a false announcement")

// errUnstamped is for one that an honest peer may have listed before it learned of a raise.
var errUnstamped = fmt.Errorf("%w: it lacks the work that a raise asks for", ErrBadAnnouncement)

// Admit lists a if it is news, and reports whether it was.
func (m *Members) Admit(a wire.Announcement) (news bool, err error) {
	if news, err = m.vet(a); news {
		m.put(a)
	}
	return news, err
}

// vet reports whether a is news, and authentic.
func (m *Members) vet(a wire.Announcement) (news bool, err error) {
	held, known := m.held(a.Position)
	if !m.wants(a, held, known) {
		return false, nil
	}
	if !Authentic(a, m.env.Network, m.env.Verify) || !(known && held.ID() == a.ID) && !m.env.HasWorked(a.ID) {
		return false, ErrBadAnnouncement
	}
	if !MeetsRaises(m.env, a) {
		return false, errUnstamped
	}
	return true, nil
}

// Renew applies a renewal if it is news, and reports whether it was.
func (m *Members) Renew(r wire.Renewal) bool {
	held, known := m.held(r.Position)
	if !known || held.link() == r.Link {
		return false
	}
	a, ok := renew(held.Announcement(), r.Link)
	if ok = ok && m.wants(a, held, true); ok {
		m.putEntry(held.renewed(a))
	}
	return ok
}

// held returns the last announcement seen for a position, lapsed or not.
func (m *Members) held(position keyspace.Point) (Entry, bool) {
	if e, ok := m.listFor(position).Get(position); ok {
		return e, true
	}
	return m.Lapsed.Get(position)
}

// wants makes all the checks of an announcement that cost nothing.
func (m *Members) wants(a wire.Announcement, held Entry, known bool) bool {
	now, date := m.env.Now(), dateOf(a.Position, a.Epoch)
	switch {
	case a.Epoch > EpochAt(a.Position, now.Add(maxAhead)) || date <= lapsedBy(now):
		return false
	case known && date <= held.date && !m.premature(held.date):
		return false
	case !m.Zone.within.Has(a.Position) && !m.inColumn(a.Position):
		return false
	case slices.ContainsFunc(a.Addrs[:], func(addr netip.AddrPort) bool { return addr.IsValid() && !m.env.Rules.Allows(addr) }):
		return false
	}
	l := m.listFor(a.Position)
	_, listed := l.Get(a.Position)
	return listed || l.Len() < maxListed || l.Len() < maxListed*5/4 && !m.crowded(l, a.Position)
}

// premature reports whether a date is too far ahead to be accepted. A list has such a one only if our clock has been set back.
func (m *Members) premature(date unix) bool { return date.time().After(m.env.Now().Add(maxAhead)) }

func (m *Members) put(a wire.Announcement) { m.putEntry(entryOf(a)) }

func (m *Members) putEntry(e Entry) {
	if m.inColumn(e.Position) {
		m.Column.put(e)
	}
	if !m.Zone.within.Has(e.Position) {
		return
	}
	before, listed := m.Zone.Get(e.Position)
	m.Zone.put(e)
	if !listed && m.complete {
		m.juniors[0].put(e)
	}
	if m.told > 0 {
		m.suppose(m.told)
	}
	// A size that lags by a quarter would make every other home look dense.
	if m.complete && m.Zone.Len() > m.counted+m.counted/32 {
		m.recount()
	}
	if listed && before.Addrs() == e.Addrs() {
		return
	}
	m.sighted.Delete(e.Position)
	if listed && before.Live(m.env.Now()) && m.families.Pick(before.Addrs()).IsValid() {
		m.Moved(e)
	} else {
		m.Joined(e)
	}
}

// crowded reports whether l has twice as many members around point as it should.
func (m *Members) crowded(l *List, point keyspace.Point) bool {
	around := m.homeIn(l, point)
	return float64(l.Count(around)) > 2*math.Ldexp(around.Share()*m.size, -l.columnBits)
}

// homeIn returns the subtree around point in which l should have a home's worth of members, or up to twice that.
func (m *Members) homeIn(l *List, point keyspace.Point) keyspace.Range {
	return keyspace.Ball{Centre: point, Radius: m.Radius(math.Ldexp(HomeSize, l.columnBits))}.Hull()
}

func (m *Members) listFor(position keyspace.Point) *List {
	if m.Zone.within.Has(position) {
		return &m.Zone
	}
	return &m.Column
}

// inColumn is false for everyone while one zone is the whole network.
func (m *Members) inColumn(position keyspace.Point) bool {
	return m.shape.ZoneBits > 0 && SameColumn(position, m.env.Self.Position, m.Column.columnBits)
}
