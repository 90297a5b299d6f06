package peer

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A peer cannot tell an old disk from its last one. So before it renews what it has read
// there, it asks the holders whether it has said anything else since.

// inquiries is how many holders are asked when the walk was for another key. The
// peer waits for most of them.
const inquiries = 5

// inquire issues pub once some of the holders at a shared location have had their say.
func (p *Peer) inquire(pub *publishing, at location) {
	var holders []wire.Contact
	for _, c := range at.Closest() {
		if c.Home && len(holders) < inquiries {
			holders = append(holders, c.Contact)
		}
	}
	if len(holders) == 0 {
		p.locate(pub)
		return
	}
	o, awaited := pub.own, len(holders)/2+1
	get := p.askAfter(o, 0)
	get.Want = 0
	for _, c := range holders {
		p.ask(&pub.call.errand, c, get, func(reply *wire.Packet) {
			if answer, ok := bodyOf[*wire.Answer](reply); ok && len(answer.Records) > 0 {
				p.recall(o, answer.Records[0])
			}
			awaited--
			if awaited != 0 || pub.call.over {
				return
			}
			if o.latest == pub {
				p.issue(pub, at)
			} else {
				p.end(pub.call, notSaved(errOvertaken))
			}
		})
	}
}

// superseded reports whether holders have shown a later word of the peer's than the
// intent that it read from disk. Its address is always the one that it has now.
func (o *own) superseded() bool {
	return o.restored && o.Key.Kind == record.Provider && o.newest != o.record && o.newest.Issued().UnixMilli() > o.asked
}

// heed has the newest version stand in for the intent.
func (o *own) heed(now time.Time) {
	o.Intent, o.record, o.owed = o.Heed(now, o.newest), o.newest, false
}
