package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// This file decides whether a lookup has looked everywhere that the newest version may be.

// A lead is a reason to think that the only holders have yet to be heard. No lookup settles while it has one, even
// with a quorum. Liars can cause any of them, so each ends after a fixed number of rounds or a fixed time.
type lead uint8

const (
	noLead lead = iota
	// bridgeBusy says that the members of the other IP version have not been heard, for want of a bridge.
	bridgeBusy
	// homeOutgrown says that most replicas lacked room, so the silent may be the few who took an update.
	homeOutgrown
	// homeHollow says that most of the home is silent. Those around it who say that they hold its keys may be Sybils.
	homeHollow
	// homeStruck says that only this home is hollow, so its silent get more relays.
	homeStruck
	// survivorSlow says that a hollow home's last holder may have a slow line. What others have shown may be older.
	survivorSlow
)

// lead returns the first that applies. By round minRounds the silent have been asked again, and through relays.
func (l *Lookup) lead() lead {
	relayed := l.last.round >= minRounds
	switch {
	case l.awaitsBridge() && l.Env.Since(l.began) < rpc.ReplyWait:
		return bridgeBusy
	case l.plan.Fetched == nil, l.members.answered() == len(l.members):
		return noLead
	case l.last.round == minRounds && l.struck():
		return homeStruck
	case !relayed && l.outgrown():
		return homeOutgrown
	case !l.hollow():
		return noLead
	case !relayed:
		return homeHollow
	case l.survivorMayBeSlow():
		return survivorSlow
	}
	return noLead
}

// survivorMayBeSlow reports whether a reply from a silent member of the home could still be on its way.
func (l *Lookup) survivorMayBeSlow() bool {
	home := l.home()
	return slices.ContainsFunc(l.Members(), func(p *Peer) bool {
		return p.Outcome == Waiting && home.Has(p.Contact.Position) && l.replyMayBeLate(p)
	})
}

// outgrown reports whether most replicas may have missed a record or an update for want of room. If it cannot be had
// from the few who took it, it may never have been saved, and the version before it stands.
func (l *Lookup) outgrown() bool {
	return 2*len(l.inHome(func(p *Peer) bool { return p.Replica && p.outgrown })) > len(l.Replicas())
}

// hollow reports whether so few of the home have answered that they may all be Sybils.
// The quorum is then made up from around it, by members who may not have copied from its last survivor yet.
func (l *Lookup) hollow() bool {
	// Each ID counts once, or liars could make any thin home hollow by naming its members at wrong addresses.
	home := l.home()
	asked := slices.DeleteFunc(slices.Clone(l.members), func(p *Peer) bool { return !home.Has(p.Contact.Position) })
	answered := asked.answered()
	return float64(answered) < rpc.Plenty*membership.HomeSize && asked.moreThan(2*answered)
}

// struck reports whether the home is hollow although most members elsewhere answer. Its silent are then asked through
// others a second time, since two relays both fail once in 15 times. What Sybils have shown must not prevent that.
// After a general disaster every home is hollow, and the survivors could not bear it.
func (l *Lookup) struck() bool {
	return l.plan.Fetched != nil && l.hollow() && answerRate(l.trail.controls) > 0.5
}

// plentyAnswered reports whether more of the members that were asked have answered than Sybils explain. Where many
// are silent, more are asked in their place. Then Sybils alone can make a quorum, and the one honest survivor may be among the silent.
func (l *Lookup) plentyAnswered() bool {
	if l.last.round == 0 || l.members.heardIn(l.home()) >= membership.HomeSize {
		return true
	}
	return float64(l.members.answered()) >= rpc.Plenty*float64(len(l.members))
}

// allTried reports whether each silent member, of the rings too, has been asked so often that loss does not explain
// its silence. A reader can afford more for a member whose misses it keeps track of, since earlier lookups count.
func (l *Lookup) allTried() bool {
	return !slices.ContainsFunc(l.Members(), func(p *Peer) bool {
		lacking, tracked := l.missesLacking(p)
		unproven := p.waitedOut == 0 || p.Tries < max(minRounds, lacking) || (tracked && l.replyMayBeLate(p))
		return p.Outcome == Waiting && unproven
	})
}

// missesLacking returns how many more requests than it missed before this lookup p must miss to count as gone.
func (l *Lookup) missesLacking(p *Peer) (lacking int, tracked bool) {
	missed, tracked := l.Directory.Misses(p.Contact.Position)
	if tracked && !l.plan.Thorough {
		return sureMisses - missed, true
	}
	return minRounds + 1 - missed, tracked
}

// replyMayBeLate reports whether p may only have a slow line. This lookup's tries say nothing until its reply is due.
// A few earlier misses do not rule that out: it may have lost a request, or whoever sent one may have given up early.
func (l *Lookup) replyMayBeLate(p *Peer) bool {
	lacking, _ := l.missesLacking(p)
	missed, _ := l.Directory.Misses(p.Contact.Position)
	sinceAsked := max(missed-p.missedBefore, 0)
	return lacking+sinceAsked > 0 && l.Env.Since(p.Asked) < rpc.ReplyWait
}
