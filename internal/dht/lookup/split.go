package lookup

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/census"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// This part of the verdict keeps one side of a partition from denying what the other has saved. Package census has the
// rule. Here it is decided whether a lookup's own requests will do for that, or it takes a census.

// sampleError is how far below a bar a lookup's own sample must be for a census to be of no use.
const sampleError = 0.15

// mayBeSplit reports whether the silent may be the other side of a partition, and have saved records there.
func (e *evidence) mayBeSplit() bool {
	switch {
	case !e.countable:
		return e.shareThere() <= e.sampledBar()
	case !e.census.Over && e.sampleWillDo():
		return false
	}
	return e.census.MayBeSplit(e.size)
}

// sampleWillDo reports whether a reader needs no census. The polls may be from before a partition that has just begun,
// so they can only add to a doubt. A sample errs now and then, so it is relied on only where a count is dear.
func (e *evidence) sampleWillDo() bool {
	switch {
	case e.tooFewToSave():
		return true
	case !e.seemsAsUsual():
		return false
	case e.empty:
		// A busy reader of a large network cannot afford a census each second, so one that is older has to do.
		noFall := e.countedLately && e.shareWith(0) > (1-rpc.Fall)*e.polls.usual
		return e.size > census.Wave && (noFall || e.ownRequestsClear(e.readingBar()))
	}
	return true
}

// tooFewToSave reports whether the members whom the lookup has not heard are too few to have saved a record.
func (e *evidence) tooFewToSave() bool { return e.size-float64(e.present()) < record.Quorum }

// awaitsList reports whether a newcomer has found nothing in a network where every denial takes a census. Its list is
// short there, and comes within moments.
func (e *evidence) awaitsList() bool {
	needsCensus := e.goal == Read && e.empty && e.size <= census.Wave && !e.tooFewToSave()
	return needsCensus && e.listIsDue && !e.countable
}

// SkippedCensus reports whether l was judged as the lookup of a key with records, and a denial would have taken more.
func (l *Lookup) SkippedCensus() bool {
	e := l.evidence()
	listsRecords := !e.empty
	e.empty = true
	return listsRecords && e.countable && !e.sampleWillDo()
}

// seemsAsUsual reports whether neither the polls nor the lookup's own requests show a fall.
func (e *evidence) seemsAsUsual() bool {
	bar := e.readingBar()
	return e.shareWith(0) > bar && e.shareThere() > max((1-rpc.Fall)*e.polls.usual, bar)
}

func (e *evidence) ownRequestsClear(bar float64) bool {
	heard, asked := e.ownSample()
	return census.Clears(heard/asked, asked, e.size, bar)
}

func (e *evidence) readingBar() float64 { return census.ReadingShare(e.size, e.polls.usual) }

// sampledBar is for a reader that can take no census. In a large network its sample is too small to tell three tenths
// that are off from a side that saves, and it must answer after such an outage.
func (e *evidence) sampledBar() float64 {
	if e.size > census.Wave {
		return max((e.polls.usual+rpc.OrdinaryRate)/3, 0.5)
	}
	return max(e.readingBar(), usualShare*e.polls.usual)
}

// outnumbered reports whether a writer may be on a side that the readers of the other do without.
func (e *evidence) outnumbered() bool {
	switch {
	case e.size <= census.SmallCommunity:
		return false
	case !e.countable:
		return e.shareThere() <= census.SavingShare
	}
	sampleWillDo := e.shareThere() > census.SavingShare+sampleError && e.ownRequestsClear(census.SavingShare)
	return !sampleWillDo && (!e.census.MaySave(e.size) || e.countIsOutdated())
}

// countIsOutdated reports whether a writer's own requests have shown a fall since the census began.
func (e *evidence) countIsOutdated() bool {
	if e.goal != Write {
		return false
	}
	var missed time.Time
	for _, p := range e.trail.steps {
		if !p.isThere() && p.Asked.After(missed) {
			missed = p.Asked
		}
	}
	return e.census.Outdated(e.shareWith(0), missed)
}

