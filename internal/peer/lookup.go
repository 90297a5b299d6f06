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

// A reading is a lookup in progress: a walk, then any follow-ups that it takes
// to confirm the page, then a wait for the disk.
type reading struct {
	search
	query Query
	point keyspace.Point
	tally *lookup.Tally
	// fetching counts the fetches that are out, which are awaited until fetchEnd.
	fetching  int
	fetchEnd  time.Time
	confirmed bool
}

// retryPause is the wait before a call whose walk got stuck starts another.
const retryPause = 500 * time.Millisecond

func (p *Peer) read(c *call, q Query) {
	r := &reading{query: q, point: q.Key.Point(p.network, 0)}
	r.tally = lookup.NewTally(lookup.Query{Key: q.Key, Limit: q.Limit, From: q.From}, p.verify)
	r.search = search{
		call:     c,
		question: func() wire.Request { return r.tally.Request(p.now, r.want()) },
		heard: func(from *lookup.Candidate, asked wire.Request, reply wire.Body) verdict {
			return p.weigh(r, from, asked.(*wire.Get), reply)
		},
		ended: func() {
			if r.walk.State() == lookup.Stuck {
				p.after(p.jitter(retryPause), func() { p.seek(&r.search, r.point) })
				return
			}
			r.timer.fire = func() { p.confirm(r) }
			p.fetch(r)
			p.confirm(r)
		},
	}
	c.expired = func() Result { return r.explain(Result{Err: p.whyTimedOut()}) }

	// Our own copy is one more to choose from, and no evidence of anything.
	if own := r.tally.Request(p.now, 0); p.Holds(q.Key) {
		self := &lookup.Candidate{Step: lookup.Step{Contact: wire.Contact{ID: p.self}}}
		p.weigh(r, self, own, p.keeper.Answer(p.now, own, r.point, nil, wire.MaxDatagram))
	}
	p.seek(&r.search, r.point)
}

func (p *Peer) weigh(r *reading, from *lookup.Candidate, asked *wire.Get, reply wire.Body) verdict {
	answer, ok := reply.(*wire.Answer)
	if !ok {
		return verdict{outcome: lookup.Lied}
	}
	outcome, news := r.tally.Heard(from, asked, answer)
	p.showEarly(r, news)
	return verdict{outcome, answer.Home, answer.Leads[:min(len(answer.Leads), asked.Want)]}
}

func (p *Peer) showEarly(r *reading, news []record.Record) {
	if !r.query.Early || len(news) == 0 {
		return
	}
	p.mark(news, func(err error) {
		if news = p.returnable(news); err == nil && len(news) > 0 && !r.call.over {
			p.out.Results = append(p.out.Results, Result{Call: r.call.id, Early: true, Records: news})
		}
	})
}

// fetch has others ask the peers of the home that we could not reach, when so few
// hold the key that the last honest copy may be on one of them.
func (p *Peer) fetch(r *reading) {
	if !r.walk.Thorough() || r.holders() >= r.walk.Quorum() {
		return
	}
	r.fetchEnd = p.now.Add(lookup.LongWait(p.link.patience()))
	for _, c := range r.walk.Asked() {
		if c.Outcome != lookup.Waiting && c.Outcome != lookup.Silent || r.point.To(c.Contact.Position) >= p.survey.radius {
			continue
		}
		for _, via := range slices.Compact(c.Namers[:]) {
			if via.Outcome.Answered() && r.fetching < maxFetches {
				r.fetching++
				p.ask(&r.call.errand, via.Contact, &wire.Fetch{From: c.Contact.ID, Get: *r.tally.Request(p.now, 0)}, func(reply *wire.Packet) {
					if answer, ok := bodyOf[*wire.Answer](reply); ok && !r.confirmed {
						p.showEarly(r, r.tally.Fetched(answer.Records))
					}
					r.fetching--
					p.confirm(r)
				})
			}
		}
	}
}

func (r *reading) holders() (n int) {
	for _, c := range r.walk.Asked() {
		if c.Witness() && c.Outcome > lookup.Routed {
			n++
		}
	}
	return n
}

func (p *Peer) confirm(r *reading) {
	if r.confirmed || r.call.over {
		return
	}
	for patience := p.link.patience(); ; {
		w, get := r.tally.FollowUp(p.now, patience)
		if w == nil {
			break
		}
		p.ask(&r.call.errand, w.Contact, get, func(reply *wire.Packet) {
			if answer, ok := bodyOf[*wire.Answer](reply); ok && !r.confirmed {
				w.Outcome = p.weigh(r, w.Candidate, get, answer).outcome
				p.confirm(r)
			}
		})
	}
	deadline := r.tally.Deadline(p.now)
	if deadline.IsZero() && r.fetching > 0 && p.now.Before(r.fetchEnd) {
		deadline = r.fetchEnd
	}
	if p.timers.set(&r.timer, deadline); deadline.IsZero() {
		r.confirmed = true
		p.mend(r)
		p.conclude(r)
	}
}

// maxMends bounds the records that one lookup hands to holders who are behind.
const maxMends = keyspace.K

// mend sends the newest versions to the holders that showed older ones. Those
// that showed none are mostly liars, so they get them only if few have any.
func (p *Peer) mend(r *reading) {
	mends, scarce := 0, r.holders() < r.walk.Quorum()
	for _, newest := range r.tally.Newest() {
		// A version that is still being published needs no help.
		if p.now.Sub(newest.Issued()) < replyWait || newest.Keep().Before(p.now) {
			continue
		}
		for _, c := range r.walk.Asked() {
			seq, said := r.tally.Said(c, newest.Version().Owner)
			if behind := said && seq < newest.Seq(); behind && mends < maxMends && (seq > 0 && c.Witness() || scarce && p.isNear(c, r.point)) {
				mends++
				p.ask(&r.call.errand, c.Contact, &wire.Store{Record: newest}, ignore)
			}
		}
	}
}

func (p *Peer) isNear(c *lookup.Candidate, point keyspace.Point) bool {
	return c.Witness() || point.To(c.Contact.Position)/2 < p.survey.radius
}

func (p *Peer) conclude(r *reading) {
	if r.call.purpose != wire.ForLookup {
		p.end(r.call, Result{})
		return
	}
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
		default:
			result.Err = ErrNotFound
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
		for _, c := range r.walk.Asked() {
			step := c.Step
			if step.Outcome == lookup.Held {
				step.Outcome = max(r.tally.Judge(c), lookup.Stale)
			}
			result.Steps = append(result.Steps, step)
		}
	}
	return result
}

func (p *Peer) whyTimedOut() error {
	if !p.joining.joined || p.now.Sub(p.link.heard) > LookupTime/2 {
		return fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
	}
	return ErrTimedOut
}
