package publish

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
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
)

// The reasons why a record may not be saved, beside too few receipts.
var (
	// ErrFewHolders and the next two are part of the verdict on a write.
	ErrFewHolders   = quorum.ErrFewHolders
	ErrUnintroduced = quorum.ErrUnintroduced
	ErrWithheld     = quorum.ErrWithheld

	// ErrAlone means that the peer is the first of its network, so nobody holds the record yet.
	ErrAlone     = errors.New("nobody has joined this node yet")
	ErrNoAddress = errors.New("this node has no public address to fill in for any of those that were asked for; name one, or ask for the other IP version")
	ErrClock     = errors.New("other peers refuse this node's clock; set it, or start the node with --clock-offset")
	errStale     = errors.New("the record expired, or the address in it changed, before its receipts were in")
	errOvertaken = errors.New("a later publish under this key has overtaken it")
	errLostCount = errors.New("holders have a version that this node has forgotten signing")
)

// An attempt is one version on its way to being saved: sign it, write it down, offer it to the
// key's home, and to salted homes too if that is crowded. A call, a retry and a renewal all go this one way.
type attempt struct {
	p     *Publisher
	job   *rpc.Job
	entry *entry
	began time.Time
	done  func(Outcome)

	// call is the number of the user's call, or 0 if the attempt is from the backlog. intent is what that asked for.
	call   uint64
	intent Intent
	// word is the renewed offer that it has said, and earlier the call before it if that may still be waiting.
	word    ledger.Word
	earlier *attempt
	// These are for a call for once: its trial, and what it has said there.
	trial  *trial
	offers []ledger.Offer
	// inquiring says that the holders are being asked what the peer has said last, and inquired that they have been.
	inquiring, inquired bool
	// vouched says that enough of them have answered to rule out a word that a backup lacks.
	vouched bool
	// repeat says that record has reached its holders already, and is only to be delivered once more.
	repeat bool
	again  repetition
	// lot is set if the version travels with others, and has no offer of its own.
	lot *lot

	// wait runs while the peer does not know the time or its address.
	wait, deadline timer.Timer
	tries          int
	// stop ends whatever the attempt has out.
	stop func()
	// latest is its last offer, if it has made one.
	latest *offer
	// record is zero until there is a version to offer.
	record record.Record
	// signed says that the attempt has signed record, and refuted that a holder has since shown a forgotten version.
	signed, refuted bool
	// continues says that record renews a live version. Holders most likely have that, even if its receipts were too late.
	continues bool
	// followsSaved says that the version before was saved too.
	followsSaved bool
	attacked     bool
}

func (p *Publisher) newAttempt(job *rpc.Job, e *entry) *attempt {
	return &attempt{p: p, job: job, entry: p.signAgain(e), began: p.env.Now(), stop: func() {}}
}

// background reports whether no caller waits for job.
func background(job *rpc.Job) bool { return job.Purpose == wire.ForRenewal || job.Imminent }

// givesWay reports whether the attempt ends when the next version is due. One that needs only time does not, or its
// wait would begin anew with each version.
func (a *attempt) givesWay() bool {
	return background(a.job) && (a.latest == nil || !a.latest.needsOnlyTime())
}

func (a *attempt) isOnce() bool { return a.call > 0 && a.intent.Once() }

func (a *attempt) start(done func(Outcome)) {
	a.entry.attempts++
	if !a.repeat {
		a.entry.current = a
	}
	a.p.reconsider(a.entry)
	a.done, a.deadline.Fire = done, func() { a.fail(a.p.TimedOut()) }
	a.wait.Fire = a.try
	left := Deadline - a.job.Waited
	if a.isOnce() {
		left -= undoTime
	}
	a.p.env.Reset(&a.deadline, max(left, 0))
	a.try()
}