// SavingStops reports whether no writer saves while so many of the listed members are off.
func SavingStops(off, listed int) bool {
	return listed > census.SmallCommunity && float64(listed-off) <= census.SavingShare*float64(listed)
}

// Outnumbered is a Lookup's, for a writer that has made none since the given time. It goes by its polls, and by the
// share of a replica set that has signed since it was asked, and begins a census if that could change the answer.
func (f Finder) Outnumbered(signed float64, since, asked time.Time) bool {
	size, sampled := f.Directory.Size(), min(f.Endpoint.Gauge.ResponseRate()-sampleError, signed)
	if size <= census.SmallCommunity || sampled > census.SavingShare {
		return false
	}
	if f.Census.Count(since).Outdated(signed, asked) {
		f.Census.Retake()
	}
	out := !f.Census.Count(since).MaySave(size)
	if out && f.Census.Possible(since) {
		f.Census.Take(census.Wave, func() {})()
	}
	return out
}

// CheckSide tells done whether such a writer is outnumbered by a census. It waits for one unless the share of a replica
// set that has signed clears the bar by the margin of a sample, or none can be taken.
func (f Finder) CheckSide(signed float64, since, asked time.Time, done func(outnumbered bool)) {
	size := f.Directory.Size()
	sampleWillDo := census.Clears(signed, membership.HomeSize, size, census.SavingShare)
	if size <= census.SmallCommunity || sampleWillDo || !f.Census.Possible(since) {
		done(false)
		return
	}
	if f.Census.Count(since).Outdated(signed, asked) {
		f.Census.Retake()
	}
	if c := f.Census.Count(since); c.Over || c.MaySave(size) {
		done(!c.MaySave(size))
		return
	}
	var stop func()
	stop = f.Census.Take(census.FirstWave, func() {
		if c := f.Census.Count(since); c.Over || c.MaySave(size) {
			stop()
			done(!c.MaySave(size))
		}
	})
}

// censusMayHelp reports whether one has yet to end, and the sample is not so low that the bar could not be met.
func (e *evidence) censusMayHelp(bar float64) bool {
	margin := sampleError
	// A writer has tried the silent, so only those whom it has not asked are in doubt, unless packets are being lost.
	neededRetry := func(p *Peer) bool { return p.Replied() && p.Tries > 1 }
	if e.goal == Write && !slices.ContainsFunc(e.members, neededRetry) {
		margin *= math.Sqrt(max(1-float64(countIDs(e.trail.steps, anyone))/e.size, 0))
	}
	open := !e.census.Over || e.countIsOutdated()
	return e.countable && open && max(e.shareThere(), e.shareWith(0)) > bar-margin
}

// needsPings reports whether a reader that can take no census should give the silent one more try. They may only be
// slow, or ignore lookups alone, if the polls fare as usual. Later rounds have pinged their silent probes already.
func (e *evidence) needsPings() bool {
	pollsAsUsual := e.polls.response > (1-rpc.Fall)*e.polls.usual
	worthwhile := !e.countable && pollsAsUsual && e.round <= minRounds
	return worthwhile && slices.ContainsFunc(e.trail.steps, (*Peer).worthPinging)
}

// awaitedOfCensus returns what a settled reader still needs to show that the network is not split. A partition may be
// just healing, so a count speaks for the lookup only if the silent have been asked since the pings went out.
func (e *evidence) awaitedOfCensus() awaited {
	mayDeny := e.empty || e.whole
	if !e.countable || !mayDeny || e.sampleWillDo() {
		return nothing
	}
	waits := e.awaitsCensus()
	switch {
	case e.census.Sent.After(e.called) && (waits || !e.mayBeSplit()):
		return lastCall
	case waits:
		return headcount
	}
	return nothing
}

// callSilent waits for them, since the pings can clear the bar before any holder from beyond a partition has answered.
// A small network that shows no fall does without the first wait. That is the open bug unseen-fall.
func (l *Lookup) callSilent() {
	l.called = l.Env.Now()
	e, wait := l.evidence(), l.timeout(nil)
	pingsSuffice := e.size <= census.FirstWave && e.seemsAsUsual()
	if c := e.census; pingsSuffice && !c.Retried && c.Sent.Equal(l.called) {
		wait = 0
	}
	for _, p := range l.Members() {
		if !p.Replied() && p.Outcome == Waiting {
			l.asker.ask(p, wait)
		}
	}
	l.advance()
}

