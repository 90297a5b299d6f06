package publish

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// What is due under a key follows from its row and the setting. So whatever changes either calls reconsider, and
// calling it needlessly is harmless.

const (
	// A publish that failed is tried again at intervals that double between these.
	minRetry, maxRetry = time.Second, 5 * time.Minute
	// youngWindow is how many of the backlog may be in progress while the lists are young.
	youngWindow = 2
	// holdBackFor is the time between two looks at a backlog that is being held back.
	holdBackFor = 2 * time.Second
	// A key in a lot takes a quarter of keyBytes, and background work has a quarter of a full cap.
	keyBytes = 4 << 10
	// clockSlack is how much too late an offer may end before a clock is taken to have been set back.
	clockSlack = 30 * time.Second
)

// reconsider puts e in the backlog or takes it out, counts it, and sets its timer for when any of that may change.
func (p *Publisher) reconsider(e *entry) {
	if !p.wake(e) {
		return
	}
	s := p.settingFor(e)
	if p.env.ClockIsAgreed() && p.clock.agreed {
		e.Shorten(s, clockSlack)
	}
	var next time.Time
	e.task, next = p.due(e, s)
	if !e.Guards(s.Now) {
		e.again = noRepeat
	}
	if p.isOver(e, s) {
		p.retire(e)
		return
	}

	turn, wanted := e.nextTurn(s)
	if wanted && !s.Now.Before(turn) {
		p.backlog.Push(s.Now, e, e.need(s, p.phaseOf(e.point)))
		p.env.Reset(&p.timer, 0)
	} else {
		p.backlog.Remove(e)
	}
	p.shelf.recount(e, s, wanted || e.task != ledger.Nothing)

	wait := s.MaxLifetime
	for _, t := range []time.Time{next, turn, e.OverAt()} {
		if t.After(s.Now) {
			wait = min(wait, t.Sub(s.Now))
		}
	}
	p.env.Reset(&e.timer, wait)
	if e.current == nil && e.task == ledger.Nothing && !e.Waits(s) {
		e.tellWaiters(e.err)
	}
}

// nextTurn returns from when on e wants a turn in the backlog, if it does.
func (e *entry) nextTurn(s ledger.Setting) (at time.Time, wanted bool) {
	switch {
	case e.trial != nil:
		return at, false
	case e.current != nil:
		// Receipts may take longer than a short-lived version lasts, and its holders need the next one all the same.
		lifetime := e.Lifetime(s)
		offersVersion := !e.current.record.IsZero() && e.current.record == e.Version
		if lifetime == 0 || !offersVersion || e.Version.Withdrawn() {
			return at, false
		}
		if e.task == ledger.Renew && e.current.call == 0 && !e.RanksLow(s) {
			return at, true
		}
		return e.Version.Expires().Add(-lifetime/3 - s.Behind()), true
	case e.task != ledger.Nothing:
		return e.retry, true
	}
	return at, e.again != noRepeat
}

// need returns what decides e's turn.
func (e *entry) need(s ledger.Setting, phase float64) Need {
	lifetime := e.Lifetime(s)
	n := Need{
		Kind: e.key.Kind, Point: e.point, Lapses: time.UnixMilli(e.Lapses), Lifetime: lifetime, Backoff: e.backoff,
		Asked: e.Owed, Renewed: lifetime > 0 && e.Lapses > 0,
		Spare: e.task == ledger.Nothing && e.current == nil && e.again != rescue,
	}
	for _, o := range e.Offers(s) {
		n.Lifetime = max(n.Lifetime, o.Lifetime)
	}
	if e.fellShort > 0 {
		n.Backoff++ // It will cost as much as a few lots, and so comes after them.
	}
	n.InPlace = e.isInPlace(s)
	if e.backoff == 0 && !n.InPlace {
		leased := e.Owed && e.LastWriter() > record.User
		// Programs' words go in the order of asking, which would keep a renewal behind all their new files.
		n.Leased = leased && !e.IsRenewalDue(s, phase)
		hadItsTurn := leased && e.fellShort > 0
		n.Awaited = len(e.waiters) > 0 || e.Exposed(s) || hadItsTurn
	}
	return n
}

