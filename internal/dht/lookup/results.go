package lookup

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Verdict judges what l has heard so far.
func (l *Lookup) Verdict() Verdict {
	e := l.evidence()
	e.enough = l.enough()
	return judge(&e)
}

// Whole reports whether the key has no records beyond those that l was shown.
func (l *Lookup) Whole() bool { return l.Verdict().Partial == NoReason }

// Quorate reports whether l has heard all that it needs in the ordinary way.
func (l *Lookup) Quorate() bool {
	e := l.evidence()
	e.enough = l.enough()
	return e.quorate()
}

func (l *Lookup) enough() bool { return l.plan.Enough == nil || l.plan.Enough(l) }

// Vouched reports whether at most half of the replicas say that the key may have records which never reached them.
func (l *Lookup) Vouched() bool { return l.discovery.replicaSet().vouched() }

// Point returns what l looks up.
func (l *Lookup) Point() keyspace.Point { return l.plan.Point }

// Size returns the network's size: our own estimate, or else the listers'.
func (l *Lookup) Size() float64 { return l.discovery.size() }

// Round returns how many rounds of retries there have been.
func (l *Lookup) Round() int { return l.round }

// Steps returns all who were asked anything, in order.
func (l *Lookup) Steps() []*Peer { return l.steps }

// Listers returns the peers that gave a whole list.
func (l *Lookup) Listers() []wire.Contact { return l.discovery.lists.listers() }

// Members returns those who were asked the question, but for the wrong addresses of those who answered.
func (l *Lookup) Members() []*Peer { return l.members.distinct() }

// Replicas returns the members whose answers count.
func (l *Lookup) Replicas() []*Peer { return l.discovery.replicaSet().where(isReplica) }

// Unanswered returns how many of those who were asked the question have given no answer.
func (l *Lookup) Unanswered() int { return len(l.members) - l.members.answered() }

// Unheard returns the members of the replica set who were asked, and have answered at none of their addresses.
func (l *Lookup) Unheard() []*Peer { return l.members.unheardIn(l.discovery.home()) }

// Named returns the members of the replica set that most lists have, for a lookup that has asked them nothing.
func (l *Lookup) Named() []wire.Contact {
	d := &l.discovery
	return contactsOf(d.lists.named, func(p *Peer) bool { return d.home().Has(p.Contact.Position) && d.mostName(p) })
}

// Near reports whether p stands within the reach that a lookup has before its retries.
func (l *Lookup) Near(p *Peer) bool { return near(l.discovery.home()).Has(p.Contact.Position) }

// Shown reports whether p is known to be a member.
func (l *Lookup) Shown(p *Peer) bool { return l.discovery.isMember(p) }

// Gone reports whether p had been silent for long, and has let this lookup's own request go unanswered too.
func (l *Lookup) Gone(p *Peer) bool { return l.members.gone(p) }

// Crowded reports whether a Sybil cluster has been proved, so that the honest replicas may not have been asked.
func (l *Lookup) Crowded() bool { return l.discovery.crowded }

// Attacked reports whether l is Crowded, or most listers say that the point has far too many members.
func (l *Lookup) Attacked() bool { return l.discovery.attacked() }

// Canvassed reports whether all of a Sybil cluster have been asked, and not only a sample.
func (l *Lookup) Canvassed() bool { return l.discovery.canvassed }

// Dense reports whether a reader cannot trust the replica set with every key.
func (l *Lookup) Dense() bool { return l.Capacity(routing.Readers) != routing.AnyNumber }

// Capacity returns how many owners of one key the replica set can be trusted with, by the given scale.
//
// That depends on how many members it has. Liars can name any ID that was ever minted, so the silent count only if our
// own list has them, or as far as the median lister's count bears them out.
func (l *Lookup) Capacity(scale routing.Scale) int {
	switch {
	case l.Crowded():
		return 0
	case scale.Capacity(len(l.members)) == routing.AnyNumber:
		return routing.AnyNumber
	}
	named, shown := routing.NewCensus(l.discovery.home()), routing.NewCensus(l.discovery.home())
	counted := make([]keyspace.Point, 0, 64)
	for _, p := range l.members {
		if l.members.answeredElsewhere(p) || slices.Contains(counted, p.Contact.Position) {
			continue
		}
		counted = append(counted, p.Contact.Position)
		named.Admit(p.Contact.Position)
		if p.Replied() || p.By < 0 {
			shown.Admit(p.Contact.Position)
		}
	}
	return scale.Capacity(max(shown.Population, min(named.Population, l.discovery.lists.count())))
}

