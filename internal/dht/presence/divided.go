package presence

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// This file tells whether the network may be divided, so that a peer whom its witnesses deny may be running on the
// other side. A roll call from a few seconds ago will do, since witnesses deny a peer only once a partition is a
// Lifetime old.

// If over dividedShare of the members are silent, the network may be divided. Usually 15% are.
const dividedShare = 0.35

// undivided is the rollcall.Bar for that. Fewer than a quorum are no network of their own.
func undivided(n float64) float64 { return min((1-dividedShare)*n, n-record.Quorum) }

// callRoll has k reviewed once the members have answered, if only that keeps the peer from being gone.
func (k *check) callRoll() {
	denies := func(l *lead) bool { return l.roll != nil && k.mostDeny(l.roll.witnesses) }
	if k.leaveRoll == nil && slices.ContainsFunc(k.leads, denies) {
		call := rollcall.Call{Job: new(rpc.Job), Bar: undivided, Since: k.env.Now().Add(-rollcall.Lifetime)}
		k.leaveRoll = k.Roll.Call(call, func(passed bool) {
			k.undivided = passed
			k.review()
		})
	}
}
