package rpc

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// The bounds of a window, and its size until anything is known, in bytes.
	minWindow, firstWindow, maxWindow = 2 * wire.MaxDatagram, 256 << 10, 16 << 20
	// busyBytes is more than one ordinary lookup has in flight, so that those cause no echoes.
	busyBytes = 16 << 10
	// targetDelay is the queueing that a peer may cause. It is LEDBAT's (RFC 6817).
	targetDelay = 100 * time.Millisecond
	// The first echo follows a burst by echoAfter. Up to maxEchoes are out, echoGap apart.
	echoAfter, echoGap, maxEchoes = 25 * time.Millisecond, 100 * time.Millisecond, 4
	// The window is cut while delayed echoes lead prompt ones by cutLead. If a fifth of the members lie, that is 1 time in 64.
	cutLead = 3
)

// A Window limits the bytes of requests in flight, so that they do not queue at our uplink, in our
// own socket or in others'. A request is in flight until it is answered or has had its patience.
//
// Round trips to different peers differ by more than the queue that we look for, and an attacker decides how many of
// its own there are. So the window does not go by ordinary replies. While it is busy it sends echoes: it pings
// members that were polled lately, and compares each with its own shortest round trip. Those members were drawn at
// random, so Sybils have only their share of the echoes. Silence counts for nothing, since the member may have left.
type Window struct {
	// Member returns how to reach the member at a position.
	Member func(keyspace.Point) (wire.Contact, bool)

	limit, used int
	// oldest and newest are the ends of the list of requests that may be in flight.
	oldest, newest *request

	// panel has the members who answered the latest polls, and shortest their round trips in milliseconds.
	panel    [Samples]keyspace.Point
	shortest [Samples]uint16
	enrolled int

	timer        timer.Timer
	echoes, lead int
	// cut is when the limit was last lowered, and cause why.
	cut   time.Time
	cause Overload
}

// Limit returns how many bytes may be in flight.
func (w *Window) Limit() int { return w.limit }

// Enrol takes a member that was drawn at random, and has answered a poll after a round trip.
func (w *Window) Enrol(position keyspace.Point, took time.Duration) {
	i := w.enrolled % Samples
	w.panel[i], w.shortest[i] = position, millisOf(took)
	w.enrolled++
}

// launch counts r as in flight.
func (ep *Endpoint) launch(r *request, size int) {
	w := &ep.Window
	if r.size, w.used = size, w.used+size; w.oldest == nil {
		w.oldest = r
	} else {
		w.newest.next = r
	}
	if w.newest = r; w.busy() && !w.timer.Running() {
		ep.env.Reset(&w.timer, echoAfter)
	}
}

// land takes r out of flight, if it is not already.
func (w *Window) land(r *request) { w.used, r.size = w.used-r.size, 0 }

// windowWait returns 0 if the window has room, and otherwise when to ask again if no reply comes.
func (ep *Endpoint) windowWait() time.Duration {
	w := &ep.Window
	for r := w.oldest; r != nil; r = w.oldest {
		if left := ep.timeLeft(r.sent, ep.Gauge.Patience()); r.size > 0 && left > 0 {
			if w.used < w.limit {
				return 0
			}
			return left
		}
		w.land(r)
		w.oldest, r.next = r.next, nil
	}
	w.newest = nil
	return 0
}

func (w *Window) busy() bool { return w.used >= min(w.limit/2, busyBytes) }

func (ep *Endpoint) echo() {
	w := &ep.Window
	if ep.windowWait(); !w.busy() || w.enrolled == 0 {
		return
	}
	ep.env.Reset(&w.timer, echoGap)
	i := ep.env.Rand.IntN(min(w.enrolled, Samples))
	member, listed := w.Member(w.panel[i])
	if !listed || w.echoes == maxEchoes {
		return
	}
	sent, used := ep.env.Now(), w.used
	w.echoes++
	ep.Poll(member, 2*ep.Gauge.FullPatience()+maxPatience, func(reply *wire.Packet) {
		if w.echoes--; reply == nil || w.panel[i] != member.Position {
			return
		}
		took := millisOf(ep.env.Since(sent))
		w.shortest[i] = min(w.shortest[i], took)
		if delay := time.Duration(took-w.shortest[i]) * time.Millisecond; delay < targetDelay && !reply.Busy {
			w.prompt(used, delay)
		} else {
			ep.delayed(used, sent)
		}
	})
}

// prompt takes an echo that met little queueing when so many bytes were in flight.
func (w *Window) prompt(used int, delay time.Duration) {
	if w.lead = max(w.lead-1, 0); used >= w.limit/2 {
		w.limit = min(w.limit+int(float64(w.limit)*(1-float64(delay)/float64(targetDelay))/4), maxWindow)
	}
}

// delayed takes an echo that met a queue. One that was sent before the last cut cannot show that it was too little.
func (ep *Endpoint) delayed(used int, sent time.Time) {
	w := &ep.Window
	if w.lead = min(w.lead+1, cutLead); w.lead < cutLead || sent.Before(w.cut) {
		return
	}
	w.limit, w.cut, w.cause = max(min(w.limit/2, used), minWindow), ep.env.Now(), Link
	if ep.Backlog() >= targetDelay/2 {
		w.cause = Processor
	}
}
