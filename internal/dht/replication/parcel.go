package replication

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A parcel is strays for one member.
type parcel struct {
	to     wire.Contact
	copies []storage.Copy
	// wanted says that the member lacks them.
	wanted bool
	// sample says that it is one copy, which is sent unasked to a member that is unaware.
	sample bool
}

// offerNearby offers the next stray, and those around it, to a member of its home that has not answered for it.
func (c *courier) offerNearby() {
	s, first := c.sweep, c.sweep.strays[0]
	// These are a little fewer than a home, so that a reader with another estimate of the network's size asks them too.
	home := keyspace.Ball{Centre: first.Point, Radius: c.members.Radius(keyspace.K)}
	var present, silent []membership.Entry
	n, reach := 0, home.Radius
	for e := range c.members.Live(&c.members.Zone.Roster, first.Point) {
		d := first.Point.To(e.Position)
		if n >= keyspace.K && d > home.Radius || d/(farthest+1) > c.members.Radius(heldSize) {
			break
		}
		if _, usable := c.members.Contact(e); !usable || e.Position == c.env.Self.Position {
			continue
		}
		open := (first.Handover.Held|first.Handover.Declined)&c.lot(e.Position) == 0
		if !c.table.Silent(e.Position) {
			if n, reach = n+1, max(reach, d); open {
				present = append(present, e)
			}
		} else if open {
			silent = append(silent, e)
		}
	}
	if len(present) == 0 && len(silent) > 0 && s.knocked < knocks {
		present, s.knocked = silent, s.knocked+1
	}
	switch {
	case len(present) > 0:
		// A crowd gets no more than the turns of the part of the home that it stands in.
		to, _ := c.members.Contact(c.table.Spread(home, present)[0])
		c.offer(to, c.take(to.Position, max(home.Radius, first.Point.To(to.Position))))
	case len(silent) > 0:
		s.strays = slices.DeleteFunc(s.strays, func(other storage.Copy) bool {
			return other.Handover == first.Handover && first.Point.To(other.Point) <= home.Radius/keyspace.K
		})
	default:
		s.strays = s.strays[1:]
		c.note(&first, storage.Handover{Declined: math.MaxUint16}) // There is nobody else.
	}
}

// offerAbroad is for a stray in another zone. Its home takes a lookup to find, so all who are needed get it at once.
func (c *courier) offerAbroad() {
	s, point := c.sweep, c.sweep.strays[0].Point
	job, radius := &rpc.Job{Purpose: wire.ForRepair}, c.members.Radius(keyspace.K)
	var l *lookup.Lookup
	s.out += maxParcels
	l = lookup.Finder{Env: c.env, Endpoint: c.ep, Directory: c.table}.Start(job, lookup.Plan{
		Point:    point,
		Question: func(*lookup.Peer, bool) wire.Request { return &wire.Get{Point: point} },
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok {
				p.Outcome, p.Replica = lookup.Routed, answer.Replica
			}
		},
		Done: func(bool) {
			s.out -= maxParcels
			c.pace.Spend(c.env.Now(), courierShare*c.ep.Takes(job.Sent))
			if len(s.strays) > 0 {
				copies := c.take(point, radius/4)
				for _, p := range env.Draw(c.env.Rand, l.Replicas(), 2*handedTo) {
					s.wanted, s.out = append(s.wanted, &parcel{to: p.Contact, copies: slices.Clone(copies)}), s.out+1
				}
			}
			c.env.Reset(&c.timer, 0)
		},
	})
}

// take removes the next stray from the sweep, and as many more as fit of those within a radius of a member who has not answered for them.
func (c *courier) take(member keyspace.Point, radius keyspace.Distance) []storage.Copy {
	s, lot := c.sweep, c.lot(member)
	copies := []storage.Copy{s.strays[0]}
	s.strays = slices.DeleteFunc(s.strays[1:], func(stray storage.Copy) bool {
		fits := len(copies) < wire.MaxOffered && member.To(stray.Point) <= radius && (stray.Handover.Held|stray.Handover.Declined)&lot == 0
		if fits {
			copies = append(copies, stray)
		}
		return fits
	})
	return copies
}

func (c *courier) offer(to wire.Contact, copies []storage.Copy) {
	c.sweep.out++
	c.send(&parcel{to: to, copies: copies})
}

// send sends one datagram of a parcel, and takes the reply.
func (c *courier) send(p *parcel) {
	request, n, size := p.next()
	c.pace.Spend(c.env.Now(), courierShare*c.ep.Takes(size))
	c.ep.Call(&c.job, p.to, request, rpc.ReplyWait, func(reply *wire.Packet) {
		s := c.sweep
		if c.answered(p, n, reply); len(p.copies) > 0 {
			s.wanted = append(s.wanted, p)
		} else {
			s.out--
		}
		c.env.Reset(&c.timer, 0)
	})
}

// next returns a request for the first n copies of p, and about how many bytes it takes.
func (p *parcel) next() (_ wire.Request, n, size int) {
	const headers = 160
	offer := new(wire.Offer)
	switch {
	case p.sample:
		offer.Listed = []wire.Listing{p.copies[0].Listing()}
	case !p.wanted:
		for _, c := range p.copies {
			offer.Listed = append(offer.Listed, c.Listing())
		}
		return offer, len(p.copies), headers + len(p.copies)*wire.ListingSize
	}
	batch := wire.Packer{Room: wire.OfferRoom - len(offer.Listed)*wire.ListingSize}
	for _, c := range p.copies {
		if !batch.Add(wire.Store{Record: c.Record, Home: c.Home}) {
			break
		}
	}
	offer.Copies = batch.Copies
	return offer, len(batch.Copies), headers + wire.OfferRoom - batch.Room
}

// answered takes the reply for the first n copies of p, and leaves in p those that are still to be sent.
func (c *courier) answered(p *parcel, n int, reply *wire.Packet) {
	var offered wire.Offered
	switch body, _ := rpc.BodyOf[wire.Body](reply); body := body.(type) {
	case *wire.Offered:
		offered = *body
	case *wire.Refusal:
		if body.Reason != wire.Full && body.Reason != wire.TooFar && body.Reason != wire.BadRecord {
			p.copies = nil // The next sweep tries again.
			return
		}
	default:
		p.copies = nil
		return
	}
	var wanted []storage.Copy
	missed := 0
	for i, stray := range p.copies[:n] {
		switch lot := c.lot(p.to.Position); {
		case offered.Held>>i&1 == 1:
			c.note(&stray, storage.Handover{Held: lot})
		case offered.Wanted>>i&1 == 1 && !p.wanted:
			wanted = append(wanted, stray)
			if c.stranded(&stray) {
				missed++
			}
		default:
			c.note(&stray, storage.Handover{Declined: lot})
		}
	}
	if c.gives(len(wanted)); missed > much {
		c.herald()
	}
	p.copies, p.wanted = append(wanted, p.copies[n:]...), true
}

// note adds to what is known of a stray, unless it has been replaced meanwhile.
func (c *courier) note(stray *storage.Copy, news storage.Handover) {
	if h := c.server.Handover(stray.Listing()); h != nil {
		was := *h
		h.Held, h.Declined = h.Held|news.Held, h.Declined|news.Declined
		if c.sweep != nil && *h != was {
			c.sweep.progress = true
		}
	}
}
