package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Most of a peer's neighbours may be liars, or have lost their disks too, so it is not enough that most are through.
// A round goes on while any one neighbour who has caught up is filling the peer. A liar can sign records without end,
// so that counts only for longestWait after the peer has fallen behind.

// A neighbour has stopped filling the peer after fillGap in which it has given no news, or had no more.
const fillGap = 20 * time.Second

// noteFilling takes a neighbour who has given news, and has more.
func (r *Repairer) noteFilling(with wire.Contact) {
	if a := r.attemptWith(with); a != nil {
		a.filled = r.env.Now()
	}
}

// noteTurnedAway takes a neighbour who has caught up and differs, but is too busy to give anything. It may be filling
// many others, so a peer that came with nothing gives it the round's first fillGap to begin.
func (r *Repairer) noteTurnedAway(with wire.Contact) {
	if !r.cameEmpty() {
		return
	}
	if a := r.attemptWith(with); a != nil && a.filled.IsZero() {
		a.filled = r.catchUp.round.began
	}
}

// cameEmpty reports whether the peer has started with nothing, and has yet to serve.
func (r *Repairer) cameEmpty() bool { return !r.catchUp.once && !r.keptRecords() }

// attemptWith returns how far the round under way has got with a neighbour, or nil.
func (r *Repairer) attemptWith(with wire.Contact) *attempt {
	if r.catchUp.round == nil {
		return nil
	}
	return r.catchUp.round.attemptWith(with)
}

// fills reports whether a neighbour is filling the peer.
func (r *Repairer) fills(this *round, a *attempt) bool {
	if r.catchUp.done || r.env.Since(r.catchUp.fell) >= longestWait {
		return false
	}
	// A peer that has kept its store lacks little, and believes a quorum. So a few liars cannot draw out every restart.
	if this.shortened && !r.cameEmpty() {
		return false
	}
	return a.pending() && r.env.Since(a.filled) < fillGap
}

// filling reports whether any neighbour fills the peer.
func (r *Repairer) filling(this *round) bool {
	return slices.ContainsFunc(this.neighbours, func(a *attempt) bool { return r.fills(this, a) })
}

// heldUpByFew reports whether a peer that is behind waits only for a few neighbours who answer and bring nothing.
// After a mass return no quorum has caught up to cut the round short, and one liar could draw it out at every member.
// Those few become sources, so one who is honest is still awaited.
func (r *Repairer) heldUpByFew(this *round) bool {
	barren := r.env.Since(later(this.began, r.pulled)) >= rpc.ReplyWait
	if r.catchUp.done || !barren || r.filling(this) {
		return false
	}
	unheard := func(a *attempt) bool { return !a.Answered && (a.running || slices.Contains(this.todo, a)) }
	return !slices.ContainsFunc(this.neighbours, unheard) &&
		r.everywhere(this, func(n count) bool { return n.through >= max(record.Quorum, 2*n.pending) })
}

// resumeFilling has another session follow one that was cut short. If that brought nothing, the neighbour has most
// likely reached its upload cap, and refusals take from that too.
func (r *Repairer) resumeFilling(this *round, a *attempt) {
	pause := backOff
	if a.News == 0 {
		pause = fillGap / 4
	}
	this.out++
	r.env.After(r.env.Jitter(pause), func() {
		this.todo, this.out = append(this.todo, a), this.out-1
		r.advanceRound(this)
	})
}
