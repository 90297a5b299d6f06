package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// This file has the one rule by which a lookup settles. It is the same for a quorum, a last survivor and a group of
// caches, and at the deadline. whole.go says whether the answer is then whole or partial.

// settles reports whether the lookup may end, and be relied on.
func (l *Lookup) settles() bool { return l.heardEnough() && l.lead() == noLead }

// heardEnough reports whether someone credible holds the key, and all who have not answered can be done without.
func (l *Lookup) heardEnough() bool {
	if l.plan.Question == nil {
		return l.Quorate()
	}
	return l.askedEnough() && l.anyEvidence() && l.heardOut()
}

// askedEnough reports whether more requests are needless. That takes a quorum, or else all the tries of the last phase.
func (l *Lookup) askedEnough() bool {
	switch {
	case l.Quorate() && (l.plentyAnswered() || l.allTried()):
		return true
	case l.last.round == 0, l.last.timer.Running() && l.last.deadline.Running():
		return false
	case l.plan.Retry != nil:
		// Caches that lack the page can still refute it. If they did not count, liars would all lack it.
		return l.plan.Enough(l) && len(l.inHome(func(p *Peer) bool { return p.Outcome >= Lied })) >= l.quorum()
	}
	exhausted := !l.members.anyUndecided() && !l.lacksNames()
	return l.last.round >= minRounds && l.allTried() && (l.plan.Enough(l) || exhausted)
}

// heardOut reports whether those who have not answered can be taken to be gone, and not merely busy or slow. Either
// most have answered, or the last phase has found the rest of the network to answer as usual.
func (l *Lookup) heardOut() bool {
	if l.plan.Question == nil {
		return true
	}
	if l.quorumIsBusy() {
		return false
	}
	if l.unfairMinority() {
		return l.voucherHolds()
	}
	most := l.countNear((*Peer).gaveAnswer) >= l.majority() && l.mostAnswered()
	return (most && l.othersAnswer()) || l.controlsAnswer() || l.newPollsAnswer()
}

// quorumIsBusy reports whether the home has said that it is there, so that it is not gone however long that lasts.
// It takes a quorum, or a few Sybils could hide a key by saying so for ever.
func (l *Lookup) quorumIsBusy() bool {
	if l.countNear(func(p *Peer) bool { return p.busy && !p.Replica }) < l.quorum() {
		return false
	}
	replicas := l.countNear(isReplica)
	return replicas < l.quorum() && (float64(replicas) < rpc.Plenty*membership.HomeSize || l.last.round <= minRounds)
}

func (l *Lookup) countNear(wanted func(*Peer) bool) int {
	near := l.near()
	return len(l.inHome(func(p *Peer) bool { return near.Has(p.Contact.Position) && wanted(p) }))
}

func (l *Lookup) finish(settled bool) {
	if settled && slices.ContainsFunc(l.sources.named, l.awaits) {
		l.pursueSources() // Its timer brings the lookup back here.
		return
	}
	if settled && l.awaitsGuide() && l.last.deadline.Running() {
		return // The timer of the guidance does the same.
	}
	l.Stop()
	unheard := l.awaitsGuide() || l.restsOnLaggards()
	l.plan.Done(settled && !unheard && !l.Endpoint.Shunned())
}