// Voters returns the replicas that may have a say in the order of a page. Known liars get none: where they are most of
// those who are left, they would show every reader the same owners. The salt draws those of a cell that has too many.
func (l *Lookup) Voters(salt uint32) []*Peer {
	replicas := slices.DeleteFunc(l.Replicas(), func(p *Peer) bool { return l.Directory.Liar(p.Contact.Position) })
	lot := func(p *Peer) uint64 { return keyspace.Mix(uint64(p.Contact.Position) ^ uint64(salt)) }
	slices.SortFunc(replicas, func(a, b *Peer) int { return cmp.Compare(lot(a), lot(b)) })
	census := routing.NewCensus(l.discovery.home())
	return slices.DeleteFunc(replicas, func(p *Peer) bool { return !census.Admit(p.Contact.Position) })
}

// Lossy reports whether so many requests go unanswered that one silence says little about a peer.
func (l *Lookup) Lossy() bool {
	return l.round > 0 || l.asker.resends > 0 || l.Endpoint.Gauge.ResponseRate() < lossyRate
}

// LosesReplies is Lossy for members who have answered once. A second try alone does not show that. If it brought few
// answers, the silent are gone or are stalling.
func (l *Lookup) LosesReplies() bool {
	retried := count(l.members, func(p *Peer) bool { return p.Outcome.Answered() && !p.answeredFirstTry })
	return l.round > 1 || l.Endpoint.Gauge.ResponseRate() < lossyRate || retried > Quorum/4
}

// SeemsSlow reports whether there is a sign that some of the silent are only slow.
func (l *Lookup) SeemsSlow() bool { return l.sample().seemsSlow() }

// MayBeSlow reports whether some may be, with or without a sign.
func (l *Lookup) MayBeSlow() bool {
	return l.plan.Goal.allowsForSlow(l.Env.Since(l.began)) || l.SeemsSlow()
}

// ShareThere returns the share of the network's members who answer.
func (l *Lookup) ShareThere() float64 {
	e := l.evidence()
	return e.shareThere()
}

// OwnListStands reports whether enough members have given their lists, and all who answered were in the peer's own.
func (l *Lookup) OwnListStands() bool {
	d := &l.discovery
	heard := l.plan.Neighbours > 0 && d.neighboursHeard() >= l.plan.Neighbours
	unlisted := func(p *Peer) bool { return p.Replied() && !d.inOwnList(p) }
	return heard && d.lists.ofAge && !slices.ContainsFunc(d.lists.named, unlisted)
}

// Ping pings the replica set of a point. Those who have answered are the Replicas of the lookup that done is given.
func (f Finder) Ping(job *rpc.Job, point keyspace.Point, done func(*Lookup)) (l *Lookup) {
	l = f.Start(job, Plan{
		Point: point, Quorum: 1,
		Question: func(*Peer, bool) wire.Request { return &wire.Ping{} },
		Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome, p.Replica = Routed, true },
		Done:     func(bool) { done(l) },
	})
	return l
}

// Survey returns the address at which each member around a point sees us, or an invalid one if it was silent. Honest
// lists have the whole replica set, so liars have only their share of it, whatever their share of our own lists.
func (f Finder) Survey(point keyspace.Point, done func(seenAt []netip.AddrPort)) {
	f.Ping(&rpc.Job{Purpose: wire.ForTable}, point, func(l *Lookup) {
		var seenAt []netip.AddrPort
		for _, p := range l.discovery.replicaSet().where(func(p *Peer) bool { return !l.members.answeredElsewhere(p) }) {
			seenAt = append(seenAt, p.seesUs)
		}
		done(seenAt)
	})
}

// Locate finds members of our own zone through the given peers. It is a membership.Locator.
func (f Finder) Locate(through []wire.Contact, done func(members []wire.Contact, size float64)) {
	var l *Lookup
	l = f.Start(&rpc.Job{Purpose: wire.ForTable}, Plan{Point: f.Env.Self.Position, through: through, Done: func(bool) {
		linked := l.View().Size
		if l.View().Hearsay {
			linked = 0
		}
		done(l.Listers(), l.discovery.lists.likeliestSize(l.plan.Point, linked, f.Env.HasWorked))
	}})
}
