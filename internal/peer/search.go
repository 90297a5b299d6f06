package peer

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/wire"
)

// paths is how many disjoint paths a lookup or a publish takes.
const paths = 8

// A search drives a walk over the network.
type search struct {
	call *call
	walk *lookup.Walk
	// question returns what to ask the next peer.
	question func() wire.Request
	// heard takes a reply, and returns what it makes of the peer and whom that named.
	heard func(c *lookup.Candidate, asked wire.Request, reply wire.Body) (lookup.Outcome, []wire.Contact)
	// settled is called once, when the walk is over.
	settled func()

	timer timer
	over  bool
}

// search walks towards target, as soon as there is anyone to ask.
func (p *Peer) search(s *search, target keyspace.Point, paths int) {
	p.whenJoined(s.call, func() {
		s.walk = lookup.NewWalk(target, p.self.Key, p.table.Closest(target, keyspace.K), paths)
		s.timer.fire = func() { p.advance(s) }
		p.advance(s)
	})
}

func (p *Peer) advance(s *search) {
	if s.over || s.call.over {
		return
	}
	for c := s.walk.Next(p.now); c != nil; c = s.walk.Next(p.now) {
		if !p.hasWorked(c.Contact.ID) {
			s.walk.Heard(p.now, c, lookup.Impostor, nil)
			continue
		}
		question := s.question()
		p.ask(&s.call.errand, c.Contact, question, func(reply *wire.Packet) {
			if !s.call.over {
				outcome, named := p.interpret(s, c, question, reply)
				s.walk.Heard(p.now, c, outcome, named)
				p.advance(s)
			}
		})
	}
	deadline := s.walk.Deadline()
	if p.timers.set(&s.timer, deadline); deadline.IsZero() {
		s.over = true
		s.settled()
	}
}

func (p *Peer) interpret(s *search, c *lookup.Candidate, asked wire.Request, reply *wire.Packet) (lookup.Outcome, []wire.Contact) {
	if reply == nil {
		return lookup.Silent, nil
	}
	if reply.From() != c.Contact.ID {
		return lookup.Impostor, nil
	}
	if _, refused := reply.Body.(*wire.Refusal); refused {
		return lookup.Refused, nil
	}
	outcome, named := s.heard(c, asked, reply.Body)
	return outcome, slices.DeleteFunc(named, func(c wire.Contact) bool { return !p.rules.Allows(c.Addr) })
}

// explore walks towards point for the sake of the peers met on the way.
func (p *Peer) explore(point keyspace.Point, paths int, done func()) {
	c := p.newCall(wire.ForTable, LookupTime, func(Result) { done() })
	p.search(&search{
		call:     c,
		question: func() wire.Request { return &wire.Find{Point: point, Want: keyspace.K} },
		heard: func(_ *lookup.Candidate, _ wire.Request, reply wire.Body) (lookup.Outcome, []wire.Contact) {
			if found, ok := reply.(*wire.Found); ok {
				return lookup.Routed, found.Contacts
			}
			return lookup.Lied, nil
		},
		settled: func() { p.end(c, Result{}) },
	}, point, paths)
}
