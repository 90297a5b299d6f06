package lease

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// maxWorkers is how many publishes a door has in progress at once.
	maxWorkers = 8
	// sweepPeriod is how soon a Table acts on a failure, a new address or a sleep.
	sweepPeriod = 15 * time.Second
	// lag is how much longer than its claims a record may live, because it was signed a moment after they were read.
	lag = 2 * time.Second
	// noticeTime is long enough for the node to notice that its clock has leapt.
	noticeTime = 10 * time.Second
	// maxMarks is how many offers that have failed in a row an entry remembers.
	maxMarks = 8
	// confirmGap is the time between two looks at an offer that the node has yet to confirm.
	confirmGap = 500 * time.Millisecond
)

// A lane is the entries that wait for one door's workers.
type lane struct {
	queue   []*entry
	workers int
	// hurried counts the keys that the node is confirming first for this door.
	hurried int
	// published counts their successes.
	published int
}

// publish has e published as it will be by then. A key has one publish at a
// time, so versions cannot overtake each other, and changes that wait share one.
func (t *Table) publish(e *entry) *Outcome {
	if e.next == nil {
		e.want()
	}
	t.enqueue(e)
	t.sweepLater()
	return e.next
}

// enqueue gives e its turn, if it wants one and nothing else is in progress under its key.
func (t *Table) enqueue(e *entry) {
	if e.next == nil || e.busy != nil || e.queued != nil || t.inHand[e.key] > 0 {
		return
	}
	l := t.lanes[cmp.Or(e.door, Tracker)]
	if l.queue, e.queued = append(l.queue, e), l; l.workers < maxWorkers {
		l.workers++
		go t.work(l)
	}
}

func (t *Table) dequeue(e *entry) {
	if l := e.queued; l != nil {
		l.queue, e.queued = slices.DeleteFunc(l.queue, func(other *entry) bool { return other == e }), nil
	}
}

func (t *Table) work(l *lane) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(l.queue) > 0 && !t.closed {
		e := l.queue[0]
		t.dequeue(e)
		status := t.node.Status()
		if doubt := t.inDoubt(e, status); doubt || t.unconfirmed(e) || t.hasUndecided(e, status.Addresses) {
			if t.hurry(l, e); !doubt {
				t.dropLapsed(e, t.now())
			}
			time.AfterFunc(confirmGap, func() {
				t.mu.Lock()
				defer t.mu.Unlock()
				if t.entries[e.key] == e && !t.closed {
					t.enqueue(e)
				}
			})
			continue
		}
		if e.Hand.ended(t.now()) {
			e.Hand = nil
			t.promise(e)
		}
		t.dropLapsed(e, t.now())
		t.take(e)
		switch {
		case !e.Taken:
			t.forget(e)
		case t.isWithheld(e):
			e.next = nil
			e.tell(ErrSuspended)
		default:
			t.send(e)
		}
	}
	l.workers--
}

// hurry has the node confirm e's key before its library, if l has room for that. The node takes such
// keys in order, so a door that hurried all of its own at once would hold back the other's.
func (t *Table) hurry(l *lane, e *entry) {
	if e.hurried || l.hurried >= maxWorkers {
		return
	}
	if p, _ := t.offered(e.key); p.Unconfirmed {
		e.hurried = true
		l.hurried++
		t.node.Hurry(e.key)
		t.awaitHurried(l, e.key)
	}
}

// awaitHurried makes room in l once key has been confirmed, or that has failed. The node then keeps trying by itself.
func (t *Table) awaitHurried(l *lane, key lanternway.Key) {
	time.AfterFunc(confirmGap, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.closed {
			return
		}
		if p, _ := t.offered(key); p.Unconfirmed && p.Err == nil {
			t.awaitHurried(l, key)
		} else {
			l.hurried--
		}
	})
}

// unconfirmed reports whether e's record would replace an offer that the node has yet to confirm with its holders.
// The data folder may be from a backup, and the user may have provided or withdrawn the key since.
func (t *Table) unconfirmed(e *entry) bool {
	if e.Taken && e.Sent == nil && !e.resumed {
		return false
	}
	p, _ := t.offered(e.key)
	return p.Unconfirmed && !p.Withdrawn
}

