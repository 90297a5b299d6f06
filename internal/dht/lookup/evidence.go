package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

// The evidence of a lookup is all that its verdict depends on. It is plain data, which a test can write down.
type evidence struct {
	replicaSet
	sample
	goal Goal
	// enough says that the caller has what it needs beyond that.
	enough bool
	// majority is that of the replica set, which in a small network is everyone.
	majority int
	// listed is the ball with a replica set's worth of listed members, whether they answer or not.
	listed keyspace.Ball
	// crowded says that a Sybil cluster has been proved. elders counts the members from before it, if any are known.
	crowded bool
	elders  int
	// shown are those who are no replicas and have sent a record all the same, or have had one fetched from them.
	shown []keyspace.Point
	// liars are those of them and of the members whose word is worth nothing.
	liars    []keyspace.Point
	sources  []*source
	crossing crossing
	// view is the peer's, with the least trust that it has had since the lookup took its route.
	view view.View
	self keyspace.Point
	// isCutOff says that the rest of the network may have moved on without the peer. A link that has just come back does
	// not make up for that until the silent have been asked over it.
	isCutOff bool
	// sparse says that a newcomer has found too few members for the network that it expects, and awaitsGuide that a
	// bootstrap peer may yet show it more.
	sparse, awaitsGuide bool
	roll                attendance
	side                side
	// empty says that most who have answered have nothing, or that the Plan expects nothing. whole is as in a Plan.
	empty, whole bool
	// The keys are as in a Finder.
	vouchers []identity.Key
	// inRound says that the latest round has time left, and overdue that the lookup has none.
	inRound, overdue bool
}

// A replicaSet is the members who were asked the question, and where they must stand to count.
type replicaSet struct {
	members members
	// home is where HomeSize members are expected, and reach is how far from its centre members are asked.
	home        keyspace.Ball
	reach       keyspace.Distance
	subnetLimit int
}

// evidence gathers that of l, but for asking the caller whether it has enough.
func (l *Lookup) evidence() evidence {
	d, a := &l.discovery, &l.asker
	e := evidence{
		replicaSet: d.replicaSet(), sample: l.sample(), goal: l.plan.Goal,
		listed: d.listedHome(), crowded: d.crowded, elders: l.elders,
		shown: a.shown, sources: a.sources, crossing: a.crossing,
		inRound: l.pause.Running(), overdue: !l.deadline.Running(),
		view: l.View(), self: l.Env.Self.Position, sparse: d.sparse(), awaitsGuide: d.guidance.pending,
		vouchers: l.Vouchers, roll: l.attendance(), side: l.ownSide(), whole: l.plan.Whole,
	}
	e.empty = l.plan.Empty || 2*count(e.members, func(p *Peer) bool { return p.hasPage }) < e.members.answered()
	e.view.Trust, e.isCutOff = d.trust, l.cutOff || e.view.CutOff(l.began)
	// It goes by the largest size that anyone gives, since our own list may be an island of Sybils. A liar gains only
	// some retries by that.
	e.majority = min(cmp.Or(l.plan.Quorum, Quorum), int(max(e.size, d.lists.largestSize())/2+1))
	for _, p := range l.members {
		if l.discredited(p.Contact.Position) {
			e.liars = append(e.liars, p.Contact.Position)
		}
		if !p.Replied() {
			p.missed, p.tracked = l.Directory.Misses(p.Contact.Position)
			p.listed = d.isMember(p)
		}
	}
	ordinary := e.whole && !e.empty && !e.crowded
	e.roll.glanced = ordinary && l.glances(e.shareHeard())
	for _, position := range a.shown {
		if l.discredited(position) {
			e.liars = append(e.liars, position)
		}
	}
	return e
}

// discredited reports whether a member's word is worth nothing. Our own is worth no more than that of those whom we
// have copied from.
func (r *run) discredited(position keyspace.Point) bool {
	misled := position == r.Env.Self.Position && r.View().Holding == view.Misled
	return misled || r.Directory.Liar(position)
}

func (l *Lookup) sample() sample {
	ep, g := l.Endpoint, &l.Endpoint.Gauge
	s := sample{
		trail: &l.trail, effort: l.effort, began: l.began, now: l.Env.Now(),
		size: l.Size(), ofAge: l.discovery.lists.ofAge,
		cameOfAge: l.discovery.lists.young && l.View().Lists == view.Mature,
		polls: polls{
			response: g.ResponseRate(), alive: g.AliveRate(), steady: g.SteadyRate(),
			usualSinceStart: g.UsualSince(l.firstPoll), someLate: g.SomeLate(), someLateNow: g.SomeLateNow(),
			warned: ep.Warnings.Some(l.Env.Now()), prompt: ep.Prompt(), strained: ep.Strained(),
			overloaded: ep.Overload() != rpc.None,
		},
	}
	s.polls.latest, s.polls.made = g.Latest()
	return s
}

// near returns the ball within which members count before any retries.
func near(home keyspace.Ball) keyspace.Ball {
	return keyspace.Ball{Centre: home.Centre, Radius: home.Radius.Times(maxReach)}
}

// usualHome is more members than a lookup usually asks.
const usualHome = 32

// where returns the members of one kind that stand within reach, and within the subnet limit. Liars' lists can have
// others asked before the honest lists are in.
func (s replicaSet) where(wanted func(*Peer) bool) []*Peer {
	return s.appendWhere(make([]*Peer, 0, usualHome), wanted) // This is inlined, so they can stay on the stack.
}

func (s replicaSet) appendWhere(found []*Peer, wanted func(*Peer) bool) []*Peer {
	var subnets network.SubnetCount
	for _, p := range s.members {
		within := wanted(p) && s.home.Centre.To(p.Contact.Position) <= s.reach
		if within && (p.soleInSubnet || subnets.Admit(p.Contact.Addr, s.subnetLimit)) {
			found = append(found, p)
		}
	}
	return found
}

func (s replicaSet) count(wanted func(*Peer) bool) int { return len(s.where(wanted)) }

func (s replicaSet) countNear(wanted func(*Peer) bool) int {
	return s.count(func(p *Peer) bool { return near(s.home).Has(p.Contact.Position) && wanted(p) })
}

// vouched takes most of the replicas to be false, so that a few liars cannot speak for them.
func (s replicaSet) vouched() bool { return 2*s.count((*Peer).vouches) >= s.count(isReplica) }

func (e *evidence) age() time.Duration { return e.now.Sub(e.began) }

func (e *evidence) isLiar(position keyspace.Point) bool { return slices.Contains(e.liars, position) }