// isInPlace reports whether readers most likely get the right answer under e's key already, and will for a while.
func (e *entry) isInPlace(s ledger.Setting) bool {
	if e.task == ledger.Deliver {
		return e.Reached == e.Version.Seq()
	}
	if e.task == ledger.Renew && len(e.waiters) == 0 {
		return e.RanksLow(s) && e.Version.Live(s.Now.Add(2*e.Lifetime(s)/3))
	}
	return e.task == ledger.Replace && e.Stage >= ledger.Held && e.OnlyRepeats(s)
}

// isOver reports whether e may be forgotten. A clock alone is not enough for that, since it may be wrong.
func (p *Publisher) isOver(e *entry, s ledger.Setting) bool {
	offers := e.Stands(s) || e.IsSetAside()
	if e.task != ledger.Nothing || e.attempts > 0 || offers {
		return false
	}
	if e.Version.IsZero() {
		return !e.HasLeases() || p.env.Outlived(e.OverAt().Add(-s.MaxLifetime), e.OverAt())
	}
	return p.env.Outlived(e.Version.Issued(), e.OverAt())
}

// retire forgets a row that is over. Its highest number stays for as long as a new row could rank below that.
func (p *Publisher) retire(e *entry) {
	p.backlog.Remove(e)
	defer e.tellWaiters(nil)
	until := e.TopMattersUntil()
	if !until.After(e.OverAt()) || e.Top == 0 || p.env.Outlived(record.TimeOf(e.Top), until) {
		p.env.Stop(&e.timer)
		p.shelf.remove(e)
		p.Journal.Write(disk.Entry{Shelf: disk.Owned, Key: string(e.key.Append(nil))})
		return
	}
	if e.hasSpoken() {
		e.Row, e.unsigned, e.err, e.attacked = ledger.Row{Top: e.Top}, false, nil, false
		p.write(e)
		p.shelf.recount(e, p.setting(), false)
	}
	p.env.Reset(&e.timer, p.env.Rules.MaxLifetime)
}

// backOff puts off the next try after a failure, but not for so long that a renewed record would lapse for want of one.
func (p *Publisher) backOff(e *entry) {
	now := p.env.Now()
	e.backoff = min(max(2*e.backoff, minRetry), maxRetry)
	wait := e.backoff
	if lifetime := e.Lifetime(p.setting()); lifetime > 0 {
		wait = min(wait, lifetime/6)
		if left := time.UnixMilli(e.Lapses).Sub(now); left > 0 {
			wait = min(wait, max(left/3, minRetry))
		}
	}
	e.retry = now.Add(p.env.Jitter(wait))
}

// holdsBack reports whether the backlog had better wait. With young lists a publish asks dozens
// of peers the way, and under strain it is likely to fail. While lookups need the cap, its time would run out in the queue.
func (p *Publisher) holdsBack() bool {
	running := p.backlog.running
	if p.backlog.Lapsing(p.env.Now(), Deadline) {
		running = p.renewing // It does not wait for less urgent work to end.
	}
	// The holders may have been away with us. They then sign nothing, and need their uplinks to catch up.
	if running > 0 && p.View().Holding != view.Current {
		return true
	}
	// Strain may last for good, as on a slow line, and must not let records expire.
	if ep := p.Finder.Endpoint; ep.Strained() && !p.backlog.Pressed(p.env.Now(), Deadline) {
		return running > 0 || ep.Defers()
	}
	return running >= youngWindow && (p.View().Lists != view.Mature || p.Finder.Endpoint.Backlogged())
}

