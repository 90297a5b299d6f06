package replication

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A stray is handed over once so many members of its home have acknowledged it. A liar acknowledges for nothing, so it takes as many as a publish.
	handedTo = record.Quorum
	// Handing over takes at most one part in courierShare of the upload cap, and has maxParcels on the way at once.
	courierShare, maxParcels = 2, 32
	// A sweep makes so many offers to members who are silent. They may be the way to the other side of a partition that has ended.
	knocks = 2
	// Once in recheckGap the strays are offered again to those who declined them, and to one lot of those who did not.
	recheckGap = 10 * time.Minute
	// A peer that has been no member for retiredAfter hands over all that it holds.
	retiredAfter = 30 * time.Second
)

// A courier hands strays to their homes. Those are all the copies beyond the peer's radius, which no neighbour
// would pull. When the network grows, or a partition ends, they may be most of the store and the only copies there are.
//
// It sweeps through the store, and offers each stray to one more member each time, a datagram full at once. So every copy is
// soon with somebody whom readers ask. An offer lists versions, and only those that the member lacks are sent. Each holder
// begins at a place of its own, so holders of the same copies share the work.
type courier struct {
	*Repairer
	// salt deals the members into the lots of a storage.Handover, so that none can choose whom it shares one with.
	salt  uint64
	sweep *sweep
	// listed is when the peer was last a member, or else when it started. rechecked is when the last recheck was, of so many.
	listed, rechecked time.Time
	rechecks          int
	// pace is run up by what is sent.
	pace  timer.Bucket
	timer timer.Timer
}

type sweep struct {
	// ahead is the places that have yet to be looked at, and strays were found before those and have yet to be offered.
	ahead  []wire.Span
	strays []storage.Copy
	// wanted are the parcels whose members have asked for their copies.
	wanted []*parcel
	// out counts the parcels on the way, and a lookup as all of them.
	out, knocked int
	// progress says that some member has answered for some stray.
	progress bool
}

// A parcel is strays for one member.
type parcel struct {
	to     wire.Contact
	copies []storage.Copy
	// wanted says that the member lacks them. plain says that it may be of a release that knows no Offer, and gets a Store for each.
	wanted, plain bool
}

func newCourier(r *Repairer) *courier {
	c := &courier{Repairer: r, salt: r.env.Rand.Uint64(), listed: r.env.Now(), rechecked: r.env.Now()}
	c.timer.Fire = c.advance
	return c
}

func (c *courier) tick() {
	if c.radius > 0 {
		c.listed = c.env.Now()
	}
	if c.env.Since(c.rechecked) >= recheckGap {
		c.rechecked, c.rechecks = c.env.Now(), c.rechecks+1
		for stray := range c.server.Strays(c.Ball(), wire.Everything) {
			stray.Handover = storage.Handover{Held: stray.Handover.Held &^ (1 << (c.rechecks % 16))}
		}
	}
	c.begin()
}

// called takes a member that is catching up on the keys within a radius, and reports whether any of those have yet to be handed over.
func (c *courier) called(by identity.ID, radius keyspace.Distance) (owing bool) {
	// It may have lost its disk, and what it acknowledged with it. A liar can say so only now and then.
	account, _ := c.accounts.Get(by.Key)
	var lost uint16
	if c.env.Since(account.called) >= rest {
		lost = c.lot(by.Position)
	}
	if !c.ready() {
		return false
	}
	theirs := keyspace.Ball{Centre: by.Position, Radius: min(radius, c.members.Radius(farthest*heldSize))}
	hull := wire.Span{First: wire.Place{Point: theirs.Hull().First}, Last: wire.Place{Point: theirs.Hull().Last, Owner: math.MaxUint64}}
	for stray := range c.server.Strays(c.Ball(), hull) {
		if theirs.Has(stray.Point) {
			stray.Handover.Held &^= lost
			if owing = owing || c.due(stray); owing && lost == 0 {
				break
			}
		}
	}
	if owing && lost != 0 {
		account.called = c.env.Now()
		c.accounts.Put(by.Key, account)
		c.begin()
	}
	return owing
}

// ready reports whether the peer knows which of its copies are strays, and where they belong.
func (c *courier) ready() bool {
	return c.members.Knows(c.env.Self.Position) && (c.radius > 0 || c.env.Since(c.listed) >= retiredAfter)
}

func (c *courier) lot(member keyspace.Point) uint16 {
	return 1 << (keyspace.Mix(uint64(member)^c.salt) % 16)
}

// due reports whether a stray has yet to be handed over, and anyone is left to offer it to.
func (c *courier) due(stray *storage.Copy) bool {
	h := stray.Handover
	return bits.OnesCount16(h.Held) < handedTo && h.Held|h.Declined != math.MaxUint16 && stray.Record.Keep().After(c.env.Now())
}

