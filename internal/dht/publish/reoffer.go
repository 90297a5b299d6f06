package publish

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// When many members fall silent at once, a version may have lost all its honest holders before repair could copy it.
// Nearly always it has not, and all owners notice together. So an owner first counts the holders who still have it,
// which takes a few dozen packets where an offer among so many silent members takes hundreds.

// recountWindow is how many blocks one recount asks about at once.
const recountWindow = 8

// Reoffer has the versions that were signed since a given time offered again if too few holders have them.
//
// That is so unless more have them than Sybils usually are. On a partition's small side hardly any home has so many.
// So a new key, which no older version can take the place of, is only spread if it has a few holders. One in another
// zone is left out, since its holders take a lookup to find. ReofferRest is for both.
func (p *Publisher) Reoffer(since time.Time) {
	(&recount{p: p, since: since, rest: keyspace.All, why: rescue}).next()
}

// ReofferRest is for the new keys in a range, once an outage has lasted. They are offered again after all other work,
// unless more holders have them than Sybils usually are.
func (p *Publisher) ReofferRest(since time.Time, r keyspace.Range) {
	(&recount{p: p, since: since, rest: r, why: precaution}).next()
}

// Reinforce offers all versions that were signed since a given time again, after all other work.
func (p *Publisher) Reinforce(since time.Time) {
	p.offerAgain(keyspace.All, func(e *entry) repetition {
		if e.reachedSince(since) {
			return precaution
		}
		return noRepeat
	})
}

func (e *entry) reachedSince(since time.Time) bool {
	return e.Stage >= ledger.Findable && e.Version.Issued().After(since)
}

func (p *Publisher) offerAgain(r keyspace.Range, reason func(*entry) repetition) {
	p.visit(r, nil, func(e *entry) {
		if why := reason(e); why > e.again {
			e.again = why
			p.reconsider(e)
		}
	})
}

// A recount goes through the blocks of a range, and counts the holders of the recent versions in each.
type recount struct {
	p     *Publisher
	since time.Time
	why   repetition
	// rest is what it has yet to go through, unless it has ended. asking counts the blocks that are under way.
	rest   keyspace.Range
	ended  bool
	asking int
}

func (c *recount) concerns(e *entry) bool {
	if !e.reachedSince(c.since) {
		return false
	}
	update := e.isContested(c.p.env.Now())
	if c.why == rescue {
		return update || c.p.Lists(e.point)
	}
	return !update
}

// next begins as many blocks as the window has room for. It pauses after a stride of rows that need nothing.
func (c *recount) next() {
	for !c.ended && c.asking < recountWindow {
		point, found := c.seek()
		if found {
			c.beginBlock(point)
		} else if !c.ended {
			c.p.env.After(time.Millisecond, c.next)
			return
		}
	}
}

// seek looks through a stride of the rest for a row that it concerns.
func (c *recount) seek() (_ keyspace.Point, found bool) {
	looked := 0
	for row := range c.p.shelf.in(c.rest, c.p.env.Now(), nil) {
		if c.concerns(row.entry()) {
			return row.point, true
		}
		looked++
		if looked == Stride {
			c.rest.First = row.point
			return 0, false
		}
	}
	c.ended = true
	return 0, false
}

// beginBlock counts the holders of the rows from a point to the end of its block.
func (c *recount) beginBlock(point keyspace.Point) {
	p, block, sent := c.p, c.p.auditor.blockOf(point), 0
	r := keyspace.Range{First: point, Last: min(block.Last, c.rest.Last)}
	c.rest.First, c.ended, c.asking = r.Last+1, r.Last == c.rest.Last, c.asking+1
	job := &rpc.Job{Purpose: wire.ForRenewal, Sending: func(bytes int) { sent += bytes }}
	count := func(members []wire.Contact) {
		h := &headcount{recount: c, job: job, question: p.auditor.question(r, isHeld, evenly(wire.MaxAuditParts))}
		h.unasked, h.agree = p.auditor.holdersOf(block, members), make([]int, len(h.question.Parts))
		home := max(len(members), min(int(p.Finder.Directory.Size()), membership.HomeSize))
		h.wanted = max(int(math.Ceil(threat.Plenty*float64(home))), witnesses)
		h.done = func() {
			job.Over = true
			p.env.After(mendShare*recountWindow*p.Finder.Endpoint.Takes(sent), func() {
				c.asking--
				c.next()
			})
		}
		h.ask(h.wanted)
	}
	// The silence may come from the peer's own full link, so it waits behind its user's calls as an offer would.
	p.Finder.Endpoint.Admit(job, func() { p.withMembers(job, point, count) })
}

// withMembers calls use with those of a point's home, by the peer's own list or else by others'.
func (p *Publisher) withMembers(job *rpc.Job, point keyspace.Point, use func([]wire.Contact)) {
	if p.Lists(point) {
		use(p.auditor.listedAround(point))
		return
	}
	var l *lookup.Lookup
	l = p.Finder.Start(job, lookup.Plan{Point: point, Done: func(bool) { use(l.Named()) }})
}

// A headcount asks the holders of one block until enough have agreed. It asks two more for each that does not.
type headcount struct {
	*recount
	job      *rpc.Job
	question *wire.Audit
	unasked  []holder
	// wanted is how many must agree for the rest not to be asked.
	wanted, waiting int
	// agree counts those who do, for each part of the question.
	agree []int
	done  func()
}

func (h *headcount) ask(n int) {
	if len(h.agree) == 0 || slices.Min(h.agree) >= h.wanted {
		n = 0
	}
	ep, asked := h.p.Finder.Endpoint, h.unasked[:min(n, len(h.unasked))]
	h.unasked, h.waiting = h.unasked[len(asked):], h.waiting+len(asked)
	if h.waiting == 0 {
		h.conclude()
	}
	for _, holder := range asked {
		ep.Call(h.job, holder.Contact, h.question, 2*ep.Gauge.FullPatience(), h.heard)
	}
}

func (h *headcount) heard(reply *wire.Packet) {
	h.waiting--
	audited, ok := rpc.BodyOf[*wire.Audited](reply)
	for i := range h.agree {
		if ok && audited.Differs>>i&1 == 0 {
			h.agree[i]++
		}
	}
	if ok && audited.Differs == 0 {
		h.ask(0)
	} else {
		h.ask(2)
	}
}

func (h *headcount) conclude() {
	for i, part := range h.question.Parts {
		if h.agree[i] < h.wanted {
			h.p.offerAgain(part.Range, func(e *entry) repetition { return h.remedy(e, h.agree[i]) })
		}
	}
	h.done()
}

// remedy returns what to do about a version that only so many holders have.
func (c *recount) remedy(e *entry, holders int) repetition {
	switch {
	case !c.concerns(e):
		return noRepeat
	case c.why == rescue && holders >= witnesses && !e.isContested(c.p.env.Now()):
		return spread
	}
	return c.why
}

// spread sends the version once to the members beyond its home, who are the next that readers turn to.
func (a *attempt) spread() {
	f, beyond := a.p.Finder, &wire.Find{Point: a.entry.point, Ring: 1}
	members := f.Directory.List(beyond, f.Endpoint.Families, membership.HomeSize).Contacts
	a.p.Finder.Endpoint.CallAll(a.job, members, &wire.Store{Record: a.record}, func(map[wire.Contact]*wire.Packet) {
		a.finish(Outcome{})
	})
}
