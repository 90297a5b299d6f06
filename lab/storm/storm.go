// Package storm tells a driver when a run's traffic has got out of hand, so that the run can end with a verdict
// instead of taking hours and all the memory.
//
// Traffic is compared with the calm rate: what a healthy network would send for the same peers, joins, records and
// calls. That is worked out from fixed prices, and not measured earlier in the run, because a storm can begin with the
// first joins, and because a surge or a wave of joins rightly sends far more than the warm-up did.
//
// Heavy traffic alone does not make a storm, since a network that is mending itself sends more than one that has
// collapsed. So a run is stopped at the scenario's multiple of the calm rate only if most calls fail too, and whatever
// becomes of the calls only at ten times that multiple.
package storm

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Every is how often a driver reads its traffic counters and calls [Watch.Judge].
const Every = 10 * time.Second

// The prices of the calm rate, in packets. They are round figures from calm simulated networks of 300 to 500 peers.
const (
	perPeerSecond = 2
	perJoin       = 10_000
	perLookup     = 50
	perPublish    = 150
)

const (
	// A collapse is judged over so long a window, with at least so many calls in it.
	window     = time.Minute
	leastCalls = 100
	// recovery is how long after an event calls may still fail because of it.
	recovery = time.Minute

	// A runaway is traffic at so many times the scenario's multiple, beyond a burst of so many packets for each peer.
	// The burst lets every peer build its table again, as after a long partition.
	runaway = 10
	burst   = perJoin
)

// A Watch follows the lines of one machine's history as they are written. It is safe for concurrent use.
type Watch struct {
	limit  float64
	events []plan.Event
	peers  []plan.Peer
	// until is the end of the measured time. The calls that end after it are the slow ones, and no fair sample.
	until time.Duration
	// upkeep is the calm packets a second of one peer, with the renewals of its share of the first records.
	upkeep float64

	mu sync.Mutex
	// up counts the honest peers that are running, and most is the most that there have been.
	up, most int
	// open is the stretch that is being counted, and recent holds those of the last window.
	open   stretch
	recent []stretch
	// excess is a leaky bucket: honest peers' packets fill it, and it drains at the rate of a runaway.
	excess float64
}

// A stretch is what happened between two readings of the counters.
type stretch struct {
	from                  time.Duration
	calm                  float64
	honest, attackers     packets
	calls, failed, cutOff int
}

// packets counts what was sent, by purpose.
type packets map[string]int64

// NewWatch returns a watch for a run of the plan.
func NewWatch(p *plan.Plan) *Watch {
	records := p.Scenario.Records
	renewals := records.PerNode / (records.TTL / 2).Seconds()
	for _, e := range p.Events {
		if e.Do == scenario.Batch { // Each key is published, and then renewed or withdrawn.
			renewals += max(e.Share, 1/float64(p.Scenario.Honest())) * float64(e.Keys) * (2/p.Until.Seconds() + 2/records.TTL.Seconds())
		}
	}
	return &Watch{
		limit: p.Scenario.Storm, events: p.Events, peers: p.Peers, until: p.Until,
		upkeep: perPeerSecond + perPublish*renewals, open: newStretch(),
	}
}

func newStretch() stretch { return stretch{honest: packets{}, attackers: packets{}} }

// Note takes a line of the history. Follow-ups add nothing to the calm rate, since a calm network needs none.
func (w *Watch) Note(line history.Line) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch s := &w.open; {
	case line.Peer != nil && line.Peer.Settled && !line.Peer.Attacker:
		w.up++
	case line.Change != nil && line.Change.Kind == history.Started:
		w.up++
		if id := int(line.Change.Peer); id >= len(w.peers) || !w.peers[id].Light {
			s.calm += perJoin
		}
	case line.Change != nil && line.Change.Kind == history.Stopped:
		w.up--
	case line.Lookup != nil && !line.Lookup.FollowUp:
		s.addLookup(line.Lookup)
	case line.Publish != nil && !line.Publish.Settled:
		s.addCall(line.Publish.Call, perPublish)
	case line.Traffic != nil:
		sent := s.honest
		if line.Traffic.Senders == history.Attackers {
			sent = s.attackers
		}
		for purpose, cost := range line.Traffic.Sent {
			sent[purpose] += cost.Packets
		}
	}
}