func (c *courier) begin() {
	if c.sweep != nil || !c.ready() {
		return
	}
	var first wire.Place
	n := 0
	for stray := range c.server.Strays(c.Ball(), wire.Everything) {
		if c.due(stray) {
			if n++; c.env.Rand.IntN(n) == 0 {
				first = stray.Place()
			}
		}
	}
	if n == 0 {
		return
	}
	c.sweep = &sweep{ahead: []wire.Span{{Last: first}}}
	if rest, ok := wire.Everything.After(first); ok {
		c.sweep.ahead = []wire.Span{rest, {Last: first}}
	}
	c.env.Reset(&c.timer, 0)
}

// advance sends the next parcel if there is room, and ends the sweep once there is none.
func (c *courier) advance() {
	s := c.sweep
	if s == nil || s.out >= maxParcels && len(s.wanted) == 0 {
		return
	}
	if wait := c.pace.Owed(c.env.Now()); wait > 0 {
		c.env.Reset(&c.timer, wait)
		return
	}
	switch c.gather(); {
	case len(s.wanted) > 0:
		c.send(s.wanted[0])
		s.wanted = slices.Delete(s.wanted, 0, 1)
	case len(s.strays) > 0 && c.members.Knows(s.strays[0].Point):
		c.offerNearby()
	case len(s.strays) > 0:
		c.offerAbroad()
	case s.out > 0:
		return
	default:
		// If nobody has answered, the next sweep waits for a tick.
		if c.sweep = nil; s.progress {
			c.begin()
		}
		return
	}
	c.env.Reset(&c.timer, time.Millisecond)
}

// gather finds enough strays to fill a parcel from.
func (c *courier) gather() {
	s := c.sweep
	if !c.ready() {
		s.ahead, s.strays = nil, nil
	}
	for len(s.ahead) > 0 && len(s.strays) < 2*wire.MaxOffered {
		span, more := s.ahead[0], false
		for stray := range c.server.Strays(c.Ball(), span) {
			if !c.due(stray) {
				continue
			}
			if s.strays = append(s.strays, *stray); len(s.strays) == 2*wire.MaxOffered {
				s.ahead[0], more = span.After(stray.Place())
				break
			}
		}
		if !more {
			s.ahead = s.ahead[1:]
		}
	}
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
	const headers, listing = 160, 22
	if p.plain {
		return &wire.Store{Record: p.copies[0].Record, Home: p.copies[0].Home}, 1, 2*headers + wire.RecordSize(p.copies[0].Record)
	}
	offer := new(wire.Offer)
	for _, c := range p.copies {
		switch more := 2 + wire.RecordSize(c.Record); {
		case !p.wanted:
			offer.Listed, size = append(offer.Listed, c.Listing()), size+listing
		case size+more > wire.OfferRoom:
			return offer, n, headers + size
		default:
			offer.Copies, size = append(offer.Copies, wire.Store{Record: c.Record, Home: c.Home}), size+more
		}
		n++
	}
	return offer, n, headers + size
}

// answered takes the reply for the first n copies of p, and leaves in p those that are still to be sent.
func (c *courier) answered(p *parcel, n int, reply *wire.Packet) {
	var offered wire.Offered
	switch body, _ := rpc.BodyOf[wire.Body](reply); body := body.(type) {
	case *wire.Offered:
		offered = *body
	case *wire.Stored:
		offered.Held = 1
	case *wire.Refusal:
		if body.Reason != wire.Full && body.Reason != wire.TooFar && body.Reason != wire.BadRecord {
			p.copies = nil // The next sweep tries again.
			return
		}
	default:
		if p.plain = !p.plain && !p.wanted; !p.plain {
			p.copies = nil
		}
		return
	}
	var wanted []storage.Copy
	for i, stray := range p.copies[:n] {
		switch lot := c.lot(p.to.Position); {
		case offered.Held>>i&1 == 1:
			c.note(&stray, storage.Handover{Held: lot})
		case offered.Wanted>>i&1 == 1 && !p.wanted && !p.plain:
			wanted = append(wanted, stray)
		default:
			c.note(&stray, storage.Handover{Declined: lot})
		}
	}
	p.copies, p.wanted = append(wanted, p.copies[n:]...), true
}

// note adds to what is known of a stray, unless it has been replaced meanwhile.
func (c *courier) note(stray *storage.Copy, news storage.Handover) {
	if h := c.server.Handover(stray.Listing()); h != nil {
		was := *h
		h.Held, h.Declined = h.Held|news.Held, h.Declined|news.Declined
		c.sweep.progress = c.sweep.progress || *h != was
	}
}
