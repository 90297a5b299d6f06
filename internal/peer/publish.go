package peer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/ladder"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/offer"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// PublishTime is the deadline of a publish.
	PublishTime = 60 * time.Second
	// publishRetries is how often a publish starts over before it gives up.
	publishRetries = 3
)

// Publish starts to save a new version of one of the peer's provider records.
// Publishes under one key take effect in the order of their calls.
//
// If it fails, the peer keeps trying, unless the intent is for one version only. That
// leaves whatever stood before, which is still renewed.
func (p *Peer) Publish(now time.Time, in Intent) Call {
	p.Wake(now)
	c := p.open(wire.ForPublish, PublishTime)
	if err := p.checkIntents(in); err != nil {
		p.end(c, Result{Err: err})
	}
	if !c.over {
		o := p.ownedUnder(in.Key)
		o.trials = slices.DeleteFunc(o.trials, func(c *call) bool { return c.over })
		if !in.Renew && !in.Withdraw && o.standing(p.now) {
			o.trials = append(o.trials, c)
		} else {
			o.intend(in, p.now)
		}
		p.publish(c, o, in)
	}
	p.timers.Run(now)
	return c.id
}

// A publishing is one version on its way to being saved: find the key's home and
// the last version there, sign the next, write it down, and collect receipts.
type publishing struct {
	call   *call
	own    *own
	intent Intent
	began  time.Time
	tries  int
	// alone says that it has had its one chance of sharing a neighbour's walk.
	alone bool
	// record is zero until it is signed.
	record record.Record
	// lifted is the version that has been written up the ladder.
	lifted record.Record
}

func (p *Peer) publish(c *call, o *own, in Intent) {
	pub := &publishing{call: c, own: o, intent: in, began: p.now}
	o.saved, o.latest = false, pub
	p.timers.Stop(&o.timer)
	p.dequeue(o)
	c.expired = func() Result { return notSaved(p.whyTimedOut()) }
	c.ended = func(r Result) {
		if o.latest == pub {
			p.published(o, r)
		}
	}
	p.locate(pub)
}

func notSaved(reason error) Result { return Result{Err: fmt.Errorf("%w: %w", ErrNotSaved, reason)} }

// retry starts over after a pause, or gives up for the reason given.
func (p *Peer) retry(pub *publishing, reason error) {
	pub.tries++
	if pub.tries > publishRetries {
		p.end(pub.call, notSaved(reason))
		return
	}
	p.after(p.jitter(retryPause<<pub.tries), func() { p.locate(pub) })
}

// A location is a walk to a key's home that has settled.
type location struct {
	*lookup.Walk
	home  record.Home
	point keyspace.Point
	began time.Time
	// canvassed are more peers there, whom the walk did not hear of.
	canvassed []wire.Lead
}

// locate walks to the home of pub's key. All publishes that are waiting by the
// end of a walk share it, and are signed in the order of their calls.
func (p *Peer) locate(pub *publishing) {
	o := pub.own
	if pub.call.over {
		return
	}
	if pub.intent.NeedsAddress() && len(p.standing.addresses()) == 0 && p.now.Sub(pub.began) < LookupTime {
		p.after(retryPause/4, func() { p.locate(pub) }) // The vote on it is still on.
		return
	}
	if p.follow(pub) {
		return
	}
	o.waiting = append(o.waiting, pub)
	if len(o.waiting) > 1 {
		return
	}

	p.tryLost(6)
	lead := p.lead(pub)
	p.walkTo(pub, 0, func(at location) {
		p.located(o, at)
		lead(at)
	})
}