// isBehind reports whether records have lapsed, or would come close to it with the usual share of a full cap.
func (p *Publisher) isBehind() bool {
	return p.backlog.counts[lapsed] > 0 || p.backlog.Lapsing(p.env.Now().Add(Deadline), p.Finder.Endpoint.Takes(keyBytes))
}

// work begins as much of the backlog as its pace allows, and comes back for the rest.
func (p *Publisher) work() {
	for {
		rushed := p.backlog.Rushed(p.env.Now())
		if !rushed && p.backlog.Len() > 0 && p.holdsBack() {
			p.env.Reset(&p.timer, p.env.Jitter(holdBackFor))
			return
		}
		e, wait, ok := p.backlog.Next(p.env.Now(), p.Finder.Endpoint.Takes)
		if wait > 0 {
			p.env.Reset(&p.timer, wait)
		}
		if !ok {
			return
		}
		e = p.dequeue(p.firstBehind(e))
		// An offer costs ten times a key's part of a lot, so the last keys of a library must not all go alone.
		hasTime := time.UnixMilli(e.Lapses).Sub(p.env.Now()) > imminent
		if (!rushed || hasTime) && p.goesInLot(e) {
			p.beginLot(e)
		} else {
			p.begin(e, rushed)
		}
	}
}

// begin gives e a turn of its own. rushed says that only a few records are about to lapse.
func (p *Publisher) begin(e *entry, rushed bool) {
	if p.isLibrary() && !p.Lists(e.point) {
		p.backlog.Contacted(p.env.Now(), routing.Paths+membership.HomeSize)
	}
	job := p.backlogJob(rushed)
	// While receipts come too late, holders have the last version and not only the last that was saved.
	left := time.UnixMilli(e.Lapses).Sub(p.env.Now()).Abs()
	if e.Reached > 0 {
		left = min(left, e.Version.Expires().Sub(p.env.Now()).Abs())
	}
	job.Lapsing, job.Imminent = e.task != ledger.Nothing && left < Deadline, left < imminent
	if rushed && job.Lapsing && job.Imminent {
		// As background work it would wait behind repair and gossip at both ends, and be refused its retries.
		job.Purpose = wire.ForPublish
	}
	p.takeTurn(p.newAttempt(job, e), p.turnBegun(e))
}

func (p *Publisher) backlogJob(rushed bool) *rpc.Job {
	return &rpc.Job{Purpose: wire.ForRenewal, Sending: p.backlog.Meter(p.env.Now, p.Finder.Endpoint.Takes, rushed)}
}

// takeTurn starts an attempt from the backlog.
func (p *Publisher) takeTurn(a *attempt, done func()) {
	e := a.entry
	if e.task == ledger.Nothing && e.current == nil {
		// It is saved already, so one offer is enough. Retries would multiply the traffic just when the network fails.
		a.record, a.tries, a.repeat = e.Version, retries, true
	} else if e.current != nil && e.current.givesWay() {
		defer e.current.fail(errOvertaken)
	}
	a.again, e.again = e.again, noRepeat
	a.start(func(Outcome) { done() })
}

// turnBegun counts a turn that the backlog has given to e, and returns what ends it.
func (p *Publisher) turnBegun(e *entry) (end func()) {
	renewals := 0
	if e.task != ledger.Nothing && e.Lapses > p.env.Now().UnixMilli() {
		renewals = 1
	}
	p.renewing += renewals
	return func() {
		p.renewing -= renewals
		p.backlog.Done()
		p.env.Reset(&p.timer, 0)
	}
}

// Resume has all that is due worked out again, and tried without delay. It is for when the peer has been asleep
// or cut off, its clock or its address has changed, or its disk takes writes again.
func (p *Publisher) Resume() {
	p.surveys = nil
	p.sender.Forget()
	p.flight = flight{}
	p.auditor.hurry()
	p.resuming++
	if p.resuming == 1 {
		p.resumeRows(keyspace.All.Last)
	} else {
		p.resumeAgainTo = p.resumedTo
	}
}

