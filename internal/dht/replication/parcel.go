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

const (
	// A summary counts as so many parcels, for the memory that it takes, and a lookup for the requests that it sends.
	summaryWeight, lookupWeight = 4, 4
	// A stray is offered to so many other members in the same stage, if its offers get no answer.
	secondTries = 3
	// More than fewStrays are summarised, to so many members if they differ. That costs far less than one list.
	fewStrays, summaryTries = 4, 3
	// offerHeaders is about what an Offer takes beside its contents.
	offerHeaders = 160
)

// A form is how a parcel's strays are put to its member.
type form uint8

const (
	summarised form = iota // as fingerprints, at about 1 byte a copy
	listed                 // as versions, at 24
	copied                 // whole, at 110 or more
)

// A parcel is strays for one member.
type parcel struct {
	to     wire.Contact
	strays []stray
	form   form
	// stretches are the strays again, in the runs that a summary has a fingerprint for.
	stretches [][]stray
	// urgentOnly says that only corrections are to be sent.
	urgentOnly bool
}

func (p *parcel) weight() int {
	if p.form == summarised {
		return summaryWeight
	}
	return 1
}

// offerNearby offers the next stray, and those around it, to a member of its home that has not answered for it.
// It reports false if the sweep must first see what comes of its offers to the silent.
func (c *courier) offerNearby() bool {
	s, first := c.sweep, c.sweep.strays[0]
	// These are a little fewer than a home, so that a reader with another estimate of the network's size asks them too.
	home := keyspace.Ball{Centre: first.Point, Radius: c.members.Radius(keyspace.K)}
	present, silent := c.unasked(home, first.Handover)
	if len(silent) > 0 && s.knocked < knocks {
		c.knock(c.table.Spread(home, silent)[0], first.Listing())
	}
	switch {
	case len(present) > 0:
		// A crowd gets no more than the turns of the part of the home that it stands in.
		to, _ := c.members.Contact(c.table.Spread(home, s.unshown(present))[0])
		theirs := keyspace.Ball{Centre: to.Position, Radius: max(home.Radius, first.Point.To(to.Position))}
		p := &parcel{to: to, strays: c.take(theirs, c.lot(to.Position)), form: listed}
		if len(p.strays) > fewStrays && !first.differs() {
			c.summarise(p)
		}
		p.urgentOnly = s.stage == corrections
		s.out += p.weight()
		c.send(p)
	case len(silent) > 0 && s.knocking > 0:
		return false
	case len(silent) > 0:
		s.strays = slices.DeleteFunc(s.strays, func(other stray) bool {
			return other.Handover == first.Handover && first.Point.To(other.Point) <= home.Radius/keyspace.K
		})
	default:
		s.strays = s.strays[1:]
		c.note(&first, storage.Handover{Declined: math.MaxUint16}) // There is nobody else.
	}
	return true
}

// knock lists one stray for a member who has been silent. The sweep goes on with those who are not.
func (c *courier) knock(member membership.Entry, stray wire.Listing) {
	s := c.sweep
	s.knocked, s.knocking = s.knocked+1, s.knocking+1
	to, _ := c.members.Contact(member)
	offer := &wire.Offer{Listed: []wire.Listing{stray}, More: true}
	c.ep.Call(&c.job, to, offer, rpc.ReplyWait, func(reply *wire.Packet) {
		s.knocking--
		if reply != nil {
			s.knocked -= 2 // So all who were beyond a partition are found soon after one is.
		}
		c.env.Reset(&c.timer, 0)
	})
}

// summarise divides a parcel into stretches of copies that follow each other in the store, and puts back what is left.
// If its strays are too scattered for that, it leaves as many as can be listed.
func (c *courier) summarise(p *parcel) {
	var stretches [][]stray
	covered := 0
	for covered < len(p.strays) && len(stretches) < wire.MaxStretches {
		rest, n := p.strays[covered:], 0
		for held := range c.server.Strays(c.nothing(), wire.Span{First: rest[0].Place(), Last: wire.Everything.Last}) {
			if n == min(len(rest), wire.MaxStretched) || held.Place() != rest[n].Place() {
				break
			}
			n++
		}
		n = max(n, 1) // It has expired meanwhile.
		stretches, covered = append(stretches, rest[:n]), covered+n
	}
	if listable := min(len(p.strays), wire.MaxOffered); covered < listable {
		covered = listable
	} else {
		p.form, p.stretches = summarised, stretches
	}
	c.sweep.strays, p.strays = append(c.sweep.strays, p.strays[covered:]...), p.strays[:covered]
}

