package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/repair"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxSessions bounds the neighbours being reconciled with, and maxQueued
	// those waiting their turn.
	maxSessions, maxQueued = 4, 32
	// wideSessions takes its place once a round of catching up is under way. By
	// then there is little left to pull twice, and lookups wait for the round to end.
	wideSessions = 16
	// rest is how long a neighbour is passed over after it differed and had
	// nothing for us, twice in a row. Once, it may only have been behind.
	rest = 5 * time.Minute
	// remembered is how many neighbours' accounts are kept.
	remembered = 512

	// All neighbours together may pull our whole store this many times in
	// allowancePeriod. Churn needs about one.
	allowance, allowancePeriod = 6, 3 * time.Hour
	minAllowance               = 16 << 10
)

// repairing is the state of keeping our records in line with our neighbours'.
type repairing struct {
	// radius is how far from the peer it holds records: a home's radius, or
	// further where peers are so few that it is among a key's closest K.
	radius   keyspace.Distance
	sessions int
	queue    []queuedSession
	partners recent.Map[identity.Key, partner]

	// alone says that it has caught up only for want of anyone to do so with.
	caughtUp, alone bool
	// veteran says that it may have signed for records, in this life or on this disk.
	// rusty says that it has not finished a round since it read them from there.
	veteran, rusty bool
	// round is the round of catching up that counts, or nil.
	round *round
}

type queuedSession struct {
	with wire.Contact
	done func(repair.Outcome)
}

type partner struct {
	pulled  limit.Debt
	resting time.Time
	barren  bool // the last session was
}

func (p *Peer) ball() keeper.Ball {
	return keeper.Ball{Centre: p.self.Position, Radius: p.repairing.radius}
}

// partners returns the peers that share most keys with us.
func (p *Peer) partners() []wire.Contact {
	partners := make([]wire.Contact, 0, homeSize*3/2)
	for c := range p.table.Outward(p.self.Position) {
		if !p.ball().Has(c.Position) {
			break
		}
		if !p.liars.has(c.Key) {
			partners = append(partners, *c)
		}
	}
	return partners
}

func (p *Peer) checkRecords() {
	switch r := &p.repairing; {
	case !p.standing.reachable:
	case !r.caughtUp:
		p.catchUp()
	default:
		for _, c := range p.draw(p.partners(), 4) {
			if p.reconcileSoon(c) {
				break
			}
		}
		p.checkCopies()
	}
}

// reconcileSoon queues a session, and reports whether c was due one.
func (p *Peer) reconcileSoon(c wire.Contact) bool {
	r := &p.repairing
	account, _ := r.partners.Get(c.Key)
	queued := slices.ContainsFunc(r.queue, func(q queuedSession) bool { return q.with.Key == c.Key })
	sharesKeys := p.self.Position.To(c.Position)/2 <= r.radius
	if queued || !sharesKeys || len(r.queue) >= maxQueued || p.now.Before(account.resting) {
		return false
	}
	r.queue = append(r.queue, queuedSession{c, func(o repair.Outcome) {
		account, known := r.partners.Get(c.Key)
		barren := o.Differed && o.News == 0
		if barren && account.barren {
			account.resting = p.now.Add(p.jitter(rest))
		}
		account.barren = barren
		if known || barren {
			r.partners.Put(c.Key, account)
		}
	}})
	p.startSessions()
	return true
}

func (p *Peer) startSessions() {
	r, most := &p.repairing, maxSessions
	if r.round != nil && r.round.ended >= maxSessions {
		most = wideSessions
	}
	for r.sessions < most && len(r.queue) > 0 {
		next := r.queue[0]
		r.queue, r.sessions = slices.Delete(r.queue, 0, 1), r.sessions+1
		view := keeper.View{Keeper: p.keeper, Ours: p.ball(), Theirs: keeper.Ball{Centre: next.with.Position}, Salt: p.rand.Uint64()}
		s := repair.NewSession(p.now, view, p.rand)
		if !r.caughtUp {
			s.BePatient()
		}
		p.reconcile(next, s)
	}
}

func (p *Peer) reconcile(q queuedSession, s *repair.Session) {
	for request := s.Next(p.now); request != nil; request = s.Next(p.now) {
		clock := p.now
		p.ask(&errand{purpose: wire.ForRepair, insistent: !p.repairing.caughtUp}, q.with, request, func(reply *wire.Packet) {
			compare, comparing := request.(*wire.Compare)
			if compared, ok := bodyOf[*wire.Compared](reply); ok && comparing {
				s.Compared(clock, compare, compared)
			} else if pulled, ok := bodyOf[*wire.Pulled](reply); ok && !comparing {
				last, news := p.holdPulled(pulled, q.with)
				s.Pulled(request.(*wire.Pull), pulled.More, last, news)
			} else {
				s.Failed()
			}
			p.reconcile(q, s)
		})
	}
	if outcome, done := s.Done(); done {
		p.repairing.sessions--
		q.done(outcome)
		p.startSessions()
	}
}

func (p *Peer) holdPulled(pulled *wire.Pulled, from wire.Contact) (last wire.Place, news int) {
	for i := range pulled.Copies {
		c := &pulled.Copies[i]
		last = wire.Place{Point: c.Record.Key().Point(p.network, c.Home), Owner: c.Record.Version().Owner}
		if !p.ball().Has(last.Point) {
			continue
		}
		if _, changed, _ := p.hold(c, last.Point, from.Addr); changed {
			news++
		}
	}
	return last, news
}

// viewFor returns what we share with the sender of a Compare or a Pull.
func (p *Peer) viewFor(q inquiry, scope wire.Scope) (keeper.View, bool) {
	if !p.joining.joined || p.self.Position.To(q.Position)/tooFar > p.ball().Radius {
		q.refuse(wire.TooFar)
		return keeper.View{}, false
	}
	theirs := keeper.Ball{Centre: q.Position, Radius: scope.Radius}
	return keeper.View{Keeper: p.keeper, Ours: p.ball(), Theirs: theirs, Clock: q.Clock, Salt: scope.Salt}, true
}

// serveCompare answers even while we catch up, or a neighbourhood that had
// restarted together would wait on itself for ever.
func (p *Peer) serveCompare(q inquiry, m *wire.Compare) {
	if view, ok := p.viewFor(q, m.Scope); ok {
		parts := min(m.Parts, (q.room-wire.EmptyComparedSize)/wire.PartSize)
		q.reply(&wire.Compared{CaughtUp: p.repairing.caughtUp, Radius: view.Ours.Radius, Parts: view.Split(m.Scope.Span, parts)})
	}
}

func (p *Peer) servePull(q inquiry, m *wire.Pull) {
	view, ok := p.viewFor(q, m.Scope)
	if !ok {
		return
	}
	account, _ := p.repairing.partners.Get(q.Sender)
	if account.pulled.Owed(p.now) >= allowancePeriod || !p.hasWorked(q.From()) {
		q.refuse(wire.Busy)
		return
	}
	pulled, behind := view.Lacking(m.Scope.Span, m.Have, q.room)
	q.reply(pulled)

	size := 0
	for _, c := range pulled.Copies {
		size += len(c.Record.Signed())
	}
	share := max(allowance*p.keeper.Bytes()/max(len(p.partners()), 1), minAllowance)
	account.pulled.Spend(p.now, allowancePeriod*time.Duration(size)/time.Duration(share))
	p.repairing.partners.Put(q.Sender, account)
	if c, known := p.table.Has(q.From()); behind && known && p.repairing.caughtUp {
		p.reconcileSoon(c)
	}
}
