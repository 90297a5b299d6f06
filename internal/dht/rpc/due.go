package rpc

import "time"

// Left returns how much longer f will be Waiting, if no more replies come. A request
// that is still in our own queue has all of its wait before it, so the figure may stand still.
func (f *Fanout) Left() time.Duration {
	last, unsent := f.awaited()
	return max(unsent, f.timeLeft(last))
}

// Slowest returns the round trip that a share of the replies to polls took at least.
func (g *Gauge) Slowest(share float64) time.Duration { return leastOf(g.sorted(History), share) }
