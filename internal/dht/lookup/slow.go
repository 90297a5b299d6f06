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

// mostAnswered reports whether most of the members and controls have. That needs no polls, which know nothing of an
// overload in its first seconds. A control counts twice, since nobody can place one.
func (l *Lookup) mostAnswered() bool {
	if l.last.round == 0 && l.depleted() {
		return true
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

// depleted reports whether so many members have long been gone that no majority can be expected.
func (l *Lookup) depleted() bool {
	return max(l.Endpoint.Gauge.SteadyRate(), l.Endpoint.Gauge.AliveRate()) < lossyRate
}

// othersAnswer reports whether peers drawn at random answer in time too. An attacker can place a majority in a home,
// so that is needed whenever the unheard could be its honest part.
func (l *Lookup) othersAnswer() bool {
	controls, _ := l.currentControls()
	// Our own list is a fair sample by itself, so controls that a thin uplink has dropped do not count against it.
	needless := l.lists.ofAge || len(controls) < routing.Paths/2
	if l.Endpoint.Prompt() && (needless || answerRate(controls) >= rpc.Plenty) {
		return true
	}
	return answerRate(l.trail.steps) >= lossyRate && l.unheardPeers() < Quorum
}

// newPollsAnswer stands in for the controls where few listers of a zone answer, and nearly all of the home has.
func (l *Lookup) newPollsAnswer() bool {
	ep := l.Endpoint
	return ep.Gauge.UsualSince(l.firstPoll) && ep.Prompt() && l.countNear(isReplica) >= l.majority()*3/2
}

// controlsAnswer reports whether so many peers elsewhere have answered in the last phase that the silent can be given
// up.
func (l *Lookup) controlsAnswer() bool {
	if l.last.round == 0 || (l.last.round < minRounds && !l.depleted()) {
		return false // It may have no more controls yet than it began with.
	}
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
