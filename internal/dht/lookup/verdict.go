package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A Verdict is how far a lookup can be relied on.
type Verdict struct {
	// Unsettled is why a peer that has not been heard may have newer versions than were shown, or NoReason.
	Unsettled Reason
	// Partial is why the key may have records of other owners, or NoReason. Only a reader's verdict has it.
	Partial Reason
	// Lasting says that the reason for Partial cannot end within a call.
	Lasting bool
	// Outnumbered says that a settled reader has heard too little of the network to call what it has found the newest.
	Outnumbered bool
	awaits      awaited
}

// Settled reports whether the newest versions that were shown may be returned as the newest that there are.
func (v Verdict) Settled() bool { return v.Unsettled == NoReason }

// An awaited is what could still settle a lookup.
type awaited uint8

const (
	// nothing is for a lookup that is settled, or cannot be within its deadline.
	nothing awaited = iota
	// retries may bring the answers that are lacking.
	retries
	// lateReplies may still come, and more requests would not help.
	lateReplies
	// particularPeers are being asked apart from the rounds. They are sources, or a newcomer's bootstrap peers.
	particularPeers
	// rollCall may show that the peer's side is large enough. The lookup is settled.
	rollCall
	// sideCall may show that the peer is not Outnumbered.
	sideCall
)

// judge is the one rule by which a lookup ends. It is the same for a quorum, a last survivor and a group of caches, and
// at the deadline.
func judge(e *evidence) (v Verdict) {
	v.Unsettled, v.awaits = e.whyUnsettled()
	if !e.goal.reads() {
		return v
	}
	// These take minutes to end, so a reader hands over what it has at once.
	if e.view.Trust == view.Stuck || e.view.Link == view.Shunned {
		v.Unsettled, v.awaits = e.whyUnheard(), nothing
	}
	v.Partial, v.Lasting = e.whyPartial()
	if v.Settled() && v.awaits == nothing && e.awaitsRoll() {
		v.awaits = rollCall
	}
	v.Outnumbered = v.Settled() && e.outnumbered()
	if v.Outnumbered && v.awaits == nothing && e.side.stage <= calling {
		v.awaits = sideCall
	}
	return v
}

func (e *evidence) whyUnsettled() (Reason, awaited) {
	heard, lead := e.heardEnough(), e.lead()
	switch {
	case heard && lead == noLead:
	case e.crowded && e.enough:
		// Asking more of a Sybil cluster would not help. The salted replicas will.
		if e.count(isReplica) == 0 || e.isCutOff || e.sparse {
			return e.whyUnheard(), nothing
		}
	case heard && lead == survivorSlow && e.quorate():
		return HoldersSilent, lateReplies
	case lead == noLead && e.nobodyIsLeft():
		return e.whyUnheard(), nothing
	default:
		return e.whyUnheard(), retries
	}
	switch {
	case e.awaitsSource():
		return e.whySourceIsNeeded(), particularPeers
	case e.awaitsGuide || e.view.Trust >= view.Unproven:
		return UnverifiedNetwork, particularPeers
	case e.restsOnLaggards():
		return HoldersCatchingUp, nothing
	case e.crossing.unheard() && e.crossing.busy:
		return Overloaded, nothing // The other IP version is there, and may have an update.
	case e.view.Link == view.Shunned:
		return WrongClock, nothing
	}
	return NoReason, nothing
}

// whyUnheard returns the likeliest cause of having heard too few replicas. It decides nothing.
func (e *evidence) whyUnheard() Reason {
	catchingUp := e.countNear(func(p *Peer) bool { return p.filling || p.Unsure || p.CatchingUp })
	switch {
	case e.view.Link == view.Shunned:
		return WrongClock
	case e.isCutOff || len(e.members) == 0:
		return NoPeers
	case e.sparse || e.awaitsGuide || e.view.Trust >= view.Unproven:
		return UnverifiedNetwork
	case e.crowded:
		return SybilCluster
	case 2*catchingUp > e.members.answered() && catchingUp >= e.countNear(e.members.silent):
		return HoldersCatchingUp
	case e.quorumIsBusy() || e.polls.strained:
		return Overloaded
	}
	return HoldersSilent
}

// whySourceIsNeeded tells replicas that have been away from those that only miss a holder. It decides nothing.
func (e *evidence) whySourceIsNeeded() Reason {
	wasAway := func(p *Peer) bool { return p.filling || p.outdated || len(p.awaits) > 0 }
	switch {
	case 2*e.count(wasAway) > e.members.answered():
		return HoldersCatchingUp
	case slices.ContainsFunc(e.sources, func(s *source) bool { return s.unheard() && s.busy }):
		return Overloaded
	}
	return HoldersSilent
}

