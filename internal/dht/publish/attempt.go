package publish

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// An offer that fails is made again up to retries times, after a pause that doubles from firstPause.
	retries, firstPause = 3, 800 * time.Millisecond
	// addressWait is how long the vote on the peer's address may take, once peers answer.
	addressWait = 10 * time.Second
	// A peer that seems to be alone may only be waiting for a bootstrap peer's name to resolve.
	aloneWait = 2 * time.Second
	// visitWait is longer than a peer that lists us goes without asking us anything.
	visitWait = 10 * time.Second
	// waitGap is the time between two looks at any of those.
	waitGap = 100 * time.Millisecond
	// dearBytes is well over what an inquiry and an offer send together.
	dearBytes = 8 * offerBytes
)

// The reasons why a record may not be saved, beside too few receipts.
var (
	// ErrFewHolders means that some members have signed, and that the network has too few who answer to make a quorum.
	ErrFewHolders = errors.New("short of holders")
	// ErrAlone means that the peer is the first of its network, so nobody holds the record yet.
	ErrAlone        = errors.New("nobody has joined this node yet")
	ErrUnintroduced = errors.New("most of the peers that this node started from do not answer, and the rest may be hiding the network from it")
	ErrWithheld     = errors.New("the peers that signed for the record do not hand it out")
	ErrNoAddress    = errors.New("this node has no public address to fill in for any of those that were asked for; name one, or ask for the other IP version")
	ErrClock        = errors.New("other peers refuse this node's clock; set it, or start the node with --clock-offset")
	errStale        = errors.New("the record expired, or the address in it changed, before its receipts were in")
	errOvertaken    = errors.New("a later publish under this key has overtaken it")
	errLostCount    = errors.New("holders have a version that this node has forgotten signing")
)

// An attempt is one version on its way to being saved: sign it, write it down, offer it to the
// key's home, and to salted homes too if that is crowded. A call, a retry, a renewal and the
// check of a version from the disk all go this one way.
type attempt struct {
	word
	p     *Publisher
	job   *rpc.Job
	own   *own
	call  uint64
	began time.Time
	done  func(Outcome)

	deadline timer.Timer
	tries    int
	// stop ends whatever the attempt has out.
	stop func()
	// record is zero until there is a version to offer.
	record record.Record
	// reach is how far record has come, once that is settled.
	reach reach
	// signed says that the attempt has signed record, and inquired that it has asked the holders what came before.
	signed, inquired bool
	attacked         bool
	// trial says that it began as one of own.trials, and repeat that record is saved or findable already.
	trial, repeat bool
	// doubted says that receipts for the version from the disk have not been enough.
	doubted bool
	// resumed says that its caller had the intent from a disk.
	resumed bool
}

func (p *Publisher) newAttempt(job *rpc.Job, o *own, w word) *attempt {
	p.calls++
	return &attempt{word: w, p: p, job: job, own: o, call: p.calls, began: p.env.Now(), stop: func() {}}
}

// background reports whether no caller waits for a.
func (a *attempt) background() bool { return background(a.job) }

func background(job *rpc.Job) bool { return job.Purpose == wire.ForRenewal }

func (a *attempt) start(done func(Outcome)) {
	if a.own.attempts++; !a.repeat {
		a.own.latest = a
	}
	a.p.reconsider(a.own)
	a.done, a.deadline.Fire = done, func() { a.fail(a.p.TimedOut()) }
	a.p.env.Reset(&a.deadline, max(Deadline-a.job.Waited, 0))
	a.try()
}

// try waits until the peer knows the time and its address, since a version that has either wrong cannot be taken back.
func (a *attempt) try() {
	p, e := a.p, a.p.env
	if e.ClockIsAgreed() && p.online.IsZero() {
		p.online = e.Now()
	}
	switch {
	case a.job.Over:
	case a.repeat:
		a.offer()
	case p.Alone() && e.Since(a.began) >= aloneWait:
		a.fail(ErrAlone)
	case e.ClockIsOff():
		a.fail(ErrClock)
	case p.Alone(), !e.ClockIsAgreed(), a.awaitsAddress():
		e.After(waitGap, a.try)
	default:
		a.choose()
	}
}

