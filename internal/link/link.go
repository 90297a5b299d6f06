// Package link is what a peer learns of its own connection from the fate of its
// requests: whether many are lost, and how many more
// it may send into silence. The zero value of each type is ready.
package link

import "time"

// ReplyWait is how long a reply is still of use. Lookups go on much sooner.
const ReplyWait = 3 * time.Second

// Patience is how long to wait for a peer before also asking another. It is fixed,
// so that no peer can shorten or lengthen it by the timing of its replies.
const Patience = 300 * time.Millisecond

// lossyFor is how long requests are repeated after a sign of loss.
const lossyFor = 15 * time.Second

// A Gauge measures loss.
type Gauge struct {
	// Requests are repeated until repeatUntil. rescued is the share of the latest
	// replies that were to a repeat.
	repeatUntil time.Time
	rescued     float64
}

// Answered takes a reply, which may be to a repeat of its request.
func (g *Gauge) Answered(now time.Time, toRepeat bool) {
	g.rescued -= g.rescued / 16
	if !toRepeat {
		return
	}
	g.rescued += 1.0 / 16
	if g.rescued > 0.3 {
		g.SuspectLoss(now)
	}
}

// SuspectLoss has requests repeated for a while, after too few were answered. It
// goes on only if that helps, so the dead and the blocked are not flooded.
func (g *Gauge) SuspectLoss(now time.Time) { g.repeatUntil = now.Add(lossyFor) }

// Lossy reports whether requests are to be repeated.
func (g *Gauge) Lossy(now time.Time) bool { return now.Before(g.repeatUntil) }