// inDoubt reports whether one of e's claims has run out by a clock that may be wrong. It can neither be ended nor published.
func (t *Table) inDoubt(e *entry, status lanternway.Status) bool {
	now := t.now()
	if t.confirmed = t.confirmed || !status.ClockDoubted; !status.ClockDoubted && time.Since(t.leapt) > noticeTime {
		return false
	}
	if p, known := t.offered(e.key); !e.Taken && known && !p.Withdrawn && handOf(p, nil, now) == nil {
		return true
	}
	return e.Hand.ended(now) || slices.ContainsFunc(e.Leases, func(h Held) bool { return !h.Until.After(now) })
}

// take makes the node's offer under e's key the table's business, unless no lease calls for that.
func (t *Table) take(e *entry) {
	if t.heed(e); !e.Taken && len(e.Leases) > 0 {
		e.Hand, e.Taken = t.nodesOffer(e.key, t.now()), true
		t.promise(e)
	}
	for _, h := range e.Leases {
		t.reclaim(e, h.Addresses)
	}
}

// nodesOffer returns what the node offers under a key that the table has not taken, if anything.
func (t *Table) nodesOffer(key lanternway.Key, now time.Time) *hand {
	if p, known := t.offered(key); known && !p.Withdrawn {
		return handOf(p, p.Former, now)
	}
	return nil
}

// heed gives way if the node no longer offers what the table last gave it. The user has then spoken where the table
// could not hear: to an earlier release, or after the backup that this folder was restored from.
func (t *Table) heed(e *entry) {
	if e.Sent == nil && (!e.resumed || e.busy != nil) {
		return
	}
	switch p, known := t.offered(e.key); {
	case !known, e.Sent == nil && slices.Contains(e.Maybe, markOf(p)):
	case e.Sent == nil && e.Maybe == nil && !withdrawnSince(p, e.Asked):
		// The table has given it nothing yet, so only a withdrawal since the last claim is news.
	case p.Withdrawn:
		t.clear(e)
		e.Taken, e.Sent, e.Maybe = false, nil, nil
	case e.Sent != nil && digest(p.Offer) == e.Sent.Digest:
		if e.Hand != nil && e.Hand.Owed && !p.Owed {
			h := *e.Hand
			h.Until, h.Owed = cmp.Or(p.Lapses, p.Record.Expires).Add(h.Lifetime-e.Sent.Lifetime), false
			e.Hand = &h
			t.promise(e)
		}
	case p.Learned:
		var users []multiaddr.Multiaddr
		if e.Hand != nil {
			if users = e.Hand.Addresses; len(users) == 0 {
				users = ownAddresses(cmp.Or(e.Sent, &sent{Public: t.node.Status().Addresses}).Public)
			}
		}
		e.Hand, e.Sent, e.Maybe = handOf(p, users, t.now()), nil, nil
		t.promise(e)
		t.reclaim(e, p.Former) // All of those but the user's came of leases.
	default:
		e.Taken, e.Hand, e.Sent, e.Maybe = false, nil, nil, nil
		t.promise(e)
	}
}

func withdrawnSince(p lanternway.Publication, t time.Time) bool {
	return p.Withdrawn && p.Record.Seq > record.Millis(t)
}

// unsend notes that the node is about to be given an offer, or a withdrawal if that is nil, and may or may not take it on.
func (t *Table) unsend(e *entry, offer *lanternway.Offer, public []netip.AddrPort) {
	var marks []uint64
	if offer == nil || unfillable(offer.Addresses, public) {
		marks = append(marks, withdrawal)
	}
	if offer != nil {
		marks = append(marks, digest(*offer))
	}
	if p, known := t.offered(e.key); known {
		marks = append(marks, markOf(p))
	}
	// A copy of the file that lacks a mark would have the table take its own offer for the user's.
	news := slices.ContainsFunc(marks, func(mark uint64) bool {
		return !slices.Contains(e.Maybe, mark) && (e.Sent == nil || e.Sent.Digest != mark)
	})
	for _, mark := range e.Maybe {
		if len(marks) < maxMarks && !slices.Contains(marks, mark) {
			marks = append(marks, mark)
		}
	}
	e.Sent, e.Maybe = nil, marks
	if t.note(e); news {
		t.promise(e)
	}
}