// walkTo walks to one home of pub's key. The location has no walk if that failed.
func (p *Peer) walkTo(pub *publishing, home record.Home, done func(location)) {
	o := pub.own
	at := location{home: home, point: o.Key.Point(p.network, home), began: p.now}
	s := &search{question: func(*lookup.Candidate) wire.Request { return p.askAfter(o, home) }}
	s.heard = func(_ *lookup.Candidate, asked wire.Request, reply wire.Body) verdict {
		answer, ok := reply.(*wire.Answer)
		if !ok || len(answer.Records) > 0 && !p.recall(o, answer.Records[0]) {
			return verdict{outcome: lookup.Lied}
		}
		// Whoever lives there will do, whether or not it holds the key yet.
		return verdictOn(answer, asked.(*wire.Get), lookup.Held)
	}
	s.ended = func() { p.end(s.call, Result{}) }
	s.call = p.newCall(pub.call.purpose, LookupTime, func(r Result) {
		pub.call.cost = pub.call.cost.plus(r.Cost)
		if r.Err == nil && s.walk.State() != lookup.Stuck {
			at.Walk = s.walk
		}
		done(at)
	})
	p.seek(s, at.point, saving)
}

func (p *Peer) located(o *own, at location) {
	waiting := o.waiting
	o.waiting = nil
	for _, pub := range waiting {
		switch {
		case pub.call.over:
		case at.Walk == nil:
			p.retry(pub, p.whyTimedOut())
		default:
			p.issue(pub, at)
		}
	}
}

// askAfter asks a peer for any version of o that is newer than we know of.
func (p *Peer) askAfter(o *own, home record.Home) *wire.Get {
	mine := record.Version{Owner: record.TagOf(p.self.Key)}
	if !o.newest.IsZero() {
		mine = o.newest.Version()
	}
	return &wire.Get{Key: o.Key, Home: home, Want: keyspace.K, Have: []record.Version{mine}}
}

// recall notes a version that a holder says we signed, and reports whether we did.
func (p *Peer) recall(o *own, r record.Record) bool {
	if r.Key() != o.Key || r.Owner() != p.self.Key {
		return false
	}
	if r.Supersedes(o.newest) {
		if p.verify(r) != nil {
			return false
		}
		o.newest = r
	}
	return true
}

var errOvertaken = errors.New("a later publish under this key has overtaken it")

// issue signs pub's version if it needs signing. It is on disk before anyone
// else has it, so that its number is never used again.
func (p *Peer) issue(pub *publishing, at location) {
	o := pub.own
	if o.superseded() {
		o.heed(p.now)
		if pub.call.purpose == wire.ForRenewal {
			pub.intent = o.Intent
			if !o.Renew {
				p.end(pub.call, Result{})
				return
			}
		}
		pub.record = record.Record{}
	}
	switch forgotten := o.newest != o.record; {
	case pub.record.IsZero() && o.signed.After(pub.began):
		p.end(pub.call, notSaved(errOvertaken))
		return
	case pub.record.IsZero() || forgotten && pub.record == o.record:
		draft := pub.intent.Draft(p.now, p.self.Key, p.standing.addresses(), o.newest)
		r, err := draft.Sign(p.network, p.keys)
		if err := cmp.Or(err, p.disk.failure); err != nil {
			p.end(pub.call, notSaved(err))
			return
		}
		pub.record, o.record, o.newest, o.signed = r, r, r, pub.began
		p.write(o.entry())
		p.recount(o)
	}
	p.mark([]record.Record{pub.record}, func(err error) {
		if err != nil {
			p.end(pub.call, notSaved(err))
			return
		}
		p.canvass(pub, at, func(at location) { p.save(pub, at) })
	})
}

// climbGap is the time between two of a ladder's homes, over all publishes. The
// whole ladder fits in PublishTime, and in a home's uplink.
const climbGap = 100 * time.Millisecond

