package peer

import (
	"slices"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/timer"
)

// maxHeldBack bounds the requests that wait for the upload cap. Walks begin only
// while none does, so it seldom comes near.
const maxHeldBack = 256

// pacing holds the peer's own work back, for the sake of the upload cap and of the network.
type pacing struct {
	uplink *limit.Uplink
	// requests are sent in order. calls wait to begin a walk, and are bounded as calls are.
	requests []func()
	calls    []waitingCall
	timer    timer.Timer
	ration   link.Ration
}

// strained reports whether the upload cap leaves no room for upkeep.
func (p *Peer) strained() bool { return p.mustWait(limit.NewWork) }

// mayExplore reports whether a walk for the table's sake may begin.
func (p *Peer) mayExplore() bool {
	return !p.strained() && p.pacing.ration.MayExplore(p.now)
}

// hasRoom reports whether a call may begin a walk.
func (p *Peer) hasRoom() bool { return !p.strained() }

func (p *Peer) mustWait(r limit.Rank) bool {
	return len(p.pacing.requests) > 0 || p.pacing.uplink.Wait(p.now, r) > 0
}

// holdBack queues the sending of a request.
func (p *Peer) holdBack(send func()) {
	g := &p.pacing
	g.requests = append(g.requests, send)
	p.timers.Set(&g.timer, p.now)
}

// whenRoom runs then, which begins a walk, once there is room for one,
// unless c ends first. Lookups go first, then publishes, then upkeep.
func (p *Peer) whenRoom(c *call, then func()) {
	g := &p.pacing
	if len(g.calls) == 0 && p.hasRoom() {
		g.uplink.Begin(p.now)
		then()
		return
	}
	g.calls = slices.DeleteFunc(g.calls, func(w waitingCall) bool { return w.call.over })
	i := len(g.calls)
	for i > 0 && g.calls[i-1].call.purpose > c.purpose {
		i--
	}
	g.calls = slices.Insert(g.calls, i, waitingCall{c, then})
	p.timers.Set(&g.timer, p.now)
}

// release lets go of as much as there is room for, and comes back for the rest.
func (p *Peer) release() {
	g := &p.pacing
	for len(g.requests)+len(g.calls) > 0 {
		rank := limit.NewWork
		if len(g.requests) > 0 {
			rank = limit.Requests
		}
		switch wait := g.uplink.Wait(p.now, rank); {
		case wait > 0:
			p.timers.Set(&g.timer, p.now.Add(wait))
			return
		case len(g.requests) > 0:
			shift(&g.requests)()
		default:
			if next := shift(&g.calls); !next.call.over {
				g.uplink.Begin(p.now)
				next.then()
			}
		}
	}
}

func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	return first
}
