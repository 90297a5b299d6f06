package lookup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This part of the verdict tells slow peers from dead ones. Where honest peers are slow, those who have answered are
// the Sybils, and a lookup must not settle. Where they are dead it must, since one survivor has to be enough.

// LateAnswer is a round trip that one honest peer in 1,000 exceeds on an ordinary day.
const LateAnswer = time.Second

const (
	// usualShare is how many of the members that are alive must be heard, for the network to be answering as usual.
	usualShare = 0.75
	// strainedRate is how many must be heard under strain, when dropped polls make the members seem fewer than they are.
	strainedRate = 0.6
	// lossyRate is well below the 85% of members who answer on an ordinary day.
	lossyRate = 2.0 / 3
)

// A sample is how the rest of the network answers: by the lookup's own requests, and by the peer's polls.
type sample struct {
	effort
	trail      *trail
	polls      polls
	began, now time.Time
	// size is the network's, and ofAge says that the peer's own list has the point and can be relied on.
	size  float64
	ofAge bool
	// cameOfAge says that the list was young when the lookup took its route, and is no longer.
	cameOfAge bool
}

// polls are the readings of a peer's rpc.Gauge and rpc.Endpoint, whose methods explain them.
type polls struct {
	response, alive, steady, latest        float64
	made                                   int
	usualSinceStart, someLate, someLateNow bool
	warned, prompt, strained, overloaded   bool
}

// depleted reports whether so many members have long been gone that no majority can be expected.
func (p polls) depleted() bool { return max(p.steady, p.alive) < lossyRate }

// justFallen reports whether far fewer are answered than were, and the silent have yet to be shown dead.
func (p polls) justFallen() bool { return p.alive > 0.5 && p.steady-p.response >= rpc.SteepFall }

// needsNoProbes reports whether the members asked are a fair sample by themselves, or the probes are too few to be one.
// Probes that a thin uplink has dropped then do not count against the lookup.
func (s sample) needsNoProbes(probes []*Peer) bool { return s.ofAge || len(probes) < routing.Paths/2 }

// othersAnswer reports whether peers drawn at random answer in time too. An attacker can place a majority in a replica
// set, so that is needed whenever the unheard could be its honest part.
func (s sample) othersAnswer() bool {
	probes, _ := s.currentProbes()
	bar := threat.Plenty
	if s.round > 0 {
		bar = 0.5 // Each further draw would otherwise give the Sybils another chance at the same bar.
	}
	if s.polls.prompt && (s.needsNoProbes(probes) || answerRate(probes) >= bar) {
		return true
	}
	return s.mostOfAllAnswer() || (answerRate(s.trail.steps) >= lossyRate && s.unheardPeers() < Quorum)
}

// mostOfAllAnswer reports whether most of a small network has answered in time, and the rest have been asked again.
// That is newer than the polls, which may be from while the members were starting. The size leaves out IDs that are
// packed together, so they must also be most of those asked.
func (s sample) mostOfAllAnswer() bool {
	reliable := s.ofAge || s.cameOfAge
	if s.round < minRounds || !reliable || s.polls.strained {
		return false
	}
	listed := func(p *Peer) bool { return p.By < 0 }
	inTime := countIDs(s.trail.steps, func(p *Peer) bool { return listed(p) && p.gaveAnswer() && !p.answeredLate() })
	return 2*float64(inTime) > max(s.size, float64(countIDs(s.trail.steps, listed)))
}

// unheardPeers counts the peers who have left a request unanswered, each once, but for replicas. A slow one has been
// heard, though a later request for its list is still out. So has any member who has answered, if our own list will do.
func (s sample) unheardPeers() (n int) {
	heard := map[keyspace.Point]bool{}
	for _, p := range s.trail.steps {
		answered := s.ofAge && p.namers > 0 && p.Outcome.Answered()
		heard[p.Contact.Position] = heard[p.Contact.Position] || p.Replica || answered
	}
	for _, p := range s.trail.steps {
		if !p.gaveAnswer() && !heard[p.Contact.Position] {
			n++
			heard[p.Contact.Position] = p.Contact.Position != 0 // That of a bootstrap peer is not known.
		}
	}
	return n
}

// probesAnswer reports whether so many peers elsewhere have answered the retries that the silent can be given up.
func (s sample) probesAnswer() bool {
	if s.round == 0 || (s.round < minRounds && !s.polls.depleted()) {
		return false // It may have no more probes yet than it began with.
	}
	probes, since := s.currentProbes()
	expected := s.expectedRate(probes)
	// One round's probes are so few that Sybils are Plenty of them once in 30 times. The latest polls are a second sample.
	answers := float64(count(probes, (*Peer).gaveAnswer))
	pooled := (answers + s.polls.response*rpc.Samples) / float64(len(probes)+rpc.Samples)
	if answerRate(probes) >= expected && pooled >= min(expected, threat.Plenty) {
		return true
	}
	overloaded := s.polls.justFallen() && s.othersAnswerLate()
	return !overloaded && !s.polls.strained && s.beyondSybils(since)
}

