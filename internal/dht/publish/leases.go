package publish

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// This file makes a Publisher a [ledger.Book], which is the ledger as the gateways use it.

// Row returns the row under key, which must not be changed, or an empty one.
func (p *Publisher) Row(key record.Key) *ledger.Row {
	if e, ok := p.find(key); ok {
		return &e.Row
	}
	return new(ledger.Row)
}

// Leased yields the rows that have leases, which must not be changed meanwhile.
func (p *Publisher) Leased() iter.Seq2[record.Key, *ledger.Row] {
	return func(yield func(record.Key, *ledger.Row) bool) {
		p.shelf.leased.Scan(func(_ string, e *entry) bool { return yield(e.key, &e.Row) })
	}
}

// Mixed yields the rows of earlier releases that may have leases in an offer for once, likewise.
func (p *Publisher) Mixed() iter.Seq[*ledger.Row] {
	return func(yield func(*ledger.Row) bool) {
		for _, e := range p.shelf.byPlace.Values() {
			if e.MayMixLeases() && e.key.Kind == record.Provider && !yield(&e.Row) {
				return
			}
		}
	}
}

// LeasedKeys counts the rows in which a gateway has a lease that has not run out.
func (p *Publisher) LeasedKeys(gateway record.Writer) int {
	if gateway == record.Router {
		return p.shelf.totals.Routed
	}
	return p.shelf.totals.Tracked
}

// Setting returns what the rows go by now.
func (p *Publisher) Setting() ledger.Setting { return p.setting() }

// Settled reports whether the version under key says what it should, and readers get it.
func (p *Publisher) Settled(key record.Key) bool {
	e, ok := p.peek(key)
	return ok && e.Stage >= ledger.Findable && e.task != ledger.Replace
}

// Change has a gateway change the row under key, which is then written down and published. date is for a new word.
func (p *Publisher) Change(key record.Key, change func(row *ledger.Row, date ledger.Date)) error {
	if _, known := p.peek(key); !known {
		if err := p.checkRoom(1, 1); err != nil {
			return err
		}
	}
	e := p.entryFor(key)
	change(&e.Row, p.date(e))
	if e.current != nil {
		p.write(e) // Changes that come during an attempt share the next one.
		p.reconsider(e)
	} else {
		p.changed(e)
	}
	return nil
}

type waiter struct{ tell func(error) }

// Await calls done once the row under key is saved as it is now, or with why an attempt at that has failed.
// Such a row goes before those that nobody waits for. The function that Await returns ends the wait.
func (p *Publisher) Await(key record.Key, done func(error)) (stop func()) {
	e, ok := p.find(key)
	if !ok {
		done(nil)
		return func() {}
	}
	w := &waiter{done}
	e.waiters, e.backoff, e.retry = append(e.waiters, w), 0, time.Time{}
	p.reconsider(e)
	return func() { e.waiters = slices.DeleteFunc(e.waiters, func(other *waiter) bool { return other == w }) }
}

func (e *entry) tellWaiters(err error) {
	waiters := e.waiters
	e.waiters = nil
	for _, w := range waiters {
		w.tell(err)
	}
}

// permits has the IPs at which the leases of each source may be published. One without any is suspended.
type permits map[string][]netip.Addr

func (ps permits) of(source string, ips record.IPs) ledger.Permit {
	allowed, decided := ps[source]
	switch {
	case source == ledger.Unplaced && ps.suspendAny():
		return ledger.Suspended // It may be that program's.
	case !decided:
		return ledger.Undecided
	case len(allowed) == 0:
		return ledger.Suspended
	case !ips.Among(allowed):
		return ledger.Undecided
	}
	return ledger.Permitted
}

func (ps permits) suspendAny() bool {
	for _, allowed := range ps {
		if len(allowed) == 0 {
			return true
		}
	}
	return false
}

// Permit lets the leases of a source be published for as long as the peer has no public IP but those given.
// With none they are suspended. Until it is first called after a start, they are undecided.
func (p *Publisher) Permit(source string, ips []netip.Addr) {
	had, known := p.permits[source]
	if known && slices.Equal(had, ips) {
		return
	}
	if p.permits == nil {
		p.permits = permits{}
	}
	p.permits[source] = slices.Clone(ips)
	p.noteExposure(p.setting())
	for _, e := range p.shelf.leased.Values() {
		e.backoff, e.retry, e.err = 0, time.Time{}, nil
		p.reconsider(e)
	}
	p.reviewWhere()
}
