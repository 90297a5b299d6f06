package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxWatched is how many updates an owner remembers the signers of.
	maxWatched = 32
	// patrolGap is the time between two checks that nothing has prompted. Signers who restart on old disks are never silent.
	patrolGap = 10 * time.Second
	// An update that a caller has made is checked on within changeGap and a patrolGap, which leaves time to offer it within a minute.
	changeGap = 30 * time.Second
	// Signers who come and go on purpose can cause one offer in rescueGap, after one for each of those updates.
	// Those who deny having a version can have all that is near it offered again, once in sweepGap.
	rescueGap, sweepGap = time.Minute, time.Hour
)

// custody is who has signed for the latest updates. If an accident takes a whole home, or its disks, the owner has the
// only copy, and readers get the version before it. One home is too little to show in the response rate.
//
// So the owner asks a signer now and then to show the update. For each that does not it asks two more, and
// the questions die out unless most signers have lost it. Then the update is offered again.
type custody struct {
	watched []*watched
	patrol  timer.Timer
	rescues timer.Bucket
	// swept are the homes that have been offered everything in the last sweepGap.
	swept []survey
}

type watched struct {
	own              *own
	signers          []signer
	checked, rescued time.Time
}

// pressing reports whether readers could get a version that a caller has replaced.
func (w *watched) pressing(now time.Time) bool { return now.UnixMilli() < w.own.replaced }

// mayPress is also true of a repeated list, which may have replaced anything. That is checked on like an update, but takes no update's place.
func (w *watched) mayPress(now time.Time) bool {
	return w.pressing(now) || now.UnixMilli() < w.own.relisted
}

type signer struct {
	wire.Contact
	// failed says that it has not shown the update, and denied that it has answered without it.
	failed, denied bool
}

// watch takes an offer that has succeeded, or has reached all of a network that is too small for that. There one disk may be all the copies, so even a new key is watched.
func (p *Publisher) watch(o *own, done *offer) {
	c, w := &p.custody, &watched{own: o, checked: p.env.Now()}
	c.watched = slices.DeleteFunc(c.watched, func(other *watched) bool { return other.own == o })
	for _, replica := range done.lookup.Replicas() {
		if replica.Contact.Key != p.env.Self.Key {
			w.signers = append(w.signers, signer{Contact: replica.Contact})
		}
	}
	if done.kind == first && !o.replaces && o.reach != findable || len(w.signers) == 0 {
		return
	}
	// They are in order of signing, since a backup lacks the last that were signed. Old ones are offered again in any order.
	at := len(c.watched)
	for at > 0 && c.watched[at-1].own.order > o.order {
		at--
	}
	c.watched = slices.Insert(c.watched, at, w)
	p.makeRoom()
	if !c.patrol.Running() {
		c.patrol.Fire = p.patrol
		p.env.Reset(&c.patrol, p.env.Jitter(patrolGap))
	}
}

// makeRoom keeps to maxWatched. A small network's new keys have as many places of their own, since nothing else shows that its holders have lost them.
func (p *Publisher) makeRoom() {
	c, now := &p.custody, p.env.Now()
	if len(c.watched) <= maxWatched {
		return
	}
	var keys, updates []*watched
	for _, w := range c.watched {
		if w.own.reach == findable && !w.pressing(now) {
			keys = append(keys, w)
		} else {
			updates = append(updates, w)
		}
	}
	for _, all := range [][]*watched{keys, updates} {
		if len(all) > maxWatched {
			gone := all[p.leastMissed(all)]
			c.watched = slices.DeleteFunc(c.watched, func(w *watched) bool { return w == gone })
			// The later ones stand for it only if its holders had not lost it before they took those.
			if gone.mayPress(now) || gone.own.reach == findable {
				p.askAbout(gone, 1)
			}
		}
	}
}

// leastMissed returns which update to stop watching: the oldest that is not pressing, or else
// one that has a later neighbour. A backup that lacks it lacks that too, and all around it is then offered again.
func (p *Publisher) leastMissed(all []*watched) int {
	now := p.env.Now()
	if i := slices.IndexFunc(all[:len(all)-1], func(w *watched) bool { return !w.pressing(now) }); i >= 0 {
		return i
	}
	for i, w := range all {
		if slices.ContainsFunc(all[i+1:], func(later *watched) bool { return later.pressing(now) && p.sharesHome(later.own.point, w.own.point) }) {
			return i
		}
	}
	return 0
}

func (p *Publisher) sharesHome(a, b keyspace.Point) bool {
	return a.To(b) <= keyspace.Radius(membership.HomeSize/2, p.Finder.Directory.Size())
}

// FellSilent takes a member that has missed a request.
func (p *Publisher) FellSilent(position keyspace.Point) {
	p.doubt(func(w *watched) bool {
		return slices.ContainsFunc(w.signers, func(s signer) bool { return s.Position == position })
	})
}

// patrol checks on the updates that may be pressing and whose turn it is, and on one at random. Half of the
// time that is the latest, which is the likeliest to be missing from a backup.
func (p *Publisher) patrol() {
	c := &p.custody
	if p.prune(); len(c.watched) == 0 {
		return
	}
	p.env.Reset(&c.patrol, p.env.Jitter(patrolGap))
	chosen := c.watched[min(p.env.Rand.IntN(2*len(c.watched)), len(c.watched)-1)]
	for _, w := range slices.Clone(c.watched) {
		if w != chosen && (!w.mayPress(p.env.Now()) || p.env.Since(w.checked) < changeGap) {
			continue
		}
		w.checked = p.env.Now()
		for _, q := range env.Draw(p.env.Rand, p.review(w), 1) {
			p.question(q)
		}
	}
}

