package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// crossings is how many members of the other IP version are asked. Each may be gone or a liar, and so may its bridge.
const crossings = 2 * Relays

// A crossing is how far a lookup has got with the members of the other IP version.
type crossing uint8

const (
	// noCrossing says that there is nothing to wait for. Usually no bridge is asked.
	noCrossing crossing = iota
	// crossingRefused says that many members are on the other side, and that the bridges have only said "busy".
	crossingRefused
	// crossed says that a bridge has brought an answer.
	crossed
)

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
		l.asking.Ask(bridges[i%len(bridges)], &wire.Fetch{From: beyond[i], Get: *get}, 2*l.patience(nil), l.heardAcross)
	}
}

func (l *Lookup) heardAcross(reply *wire.Packet, _ bool) {
	if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
		l.crossing = crossed
		l.plan.Fetched(answer)
		return
	}
	// Sybils can pose as members of the other version and as their bridge, but not as Plenty of the whole zone.
	if l.crossing == noCrossing && l.Link != nil && l.Link.OutOfReach() >= rpc.Plenty {
		l.crossing = crossingRefused
	}
}

// otherSideUnheard reports whether honest members of the other IP version may hold the key, behind busy bridges.
func (l *Lookup) otherSideUnheard() bool { return l.crossing == crossingRefused }
