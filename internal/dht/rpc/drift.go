package rpc

import "time"

// Patience goes by the median of a long history of polls, which routine polls take over ten minutes to replace.
// After an overload every lookup would wait that much longer for the silent. Ordinary replies show far sooner that
// the median is out of date. An attacker decides how many of those there are, so they only cause new polls, and
// never count themselves.

const (
	// A reply that is quicker than the median adds one to the drift, and any other takes slowerWeight away. So it grows
	// only while over two thirds are quicker.
	slowerWeight, enoughDrift = 2, 24
	// One that takes under a third of the median adds so much more. An idle client has only a reply in 3 s to go by.
	muchQuickerWeight = 2
)

// noteRoundTrip takes that of any reply, and has the history replaced once most are quicker than it says.
func (ep *Endpoint) noteRoundTrip(took time.Duration) {
	if took >= ep.Gauge.median || ep.Gauge.Patience() == minPatience {
		ep.drift = max(ep.drift-slowerWeight, 0)
		return
	}
	ep.drift++
	if took < ep.Gauge.median/3 {
		ep.drift += muchQuickerWeight
	}
	// The quicker half of one lookup's replies all come first, so the rest are given their time.
	if ep.drift >= enoughDrift && !ep.drifting {
		ep.drifting = true
		ep.env.After(ep.Gauge.Patience(), ep.judgeDrift)
	}
}

func (ep *Endpoint) judgeDrift() {
	ep.drifting = false
	if ep.drift >= enoughDrift {
		ep.drift = 0
		ep.Remeasure()
	}
}
