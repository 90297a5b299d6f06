package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This file tells slow peers from dead ones. Where honest peers are slow, those who have answered are the
// Sybils, and a lookup must not settle. Where they are dead it must, since one survivor has to be enough.

// usualShare is how many of the members that are alive must be heard, for the network to be answering as usual.
const usualShare = 0.75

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
	// Those whom a lookup has asked without a list stay among its steps.
	stepsCount := !l.trail.listless || replicas >= l.majority()
	mostSteps := stepsCount && answerRate(l.trail.steps) >= lossyRate
	manyAnswer := replicas >= l.majority()*3/2 || mostSteps || l.ownListAnswers()
	// Many may be IDs that were placed. If most are silent all the same, new polls must show that there is no overload.
	manyAnswer = manyAnswer && (l.mostAnswered() || l.Endpoint.Gauge.UsualSince(l.firstPoll))
	homeIsBusy := busy >= l.quorum() && replicas < l.quorum()
	mayAllLie := float64(replicas) < rpc.Plenty*membership.HomeSize
	switch {
	case homeIsBusy && (mayAllLie || l.last.round <= minRounds):
		// The home has said that it is there, so it is not gone however long that lasts. It takes a quorum, or a few
		// Sybils could hide a key by saying so for ever.
		return false
	case replicas < l.majority() && l.lacksFairControls():
		return false
	case manyAnswer && (l.Endpoint.Prompt() || l.unheardPeers() < Quorum):
		// Chance does not bring so many Sybils together. An attacker does, so if the unheard could be the
		// honest part of the home, peers drawn at random must be answering in time too.
		return true
	case l.last.round == 0:
		// It does sometimes bring a quorum of them, so others must be answering in time too.
		fewListers := len(l.trail.controls) < routing.Paths/2
		listersAnswer := fewListers || answerRate(l.trail.controls) >= rpc.Plenty
		seemsWell := !l.Endpoint.Strained() && l.Endpoint.Gauge.ResponseRate() >= rpc.Plenty
		return seemsWell && listersAnswer && l.mostAnswered()
	case l.last.round == 1 && !l.mostAnswered():
		return false // It may have no more controls yet than it began with.
	}
	return l.controlsAnswer()
}

// mostAnswered reports whether most of the members and controls have. That needs no polls, which know nothing of an
// overload in its first seconds. A control counts twice, since nobody can place one.
func (l *Lookup) mostAnswered() bool {
	if g := &l.Endpoint.Gauge; max(g.SteadyRate(), g.AliveRate()) < lossyRate {
		return true // So many have long been gone that no majority can be expected.
	}
	controls := l.trail.controls
	lead := 2 * (2*countAnswers(controls) - len(controls))
	if l.lists.ofAge || len(controls) < routing.Paths/2 {
		// Our own list is a fair sample by itself, so controls that a thin uplink has dropped do not count against it.
		most := max(lead, 0) + 2*l.members.heardIn(keyspace.Ball{Radius: keyspace.Everywhere}) - 1
		return most >= 0 && !l.members.moreThan(most)
	}
	// If only liars have given lists, all whom they name answer. It then shows only in how few of them are in the home.
	return lead+2*min(l.members.heardIn(l.home()), membership.HomeSize) > min(membership.HomeSize, int(l.Size()))
}

// ownListAnswers reports whether the last phase has heard more of our own list than Sybils explain, while the polls
// are steady. That needs no controls, which are asked only once, and which a thin uplink mostly drops.
func (l *Lookup) ownListAnswers() bool {
	if !l.lists.ofAge || l.last.round == 0 || justFallen(&l.Endpoint.Gauge) {
		return false
	}
	return l.Quorate() && moreThanSybils(float64(l.members.answered()), float64(len(l.members)), l.Size())
}

// controlsAnswer reports whether so many peers elsewhere have answered in the last phase that the silent can be given
// up.
func (l *Lookup) controlsAnswer() bool {
	ep := l.Endpoint
	controls, since := l.currentControls()
	expected := l.expectedRate(controls)
	// One round's controls are so few that Sybils are Plenty of them once in 30 times. The latest polls are a second sample.
	pooled := (float64(countAnswers(controls)) + ep.Gauge.ResponseRate()*rpc.Samples) / float64(len(controls)+rpc.Samples)
	if answerRate(controls) >= expected && pooled >= min(expected, rpc.Plenty) {
		return true
	}
	overloaded := justFallen(&ep.Gauge) && l.othersAnswerLate()
	return !overloaded && !ep.Strained() && l.trail.beyondSybils(since, l.Size())
}

// justFallen reports whether far fewer polls are answered than were, and the silent have not had the time that shows
// them dead.
func justFallen(g *rpc.Gauge) bool {
	return g.AliveRate() > 0.5 && g.SteadyRate()-g.ResponseRate() >= rpc.SteepFall
}

// expectedRate returns the share of the controls who must have answered. It depends on what has been heard, and never
// on the lookup's age.
//
// It is most of those whom the polls show to be alive, less those who have been found to answer only polls. So after a
// collapse lookups may time out, until the gauge has given the silent long enough to answer. Where most have long been
// gone, the Sybils may be all who answer polls, and it is enough that no more than Plenty are missing.
func (l *Lookup) expectedRate(controls []*Peer) float64 {
	ep := l.Endpoint
	alive := ep.Gauge.AliveRate()
	usual := usualShare * alive
	least := min(usual, rpc.Plenty, alive-rpc.Plenty)
	switch {
	case ep.Strained():
		return max(usual, strainedRate)
	case justFallen(&ep.Gauge) || l.plentyAnswerLate():
		return usual
	case alive <= 0.5, ep.Gauge.SteadyRate() <= 0.5 && l.trail.fewerByChance(ep):
		return least
	}
	return max(min(usualShare*(alive-muteShare(controls)), 0.5), least)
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
