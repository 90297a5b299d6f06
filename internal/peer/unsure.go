package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Sybils answer whatever happens. So when honest peers do not, those who are left
// can pass for the whole network. These are the two signs of that which a peer can see.
var (
	errUnintroduced = errors.New("most of the peers that this node started from do not answer, and the rest may be hiding the network from it")
	errSlow         = errors.New("many peers answer too late to be heard; this machine or its link may be overloaded")
)

// unsure returns why the peers that answer may be no fair sample of those that are there.
func (p *Peer) unsure() error {
	switch {
	case p.introduction.needed > 0:
		return errUnintroduced
	case p.lateness.Slow():
		return errSlow
	}
	return nil
}

// An introduction is over once enough of the peers that we started from have
// answered for one of them to be honest. On the small side of a partition, one
// newcomer in ten hears only from its Sybils.
type introduction struct {
	founders []identity.Key
	unheard  []wire.Contact
	needed   int
	// joined is when the peer first had.
	joined time.Time
}

func newIntroduction(founders []identity.Key, given []wire.Contact) introduction {
	var unheard []wire.Contact
	for _, c := range given {
		if !slices.ContainsFunc(unheard, func(other wire.Contact) bool { return other.Key == c.Key }) {
			unheard = append(unheard, c)
		}
	}
	// So few were picked by hand, and are all that there is to go on.
	if len(unheard) < enoughSeeds {
		return introduction{}
	}
	return introduction{founders: founders, unheard: unheard, needed: min(len(unheard)/2+1, enoughSeeds)}
}

func (in *introduction) heard(now time.Time, key identity.Key) {
	if in.needed == 0 {
		return
	}
	before := len(in.unheard)
	in.unheard = slices.DeleteFunc(in.unheard, func(c wire.Contact) bool { return c.Key == key })
	in.needed -= before - len(in.unheard)
	// One who comes back after long shows that the outage is over. The others may have left meanwhile.
	back := len(in.unheard) < before && !in.joined.IsZero() && now.Sub(in.joined) > unnoticed
	if in.needed == 0 || back || slices.Contains(in.founders, key) {
		*in = introduction{}
	}
}

func (p *Peer) checkIntroduction() {
	if in := &p.introduction; in.needed > 0 && p.joining.joined {
		if in.joined.IsZero() {
			in.joined = p.now
		}
		for _, c := range p.sample(in.unheard, greeted) {
			p.ping(c, ignore)
		}
	}
}
