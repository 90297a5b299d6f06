package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
)

// This file decides what a lookup asks next while its verdict is open. It decides nothing about that verdict.
//
// Where fewer than a quorum have answered, the rest may be dead, and then one survivor has to be enough. Or they may be
// slow or unlucky, and then those who answered may all be Sybils. So a lookup goes on in rounds, each longer than the
// last. They ask the silent again, directly and through others, ask further out, and draw more reference probes.

const (
	// minRounds is how many it takes to give up on the silent.
	minRounds = 2
	// spareRounds is how many rounds ask more listers. Later ones do while too few of those have answered.
	spareRounds = 3
	// More probes than ampleProbes would show no more.
	ampleProbes = 8 * routing.Paths
	// pollRuns runs of polls hardly ever all die out by chance.
	pollRuns = 4
	// A reader resends maxResends times at most, and again only if its link is full, or so many more have answered.
	maxResends, worthResending = 4, 2
	// A full queue lets fewer than thinEnd of the last requests of a burst through.
	thinEnd = 0.25
)

// retry is called whenever the verdict is open and there is nobody to wait for.
func (l *Lookup) retry(v Verdict) {
	switch {
	case l.pause.Running():
	case l.discovery.trust == view.Stuck:
		l.Env.Reset(&l.pause, l.timeout(nil)) // No answer can settle it until the peer's list has grown.
	case v.awaits == lateReplies:
		l.Env.Reset(&l.pause, l.timeout(nil)/4)
	default:
		l.nextRound()
	}
}

// list advances a lookup that asks the members nothing, and so needs no verdict.
func (l *Lookup) list() {
	d := &l.discovery
	switch {
	case d.waiting():
	case len(d.lists.all) > 0 && l.enough():
		l.finish(l.View().Link != view.Shunned)
	case l.pause.Running():
	case l.round >= minRounds:
		l.finish(false)
	case !l.beginRound():
	case l.plan.through == nil:
		d.completeSamples()
		d.drawProbes()
	default:
		d.follow(routing.Route{Referrers: l.plan.through})
	}
}

// beginRound reports whether more may be asked. Without the budget for that, or while slow replies are not even due,
// the round is not counted, and only waits for those who have been asked.
func (l *Lookup) beginRound() (counted bool) {
	if l.round == 0 {
		l.retrying = l.Env.Now()
	}
	counted = l.mayRetry()
	if counted {
		l.round, l.cutOff = l.round+1, l.View().CutOff(l.began)
	}
	l.Env.Reset(&l.pause, l.roundLength())
	l.discovery.admitLateLists()
	if counted {
		l.resample()
	}
	return counted
}

// nextRound asks the silent again, and asks further afield.
func (l *Lookup) nextRound() {
	d, v := &l.discovery, l.View()
	l.wasCutOff = l.wasCutOff || (v.CutOff(l.began) && v.CutOff(l.Env.Now().Add(-rpc.ReplyWait)))
	if l.Link != nil && v.CutOff(l.began) {
		l.Link.Hail()
	}
	if l.Link != nil && l.members.answered() > 0 && d.sparse() {
		l.Link.TakeCensus()
	}
	switch counted := l.beginRound(); {
	case !counted && l.crowdedOut():
		l.giveUp()
		return
	case !counted:
		l.asker.askNamed()
		return
	}
	l.askAgain()
	if l.plan.Goal == Write {
		d.askForAnnouncements()
		if d.crowded && !l.enough() {
			d.canvass()
		}
	}
	d.completeSamples()
	e := l.evidence()
	if e.goal == Read && e.empty {
		l.callRoll()
	}
	wanted := l.plan.Wider != nil && l.rings < routing.Rings && l.plan.Wider()
	if e.needsRing() || wanted {
		d.widen(e.majority)
	}
	if d.lists.ofAge {
		l.asker.askNamed() // Those who are drawn as probes too are then asked only once.
	}
	l.askMoreListers()
	if e.crossing.unheard() {
		l.asker.fetchAcross()
	}
	needsRelays := l.round == minRounds || (l.round == minRounds+1 && e.struck())
	if l.plan.Goal == Read && needsRelays {
		l.asker.fetchSilent()
	}
	l.advance()
}

// crowdedOut reports whether a reader that may not ask again has nothing to wait for. Its peer is short of room, the
// network is not slow, and its first replies are overdue. Its caller is better off with what it has than at the
// deadline.
func (l *Lookup) crowdedOut() bool {
	short := l.Endpoint.Queued() && !l.Endpoint.Strained()
	return l.plan.Goal == Read && short && l.Env.Since(l.began) >= rpc.ReplyWait
}

