package peer

import (
	"errors"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/offer"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// An offering drives an offer over the network.
type offering struct {
	offer.Offer
	*publishing
	home record.Home
	// timer ends a round of requests, and out counts those of all rounds that may
	// yet be answered.
	timer timer.Timer
	out   int
	// readback counts as done where readers do not rely on this home alone.
	readback readback
	// done is nil once it has been called.
	done func(offer.Outcome)
}

var errLostCount = errors.New("holders have a version that this node has forgotten signing")

// canvassers is how many peers are asked who else stands near a pack.
const canvassers = 24

// canvass finds out more of the closest peers if some of them are packed. A walk
// hears little of a pack, or of the honest peers in it, and would take signers
// who stand beyond them for the closest.
func (p *Peer) canvass(pub *publishing, at location, done func(location)) {
	var askees []wire.Contact
	packed := false
	for _, c := range at.Closest() {
		d := at.point.To(c.Contact.Position)
		if c.Crowd >= wire.Packed && d < p.survey.radius {
			packed = true
		}
		if c.Outcome.Answered() && d/lookup.Ring < p.survey.radius {
			askees = append(askees, c.Contact)
		}
	}
	askees = p.sample(askees, canvassers)
	if !packed || len(askees) == 0 {
		done(at)
		return
	}
	end, out := &timer.Timer{Fire: func() { done(at) }}, len(askees)
	p.timers.Set(end, p.now.Add(lookup.LongWait(link.Patience)))
	for i, c := range askees {
		near := at.point ^ keyspace.Point(p.survey.radius/2/keyspace.Distance(len(askees))*keyspace.Distance(i))
		p.ask(&pub.call.errand, c, &wire.Find{Point: near, Want: keyspace.K}, func(reply *wire.Packet) {
			if found, ok := bodyOf[*wire.Found](reply); ok {
				for _, l := range found.Leads[:min(len(found.Leads), keyspace.K)] {
					if l.Key != p.self.Key && p.rules.Allows(l.Addr) {
						at.canvassed = append(at.canvassed, l)
					}
				}
			}
			out--
			if out == 0 && end.Running() {
				p.timers.Set(end, p.now)
			}
		})
	}
}

// offer collects receipts for pub's record. The requests stand after done has been called.
func (p *Peer) offer(pub *publishing, at location, done func(offer.Outcome)) {
	o := &offering{Offer: offer.New(p.homeAt(at)), publishing: pub, home: at.home, done: done}
	o.readback.done = at.home > 0 || at.Cramped() && p.hasLadder()
	o.timer.Fire = func() {
		if o.EndRound() {
			p.offerRound(o)
		}
		p.count(o)
	}
	for _, c := range slices.Concat(p.outage.Lost(), p.outage.Dropped()) {
		p.owe(o.own, c)
	}
	p.offerRound(o)
}

// owe keeps o's record for a peer that is away, if it belongs there.
func (p *Peer) owe(o *own, c wire.Contact) {
	if o.point.To(c.Position) < p.repairing.radius && !p.liars.has(c.Key) {
		p.arrears.Owe(o.Key, c.Position)
	}
}

// payArrears gives a peer that has answered the records that it missed.
func (p *Peer) payArrears(c wire.Contact) {
	for _, key := range p.arrears.Collect(c.Position) {
		o, _ := p.Owns(key)
		p.whenSynced(p.disk.written, func(err error) {
			if err != nil || o.Record.IsZero() {
				return
			}
			p.ask(&errand{purpose: wire.ForRepair}, c, &wire.Store{Record: o.Record}, func(reply *wire.Packet) {
				if reply == nil && p.company.bereft(p.now) {
					p.arrears.Owe(key, c.Position) // It may be the only one.
				}
			})
		})
	}
}

func (p *Peer) homeAt(at location) offer.Home {
	// A crowd hides nobody from a peer that knows everyone, and there a gap is only a gap.
	hides := p.table.Neighbourhood() > 0
	home := offer.Home{
		Point: at.point, Radius: p.survey.radius, Size: p.survey.size,
		Walked: at.Closest(), Cramped: hides && at.Cramped(), Alarmed: hides && at.Alarmed(),
		Canvassed: at.canvassed, Contacts: p.table.All(),
		Credible: func(id identity.ID) bool { return !p.liars.has(id.Key) && p.hasWorked(id) },
		Knows: func(id identity.ID) bool {
			_, known := p.table.Has(id)
			return known
		},
	}
	if p.standing.reachable && p.self.Position.To(at.point)/tooFar <= p.ball().Radius {
		home.Self = &p.self
	}
	return home
}

func (p *Peer) offerRound(o *offering) {
	if o.call.over {
		return
	}
	for _, h := range o.NextRound() {
		o.out++
		p.timers.Set(&o.timer, p.now.Add(lookup.LongWait(link.Patience)))
		p.ask(&o.call.errand, h.Contact, &wire.Store{Record: o.record, Home: o.home}, func(reply *wire.Packet) {
			o.out--
			if _, known := p.table.Has(h.ID); known && reply == nil && !h.Decided() {
				p.owe(o.own, h.Contact)
			}
			if o.done != nil && !o.call.over {
				p.collect(o, h, reply)
				p.count(o)
			}
		})
	}
}

func (p *Peer) collect(o *offering, h *offer.Holder, reply *wire.Packet) {
	if reply == nil || h.Decided() {
		return
	}
	if reply.From() != h.ID {
		h.Lied()
		return
	}
	stored, ok := reply.Body.(*wire.Stored)
	if !ok {
		h.Declined()
		return
	}
	p.counters.SignatureChecks++
	switch receipt := (record.Receipt{Peer: h.Key, Signature: stored.Receipt}); {
	case !receipt.Covers(o.record, p.network, p.keys.Verify):
		h.Lied()
	case !stored.Newer.IsZero() && !p.recall(o.own, stored.Newer):
		h.Lied()
	default:
		h.Signed(receipt)
		if h.Key != p.self.Key {
			o.readback.unasked = append(o.readback.unasked, h.Contact)
			p.readBack(o)
		}
	}
}

// count ends the offering if the record is saved, or cannot be any more.
func (p *Peer) count(o *offering) {
	switch {
	case o.done == nil || o.call.over:
		return
	case o.own.newest != o.own.record:
		o.Err = errLostCount
	case !o.Settle(o.timer.Running() || o.out > 0):
		return
	case o.Err != nil || o.readback.done:
	case o.out+o.readback.out > 0:
		return
	default:
		o.Err = errWithheld
	}
	p.timers.Stop(&o.timer)
	done := o.done
	o.done = nil
	done(o.Outcome)
}