func (t *Table) offered(key lanternway.Key) (p lanternway.Publication, known bool) {
	if all, _ := t.node.Progress([]lanternway.Key{key}); len(all) > 0 {
		return all[0], true
	}
	return p, false
}

// send publishes what follows from e's claims. It lets go of t.mu meanwhile.
func (t *Table) send(e *entry) {
	ctx, interrupt := context.WithCancel(context.Background())
	defer interrupt()
	now, public := t.now(), t.node.Status().Addresses
	offer, outcomes := t.merge(e.Hand, e.Leases, now, public), e.waiting
	if offer != nil && e.resumed {
		offer.Asked = e.Asked
	}
	// To give the node a withdrawal that it has from its disk would date that anew, above whatever came after a backup.
	p, _ := t.offered(e.key)
	needless := offer == nil && e.resumed && p.Withdrawn
	t.unsend(e, offer, public)
	e.next, e.waiting, e.busy, e.interrupt = nil, nil, make(chan struct{}), interrupt

	// The disk comes first. Otherwise, after a crash, the leases in the node's offer would pass for the user's own word.
	err := t.flush(ctx, e.change)
	if err == nil && !needless {
		t.mu.Unlock()
		err = t.say(ctx, e.key, offer, public)
		t.mu.Lock()
	}
	close(e.busy)
	if e.busy = nil; ctx.Err() != nil {
		// A call by hand has cut in, and what comes of that is the outcome.
		e.waiting = append(outcomes, e.waiting...)
		t.publish(e)
		return
	}
	if err == nil || errors.Is(err, lanternway.ErrFewHolders) {
		t.lanes[cmp.Or(e.door, Tracker)].published++
	}
	t.settle(e, offer, now, public, err)
	t.writeSoon()
	finish(outcomes, err)
}

// say gives the node an offer, or a withdrawal if that is nil. An offer of which no version can be made would leave
// the last one standing, with claims that have ended. So that is withdrawn first.
func (t *Table) say(ctx context.Context, key lanternway.Key, offer *lanternway.Offer, public []netip.AddrPort) (err error) {
	if offer == nil || unfillable(offer.Addresses, public) && t.mayBeFound(key) {
		if _, err = t.node.Withdraw(ctx, key); offer == nil || err != nil && !errors.Is(err, lanternway.ErrFewHolders) {
			return err
		}
	}
	_, err = t.node.Provide(ctx, key, *offer)
	return err
}

func (t *Table) mayBeFound(key lanternway.Key) bool {
	p, _ := t.offered(key)
	return p.Withdrawn && !p.Saved || !p.Record.Withdrawn && lastsUntil(p).After(t.node.Now())
}

// lastsUntil returns when readers get neither the last version nor, if that was of a failed call, the one that stands.
func lastsUntil(p lanternway.Publication) time.Time {
	if p.Lapses.After(p.Record.Expires) {
		return p.Lapses
	}
	return p.Record.Expires
}

// settle takes the end of the last publish under e's key, which began at the given time. A nil offer is a withdrawal.
func (t *Table) settle(e *entry, offer *lanternway.Offer, began time.Time, public []netip.AddrPort, err error) {
	short := errors.Is(err, lanternway.ErrFewHolders)
	// The node keeps trying a withdrawal that it has written down. One that it turned away, it has not.
	takenOn := err == nil || short || offer == nil && errors.Is(err, lanternway.ErrNotSaved) && !errors.Is(err, lanternway.ErrDisk)
	if takenOn && offer != nil {
		e.Sent = &sent{Digest: digest(*offer), Lifetime: offer.Lifetime, Expires: began.Add(offer.Lifetime), Public: public, Short: short}
		e.Maybe, e.resumed = nil, false
		t.note(e)
	}
	if takenOn && e.next == nil && len(e.Leases) == 0 {
		t.forget(e)
	} else {
		t.enqueue(e)
	}
}