func (l *Lookup) mayRetry() bool {
	g := &l.Endpoint.Gauge
	if g.Slow() && l.Env.Since(l.began) < g.FullPatience() {
		return false
	}
	// If most of the network has just fallen silent, no lookup can settle until the gauge has seen whether that is death
	// or slowness. And if it is slowness, asking again would make it worse.
	heard := answerRate(l.steps)
	collapsed := g.ResponseRate() < 0.5 && heard < min(threat.Plenty, g.AliveRate()-threat.Plenty)
	moreMayShow := !g.SomeLate() && (l.round == 0 || heard > threat.SybilShare*5/4)
	return l.Endpoint.MayRetry(l.job, l.plan.Quorum == 0 && collapsed && !moreMayShow)
}

// roundLength grows for the sake of slow peers. A reader who has ruled those out has only to get through its tries.
func (l *Lookup) roundLength() time.Duration {
	e := l.evidence()
	ruledOut := l.round > minRounds && e.anyHolder() && e.heardOut()
	if l.plan.Goal != Write && (ruledOut || l.lacksOnlyProbes(&e)) {
		return l.timeout(nil)
	}
	length := l.timeout(nil) * time.Duration(max(l.round, 1))
	if age := l.Env.Since(l.began); l.plan.Goal.allowsForSlow(age) {
		return min(length, slowWait-age) // A writer may still have to call the roll before its deadline.
	}
	return length
}

// lacksOnlyProbes reports whether waiting would not help, and a larger sample soon does. That is so if the peer's list
// has only just come, or if more probes answer than Sybils explain, and none late, but they are too few to show that.
func (l *Lookup) lacksOnlyProbes(e *evidence) bool {
	justListed := l.Env.Since(l.listed) < l.Endpoint.Gauge.Patience()
	mayDraw := l.round > minRounds && !l.drawnOut && len(l.probes) < ampleProbes
	seemsWell := !e.othersAnswerLate() && !e.polls.strained && answerRate(l.probes) >= threat.MostSybils
	tooFew := mayDraw && seemsWell && e.anyHolder()
	return justListed || (tooFew && !e.heardOut())
}

// resample has polls sent if the probes answer much worse than the latest polls have, since the gauge must learn that
// the silent are gone before they can be passed over.
func (l *Lookup) resample() {
	s, probes := l.sample(), answerRate(l.probes)
	polls := s.polls.response
	// Where few answer either, chance must not explain it. After a second collapse it could explain any difference.
	outdated := probes < usualShare*polls && (polls >= threat.Plenty || !s.byChance(polls))
	if l.round < minRounds || (!outdated && probes >= polls/3) {
		return
	}
	// Each poll that goes unanswered causes more, so a run dies out if its first few go to Sybils. Several are begun
	// where the gauge has yet to see any of a collapse.
	runs := 1
	if polls-probes >= rpc.SteepFall {
		runs = pollRuns
	}
	for range runs {
		l.Endpoint.Resample()
	}
}

// askMoreListers asks them if that could help: at first to name more members, and later as probes.
func (l *Lookup) askMoreListers() {
	d, e := &l.discovery, l.evidence()
	heardOut := e.heardOut()
	pollsFareWell := !e.polls.strained && !e.polls.justFallen()
	if l.round >= minRounds && pollsFareWell && !heardOut {
		d.pingSilent(l.probes)
	}
	// If a quorum is lacking only because members are catching up, more lists would take the uplinks that those need.
	// If they are liars, they could as well have posed as replicas. A writer needs some probes all the same.
	setIsThere := heardOut && l.members.answered() >= e.majority
	if l.plan.Goal == Write {
		setIsThere = setIsThere && l.round > 1
	} else {
		setIsThere = setIsThere && !e.hollow()
	}
	// A reader's second try is a light one, since a burst of requests would fill a home's uplink.
	wellListed := l.maySample() && count(l.probes, (*Peer).gaveAnswer) >= manyLists
	needsNames := l.round <= spareRounds && !wellListed && !setIsThere
	needsProbes := !heardOut && (len(l.probes) == 0 || answerRate(l.probes) > 0) // Or else our link is down.
	if !needsNames && !needsProbes {
		return
	}
	if l.plan.Goal != Write && l.lacksOnlyProbes(&e) {
		d.drawProbes()
	}
	d.drawProbes()
}

// noteTimedOut is called when every request so far has left the peer's own queue, and has had its time.
func (l *Lookup) noteTimedOut() {
	for _, p := range l.members {
		if p.timedOut == 0 {
			p.timedOut = l.Env.Since(l.began)
		}
	}
	l.discovery.reviewProbes()
}

