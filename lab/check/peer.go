package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A peer is one identity's whole life.
type peer struct {
	history.Peer
	honest bool

	awake   []span // When it was up and not paused, with the clock that it began with.
	serving []span // When it was awake and serving, at one address.
	wipes   []wipe
	returns []time.Duration   // When it was started again.
	jumps   []*history.Change // Of its clock.
}

// A wipe is a restart on a disk that holds only what was written up to asOf.
type wipe struct{ at, asOf time.Duration }

const longAgo = -history.Forever

// live works out p's spans from the changes that happened to it, which are in time order.
func (p *peer) live(changes []*history.Change) {
	up, paused, serves := p.Settled, false, p.Settled && !p.NAT
	p.awake, p.serving = turn(nil, up, longAgo), turn(nil, serves, longAgo)
	for _, c := range changes {
		switch c.Kind {
		case history.Started:
			if len(p.awake) > 0 {
				p.returns = append(p.returns, c.At)
			}
			up, paused, serves = true, false, false
			switch c.Disk {
			case history.EmptyDisk:
				p.wipes = append(p.wipes, wipe{c.At, longAgo})
			case history.OldDisk:
				p.wipes = append(p.wipes, wipe{c.At, c.DiskAsOf})
			}
		case history.Stopped:
			up = false
		case history.Paused, history.Resumed:
			paused = c.Kind == history.Paused
		case history.Serving, history.Client:
			serves = c.Kind == history.Serving
		case history.ClockSet:
			p.jumps = append(p.jumps, c)
		case history.Rebound:
			p.serving = turn(p.serving, false, c.At)
		}
		// Others refuse a peer whose clock is far off, so it is held only to what it returns, as one that is paused is.
		awake := up && !paused && p.clockAt(c.At) == p.Clock
		p.awake, p.serving = turn(p.awake, awake, c.At), turn(p.serving, awake && serves, c.At)
	}
}

// justRestarted reports whether p had been started again in the minute before t.
func (p *peer) justRestarted(t time.Duration) bool {
	return slices.ContainsFunc(p.returns, func(at time.Duration) bool { return span{at, at + grace}.holds(t) })
}

// clockAt returns how far p's clock was ahead at t.
func (p *peer) clockAt(t time.Duration) time.Duration {
	for _, c := range slices.Backward(p.jumps) {
		if c.At <= t {
			return c.Clock
		}
	}
	return p.Clock
}

// turn opens or closes the last of the spans, unless it is that way already.
func turn(spans []span, on bool, at time.Duration) []span {
	open := len(spans) > 0 && spans[len(spans)-1].until == history.Forever
	if on && !open {
		return append(spans, span{at, history.Forever})
	}
	if open && !on {
		spans[len(spans)-1].until = at
	}
	return spans
}

func (p *peer) awakeThroughout(start, end time.Duration) bool {
	return slices.ContainsFunc(p.awake, func(s span) bool { return s.covers(start, end) })
}

func (p *peer) awakeDuring(start, end time.Duration) bool {
	return slices.ContainsFunc(p.awake, func(s span) bool { return s.touches(start, end) })
}

func (p *peer) servingThroughout(start, end time.Duration) bool {
	return slices.ContainsFunc(p.serving, func(s span) bool { return s.covers(start, end) })
}

// awakeUntil returns when p was next stopped or paused, from t on.
func (p *peer) awakeUntil(t time.Duration) time.Duration {
	for _, s := range p.awake {
		if s.holds(t) {
			return s.until
		}
	}
	return t
}

// remembers reports whether what p wrote to its disk during a call is sure to be there still at t.
func (p *peer) remembers(call history.Call, t time.Duration) bool {
	return !slices.ContainsFunc(p.wipes, func(w wipe) bool {
		return call.Start < w.at && w.at <= t && w.asOf < call.End
	})
}

// holds reports whether p, having stored a record during a call, is honest and up with its disk from start to end.
func (p *peer) holds(call history.Call, start, end time.Duration) bool {
	return p.honest && p.awakeThroughout(start, end) && p.remembers(call, end)
}

// keeps reports whether p, having stored a record during a call, is honest and up with its disk at t, or when it next
// is up.
func (p *peer) keeps(call history.Call, t time.Duration) bool {
	i := slices.IndexFunc(p.awake, func(s span) bool { return t < s.until })
	return p.honest && i >= 0 && p.remembers(call, max(t, p.awake[i].from))
}