// anticipateCensus begins one beside a reader's requests, if its page looks as if it will wait for one.
func (l *Lookup) anticipateCensus(e *evidence) {
	if e.goal == Read && e.empty && e.awaitsCensus() {
		l.takeCensus(e, func() {})()
	}
}

// awaitsCensus is false of a page with records that would have to wait long, which is better returned with a cursor.
func (e *evidence) awaitsCensus() bool {
	return e.mayBeSplit() && e.censusMayHelp(e.readingBar()) && (e.empty || (e.seemsAsUsual() && !e.census.Retried))
}

// takeCensus asks few members at first, unless they are unlikely to be enough.
func (l *Lookup) takeCensus(e *evidence, changed func()) (stop func()) {
	if e.seemsAsUsual() {
		return l.Census.Take(census.FirstWave, changed)
	}
	return l.Census.Take(census.Wave, changed)
}

// awaitHeadcount has l go on once the census has changed what its verdict awaits.
func (l *Lookup) awaitHeadcount() {
	if l.counting {
		return
	}
	l.counting = true
	var stop func()
	e := l.evidence()
	if e.countIsOutdated() {
		l.Census.Retake()
	}
	stop = l.takeCensus(&e, func() {
		// No bar is lower than the writer's, and gathering the evidence for each reply would be dear.
		c := l.Census.Count(l.began)
		mayDecide := c.Retried || c.Over || c.MaySave(e.size)
		if l.over || (mayDecide && !l.awaitsThisCount()) {
			stop()
			l.counting = false
			l.advance()
		}
	})
	l.advance() // A reader's last call goes out with the pings.
}

// awaitsThisCount reports whether the census that is under way could still change the verdict.
func (l *Lookup) awaitsThisCount() bool {
	e := l.evidence()
	return !e.countIsOutdated() && l.Verdict().awaits == headcount
}

// shareThere returns that of the members who answer, by the lookup's own sample. The replica set weighs only as
// much as its seats, and the latest polls stand in for members whom the lookup has not asked. A small network counts as
// all there if too few are missing to have saved a record.
func (e *evidence) shareThere() float64 { return e.shareWith(e.polls.made) }

func (e *evidence) shareWith(pollsMade int) float64 {
	if e.tooFewToSave() {
		return 1
	}
	heard, asked := e.ownSample()
	polls := min(float64(pollsMade), max(e.size-asked, 0))
	if e.trail.biased {
		polls = 0
	}
	return (heard + e.polls.latest*polls) / (asked + polls)
}

func (e *evidence) inside(p *Peer) bool { return e.listed.Has(p.Contact.Position) }

// present returns how many of the replica set's seats are taken by members who are there.
func (e *evidence) present() int {
	return min(countIDs(e.members, func(p *Peer) bool { return e.inside(p) && p.isThere() }), membership.HomeSize)
}

// ownSample returns how many members the lookup has asked who are a fair sample, and how many of them are there.
func (e *evidence) ownSample() (heard, asked float64) {
	seats := min(membership.HomeSize, e.size)
	there := float64(countIDs(e.members, func(p *Peer) bool { return e.inside(p) && p.isThere() }))
	// A peer without a list draws no fair sample itself.
	drawn := func(p *Peer) bool { return p.By < 0 && !p.lapsed && !e.trail.biased }
	fair := func(p *Peer) bool { return !e.inside(p) && (p.namers > 1 || drawn(p)) }
	// A dense replica set has more silent members as well as more who answer. A census undoes what placed IDs do to that.
	heard = min(there, seats)
	if known := countIDs(e.members, func(p *Peer) bool { return e.inside(p) && (p.isThere() || p.listed) }); e.countable {
		heard = seats * there / max(float64(known), seats)
	}
	heard += float64(countIDs(e.trail.steps, func(p *Peer) bool { return fair(p) && p.isThere() }))
	return heard, seats + float64(countIDs(e.trail.steps, fair))
}
