// Package link is what a peer learns of its own connection from the fate of its
// requests: how long replies take, whether many are lost or late, and how many more
// it may send into silence. The zero value of each type is ready.
package link

import (
	"slices"
	"time"
)

// ReplyWait is how long a reply is still of use. Lookups go on much sooner.
const ReplyWait = 3 * time.Second

// lossyFor is how long requests are repeated after a sign of loss.
const lossyFor = 15 * time.Second

// A Gauge measures round trips and loss.
type Gauge struct {
	// millis are the latest of n round trips.
	millis [32]uint16
	n      int
	// Requests are repeated until repeatUntil. rescued is the share of the latest
	// replies that were to a repeat.
	repeatUntil time.Time
	rescued     float64
}

// Answered takes the time from a request's first copy to its reply.
func (g *Gauge) Answered(now time.Time, took time.Duration, toRepeat bool) {
	g.rescued -= g.rescued / 16
	if !toRepeat {
		g.millis[g.n%len(g.millis)] = uint16(took.Milliseconds())
		g.n++
		return
	}
	g.rescued += 1.0 / 16
	if g.rescued > 0.3 {
		g.SuspectLoss(now)
	}
}

// Patience returns how long to wait for a stranger before also asking another.
// It goes by the median, which peers who hurry or stall can hardly move.
func (g *Gauge) Patience() time.Duration {
	if g.n == 0 {
		return 300 * time.Millisecond
	}
	return min(max(g.median()*9/4, 50*time.Millisecond), ReplyWait*2/3)
}

// Sluggish reports whether round trips are longer than any distance explains. Then
// datagrams are queueing somewhere, and each one more makes that worse.
func (g *Gauge) Sluggish() bool { return g.n >= len(g.millis)/2 && g.median() > time.Second }

func (g *Gauge) median() time.Duration {
	scratch := g.millis
	sorted := scratch[:min(g.n, len(scratch))]
	slices.Sort(sorted)
	return time.Duration(sorted[len(sorted)/2]) * time.Millisecond
}

// SuspectLoss has requests repeated for a while, after too few were answered. It
// goes on only if that helps, so the dead and the blocked are not flooded.
func (g *Gauge) SuspectLoss(now time.Time) { g.repeatUntil = now.Add(lossyFor) }

// Lossy reports whether requests are to be repeated.
func (g *Gauge) Lossy(now time.Time) bool { return now.Before(g.repeatUntil) }
