package query

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has a reader hear the holders of home 0 beside a crowd. For some minutes not every owner sees that crowd,
// and the holders have not copied all of the key. So they may have the only copy of a version. The crowd, which answers
// at once, cannot speak for them. Nor can the salted homes, where anyone may have stored a decoy or an old version.

// On an ordinary day about usuallyGone of a home's members have left, and one in blockedShare of all who are asked is
// blocked from the reader or loses a packet.
const usuallyGone, blockedShare = membership.HomeSize / 6, 14

// mayLeaveHome reports whether the lookup of home 0 may end. Until then it asks again, also through other members.
func (g *Reading) mayLeaveHome(home *lookup.Lookup) bool {
	s := g.search
	if s == nil {
		return true
	}
	return s.attendance(home).suffices() && g.env.Since(g.asked) >= s.wait(home)
}

// wait returns how long the unheard members of home 0 get. The more they are, the less churn explains them.
func (s *search) wait(home *lookup.Lookup) time.Duration {
	if !s.attendance(home).quorate() {
		return rpc.ReplyWait
	}
	if !home.Crowded() {
		return 0
	}
	if len(s.elders.Members) == 0 && home.LonersUnheard() {
		return rpc.ReplyWait
	}
	asked, unheard := len(home.Members()), home.Unheard()
	if len(s.elders.Members) > 0 {
		asked = len(s.elders.Members)
		unheard = slices.DeleteFunc(unheard, func(p *lookup.Peer) bool { return !s.isElder(p) })
	}
	// A quorum of them may be all the honest holders, and gets as long as any reply can take.
	const most = lookup.Quorum - usuallyGone
	unexplained := min(len(unheard)-asked/blockedShare-usuallyGone, most)
	return time.Duration(unexplained) * rpc.ReplyWait / most
}

// An attendance is how the elders have replied.
type attendance struct {
	known bool
	// expected is their number, less the silent beyond a home's usual size, who may have been placed there.
	expected, answered, refused int
}

func (s *search) attendance(home *lookup.Lookup) attendance {
	a := attendance{known: s.elders.Known, expected: min(len(s.elders.Members), membership.HomeSize)}
	members := home.Members()
	for _, elder := range s.elders.Members {
		outcome := lookup.Unasked
		for _, p := range members {
			if p.Contact.Key == elder.Key {
				outcome = max(outcome, p.Outcome)
			}
		}
		if outcome >= lookup.Lied {
			a.answered++
		} else if outcome == lookup.Refused {
			a.refused++
		}
	}
	if home.Crowded() {
		// Liars who say that they are busy can then hold readers up, but only while their crowd is new.
		a.expected = max(a.expected, a.answered+a.refused)
	}
	return a
}

// quorate reports whether most of the elders have answered, and enoughVoters unless they are fewer.
func (a attendance) quorate() bool {
	return a.known && a.answered >= min(max(a.expected/2+1, enoughVoters), a.expected)
}

// suffices reports whether more elders have answered than Sybils explain, and than are too busy to. Otherwise the
// reading times out, since a crowd can flood the honest ones until they seem to be gone.
func (a attendance) suffices() bool {
	if a.quorate() {
		return true
	}
	return float64(a.answered) >= threat.Plenty*float64(a.expected) && a.answered > a.refused
}

func (s *search) isElder(p *lookup.Peer) bool { return isAmong(p, s.elders.Members) }

func isAmong(p *lookup.Peer, contacts []wire.Contact) bool {
	return slices.ContainsFunc(contacts, func(c wire.Contact) bool { return c.Key == p.Contact.Key })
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