// save gets pub's record signed for at its key's home, and up the ladder too if
// that is crowded.
func (p *Peer) save(pub *publishing, at location) {
	p.offer(pub, at, func(o offer.Outcome) {
		finish := func() {
			switch {
			case pub.call.over:
			case o.Err != nil:
				p.retry(pub, o.Err)
			case p.unsure() != nil:
				p.retry(pub, p.unsure())
			case p.mayHaveHealed(pub, at):
				p.after(pub.began.Add(healing).Sub(p.now), func() { p.locate(pub) })
			default:
				p.acknowledge(pub, o.Receipts)
			}
		}
		crowded := (at.Cramped() || o.Huddled) && p.hasLadder()
		pub.call.attacked = crowded || o.Packed || p.knowsPackAt(at.point)
		if !crowded || pub.lifted == pub.record || errors.Is(o.Err, errLostCount) {
			finish()
			return
		}
		// Even without the receipts, since readers will look there.
		p.climb(pub, func(err error) {
			o.Err = cmp.Or(err, o.Err)
			if err == nil {
				pub.lifted = pub.record
			}
			finish()
		})
	})
}

// acknowledge ends pub as saved. If it was on trial, its intent goes to disk first, or
// a restart would renew the offer that it has replaced.
func (p *Peer) acknowledge(pub *publishing, receipts []record.Receipt) {
	o, written := pub.own, 0
	if i := slices.Index(o.trials, pub.call); i >= 0 {
		later := o.trials[i+1:]
		o.intend(pub.intent, pub.began)
		o.trials, written = later, p.write(o.entry())
	}
	p.whenSynced(written, func(err error) {
		if err != nil {
			p.end(pub.call, notSaved(err))
			return
		}
		p.end(pub.call, Result{Records: []record.Record{pub.record}, Receipts: receipts})
	})
}

// knowsPackAt reports whether our own contacts are packed around point, which the
// receipts do not show if others were quicker to sign. A network that has only just
// grown is at least as large as the table, whatever the estimate says.
func (p *Peer) knowsPackAt(point keyspace.Point) bool {
	share, n := keyspace.Radius(1, max(p.survey.size, float64(p.table.Len()))), 0
	for c := range p.table.Outward(point) {
		if point.To(c.Position) >= share {
			break
		}
		n++
	}
	return n >= wire.Packed
}

// hasLadder reports whether the network is large enough for other homes to be elsewhere.
func (p *Peer) hasLadder() bool { return p.survey.size > 4*homeSize }

// mayHaveHealed reports whether a partition may have ended so lately that the
// walk saw only one side of it, and so not the closest peers. A version that is saved
// already is being offered again for just that reason, and has had its wait.
func (p *Peer) mayHaveHealed(pub *publishing, at location) bool {
	return !pub.own.saved && at.began.Sub(p.reunion.foundAt) < healing && at.began.Sub(pub.began) < healing
}

// climb writes pub's record up the ladder, and calls done unless the call ends first.
func (p *Peer) climb(pub *publishing, done func(error)) {
	w, next := ladder.NewWriter(), new(timer.Timer)
	next.Fire = func() {
		if wait := p.owned.climbed.Owed(p.now) - 4*climbGap; wait > 0 && !pub.call.over {
			p.timers.Set(next, p.now.Add(wait))
			return
		}
		switch home, ok := w.Next(); {
		case pub.call.over:
		case ok:
			p.owned.climbed.Spend(p.now, climbGap)
			p.timers.Set(next, p.now)
			p.saveAt(pub, home, func(result ladder.Writing) {
				w.Wrote(home, result)
				p.timers.Set(next, p.now)
			})
		case w.Out() > 0:
		case pub.own.newest != pub.own.record:
			done(errLostCount)
		case w.Saved():
			done(nil)
		default:
			done(errors.New("the key is under attack, and too few of its other homes are clean"))
		}
	}
	p.timers.Set(next, p.now)
}

func (p *Peer) saveAt(pub *publishing, home record.Home, done func(ladder.Writing)) {
	p.walkTo(pub, home, func(at location) {
		if at.Walk == nil || pub.call.over {
			done(ladder.Writing{})
			return
		}
		p.offer(pub, at, func(o offer.Outcome) { done(ladder.Writing{Saved: o.Err == nil, Crowded: o.Huddled || at.Cramped()}) })
	})
}