func (a *attempt) awaitsAddress() bool {
	p, public := a.p, a.p.Addresses()
	switch {
	case a.own.superseded() && p.self().restored && !p.self().heard && !p.self().inquired:
		return true // The holders of its address record have yet to say where it was, and a wrong guess would be renewed for good.
	case !a.NeedsAddress():
		return false
	case len(public) == 0 || p.AddressInDoubt():
		return p.env.Since(a.began) < addressWait || p.env.Since(p.online) < addressWait
	}
	// The vote in one IP version may end a little after that in the other.
	return len(fill(a.Addresses, public)) == 0 && p.env.Since(p.online) < addressWait
}

// choose settles which version to offer: the one that the attempt has, the last one, or a new one.
func (a *attempt) choose() {
	p, o, now := a.p, a.own, a.p.env.Now()
	if p.disownFuture(o); o.superseded() {
		o.heed(now, p.mayHaveFilledIn(o.newest))
		p.rank(o, max(o.order, o.record.Seq()))
		if a.record = (record.Record{}); a.background() {
			a.Intent = o.Intent
		}
		if err := p.Journal.Err(); err != nil {
			a.fail(err)
			return
		}
		o.written = p.Journal.Write(o.entry())
		if p.reconsider(o); a.resumed {
			a.fail(errOvertaken)
			return
		}
	}
	last, spoilt := a.record == o.record, a.stale() || o.forgot()
	switch {
	case a.background() && o.latest != a, o.call > a.call && a.stale():
		a.fail(errOvertaken)
	case o.call > a.call || a.signed && last && !spoilt:
		a.offer()
	case a.background() && p.due(o) == receipts && !a.doubted:
		a.record, a.signed = o.record, false
		a.offer()
	case a.background() && p.due(o) == nothing:
		a.fail(errStale)
	case !a.inquired && ((o.restored || o.inherited) && (a.background() || a.trial || a.resumed) || a.mayReuseNumber()):
		if a.borrows() {
			a.inquire() // The offer that follows is admitted for both.
		} else {
			p.Finder.Endpoint.Admit(a.job, a.inquire)
		}
	default:
		a.sign()
	}
}

// stale reports whether the attempt has no version that it could call saved.
func (a *attempt) stale() bool {
	if a.record.IsZero() {
		return true
	}
	public := a.p.Addresses()
	return a.expired() || a.signed && !a.Withdraw && !a.restates() && len(public) > 0 && a.Outdates(a.record, public)
}

// expired reports whether the offer that the attempt has signed has run out. An earlier one is of use
// to its holders even then, since it ends those before it.
func (a *attempt) expired() bool { return a.signed && !a.Withdraw && !a.record.Live(a.p.env.Now()) }

// restates reports whether a new version would only put an offer for once back, above one that holders may prefer.
func (a *attempt) restates() bool { return a.background() && a.once() && !a.own.made.IsZero() }

// mayReuseNumber reports whether the next number would follow from the last version on the disk, and not from
// the clock. If the disk is an old one, the version after that one has the same number.
func (a *attempt) mayReuseNumber() bool {
	o := a.own
	return o.call == 0 && !o.newest.IsZero() && o.newest.Seq() >= record.SeqAt(a.p.env.Now())
}

// borrows reports whether the inquiry before a live record's first renewal since the start may use what others leave of the cap.
// It can cost as much as an offer, and renewals that are short of time may need all of the backlog's share.
func (a *attempt) borrows() bool {
	ep, now := a.p.Finder.Endpoint, a.p.env.Now()
	return a.background() && a.own.inherited && now.UnixMilli() < a.own.lapses && a.p.backlog.Pressed(now, share*ep.Takes(dearBytes)) && !ep.Congested()
}