// watchForList forgets the probes that the peer drew before it had a list, and ends their round, once it has one.
func (l *Lookup) watchForList() {
	switch {
	case !l.biased:
	case l.View().Lists != view.Missing:
		l.probes, l.biased, l.listed = nil, false, l.Env.Now()
		if l.plan.Goal != Write {
			l.Env.Stop(&l.pause)
		}
	case l.pause.Running():
		l.wakeIn(l.Endpoint.Gauge.Patience() / 2)
	}
}

// askAgain asks those whose answers could tell us more. The rounds are for the sake of the silent. A member that has
// caught up and shown all that it has can only have become a replica since, and that takes longer.
func (l *Lookup) askAgain() {
	for _, p := range l.members {
		p.Prompt = p.Replied()
		worth := !l.discovery.canvassed || p.Replied() || p.Tries <= minRounds
		keptRecord := p.CatchingUp && l.plan.Goal == Write // Only its receipt is lacking, and that takes longer too.
		// One that is catching up may be done any moment, but it needs its uplink for that when the network is busy.
		mayChangeSoon := p.filling && !l.Endpoint.Congested()
		shownAll := p.toldAll && !mayChangeSoon && l.plan.Goal != ReadCaches
		if keptRecord || shownAll {
			worth = l.round%(minRounds+1) == 0
		}
		if worth && p.undecided() && !l.members.answeredElsewhere(p) {
			l.asker.ask(p, l.timeout(nil))
		}
	}
}

// shouldResend reports whether a reader's own uplink seems to have dropped requests. A thin one drops most of a burst
// until the window has found its size, and a round would answer that with three times as many requests. So a reader
// that has heard few first repeats only what it has asked, while that helps.
func (l *Lookup) shouldResend() bool {
	a, answered := &l.asker, l.members.answered()
	spent := l.round > 0 || l.pause.Running() || a.resends == maxResends
	if spent || !l.readsAsUsual() || len(l.members) < Quorum {
		return false
	}
	e := l.evidence()
	switch {
	case e.polls.strained || !slices.ContainsFunc(l.members, l.members.silent):
		return false // Under strain retries are rationed, and the rounds need them.
	case l.Endpoint.Overload() == rpc.Link:
		return a.resends < 2 || answered > a.answeredAtResend
	case l.Quorate() && e.mostAnswered():
		return false
	case a.resends > 0:
		return answered >= a.answeredAtResend+worthResending
	case e.polls.response < 0.5:
		return false // Most members are gone, so the silence needs no other explanation.
	}
	// If the end of each burst has fared well enough, no queue was full, and the silent are more likely gone.
	endRate := func(peers []*Peer) float64 { return answerRate(peers[len(peers)*2/3:]) }
	thin := endRate(l.members) < thinEnd || (len(l.probes) > 0 && endRate(l.probes) < thinEnd)
	few := thin && float64(answered) < threat.Plenty*membership.HomeSize
	return few || (endRate(l.members) == 0 && !l.discovery.lists.sampled)
}

// resend asks the silent again, the last first. A full queue drops the end of a burst.
func (l *Lookup) resend() {
	l.asker.resends++
	l.asker.answeredAtResend = l.members.answered()
	for _, p := range slices.Backward(l.members) {
		if l.members.silent(p) {
			l.asker.ask(p, l.timeout(nil))
		}
	}
}

// awaitElders takes the place of the rounds once a Sybil cluster has answered, since they would ask hundreds more of
// it and fill the reader's uplink. It asks the unheard again, at growing intervals, and once through other members.
func (l *Lookup) awaitElders() {
	a, now, timeout := &l.asker, l.Env.Now(), l.Endpoint.Gauge.Patience()
	l.Env.Reset(&l.pause, timeout/4)
	if now.Before(a.nextElderTry) || !l.Endpoint.MayRetry(l.job, false) {
		return
	}
	a.elderTries++
	a.nextElderTry = now.Add(time.Duration(a.elderTries) * timeout)
	l.askAgain()
	if a.elderTries == minRounds {
		a.fetchSilent()
	}
}

// retryCaches takes the place of the rounds in a group of caches. Everyone has had its time by now, so it waits for
// nobody in particular, and only leaves longer and longer between tries.
func (l *Lookup) retryCaches() {
	switch {
	case l.pause.Running():
	case l.plan.Retry(false):
		l.round++
		l.Env.Reset(&l.pause, l.timeout(nil)+l.Env.Jitter(l.timeout(nil)*time.Duration(l.round-1)/2))
		l.discovery.admitLateLists()
		for _, p := range l.members {
			if p.undecided() && !l.members.answeredElsewhere(p) {
				l.asker.ask(p, 0)
			}
		}
		l.asker.askNamed()
	default:
		l.finish(false)
	}
}
