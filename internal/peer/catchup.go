package peer

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/repair"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxWitnesses bounds the neighbours that a round asks.
	maxWitnesses = 2 * homeSize
	// fringe is how many of the peers nearest to our furthest key are among them,
	// wherever they stand.
	fringe = 3
	// enoughVouchers make up for most of the others being silent.
	enoughVouchers = keyspace.K / 2
	// maxRoll has room for the neighbours and the nearest bucket, unless they are in a crowd.
	maxRoll = 160
	// maxRounds bounds the rounds of catching up that are made over again at once.
	maxRounds = 4
)

// A round is one try at catching up.
type round struct {
	number int
	// radius is how far it compares.
	radius keyspace.Distance
	// A session is whole if it ran to its end, and vouched if the neighbour had
	// caught up as well.
	size, ended, whole, vouched int
	// cutOff says that one broke while it was still bringing news.
	cutOff bool
}

// fallBehind stops the peer from speaking for any key until it has caught up.
func (p *Peer) fallBehind() {
	r := &p.repairing
	r.caughtUp, r.alone, r.round = false, false, nil
}

// catchUp reconciles with enough neighbours to hold all that they do.
func (p *Peer) catchUp() {
	if r := &p.repairing; !r.caughtUp && r.round == nil && p.joining.joined && p.standing.reachable {
		// Neighbours are still being met.
		next := &round{number: 1}
		r.round = next
		p.after(3*link.Patience, func() { p.startRound(next) })
	}
}

func (p *Peer) startRound(this *round) {
	r := &p.repairing
	if r.round != this {
		return
	}
	p.resize()
	if p.hurrying() && (p.neighboursMet() < 1/surprise || p.table.Neighbourhood() == 1) {
		// If the network is smaller than we think, we would catch up on too few keys.
		p.after(searchGap, func() { p.startRound(this) })
		return
	}
	witnesses := p.witnesses()
	this.radius, this.size = r.radius, len(witnesses)
	if this.size == 0 {
		// Either neighbours are yet to be met, or none is left to wait for.
		deserted := len(p.outage.Lost())+p.shunned() > 0 && p.table.Neighbourhood() == 0 && p.outage.Quiet(p.now) > healing
		// It may be a record's last signer. Anyone else could only mislead.
		r.alone = deserted && r.veteran
		r.caughtUp, r.round = r.alone, nil
	}
	for _, c := range witnesses {
		r.queue = append(r.queue, queuedSession{c, func(o repair.Outcome) {
			this.count(o)
			if this.ended == this.size && r.round == this {
				p.callRoll(this)
			}
		}})
	}
	p.startSessions()
}

// witnesses returns whom to catch up with. That is every partner, since after an
// accident any one of them may be all who has a record.
func (p *Peer) witnesses() []wire.Contact {
	ball, all := p.ball(), p.partners()
	for _, c := range p.nearest(ball.Centre^keyspace.Point(ball.Radius), fringe) {
		if !ball.Has(c.Position) {
			all = append(all, c)
		}
	}
	// A crowd may make them too many. Those nearest to random points are mostly not in it.
	n := min(len(all), maxWitnesses)
	for i := range n {
		point := ball.Centre ^ keyspace.Point(p.rand.Uint64N(uint64(ball.Radius)))
		slices.SortFunc(all[i:], func(a, b wire.Contact) int { return point.Compare(a.Position, b.Position) })
	}
	return all[:n]
}

func (r *round) count(o repair.Outcome) {
	r.ended++
	switch {
	case o.Broken:
		r.cutOff = r.cutOff || o.News > 0
	case o.CaughtUp:
		r.vouched++
		fallthrough
	default:
		r.whole++
	}
}

// callRoll ends a round once we are sure that no further keys have become ours. Those
// who stood closer to them may have left while it lasted.
func (p *Peer) callRoll(this *round) {
	var present []keyspace.Point
	roll, ended := slices.DeleteFunc(p.nearest(p.self.Position, maxRoll), func(c wire.Contact) bool {
		return p.self.Position.Depth(c.Position) < p.table.Neighbourhood()-1
	}), 0
	if this.radius == keyspace.Everywhere || len(roll) == 0 {
		p.endRound(this)
		return
	}
	for _, c := range roll {
		p.ping(c, func(reply *wire.Packet) {
			if reply != nil {
				present = append(present, c.Position)
			}
			ended++
			if p.repairing.round == this && (ended == len(roll) || p.table.ReachAmong(keyspace.K, present) <= this.radius) {
				p.endRound(this)
			}
		})
	}
}

func (p *Peer) endRound(this *round) {
	r, lossy := &p.repairing, 2*this.whole < this.size
	if lossy {
		p.link.SuspectLoss(p.now)
	}
	p.resize()
	switch outgrown := p.table.Reach(keyspace.K) > this.radius; {
	case (this.cutOff || outgrown) && this.number < maxRounds:
		r.round = &round{number: this.number + 1}
		p.startRound(r.round)
	case !lossy || this.vouched >= enoughVouchers:
		r.caughtUp, r.veteran, r.rusty, r.round = true, true, false, nil
		p.inform("caught up with the neighbours")
		p.checkSize()
	default:
		r.round = nil // The next tick tries again.
	}
}