// prune stops watching what no reader can be misled about.
func (p *Publisher) prune() {
	now := p.env.Now()
	p.custody.watched = slices.DeleteFunc(p.custody.watched, func(w *watched) bool {
		return !w.own.guards(now) || !w.own.timer.Running()
	})
}

// doubt asks two signers of the updates that have just lost one.
func (p *Publisher) doubt(affected func(*watched) bool) {
	p.prune()
	var fellows []witness
	for _, w := range p.custody.watched {
		if affected(w) {
			fellows = append(fellows, p.review(w)...)
		}
	}
	for _, q := range env.Draw(p.env.Rand, fellows, 2) {
		p.question(q)
	}
}

// askAbout asks so many signers of an update.
func (p *Publisher) askAbout(w *watched, signers int) {
	if !w.own.guards(p.env.Now()) || !w.own.timer.Running() {
		return
	}
	for _, q := range env.Draw(p.env.Rand, p.review(w), signers) {
		p.question(q)
	}
}

// A witness is one signer of one update.
type witness struct {
	*watched
	*signer
}

// review returns the signers who may still have an update. If they are so few that all may be Sybils, it has that offered again instead.
func (p *Publisher) review(w *watched) (left []witness) {
	c, now, denials, few := &p.custody, p.env.Now(), 0, w.own.reach == findable
	if !few && p.Finder.Endpoint.Gauge.ResponseRate() < 0.5 || now.Sub(w.rescued) < rescueGap {
		return nil // The peer offers its new versions again anyway, and under heavy loss the questions would not die out.
	}
	for i, s := range w.signers {
		if s.denied {
			denials++
		} else if !s.failed && !p.Finder.Directory.Silent(s.Position) {
			left = append(left, witness{w, &w.signers[i]})
		}
	}
	if float64(len(left)) >= rpc.Plenty*float64(len(w.signers)) {
		return left
	}
	if c.rescues.Owed(now) >= maxWatched*rescueGap || few && denials == 0 && !p.listsOthers(w.signers) {
		return nil
	}
	if c.rescues.Spend(now, rescueGap); few {
		p.doubtFindable()
		return nil
	}
	for i := range w.signers {
		w.signers[i].failed, w.signers[i].denied = false, false
	}
	w.rescued = now
	p.offerAgain(w.own, true)
	c.swept = slices.DeleteFunc(c.swept, func(s survey) bool { return now.Sub(s.at) >= sweepGap })
	swept := len(c.swept) == maxWatched || slices.ContainsFunc(c.swept, func(s survey) bool { return p.sharesHome(s.point, w.own.point) })
	if float64(denials) >= rpc.Plenty*float64(len(w.signers)) && !swept {
		c.swept = append(c.swept, survey{w.own.point, now})
		p.offerAround(w.own.point)
	}
	return nil
}

// listsOthers reports whether a small network has any member beside the peer and these.
func (p *Publisher) listsOthers(signers []signer) bool {
	others := p.Finder.Directory.Size()
	if _, listed := p.Member(p.env.Self.Position); listed {
		others--
	}
	for _, s := range signers {
		if _, listed := p.Member(s.Position); listed {
			others--
		}
	}
	return others > 0.5
}

// doubtFindable has all that is only findable offered until it is so again. The few members may take turns to be on, and then nobody else can pass it on.
func (p *Publisher) doubtFindable() {
	p.custody.watched = slices.DeleteFunc(slices.Clone(p.custody.watched), func(w *watched) bool { return w.own.reach == findable })
	p.visit(0, func(o *own) {
		if o.reach == findable {
			o.unsure = true
			p.reconsider(o)
		}
	})
}

// offerAround has all that the members of a home may have signed for offered again.
func (p *Publisher) offerAround(point keyspace.Point) {
	around := keyspace.Ball{Centre: point, Radius: keyspace.Radius(2*membership.HomeSize, p.Finder.Directory.Size())}
	p.visit(0, func(o *own) {
		if around.Has(o.point) {
			p.offerAgain(o, true)
		}
	})
}

// question asks a signer to show the update. Naming the number before it gets the record from one that is catching up too.
func (p *Publisher) question(q witness) {
	ep, version := p.Finder.Endpoint, q.own.record
	if ep.Defers() || version.IsZero() {
		return // The review of another update may have had this one disowned.
	}
	if moved, listed := p.Member(q.Position); listed {
		q.Contact = moved
	}
	get := &wire.Get{Point: q.own.point, Have: []record.Version{{Owner: version.Version().Owner, Seq: version.Seq() - 1}}}
	ep.Call(&rpc.Job{Purpose: wire.ForRepair}, q.Contact, get, 3*ep.Gauge.FullPatience(), func(reply *wire.Packet) {
		answer, answered := rpc.BodyOf[*wire.Answer](reply)
		switch _, listed := p.Member(q.Position); {
		case q.failed, answered && len(answer.Records) > 0 && !version.Supersedes(answer.Records[0]):
			return
		case !answered && (reply != nil || listed || !ep.SilenceCounts()):
			return // It may be only busy. If it is listed, the directory keeps track of its silence.
		}
		q.failed, q.denied = true, answered
		if p.prune(); q.own.record == version {
			p.askAbout(q.watched, 2)
		}
	})
}
