package rpc

import "time"

// The replies to a convoy come all at once, and where the system grants a socket little memory they do not fit. The
// lookups would take their holders for silent and ask many more peers, whose replies would not fit either.

const (
	// overflowGap is the least time between two cuts of the pace for that reason.
	overflowGap = 2 * busyPause
	// shortConvoy is the longest for cautionLasts after one. Its replies take a third of the socket that Linux gives.
	shortConvoy = 12
)

// Overflowed takes the news that the socket has dropped datagrams. A flood can cause that, and can only slow down a
// reader who has many lookups running.
func (ep *Endpoint) Overflowed() {
	p := &ep.scheduler.pace
	if ep.env.Since(p.free) > maxPatience {
		return
	}
	// Shorter convoys may be enough.
	if ep.env.Since(p.overflowed) < cautionLasts && ep.env.Since(p.shortened) > overflowGap {
		p.lower(ep.env.Now())
	}
	if ep.env.Since(p.shortened) > overflowGap {
		p.shortened = ep.env.Now()
	}
	p.overflowed = ep.env.Now()
}

// expire ends a wait. First it asks once more for the shared replies that the peer's own socket may have dropped.
func (f *Fanout) expire() {
	for _, r := range f.requests {
		dropped := r.shared && r.sent.Before(f.ep.scheduler.pace.overflowed)
		if dropped && !r.answered && r.question != nil {
			r.answered, r.heard = true, nil
			f.ep.forget(r)
			f.repeat(r)
		}
	}
	f.review()
}

// longestConvoy returns how many lookups may begin at once.
func (p *pace) longestConvoy(now time.Time) int {
	longest := int(p.perSecond * paceBurst.Seconds())
	if now.Sub(p.overflowed) < cautionLasts {
		return min(longest, shortConvoy)
	}
	return longest
}
