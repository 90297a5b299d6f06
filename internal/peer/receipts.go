package peer

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxPassed is how many peers may be closer than the last of the signers
	// without having signed. With up to 12 they are among the closest K; the
	// difference is for peers that the publisher never heard of, or gave up on.
	maxPassed = 5
	// maxHolders bounds the peers that a record is offered to at once, and maxNamed
	// those that an offer keeps track of. Liars make up most of so many.
	maxHolders, maxNamed = 64, 256
	// maxOffers is how often a silent peer is offered a record, at the most.
	maxOffers = 8
)

// An offer is one try at getting a record signed for.
type offer struct {
	*publishing
	at      location
	size    float64  // of the network
	holders []holder // the closest first
	// timer ends a round of requests, and out counts those of all rounds that may
	// yet be answered.
	timer       timer
	rounds, out int
	done        func(*offer)

	// The outcome: the closest receipts, or why they are not enough.
	receipts []record.Receipt
	failure  error
	// deserted says that they would not be, were the silent only slow.
	deserted bool
	// packed says that those signers stand too close together to be honest, and
	// huddled that too few have signed apart from them.
	packed, huddled bool
}

var errLostCount = errors.New("holders have a version that this node has forgotten signing")

type holder struct {
	wire.Contact
	// met says that it answered the walk, answered that it has answered the offer,
	// and liar that it forged that answer.
	met, answered, liar bool
	untried             bool // by the walk
	// known says that it is in our table, vouched that several peers named it, and
	// crowded that one said it stands in a pack.
	known, vouched, crowded bool
	// asked says that it was in this round, and missed counts the rounds that it
	// has let pass.
	asked   bool
	missed  int
	receipt *record.Receipt
}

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
		if packed = packed || c.Crowd >= wire.Packed && d < p.survey.radius; c.Outcome.Answered() && d/lookup.Ring < p.survey.radius {
			askees = append(askees, c.Contact)
		}
	}
	if askees = p.sample(askees, canvassers); !packed || len(askees) == 0 {
		done(at)
		return
	}
	end, out := &timer{fire: func() { done(at) }}, len(askees)
	p.timers.set(end, p.now.Add(lookup.LongWait(p.link.patience())))
	for i, c := range askees {
		near := at.point ^ keyspace.Point(p.survey.radius/2/keyspace.Distance(len(askees))*keyspace.Distance(i))
		p.ask(&pub.call.errand, c, &wire.Find{Point: near, Want: keyspace.K}, func(reply *wire.Packet) {
			if found, ok := bodyOf[*wire.Found](reply); ok {
				at.canvassed = append(at.canvassed, found.Leads[:min(len(found.Leads), keyspace.K)]...)
			}
			if out--; out == 0 && end.running() {
				p.timers.set(end, p.now)
			}
		})
	}
}

// offer offers the record to the whole home, and to the closest K if those are
// more. The offers stand after done has been called.
func (p *Peer) offer(pub *publishing, at location, done func(*offer)) {
	o := &offer{publishing: pub, at: at, size: p.survey.size, holders: p.holdersAt(at), done: done}
	o.timer.fire = func() {
		for i := range o.holders {
			if h := &o.holders[i]; h.asked && !h.answered {
				h.asked, h.missed = false, h.missed+1
			}
		}
		if !o.enough(maxPassed) || o.huddled && o.rounds == 1 {
			p.offerRound(o)
		}
		p.count(o)
	}
	p.offerRound(o)
}

// offerRound asks those who have not answered, and still might.
func (p *Peer) offerRound(o *offer) {
	if o.rounds++; o.rounds > maxOffers || o.call.over {
		return
	}
	loss, hearsay := o.loss(), 0
	for i := range o.holders {
		h := &o.holders[i]
		if h.answered || h.reachable(loss) < 0.05 || !h.met && hearsay == maxHolders {
			continue
		}
		if h.asked, o.out = true, o.out+1; !h.met {
			hearsay++
		}
		p.timers.set(&o.timer, p.now.Add(lookup.LongWait(p.link.patience())))
		p.ask(&o.call.errand, h.Contact, &wire.Store{Record: o.record, Home: o.at.home}, func(reply *wire.Packet) {
			if o.out--; o.done != nil && !o.call.over {
				p.collect(o, h, reply)
				p.count(o)
			}
		})
	}
}

// holdersAt returns the peers that may be the closest, with nobody left out who
// lies nearer than the last of them.
func (p *Peer) holdersAt(at location) (holders []holder) {
	var near []holder
	met := map[identity.Key]bool{}
	for _, c := range at.Closest() {
		h := holder{Contact: c.Contact, untried: c.Outcome == lookup.Unasked, met: c.Outcome.Answered() || c.Outcome == lookup.Refused}
		h.vouched, h.crowded = c.Namers[0] != c.Namers[1], c.Crowd >= wire.Packed
		near, met[h.Key] = append(near, h), met[h.Key] || h.met
	}
	for _, l := range at.canvassed {
		if _, named := met[l.Key]; !named && l.Key != p.self.Key && p.rules.Allows(l.Addr) {
			near, met[l.Key] = append(near, holder{Contact: l.Contact, crowded: l.Crowd >= wire.Packed}), false
		}
	}
	// A walk leaves out those of our contacts that have just been silent.
	for c := range p.table.All() {
		if _, named := met[c.Key]; !named && at.point.To(c.Position) < p.survey.radius {
			near = append(near, holder{Contact: c})
		}
	}
	if p.standing.reachable && p.self.Position.To(at.point)/tooFar <= p.ball().Radius {
		near = append(near, holder{Contact: wire.Contact{ID: p.self}, met: true})
	}
	slices.SortStableFunc(near, func(a, b holder) int { return at.point.Compare(a.Position, b.Position) })

	sure, likely, packs := 0, 0, huddles{spacing: keyspace.Radius(1, p.survey.size), most: 2 * wire.Packed}
	for _, h := range near {
		if len(holders) == maxNamed || sure >= keyspace.K/2 && likely >= keyspace.K && at.point.To(h.Position) >= p.survey.radius {
			break
		}
		// A pack must not take up the places of the honest peers around it.
		if packs.add(h.Position, 1) == 0 && len(holders) >= 2*keyspace.K {
			continue
		}
		_, h.known = p.table.Has(h.ID)
		// A peer that has answered at one address is not at the others.
		if h.met || !met[h.Key] && p.hasWorked(h.ID) {
			holders = append(holders, h)
		}
		if h.met {
			sure++
		}
		if h.met || h.untried {
			likely++
		}
	}
	return holders
}

