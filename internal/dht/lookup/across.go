package lookup

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// crossings is how many members of the other IP version are asked. Each may be gone or a liar, and so may its bridge.
const crossings = 2 * Relays

// bridgeTries is how often a bridge that says "busy" is asked, within the time that a silent one would have been given.
const bridgeTries = 3

// A crossing is how far a lookup has got with the members of the other IP version. Usually no bridge is asked.
type crossing struct {
	// needed says that many members are on the other side, and that the home cannot speak for them.
	needed bool
	// bridged says that there is a bridge to ask, and crossed that one has brought an answer.
	bridged, crossed bool
	// paused counts the requests that are about to be made again.
	paused int
}

// fetchAcross is for a home whose members of one IP version cannot compare with those of the other. Each kind makes a
// quorum by itself, and may know nothing of what the other has saved. So some of the other kind are asked through bridges.
func (l *Lookup) fetchAcross() {
	if l.plan.Fetched == nil {
		return
	}
	beyond, bridges := l.Directory.Across(l.plan.Point, crossings)
	// Sybils can pose as members of the other version and as their bridge, but not as Plenty of the whole zone.
	l.crossing.needed = len(beyond) > 0 && l.Link != nil && l.Link.OutOfReach() >= rpc.Plenty
	l.crossing.bridged = len(bridges) > 0
	for i := 0; i < len(beyond) && len(bridges) > 0; i++ {
		get, _ := l.plan.Question(new(Peer), true).(*wire.Get)
		get.Optional = false
		l.askBridge(bridges[i%len(bridges)], &wire.Fetch{From: beyond[i], Get: *get}, 2*l.patience(nil), bridgeTries)
	}
}

func (l *Lookup) askBridge(bridge wire.Contact, fetch *wire.Fetch, wait time.Duration, tries int) {
	l.asking.Ask(bridge, fetch, wait, func(reply *wire.Packet, _ bool) {
		if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
			l.crossing.crossed = true
			l.plan.Fetched(answer)
			if !l.discredited(bridge.Position) {
				l.noteShown(fetch.From, answer)
			}
			return
		}
		l.askBridgeAgain(bridge, fetch, tries-1)
	})
}

// askBridgeAgain holds the lookup open for a pause. A liar gains nothing by that, since it could have kept silent.
func (l *Lookup) askBridgeAgain(bridge wire.Contact, fetch *wire.Fetch, tries int) {
	patience := l.Endpoint.Gauge.Patience()
	pause := patience / 4
	wait := 2*patience - l.Env.Since(l.began) - pause
	if tries == 0 || wait <= 0 {
		return
	}
	l.crossing.paused++
	l.Env.After(pause, func() {
		l.crossing.paused--
		if !l.over {
			l.askBridge(bridge, fetch, wait, tries)
		}
	})
}

// otherSideUnheard reports whether the other IP version may hold the key, and no bridge has brought its answer.
func (l *Lookup) otherSideUnheard() bool { return l.crossing.needed && !l.crossing.crossed }

// awaitsBridge reports whether one still may.
func (l *Lookup) awaitsBridge() bool { return l.otherSideUnheard() && l.crossing.bridged }
