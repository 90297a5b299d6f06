package lookup

import (
	"math"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This file tells slow peers from dead ones. Where honest peers are slow, those who have answered are the
// Sybils, and a lookup must not settle. Where they are dead it must, since one survivor has to be enough.

// usualShare is how many of the members that are alive must be heard, for the network to be answering as usual.
const usualShare = 0.75

// sybilShare is the share of the members that the promises allow to be Sybils.
const sybilShare = 0.2

// easingTime is how long the share of the controls who must have answered takes to fall to its least.
const easingTime = rpc.ReplyWait / 2

// strainedRate is how many must be heard under strain, when dropped polls make the members seem fewer than they are.
const strainedRate = 0.6

// heardOut reports whether those who have not answered can be taken to be gone, and not merely slow.
func (l *Lookup) heardOut() bool {
	if l.plan.Question == nil {
		return true
	}
	replicas, busy, near := 0, 0, l.home().Radius.Times(maxReach)
	for _, p := range l.inHome(func(p *Peer) bool { return l.plan.Point.To(p.Contact.Position) <= near && (p.Replica || p.busy) }) {
		if p.Replica {
			replicas++
		} else {
			busy++
		}
	}
	unheard := len(l.steps) - countAnswers(l.steps)
	switch {
	case busy >= l.quorum() && replicas < l.quorum() && l.last.round <= minRounds:
		// The home has said that it is there, which earns it one more round. An overloaded member serves a good share of those
		// whom it replies to, so by then some honest one has. Any longer, and a few Sybils could hide a key by saying so for ever.
		return false
	case (replicas >= l.majority()*3/2 || answerRate(l.steps) >= lossyRate) && (unheard < Quorum || l.Endpoint.Prompt()):
		// Chance does not bring so many Sybils together. An attacker does, so if the unheard could be the
		// honest part of the home, peers drawn at random must be answering in time too.
		return true
	case l.last.round == 0:
		// It does sometimes bring a quorum of them, so others must be answering in time too.
		fewListers := len(l.last.controls) < routing.Paths/2
		return !l.Endpoint.Strained() && l.Endpoint.Gauge.ResponseRate() >= rpc.Plenty && (fewListers || answerRate(l.last.controls) >= rpc.Plenty)
	}
	return answerRate(l.last.controls) >= l.expectedRate() || l.beyondSybils()
}

// expectedRate returns the share of the controls who must have answered by now.
//
// At first that is most of those who may be alive. With time it falls, to where Plenty have been heard, so that some are
// honest, or at most Plenty are missing. Sybils who answer polls and nothing else can therefore cost time, and no more.
// After a collapse that leaves less, lookups time out until the gauge has given the silent long enough to answer.
func (l *Lookup) expectedRate() float64 {
	alive := l.Endpoint.Gauge.AliveRate()
	usual := usualShare * alive
	if l.Endpoint.Strained() {
		return max(usual, strainedRate)
	}
	least := min(usual, rpc.Plenty, alive-rpc.Plenty)
	return usual - (usual-least)*min(float64(l.Env.Since(l.began))/float64(easingTime), 1)
}

// beyondSybils reports whether so many peers have been asked that a share well under Plenty is no accident of a network
// in which only a fifth, the Sybils, answer. That is believed only while nobody is known to answer late.
func (l *Lookup) beyondSybils() bool {
	// Our own list is as fair a sample as the controls, and in a small network it is everyone.
	heard := map[keyspace.Point]bool{}
	for _, p := range l.steps {
		if p.By < 0 {
			heard[p.Contact.Position] = heard[p.Contact.Position] || p.gaveAnswer()
		}
	}
	asked, answered := float64(len(heard)), 0.0
	for _, did := range heard {
		if did {
			answered++
		}
	}
	// The margin is two and a half standard deviations.
	return answered > sybilShare*asked+math.Sqrt(asked) && !l.Endpoint.Strained() && !l.Endpoint.Gauge.SomeLate()
}

// collapsed reports whether most of the network has just fallen silent. No lookup can settle until the gauge
// has seen whether that is death or slowness, and if it is slowness, asking again would make it worse.
func (l *Lookup) collapsed() bool {
	g, heard := &l.Endpoint.Gauge, answerRate(l.steps)
	if !g.SomeLate() && (l.last.round == 0 || heard > sybilShare*5/4) {
		return false // A larger sample may yet be beyond the Sybils.
	}
	return g.ResponseRate() < 0.5 && heard < min(rpc.Plenty, g.AliveRate()-rpc.Plenty)
}

// MayBeSlow reports whether there is any sign that some of the silent are only slow. A reader needs one
// honest answer and can disregard that. A publisher must know how many it has passed over.
func (l *Lookup) MayBeSlow() bool {
	return l.Endpoint.Strained() || l.Endpoint.Warnings.Some(l.Env.Now()) || l.Endpoint.Gauge.SomeLate() || l.last.round > 0 && l.fewerThanUsual()
}

func (l *Lookup) fewerThanUsual() bool {
	return answerRate(l.last.controls) < usualShare*l.Endpoint.Gauge.AliveRate()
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
