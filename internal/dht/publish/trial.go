package publish

import (
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A trial lasts while calls for once are in progress under a key. Such a call is promised to leave whatever stood
// before if it fails, and its version may have reached holders by then. So the earlier word is said again above it.
//
// A trial is not on disk. If the node stops during one, its caller gets no answer, and the offer may take effect.
type trial struct {
	// before is the row without the calls that have not succeeded.
	before ledger.Row
	// calls counts those in progress that have signed, and last is the latest of all that have.
	calls int
	last  uint64
	// made is the latest call that has succeeded.
	made uint64
}

// sayOnce puts a's offer for once into its row, to be signed now.
func (a *attempt) sayOnce(s ledger.Setting) {
	e := a.entry
	if e.trial == nil {
		e.trial = &trial{before: e.Row}
	}
	if a.trial != e.trial {
		a.trial = e.trial
		a.trial.calls++
	}
	_, offers := a.intent.word()
	offers[0].Until = s.Now.Add(a.intent.Lifetime).UnixMilli()
	e.Label, a.offers, a.trial.last = a.intent.Label, offers, a.call
	e.lastCall = a.call
	e.Say(record.User, offers, a.p.date(e))
}

// endTrial takes the end of a call for once. made says that readers get its version.
func (a *attempt) endTrial(made bool) {
	e, t := a.entry, a.trial
	if t == nil || t != e.trial {
		return // It has signed nothing, or the user has said something else since.
	}
	if made && a.call > t.made {
		t.made = a.call
		t.before.Say(record.User, a.offers, a.p.date(e))
	}
	t.calls--
	if t.calls > 0 {
		return
	}
	e.trial = nil
	if t.made != t.last {
		e.TakeBack(&t.before, a.p.date(e), a.p.setting())
	}
}

// mustInquire reports whether a is a call for once, and its failure would have a word from the disk said again.
// That may be from a backup, and would then outrank whatever the user has said since.
func (a *attempt) mustInquire() bool {
	e := a.entry
	return a.intent.once() && !a.inquired && e.confirmation == unconfirmed && e.Stands(a.p.setting())
}

// inquire asks the holders what the peer has said last.
func (a *attempt) inquire() {
	p, e := a.p, a.entry
	mine := record.Version{Owner: record.TagOf(p.env.Self.Key), Seq: e.Top}
	get := &wire.Get{Point: e.point, Have: []record.Version{mine}}
	a.stop = p.Finder.Start(a.job, lookup.Plan{
		Point:    e.point,
		Question: func(*lookup.Peer, bool) wire.Request { return get },
		Heard: func(holder *lookup.Peer, _ wire.Request, reply wire.Body) {
			answer, ok := reply.(*wire.Answer)
			if ok && (len(answer.Records) == 0 || a.recall(answer.Records[0])) {
				holder.Outcome, holder.Replica = lookup.Routed, answer.Replica
			}
		},
		Done: func(settled bool) {
			a.inquired = settled
			if settled {
				a.try()
			} else {
				a.retry(p.TimedOut())
			}
		},
	}).Stop
}