// nobodyIsLeft reports whether a reader has asked everyone, none holds the key, and the silent have long been gone.
// One that has been named nobody has not, since its list may be about to come.
func (e *evidence) nobodyIsLeft() bool {
	mayHold := func(p *Peer) bool {
		soon := p.busy || p.filling || p.CatchingUp
		return p.inQuorum() || soon || (!p.Replied() && !e.members.gone(p))
	}
	askedAll := e.goal == Read && len(e.members) > 0 && !e.needsRing() && e.askedEnough()
	return askedAll && len(e.shown) == 0 && !slices.ContainsFunc(e.members, mayHold)
}

// heardEnough reports whether someone credible holds the key, and all who have not answered can be done without.
func (e *evidence) heardEnough() bool {
	return e.askedEnough() && e.anyHolder() && e.heardOut()
}

// quorate reports whether a quorum has answered, of whom someone is credible, and the caller has enough.
func (e *evidence) quorate() bool {
	return e.enough && e.count((*Peer).inQuorum) >= e.quorum() && e.anyHolder()
}

// quorum is how many replicas must be heard. That is a majority, except where much of the network is gone. A replica
// set that answers no worse than the probes then has nothing more to give.
func (e *evidence) quorum() int {
	if rate := answerRate(e.trail.probes); e.round > 0 && rate >= threat.Plenty {
		return min(e.majority, int(max(usualShare*rate, threat.Plenty)*membership.HomeSize)+1)
	}
	return e.majority
}

// askedEnough reports whether more requests are needless. That takes a quorum, or else all the retries.
func (e *evidence) askedEnough() bool {
	switch {
	case e.quorate() && (e.plentyAnswered() || e.allTried()):
		return true
	case e.round == 0, e.inRound && !e.overdue:
		return false
	case e.goal == ReadCaches:
		// Caches that lack the page can still refute it. If they did not count, liars would all lack it.
		return e.enough && e.count(func(p *Peer) bool { return p.Outcome >= Lied }) >= e.quorum()
	}
	exhausted := !slices.ContainsFunc(e.members, (*Peer).undecided) && !e.lacksNames()
	return e.round >= minRounds && e.allTried() && (e.enough || exhausted)
}

// lacksNames reports whether a writer has been named too few members, and a further ring has more. That happens when
// most members have only the other IP version.
func (e *evidence) lacksNames() bool {
	ringsLeft := e.needsRing() && float64((e.rings+1)*membership.HomeSize) < e.size
	return e.goal == Write && len(e.members) < e.quorum() && ringsLeft
}

// heardOut reports whether those who have not answered can be taken to be gone, and not merely busy or slow. Either
// most have answered, or the retries have found the rest of the network to answer as usual.
func (e *evidence) heardOut() bool {
	switch {
	case e.quorumIsBusy():
		return false
	case e.biasedMinority():
		// A majority would only have shown that some honest member was heard, and a voucher is taken to be one.
		vouches := func(p *Peer) bool { return p.vouches() && slices.Contains(e.vouchers, p.Contact.Key) }
		return e.round >= minRounds && !e.othersAnswerLate() && e.countNear(vouches) > 0
	}
	most := e.countNear((*Peer).gaveAnswer) >= e.majority && e.mostAnswered()
	// New polls stand in for the probes where few listers of a zone answer, and nearly all the replicas have.
	byPolls := e.polls.usualSinceStart && e.polls.prompt && e.countNear(isReplica) >= e.majority*3/2
	return (most && e.othersAnswer()) || byPolls || e.probesAnswer()
}

// mostAnswered reports whether most of the members and probes have. That needs no polls, which know nothing of an
// overload in its first seconds. A probe counts twice, since nobody can place one.
func (e *evidence) mostAnswered() bool {
	if e.round == 0 && e.polls.depleted() {
		return true
	}
	probes := e.trail.probes
	lead := 2 * (2*count(probes, (*Peer).gaveAnswer) - len(probes))
	if e.needsNoProbes(probes) {
		heard := countIDs(e.members, (*Peer).gaveAnswer)
		return countIDs(e.members, anyone) < max(lead, 0)+2*heard
	}
	// If only liars have given lists, all whom they name answer. It then shows only in how few of them are close.
	return lead+2*min(e.members.heardIn(e.home), membership.HomeSize) > min(membership.HomeSize, int(e.size))
}

