package attack

import (
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// bluffs is how many versions a bluffer claims. A reader stops waiting for a peer
// that lists up to a page of versions and shows none, but excuses one that lists more.
const bluffs = wire.MaxLimit + 1

// bluff answers a reader with versions that do not exist, and reports whether get was a
// reader's. The first answer goes at once, so that it is counted. The reader then asks
// for the records, and each time gets the same claims just before it would give up.
func (a *Attacker) bluff(q inquiry, get *wire.Get) bool {
	followUp := get.Limit == 0 && get.Want == 0 && q.Purpose == wire.ForLookup
	if !isRead(get) && !followUp {
		return false
	}
	point := get.Key.Point(a.gang.network, get.Home)
	answer := &wire.Answer{Whole: true, Home: a.poses(point)}
	// Each ID claims a run of tags of its own. The reader's page then has room for one
	// bluffer's claims at a time, so it waits for them in turn and not all at once.
	first := max(record.Tag(a.self.Position), get.From)
	for i := range record.Tag(bluffs) {
		answer.Others = append(answer.Others, record.Version{Owner: first + i, Seq: 1})
	}
	answer.Leads = a.name(q, point, get.Want, q.room-answer.Size())
	if followUp {
		a.replyAfter(a.patiences()[0]*3/4-a.roundTrip(q), q, answer)
	} else {
		a.reply(q, answer)
	}
	return true
}