// inquire asks the holders what the peer has said last. It cannot tell an old disk from its
// latest one, and must not renew an offer that it has since changed or withdrawn. A trial must ask
// too. If that fails the disk's intent stands, and the trial's version would hide whatever had been said after it.
func (a *attempt) inquire() {
	mine := record.Version{Owner: record.TagOf(a.p.env.Self.Key)}
	if !a.own.newest.IsZero() {
		mine = a.own.newest.Version()
	}
	get := &wire.Get{Point: a.own.point, Have: []record.Version{mine}}
	meter := a.job.Sending
	if a.borrows() {
		a.job.Sending = nil
	}
	a.stop = a.p.Finder.Start(a.job, lookup.Plan{
		Point:    a.own.point,
		Question: func(*lookup.Peer, bool) wire.Request { return get },
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok && (len(answer.Records) == 0 || a.recall(answer.Records[0])) {
				p.Outcome, p.Replica = lookup.Routed, answer.Replica
			}
		},
		Done: func(settled bool) {
			a.job.Sending = meter
			// A version that has been confirmed must not expire for want of a second opinion.
			lapsing := a.own.inherited && !a.own.restored && a.own.lapses < a.p.env.Now().Add(Deadline).UnixMilli()
			if a.inquired = settled || lapsing; a.inquired {
				a.own.inquired = true
				a.try()
			} else {
				a.retry(a.p.TimedOut())
			}
		},
	}).Stop
}

// recall notes a version that a holder says we signed, and reports whether we did.
func (a *attempt) recall(r record.Record) bool {
	return r == a.record || a.p.recall(a.own, r, a.signed)
}

// recall is the same for any reply about o. signed says that its last version has only just been.
func (p *Publisher) recall(o *own, r record.Record, signed bool) bool {
	e := p.env
	if r.Key() != o.Key || r.Owner() != e.Self.Key {
		return false
	}
	if r == o.newest {
		return true
	}
	if e.VerifyRecord(r) != nil {
		return false
	}
	o.ends = max(o.ends, r.Expires().UnixMilli())
	// Another version with the number that we have just used is a forgotten one too, whichever of them holders prefer.
	if o.keep = max(o.keep, r.Keep().UnixMilli()); r.Supersedes(o.newest) || signed && r.Seq() == o.newest.Seq() {
		if o.newest = r; o.Key.Kind == record.Address {
			o.Former = r.Addresses() // The offers that it has forgotten with this one were filled in there.
		}
	}
	return true
}

// sign signs a new version. It is on disk before anyone else has it, so that its number is never used again.
func (a *attempt) sign() {
	p, o, e := a.p, a.own, a.p.env
	if o.call == 0 && p.mayDisown(o) && p.Journal.Err() == nil {
		p.Disown(o.Key) // They may have outlasted the version that they came of.
	}
	// With fractions of a second, the mark would date the version up to a second ahead of the clock.
	in := a.Intent
	in.Lifetime = min((in.Lifetime + time.Second - 1).Truncate(time.Second), e.Rules.MaxLifetime)
	draft := in.Draft(e.Now(), e.Self.Key, p.Addresses(), o.newest)
	draft.Seq = max(draft.Seq, record.SeqOf(record.EditOf(p.Seen(o.Key))+1, 0))
	if a.restates() {
		// It must end when its caller was told, and name no address that the caller has not seen.
		draft.Expires, draft.Keep, draft.Addresses = o.made.Expires(), o.made.Keep(), o.made.Addresses()
	} else {
		draft = in.mark(draft)
	}
	if a.Withdraw && o.newest.IsZero() {
		// Whatever this ends was signed on a disk that is lost, and those who still hold it may all be away.
		draft.Keep = e.Now().Add(e.Rules.MaxLifetime)
	}
	// The disk may lack what was signed before this start, and its holders need not be there to say so.
	forgotten := e.Now().Add(e.Rules.MaxLifetime - min(max(e.Since(p.started), 0), e.Rules.MaxLifetime))
	draft.Keep = slices.MaxFunc([]time.Time{draft.Keep, time.UnixMilli(o.keep), forgotten}, time.Time.Compare)
	if !a.Withdraw && len(draft.Addresses) == 0 {
		a.fail(ErrNoAddress)
		return
	}
	r, err := draft.Sign(e.Network, e.Keys)
	if err := cmp.Or(err, p.Journal.Err()); err != nil {
		a.fail(err)
		return
	}
	// A list that is given again changes nothing, unless holders have shown a version that the disk lacks.
	if !a.background() || !a.renews() || o.owed && (!o.reaffirmed() || o.forgot()) || o.call < a.said {
		o.replaced = o.ends
	} else if o.owed {
		o.relisted = o.ends // The holders need not have been heard.
	}
	p.rank(o, max(p.order+1, r.Seq()))
	a.record, a.signed, o.replaces = r, true, a.Withdraw || max(o.keep, forgotten.UnixMilli()) > e.Now().UnixMilli()
	o.record, o.newest, o.keep, o.signed, o.call = r, r, r.Keep().UnixMilli(), e.Now(), a.call
	o.reach, o.unsure, o.inherited, o.ends = nowhere, false, false, max(o.ends, r.Expires().UnixMilli())
	o.written = p.Journal.Write(o.entry())
	p.reconsider(o)
	a.offer()
}