// biasedMinority reports whether the lookup has neither fair probes nor a majority of the replicas. A peer without a
// list draws its probes from those who have answered it before, so they cannot show that the silent are only slow.
func (e *evidence) biasedMinority() bool {
	noneFair := e.trail.listless && (e.trail.biased || len(e.trail.probes) == 0)
	return (e.view.Lists == view.Missing || noneFair) && e.countNear(isReplica) < e.majority
}

// quorumIsBusy reports whether the replica set has said that it is there, so that it is not gone however long that
// lasts. It takes a quorum, or a few Sybils could hide a key by saying so for ever.
func (e *evidence) quorumIsBusy() bool {
	if e.countNear(func(p *Peer) bool { return p.busy && !p.Replica }) < e.quorum() {
		return false
	}
	replicas := e.countNear(isReplica)
	return replicas < e.quorum() && (float64(replicas) < threat.Plenty*membership.HomeSize || e.round <= minRounds)
}

// anyHolder reports whether anyone who holds the key has been heard: a replica, or a peer that has shown a record and
// is not catching up. Known liars are still asked, but a lookup never settles on their word alone.
//
// A peer far from the point may have kept a copy from long ago. That is the best to be had if the replicas are dead,
// so it counts only while there is no sign that they, or the way to them, are merely overloaded.
func (e *evidence) anyHolder() bool {
	credible := func(position keyspace.Point) bool {
		if e.isLiar(position) || (position == e.self && e.isCutOff) {
			return false
		}
		return near(e.home).Has(position) || !e.mayBeOverloaded()
	}
	replica := slices.ContainsFunc(e.where(isReplica), func(p *Peer) bool { return credible(p.Contact.Position) })
	return !e.sparse && (replica || slices.ContainsFunc(e.shown, credible))
}

// mayBeOverloaded reports whether the replicas may be there, and unheard only for the load on them or on us. A full
// uplink drops the polls that would show it. All that shows is that no reply is prompt.
func (e *evidence) mayBeOverloaded() bool {
	slow := e.goal.allowsForSlow(e.age()) || e.seemsSlow()
	ours := e.isCutOff || e.polls.overloaded
	theirs := e.replicasAreBusy() || e.crossing.awaitsBridge()
	return slow || ours || theirs
}

// allowsForSlow reports whether the silent count as slow without any sign. A reader needs one honest answer, and goes
// by the signs. A writer must know how many it has passed over, and no sign shows a single slow replica set.
func (g Goal) allowsForSlow(age time.Duration) bool {
	return g == Write && age < slowWait
}

// replicasAreBusy reports whether members who may have a newer version than the far copies have said that they are
// busy. One is enough, unless the other replicas are known to be dead. It then gets all of the lookup's time, and after
// that it takes more than the Sybils' share, or one liar could hide a last survivor for ever.
//
// After a disaster the Sybils are most of every replica set, and the last holders stand far out. It then takes Plenty.
func (e *evidence) replicasAreBusy() bool {
	busyIn := func(ball keyspace.Ball) int {
		return count(e.members, func(p *Peer) bool { return p.busy && ball.Has(p.Contact.Position) })
	}
	mayLive := func(p *Peer) bool { return !p.Replied() && p.listed && !e.members.gone(p) }
	dead := e.polls.alive < lossyRate || !slices.ContainsFunc(e.members.unheardIn(e.home), mayLive)
	if !e.overdue || !dead {
		return busyIn(near(e.home)) > 0
	}
	share := threat.SybilShare
	if e.polls.alive < threat.Plenty {
		share = threat.Plenty
	}
	return busyIn(near(e.home)) >= e.quorum() || float64(busyIn(e.home)) >= share*membership.HomeSize
}

// sureMisses is how many requests in a row a live member misses once in a million times, at 3% loss each way.
const sureMisses = 5

// A lead is a reason to think that the only holders have yet to be heard. No lookup settles while it has one, even
// with a quorum. It ends once they have been asked in every way, and have had the time that a slow reply takes.
type lead uint8

const (
	noLead lead = iota
	// bridgeBusy says that the members of the other IP version have not been heard, for want of a bridge.
	bridgeBusy
	// setOutgrown says that most replicas lacked room, so the silent may be the few who took an update.
	setOutgrown
	// setHollow says that most replicas are silent. Those around them who say that they hold the key may be Sybils.
	setHollow
	// setStruck says that only this replica set is hollow, so its silent get more relays.
	setStruck
	// survivorSlow says that a hollow set's last holder may have a slow line. What others have shown may be older.
	survivorSlow
)