// saved reports whether e's record is saved as it should be, or findable in a network too small for that, as far as the table has heard.
func (t *Table) saved(e *entry, now time.Time) bool {
	return e.idle() && t.inHand[e.key] == 0 && e.Sent != nil && !e.Sent.Entrusted && !t.outdated(e, now, t.node.Status())
}

// outdated reports whether e, which has claims, needs another version.
func (t *Table) outdated(e *entry, now time.Time, status lanternway.Status) bool {
	s, public := e.Sent, status.Addresses
	if s == nil {
		return !t.isWithheld(e) || !e.Taken
	}
	if len(public) == 0 {
		public = s.Public // The node has just started, and is most likely where it was.
	}
	switch offer := t.merge(e.Hand, e.Leases, now, public); {
	case t.hasUndecided(e, public):
		return false
	case offer == nil, digest(*offer) != s.Digest:
		return true
	case !offer.Once:
		return false // The node sees to the rest.
	case s.Short && status.NetworkSize >= record.Quorum, followsNode(*offer) && !slices.Equal(public, s.Public):
		return true
	default:
		return s.Expires.Sub(now) < s.Lifetime/2 && now.Add(offer.Lifetime).Sub(s.Expires) > lag
	}
}

func (t *Table) sweepLater() {
	if t.sweeper == nil && !t.closed && (len(t.entries) > 0 || len(t.file.changed) > 0) {
		t.sweeper = time.AfterFunc(min(sweepPeriod, max(t.maxLifetime/6, time.Second)), t.sweep)
	}
}

// sweep ends the claims that have run out, and publishes the records that are no longer true,
// that will not last as long as their claims, or that can at last be saved.
func (t *Table) sweep() {
	status := t.node.Status()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sweeper != nil {
		t.sweeper.Stop()
	}
	if t.sweeper = nil; t.closed {
		return
	}
	now := t.now()
	for _, e := range t.entries {
		if !e.idle() || t.inHand[e.key] > 0 || t.inDoubt(e, status) {
			continue
		}
		if !status.ClockDoubted && time.Since(t.leapt) > noticeTime {
			t.redate(e, now)
		}
		if e.Hand != nil && e.Hand.Owed {
			t.heed(e)
		}
		lapsed := t.dropLapsed(e, now)
		if e.Hand.ended(now) {
			e.Hand, lapsed = nil, true
			t.promise(e)
		}
		switch {
		case lapsed && e.Hand == nil && len(e.Leases) == 0 && t.expired(e.key, now):
			t.forget(e)
		case len(e.Leases) == 0, t.outdated(e, now, status):
			t.publish(e)
		}
	}
	t.startWriting()
	t.sweepLater()
}

// redate shortens the leases that were dated by a clock which has been set back since.
func (t *Table) redate(e *entry, now time.Time) {
	for i, h := range e.Leases {
		if h.setBack != 0 {
			e.Leases[i].Until, e.Leases[i].setBack = h.Until.Add(h.setBack), 0
			t.note(e)
		} else if carried := min(h.Carried, h.Lifetime); h.Until.After(now.Add(h.Lifetime + carried)) {
			e.Leases[i].Since, e.Leases[i].Until, e.Leases[i].Carried = now, now.Add(h.Lifetime+carried), carried
			t.note(e)
		}
	}
}

func (t *Table) dropLapsed(e *entry, now time.Time) bool {
	return t.drop(e, func(h Held) bool { return !h.Until.After(now) })
}

// expired reports whether the node's record under key has ended by itself, and needs no withdrawal.
func (t *Table) expired(key lanternway.Key, now time.Time) bool {
	p, known := t.offered(key)
	return !known || p.Offer.Once && len(p.Record.Signed) > 0 && lastsUntil(p).Before(now.Add(lag))
}
