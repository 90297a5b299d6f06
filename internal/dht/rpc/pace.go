package rpc

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// Holders that reach their upload caps refuse requests, and make no queue that an echo could show. A lookup that is
// refused goes on to ask listers, which costs them several times as much. So many lookups at once are paced. When
// holders say that they are busy, the pace falls and what they refused is sent once more. Liars can cause that only
// around their own keys, and only down to leastPace.

const (
	// A pace is in lookups a second. firstPace is about what the holders of a small network answer at the usual cap.
	leastPace, firstPace = 50, 400
	// A pace that holds lookups back doubles in quickDoubling, or in slowDoubling for cautionLasts after a cut.
	quickDoubling, slowDoubling, cautionLasts = 700 * time.Millisecond, 10 * time.Second, time.Minute
	// A cut leaves cutTo of the pace, and takes cutGap to show.
	cutTo, cutGap = 0.7, 200 * time.Millisecond
	// manyBusy is how many refusals of one lookup cause a cut. It is a third of a home.
	manyBusy = 8
	// busyPause is how long holders get to catch up after a cut. One source can get that far ahead of their caps.
	busyPause = time.Duration(heavy)
	// A peer that cannot keep up with the replies eases to easeTo of its pace, once in easeGap.
	easeTo, easeGap = 0.9, 100 * time.Millisecond
	// paceBurst is for how long a time's lookups may begin at once.
	paceBurst = 120 * time.Millisecond
)

// A pace limits how many lookups begin in a second, while many are running.
type pace struct {
	perSecond float64
	// cut is when it was last lowered, and free when the lookups that have begun will have had their time.
	cut, free time.Time
	eased     time.Time
	// overflowed is when the socket last dropped datagrams, and shortened when that was last acted on.
	overflowed, shortened time.Time
	// refused are the requests that will be sent again after the pause.
	refused []*request
}

// take books n lookups that begin now, and returns how long the next must wait.
func (p *pace) take(now time.Time, n int) time.Duration {
	if now.Sub(p.free) > cautionLasts {
		p.perSecond = firstPace // The holders may have other readers by now.
	}
	wait := time.Duration(float64(n) / p.perSecond * float64(time.Second))
	if holdsBack := now.Sub(p.free) < wait/2; holdsBack {
		doubling := quickDoubling
		if now.Sub(p.cut) < cautionLasts {
			doubling = slowDoubling
		}
		p.perSecond *= math.Exp2(wait.Seconds() / doubling.Seconds())
	}
	p.free = now.Add(wait)
	return wait
}

// noteBusy takes a request that was refused as busy.
func (ep *Endpoint) noteBusy(r *request) {
	p := &ep.scheduler.pace
	r.job.refusals++
	if r.shared && r.job.refusals == manyBusy && r.sent.Sub(p.cut) > cutGap {
		p.lower(ep.env.Now())
	}
}

func (p *pace) lower(now time.Time) { p.perSecond, p.cut = max(p.perSecond*cutTo, leastPace), now }

// wait returns for how much longer no lookup may begin because of a cut. The refused requests need the pause too.
func (p *pace) wait(now time.Time) time.Duration {
	return min(max(p.cut.Add(busyPause).Sub(now), 0), busyPause)
}

func (p *pace) ease(now time.Time) {
	if now.Sub(p.eased) >= easeGap && p.perSecond > firstPace {
		p.perSecond, p.eased = p.perSecond*easeTo, now
	}
}

func isBusy(reply *wire.Packet) bool {
	refusal, refused := reply.Body.(*wire.Refusal)
	return refused && refusal.Reason == wire.Busy
}

// crowdedOut reports whether a reply refuses r because its convoy was too much for the holders.
func (r *request) crowdedOut(reply *wire.Packet) bool {
	return r.shared && r.job.refusals >= manyBusy && isBusy(reply)
}

// enqueueAfterPause sends r after busyPause, with all others that are refused until then.
func (ep *Endpoint) enqueueAfterPause(r *request) {
	p := &ep.scheduler.pace
	p.refused = append(p.refused, r)
	if len(p.refused) > 1 {
		return
	}
	ep.env.After(busyPause, func() {
		for _, r := range p.refused {
			ep.enqueueToShare(r)
		}
		p.refused = nil
	})
}