// lead returns the first that applies. By round minRounds the silent have been asked again, and through relays.
func (e *evidence) lead() lead {
	relayed := e.round >= minRounds
	mayBeLate := func(p *Peer) bool {
		return p.Outcome == Waiting && e.home.Has(p.Contact.Position) && e.replyMayBeLate(p)
	}
	switch {
	case e.crossing.awaitsBridge() && e.age() < rpc.ReplyWait:
		return bridgeBusy
	case e.goal != Read, e.members.answered() == len(e.members):
		return noLead
	case e.round == minRounds && e.struck():
		return setStruck
	case !relayed && e.mostLackedRoom():
		return setOutgrown
	case !e.hollow():
		return noLead
	case !relayed:
		return setHollow
	case e.hollowIn(e.listed) && slices.ContainsFunc(e.members.distinct(), mayBeLate):
		return survivorSlow
	}
	return noLead
}

// mostLackedRoom reports whether most replicas may have had to decline a record, so that only its signers have it.
func (e *evidence) mostLackedRoom() bool {
	return 2*e.count(func(p *Peer) bool { return p.Replica && p.outgrown }) > e.count(isReplica)
}

// hollow reports whether so few of the replica set have answered that they may all be Sybils. The quorum is then made
// up from around it, by members who may not have copied from its last survivor yet.
func (e *evidence) hollow() bool { return e.hollowIn(e.home) }

// hollowIn is hollow for any ball. A thin set's holders reach beyond the radius, which shows once whole lists are in.
func (e *evidence) hollowIn(ball keyspace.Ball) bool {
	inside := func(p *Peer) bool { return ball.Has(p.Contact.Position) }
	answered := count(e.members, func(p *Peer) bool { return inside(p) && p.Outcome.Answered() })
	// Each ID counts once, or liars could make any thin set hollow by naming its members at wrong addresses.
	return float64(answered) < threat.Plenty*membership.HomeSize && countIDs(e.members, inside) > 2*answered
}

// struck reports whether the set is hollow although most members elsewhere answer. Its silent are then asked through
// others a second time, since two relays both fail once in 15 times. After a general disaster every set is hollow, and
// the survivors could not bear that.
func (e *evidence) struck() bool { return e.hollow() && answerRate(e.trail.probes) > 0.5 }

// needsRing reports whether too few have answered, so that the members further out must be asked.
func (e *evidence) needsRing() bool {
	tooFew := e.members.answered() < e.quorum() || (e.rings == 0 && e.sparse)
	return tooFew && e.rings < routing.Rings
}

// plentyAnswered reports whether more of the members that were asked have answered than Sybils explain. Where many are
// silent, more are asked in their place. Then Sybils alone can make a quorum, and the honest survivor may be silent.
//
// A handful of members are no sample. The Sybils may be all but one of those who are left, so a reader tries each.
func (e *evidence) plentyAnswered() bool {
	unheard := func(p *Peer) bool { return p.listed && !e.members.gone(p) }
	if e.goal == Read && e.size < record.Quorum && slices.ContainsFunc(e.members.unheardIn(e.home), unheard) {
		return false
	}
	if e.round == 0 || e.members.heardIn(e.home) >= membership.HomeSize {
		return true
	}
	// Each ID counts once, or liars could prolong any second try by naming members at wrong addresses.
	return float64(e.members.answered()) >= threat.Plenty*float64(countIDs(e.members, anyone))
}

// allTried reports whether each silent member, of the rings too, has been asked so often that loss does not explain
// its silence. A reader can afford more for a member whose misses it keeps track of, since earlier lookups count.
func (e *evidence) allTried() bool {
	return !slices.ContainsFunc(e.members.distinct(), func(p *Peer) bool {
		tooFewTries := p.timedOut == 0 || p.Tries < max(minRounds, e.missesLacking(p))
		return p.Outcome == Waiting && (tooFewTries || (p.tracked && e.replyMayBeLate(p)))
	})
}

// missesLacking returns how many more requests p must miss to count as gone.
func (e *evidence) missesLacking(p *Peer) int {
	if p.tracked && e.goal != Write {
		return sureMisses - p.missed
	}
	return minRounds + 1 - p.missed
}

// replyMayBeLate reports whether p may only have a slow line. This lookup's tries say nothing until its reply is due.
// A few earlier misses do not rule that out: it may have lost a request, or whoever sent one may have given up early.
func (e *evidence) replyMayBeLate(p *Peer) bool {
	sinceAsked := max(p.missed-p.missedBefore, 0)
	return e.missesLacking(p)+sinceAsked > 0 && e.now.Sub(p.Asked) < rpc.ReplyWait
}
