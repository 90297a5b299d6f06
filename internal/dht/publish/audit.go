package publish

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// The owner goes round the key space, and in each block where it has records asks a few holders whether they have the
// same versions. That finds a holder who has lost one or was away, and a version that the owner has itself forgotten.
// visit.go has what it does about a difference.

const (
	// urgentRound is the least time for a round of the blocks in which a difference may mislead someone now.
	// Several must fit in the minute within which an update is promised, since a liar may be asked.
	urgentRound = 10 * time.Second
	// routineGap is the time between two visits to any of the blocks whose members the peer lists.
	routineGap = 30 * time.Second
	// hurryGap is how soon a round begins after news of a holder.
	hurryGap = 2 * time.Second
	// A sweep's fruitless questions may take auditRate bytes a second, after a burst of auditBurst at that rate.
	auditRate, auditBurst = 500, 10 * time.Minute
	// thinFor is how long a version is treated as an update if most of its home was away, so that all who have it may
	// be Sybils.
	thinFor = 3 * time.Hour
	// homesKept is for how many blocks the holders are remembered, at least.
	homesKept = 64
)

// An auditor compares the ledger with what holders have.
type auditor struct {
	p               *Publisher
	urgent, routine sweep
	// homes has who was asked to sign for the last update in a block, by the block's first point.
	homes recent.Map[keyspace.Point, *home]
	// checks are those in progress.
	checks []*check
}

// A sweep visits the blocks that have an entry of some kind, one after another.
type sweep struct {
	wants func(traits) bool
	// listedOnly leaves out the blocks whose members the peer does not list.
	listedOnly bool
	// gap is the time between two visits, and round the least between two passes of the cursor through 0.
	gap, round time.Duration
	cursor     keyspace.Point
	began      time.Time
	visiting   bool
	timer      timer.Timer
	pace       timer.Bucket
}

// A home is the holders of a block.
type home struct {
	holders []holder
	// owed are those who were away when few others signed. Each may be the only honest one, so it is asked by itself.
	owed []wire.Contact
	// rescued is when its updates were last offered again for want of their signers, and gap how long that must be
	// ago for the next time.
	rescued time.Time
	gap     time.Duration
}

type holder struct {
	wire.Contact
	// expected says that it has signed, or else is not known to be silent.
	expected bool
}

func (a *auditor) start(p *Publisher) {
	a.p, a.homes = p, recent.New[keyspace.Point, *home](homesKept)
	a.urgent = sweep{round: urgentRound, wants: isUrgent}
	a.routine = sweep{gap: routineGap, wants: func(t traits) bool { return t.guards }, listedOnly: true}
	a.urgent.timer.Fire = func() { a.advance(&a.urgent) }
	a.routine.timer.Fire = func() { a.advance(&a.routine) }
}

func isUrgent(t traits) bool { return t.contested || (t.unconfirmed && t.guards) }

func (e *entry) isContested(now time.Time) bool {
	return e.Guards(now) && now.UnixMilli() < e.Contested
}

// wake has a sweep go on within a time.
func (a *auditor) wake(s *sweep, within time.Duration) {
	if !s.visiting && !s.timer.Running() {
		a.p.env.Reset(&s.timer, within)
	}
}

// hurry begins an urgent round soon.
func (a *auditor) hurry() {
	if s := &a.urgent; !s.visiting {
		a.p.env.Reset(&s.timer, max(hurryGap-a.p.env.Since(s.began), 0))
	}
	a.wake(&a.routine, routineGap)
}

// noticed takes a member that has fallen silent, or has come back.
func (a *auditor) noticed(position keyspace.Point, back bool) {
	near := a.blockOf(position)
	size := near.Last - near.First + 1
	// A home reaches over the four blocks around a point.
	for i := range keyspace.Point(4) {
		h, watched := a.homes.Get(near.First ^ (i * size))
		if !watched {
			continue
		}
		if at := slices.IndexFunc(h.owed, func(c wire.Contact) bool { return c.Position == position }); back && at >= 0 {
			a.repay(a.blockOf(near.First^(i*size)), h, at)
		} else if a.urgent.timer.Running() {
			a.hurry()
		}
	}
}

