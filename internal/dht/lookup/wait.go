package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// This file decides for how long the silent are waited for. That never depends on how many have answered or on what
// they say, since an attacker can place a quorum of quick IDs beside a key. docs/design/lookup.md derives the times.

// leastWait is twice the median round trip of the open internet.
const leastWait = 240 * time.Millisecond

// patience is how long a peer that is asked now is waited for. If a lister's reply has led to the request, a slow lister has
// used up some of that time, or any lister could double a lookup's length. The quicker ones do not change it.
func (l *Lookup) patience(lister *Peer) time.Duration {
	usual := l.Endpoint.Gauge.Patience()
	whole, least, listing := usual, usual*2/5, usual/5
	if l.isOrdinary() {
		whole, least, listing = l.wait, usual/5, listingTime(l.wait)
	}
	switch {
	case l.last.round > 0 && !l.isOrdinary():
		return l.Endpoint.Gauge.FullPatience()
	case lister == nil:
		return whole
	case l.guidance.needed:
		return whole // The slow lister may be the only honest one.
	}
	return min(max(whole+listing-lister.Took, least), whole)
}

// readersWait returns how long a reader gives a member, whoever else has answered. That is a patience or a little more.
//
// It is about the time in which five replies in six come. Sybils who answer polls at once make that seem shorter than
// it is. They cannot take it below leastWait, so whatever is measured beyond that counts twice, to make up for them.
// Those who answer late can stretch it, so it is also bounded by the patience, which follows the median.
func readersWait(g *rpc.Gauge) time.Duration {
	measured := leastWait + 2*(g.Slowest(1.0/6)-leastWait)
	return min(max(measured, g.Patience()), g.Patience()*6/5)
}

// listingTime is how long a lister may take before the members whom it names get less than a reader's wait.
func listingTime(wait time.Duration) time.Duration { return wait * 3 / 10 }

// waiting reports whether the lookup must give someone more time. If so, advance will be called again.
func (l *Lookup) waiting() bool { return l.awaitsListers() || l.asking.Waiting() }

// isOrdinary reports whether this is an ordinary reading, on its first or second try, in a network that is not slow.
func (l *Lookup) isOrdinary() bool {
	early := l.last.round <= 1 && l.doubts == 0 && !l.guidance.needed
	prompt := l.Endpoint.Gauge.FullPatience() == l.Endpoint.Gauge.Patience()
	return l.readsAsUsual() && early && prompt
}

// honestMayComeLate reports whether the only honest holders may be asked later than usual. They are named later in a
// dense home, and held back while a crowd's proof is awaited. A source is named only by those who answer.
func (l *Lookup) honestMayComeLate() bool {
	if l.lists.fresh || l.Attacked() {
		return true
	}
	awaited := func(s *source) bool { return len(s.namers) > 2 && !s.heard() }
	return l.members.moreThan(denseCount*(1+l.last.rings)) || slices.ContainsFunc(l.sources.named, awaited)
}

// readsAsUsual reports whether the lookup is that of a reader who has no doubt about its lists.
func (l *Lookup) readsAsUsual() bool { return l.plan.Reader && l.expected == 0 }
