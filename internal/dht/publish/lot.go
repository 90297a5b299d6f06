package publish

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/consign"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A library's backlog goes in lots of neighbouring keys, through delegates. That serves an ordinary home. A key whose
// home is crowded or mostly gone falls short, and later has an offer of its own, which can deal with anything.

const (
	// libraryKeys is how many make a library.
	libraryKeys = 64
	// aloneFor is how long after falling short a key goes alone. If its turn comes later, the cause may have passed, and
	// it is tried in a lot once more. So an outage does not leave a whole library to go one key at a time.
	aloneFor = time.Minute
	// renewedTogether is how many neighbours in a library fall due at the same time, at least.
	renewedTogether = 4 * wire.MaxLot
)

// A lot is the attempts for some neighbouring keys, which take one turn of the backlog together.
type lot struct {
	p *Publisher
	// job is charged with all that is sent for them.
	job *rpc.Job
	// ready are those whose versions are on disk. preparing counts the others, and unfinished both.
	ready                 []consign.Item
	preparing, unfinished int
	sent                  bool
	endTurn               func()
}

func (p *Publisher) isLibrary() bool { return p.Table != nil && p.shelf.len() >= libraryKeys }

// phaseOf returns how far round the key space a point is from the peer, for ledger.Row.Due.
func (p *Publisher) phaseOf(point keyspace.Point) float64 {
	if p.isLibrary() {
		point = point.Subtree(int(math.Log2(float64(p.shelf.len() / renewedTogether)))).First
	}
	return keyspace.Distance(point - p.env.Self.Position).Share()
}

// goesInLot reports whether e's turn is for a lot.
func (p *Publisher) goesInLot(e *entry) bool {
	if v := p.View(); !p.isLibrary() || v.Lists != view.Mature || v.Unvouched {
		return false
	}
	// An offer of its own is quicker, while few others wait.
	if len(e.waiters) > 0 && p.backlog.Len()+p.backlog.running < wire.MaxLot {
		return false
	}
	return p.fitsInLot(e)
}

func (p *Publisher) fitsInLot(e *entry) bool {
	return e.key.Kind != record.Address && p.env.Since(time.Unix(int64(e.fellShort), 0)) > aloneFor
}

// beginLot gives an entry its turn, together with some neighbours who are waiting too.
func (p *Publisher) beginLot(first *entry) {
	entries := p.takeNeighbours(first)
	p.backlog.Carries(p.env.Now(), p.Finder.Endpoint.Takes, len(entries))
	l := &lot{
		p: p, job: p.backlogJob(false), preparing: len(entries), unfinished: len(entries), endTurn: p.turnBegun(first),
	}
	for _, e := range entries {
		a := p.newAttempt(&rpc.Job{Purpose: wire.ForRenewal}, e)
		a.lot = l
		p.Journal.Patiently(func() { p.takeTurn(a, func() { l.finished(a) }) })
	}
}

// takeNeighbours takes the rest of first's lot out of the backlog, and returns the whole lot. The places go to the
// renewals that are next in turn, however many other rows lie between them, and then to those who may join.
// An overdue key's go to its like, since one key in a turn is too few where the cap cannot carry all the renewals.
func (p *Publisher) takeNeighbours(first *entry) []*entry {
	now, entries := p.env.Now(), []*entry{first}
	overdue := first.turn.isOverdue(now)
	near := keyspace.Ball{Centre: first.point, Radius: keyspace.Radius(membership.HomeSize, p.Table.Size())}.Hull()
	for len(entries) < wire.MaxLot && !overdue {
		e, waits := p.backlog.Soonest()
		if !waits {
			break
		}
		e = p.firstBehind(e)
		if !near.Has(e.point) || !p.fitsInLot(e) {
			break
		}
		entries = append(entries, p.dequeue(e))
	}

	taken, passed := len(entries), 0
	for r := range p.shelf.in(keyspace.Range{First: first.point, Last: near.Last}, now, nil) {
		if len(entries) == wire.MaxLot || passed == Stride {
			break
		}
		passed++
		if !r.queued() {
			continue
		}
		if isAlike := overdue && r.turn().isOverdue(now); !isAlike && !p.backlog.MayJoin(now, r.turn()) {
			continue
		}
		if e := r.entry(); p.fitsInLot(e) {
			entries = append(entries, e)
		}
	}
	for _, e := range entries[taken:] {
		p.dequeue(e)
	}
	return entries
}

