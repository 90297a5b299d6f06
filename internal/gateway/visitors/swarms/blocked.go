package swarms

import (
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

// A sponsor is an owner whose record names the member that has a print.
type sponsor struct {
	owner record.Tag
	print uint16
}

// DropMembers takes out the members whom only blocked owners have named. A sync could take ten minutes to do that.
func (t *Table) DropMembers(blocked map[record.Tag]bool) {
	for i := 0; len(blocked) > 0 && i < len(t.shards); i++ {
		sh := &t.shards[i]
		sh.Lock()
		for _, s := range sh.swarms {
			s.dropMembers(blocked, t.order)
		}
		sh.Unlock()
	}
}

func (s *swarm) dropMembers(blocked map[record.Tag]bool, o order) {
	before := len(s.sponsors)
	sponsors := slices.DeleteFunc(s.sponsors, func(sp sponsor) bool { return blocked[sp.owner] })
	s.sponsors = sponsors
	for i := 0; len(sponsors) < before && i < 4; i++ {
		l := s.members.list(i/2, i%2)
		for at := l.len() - 1; at >= 0; at-- {
			if !slices.ContainsFunc(sponsors, func(sp sponsor) bool { return sp.print == o.print(l.peer(at)) }) {
				l.remove(at)
				s.hasChanged = true // Others may take its place.
			}
		}
	}
}
