package api

import (
	"errors"
	"fmt"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
)

// bringBack is what to do when too few members answer a roll call.
const bringBack = `"lanternway members" shows who does not answer. Ask them to start their nodes, or if those run, mend the way to them. ` +
	`If they are gone for good, run "lanternway forget PEERKEY" for each on a founder. They otherwise count for up to the network's longest lifetime.`

// lookupsFail says why the test lookup has not settled, and what mends that. Its words name no address, since /healthz
// shows them to anyone.
func lookupsFail(p patient) *Finding {
	if p.lookups == nil {
		return nil
	}
	f := &Finding{
		"lookups-fail", levelProblem, "Lookups are not settling", "A test lookup has had no answer for some seconds.",
		"Ask again in ten seconds, when the node knows why.",
	}
	var reason lanternway.Reason
	if e, ok := errors.AsType[*lanternway.UnsettledError](p.lookups); ok {
		reason = e.Reason
		f.Detail = "A lookup has timed out. " + reason.Sentence()
		f.Fix = `Wait a minute. If it lasts, "lanternway members" shows who does not answer.`
	}
	is := func(r lookup.Reason) bool { return string(reason) == r.String() }
	switch {
	case is(lookup.NoPeers) && p.BehindRouters == 0: // One whose clients are there is online, and is the member to join.
		f.Title = "Lookups fail: no member answers"
		f.Fix = `Check that this machine is online. If so, get a link from a member whose node works, and run "lanternway join LINK".`
	case is(lookup.WrongClock):
		f.Title, f.Fix = "Lookups fail: the clock is wrong", "Turn on automatic time for this machine."
	case is(lookup.Overloaded):
		f.Title, f.Fix = "Lookups fail: overloaded", "Make fewer calls at once, and check this machine's connection."
	case is(lookup.UnverifiedNetwork):
		f.Title = "Lookups fail: this may not be the whole network"
		f.Fix = `Wait a minute. If it lasts, get a link from a member whose node works, and run "lanternway join LINK".`
	case is(lookup.NetworkSplit):
		f.Title = "Lookups fail: the network may be split"
		f.Fix = bringBack
	case p.StoreLost && p.awaited == 0:
		f.Title = "Lookups fail: this node may lack the community's records"
		f.Fix = "Restore a recent data folder, or bring back an earlier member that others can reach. If there is none, " +
			`run "lanternway forget --anew", which starts the community anew.`
	case is(lookup.HoldersLost) && !p.StoreLost:
		f.Title = "Lookups fail: the community's records may be lost"
		f.Fix = "Restore the founder's data folder, or bring back an earlier member that others can reach. If there is none, " +
			`the operator of the founder, or of the member that has replaced it, can start the community anew: "lanternway status" there says how.`
	case p.awaited > 0:
		f.Title = "Lookups fail: waiting for missing members"
		f.Detail += fmt.Sprintf(" Members who may have saved records meanwhile, and do not answer: %d.", p.awaited)
		f.Fix = `"lanternway forget" lists them. Have them start their nodes, or run "lanternway forget PEERKEY" for each that is gone for good.`
	case is(lookup.HoldersCatchingUp):
		f.Title = "Lookups fail: the holders are catching up"
		f.Fix = `Wait a minute. If it lasts, they are waiting for a missing member: their operators should see "lanternway status".`
	}
	return f
}
