package publish

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/replication"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// An offer that fails is made again up to retries times, after a pause that doubles from firstPause.
	retries, firstPause = 3, 800 * time.Millisecond
	// A record that names the peer's address waits up to addressWait for the vote on it.
	addressWait, addressGap = 10 * time.Second, 100 * time.Millisecond
	// A peer that seems to be alone may only be waiting for a bootstrap peer's name to resolve.
	aloneWait = 2 * time.Second
)

// The reasons why a record may not be saved, beside too few receipts.
var (
	// ErrFewHolders means that some members have signed, and that the network has too few who answer to make a quorum.
	ErrFewHolders = errors.New("short of holders")
	// ErrAlone means that the peer is the first of its network, so nobody holds the record yet.
	ErrAlone        = errors.New("nobody has joined this node yet")
	ErrUnintroduced = errors.New("most of the peers that this node started from do not answer, and the rest may be hiding the network from it")
	ErrWithheld     = errors.New("the peers that signed for the record do not hand it out")
	errOvertaken    = errors.New("a later publish under this key has overtaken it")
	errLostCount    = errors.New("holders have a version that this node has forgotten signing")
)

// An attempt is one version on its way to being saved: sign it, write it down, offer it to the
// key's home, and to salted homes too if that is crowded.
type attempt struct {
	p      *Publisher
	job    *rpc.Job
	own    *own
	intent Intent
	call   uint64
	began  time.Time
	done   func(Outcome)

	deadline timer.Timer
	tries    int
	// stop ends whatever the attempt has out.
	stop func()
	// record is zero until it is signed. salted is the version that the salted homes have.
	record, salted record.Record
	attacked       bool
	// repeat says that record is saved already.
	repeat bool
}

func (p *Publisher) newAttempt(job *rpc.Job, o *own, in Intent) *attempt {
	p.calls++
	return &attempt{p: p, job: job, own: o, intent: in, call: p.calls, began: p.env.Now(), stop: func() {}}
}

func (a *attempt) start(done func(Outcome)) {
	a.done, a.deadline.Fire = done, func() { a.fail(a.p.TimedOut()) }
	a.p.env.Reset(&a.deadline, Deadline)
	a.try()
}

func (a *attempt) try() {
	switch e := a.p.env; {
	case a.job.Over:
	case a.p.Alone() && e.Since(a.began) >= aloneWait:
		a.fail(ErrAlone)
	case a.p.Alone(), a.intent.NeedsAddress() && len(a.p.Addresses()) == 0 && e.Since(a.began) < addressWait:
		e.After(addressGap, a.try)
	case a.own.restored && a.record.IsZero() && a.job.Purpose == wire.ForRenewal:
		a.p.Finder.Endpoint.Admit(a.job, a.inquire)
	default:
		a.sign()
	}
}

// inquire asks the holders what the peer has said last. It cannot tell an old disk from its
// latest one, and must not renew an offer that it has since changed or withdrawn.
func (a *attempt) inquire() {
	mine := record.Version{Owner: record.TagOf(a.p.env.Self.Key)}
	if !a.own.newest.IsZero() {
		mine = a.own.newest.Version()
	}
	get := &wire.Get{Point: a.own.point, Have: []record.Version{mine}}
	a.stop = a.p.Finder.Start(a.job, lookup.Plan{
		Point:    a.own.point,
		Question: func(*lookup.Peer, bool) wire.Request { return get },
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok && (len(answer.Records) == 0 || a.recall(answer.Records[0])) {
				p.Outcome, p.Replica = lookup.Routed, answer.Replica
			}
		},
		Done: func(settled bool) {
			if settled {
				a.sign()
			} else {
				a.retry(a.p.TimedOut())
			}
		},
	}).Stop
}

// recall notes a version that a holder says we signed, and reports whether we did.
func (a *attempt) recall(r record.Record) bool {
	o, e := a.own, a.p.env
	if r.Key() != o.Key || r.Owner() != e.Self.Key {
		return false
	}
	if r == o.newest || r == a.record {
		return true
	}
	if e.VerifyRecord(r) != nil {
		return false
	}
	if o.keep = max(o.keep, r.Keep().UnixMilli()); r.Supersedes(o.newest) {
		o.newest = r
	}
	return true
}

