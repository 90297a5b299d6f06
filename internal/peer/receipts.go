package peer

import (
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
	holders []holder // the closest first
	// timer ends a round of requests, and out counts those of all rounds that may
	// yet be answered.
	timer       timer
	rounds, out int
	decided     bool
}

type holder struct {
	wire.Contact
	// met says that it answered the walk, answered that it has answered the offer,
	// and liar that it forged that answer.
	met, answered, liar bool
	untried             bool // by the walk
	// asked says that it was in this round, and missed counts the rounds that it
	// has let pass.
	asked   bool
	missed  int
	receipt *record.Receipt
}

// spread offers the record to the whole home, and to the closest K if those are
// more. The offers stand after it is saved.
func (p *Peer) spread(pub *publishing, at location) {
	o := &offer{publishing: pub, at: at, holders: p.holdersAt(at)}
	o.timer.fire = func() {
		for i := range o.holders {
			if h := &o.holders[i]; h.asked && !h.answered {
				h.asked, h.missed = false, h.missed+1
			}
		}
		if !o.enough(maxPassed) {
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
		p.ask(&o.call.errand, h.Contact, &wire.Store{Record: o.record}, func(reply *wire.Packet) {
			if o.out--; !o.decided && !o.call.over {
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
		near, met[h.Key] = append(near, h), met[h.Key] || h.met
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

	sure, likely := 0, 0
	for _, h := range near {
		if len(holders) == maxNamed || sure >= keyspace.K/2 && likely >= keyspace.K && at.point.To(h.Position) >= p.survey.radius {
			break
		}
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
	if o.decided || o.call.over {
		return
	}
	receipts, _ := o.signers()
	alive := 0
	for _, h := range o.holders {
		if h.met || h.answered {
			alive++
		}
	}
	// With nothing left to wait for, half of the margin may be spent.
	over := !o.timer.running() && o.out == 0 || !slices.ContainsFunc(o.holders, func(h holder) bool { return !h.answered })
	saved := o.enough(maxPassed) || over && o.enough(maxPassed+4)
	forgotten := o.own.newest != o.own.record
	if o.decided = saved || forgotten || over; !o.decided {
		return
	}
	p.timers.stop(&o.timer)
	switch {
	case saved && !forgotten && p.mayHaveHealed(o):
		p.after(o.began.Add(healing).Sub(p.now), func() { p.locate(o.publishing) })
	case saved && !forgotten:
		p.end(o.call, Result{Records: []record.Record{o.record}, Receipts: receipts})
	case alive < record.Quorum && !forgotten:
		p.retry(o.publishing, fmt.Errorf("it takes %d peers, and only %d answer, this one included", record.Quorum, alive))
	default:
		p.retry(o.publishing, fmt.Errorf("fewer than %d of the closest %d peers signed", record.Quorum, keyspace.K))
	}
}

func (o *offer) enough(margin float64) bool {
	receipts, passed := o.signers()
	return len(receipts) == record.Quorum && passed <= margin
}

// signers returns the closest receipts, up to a quorum, and how many peers that
// are closer than the last of them may be reachable and have not signed.
func (o *offer) signers() (receipts []record.Receipt, passed float64) {
	loss := o.loss()
	for _, h := range o.holders {
		switch {
		case len(receipts) == record.Quorum || h.liar:
		case h.receipt == nil:
			passed += h.reachable(loss)
		case !slices.ContainsFunc(receipts, func(r record.Receipt) bool { return r.Peer == h.Key }):
			receipts = append(receipts, *h.receipt)
		}
	}
	return receipts, passed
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
	return min(2*math.Pow(loss, float64(h.missed)), 1)
}

// mayHaveHealed reports whether a partition may have ended so lately that the
// walk saw only one side of it, and so not the closest peers.
func (p *Peer) mayHaveHealed(o *offer) bool {
	return o.at.began.Sub(p.outage.foundAt) < healing && o.at.began.Sub(o.began) < healing
}
