package dht

import "time"

// feelGap is how long a peer whose status is being shown goes without a reply before it asks for one, and then again.
const feelGap = 1500 * time.Millisecond

// AskedInVain returns for how long the peer has asked in vain for a sign of life. An idle peer seldom asks anything, so
// each call has it ask, unless it has just done so or been answered.
func (p *Peer) AskedInVain(now time.Time) time.Duration {
	p.Wake(now)
	w := &p.watch
	if p.env.Since(w.heard) < feelGap {
		return 0
	}
	if !w.firstFelt.After(w.heard) {
		w.firstFelt = p.env.Now()
	}
	asked := max(w.lastFelt.Sub(w.firstFelt), 0)
	if p.env.Since(w.lastFelt) >= feelGap {
		w.lastFelt = p.env.Now()
		p.askAnswerers()
	}
	return asked
}