func (a *attempt) offer() {
	a.p.Mark([]record.Record{a.record}, func(err error) {
		if err != nil {
			a.fail(err)
			return
		}
		kind := later
		switch {
		case a.repeat:
			kind = repeated
		case a.signed && a.tries == 0 && a.own.lapses <= a.p.env.Now().UnixMilli():
			kind = first
		case !a.signed || a.background() && !a.own.owed && a.own.err == nil:
			kind = routine
		}
		a.p.Finder.Endpoint.Admit(a.job, func() { a.stop = a.p.newOffer(a.job, a.record, kind, a.recall, a.offered).stop })
	})
}

// offered takes the end of an offer.
func (a *attempt) offered(o *offer, err error) {
	a.attacked = o.lookup.Attacked()
	if errors.Is(err, errUnsettled) {
		err = a.p.TimedOut()
	} else if err != nil && o.settled && !a.own.forgot() && a.p.Introduced() {
		a.own.heard = true
	}
	a.conclude(o, err)
}

func (a *attempt) conclude(o *offer, err error) {
	p, few := a.p, errors.Is(err, ErrFewHolders) || errors.Is(err, errFewAnswer)
	if (err == nil || few) && o.signedByOthers() {
		if a.own.heldSeq = max(a.own.heldSeq, o.record.Seq()); err == nil && !a.repeat {
			a.own.savedSeq = max(a.own.savedSeq, o.record.Seq())
		}
	}
	switch {
	case a.job.Over:
	case a.own.forgot():
		if a.own.reach > nowhere {
			a.own.unsure = true
		}
		a.retry(errLostCount)
	case a.stale() && (err == nil || few):
		a.retry(errStale)
	case few && !o.signedByOthers() && !p.Heard().After(a.began):
		// The peer's own receipt says nothing, until someone shows that it can get through.
		if p.env.Since(a.began) < visitWait {
			p.env.After(waitGap, func() { a.conclude(o, err) })
		} else {
			a.fail(p.TimedOut())
		}
	case (err == nil || few) && !a.repeat && a.own.reaffirmed() && (p.due(a.own) == reissue || len(o.absent()) > 0):
		// Those who have signed may have missed a later version. One that is numbered by the clock outranks that.
		a.doubted = true
		a.try()
	case errors.Is(err, ErrFewHolders):
		// Asking the same members again would not make them more. The caller is told that readers get this version.
		a.settle(findable, func() {
			p.watch(a.own, o)
			a.finish(Outcome{Err: fmt.Errorf("%w: %w", ErrNotSaved, err), Receipts: o.salted})
		})
	case few && a.background() && !a.Withdraw:
		a.settle(held, func() {
			// If nobody else has signed, no event tells when that is worth another try.
			if a.own.record == a.record && a.own.reach == held && !o.signedByOthers() {
				a.own.unsure = true
			}
			a.fail(err)
		})
	case few && a.background(), errors.Is(err, errNoRoom):
		a.fail(err)
	case err != nil:
		a.retry(err)
	case !p.Introduced():
		a.retry(ErrUnintroduced)
	default:
		missed := o.missed()
		if len(missed) == 0 && p.signedBlind(a.record) {
			missed = o.absent()
		}
		p.hints.add(a.own.Key, missed)
		outcome := Outcome{Record: a.record, Receipts: o.closest()}
		a.settle(saved, func() {
			p.watch(a.own, o)
			a.finish(outcome)
		})
	}
}