func (p *Peer) collect(o *offer, h *holder, reply *wire.Packet) {
	if reply == nil || h.receipt != nil || h.liar {
		return
	}
	h.answered, h.liar = true, reply.From() != h.ID
	stored, ok := reply.Body.(*wire.Stored)
	if !ok || h.liar {
		return
	}
	p.counters.SignatureChecks++
	receipt := record.Receipt{Peer: h.Key, Signature: stored.Receipt}
	h.liar = !receipt.Covers(o.record, p.network, p.keys.Verify) || !stored.Newer.IsZero() && !p.recall(o.own, stored.Newer)
	if !h.liar {
		h.receipt = &receipt
	}
}

// count ends the offer if the record is saved, or cannot be any more.
func (p *Peer) count(o *offer) {
	if o.done == nil || o.call.over {
		return
	}
	alive := 0
	for _, h := range o.holders {
		if h.met || h.answered {
			alive++
		}
	}
	over := !o.timer.running() && o.out == 0 || !slices.ContainsFunc(o.holders, func(h holder) bool { return !h.answered })
	switch {
	case o.own.newest != o.own.record:
		o.failure = errLostCount
	case o.enough(maxPassed) && (!o.huddled || o.rounds > 1 || o.at.Cramped()):
	case !over:
		return
	case o.enough(maxPassed + 4): // With nothing left to wait for, half of the margin may be spent.
	case alive < record.Quorum:
		o.failure = fmt.Errorf("it takes %d peers, and only %d answer, this one included", record.Quorum, alive)
	default:
		o.failure = fmt.Errorf("fewer than %d of the closest %d peers signed", record.Quorum, keyspace.K)
	}
	p.timers.stop(&o.timer)
	done := o.done
	o.done = nil
	done(o)
}

// enough takes the closest receipts, and reports whether they are a quorum with no
// more than margin peers closer than the last, who may be reachable and have not signed.
func (o *offer) enough(margin float64) bool {
	var (
		loss, passed = o.loss(), 0.0
		signers      = huddles{spacing: keyspace.Radius(1, o.size), most: lookup.Cramped - 1}
		others       = signers
		reach        keyspace.Distance
		closer       int
	)
	o.receipts = o.receipts[:0]
	for i := range o.holders {
		switch h := &o.holders[i]; {
		case h.liar:
		case h.receipt != nil:
			signers.add(h.Position, 1)
			if len(o.receipts) < record.Quorum && !slices.ContainsFunc(o.receipts, func(r record.Receipt) bool { return r.Peer == h.Key }) {
				o.receipts, reach = append(o.receipts, *h.receipt), o.at.point.To(h.Position)
			}
		case len(o.receipts) < record.Quorum:
			// So a pack that will not sign cannot keep a record from being saved.
			if h.vouched || h.known {
				closer++
			}
			passed += others.add(h.Position, h.reachable(loss))
		}
	}
	if o.at.Alarmed() || o.at.Cramped() {
		// The honest peers of a crowded home are there whether or not we heard of them.
		passed = max(passed, reach.Share()*o.size*5/4-float64(min(signers.count, record.Quorum)))
	}
	o.deserted = closer > keyspace.K-record.Quorum
	signed := len(o.receipts) == record.Quorum
	// Others must say so too, or it may be our idea of the network's size that is off.
	o.packed = signed && reach < signers.spacing && slices.ContainsFunc(o.holders, func(h holder) bool { return h.crowded })
	o.huddled = o.packed && signers.count < record.Quorum
	return signed && passed <= margin
}

// huddles groups peers, given in order of distance from some point, that stand
// within spacing of each other.
type huddles struct {
	spacing keyspace.Distance
	// most is the weight that one may have.
	most   float64
	first  keyspace.Point
	weight float64
	count  int
}

// add returns as much of weight as its huddle has room for.
func (h *huddles) add(position keyspace.Point, weight float64) float64 {
	if h.count == 0 || h.first.To(position) >= h.spacing {
		h.first, h.weight, h.count = position, 0, h.count+1
	}
	weight = min(weight, h.most-h.weight)
	h.weight += weight
	return weight
}

// loss returns the chance that a peer who is there lets a round pass. Those that
// the walk met tell, as it is now and not as it was.
func (o *offer) loss() float64 {
	missed, asked := 1, 2
	for _, h := range o.holders {
		if !h.met {
			continue
		}
		if missed, asked = missed+h.missed, asked+h.missed; h.answered {
			asked++
		}
	}
	return float64(missed) / float64(asked)
}

// reachable returns the chance that h is, or rather twice that, since loss is a
// guess. Silence means little where most packets are lost.
func (h *holder) reachable(loss float64) float64 {
	if h.met || h.answered {
		return 1
	}
	chance := min(2*math.Pow(loss, float64(h.missed)), 1)
	if h.vouched && h.missed < maxOffers/2 {
		// Its own uplink may be what loses them.
		return max(chance, 0.5)
	}
	return chance
}