// try waits until the peer knows the time and its address, since a version that has either wrong cannot be taken back.
func (a *attempt) try() {
	p, e := a.p, a.p.env
	p.noteOnline()
	switch {
	case a.job.Over:
	case a.repeat && a.again == spread && a.lot == nil:
		p.Finder.Endpoint.Admit(a.job, a.spread)
	case a.repeat:
		a.offer()
	case p.View().Link == view.Alone && e.Since(a.began) >= aloneWait:
		a.fail(ErrAlone)
	case e.ClockIsOff():
		a.fail(ErrClock)
	case p.View().Link == view.Alone, !e.ClockIsAgreed():
		e.Reset(&a.wait, waitGap)
	case a.call == 0 && p.awaitsOriginal(), a.awaitsAddress():
		e.Reset(&a.wait, waitGap)
	default:
		a.letEarlierSign()
		a.choose()
	}
}

// claims returns those that the attempt must find an address for: the caller's own, or else all.
func (a *attempt) claims(s ledger.Setting) []record.Claim {
	switch {
	case a.call == 0:
		return a.entry.Claims(s)
	case a.intent.Withdraw:
		return nil
	}
	return []record.Claim{{Writer: record.User, Lifetime: a.intent.Lifetime, Addresses: a.intent.Addresses}}
}

func (a *attempt) awaitsAddress() bool {
	p, s := a.p, a.p.settingFor(a.entry)
	claims := a.claims(s)
	justOnline := p.env.Since(p.online) < addressWait
	switch {
	case !record.NeedIPs(claims) && (a.intent.Withdraw || !record.NeedIPs(a.entry.Claims(s))):
		return false
	case s.IPs == record.IPs{} || p.AddressInDoubt():
		return justOnline || p.env.Since(a.began) < addressWait
	}
	// The vote in one IP version may end a little after that in the other.
	return justOnline && len(s.IPs.FillAll(claims)) == 0
}

// choose settles which version to offer: the one that the attempt has, the row's, or a new one.
func (a *attempt) choose() {
	p, e := a.p, a.entry
	p.redate(e)
	if e.current == a {
		p.reconsider(e)
	}
	usable := !a.record.IsZero() && !a.stale() && !a.refuted
	switch {
	case a.call == 0 && e.current != a:
		a.fail(errOvertaken)
	case a.isOvertaken() && usable, a.call > 0 && usable && a.record == e.Version:
		a.offer()
	case a.mustInquire():
		a.inquire()
	case a.call > 0, e.task >= ledger.Renew:
		a.sign()
	case e.task == ledger.Deliver:
		a.signed = a.signed && a.record == e.Version
		a.record, a.refuted = e.Version, false
		a.offer()
	default:
		a.finish(Outcome{})
	}
}

// stale reports whether the offer that the attempt has signed has run out, or names an address that the peer has left.
// An earlier one is of use to its holders even then, since it ends those before it.
func (a *attempt) stale() bool {
	if !a.signed || a.record.Withdrawn() {
		return false
	}
	s := a.p.settingFor(a.entry)
	return !a.record.Live(s.EndOf(0)) || !a.record.IsAt(s.IPsFor(a.record))
}

// recall notes a version that a holder says we signed, and reports whether we did.
func (a *attempt) recall(r record.Record) bool {
	if r == a.record {
		return true
	}
	genuine, news := a.p.learn(a.entry, r)
	a.refuted = a.refuted || news
	return genuine
}

// sign signs a new version. It is on disk before anyone else has it, so that its number is never used again.
func (a *attempt) sign() {
	p, e, s := a.p, a.entry, a.p.settingFor(a.entry)
	if err := cmp.Or(p.Journal.Err(), a.checkAddresses(s)); err != nil {
		a.fail(err)
		return
	}
	if a.isOnce() && !a.isOvertaken() {
		a.sayOnce(s)
	}
	row, inTime := a.rowToSign()
	if !inTime {
		a.fail(errOvertaken)
		return
	}
	// The disk may lack what was signed before this start, and its holders need not be there to say so.
	keep := s.Now.Add(p.forgottenFor())
	draft := row.Draft(s, keep)
	if draft.Withdrawn && a.call == 0 {
		if rest, ok := row.Remainder(s, keep); ok {
			draft = rest
		}
	}
	draft.Key, draft.Owner = e.key, p.env.Self.Key
	r, err := draft.Sign(p.env.Network, p.env.Keys)
	if err != nil {
		a.fail(err)
		return
	}
	a.record, a.signed, a.refuted, a.earlier = r, true, false, nil
	a.continues = e.Reached > 0 && e.Lifetime(s) > 0 && e.Version.Live(s.Now)
	a.followsSaved = a.continues && e.Stage == ledger.Saved
	e.Sign(r, s)
	p.write(e)
	p.reconsider(e)
	a.offer()
}

