package cache

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file answers questions about particular owners. Lying caches can list an old version of an owner that no honest
// cache has on its page. "I do not know that one" could be no reason to leave it out, since liars would say the same of
// the honest page. So an honest cache finds out. It asks few holders, because the reader is asking a whole group.

const (
	// maxWaiting bounds the questions that wait for checks, and waitingEach those of one source.
	maxWaiting, waitingEach = 256, 4
	// A question causes at most maxChecks in a row. It takes more than one only if the newer records do not fit in the holders' answers.
	maxChecks = 3
	// Optional questions about a key cause one check in optionalGap, after a burst. One whose answers take more than optionalBytes counts as several.
	optionalGap, optionalBurst, optionalBytes = time.Second, 8, 500
	// After a check that has failed, that key has none for so long. Its holders may be overloaded, and every reader would cause another.
	checkPause = 2 * time.Second
	// maxKnown is how many owners are remembered, at least, and maxPaced how many keys.
	maxKnown, maxPaced = 512, 64
	// Every fact lasts for leastAge, so that an owner cannot have its holders asked for each reader.
	leastAge = 400 * time.Millisecond
)

type owners struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	table   *routing.Table

	// secret decides which holders are asked, and drawn is when it was.
	secret  uint64
	drawn   time.Time
	known   *recent.Map[name, fact]
	paces   recent.Map[record.Key, pace]
	checks  []*check
	waiting []*waiter
}

type name struct {
	key   record.Key
	owner record.Tag
}

// A pace limits the checks of one key. A stranger can ask about a key whose holders never answer, so none is shared.
type pace struct {
	optional timer.Bucket
	// failed is when a check last did.
	failed time.Time
}

// A fact is that the holders had nothing above newest, which may be zero, or above seq if that is higher.
type fact struct {
	newest record.Record
	seq    uint64
	asOf   time.Time
}

// lasts returns for how long f may be told to a reader whose clock is so far ahead of ours. An owner renews
// a record half-way through its life, so what the holders had says nothing about the time of its expiry.
func (f fact) lasts(ahead time.Duration) time.Duration {
	if then := f.asOf.Add(ahead); !f.newest.IsZero() && f.newest.Live(then) {
		return min(max(f.newest.Expires().Sub(then)/2, leastAge), maxAge)
	}
	return maxAge
}

// A waiter is a question that we have been asked.
type waiter struct {
	*rpc.Inquiry
	get *wire.Get
	// have names each owner once. For each, either known has its newest record, if any, or checks has the check that will tell.
	have   []record.Version
	known  []record.Record
	checks []*check
	// tries counts how often it has waited for checks.
	tries int
}

// clear makes a new map, so that the fills and checks under way write to the old one.
func (o *owners) clear() {
	o.known, o.paces = new(recent.New[name, fact](maxKnown)), recent.New[record.Key, pace](maxPaced)
}

// learn remembers f. It never forgets a newer record, since liars can see to it that a check which only they have answered ends last.
func learn(known *recent.Map[name, fact], of name, f fact) {
	if before, _ := known.Get(of); seqOf(before.newest) > seqOf(f.newest) {
		f.newest = before.newest
	}
	if f.seq <= seqOf(f.newest) {
		f.seq = 0
	}
	known.Put(of, f)
}

// latest returns a fact from a page, or what has been learned of its owner since. It puts back one that strangers' questions have pushed out.
func (o *owners) latest(f fact) fact {
	of := name{f.newest.Key(), f.newest.Version().Owner}
	switch later, _ := o.known.Get(of); {
	case seqOf(later.newest) < f.newest.Seq():
		o.known.Put(of, f)
	case later.seq > 0 || later.asOf.Before(f.asOf):
		f.newest = later.newest
	default:
		return later
	}
	return f
}

func (o *owners) serve(q *rpc.Inquiry, get *wire.Get) {
	have := lowestOfEach(get.Have)
	w := &waiter{q, get, have, make([]record.Record, len(have)), make([]*check, len(have)), 1}
	next, ahead := newCheck(get), q.Clock.Sub(o.env.Now())
	for i, have := range w.have {
		// Only optional questions have holders asked more often than a page is filled, since those are paced.
		f, ok := o.known.Get(name{get.Cached, have.Owner})
		if age := o.env.Since(f.asOf); ok && age <= maxAge && (!get.Optional || age <= f.lasts(ahead)) && f.seq <= have.Seq {
			w.known[i] = f.newest
			continue
		}
		// If the asker is ahead of us we fetch its version too, since only that says for how long the answer holds.
		if !f.newest.IsZero() {
			have.Seq = min(have.Seq, f.newest.Seq())
		}
		if j := slices.IndexFunc(o.checks, func(c *check) bool { return c.covers(get.Cached, have) }); j >= 0 {
			w.checks[i] = o.checks[j]
		} else {
			w.checks[i], next.about = next, append(next.about, have)
		}
	}
	switch {
	case w.ready():
		w.answer()
	case !o.admits(w, len(next.about) > 0):
		q.Refuse(wire.Busy)
	default:
		if o.waiting = append(o.waiting, w); len(next.about) > 0 {
			o.begin(next)
		}
	}
}