// add takes an attempt whose version is on disk.
func (l *lot) add(a *attempt) {
	if a.job.Over {
		return
	}
	l.ready = append(l.ready, a)
	l.prepared()
}

func (l *lot) finished(a *attempt) {
	l.unfinished--
	if l.unfinished == 0 {
		l.job.Over = true
		l.p.backlog.Refund(l.p.env.Now(), l.p.Finder.Endpoint.Takes, l.job.Sent)
		l.endTurn()
	} else if !l.sent && !slices.Contains(l.ready, consign.Item(a)) {
		l.prepared()
	}
}

func (l *lot) prepared() {
	l.preparing--
	if l.preparing == 0 {
		l.sent = true
		l.p.sender.Send(l.job, l.ready)
	}
}

// Record, Point, IsNew, Consigned and FallShort make an attempt a consign.Item.
func (a *attempt) Record() record.Record { return a.record }

func (a *attempt) Point() keyspace.Point { return a.entry.point }

func (a *attempt) IsNew() bool { return a.kind() == first }

// Consigned takes the end of the attempt's consignment. An offer of its own can deal with more than a lot can.
func (a *attempt) Consigned(t *consign.Tally, w *quorum.Write) {
	err := w.Verdict()
	findable := errors.Is(err, ErrFewHolders) && !quorum.IsForSilence(err)
	switch {
	case a.job.Over:
	case a.refuted:
		a.fail(errLostCount)
	case errors.Is(err, quorum.ErrNoRoom):
		a.fail(err)
	case err != nil && !findable:
		a.noteDelivered(w)
		a.FallShort()
	case a.stale():
		a.fail(errStale)
	case err == nil:
		a.reach(ledger.Saved, a.p.missedIn(t, w), nil)
		a.saved(t.Signatures())
	default:
		a.reach(ledger.Findable, nil, nil)
		a.fail(err)
	}
}

// noteDelivered takes a renewal whose signers may not be the closest. It goes alone for its receipts, but readers get
// it meanwhile, so it must not come before records that would really expire.
func (a *attempt) noteDelivered(w *quorum.Write) {
	e := a.entry
	onlyRenews := a.continues && !e.Owed && a.record == e.Version
	if onlyRenews && w.Signers() >= record.Quorum {
		e.Lapses = a.record.Expires().UnixMilli()
	}
}

// missedIn returns the members who have not signed, if the signers are so few that they may all be Sybils.
func (p *Publisher) missedIn(t *consign.Tally, w *quorum.Write) (missed []wire.Contact) {
	if w.Signers() >= lookup.Quorum {
		return nil
	}
	for _, prefix := range t.Unsigned() {
		if member, listed := p.Table.At(prefix); listed {
			missed = append(missed, member)
		}
	}
	return missed
}

// FallShort ends an attempt in a lot, and leaves its key to go alone. Nothing has failed yet, so nobody is told.
func (a *attempt) FallShort() {
	if a.job.Over {
		return
	}
	e := a.entry
	e.again = max(e.again, a.again)
	if e.confirmation == unasked && !a.inquired && !a.repeat {
		a.p.refused = true // Its next lot asks the holders first.
	} else {
		e.fellShort = uint32(a.p.env.Now().Unix())
	}
	if e.current == a {
		e.current = nil
	}
	a.finish(Outcome{Err: ErrNotSaved})
}
