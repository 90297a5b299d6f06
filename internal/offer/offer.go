// Package offer has the arithmetic of getting a record signed for: whom it is
// offered to, who is asked again, and when the receipts are record.Quorum of the
// closest keyspace.K.
//
// A publisher cannot know who the closest are, since a silent peer may be dead,
// invented or only unlucky. So each silent peer counts for the chance that it is
// there, and the receipts are enough when few are expected to stand before them.
package offer

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// maxPassed is how many peers may be closer than the last of the signers
	// without having signed. With up to 12 they are among the closest K; the
	// difference is for peers that the publisher never heard of, or gave up on.
	maxPassed = 5
	// maxPassedAtLast spends half of that difference, when nothing is left to wait for.
	maxPassedAtLast = maxPassed + 4
	// maxHearsay bounds the peers in one round that the walk did not meet, and maxNamed
	// those that an offer keeps track of. Liars make up most of so many.
	maxHearsay, maxNamed = 64, 256
	// maxRounds is how often a silent peer is offered a record, at the most.
	maxRounds = 8
	// hopeless is a chance of being reachable that is not worth a request.
	hopeless = 0.05
)

// An Offer is one try at getting a record signed for. It goes in rounds, which the
// caller times.
type Offer struct {
	Outcome

	point            keyspace.Point
	size             float64
	cramped, alarmed bool
	holders          []Holder // the closest first
	rounds           int
}

// An Outcome is how an offer stood when its receipts were last counted.
type Outcome struct {
	// Receipts are the closest, and no more than a quorum.
	Receipts []record.Receipt
	// Err says why they will never be enough.
	Err error
	// Deserted says that they would not be enough, were the silent only slow.
	Deserted bool
	// Packed says that their signers stand too close together to be honest, and
	// Huddled that too few have signed apart from them.
	Packed, Huddled bool
}

// New returns an offer to the whole home, and to the closest K if those are more.
func New(home Home) Offer {
	return Offer{point: home.Point, size: home.Size, cramped: home.Cramped, alarmed: home.Alarmed, holders: home.holders()}
}

// NextRound returns whom to ask: those who have not answered, and still might.
func (o *Offer) NextRound() (ask []*Holder) {
	o.rounds++
	if o.rounds > maxRounds {
		return nil
	}
	loss, hearsay := o.loss(), 0
	for i := range o.holders {
		h := &o.holders[i]
		if h.answered || h.reachable(loss) < hopeless {
			continue
		}
		if !h.met {
			if hearsay == maxHearsay {
				continue
			}
			hearsay++
		}
		h.asked = true
		ask = append(ask, h)
	}
	return ask
}

// EndRound takes the silence of those who were asked, and reports whether another
// round is called for. Their answers still count if they come.
func (o *Offer) EndRound() (again bool) {
	for i := range o.holders {
		if h := &o.holders[i]; h.asked && !h.answered {
			h.asked = false
			h.missed++
		}
	}
	return !o.enough(maxPassed) || o.Huddled && o.rounds == 1
}

// Settle counts the receipts, and reports whether the outcome is final: the record is
// saved, or cannot be any more. waiting says that a round or a request is still out.
func (o *Offer) Settle(waiting bool) bool {
	if o.enough(maxPassed) {
		// The honest peers around a huddle get one round in which to sign too.
		if !o.Huddled || o.rounds > 1 || o.cramped {
			// So do the many who were passed over as one, and may be all that an outage has left.
			return !o.Deserted || o.rounds > 1 || !slices.ContainsFunc(o.holders, func(h Holder) bool { return h.asked && !h.answered })
		}
	}
	if waiting && slices.ContainsFunc(o.holders, func(h Holder) bool { return !h.answered }) {
		return false
	}
	if !o.enough(maxPassedAtLast) {
		o.Err = o.shortfall()
	}
	return true
}

func (o *Offer) shortfall() error {
	alive := 0
	for _, h := range o.holders {
		if h.met || h.answered {
			alive++
		}
	}
	if alive < record.Quorum {
		return fmt.Errorf("it takes %d peers, and only %d answer, this one included", record.Quorum, alive)
	}
	return fmt.Errorf("fewer than %d of the closest %d peers signed", record.Quorum, keyspace.K)
}

// enough takes the closest receipts, and reports whether they are a quorum with no
// more than margin peers closer than the last, who may be reachable and have not signed.
func (o *Offer) enough(margin float64) bool {
	var (
		loss, passed = o.loss(), 0.0
		signers      = huddles{spacing: keyspace.Radius(1, o.size), most: lookup.Cramped - 1}
		others       = signers
		span         keyspace.Distance
		closer       int
	)
	o.Receipts = o.Receipts[:0]
	for i := range o.holders {
		switch h := &o.holders[i]; {
		case h.liar:
		case h.receipt != nil:
			signers.add(h.Position, 1)
			repeated := slices.ContainsFunc(o.Receipts, func(r record.Receipt) bool { return r.Peer == h.Key })
			if len(o.Receipts) < record.Quorum && !repeated {
				o.Receipts = append(o.Receipts, *h.receipt)
				span = o.point.To(h.Position)
			}
		case len(o.Receipts) < record.Quorum:
			if h.vouched || h.known {
				closer++
			}
			// So a pack that will not sign cannot keep a record from being saved.
			passed += others.add(h.Position, h.reachable(loss))
		}
	}
	if o.alarmed || o.cramped {
		// The honest peers of a crowded home are there whether or not we heard of them.
		passed = max(passed, span.Share()*o.size*5/4-float64(min(signers.count, record.Quorum)))
	}
	signed := len(o.Receipts) == record.Quorum
	o.Deserted = closer > keyspace.K-record.Quorum
	// Others must say so too, or it may be our idea of the network's size that is off.
	o.Packed = signed && span < signers.spacing && slices.ContainsFunc(o.holders, func(h Holder) bool { return h.crowded })
	o.Huddled = o.Packed && signers.count < record.Quorum
	return signed && passed <= margin
}

// loss returns the chance that a peer who is there lets a round pass. Those that
// the walk met tell, as it is now and not as it was.
func (o *Offer) loss() float64 {
	missed, asked := 1, 2
	for _, h := range o.holders {
		if !h.met {
			continue
		}
		missed += h.missed
		asked += h.missed
		if h.answered {
			asked++
		}
	}
	return float64(missed) / float64(asked)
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