// checkAddresses fails if there is something to offer and no address to offer it at. The backlog goes on all the same
// if readers may get something that has been taken back or is not permitted, since that must be ended.
func (a *attempt) checkAddresses(s ledger.Setting) error {
	claims := a.claims(s)
	if !record.NeedIPs(claims) || len(s.IPs.FillAll(claims)) > 0 {
		return nil
	}
	e := a.entry
	takenBack := s.IPs != record.IPs{} && !e.LacksOnlyIPs(s)
	mustEnd := s.Now.UnixMilli() < e.Ends && (takenBack || e.Exposed(s)) && e.key.Kind == record.Provider
	if a.call == 0 && mustEnd {
		return nil
	}
	return ErrNoAddress
}

func (a *attempt) offer() {
	p, e := a.p, a.entry
	marked := func(err error) {
		if err != nil {
			a.fail(err)
			return
		}
		if a.lot != nil {
			a.lot.add(a)
			return
		}
		kind := a.kind()
		p.Finder.Endpoint.Admit(a.job, func() {
			o := p.newOffer(a.job, a.record, kind, a.tries > 0, a.recall, a.offered)
			a.latest, o.prolongs = o, a.Prolongs()
			o.delivered = func(w *quorum.Write) {
				a.noteDelivered(w)
				p.reconsider(e)
			}
			a.stop = func() {
				a.attacked = a.attacked || o.lookup.Attacked()
				o.stop()
			}
		})
	}
	p.Mark([]record.Record{a.record}, func(err error) {
		if err != nil {
			marked(err)
		} else {
			p.Journal.WhenDurable(e.written, marked)
		}
	})
}

// Prolongs reports whether the version only renews one that is saved. It must not wait for a roll call, since the next
// renewals would then be late on a network that is slow.
func (a *attempt) Prolongs() bool { return a.followsSaved && a.kind() == routine }

func (a *attempt) kind() offerKind {
	e := a.entry
	unoffered := a.signed || e.fellShort > 0
	isNew := !a.continues && e.Lapses <= a.p.env.Now().UnixMilli()
	switch {
	case a.repeat:
		return repeated
	case unoffered && a.tries == 0 && isNew:
		return first
	case a.call == 0 && !e.Owed && e.err == nil:
		return routine
	}
	return later
}

// offered takes the end of an offer.
func (a *attempt) offered(o *offer, err error) {
	a.attacked = o.lookup.Attacked()
	if errors.Is(err, quorum.ErrUnsettled) {
		err = a.p.TimedOut()
	}
	a.conclude(o, err)
}

func (a *attempt) conclude(o *offer, err error) {
	p, few := a.p, errors.Is(err, ErrFewHolders) || errors.Is(err, quorum.ErrFewAnswer)
	switch {
	case a.job.Over:
	case a.refuted:
		a.retry(errLostCount)
	case a.stale() && (err == nil || few):
		a.retry(errStale)
	case few && !o.result.SignedByOthers() && !p.Heard().After(a.began):
		// The peer's own receipt says nothing, until someone shows that it can get through.
		if p.env.Since(a.began) < visitWait {
			p.env.After(waitGap, func() { a.conclude(o, err) })
		} else {
			a.fail(p.TimedOut())
		}
	case errors.Is(err, ErrFewHolders):
		// Asking the same members again would not make them more. The caller is told that readers get this version.
		a.reach(ledger.Findable, o.missed(), o.holders())
		outcome := Outcome{Err: fmt.Errorf("%w: %w", ErrNotSaved, err), Receipts: o.salted}
		if len(o.salted) > 0 {
			outcome.Record = a.record
		}
		a.finish(outcome)
	case few && a.call == 0:
		if o.result.SignedByOthers() && !a.record.Withdrawn() {
			a.reach(ledger.Held, o.missed(), o.holders())
		}
		a.fail(err)
	case errors.Is(err, quorum.ErrNoRoom):
		a.fail(err)
	case err != nil:
		a.retry(err)
	default:
		a.reach(ledger.Saved, o.missed(), o.holders())
		a.saved(o.closest())
	}
}

