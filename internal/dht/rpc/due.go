package rpc

import "time"

// Left returns how much longer f will be Waiting, if no more replies come. A request
// that is still in our own queue has all of its wait before it, so the figure may stand still.
func (f *Fanout) Left() (left time.Duration) {
	for _, r := range f.requests {
		switch {
		case !f.awaits(r):
		case r.sent.IsZero():
			left = max(left, r.wait)
		default:
			left = max(left, f.ep.timeLeft(r.sent, r.wait))
		}
	}
	return left
}
