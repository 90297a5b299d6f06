package publish

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// This file works out what is due under a key, and when. That follows from the intent, the last version and the
// time, and from nothing else. So whatever changes one of those calls reconsider, and calling it needlessly is harmless.

// A publish that failed is tried again at intervals that double between these.
const minRetry, maxRetry = time.Second, 5 * time.Minute

// listedFor is how long a member that has gone is still asked, at the least.
const listedFor = 10 * time.Minute

// A task is what one of the peer's records is in need of.
type task uint8

const (
	nothing  task = iota
	receipts      // for the version that it has
	version       // a new one
	reissue       // a new one that says the same as the one in place
)

// due returns what o is in need of now.
func (p *Publisher) due(o *own) task {
	switch now := p.env.Now(); {
	case o.reach == nowhere && p.wanted(o, now):
		return version
	case o.reach == nowhere:
		return nothing
	case o.renews() && !now.Before(p.renewal(o, o.record)):
		return version
	case !o.unsure || !o.matters(now):
		return nothing
	case !o.forgot() && o.reaffirmed() && now.Sub(o.record.Issued()) > listedFor:
		// Whoever holds a later version may have been away for so long that nobody misses it.
		return reissue
	case !o.forgot():
		return receipts
	case o.once() && !o.record.Live(now):
		return nothing
	}
	return version
}

// renewal returns when r, a version of o, is to be renewed.
func (p *Publisher) renewal(o *own, r record.Record) time.Time {
	return o.Renewal(r.Expires(), keyspace.Distance(o.point-p.env.Self.Position))
}

// allOver returns when nothing from before o's intent can be live, even if the peer has forgotten signing it.
func (p *Publisher) allOver(o *own) time.Time {
	return time.UnixMilli(max(o.asked+(p.env.Rules.MaxLifetime+network.Skew).Milliseconds(), o.keep))
}

// reconsider puts o in the backlog or takes it out, counts it, and sets its timer for when any of that may change.
func (p *Publisher) reconsider(o *own) {
	if p.disownFuture(o); o.renews() && o.reach > nowhere && o.outdated(p.Addresses()) {
		o.reach = nowhere
	}
	now, task := p.env.Now(), p.due(o)
	next := now.Add(p.env.Rules.MaxLifetime)
	lookAt := func(t time.Time) {
		if t.After(now) && t.Before(next) {
			next = t
		}
	}
	if lookAt(time.UnixMilli(o.lapses)); !o.record.IsZero() {
		lookAt(o.record.Expires())
		lookAt(time.UnixMilli(o.ends))
		if o.renews() {
			lookAt(p.renewal(o, o.record))
		}
	}
	o.again = o.again && o.guards(now)

	waits := false
	switch {
	case o.latest != nil:
		// Receipts may take longer than a short-lived version lasts, and its holders need the next one all the same.
		if r := o.latest.record; o.renews() && !o.onTrial() && !r.IsZero() && r == o.record && o.latest.signed {
			late := r.Expires().Add(-o.Lifetime / 3)
			waits = !now.Before(late)
			lookAt(late)
		}
	case o.onTrial():
		lookAt(now.Add(minRetry))
	case task != nothing:
		waits = !now.Before(o.retry)
		lookAt(o.retry)
	case o.again:
		waits = true
	case o.renews(), o.attempts > 0:
	case o.record.IsZero() || !p.env.ProvenNow(p.env.Rules.MaxLifetime).Before(o.record.Keep().Add(network.Skew)):
		p.forget(o)
		return
	default:
		lookAt(o.record.Keep().Add(network.Skew))
	}

	if waits {
		p.backlog.Push(now, o, Need{
			Kind: o.Key.Kind, Point: o.point, Lapses: time.UnixMilli(o.lapses), Lifetime: o.Lifetime, Backoff: o.backoff,
			InPlace: task == receipts || task == reissue, Asked: o.owed, Renewed: o.renews() && o.lapses > 0, Hurried: o.hurried && o.restored,
			Spare: task == nothing && o.latest == nil && !o.endangered,
		})
		p.env.Reset(&p.timer, 0)
	} else {
		p.backlog.Remove(o)
	}
	p.shelf.recount(now, o, waits || task != nothing)
	p.env.Reset(&o.timer, next.Sub(now))
}

// backOff puts off the next try after a failure, but not for so long that a renewed record would lapse for want of one.
func (p *Publisher) backOff(o *own) {
	now := p.env.Now()
	o.backoff = min(max(2*o.backoff, minRetry), maxRetry)
	wait := o.backoff
	if o.renews() {
		wait = min(wait, o.Lifetime/6)
		if left := time.UnixMilli(o.lapses).Sub(now); left > 0 {
			wait = min(wait, max(left/3, minRetry))
		}
	}
	o.retry = now.Add(p.env.Jitter(wait))
}

func (p *Publisher) forget(o *own) {
	p.env.Stop(&o.timer)
	p.backlog.Remove(o)
	p.shelf.remove(o)
	p.Journal.Write(disk.Entry{Shelf: disk.Owned, Key: string(o.Key.Append(nil))})
}

