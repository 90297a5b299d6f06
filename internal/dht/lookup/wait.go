package lookup

import "time"

// This file decides for how long the silent are waited for. That never depends on how many have answered or on what
// they say, since an attacker can place a quorum of quick IDs beside a key. docs/design/lookup.md derives the times.

// patience is how long a peer that is asked now is waited for. If a lister's reply has led to the request, a slow lister has
// used up some of that time, or any lister could double a lookup's length. The quicker ones do not change it.
func (l *Lookup) patience(lister *Peer) time.Duration {
	switch patience := l.Endpoint.Gauge.Patience(); {
	case l.last.round > 0:
		return l.Endpoint.Gauge.FullPatience()
	case lister == nil:
		return patience
	default:
		return min(max(patience*6/5-lister.Took, patience*2/5), patience)
	}
}

// grace is the last fifth of each wait. It brings one honest reply in 14, which a reader needs only if it would
// otherwise go into the last phase. Where the patience has been cut short at its bound, there is none to spare.
func (f Finder) grace() time.Duration {
	return max(f.Endpoint.Gauge.Patience()-f.Endpoint.Gauge.FullPatience()*4/5, 0)
}

// Wait returns how long a reader gives a member, from when its request has left, if a quorum has answered.
func (f Finder) Wait() time.Duration { return f.Endpoint.Gauge.Patience() - f.grace() }

// waiting reports whether the lookup must give someone more time. If so, advance will be called again.
func (l *Lookup) waiting() bool {
	if !l.listing.Waiting() && !l.asking.Waiting() {
		return false
	}
	if !l.mayForgoGrace() {
		return true
	}
	if left := max(l.listing.Left(), l.asking.Left()); left > l.grace() {
		l.Env.Reset(&l.graceBegins, left-l.grace())
		return true
	}
	return !l.quorumSettles()
}

// mayForgoGrace reports whether this is an ordinary reading. In a dense home the honest members are named later.
func (l *Lookup) mayForgoGrace() bool {
	firstTry := l.last.round == 0 && l.doubts == 0
	usualHome := len(l.members) <= denseCount && !l.crowded
	return l.readsAsUsual() && firstTry && usualHome
}

// readsAsUsual reports whether the lookup is that of a reader who has no doubt about its lists.
func (l *Lookup) readsAsUsual() bool { return l.plan.Reader && l.expected == 0 }
