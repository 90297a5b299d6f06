package peer

import (
	"fmt"
	"slices"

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
	// maxHolders bounds the peers that a record is offered to.
	maxHolders = 64
)

// An offer is one try at getting a record signed for.
type offer struct {
	*publishing
	at      location
	holders []holder // the closest first
	// Once timer has run out, those who have not answered count as unreachable.
	timer   timer
	decided bool
}

type holder struct {
	wire.Contact
	// alive says that it has answered anything, pending that it may yet answer
	// the offer, and liar that it has forged an answer.
	alive, pending, liar bool
	receipt              *record.Receipt
}

// spread offers the record to the whole home, and to the closest K if those are
// more. The offers stand after it is saved.
func (p *Peer) spread(pub *publishing, at location) {
	o := &offer{publishing: pub, at: at, holders: p.holdersAt(at)}
	for i := range o.holders {
		h := &o.holders[i]
		p.ask(&pub.call.errand, h.Contact, &wire.Store{Record: pub.record}, func(reply *wire.Packet) {
			if !o.decided && !pub.call.over {
				p.collect(o, h, reply)
				p.count(o)
			}
		})
	}
	o.timer.fire = func() { p.count(o) }
	p.timers.set(&o.timer, p.now.Add(lookup.LongWait(p.link.patience())))
}

func (p *Peer) holdersAt(at location) (holders []holder) {
	near := at.Closest()
	slices.SortStableFunc(near, func(a, b *lookup.Candidate) int { return at.point.Compare(a.Contact.Position, b.Contact.Position) })
	live := 0
	for _, c := range near {
		if len(holders) == maxHolders || live >= keyspace.K && at.point.To(c.Contact.Position) >= p.survey.radius {
			break
		}
		alive := c.Outcome.Answered() || c.Outcome == lookup.Refused
		if p.hasWorked(c.Contact.ID) {
			holders = append(holders, holder{Contact: c.Contact, alive: alive, pending: true})
		}
		if alive || c.Outcome == lookup.Unasked {
			live++
		}
	}
	if p.standing.reachable && p.self.Position.To(at.point)/tooFar <= p.ball().Radius {
		holders = append(holders, holder{Contact: wire.Contact{ID: p.self}, alive: true, pending: true})
	}
	slices.SortStableFunc(holders, func(a, b holder) int { return at.point.Compare(a.Position, b.Position) })
	return holders
}

func (p *Peer) collect(o *offer, h *holder, reply *wire.Packet) {
	if h.pending = false; reply == nil {
		return
	}
	h.alive, h.liar = true, reply.From() != h.ID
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
	receipts, passed := o.signers()
	alive, pending := 0, 0
	for _, h := range o.holders {
		if h.pending {
			pending++
		}
		if h.alive {
			alive++
		}
	}
	// With nothing left to wait for, half of the margin may be spent.
	saved := len(receipts) == record.Quorum && (passed <= maxPassed || pending == 0 && passed <= maxPassed+4)
	forgotten := o.own.newest != o.own.record
	if o.decided = saved || forgotten || pending == 0; !o.decided {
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

// signers returns the closest receipts, up to a quorum, and how many peers that
// are closer than the last of them may be reachable and have not signed.
func (o *offer) signers() (receipts []record.Receipt, passed int) {
	for _, h := range o.holders {
		switch {
		case len(receipts) == record.Quorum || h.liar:
		case h.receipt != nil:
			if !slices.ContainsFunc(receipts, func(r record.Receipt) bool { return r.Peer == h.Key }) {
				receipts = append(receipts, *h.receipt)
			}
		case h.alive || h.pending && o.timer.running():
			passed++
		}
	}
	return receipts, passed
}

// mayHaveHealed reports whether a partition may have ended so lately that the
// walk saw only one side of it, and so not the closest peers.
func (p *Peer) mayHaveHealed(o *offer) bool {
	return o.at.began.Sub(p.link.foundAt) < healing && o.at.began.Sub(o.began) < healing
}
