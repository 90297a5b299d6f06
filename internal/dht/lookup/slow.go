package lookup

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// This file tells slow peers from dead ones. Where honest peers are slow, those who have answered are the
// Sybils, and a lookup must not settle. Where they are dead it must, since one survivor has to be enough.

// usualShare is how many of the members that are alive must be heard, for the network to be answering as usual.
const usualShare = 0.75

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
	manyAnswer := replicas >= l.majority()*3/2 || answerRate(l.trail.steps) >= lossyRate
	switch {
	case busy >= l.quorum() && replicas < l.quorum() && l.last.round <= minRounds:
		// The home has said that it is there, which earns it one more round. An overloaded member serves a good share of those
		// whom it replies to, so by then some honest one has. Any longer, and a few Sybils could hide a key by saying so for ever.
		return false
	case replicas < l.majority() && (l.trail.listless || l.Link != nil && l.Link.Listless()):
		// Its controls and its polls are peers who have answered before, so they cannot show that the silent are only slow.
		// A list that comes meanwhile does not mend that, since they stay among those whom it has asked.
		return false
	case manyAnswer && (l.Endpoint.Prompt() || l.unheardPeers() < Quorum):
		// Chance does not bring so many Sybils together. An attacker does, so if the unheard could be the
		// honest part of the home, peers drawn at random must be answering in time too.
		return true
	case l.last.round == 0:
		// It does sometimes bring a quorum of them, so others must be answering in time too.
		fewListers := len(l.trail.controls) < routing.Paths/2
		return !l.Endpoint.Strained() && l.Endpoint.Gauge.ResponseRate() >= rpc.Plenty && (fewListers || answerRate(l.trail.controls) >= rpc.Plenty)
	}
	// One round's controls are so few that Sybils are Plenty of them once in 30 times. The latest polls are a second sample.
	expected, controls := expectedRate(l.Endpoint, l.Env.Since(l.began)), l.trail.controls
	pooled := (float64(countAnswers(controls)) + l.Endpoint.Gauge.ResponseRate()*rpc.Samples) / float64(len(controls)+rpc.Samples)
	return answerRate(controls) >= expected && pooled >= min(expected, rpc.Plenty) || l.trail.beyondSybils(l.Endpoint)
}

// dropUnfairControls forgets the controls that the peer drew before it had a list, once it has one. They would now pass for a fair sample.
func (l *Lookup) dropUnfairControls() {
	if l.trail.unfair && !l.Link.Listless() {
		l.trail.controls, l.trail.unfair = nil, false
	}
}

// expectedRate returns the share of the controls who must have answered when a lookup is so old.
//
// At first that is most of those who may be alive. With time it falls, to where Plenty have been heard, so that some are
// honest, or at most Plenty are missing. Sybils who answer polls and nothing else can therefore cost time, and no more.
// After a collapse that leaves less, lookups time out until the gauge has given the silent long enough to answer.
func expectedRate(ep *rpc.Endpoint, age time.Duration) float64 {
	alive := ep.Gauge.AliveRate()
	usual := usualShare * alive
	if ep.Strained() {
		return max(usual, strainedRate)
	}
	least := min(usual, rpc.Plenty, alive-rpc.Plenty)
	return usual - (usual-least)*min(float64(age)/float64(easingTime), 1)
}

// MayBeSlow reports whether some of the silent may be only slow. A reader needs one honest answer, and goes by the signs.
// A publisher must know how many it has passed over, and no sign shows a single slow home. So it first gives them nearly all its time.
func (l *Lookup) MayBeSlow() bool {
	return l.plan.Thorough && l.Env.Since(l.began) < thoroughEnd-rpc.ReplyWait || l.SeemsSlow()
}

// SeemsSlow reports whether there is a sign that some members are.
func (l *Lookup) SeemsSlow() bool {
	ep := l.Endpoint
	if l.last.round > 0 && l.trail.fewerThanUsual(ep) && !l.trail.fewerByChance(ep) {
		return true
	}
	return ep.Strained() || ep.Warnings.Some(l.Env.Now()) || ep.Gauge.SomeLate()
}
