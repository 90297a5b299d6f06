package query

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has a reader hear the elders of home 0 while its crowd is new. For some minutes not every owner sees
// that crowd, and the holders have not copied all of the key. So the elders may have the only copy of a version,
// and the crowd, which answers at once, must not make up a quorum in their place.

// heardElders reports whether the lookup of home 0 may end: most of the elders have answered, or they have had as
// long as a slow member gets and are not merely busy. Until then the lookup asks again, also through other members.
func (g *Reading) heardElders(home *lookup.Lookup) bool {
	s := g.search
	if s == nil {
		return true
	}
	if g.env.Since(g.asked) >= rpc.ReplyWait {
		return !s.eldersAreBusy(home)
	}
	answered := s.countElders(home, func(p *lookup.Peer) bool { return p.Outcome >= lookup.Lied })
	needed := min(max(len(s.elders)/2+1, enoughVoters), len(s.elders))
	return s.knowsElders && answered >= needed
}

// eldersAreBusy reports whether two thirds of the elders have only said that they are busy. The reading then times
// out. Liars can say so too, but so many of them would have won the key's page before the crowd came.
func (s *search) eldersAreBusy(home *lookup.Lookup) bool {
	busy := s.countElders(home, func(p *lookup.Peer) bool { return p.Outcome == lookup.Refused })
	replied := s.countElders(home, (*lookup.Peer).Replied)
	return busy >= enoughVoters && 3*busy >= 2*replied
}

// countElders counts the elders whom the lookup of home 0 has asked, and who pass a test.
func (s *search) countElders(home *lookup.Lookup, test func(*lookup.Peer) bool) (n int) {
	members := home.Members()
	for _, elder := range s.elders {
		if slices.ContainsFunc(members, func(p *lookup.Peer) bool { return p.Contact.Key == elder.Key && test(p) }) {
			n++
		}
	}
	return n
}

func (s *search) isElder(p *lookup.Peer) bool {
	return slices.ContainsFunc(s.elders, func(c wire.Contact) bool { return c.Key == p.Contact.Key })
}

// dismissCrowd spares the juniors of home 0 the questions about owners that they have not listed. Any owner writes
// to the elders first, and a hundred more requests would fill a reader's uplink.
func (t *tally) dismissCrowd(home *lookup.Lookup, s *search) {
	for _, w := range t.witnesses {
		if w.about.Point == home.Point() && !s.isElder(w.Peer) {
			w.whole = true
		}
	}
}
