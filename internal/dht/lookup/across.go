package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// crossings is how many members of the other IP version are asked. Each may be gone or a liar, and so may its bridge.
const crossings = 2 * Relays

// fetchAcross is for a home whose members of one IP version cannot compare with those of the other. Each kind makes a
// quorum by itself, and may know nothing of what the other has saved. So some of the other kind are asked through bridges.
func (l *Lookup) fetchAcross() {
	if l.plan.Fetched == nil {
		return
	}
	beyond, bridges := l.Directory.Across(l.plan.Point, crossings)
	for i := 0; i < len(beyond) && len(bridges) > 0; i++ {
		get, _ := l.plan.Question(new(Peer), true).(*wire.Get)
		get.Optional, get.Stripe = false, uint8(i*wire.MaxLimit/crossings) // A reply has room for only some of a page.
		l.asking.Ask(bridges[i%len(bridges)], &wire.Fetch{From: beyond[i], Get: *get}, 2*l.patience(nil), func(reply *wire.Packet, _ bool) {
			if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
				l.plan.Fetched(answer)
			}
		})
	}
}