// sign signs the version if it needs signing. It is on disk before anyone else has
// it, so that its number is never used again.
func (a *attempt) sign() {
	o, e := a.own, a.p.env
	if o.superseded() {
		o.Intent, o.record, o.owed = o.Heed(e.Now(), o.newest), o.newest, false
		if a.record = (record.Record{}); a.job.Purpose == wire.ForRenewal {
			if a.intent = o.Intent; !o.Renew {
				a.record = o.record // It needs no other version, but only receipts can show that this one is saved.
			}
		}
	}
	switch {
	case a.record.IsZero() && o.call > a.call:
		a.fail(errOvertaken)
		return
	case a.record.IsZero() || o.forgot() && a.record == o.record:
		draft := a.intent.Draft(e.Now(), e.Self.Key, a.p.Addresses(), o.newest)
		if keep := time.UnixMilli(o.keep); keep.After(draft.Keep) {
			draft.Keep = keep
		}
		r, err := draft.Sign(e.Network, e.Keys)
		if err := cmp.Or(err, a.p.Journal.Err()); err != nil {
			a.fail(err)
			return
		}
		a.record, o.record, o.newest, o.signed, o.call = r, r, r, e.Now(), a.call
		o.written = a.p.Journal.Write(o.entry())
		a.p.shelf.recount(e.Now(), o)
	}
	a.p.Mark([]record.Record{a.record}, func(err error) {
		if err != nil {
			a.fail(err)
			return
		}
		kind := later
		if a.repeat {
			kind = repeated
		} else if a.tries == 0 && o.lapses <= e.Now().UnixMilli() {
			kind = first
		}
		a.p.Finder.Endpoint.Admit(a.job, func() { a.stop = newOffer(a.p.Finder, a.job, a.record, kind, a.recall, a.offered).stop })
	})
}

// offered takes the end of an offer to home 0. A crowded one has the salted homes written even without
// the receipts, since readers will look there.
func (a *attempt) offered(o *offer, err error) {
	a.attacked = o.lookup.Attacked()
	if errors.Is(err, errUnsettled) {
		err = a.p.TimedOut()
	}
	if !o.lookup.Crowded() || a.salted == a.record || a.own.forgot() {
		a.conclude(o, err)
		return
	}
	copier := &replication.Copier{Finder: a.p.Finder, Job: a.job, Records: []record.Record{a.record}, Seen: func(r record.Record) { a.recall(r) }}
	copier.Salt(func(saltErr error) {
		if saltErr == nil {
			a.salted = a.record
		}
		a.conclude(o, cmp.Or(saltErr, err))
	})
}

func (a *attempt) conclude(o *offer, err error) {
	switch {
	case a.own.forgot():
		a.retry(errLostCount)
	case errors.Is(err, ErrFewHolders):
		// Asking the same members again would not make them more. The caller is told that readers get this version.
		a.adopt(func() { a.fail(err) })
	case err != nil:
		a.retry(err)
	case !a.p.Introduced():
		a.retry(ErrUnintroduced)
	default:
		a.p.hints.add(a.own.Key, o.missed())
		a.p.watch(a.own, o)
		saved := Outcome{Record: a.record, Receipts: o.closest()}
		a.adopt(func() { a.finish(saved) })
	}
}

// adopt makes the attempt's intent the one that stands, if it was on trial. That goes to disk before then is
// called, or a restart would renew the offer that it has replaced.
func (a *attempt) adopt(then func()) {
	o, written := a.own, 0
	if i := slices.Index(o.trials, a.job); i >= 0 {
		later := o.trials[i+1:]
		o.intend(a.intent, a.began)
		o.trials, written = later, a.p.Journal.Write(o.entry())
	}
	a.p.Journal.WhenDurable(written, func(err error) {
		if err != nil {
			a.fail(err)
			return
		}
		then()
	})
}

// retry starts over after a pause, or gives up for the reason given.
func (a *attempt) retry(reason error) {
	if a.tries == retries || !a.p.Finder.Endpoint.MayRetry(a.job, false) {
		a.fail(reason)
		return
	}
	a.p.env.After(a.p.env.Jitter(firstPause<<a.tries), a.try)
	a.tries++
}

func (a *attempt) fail(reason error) {
	a.finish(Outcome{Err: fmt.Errorf("%w: %w", ErrNotSaved, reason)})
}

func (a *attempt) finish(outcome Outcome) {
	if a.job.Over {
		return
	}
	a.job.Over, outcome.Attacked = true, a.attacked
	a.stop()
	a.p.env.Stop(&a.deadline)
	a.done(outcome)
}
