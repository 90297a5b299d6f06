package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// This part of the verdict keeps one side of a partition from denying what the other has saved. A reader says that a
// key has no more only if it has called the roll, and has asked the silent holders after the last pings left. A partition
// may have healed just in time for those, and too late for earlier requests.

// An attendance is how far a reader has come with that.
type attendance struct {
	// possible is false for a light client, which has no list to call. ready says that the list has come.
	possible, ready bool
	stage           stage
}

type stage uint8

const (
	uncalled stage = iota
	calling
	failed
	// counted means that the call has passed, and recalling that the silent holders are being asked again.
	counted
	recalling
	passed
)

// CallRoll is for a writer that has its receipts. It tells done whether so many members answer from now on that no
// reader beyond a partition will deny the record. One that only prolongs saved records is spared that, unless its
// list is short of the roll. roundTrip is how long its signers have taken, if that is known.
func (f Finder) CallRoll(job *rpc.Job, prolongs bool, roundTrip time.Duration, done func(passed bool)) {
	if f.Roll == nil || (prolongs && !f.Roll.Short()) {
		done(true)
		return
	}
	now := f.Env.Now()
	call := rollcall.Call{Job: job, Bar: rollcall.ToSave, Since: now, Until: now.Add(roundTrip * 3 / 2)}
	f.Roll.Call(call, done)
}

// mayBeSplit reports whether the silent may be the other side of a partition, and have saved records there.
func (e *evidence) mayBeSplit() bool {
	if !e.roll.possible {
		return e.shareThere() <= e.sampledBar()
	}
	return e.roll.stage != passed
}

// awaitsRoll reports whether a settled reader has yet to hear how the roll call has gone. A page with records does not
// wait for a newcomer's list, and is returned with a cursor.
func (e *evidence) awaitsRoll() bool {
	open := e.roll.possible && e.roll.stage <= calling
	return open && (e.empty || (e.whole && e.roll.ready))
}

// SkippedRoll reports whether l was judged as the lookup of a key with records, and a denial would have taken more.
func (l *Lookup) SkippedRoll() bool { return l.Roll != nil && l.stage <= calling && !l.plan.Empty }

func (l *Lookup) attendance() attendance {
	if l.Roll == nil {
		return attendance{}
	}
	return attendance{possible: true, ready: l.Roll.Ready(), stage: l.stage}
}

// callRoll calls it, unless that has been done.
func (l *Lookup) callRoll() {
	if l.Roll == nil || l.stage != uncalled {
		return
	}
	l.stage = calling
	call := rollcall.Call{Job: l.job, Bar: rollcall.ToDeny, Witnesses: true, Since: l.began}
	l.leaveRoll = l.Roll.Call(call, func(enough bool) {
		l.stage = failed
		if enough {
			l.stage, l.passedWith = counted, l.Roll.Waves()
		}
		l.advance()
	})
}

// recallSilent is called whenever all requests have had their time. Once the roll call has passed, it asks each silent
// holder that has not been asked since the pings left, even one that lookups usually take turns at. It reports whether
// there is anyone to wait for.
func (l *Lookup) recallSilent() (waits bool) {
	if l.stage == counted && !l.Roll.Needless(rollcall.ToDeny) {
		for _, p := range l.Members() {
			if !p.Replied() && p.Outcome == Waiting && p.afterWave < l.passedWith {
				l.asker.askAgain(p, l.timeout(nil))
			}
		}
		l.stage = recalling
	}
	if l.stage < counted {
		return false
	}
	waits = l.waiting()
	if !waits {
		l.stage = passed
	}
	return waits
}

// The rest is for a light client, which goes by its own requests. That is the open bug no-list.

const (
	// ordinaryRate is the share of members that answer with 30% of churn an hour and 5% of pairs blocked.
	ordinaryRate = 0.85
	// Among over largeNetwork members, a sample is too small to tell three tenths that are off from a side that saves.
	largeNetwork = 192
)

// sampledBar returns the share of its requests that must have been answered.
func (e *evidence) sampledBar() float64 {
	switch {
	case e.size > largeNetwork:
		return ordinaryRate * 2 / 3
	case e.size > 4*record.Quorum:
		return ordinaryRate * usualShare
	}
	return ordinaryRate * 4 / 5
}

// tooFewToSave reports whether the members whom the lookup has not heard are too few to have saved a record.
func (e *evidence) tooFewToSave() bool { return e.size-float64(e.present()) < record.Quorum }

// needsPings reports whether it should give the silent one more try. They may only be slow, or ignore lookups alone, if
// the polls fare as usual. Later rounds have pinged their silent probes already.
func (e *evidence) needsPings() bool {
	worthwhile := !e.roll.possible && e.polls.response > ordinaryRate*4/5 && e.round <= minRounds
	return worthwhile && slices.ContainsFunc(e.trail.steps, (*Peer).worthPinging)
}

// shareThere returns that of the members who answer, by the lookup's own sample. The replica set weighs only as
// much as its seats, and the latest polls stand in for members whom the lookup has not asked. A small network counts as
// all there if too few are missing to have saved a record.
func (e *evidence) shareThere() float64 {
	if e.tooFewToSave() {
		return 1
	}
	heard, asked := e.ownSample()
	polls := min(float64(e.polls.made), max(e.size-asked, 0))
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
	// A dense replica set has more silent members as well as more who answer.
	heard = min(there, seats)
	if e.roll.possible {
		known := countIDs(e.members, func(p *Peer) bool { return e.inside(p) && (p.isThere() || p.listed) })
		heard = seats * there / max(float64(known), seats)
	}
	heard += float64(countIDs(e.trail.steps, func(p *Peer) bool { return fair(p) && p.isThere() }))
	return heard, seats + float64(countIDs(e.trail.steps, fair))
}
