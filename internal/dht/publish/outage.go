package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// A writer gives silent members over 20 s, so as not to pass over those who are only slow. That is of no use in an
// outage in which nothing can be saved. So an offer that drags on calls the roll early, and ends if the call fails.
// One that passes counts for nothing, since a saved version needs a call from after its receipts.

// outageCheck is how long an offer goes on before such a call, and between two.
const outageCheck = 2 * time.Second

func (o *offer) watchForOutage() {
	o.finder.Env.After(outageCheck, func() {
		switch {
		case !o.isOpen():
		case o.ifOutnumbered() == nil:
			o.watchForOutage()
		default:
			o.stopEarlyCall = o.finder.CallRoll(o.job, 0, slices.Max(o.roundTrips()), o.calledEarly)
		}
	})
}

func (o *offer) calledEarly(passed bool) {
	if passed || !o.isOpen() {
		return
	}
	o.result = o.ifOutnumbered()
	if o.result == nil {
		o.watchForOutage()
		return
	}
	o.lookup.Stop()
	o.cross()
}

// isOpen reports whether the offer is still collecting receipts from its one home.
func (o *offer) isOpen() bool { return !o.stopped && o.result == nil && o.salting == nil }

// ifOutnumbered returns the offer's result after a failed roll call, or nil if it is worth going on even then. It is
// while members answer late, and until those who answer have all that readers on this side need. Just after a fall in
// the answers, nothing shows yet whether the silent are slow. An offer then goes on if nobody waits for it, or if those
// who answer could all be Sybils.
func (o *offer) ifOutnumbered() *quorum.Write {
	w := o.write()
	mayWait := background(o.job) || o.lookup.ShareHeard() <= threat.MostSybils
	late := o.warned || o.finder.Endpoint.Gauge.SomeLate() || (w.SeemsSlow && mayWait)
	if late || w.Signers() < record.Quorum {
		return nil
	}
	w.Outnumbered, w.SeemsSlow = true, false
	for i, r := range w.Replicas {
		w.Replicas[i].Gone = !r.HasReplied()
	}
	if !quorum.IsForSilence(w.Verdict()) {
		return nil
	}
	return w
}
