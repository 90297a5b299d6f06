package peer

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// LookupTime is the deadline of a lookup.
const LookupTime = 10 * time.Second

// A Query asks for one page of a key's records.
type Query struct {
	Key record.Key
	// Limit is the length of the page. Zero, or too many, means wire.MaxLimit.
	Limit int
	// From is 0 for the first page, or a Result.Next. Pages after the first go
	// through all owners, so they repeat those of the first.
	From record.Tag
	// Early asks for each record as soon as it is verified, before the answer.
	Early bool
	// Explain asks for Result.Steps.
	Explain bool

	again bool // this is the second look
}

// Lookup starts a search for live records.
func (p *Peer) Lookup(now time.Time, q Query) Call {
	p.Wake(now)
	if q.Limit <= 0 || q.Limit > wire.MaxLimit {
		q.Limit = wire.MaxLimit
	}
	c := p.open(wire.ForLookup, LookupTime)
	if !c.over {
		p.read(c, q)
	}
	p.timers.run(now)
	return c.id
}

// A reading is a lookup in progress: a search, then any follow-ups that it
// takes to confirm the page, then a wait for the disk.
type reading struct {
	search
	query     Query
	tally     *lookup.Tally
	confirmed bool
}

func (p *Peer) read(c *call, q Query) {
	r := &reading{query: q, tally: lookup.NewTally(lookup.Query{Key: q.Key, Limit: q.Limit, From: q.From}, p.verify)}
	r.search = search{
		call:     c,
		question: func() wire.Request { return r.tally.Request(p.now, keyspace.K) },
		heard: func(from *lookup.Candidate, asked wire.Request, reply wire.Body) (lookup.Outcome, []wire.Contact) {
			return p.weigh(r, from, asked.(*wire.Get), reply)
		},
		settled: func() {
			r.timer.fire = func() { p.confirm(r) }
			p.confirm(r)
		},
	}
	c.expired = func() Result { return r.explain(Result{Err: p.whyTimedOut()}) }

	point, own := q.Key.Point(p.network, 0), r.tally.Request(p.now, 0)
	self := &lookup.Candidate{Step: lookup.Step{Contact: wire.Contact{ID: p.self}}}
	p.weigh(r, self, own, p.keeper.Answer(p.now, own, point, nil, wire.MaxDatagram))
	p.search(&r.search, point, paths)
}

func (p *Peer) weigh(r *reading, from *lookup.Candidate, asked *wire.Get, reply wire.Body) (lookup.Outcome, []wire.Contact) {
	answer, ok := reply.(*wire.Answer)
	if !ok {
		return lookup.Lied, nil
	}
	outcome, news := r.tally.Heard(from, asked, answer)
	if r.query.Early && len(news) > 0 {
		p.mark(news, func(err error) {
			if news = p.returnable(news); err == nil && len(news) > 0 && !r.call.over {
				p.out.Results = append(p.out.Results, Result{Call: r.call.id, Early: true, Records: news})
			}
		})
	}
	if outcome == lookup.Lied {
		return outcome, nil
	}
	return outcome, answer.Contacts
}

func (p *Peer) confirm(r *reading) {
	if r.confirmed || r.call.over {
		return
	}
	for {
		w, get := r.tally.FollowUp(p.now, lookup.Patience)
		if w == nil {
			break
		}
		p.ask(&r.call.errand, w.Contact, get, func(reply *wire.Packet) {
			if reply != nil && !r.confirmed {
				w.Outcome, _ = p.weigh(r, w.Candidate, get, reply.Body)
				p.confirm(r)
			}
		})
	}
	deadline := r.tally.Deadline(p.now)
	if p.timers.set(&r.timer, deadline); deadline.IsZero() {
		r.confirmed = true
		p.conclude(r)
	}
}

func (p *Peer) conclude(r *reading) {
	page, next := r.tally.Page(p.now)
	p.mark(r.tally.Newest(), func(err error) {
		if err == nil && !r.query.again && slices.ContainsFunc(page, p.marks.outdated) {
			p.lookAgain(r.call, r.query)
			return
		}
		result := Result{Err: err}
		switch page = p.returnable(page); {
		case err != nil:
		case len(page) > 0:
			result.Records, result.Next = page, next
		case slices.ContainsFunc(r.walk.Steps(), func(s lookup.Step) bool { return s.Outcome.Answered() }):
			result.Err = ErrNotFound
		default:
			result.Err = fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
		}
		p.end(r.call, r.explain(result))
	})
}

// lookAgain restarts a lookup whose answer another call has overtaken, by seeing
// or signing a newer version. Once is enough, as that may never have been saved.
// It waits for the disk and for all else that does, so that a version of our own
// is sent out first.
func (p *Peer) lookAgain(c *call, q Query) {
	q.again = true
	p.whenSynced(p.marks.written, func(error) {
		p.after(0, func() {
			if !c.over {
				p.read(c, q)
			}
		})
	})
}

// returnable drops the records that a caller must not see. It is the last step
// before any result, since time passes and other calls end while a write syncs.
func (p *Peer) returnable(records []record.Record) []record.Record {
	return slices.DeleteFunc(records, func(r record.Record) bool { return !r.Live(p.now) || p.marks.outdated(r) })
}

func (r *reading) explain(result Result) Result {
	if r.query.Explain && r.walk != nil {
		result.Steps = r.walk.Steps()
	}
	return result
}

func (p *Peer) whyTimedOut() error {
	if p.table.Len() == 0 {
		return fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
	}
	return ErrTimedOut
}
