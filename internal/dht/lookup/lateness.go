package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// Controls who answer show that the silent members would have answered too, if they were there. That holds only if
// those members have had as long as the controls took, and if the network has not stalled in between.
// This file leaves out the controls who show no such thing.

// LateAnswer is a round trip that one honest peer in 1,000 exceeds on an ordinary day.
const LateAnswer = time.Second

// noteWaitedOut is called when every request so far has left the peer's own queue, and has had its time.
func (l *Lookup) noteWaitedOut() {
	for _, p := range l.members {
		if p.waitedOut == 0 {
			p.waitedOut = l.Env.Since(l.began)
		}
	}
	l.reviewListers()
}

// reviewListers finds the controls whose answers say nothing yet about the home's silence. A slow one that has named
// no members goes with those who have.
func (l *Lookup) reviewListers() {
	var listers []*Peer
	some := false
	for _, list := range l.lists.all {
		if list.from != nil && list.ring == 0 {
			list.from.premature = 3*l.namesLackingTime(list) > len(list.names)
			listers, some = append(listers, list.from), some || list.from.premature
		}
	}
	for _, p := range l.trail.controls {
		if p.Took > l.Endpoint.Gauge.Patience() && !slices.Contains(listers, p) {
			p.premature = some
		}
	}
}

// namesLackingTime counts the members of the home in a list who could be as slow as its lister, and still be unheard.
// Queues grow, so they get half as much again as the lister was overdue.
func (l *Lookup) namesLackingTime(list *list) (n int) {
	near, age := l.near(), l.Env.Since(l.began)
	extra := (list.from.Took - l.Endpoint.Gauge.Patience()) * 3 / 2
	toBeAsked := l.plan.Question != nil && (list.late || l.lists.fresh)
	for _, p := range list.names {
		lacks := p.Outcome == Unasked && toBeAsked
		if p.Outcome == Waiting {
			lacks = p.waitedOut == 0 || age-p.waitedOut < extra
		}
		if lacks && near.Has(p.Contact.Position) {
			n++
		}
	}
	return n
}

// currentControls returns the controls who show how the network is answering now, and when the first was asked.
// That is all of them, unless those of the last phase have fared much worse than the first listers.
func (l *Lookup) currentControls() (controls []*Peer, since time.Time) {
	all := l.trail.controls
	first := slices.IndexFunc(all, func(p *Peer) bool { return !p.Asked.Before(l.last.began) })
	// With a list of age there were no first listers, though members who were asked then may have become controls.
	if l.lists.ofAge || first <= 0 || len(all)-first < routing.Paths/2 {
		return all, l.began
	}
	if answerRate(all[first:]) >= answerRate(all[:first])*lossyRate {
		return all, l.began
	}
	return all[first:], l.last.began
}

// othersAnswerLate reports whether there is a sign of overload that death does not give. Sybils can give it too.
func (l *Lookup) othersAnswerLate() bool {
	ep, controls := l.Endpoint, l.trail.controls
	return 16*countLate(controls) > len(controls) || ep.Gauge.SomeLateNow() || ep.Warnings.Some(l.Env.Now())
}

// plentyAnswerLate reports whether more of the first controls have than Sybils explain. Later ones have had less time
// to.
func (l *Lookup) plentyAnswerLate() bool {
	first := l.trail.controls[:min(len(l.trail.controls), routing.Paths)]
	return float64(countLate(first)) >= rpc.Plenty*routing.Paths
}

func countLate(controls []*Peer) (late int) {
	for _, p := range controls {
		// The Took of a member includes its lost tries, and our own queue.
		if cmp.Or(p.RoundTrip, p.Took) > LateAnswer || p.busy {
			late++
		}
	}
	return late
}