// resumeRows goes through the rows up to a point for Resume. All calls that come meanwhile share one more pass, over
// the rows that this one had behind it at the last of them.
func (p *Publisher) resumeRows(last keyspace.Point) {
	p.resumedTo = keyspace.All.Last
	ended := func() {
		p.resuming = min(p.resuming-1, 1)
		if p.resuming > 0 {
			p.resumeRows(p.resumeAgainTo)
		}
	}
	p.visitThen(keyspace.Range{Last: last}, nil, ended, func(e *entry) {
		if last == keyspace.All.Last && p.shelf.resting != nil {
			p.resumedTo = e.point // Any other pass is followed by a whole one.
		}
		e.backoff, e.retry = 0, time.Time{}
		if p.redate(e) || e.unwritten {
			p.write(e)
		}
		p.reconsider(e)
	})
}

// redate gives the words that were dated by an unchecked clock the time of its peers, once that is known.
func (p *Publisher) redate(e *entry) bool {
	known := p.env.ClockIsAgreed() || p.env.ClockIsOff()
	return known && e.Undated() && e.Redate(p.date(e))
}

// Moved publishes the peer's address record, and every record that names
// the peer's address, now that it is known or has changed.
func (p *Publisher) Moved() {
	p.sayWhere()
	p.Resume()
}

// Returned takes a peer that has answered after a silence. It may have missed something.
func (p *Publisher) Returned(c wire.Contact) {
	p.auditor.noticed(c.Position, true)
}

// FellSilent takes a member that has missed a request. It may have been one of the last to hold something.
func (p *Publisher) FellSilent(position keyspace.Point) { p.auditor.noticed(position, false) }

// Review looks for what no event tells of: that most peers answer again, and that the network now has members enough to
// save the records that are short of holders. It must be called once in every rpc.Tick.
func (p *Publisher) Review(members func() int) {
	p.growth.follow(p.Finder.Directory.Size())
	answered := p.Finder.Endpoint.Gauge.ResponseRate() >= 0.5
	if answered && p.unanswered {
		p.Resume()
	}
	p.unanswered = !answered
	p.reviewWhere()
	p.reviewClock()
	p.reviewCopy()
	if !p.short || members() < record.Quorum {
		return
	}
	hopeless := threat.MayAllBeSybils(min(members(), keyspace.K), p.Finder.Directory.Size(),
		p.Finder.Endpoint.Gauge.ResponseRate())
	if hopeless || p.env.Since(p.doubtedSigners).Abs() < Deadline/2 {
		return
	}
	p.short = false
	p.visit(keyspace.All, nil, func(e *entry) {
		if e.Stage == ledger.Held || e.Stage == ledger.Findable {
			e.Stage = ledger.Signed
		}
		if errors.Is(e.err, quorum.ErrFewAnswer) {
			e.retry = time.Time{}
		}
		p.reconsider(e)
	})
}

// visit calls f with the entries in a range that shelf.in yields, and pauses after each stride. Their versions may be
// unsigned. What f changes is lost unless it reconsiders the entry.
func (p *Publisher) visit(r keyspace.Range, wanted func(traits) bool, f func(*entry)) {
	p.visitThen(r, wanted, func() {}, f)
}

// visitThen is visit, and calls ended after the last.
func (p *Publisher) visitThen(r keyspace.Range, wanted func(traits) bool, ended func(), f func(*entry)) {
	// f may forget a record, so the stride is gathered first.
	var stride []*entry
	last := true
	for row := range p.shelf.in(r, p.env.Now(), wanted) {
		if len(stride) == Stride {
			r.First, last = row.point, false
			p.env.After(time.Millisecond, func() { p.visitThen(r, wanted, ended, f) })
			break
		}
		stride = append(stride, row.entry())
	}
	for _, e := range stride {
		f(e)
	}
	if last {
		ended()
	}
}