// settle notes how far the version has come, and calls then once a restart would not undo that. An offer for once must
// be on disk as made, or a restart would make it again, take it for a failed one, or renew the offer that it has replaced.
func (a *attempt) settle(reach reach, then func()) {
	p, o, written := a.p, a.own, 0
	a.reach = reach
	if a.once() && (o.owed || !a.background()) && o.said == a.said && !a.trial {
		a.trial, o.trials = true, slices.Insert(o.trials, 0, a)
	}
	if a.trial {
		if err := p.Journal.Err(); err != nil {
			a.fail(err)
			return
		}
		written = p.Journal.Write(o.entry())
	}
	p.Journal.WhenDurable(written, func(err error) {
		if err == nil && a.expired() {
			err = errStale
		}
		if err != nil || a.job.Over {
			a.fail(err)
			return
		}
		if i := slices.Index(o.trials, a); i >= 0 {
			later := o.trials[i+1:]
			o.intend(a.word)
			o.trials = later
		}
		if o.said == a.said && o.record == a.record && !a.repeat {
			o.reach, o.unsure, o.owed, o.restored = reach, false, false, false
			// A wrong clock may have dated the intent, and on a backup it would then outrank whatever is said later.
			o.asked = min(o.asked, p.env.Now().UnixMilli())
		}
		if o.said == a.said && !a.repeat {
			o.reached(a.record)
		}
		if o.record == a.record || o.reach == nowhere {
			o.lapses = a.record.Expires().UnixMilli()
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
	pause := a.p.env.Jitter(firstPause << a.tries)
	if a.tries == 0 && errors.Is(reason, errLostCount) {
		pause = 0 // Nothing has failed that time would mend, and another publish may be waiting for this one.
	}
	a.p.env.After(pause, a.try)
	a.tries++
}

func (a *attempt) fail(reason error) {
	a.finish(Outcome{Err: fmt.Errorf("%w: %w", ErrNotSaved, reason)})
}

func (a *attempt) finish(outcome Outcome) {
	if a.job.Over {
		return
	}
	p, o := a.p, a.own
	a.job.Over, outcome.Attacked = true, a.attacked
	a.stop()
	p.env.Stop(&a.deadline)
	// The write that made a trial the intent may yet be made, though it has failed so far.
	i := slices.Index(o.trials, a)
	if i >= 0 {
		o.trials = slices.Delete(o.trials, i, i+1)
	}
	if o.attempts--; o.latest == a {
		p.published(o, outcome)
	}
	if i >= 0 && a.reach > nowhere {
		p.Journal.Write(o.entry())
	} else if !a.repeat {
		p.write(o)
	}
	p.reconsider(o)
	a.done(outcome)
}

// published takes the outcome of o's latest publish.
func (p *Publisher) published(o *own, outcome Outcome) {
	o.latest, o.attacked, o.err = nil, outcome.Attacked, outcome.Err
	// Repair spreads a version that is short of holders, and Review knows when to try again.
	p.short = p.short || errors.Is(o.err, ErrFewHolders) || errors.Is(o.err, errFewAnswer)
	if o.err == nil || p.due(o) == nothing {
		o.backoff, o.retry = 0, time.Time{}
	} else {
		p.backOff(o)
	}
}