// addLookup takes a lookup for answered if it has found records, and only its reader's small side keeps them from being
// settled. Once most members are gone every lookup ends so, however light the load.
func (s *stretch) addLookup(l *history.Lookup) {
	c := l.Call
	if len(l.Unconfirmed) > 0 && l.Reason == lookup.NetworkSplit.String() {
		c.Outcome = history.OK
	}
	s.addCall(c, perLookup)
}

func (s *stretch) addCall(c history.Call, price float64) {
	s.calm += price
	if s.calls++; c.Outcome != history.OK && c.Outcome != history.NotFound {
		if s.failed++; c.CutOff {
			s.cutOff++
		}
	}
}

// Judge ends the stretch that began at from, whose traffic must have been noted, and returns the storm if there is one.
func (w *Watch) Judge(from, now time.Duration) *history.Storm {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.open
	last.from, last.calm = from, last.calm+w.upkeep*float64(w.up)*(now-from).Seconds()
	w.most, w.excess = max(w.most, w.up), max(0, w.excess+last.unprovoked()-runaway*w.limit*last.calm)
	w.open, w.recent = newStretch(), append(w.recent, last)
	for len(w.recent) > 1 && w.recent[1].from <= now-window {
		w.recent = w.recent[1:]
	}

	all := sum(w.recent)
	ranAway := w.excess > burst*float64(max(w.most, 1))
	if w.limit == 0 || !ranAway && !w.collapsed(all, now) {
		return nil
	}
	return &history.Storm{
		From: all.from, At: now, Limit: w.limit, Calm: int64(all.calm), Honest: all.honest, Attackers: all.attackers,
		Flood: all.attackers.total() > all.unprovoked(), Calls: all.calls, Failed: all.failed, CutOff: all.cutOff,
	}
}

// collapsed reports whether, for a whole window up to now, traffic was heavy and most calls failed with no event to blame.
func (w *Watch) collapsed(s stretch, now time.Duration) bool {
	heavy := s.honest.total()+s.attackers.total() > w.limit*s.calm
	failing := s.calls >= leastCalls && 2*s.failed > s.calls
	return heavy && failing && now-s.from >= window && now <= w.until && !w.disturbed(s.from-recovery, now)
}

// disturbed reports whether an event was in force at any time from start to end. Peers that are gone for good are
// not waited for.
func (w *Watch) disturbed(start, end time.Duration) bool {
	return slices.ContainsFunc(w.events, func(e plan.Event) bool {
		if e.Until == scenario.Forever && slices.Contains([]string{scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Suspend, scenario.KillHolders, scenario.Batch}, e.Do) {
			e.Until = e.From
		}
		return e.From <= end && start <= e.Until
	})
}

// unprovoked returns what honest peers sent beyond one answer for each packet of the attackers. A flood is thus never
// a runaway, and ends a run only if it makes calls fail.
func (s stretch) unprovoked() float64 { return s.honest.total() - s.attackers.total() }

func sum(stretches []stretch) stretch {
	all := newStretch()
	all.from = stretches[0].from
	for _, s := range stretches {
		all.calm, all.calls, all.failed = all.calm+s.calm, all.calls+s.calls, all.failed+s.failed
		all.cutOff += s.cutOff
		all.honest.add(s.honest)
		all.attackers.add(s.attackers)
	}
	return all
}

func (p packets) add(other packets) {
	for purpose, n := range other {
		p[purpose] += n
	}
}

func (p packets) total() (total float64) {
	for _, n := range p {
		total += float64(n)
	}
	return total
}