// repay compares a block with one of the members that it is owed to, who is crossed off if it answers.
func (a *auditor) repay(block keyspace.Range, h *home, at int) {
	c := h.owed[at]
	h.owed = slices.Delete(h.owed, at, at+1)
	if moved, ok := a.p.Member(c.Position); ok && moved.Key == c.Key {
		c = moved
	}
	a.visitFor(&a.urgent, block, func(keyspace.Point) {}).beginAlone(c, func(answered bool) {
		if !answered && !slices.Contains(h.owed, c) {
			h.owed = append(h.owed, c)
		}
	})
}

// visitFor returns a visit to a range, whose questions a sweep pays for.
func (a *auditor) visitFor(s *sweep, r keyspace.Range, done func(keyspace.Point)) *visit {
	costOf := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / auditRate }
	v := a.newVisit(r, s.wants, done)
	v.job = &rpc.Job{Purpose: wire.ForRepair, Sending: func(bytes int) { s.pace.Spend(a.p.env.Now(), costOf(bytes)) }}
	v.refund = func(bytes int) {
		now := a.p.env.Now()
		s.pace.Forgive(now, max(s.pace.Owed(now)-costOf(bytes), 0))
	}
	return v
}

// offered takes a version that has reached its holders, for the first time unless it is repeated.
func (a *auditor) offered(e *entry, missed []wire.Contact, holders []holder, repeated bool) {
	a.wake(&a.routine, routineGap)
	now := a.p.env.Now()
	if len(missed) > 0 {
		e.Contested = max(e.Contested, now.Add(thinFor).UnixMilli())
	}
	if !e.isContested(now) {
		return
	}
	a.wake(&a.urgent, urgentRound)
	if holders == nil {
		holders = a.listedHolders(e.point, missed)
	}
	if holders == nil {
		return
	}
	h := a.homeOf(a.blockOf(e.point))
	for _, c := range missed {
		if !slices.Contains(h.owed, c) && c.Key != a.p.env.Self.Key {
			h.owed = append(h.owed[max(len(h.owed)-membership.HomeSize+1, 0):], c)
		}
	}
	if !repeated {
		h.gap = min(h.gap, rescueGap)
	}
	h.holders = holders
}

// holders returns the closest members whom the offer has asked.
func (o *offer) holders() []holder {
	holders := make([]holder, 0, membership.HomeSize)
	for _, m := range o.byDistance() {
		member := o.lookup.Shown(m) && m.Outcome != lookup.Lied
		if len(holders) == membership.HomeSize {
			break
		}
		if m.Replica || member {
			holders = append(holders, holder{m.Contact, m.Replica})
		}
	}
	return holders
}

// listedHolders returns those of a point by the peer's own list, or nil if it is in another zone.
func (a *auditor) listedHolders(point keyspace.Point, missed []wire.Contact) (holders []holder) {
	for _, c := range a.listedAround(point) {
		holders = append(holders, holder{c, !slices.Contains(missed, c) && !a.p.Finder.Directory.Silent(c.Position)})
	}
	return holders
}

func (a *auditor) homeOf(block keyspace.Range) *home {
	h, ok := a.homes.Get(block.First)
	if !ok {
		h = new(home)
	}
	a.homes.Put(block.First, h)
	return h
}

// blockOf returns the block that a point is in. Half a home or less is expected in one, so the members in it and in
// the one beside it hold all of its keys.
func (a *auditor) blockOf(point keyspace.Point) keyspace.Range {
	size := a.p.Finder.Directory.Size()
	if size <= membership.HomeSize {
		return keyspace.All
	}
	return point.Subtree(int(math.Ceil(math.Log2(2 * size / membership.HomeSize))))
}

