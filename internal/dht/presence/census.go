package presence

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/census"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file tells whether the network may be divided, so that a peer whom its witnesses deny may be running on the
// other side. The witnesses and the polls are a sample. Unless that is clear, a census decides. One from a few seconds
// ago will do, since witnesses deny a peer only once a partition is a Lifetime old.

// If over dividedShare of the members are silent, the network may be divided. Usually 15% are.
const dividedShare = 0.35

// countedSince returns how old a census may be.
func (k *check) countedSince() time.Time { return k.env.Now().Add(-census.Lifetime) }

// awaitCensus has k reviewed as the members answer a census, if only that keeps the peer from being gone.
func (k *check) awaitCensus() {
	denies := func(l *lead) bool { return l.roll != nil && k.mostDeny(l.roll.witnesses) }
	if k.leaveCensus == nil && k.Census.Possible(k.countedSince()) && slices.ContainsFunc(k.leads, denies) {
		k.leaveCensus = k.Census.Take(census.FirstWave, k.review)
	}
}

// mayBeDivided reports whether so many members are silent that they may be a network of their own, with the peer.
// The witnesses on a list count as silent unless they deny it.
func (k *check) mayBeDivided(list []wire.Contact) bool {
	size, witnesses := k.members.Size(), float64(len(list))
	silent, others := witnesses-float64(k.count(list, denial)), max(size-witnesses, 0)
	if size > census.FirstWave {
		// Witnesses who all answer are a better sample than polls that may be minutes old.
		sampled := witnesses + rpc.Samples
		there := (witnesses - silent + rpc.Samples*k.ep.Gauge.ResponseRate()) / sampled
		if silent == 0 || census.Clears(there, sampled, size, 1-dividedShare) {
			return false
		}
	}
	count := k.Census.Count(k.countedSince())
	rest := count.All
	if rest.Asked == 0 {
		return true
	}
	for _, witness := range list {
		asked, heard := k.Census.Asked(witness.Position)
		if asked {
			rest.Asked--
		}
		if heard {
			rest.Heard--
		}
	}
	if count.Everyone {
		others = float64(rest.Asked) // The size may still have members who have lapsed.
	}
	silent += others * (1 - rest.Share())
	return !count.Clears(1-silent/size, size, 1-dividedShare) && math.Round(silent) >= record.Quorum
}