// disownFuture drops a version that was signed by a clock that was far ahead. No holder takes it, nor any that
// is numbered above it. Their replies show which version came before, as to an owner that has lost its disk.
func (p *Publisher) disownFuture(o *own) {
	now := p.env.Now()
	refused := !o.newest.IsZero() && o.newest.Expires().After(now.Add(p.env.Rules.MaxLifetime+network.Skew))
	if !refused || o.reach == saved || p.Journal.Err() != nil {
		return
	}
	if !p.mayDisown(o) {
		p.short = p.short || !p.mayBeSaved() // Review then comes back to it.
		return
	}
	p.Disown(o.Key)
	o.record, o.newest, o.made = record.Record{}, record.Record{}, record.Record{}
	o.keep, o.ends, o.replaced, o.relisted, o.lapses, o.signed = 0, 0, 0, 0, 0, time.Time{}
	o.reach, o.unsure, o.asked, o.retry = nowhere, false, min(o.asked, now.UnixMilli()), time.Time{}
	p.Journal.Write(o.entry())
}

// mayDisown reports whether what is dated in the future under o's key is at fault, and not a clock that is now slow. A few
// peers who share such a clock can confirm it, so a saved version outweighs their word. One that only a few have signed for
// does so until enough members answer to save another.
func (p *Publisher) mayDisown(o *own) bool {
	latest := record.SeqAt(p.env.Now().Add(network.Skew))
	return p.env.ClockIsAgreed() && o.savedSeq <= latest && (o.heldSeq <= latest || p.mayBeSaved())
}

// mayBeSaved reports whether members enough answer to save a version.
func (p *Publisher) mayBeSaved() bool { return p.members != nil && p.members() >= record.Quorum }

// Resume has all that is due worked out again, and tried without delay. It is for when the peer has been asleep
// or cut off, its clock or its address has changed, or its disk takes writes again.
func (p *Publisher) Resume() {
	p.surveys = nil
	p.departed.forget()
	p.visit(0, func(o *own) {
		if o.backoff, o.retry = 0, (time.Time{}); o.unwritten {
			p.write(o)
		}
		p.reconsider(o)
	})
}

// date returns the time that an intent is dated with. After a restart that is compared with the dates of versions,
// and by a slow clock the intent would seem to be the older. A date that is too late costs little, so no verdict is awaited.
func (p *Publisher) date() int64 {
	if p.clockIsSlow() {
		return p.env.Now().Add(-p.ClockAhead()).UnixMilli()
	}
	return p.env.Now().UnixMilli()
}

func (p *Publisher) clockIsSlow() bool { return p.ClockAhead() < -network.Skew }

// redate dates the intents again that were given before the clock was known to be slow.
func (p *Publisher) redate() {
	p.visit(0, func(o *own) {
		if !o.restored && (o.owed || o.reach == nowhere) {
			o.asked = p.date()
			p.write(o)
		}
	})
}

// Moved publishes the peer's address record, and every renewed record that names
// the peer's address, now that it is known or has changed.
func (p *Publisher) Moved() {
	self := p.self()
	self.Lifetime, self.Renew, self.emptied = min(p.env.Rules.MaxLifetime, 24*time.Hour), true, p.emptied
	p.Resume()
}

// Reoffer has the versions that were signed since a given time offered again, for when their holders may all be gone.
func (p *Publisher) Reoffer(since time.Time) { p.offerSince(since, true) }

// Reinforce is Reoffer as a precaution, which comes after all other work.
func (p *Publisher) Reinforce(since time.Time) { p.offerSince(since, false) }

func (p *Publisher) offerSince(since time.Time, endangered bool) {
	p.visit(0, func(o *own) {
		if o.signed.After(since) {
			p.offerAgain(o, endangered)
		}
	})
}

// offerAgain has o's version delivered once more, if it is saved.
func (p *Publisher) offerAgain(o *own, endangered bool) {
	o.again, o.endangered = true, endangered || o.again && o.endangered
	p.reconsider(o)
}

// Review looks for what no event tells of: that the clock has been confirmed, that most peers answer again, and that the
// network now has members enough to save the records that are short of holders. It must be called once in every rpc.Tick.
func (p *Publisher) Review(members func() int) {
	p.members = members
	p.growth.follow(p.Finder.Directory.Size())
	slow := p.clockIsSlow()
	if slow && !p.slow {
		p.redate()
	}
	p.slow = slow
	confirmed, answered := p.env.ClockIsAgreed(), p.Finder.Endpoint.Gauge.ResponseRate() >= 0.5
	if confirmed && p.unconfirmed || answered && p.unanswered {
		p.Resume()
	}
	p.unconfirmed, p.unanswered = !confirmed, !answered
	if !p.short || !p.mayBeSaved() {
		return
	}
	p.short = false
	p.visit(0, func(o *own) {
		if o.reach == held || o.reach == findable {
			o.unsure = true
		}
		if errors.Is(o.err, errFewAnswer) {
			o.retry = time.Time{}
		}
		p.reconsider(o)
	})
}

// visit calls f with all that is owned from a point on, and pauses after each stride.
func (p *Publisher) visit(from keyspace.Point, f func(*own)) {
	// f may forget a record, so the stride is gathered first.
	var stride []*own
	for o := range p.shelf.from(from) {
		if len(stride) == Stride {
			p.env.After(time.Millisecond, func() { p.visit(o.point, f) })
			break
		}
		stride = append(stride, o)
	}
	for _, o := range stride {
		f(o)
	}
}

// wanted reports whether a key that has no version anywhere should get one.
func (p *Publisher) wanted(o *own, now time.Time) bool {
	withdrawing := o.Withdraw && p.env.ProvenNow(p.env.Rules.MaxLifetime).Before(p.allOver(o))
	return o.owed || o.renews() || o.displaced(now) || withdrawing
}
