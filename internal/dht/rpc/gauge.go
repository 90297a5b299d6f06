package rpc

import (
	"math"
	"slices"
	"time"
)

const (
	// samples is how many polls a Gauge goes by, to follow a change quickly. A third of the peers who lie
	// are half of so many once in 27 times, and half of history once in 15,000.
	samples, history = 32, 128
	// Patience is this many halves of the median round trip, which nine honest replies in ten beat.
	patienceHalves = 5
	// minPatience is what no measurement can take away. Attackers who answer at once
	// must not teach a peer to give honest ones less time than the open internet needs.
	minPatience = 300 * time.Millisecond
	// maxPatience keeps attackers who answer late from making ordinary lookups slow.
	maxPatience = time.Second
	// usualSpan is the time that UsualRate is an average over.
	usualSpan = 30 * time.Second

	unanswered = math.MaxUint16
)

// A Gauge measures how long peers take to answer, and how many do. Its samples must come
// from peers that we drew at random, one for each draw. Nothing that a stranger causes may
// be fed to it, or that stranger would decide what it says. The zero value is ready.
type Gauge struct {
	millis [history]uint16
	taken  int
	// median is that of the latest samples or of the whole history, whichever is longer.
	median time.Duration
	// usualSilence is a running average of the share of peers that do not answer.
	usualSilence float64
}

// A Sample is a poll that may yet be answered.
type Sample int

// Begin takes a poll that has been sent. It counts as unanswered until End.
func (g *Gauge) Begin() Sample {
	g.millis[g.taken%history] = unanswered
	g.taken++
	return Sample(g.taken - 1)
}

// End takes the round trip of a poll, however late.
func (g *Gauge) End(s Sample, took time.Duration) {
	if g.taken-int(s) <= samples {
		g.millis[s%history] = uint16(min(took.Milliseconds(), unanswered-1))
		g.median = max(g.medianOf(samples), g.medianOf(history))
	}
}

// Full reports whether g has all the samples that it has room for.
func (g *Gauge) Full() bool { return g.taken >= samples }

// Patience returns how long to give a peer in the ordinary course of a lookup.
func (g *Gauge) Patience() time.Duration { return min(g.FullPatience(), maxPatience) }

// FullPatience is Patience without its upper bound, for when too few have answered to go on without the rest.
func (g *Gauge) FullPatience() time.Duration {
	return max(g.median*patienceHalves/2, minPatience)
}

// ResponseRate returns the share of peers that have lately answered. Samples that have
// not been taken yet count as answered.
func (g *Gauge) ResponseRate() float64 {
	var room [samples]uint16
	return 1 - float64(min(g.taken, samples)-len(g.answered(room[:0], samples)))/samples
}

// UsualRate returns what ResponseRate has been over the last minute or so. Peers that have only
// become slow are heard again within that time, so it does not take them for gone.
func (g *Gauge) UsualRate() float64 { return 1 - g.usualSilence }

// Pass takes the time that has gone by since the last call, which should be a few seconds.
func (g *Gauge) Pass(d time.Duration) {
	g.usualSilence += (1 - g.ResponseRate() - g.usualSilence) * min(float64(d)/float64(usualSpan), 1)
}

func (g *Gauge) medianOf(n int) time.Duration {
	var room [history]uint16
	millis := g.answered(room[:0], n)
	if len(millis) == 0 {
		return 0
	}
	slices.Sort(millis)
	return time.Duration(millis[len(millis)/2]) * time.Millisecond
}

// answered appends the round trips of those of the last n polls that had a reply.
func (g *Gauge) answered(millis []uint16, n int) []uint16 {
	for i := max(g.taken-n, 0); i < g.taken; i++ {
		if took := g.millis[i%history]; took != unanswered {
			millis = append(millis, took)
		}
	}
	return millis
}