// advance visits a sweep's next block. A sweep that finds none in a whole round rests until it is woken.
func (a *auditor) advance(s *sweep) {
	p, now := a.p, a.p.env.Now()
	if wait := s.pace.Owed(now) - auditBurst; wait > 0 {
		p.env.Reset(&s.timer, wait)
		return
	}
	if s.cursor == 0 {
		s.began = now
	}
	if s.listedOnly && p.View().Lists == view.Missing {
		p.env.Reset(&s.timer, hurryGap) // It would find nothing, and not be woken when the lists are back.
		return
	}
	next, found := a.next(s, now)
	switch {
	case !found && s.cursor == 0:
	case !found:
		s.cursor = 0
		p.env.Reset(&s.timer, s.round-now.Sub(s.began))
	case !p.env.ClockIsAgreed() || p.Finder.Endpoint.Defers():
		p.env.Reset(&s.timer, max(s.gap, hurryGap))
	default:
		s.visiting = true
		block := a.blockOf(next)
		rest := keyspace.Range{First: max(block.First, s.cursor), Last: block.Last}
		a.visit(next, a.visitFor(s, rest, func(reached keyspace.Point) {
			s.visiting, s.cursor = false, reached+1
			wait := p.env.Jitter(a.gapAfterVisit(s))
			if reached < block.Last {
				wait = 0
			} else if s.cursor == 0 {
				wait = max(wait, s.round-p.env.Since(s.began))
			}
			p.env.Reset(&s.timer, wait)
		}))
	}
}

// next returns the point of the next row that a sweep wants.
func (a *auditor) next(s *sweep, now time.Time) (keyspace.Point, bool) {
	for r := range a.p.shelf.in(onwards(s.cursor), now, s.wants) {
		if !s.listedOnly || a.p.Lists(r.point) {
			return r.point, true
		}
	}
	return 0, false
}

// visit finds the holders of v's block by a point in it, and begins v.
func (a *auditor) visit(point keyspace.Point, v *visit) {
	p, job, block := a.p, v.job, v.block
	if h, known := a.homes.Get(block.First); known {
		for range min(len(h.owed), witnesses) {
			a.repay(block, h, 0)
		}
	}
	begin := func(listed []wire.Contact) { v.begin(a.holdersOf(block, listed), v.rescue) }
	if _, known := a.homes.Get(block.First); known || p.Lists(point) {
		begin(a.listedAround(point))
		return
	}
	p.Finder.Ping(job, point, func(l *lookup.Lookup) {
		for _, m := range l.Replicas() {
			h := a.homeOf(block)
			h.holders = append(h.holders, holder{m.Contact, true})
		}
		begin(nil)
	})
}

func (a *auditor) listedAround(point keyspace.Point) []wire.Contact {
	f := a.p.Finder
	if !a.p.Lists(point) {
		return nil
	}
	return f.Directory.List(&wire.Find{Point: point}, f.Endpoint.Families, membership.HomeSize).Contacts
}

// holdersOf returns those who are remembered for a block and those who are listed there, in random order.
func (a *auditor) holdersOf(block keyspace.Range, listed []wire.Contact) (holders []holder) {
	p := a.p
	h, remembered := a.homes.Get(block.First)
	if remembered {
		holders = slices.Clone(h.holders)
	}
	for i, known := range holders {
		if moved, ok := p.Member(known.Position); ok && moved.Key == known.Key {
			holders[i].Contact = moved
		}
	}
	for _, c := range listed {
		if !slices.ContainsFunc(holders, func(known holder) bool { return known.Key == c.Key }) {
			holders = append(holders, holder{c, !remembered && !p.Finder.Directory.Silent(c.Position)})
		}
	}
	holders = slices.DeleteFunc(holders, func(h holder) bool {
		return h.Key == p.env.Self.Key || p.Finder.Directory.Liar(h.Position)
	})
	p.env.Rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}
