package publish

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// ErrNotUndone comes with the failure of a call for once that may take effect all the same.
var ErrNotUndone = errors.New("the call may take effect all the same")

var (
	errMayBeSeen  = fmt.Errorf("%w: readers may have seen the new value, so the node keeps to it", ErrNotUndone)
	errUntilStart = fmt.Errorf("%w, until the node runs again", ErrNotUndone)
	// ErrUndoUnwritten is the ErrNotUndone of a disk that fails or is slow.
	ErrUndoUnwritten = fmt.Errorf("%w after a restart, since the disk has not noted its failure", ErrNotUndone)
)

// undoTime is the part of its Deadline that a call for once leaves for writing down that it has failed.
const undoTime = 2 * time.Second

// A trial lasts while calls for once are in progress under a key. Such a call is promised to leave whatever stood
// before if it fails, and any one copy of its version would end that. So the earlier word is said again above it, and
// the caller is told only once that is on disk.
//
// A pointer's earlier value is never said again, since a reader may have seen the later one.
//
// A trial is not on disk. If the node crashes during one, its caller gets no answer, and the offer may take effect.
type trial struct {
	// before is the row without the calls that have not succeeded.
	before ledger.Row
	// calls counts those in progress that have signed, and last is the latest of all that have.
	calls int
	last  uint64
	// made is the latest call that has succeeded.
	made uint64
	// ended are called when no call is in progress any more.
	ended []func()
}

// sayOnce puts a's offer for once into its row, to be signed now.
func (a *attempt) sayOnce(s ledger.Setting) {
	e := a.entry
	if e.trial == nil {
		e.trial = &trial{before: e.Row}
	}
	if a.trial == nil {
		a.trial, a.p.onTrial = e.trial, append(a.p.onTrial, a)
		a.trial.calls++
	}
	_, offers := a.intent.word()
	offers[0].Until = s.EndOf(a.intent.Lifetime).UnixMilli()
	e.Label, a.offers, a.trial.last = a.intent.Label, offers, a.call
	e.lastCall = a.call
	e.EndInherited()
	e.Say(record.User, offers, a.p.date(e))
}

// endTrial takes the end of an attempt. made says that readers get its version.
func (a *attempt) endTrial(made bool) {
	e, t := a.entry, a.trial
	if t == nil {
		return // It is no call for once, or has signed nothing.
	}
	t.calls--
	a.p.onTrial = slices.DeleteFunc(a.p.onTrial, func(other *attempt) bool { return other == a })
	if t != e.trial {
		return // The user has said something else since.
	}
	if made && a.call > t.made {
		t.made = a.call
		t.before.Say(record.User, a.offers, a.p.date(e))
	}
	if t.calls > 0 {
		return
	}
	e.trial = nil
	if t.made != t.last && !a.replacesValue(&t.before) {
		e.TakeBack(&t.before, a.p.date(e))
	}
}

// replacesValue reports whether a is for a pointer that has a value in the given row.
func (a *attempt) replacesValue(before *ledger.Row) bool {
	return a.entry.key.Kind == record.Pointer && before.Stands(a.p.setting())
}

// tell gives the outcome to the caller, once the row has been written.
func (a *attempt) tell(outcome Outcome, made bool) {
	t := a.trial
	if t == nil {
		a.done(outcome)
		return
	}
	switch {
	case made || a.call != t.last:
		a.done(outcome)
	case a.replacesValue(&t.before):
		a.done(outcome.although(errMayBeSeen))
	case a.p.stopping:
		a.done(outcome.although(errUntilStart))
	default:
		a.tellWhenUndone(outcome)
	}
	if t.calls == 0 {
		for _, ended := range t.ended {
			ended()
		}
	}
}

// tellWhenUndone waits for the end of the trial and then for the disk, but no longer than undoTime.
func (a *attempt) tellWhenUndone(outcome Outcome) {
	p := a.p
	a.deadline.Fire = func() { a.done(outcome.although(ErrUndoUnwritten)) }
	p.env.Reset(&a.deadline, undoTime)
	written := func(err error) {
		if err == nil && a.deadline.Running() {
			p.env.Stop(&a.deadline)
			a.done(outcome)
		}
	}
	a.trial.ended = append(a.trial.ended, func() {
		if !a.entry.unwritten {
			p.Journal.WhenDurable(a.entry.written, written)
		}
	})
}

func (o Outcome) although(err error) Outcome {
	o.Err = fmt.Errorf("%w; %w", o.Err, err)
	return o
}

// EndTrials fails the calls for once that have signed a version. It is for a peer that is stopping, and does not wait
// for the disk. Their callers must not be told until the journal is on that.
func (p *Publisher) EndTrials(reason error) {
	p.stopping = true
	for len(p.onTrial) > 0 {
		p.onTrial[0].finish(Outcome{Err: reason})
	}
}
