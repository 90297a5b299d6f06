package lookup

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// This part of the verdict keeps one side of a partition from denying what the other has saved. A reader says that a
// key has no more only if it has called the roll, and has asked the silent holders after the last pings left. A
// partition may have healed just in time for those, and too late for earlier requests.

// fewPings take no more of an uplink than a lookup's own requests do.
const fewPings = 64

// An attendance is how far a reader has come with that.
type attendance struct {
	// ready is false for a newcomer, until its list has come, and for a light client whose panel would be dear.
	ready bool
	stage stage
	// glanced says that the page has records, and needs no roll call. cramped is as in lacksRoomToCall.
	glanced, cramped bool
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
// reader beyond a partition will deny the record. One that only prolongs saved records, or has every member's
// receipt, is spared that while nothing hints at a partition. glance is then the share that it has heard, or else 0.
// roundTrip is how long its signers have taken, if that is known.
func (f Finder) CallRoll(job *rpc.Job, glance float64, roundTrip time.Duration, done func(passed bool)) (stop func()) {
	if f.Roll == nil || f.Roll.SeemsWhole(glance) {
		done(true)
		return func() {}
	}
	if roundTrip > LateAnswer && f.Roll.SeemsOnlySlow(glance) {
		done(true) // Its pings would take the room that the next renewals need.
		return func() {}
	}
	now := f.Env.Now()
	call := rollcall.Call{Job: job, Bar: rollcall.ToSave, Since: now, Until: now.Add(roundTrip * 3 / 2)}
	if glance > 0 && f.Endpoint.Overload() == rpc.Link {
		// A recent round shows more than a glance, and a new one may end after the record has.
		call.Since = now.Add(-rollcall.Lifetime)
	}
	return f.Roll.Call(call, done)
}

// mayBeSplit reports whether the silent may be the other side of a partition, and have saved records there.
func (e *evidence) mayBeSplit() bool {
	return e.roll.stage != passed && !e.roll.glanced
}

// awaitsRoll reports whether a settled reader has yet to hear how the roll call has gone. A page with records waits
// neither for a newcomer's list nor for a slow call, and is then returned with a cursor.
func (e *evidence) awaitsRoll() bool {
	open := e.roll.stage <= calling
	prompt := e.roll.ready && !e.roll.cramped && e.age() < rpc.ReplyWait
	return open && (e.empty || (e.whole && prompt && !e.roll.glanced))
}

// SkippedRoll reports whether l was judged as the lookup of a key with records, and a denial would have taken more.
func (l *Lookup) SkippedRoll() bool { return l.attendance().stage <= calling && !l.plan.Empty }

func (l *Lookup) attendance() attendance {
	switch {
	case l.Panel != nil:
		return attendance{ready: l.stage != uncalled || l.Size() <= fewToCall, stage: l.stage}
	case l.Roll == nil:
		return attendance{ready: true, stage: passed}
	}
	return attendance{ready: l.Roll.Ready(), cramped: l.lacksRoomToCall(), stage: l.stage}
}

// lacksRoomToCall reports whether a page with records is better off with a cursor. It is if the call would be dear, or
// the peer's uplink is dropping packets, so that pings would only displace records.
func (l *Lookup) lacksRoomToCall() bool {
	dropping := l.Endpoint.Overload() == rpc.Link && l.Size() > fewPings
	return (l.stage == uncalled && dropping) || (l.Roll != nil && l.Roll.Dear(l.job, l.began))
}

// callRoll calls it, unless that has been done.
func (l *Lookup) callRoll() {
	if l.Roll == nil || l.stage != uncalled {
		return
	}
	l.stage = calling
	l.leaveRoll = l.call(rollcall.Call{Bar: rollcall.ToDeny, Witnesses: true, Reconsider: l.advance}, l.called)
}

// call makes a roll call for l, and tells done its outcome and the wave of pings that has decided it.
func (l *Lookup) call(c rollcall.Call, done func(enough bool, wave int)) (stop func()) {
	c.Job, c.Since = l.job, l.began
	if l.Panel != nil {
		// All its requests have left before the first wave.
		return l.Panel.CallRoll(c, l.listing(), func(enough bool) { done(enough, 1) })
	}
	return l.Roll.Call(c, func(enough bool) { done(enough, l.Roll.Waves()) })
}

func (l *Lookup) called(enough bool, wave int) {
	l.stage = failed
	if enough {
		l.stage, l.passedWith = counted, wave
	}
	l.advance()
}

// recallSilent is called whenever all requests have had their time. Once the roll call has passed, it asks each silent
// holder that has not been asked since the pings left, even one that lookups usually take turns at. It reports whether
// there is anyone to wait for.
func (l *Lookup) recallSilent() (waits bool) {
	if l.stage == counted && (l.Roll == nil || !l.Roll.Needless(rollcall.ToDeny)) {
		l.askSilentSince(l.passedWith)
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

func (l *Lookup) askSilentSince(wave int) {
	for _, p := range l.Members() {
		if !p.Replied() && p.Outcome == Waiting && p.afterWave < wave {
			l.recall(p)
		}
	}
}

// recall asks a silent holder again. One that has been silent to others too is asked only if it answers a shared ping.
func (l *Lookup) recall(p *Peer) {
	if l.Roll == nil || !l.Directory.Silent(p.Contact.Position) {
		l.asker.askAgain(p, l.timeout(nil))
		return
	}
	l.recalls++
	p.afterWave = l.Roll.Waves()
	l.Roll.Recall(l.job, p.Contact, l.timeout(nil), func(answered bool) {
		l.recalls--
		if answered && !l.over && !p.Replied() {
			l.asker.askAgain(p, l.timeout(nil))
		}
		l.advance()
	})
}
