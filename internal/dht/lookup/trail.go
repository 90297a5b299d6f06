package lookup

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// sybilShare is the share of the members that the promises allow to be Sybils.
const sybilShare = 0.2

// sybilMembers is what that share of all IDs comes to among the members, if a third of the honest peers are behind
// NATs.
const sybilMembers = 0.27

// A trail is everyone whom a lookup has asked. It is also a sample of how the network is answering just now.
type trail struct {
	// steps are all who were asked, in order. controls are the listers among them that the lookup drew at random.
	steps, controls []*Peer
	paths           int
	// unfair says that some controls were drawn while the peer had no list, and so from those who had answered it before.
	// listless says that this was ever so.
	unfair, listless bool
	// drawnOut says that the last draw brought no new control.
	drawnOut bool
	// listed is when such a lookup found that the list had come.
	listed time.Time
}

// newPath returns the first step of a path, which is a peer of our own choosing or our own list.
func (t *trail) newPath() Step {
	t.paths++
	return Step{Path: t.paths - 1, By: -1}
}

// root returns a peer that begins a path.
func (t *trail) root(c wire.Contact) *Peer {
	p := &Peer{Step: t.newPath()}
	p.Contact = c
	return p
}

// note books a request to p.
func (t *trail) note(now time.Time, p *Peer) {
	if p.Outcome == Unasked {
		p.Outcome, p.Asked, p.index = Waiting, now, len(t.steps)
		t.steps = append(t.steps, p)
	}
	if !p.Replied() {
		p.Tries++
	}
}

// unheardPeers counts the peers who have left a request unanswered, each once, but for replicas. A slow one has been
// heard, though a later request for its list is still out. So has any member who has answered, if our own list will do.
func (l *Lookup) unheardPeers() (n int) {
	t, heard := &l.trail, map[keyspace.Point]bool{}
	for _, p := range t.steps {
		answered := l.lists.ofAge && p.namers > 0 && p.Outcome.Answered()
		heard[p.Contact.Position] = heard[p.Contact.Position] || p.Replica || answered
	}
	for _, p := range t.steps {
		if !p.gaveAnswer() && !heard[p.Contact.Position] {
			n++
			heard[p.Contact.Position] = p.Contact.Position != 0 // That of a bootstrap peer is not known.
		}
	}
	return n
}

// fewerThanUsual reports whether the controls answer much worse than the members that the peer has been polling.
func (t *trail) fewerThanUsual(ep *rpc.Endpoint) bool {
	return answerRate(t.controls) < usualShare*ep.Gauge.AliveRate()
}

// fewerByChance reports whether the controls and the polls differ by no more than two samples of the same members do, which is
// two and a half standard deviations. Where few members answer, that is much more than the quarter that fewerThanUsual allows.
func (t *trail) fewerByChance(ep *rpc.Endpoint) bool {
	// AliveRate is the higher of two small samples, so a run of luck can leave it far too high.
	return t.byChance(min(ep.Gauge.AliveRate(), ep.Gauge.SteadyRate()))
}

func (t *trail) byChance(polls float64) bool {
	controls := answerRate(t.controls)
	mean := (polls + controls) / 2
	return polls-controls < 2.5*math.Sqrt(mean*(1-mean)*(1.0/rpc.Samples+1/float64(max(len(t.controls), rpc.Samples))))
}

// pollsOutdated reports whether the controls answer much worse than the latest polls have. Where few answer either, chance must not explain it.
func (t *trail) pollsOutdated(ep *rpc.Endpoint) bool {
	polls := ep.Gauge.ResponseRate()
	if answerRate(t.controls) < polls/3 {
		return true // After a second collapse both shares are so small that chance could explain any difference.
	}
	return answerRate(t.controls) < usualShare*polls && (polls >= rpc.Plenty || !t.byChance(polls))
}

// beyondSybils reports whether so many of the peers who were asked since the given time have answered, in a network of
// the given size, that they are not just the Sybils.
func (t *trail) beyondSybils(since time.Time, size float64) bool {
	// Our own list is as fair a sample as the controls, and in a small network it is everyone.
	heard := map[keyspace.Point]bool{}
	for _, p := range t.steps {
		if p.By < 0 && !p.Asked.Before(since) && !p.Asked.Before(t.listed) {
			heard[p.Contact.Position] = heard[p.Contact.Position] || p.gaveAnswer()
		}
	}
	asked, answered := float64(len(heard)), 0.0
	for _, did := range heard {
		if did {
			answered++
		}
	}
	// That a few honest members answer shows that a holder does only where nearly everyone holds every key.
	if size > 2*membership.HomeSize && answered < rpc.Plenty*asked {
		return false
	}
	return moreThanSybils(answered, asked, size)
}

// moreThanSybils reports whether chance hardly ever puts so many Sybils in a fair sample of the members.
func moreThanSybils(answered, asked, size float64) bool {
	// The margin is four standard deviations, and shrinks as the sample comes to be everyone. A small network's own share
	// of Sybils is a matter of chance too, for which two and a half are allowed.
	unasked := max(1-asked/max(size, 1), 0)
	margin := 4 * math.Sqrt(asked*sybilMembers*(1-sybilMembers)*unasked)
	return answered > max(sybilMembers*asked+margin, sybilShare*asked+math.Sqrt(asked))
}

// collapsed reports whether most of the network has just fallen silent. No lookup can settle until the gauge
// has seen whether that is death or slowness, and if it is slowness, asking again would make it worse.
func (t *trail) collapsed(ep *rpc.Endpoint, firstRound bool) bool {
	g, heard := &ep.Gauge, answerRate(t.steps)
	if !g.SomeLate() && (firstRound || heard > sybilShare*5/4) {
		return false // A larger sample may yet be beyond the Sybils.
	}
	return g.ResponseRate() < 0.5 && heard < min(rpc.Plenty, g.AliveRate()-rpc.Plenty)
}

// answerRate returns the share of peers who gave an answer.
func answerRate(peers []*Peer) float64 {
	return float64(countAnswers(peers)) / float64(max(len(peers), 1))
}

func countAnswers(peers []*Peer) (answered int) {
	for _, p := range peers {
		if p.gaveAnswer() {
			answered++
		}
	}
	return answered
}
