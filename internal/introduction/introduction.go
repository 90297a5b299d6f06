// Package introduction says when a newcomer may trust that it has met the network: once
// enough of the peers that it started from have answered for one of them to be honest.
// On the small side of a partition, one newcomer in ten hears only from its Sybils.
package introduction

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Enough is how many independent starts make it safe to take one of them for honest.
const Enough = 6

// long is a silence after which a peer that answers must have been cut off from us.
const long = time.Minute

// An Introduction follows who has answered. The zero value is over.
type Introduction struct {
	founders []identity.Key
	unheard  []wire.Contact
	needed   int
	// retried is the time of the first Retry.
	retried time.Time
}

// New begins an introduction to the given peers. Any one of the founders is enough.
func New(founders []identity.Key, given []wire.Contact) Introduction {
	var unheard []wire.Contact
	for _, c := range given {
		if !slices.ContainsFunc(unheard, func(other wire.Contact) bool { return other.Key == c.Key }) {
			unheard = append(unheard, c)
		}
	}
	// So few were picked by hand, and are all that there is to go on.
	if len(unheard) < Enough {
		return Introduction{}
	}
	return Introduction{founders: founders, unheard: unheard, needed: min(len(unheard)/2+1, Enough)}
}

// Over reports whether enough have answered.
func (in *Introduction) Over() bool { return in.needed == 0 }

// Heard takes a reply from any peer.
func (in *Introduction) Heard(now time.Time, key identity.Key) {
	if in.Over() {
		return
	}
	if slices.Contains(in.founders, key) {
		*in = Introduction{}
		return
	}
	i := slices.IndexFunc(in.unheard, func(c wire.Contact) bool { return c.Key == key })
	if i < 0 {
		return
	}
	in.unheard = slices.Delete(in.unheard, i, i+1)
	in.needed--
	// One who comes back after long shows that the outage is over. The others may have left meanwhile.
	back := !in.retried.IsZero() && now.Sub(in.retried) > long
	if in.needed == 0 || back {
		*in = Introduction{}
	}
}

// Retry returns whom to ask again, for a peer that has joined without them.
func (in *Introduction) Retry(now time.Time) []wire.Contact {
	if !in.Over() && in.retried.IsZero() {
		in.retried = now
	}
	return in.unheard
}
