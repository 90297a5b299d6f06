package rpc

import "time"

// Patience goes by the median of a long history of polls, which routine polls take over ten minutes to replace.
// After an overload every lookup would wait that much longer for the silent. Ordinary replies show far sooner that
// the median is out of date. An attacker decides how many of those there are, so they only cause new polls, and
// never count themselves.

const (
	// A reply that is quicker than the median adds one to the drift, and any other takes slowerWeight away. So it grows
	// only while over two thirds are quicker. Where half are, it reaches enoughDrift once in 100,000 tries.
	slowerWeight, enoughDrift = 2, 24
)

// noteRoundTrip takes that of any reply, and has the history replaced once most are quicker than it says.
func (ep *Endpoint) noteRoundTrip(took time.Duration) {
	if took >= ep.Gauge.median || ep.Gauge.Patience() == minPatience {
		ep.drift = max(ep.drift-slowerWeight, 0)
		return
	}
	ep.drift++
	if ep.drift == enoughDrift {
		ep.drift = 0
		ep.env.After(0, ep.Remeasure)
	}
}
