package peer

import (
	"errors"
	"slices"

	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

var errWithheld = errors.New("the peers that signed for the record do not hand it out")

// A readback asks an offering's signers for the record, until one shows it. A receipt costs a
// Sybil nothing, and after an outage they may be all of a home, or all that a newcomer knows.
type readback struct {
	// unasked are signers, the quickest first.
	unasked []wire.Contact
	// out counts the requests that may yet be answered, and failed those that were
	// denied or are late.
	out, asked, failed int
	done               bool
}

// readBack asks one signer, and two more for each that fails. The first has nearly
// always answered by the time of the last receipt.
func (p *Peer) readBack(o *offering) {
	b := &o.readback
	for !b.done && o.done != nil && !o.call.over && len(b.unasked) > 0 && b.asked <= 2*b.failed {
		b.out, b.asked = b.out+1, b.asked+1
		late := &timer.Timer{Fire: func() {
			b.failed++
			p.readBack(o)
		}}
		p.timers.Set(late, p.now.Add(link.Patience))
		get := &wire.Get{Key: o.own.Key, Have: []record.Version{{Owner: record.TagOf(p.self.Key)}}}
		p.ask(&o.call.errand, shift(&b.unasked), get, func(reply *wire.Packet) {
			b.out--
			if answer, ok := bodyOf[*wire.Answer](reply); ok && slices.ContainsFunc(answer.Others, o.isMetBy) {
				b.done = true
			}
			if late.Running() {
				p.timers.Stop(late)
				late.Fire()
			}
			p.count(o)
		})
	}
}

// isMetBy reports whether v is the version on offer, or one that we have signed since.
func (o *offering) isMetBy(v record.Version) bool {
	return v.Owner == o.record.Version().Owner && o.record.Seq() <= v.Seq && v.Seq <= o.own.newest.Seq()
}