func (a *attempt) saved(receipts []record.Receipt) {
	// A version that is only delivered once more has had its receipts, and these need not be a quorum.
	if a.p.OnSaved != nil && !a.repeat {
		a.p.OnSaved(a.record, receipts)
	}
	a.finish(Outcome{Record: a.record, Receipts: receipts})
}

// reach notes how far the version has come, who has missed it, and who was asked if the peer asked them itself.
func (a *attempt) reach(stage ledger.Stage, missed []wire.Contact, holders []holder) {
	p, e := a.p, a.entry
	if !a.repeat {
		e.Reach(a.record, stage, p.settingFor(e))
	}
	if a.record == e.Version {
		e.fellShort = 0
		if stage >= ledger.Findable && !a.repeat { // A repeat counts no receipts.
			e.confirmation = confirmed
		}
		p.auditor.offered(e, missed, holders, a.repeat)
	}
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
	a.p.env.Reset(&a.wait, pause)
	a.tries++
}

func (a *attempt) fail(reason error) {
	a.finish(Outcome{Err: fmt.Errorf("%w: %w", ErrNotSaved, reason)})
}

func (a *attempt) finish(outcome Outcome) {
	if a.job.Over {
		return
	}
	p, e := a.p, a.entry
	a.job.Over, a.earlier = true, nil
	a.stop()
	outcome.Attacked = a.attacked
	p.env.Stop(&a.wait)
	p.env.Stop(&a.deadline)
	made := outcome.Err == nil || errors.Is(outcome.Err, ErrFewHolders)
	if a.call > 0 {
		p.load.ended(outcome.Err == nil, a.job.Sent)
	}
	a.endTrial(made)
	if e.current == a {
		p.published(e, outcome, made)
	}
	if !a.repeat && len(e.Words) > 0 {
		p.write(e)
	}
	e.attempts--
	p.reconsider(e)
	p.toldWhere(e)
	a.tell(outcome, made)
}

// published takes the outcome of e's latest attempt.
func (p *Publisher) published(e *entry, outcome Outcome, made bool) {
	e.current, e.attacked, e.err = nil, outcome.Attacked, outcome.Err
	// Repair spreads a version that is short of holders, and Review knows when to try again.
	few := errors.Is(e.err, ErrFewHolders) || errors.Is(e.err, quorum.ErrFewAnswer)
	// No event tells when a crowd has gone, or a bridge has room.
	retried := errors.Is(e.err, ErrObstructed) || errors.Is(e.err, quorum.ErrUnbridged)
	p.short = p.short || (few && !retried)
	if quorum.IsForSilence(e.err) {
		p.doubtedSigners = p.env.Now()
	}
	if made && !e.Version.IsZero() && e.Version.Withdrawn() {
		if s := p.settingFor(e); e.Stands(s) && len(s.IPs.FillAll(e.Claims(s))) == 0 {
			e.err = fmt.Errorf("%w: %w", ErrNotSaved, ErrNoAddress)
		}
	}
	if retried && e.Stage == ledger.Findable {
		e.Stage, made = ledger.Signed, false
	}
	if made {
		e.backoff, e.retry = 0, time.Time{}
	} else {
		p.backOff(e)
		e.tellWaiters(e.err)
	}
}