// lowestOfEach names each owner once. A holder who is asked about one twice lists its record for the one, and withholds it for the other.
func lowestOfEach(versions []record.Version) (each []record.Version) {
	for _, v := range versions {
		if i := slices.IndexFunc(each, func(had record.Version) bool { return had.Owner == v.Owner }); i >= 0 {
			each[i].Seq = min(each[i].Seq, v.Seq)
		} else {
			each = append(each, v)
		}
	}
	return each
}

// admits reports whether w may wait, and cause a new check if it needs one.
func (o *owners) admits(w *waiter, newCheck bool) bool {
	taken := make([]rpc.Claimant, len(o.waiting))
	for i, other := range o.waiting {
		taken[i] = other.Claimant
	}
	p, _ := o.paces.Get(w.get.Cached)
	if !w.Claimant.Fits(taken, waitingEach, maxWaiting) || newCheck && (o.ep.Queued() || o.env.Since(p.failed) < checkPause) {
		return false
	}
	if newCheck && w.get.Optional {
		if p.optional.Owed(o.env.Now()) >= optionalBurst*optionalGap {
			return false
		}
		p.optional.Spend(o.env.Now(), optionalGap)
		o.paces.Put(w.get.Cached, p)
	}
	return true
}

// end learns what c has proved, and goes on with the questions that waited for it.
func (o *owners) end(c *check, known *recent.Map[name, fact], began time.Time) {
	for _, have := range c.about {
		if f := (fact{newest: c.shown[have.Owner], asOf: began}); c.proves(have.Owner) {
			if f.newest.IsZero() {
				f.seq = have.Seq
			}
			learn(known, name{c.key, have.Owner}, f)
		}
	}
	p, _ := o.paces.Get(c.key)
	if !c.answered {
		p.failed = o.env.Now()
	}
	if c.optional {
		p.optional.Spend(o.env.Now(), optionalGap*time.Duration(max(c.bytes-optionalBytes, 0))/optionalBytes)
	}
	o.paces.Put(c.key, p)
	c.over, o.checks = true, slices.DeleteFunc(o.checks, func(other *check) bool { return other == c })
	ready := slices.DeleteFunc(slices.Clone(o.waiting), func(w *waiter) bool { return !w.ready() })
	o.waiting = slices.DeleteFunc(o.waiting, (*waiter).ready)
	for _, w := range ready {
		o.resume(w)
	}
}

// resume answers w, or asks again for the records that its checks had no room for. We pass on no holder's
// unproven claim, since the reader would hold it against us if it were false.
func (o *owners) resume(w *waiter) {
	next := newCheck(w.get)
	for i, c := range w.checks {
		switch owner := w.have[i].Owner; {
		case c == nil:
		case c.proves(owner):
			w.known[i], w.checks[i] = c.shown[owner], nil
		case !c.answered:
			w.Refuse(wire.CatchingUp) // To say nothing of an owner would be to vouch for the asker's version.
			return
		default:
			w.checks[i], next.about = next, append(next.about, w.have[i])
		}
	}
	switch w.tries++; {
	case len(next.about) == 0:
		w.answer()
	case w.tries > maxChecks || !o.admits(w, true):
		w.Refuse(wire.Busy)
	default:
		o.waiting = append(o.waiting, w)
		o.begin(next)
	}
}

func (w *waiter) ready() bool {
	return !slices.ContainsFunc(w.checks, func(c *check) bool { return c != nil && !c.over })
}

// answer lists every version that is newer than the asker's, and sends as many as fit.
func (w *waiter) answer() {
	a, records := &wire.Answer{Replica: true}, []record.Record{}
	for i, have := range w.have {
		if newest := w.known[i]; seqOf(newest) > have.Seq {
			a.Others, records = append(a.Others, newest.Version()), append(records, newest)
		}
	}
	reply(w.Inquiry, a, records)
}

func seqOf(r record.Record) uint64 {
	if r.IsZero() {
		return 0
	}
	return r.Seq()
}
