package publish

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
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
	ready                 []*attempt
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
	if !p.isLibrary() || p.Young() || !p.Introduced() {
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

// beginLot gives e its turn, together with the neighbours who are waiting too.
func (p *Publisher) beginLot(first *entry) {
	entries, passed := []*entry{first}, 0
	near := keyspace.Ball{Centre: first.point, Radius: keyspace.Radius(membership.HomeSize, p.Table.Size())}.Hull()
	for r := range p.shelf.in(keyspace.Range{First: first.point, Last: near.Last}, p.env.Now(), nil) {
		if len(entries) == wire.MaxLot || passed == Stride {
			break
		}
		passed++
		if !r.queued() {
			continue
		}
		if e := r.entry(); p.fitsInLot(e) {
			entries = append(entries, e)
		}
	}
	l := &lot{p: p, job: p.backlogJob(), preparing: len(entries), unfinished: len(entries), endTurn: p.turnBegun(first)}
	for _, e := range entries {
		p.wake(e)
		p.backlog.Remove(e)
	}
	for _, e := range entries {
		a := p.newAttempt(&rpc.Job{Purpose: wire.ForRenewal}, e)
		a.lot = l
		p.Journal.Patiently(func() { p.takeTurn(a, func() { l.finished(a) }) })
	}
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
	} else if !l.sent && !slices.Contains(l.ready, a) {
		l.prepared()
	}
}

func (l *lot) prepared() {
	l.preparing--
	if l.preparing == 0 {
		l.sent = true
		l.p.withDistrict(l.job, l.ready[0].entry.point, l.send)
	}
}

// send puts the records into consignments. One is enough unless they are long.
func (l *lot) send(d *district) {
	c := l.p.newConsignment(l.job, d)
	for _, a := range l.ready {
		var home []wire.Prefix
		if d.question.District().Has(a.entry.point) {
			home = d.home(a.entry.point, l.p.Table.Size())
		}
		if len(home) == 0 {
			a.fallShort()
			continue
		}
		for !c.add(a, home) {
			c.start()
			c = l.p.newConsignment(l.job, d)
		}
	}
	c.start()
}

// consigned takes the end of the attempt's consignment. tried says that enough delegates have tried the whole home.
func (a *attempt) consigned(t *tally, tried bool) {
	p := a.p
	saved := tried && t.quorate() && !p.Finder.MayAllBeSybilsByPolls(t.signed())
	onlyOurs := len(t.home) == 1 && t.home[0] == wire.PrefixOf(p.env.Self.Position)
	findable := t.exhausted() && !onlyOurs
	switch {
	case a.job.Over:
	case a.refuted:
		a.fail(errLostCount)
	case !saved && t.full() > min(len(t.home), keyspace.K)-record.Quorum && 2*t.full() > len(t.home):
		a.fail(tooManyFull(t.full()))
	case !saved && !findable:
		a.fallShort()
	case a.stale():
		a.fail(errStale)
	case saved:
		a.reach(ledger.Saved, p.missedIn(t), nil)
		a.saved(t.closest())
	default:
		a.reach(ledger.Findable, nil, nil)
		a.fail(shortOfHolders(a.record, tooFewAnswer(len(t.home))))
	}
}

// missedIn returns the members who have not signed, if the signers are so few that they may all be Sybils.
func (p *Publisher) missedIn(t *tally) (missed []wire.Contact) {
	if t.signed() >= lookup.Quorum {
		return nil
	}
	for i, prefix := range t.home {
		if member, listed := p.Table.At(prefix); listed && !t.verdicts[i].Held() {
			missed = append(missed, member)
		}
	}
	return missed
}

// fallShort ends an attempt in a lot, and leaves its key to go alone. Nothing has failed yet, so nobody is told.
func (a *attempt) fallShort() {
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