// unasked returns the members of a stray's home that have not answered for it. Others stand in for the silent.
func (c *courier) unasked(home keyspace.Ball, h storage.Handover) (present, silent []membership.Entry) {
	n := 0
	for e := range c.members.Live(&c.members.Zone.Roster, home.Centre) {
		d := home.Centre.To(e.Position)
		if (n >= keyspace.K && d > home.Radius) || d/(farthest+1) > c.members.Radius(heldSize) {
			break
		}
		if _, usable := c.members.Contact(e); !usable || e.Position == c.env.Self.Position {
			continue
		}
		open, answers := (h.Held|h.Declined)&c.lot(e.Position) == 0, !c.table.Silent(e.Position)
		if answers {
			n++
		}
		if open && answers {
			present = append(present, e)
		} else if open {
			silent = append(silent, e)
		}
	}
	return present, silent
}

// offerAbroad is for strays in another zone. Their home takes a lookup to find, so it serves all that lie around it.
func (c *courier) offerAbroad() {
	s, job := c.sweep, &rpc.Job{Purpose: wire.ForRepair}
	point := s.strays[0].Point
	strays := c.take(keyspace.Ball{Centre: point, Radius: c.members.Radius(2 * heldSize)}, 0)
	var l *lookup.Lookup
	s.out += lookupWeight
	l = lookup.Finder{Env: c.env, Endpoint: c.ep, Directory: c.table}.Start(job, lookup.Plan{
		Point: point,
		Done: func(bool) {
			s.out -= lookupWeight
			c.spend(job.Sent)
			if members := l.Named(); len(members) > 0 {
				c.deal(strays, point, members)
			}
			c.env.Reset(&c.timer, 0)
		},
	})
}

// deal makes parcels of strays for several of the members around a point. One whose home has none of them goes back.
func (c *courier) deal(strays []stray, point keyspace.Point, members []wire.Contact) {
	s, radius, each := c.sweep, c.members.Radius(keyspace.K), findableAt
	if s.stage == spreading {
		each = 2 * handedTo
	}
	dealt := make([]int, len(strays))
	for _, member := range env.Draw(c.env.Rand, members, len(members)) {
		var theirs []stray
		for i, st := range strays {
			if inHome := st.Point == point || member.Position.To(st.Point) <= radius; inHome && dealt[i] < each {
				theirs = append(theirs, st)
				dealt[i]++
			}
		}
		for part := range slices.Chunk(theirs, wire.MaxOffered) {
			p := &parcel{to: member, strays: part, form: listed}
			if len(part) <= 2 && s.stage < spreading {
				p.form = copied // So few cost hardly more than a list of them.
			}
			s.ready, s.out = append(s.ready, p), s.out+1
		}
	}
	for i, st := range strays {
		if dealt[i] == 0 {
			s.strays = append(s.strays, st)
		}
	}
}

// take removes the next stray from the sweep, and others in a ball that a lot has not answered for.
func (c *courier) take(in keyspace.Ball, lot uint16) []stray {
	s := c.sweep
	taken, limit := []stray{s.strays[0]}, chunkSize
	if taken[0].differs() {
		limit = wire.MaxOffered
	}
	s.strays = slices.DeleteFunc(s.strays[1:], func(st stray) bool {
		open := (st.Handover.Held|st.Handover.Declined)&lot == 0
		fits := len(taken) < limit && in.Has(st.Point) && open && st.differs() == taken[0].differs()
		if fits {
			taken = append(taken, st)
		}
		return fits
	})
	slices.SortFunc(taken, func(a, b stray) int { return a.Place().Compare(b.Place()) })
	return taken
}

// spend books bytes against the courier's share of the upload cap.
func (c *courier) spend(bytes int) { c.pace.Spend(c.env.Now(), c.ep.Takes(bytes)*100/courierPercent) }

// send sends one datagram of a parcel, once the records that it needs are in memory.
func (c *courier) send(p *parcel) {
	if p.form != copied {
		c.call(p)
		return
	}
	var points []keyspace.Point
	for _, st := range p.strays {
		points = append(points, st.Point)
	}
	c.server.With(points, func(error) {
		// What has been erased meanwhile is left out. What cannot be read waits for the next sweep.
		p.strays = slices.DeleteFunc(p.strays, func(st stray) bool {
			_, held := c.server.Get(st.Point, st.Place().Owner)
			return !held
		})
		if len(p.strays) > 0 {
			c.call(p)
			return
		}
		c.sweep.out -= p.weight()
		c.env.Reset(&c.timer, 0)
	})
}

// call offers the next strays of a parcel, and takes the reply.
func (c *courier) call(p *parcel) {
	s, weight := c.sweep, p.weight()
	offer, n, size := c.pack(p)
	offer.More = s.stage < spreading || len(s.chunks) > 0
	c.spend(offerHeaders + size)
	c.ep.Call(&c.job, p.to, offer, c.wait(p.to), func(reply *wire.Packet) {
		offered, ok := rpc.BodyOf[*wire.Offered](reply)
		switch {
		case !ok:
			c.unanswered(p, reply)
		case p.form == summarised:
			c.matched(p, offered)
		default:
			c.answered(p, n, offered)
		}
		if len(p.strays) > 0 {
			s.ready = append(s.ready, p)
		} else {
			s.out -= weight
		}
		c.env.Reset(&c.timer, 0)
	})
}

