package peer

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/wire"
)

// A search drives a walk over the network.
type search struct {
	call *call
	walk *lookup.Walk
	// question returns what to ask the next peer.
	question func() wire.Request
	// heard takes a reply, and returns what it makes of the peer.
	heard func(c *lookup.Candidate, asked wire.Request, reply wire.Body) verdict
	// ended is called once, when the walk is settled or stuck.
	ended func()

	timer timer
	over  bool
	stuck int // how many of its walks were
}

// A verdict is what lookup.Walk.Heard takes.
type verdict struct {
	outcome lookup.Outcome
	home    bool
	leads   []wire.Lead
}

// start begins a walk, and fills in what every plan has in common.
func (p *Peer) start(s *search, plan lookup.Plan) {
	plan.Self, plan.Patience = p.self.Key, p.link.patience()
	if plan.Roots == nil {
		plan.Roots = func(n int) []wire.Lead { return p.roots(plan.Target, n) }
	}
	if p.joining.joined {
		plan.Size, plan.Radius = p.survey.size, p.survey.radius
	}
	s.walk, s.over = lookup.NewWalk(plan), false
	s.timer.fire = func() { p.advance(s) }
	p.advance(s)
}

const (
	// doubt is the chance of hearing only liars that a lookup or a publish leaves,
	// by the walk's own reckoning. journal/settling.md has how that compares with
	// what happens.
	doubt = 1e-5
	// quorum is how many holders must answer for a walk to end early. Sybils alone
	// seldom are so many in one home.
	quorum = 10
)

// seek walks to the home at point, as a lookup and a publish do.
func (p *Peer) seek(s *search, point keyspace.Point) {
	p.whenJoined(s.call, func() {
		plan := lookup.Plan{Target: point, Doubt: doubt, Wary: p.young(), Closest: keyspace.K * 3 / 4, Near: p.survey.radius}
		plan.Quorum = min(quorum, max(int(p.survey.size)*2/3, 1))
		if s.call.purpose == wire.ForRepair {
			// Every other holder of the copy checks on it too.
			plan.Doubt, plan.Quorum = 0.1, min(plan.Quorum, 3)
		}
		plan.Usual, plan.Resigned, plan.Holds = plan.Quorum, s.stuck > 1, len(p.keeper.At(point)) > 0
		p.start(s, plan)
	})
}

// want returns how many leads to ask for.
func (s *search) want() int {
	if s.walk != nil && s.walk.Thorough() {
		return keyspace.K
	}
	return 8
}

func (p *Peer) advance(s *search) {
	if s.over || s.call.over {
		return
	}
	walk := s.walk
	for c := walk.Next(p.now); c != nil; c = walk.Next(p.now) {
		if !p.hasWorked(c.Contact.ID) {
			walk.Heard(p.now, c, lookup.Impostor, false, nil)
			continue
		}
		question := s.question()
		p.ask(&s.call.errand, c.Contact, question, func(reply *wire.Packet) {
			if !s.call.over {
				v := p.interpret(s, c, question, reply)
				walk.Heard(p.now, c, v.outcome, v.home, v.leads)
				p.advance(s)
			}
		})
	}
	if p.timers.set(&s.timer, walk.Deadline()); walk.State() != lookup.Walking {
		if s.over = true; walk.State() == lookup.Stuck {
			s.stuck++
			p.link.suspectLoss(p.now)
		}
		s.ended()
	}
}

func (p *Peer) interpret(s *search, c *lookup.Candidate, asked wire.Request, reply *wire.Packet) verdict {
	_, refused := bodyOf[*wire.Refusal](reply)
	switch {
	case reply == nil:
		return verdict{outcome: lookup.Silent}
	case reply.From() != c.Contact.ID:
		return verdict{outcome: lookup.Impostor}
	case refused || !reply.Serving:
		return verdict{outcome: lookup.Refused}
	}
	v := s.heard(c, asked, reply.Body)
	v.leads = slices.DeleteFunc(v.leads, func(l wire.Lead) bool { return !p.rules.Allows(l.Addr) })
	return v
}

// explore walks for the sake of the peers that it meets, asking each for want leads.
func (p *Peer) explore(plan lookup.Plan, want int, done func(*lookup.Walk)) {
	plan.Wary = true
	s, find := new(search), &wire.Find{Point: plan.Target, Want: want}
	*s = search{
		call:     p.newCall(wire.ForTable, LookupTime, func(Result) { done(s.walk) }),
		question: func() wire.Request { return find },
		heard: func(_ *lookup.Candidate, _ wire.Request, reply wire.Body) verdict {
			if found, ok := reply.(*wire.Found); ok {
				return verdict{lookup.Routed, found.Home, found.Leads[:min(len(found.Leads), want)]}
			}
			return verdict{outcome: lookup.Lied}
		},
		ended: func() { p.end(s.call, Result{}) },
	}
	p.start(s, plan)
}