// currentProbes returns those that show how the network is answering now, and when the first was asked. That is all of
// them, unless those of the retries have fared much worse than the first listers, as when the network has stalled.
func (s sample) currentProbes() (probes []*Peer, since time.Time) {
	all := s.trail.probes
	first := slices.IndexFunc(all, func(p *Peer) bool { return !p.Asked.Before(s.retrying) })
	// With a list of age there were no first listers, though members who were asked then may have become probes.
	if first <= 0 || s.needsNoProbes(all[first:]) || answerRate(all[first:]) >= answerRate(all[:first])*lossyRate {
		return all, s.began
	}
	return all[first:], s.retrying
}

// expectedRate returns the share of the probes that must have answered. It depends on what has been heard, and never
// on the lookup's age.
//
// It is most of those whom the polls show to be alive, less those who have been found to answer only polls. So after a
// collapse lookups may time out, until the gauge has given the silent long enough to answer. Where most have long been
// gone, the Sybils may be all who answer polls, and it is enough that no more than Plenty are missing.
func (s sample) expectedRate(probes []*Peer) float64 {
	alive := s.polls.alive
	usual := usualShare * alive
	least := min(usual, threat.Plenty, alive-threat.Plenty)
	// Later probes have had less time to answer late.
	first := s.trail.probes[:min(len(s.trail.probes), routing.Paths)]
	switch {
	case s.polls.strained:
		return max(usual, strainedRate)
	case s.polls.justFallen() || float64(count(first, (*Peer).answeredLate)) >= threat.Plenty*routing.Paths:
		return usual
	case alive <= 0.5, s.polls.steady <= 0.5 && s.fewerByChance():
		return least
	}
	mute := float64(countIDs(probes, func(p *Peer) bool { return p.mute && !p.Replied() }))
	return max(min(usualShare*(alive-mute/float64(max(len(probes), 1))), 0.5), least)
}

// beyondSybils reports whether so many of the peers who were asked since the given time have answered that chance
// hardly ever puts so many Sybils in a fair sample.
func (s sample) beyondSybils(since time.Time) bool {
	// Our own list is as fair a sample as the probes, and in a small network it is everyone.
	fair := func(p *Peer) bool { return p.By < 0 && !p.Asked.Before(since) && !p.Asked.Before(s.trail.listed) }
	asked := float64(countIDs(s.trail.steps, fair))
	answered := float64(countIDs(s.trail.steps, func(p *Peer) bool { return fair(p) && p.gaveAnswer() }))
	// That a few honest members answer shows that a holder does only where nearly everyone holds every key.
	if s.size > 2*membership.HomeSize && answered < threat.Plenty*asked {
		return false
	}
	// The margin is four standard deviations, and shrinks as the sample comes to be everyone. A small network's own
	// share of Sybils is a matter of chance too, for which two and a half are allowed.
	unasked := max(1-asked/max(s.size, 1), 0)
	margin := 4 * math.Sqrt(asked*threat.SybilMembers*(1-threat.SybilMembers)*unasked)
	return answered > max(threat.SybilMembers*asked+margin, threat.SybilShare*asked+math.Sqrt(asked))
}

// othersAnswerLate reports whether there is a sign of overload that death does not give. Sybils can give it too.
func (s sample) othersAnswerLate() bool {
	return 16*count(s.trail.probes, (*Peer).answeredLate) > len(s.trail.probes) || s.polls.someLateNow || s.polls.warned
}

// answeredLate goes by the round trip if it can, since Took includes lost tries and our own queue.
func (p *Peer) answeredLate() bool { return cmp.Or(p.RoundTrip, p.Took) > LateAnswer || p.busy }

// seemsSlow reports whether there is a sign that some members are.
func (s sample) seemsSlow() bool {
	fewerThanUsual := answerRate(s.trail.probes) < usualShare*s.polls.alive
	if s.round > 0 && fewerThanUsual && !s.fewerByChance() {
		return true
	}
	return s.polls.strained || s.polls.warned || s.polls.someLate
}

// fewerByChance reports whether the probes answer no worse than the polls, but for chance. The alive rate is the higher
// of two small samples, so a run of luck can leave it far too high.
func (s sample) fewerByChance() bool { return s.byChance(min(s.polls.alive, s.polls.steady)) }

// byChance allows for two and a half standard deviations between two samples of the same members.
func (s sample) byChance(polls float64) bool {
	probes := answerRate(s.trail.probes)
	mean, n := (polls+probes)/2, float64(max(len(s.trail.probes), rpc.Samples))
	return polls-probes < 2.5*math.Sqrt(mean*(1-mean)*(1.0/rpc.Samples+1/n))
}