// pack returns an offer of the first n strays of p, and the bytes that they take.
func (c *courier) pack(p *parcel) (offer *wire.Offer, n, size int) {
	offer = new(wire.Offer)
	switch p.form {
	case summarised:
		offer.Salt = c.env.Rand.Uint64()
		everywhere := keyspace.Ball{Radius: keyspace.Everywhere}
		view := storage.View{Store: c.server.Store, Ours: everywhere, Clock: c.env.Now(), Salt: offer.Salt}
		for _, part := range p.stretches {
			span := wire.Span{First: part[0].Place(), Last: part[len(part)-1].Place()}
			offer.Stretches = append(offer.Stretches, wire.Stretch{Span: span, Sum: view.Stretch(span)})
		}
		return offer, len(p.strays), len(offer.Stretches) * wire.StretchSize
	case listed:
		for _, st := range p.strays {
			offer.Listed = append(offer.Listed, st.Listing())
		}
		return offer, len(p.strays), len(p.strays) * wire.ListingSize
	default:
		batch := wire.Packer{Room: wire.OfferRoom}
		for _, st := range p.strays {
			held, _ := c.server.Get(st.Point, st.Place().Owner)
			if !batch.Add(wire.Store{Record: held.Record, Home: held.Home}) {
				break
			}
		}
		offer.Copies = batch.Copies
		return offer, len(batch.Copies), wire.OfferRoom - batch.Room
	}
}

// unanswered empties a parcel whose member has refused it or is silent.
func (c *courier) unanswered(p *parcel, reply *wire.Packet) {
	refusal, refused := rpc.BodyOf[*wire.Refusal](reply)
	declined := refused && slices.Contains([]wire.Reason{wire.Full, wire.TooFar, wire.BadRecord}, refusal.Reason)
	for _, st := range p.strays {
		urgent := st.Handover.Held == 0 && c.members.Knows(st.Point) // The others can wait for the next sweep.
		if declined {
			st.Handover.Declined |= c.lot(p.to.Position)
			c.note(&st, storage.Handover{Declined: c.lot(p.to.Position)})
		}
		if urgent && st.lost < secondTries {
			st.lost++
			c.sweep.strays = append(c.sweep.strays, st)
		}
	}
	p.strays = nil
}

// matched takes the reply to a summary, and empties the parcel. What differs goes to another member.
// But a member that is pulling will soon have it anyway, so there it is worth that only if nobody is known to have
// it, or if it is little and the uplink has room.
func (c *courier) matched(p *parcel, offered *wire.Offered) {
	cheap := len(p.strays) <= wire.MaxOffered && c.pace.Owed(c.env.Now()) == 0
	for i, stretch := range p.stretches {
		for _, st := range stretch {
			switch {
			case offered.Held>>i&1 == 1:
				c.note(&st, storage.Handover{Held: c.lot(p.to.Position)})
			case st.Handover.Held == 0 || !offered.Pulling || cheap:
				st.differed++
				c.sweep.strays = append(c.sweep.strays, st)
			default:
				c.sweep.early = true
			}
		}
	}
	p.strays = nil
}

// answered takes the reply for the first n strays of p, and leaves in p those that are still to be sent.
func (c *courier) answered(p *parcel, n int, offered *wire.Offered) {
	var wanted []stray
	lot, shown := c.lot(p.to.Position), c.sweep.shown
	proved := shown[p.to.Position]
	shown[p.to.Position] = true
	for i, st := range p.strays[:n] {
		urgent := offered.Outdated>>i&1 == 1 || st.Withdrawn()
		switch {
		case offered.Held>>i&1 == 1:
			c.note(&st, storage.Handover{Held: lot})
		case offered.Wanted>>i&1 == 0 || p.form == copied:
			c.note(&st, storage.Handover{Declined: lot})
		case !p.urgentOnly || urgent || !proved:
			// Each member gets one copy at least, as proof that the holder has what it lists.
			wanted, proved = append(wanted, st), true
		}
	}
	p.strays, p.form = append(wanted, p.strays[n:]...), copied
}

// note adds to what is known of a stray, unless it has been replaced meanwhile.
func (c *courier) note(st *stray, news storage.Handover) {
	if h := c.server.Handover(st.Listing()); h != nil {
		was := *h
		h.Held, h.Declined = h.Held|news.Held, h.Declined|news.Declined
		c.sweep.progress = c.sweep.progress || *h != was
	}
}
