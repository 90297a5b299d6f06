package lookup

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A run is what the parts of one lookup share: its plan, whom it has asked, and how long they get.
type run struct {
	Finder
	trail
	effort
	job   *rpc.Job
	plan  Plan
	began time.Time
	over  bool
	// wake advances the lookup, for a part that waits for something other than a reply.
	wake timer.Timer
	// firstPoll is the first that the gauge took after the lookup began, and readTimeout is as it was then.
	firstPoll   rpc.Sample
	readTimeout time.Duration
	// expected is the size of network that a newcomer must see signs of.
	expected float64
	// guided says that the peer had bootstrap peers to hear out when the lookup began.
	guided bool
}

// A trail is everyone whom a lookup has asked.
type trail struct {
	// steps are all of them, in order, and members those who were asked the question.
	steps   []*Peer
	members members
	// probes are the reference probes: peers drawn at random, who show how the network is answering just now.
	probes []*Peer
	paths  int
	// biased says that some probes were drawn while the peer had no list, and so from those who had answered it before.
	// listless says that this was ever so, and listed is when the list came.
	biased, listless bool
	listed           time.Time
	// drawnOut says that the last draw brought no new probe.
	drawnOut bool
}

// An effort is how far a lookup has gone beyond asking everyone once.
type effort struct {
	// round counts the rounds of retries, which began at retrying. rings counts those of members beyond the replica set.
	round, rings int
	retrying     time.Time
	tiebreaks    int
	// cutOff says that no reply had been prompt when the latest round began, so its requests may never have left.
	// wasCutOff says that this was so in any round, for long enough to make live members count as silent.
	cutOff, wasCutOff bool
}

// newPath returns the first step of a path, which is a peer of our own choosing or our own list.
func (t *trail) newPath() Step {
	t.paths++
	return Step{Path: t.paths - 1, By: -1}
}

// root returns a peer that begins a path.
func (t *trail) root(c wire.Contact) *Peer {
	p := &Peer{Step: t.newPath()}
	p.Contact = c
	return p
}

// note books a request to p.
func (t *trail) note(now time.Time, p *Peer) {
	if p.Outcome == Unasked {
		p.Outcome, p.Asked, p.index = Waiting, now, len(t.steps)
		if t.steps == nil {
			t.steps = make([]*Peer, 0, usualHome)
		}
		t.steps = append(t.steps, p)
	}
	if !p.Replied() {
		p.Tries++
	}
}

// wakeIn has the lookup advanced after d, or sooner.
func (r *run) wakeIn(d time.Duration) {
	if !r.wake.Running() || d < r.Env.Left(&r.wake) {
		r.Env.Reset(&r.wake, d)
	}
}

// mayAsk reports whether a request to p is worth sending. A writer must know of its own whom it has passed over.
// So must a reader whose link may have been down, since the tries that others have made for it may never have left.
func (r *run) mayAsk(p *Peer) bool {
	switch {
	case r.plan.Question == nil || r.wasCutOff:
		return true
	case r.plan.Goal == Write:
		return !r.members.gone(p)
	}
	return r.Directory.MayAsk(p.Contact)
}

// timeout is how long a peer that is asked now is waited for. That never depends on how many have answered or on what
// they say, since an attacker can place a quorum of quick IDs beside a key.
//
// If a lister's reply has led to the request, a slow lister has used up some of that time, or any lister could double
// a lookup's length. The quicker ones do not change it.
func (r *run) timeout(lister *Peer) time.Duration {
	usual, full := r.Endpoint.Gauge.Patience(), r.Endpoint.Gauge.FullPatience()
	whole, least, listing := usual, usual*2/5, usual/5
	early := r.round <= 1 && r.tiebreaks == 0 && !r.guided
	switch {
	case r.readsAsUsual() && early && full == usual:
		whole, least, listing = r.readTimeout, usual/5, listingTime(r.readTimeout)
	case r.round > 0:
		return full
	}
	if lister == nil || r.guided { // A newcomer's slow lister may be its only honest one.
		return whole
	}
	return min(max(whole+listing-lister.Took, least), whole)
}

// listingTime is how long a lister may take before the members whom it names get less than the readTimeout.
func listingTime(readTimeout time.Duration) time.Duration { return readTimeout * 3 / 10 }

// FollowUpTime is how long a member gets for a second request, if its first answer has taken no longer than that.
// So both together have a budget of five thirds of the readTimeout. docs/design/odds.md has what that risks.
func FollowUpTime(readTimeout time.Duration) time.Duration { return readTimeout * 5 / 6 }

// Budget returns the FollowUpTime of l's members, and whether it applies. That takes the ordinary case, in which many
// honest members hold the key and answer as usual, so that the slowest of them can be done without.
func (l *Lookup) Budget() (each time.Duration, applies bool) {
	g, set := &l.Endpoint.Gauge, l.discovery.replicaSet()
	usual := l.readsAsUsual() && !l.guided && g.FullPatience() == g.Patience()
	troubled := l.Lossy() || l.Attacked()
	return FollowUpTime(l.readTimeout), usual && !troubled && set.countNear((*Peer).vouches) >= Quorum
}

// readsAsUsual reports whether the lookup is that of a reader who has no doubt about its lists.
func (r *run) readsAsUsual() bool { return r.plan.Goal.reads() && r.expected == 0 }

// maySample reports whether samples of the replica set will do. One that is open after two tries needs whole lists.
func (r *run) maySample() bool { return r.readsAsUsual() && r.round <= 1 }

// readTimeout returns how long a reader gives a member. It goes by the time in which five in six replies to polls come,
// as the mean of three quantiles, since one alone is too often short by chance.
//
// Sybils who answer polls at once make that seem shorter than it is, so a fifth is added. Those who answer late can
// stretch it, so it is also bounded by the gauge's patience, which follows the median.
func readTimeout(g *rpc.Gauge) time.Duration {
	measured := (g.Slowest(3.0/12) + g.Slowest(2.0/12) + g.Slowest(1.0/12)) / 3
	return min(max(measured*6/5, g.Patience()), g.Patience()*6/5)
}
