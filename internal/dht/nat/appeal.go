package nat

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A peer polls its own zone and column, and a few thousand IDs can be half of both. They could then vote a whole home
// to false addresses, and be left as its only members. So before a member gives up its address, homes that are drawn
// from all over the network must vote the same way. That takes a real move two lookups.

// maxSurveys is enough for a real move to be carried against the two fifths who may deny it.
const maxSurveys = 16

// An appeal is that second vote.
type appeal struct {
	votes Address
	// left is how many more homes it may survey, or 0 if none is under way.
	left int
}

// appealed reports whether a move must wait for an appeal, and begins one if so. None is needed where the zone is
// everyone, or once the address is abandoned. Surveys go by IPv4 if that works, so they can then speak only for that.
func (m *Monitor) appealed(f *family) bool {
	abandoned := f.isAbandoned(m.env.Now())
	surveyed := f.ip == wire.IPv4 || !m.ep.Families.Working[wire.IPv4]
	if m.Survey == nil || !f.open || !f.public.IsValid() || abandoned || !surveyed || membership.NarrowestZone(m.members.Size()) == 0 {
		return false
	}
	a := &f.inquire().appeal
	if a.left == 0 {
		*a = appeal{left: maxSurveys}
		a.votes.Assume(f.public)
		m.survey(f, f.public)
	}
	return true
}

func (m *Monitor) survey(f *family, standing netip.AddrPort) {
	m.Survey(keyspace.All.Pick(m.env.Rand), func(seenAt []netip.AddrPort) {
		a := &f.inquire().appeal
		if f.public != standing {
			a.left = 0
			return
		}
		for _, addr := range seenAt {
			if addr.IsValid() && wire.IPOf(addr) == f.ip {
				a.votes.Vote(f.inward(addr))
			} else {
				a.votes.Abstain(standing)
			}
		}
		a.left--
		switch seen := a.votes.Get(); {
		case seen == f.votes.Get() && seen != standing:
			a.left = 0
			m.adopt(f, seen)
		case a.left > 0 && a.votes.Unsure():
			m.survey(f, standing)
		default:
			a.left = 0
			f.votes.Assume(standing)
		}
	})
}
