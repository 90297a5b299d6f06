package publish

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// When many members fall silent at once, a version may have lost all its honest holders before repair could copy it.
// Nearly always it has not, and all owners notice together. So an owner first counts the holders who still have it,
// which takes a few packets where an offer among so many silent members takes hundreds.

// recountWindow is how many blocks one recount asks about at once.
const recountWindow = 8

// Reoffer has the versions that were signed since a given time offered again if too few holders have them.
//
// An older version could take the place of an update, so that needs more holders than Sybils could be. A new key needs
// only a few, and one in another zone is left out, since its holders take a lookup to find. ReofferRest is for those.
func (p *Publisher) Reoffer(since time.Time) {
	(&recount{p: p, since: since, rest: keyspace.All, why: rescue}).next()
}

// ReofferRest is for the new keys in a range, once an outage has lasted. They are offered again after all other work,
// unless more holders have them than Sybils could be.
func (p *Publisher) ReofferRest(since time.Time, r keyspace.Range) {
	(&recount{p: p, since: since, rest: r, why: precaution}).next()
}

// Reinforce offers all versions that were signed since a given time again, after all other work.
func (p *Publisher) Reinforce(since time.Time) {
	p.offerAgain(keyspace.All, precaution, func(e *entry) bool { return e.reachedSince(since) })
}

func (e *entry) reachedSince(since time.Time) bool {
	return e.Stage >= ledger.Findable && e.Version.Issued().After(since)
}

func (p *Publisher) offerAgain(r keyspace.Range, why repetition, wanted func(*entry) bool) {
	p.visit(r, nil, func(e *entry) {
		if wanted(e) {
			e.again = max(e.again, why)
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

// A backing is how many holders must have a version for it to be left alone.
type backing uint8

const (
	noHolders backing = iota
	fewHolders
	plentyOfHolders
)

// among returns that number for a home of some size.
func (b backing) among(home int) int {
	switch b {
	case noHolders:
		return 0
	case fewHolders:
		return witnesses
	default:
		return max(int(math.Ceil(rpc.Plenty*float64(home))), witnesses)
	}
}

func (c *recount) needs(e *entry) backing {
	if !e.reachedSince(c.since) {
		return noHolders
	}
	switch update, first := e.isContested(c.p.env.Now()), c.why == rescue; {
	case first && update, !first && !update:
		return plentyOfHolders
	case first && c.p.Lists(e.point):
		return fewHolders
	}
	return noHolders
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

// seek looks through a stride of the rest for a row that needs holders.
func (c *recount) seek() (_ keyspace.Point, found bool) {
	looked := 0
	for row := range c.p.shelf.in(c.rest, c.p.env.Now(), nil) {
		if c.needs(row.entry()) != noHolders {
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
	p.withMembers(job, point, func(members []wire.Contact) {
		h := &headcount{recount: c, job: job, question: p.auditor.question(r, wire.MaxAuditParts)}
		h.unasked, h.agree = p.auditor.holdersOf(block, members), make([]int, len(h.question.Parts))
		h.home = max(len(h.unasked), len(members))
		h.wanted = c.mostNeeded(r).among(h.home)
		h.done = func() {
			p.env.After(mendShare*recountWindow*p.Finder.Endpoint.Takes(sent), func() {
				c.asking--
				c.next()
			})
		}
		h.ask(h.wanted)
	})
}

func (c *recount) mostNeeded(r keyspace.Range) backing {
	for range c.p.shelf.in(r, c.p.env.Now(), func(t traits) bool { return t.contested || c.why != rescue }) {
		return plentyOfHolders
	}
	return fewHolders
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
	// home is how many holders there are, and wanted how many must agree for the rest not to be asked.
	home, wanted, waiting int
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
			h.p.offerAgain(part.Range, h.why, func(e *entry) bool { return h.agree[i] < h.needs(e).among(h.home) })
		}
	}
	h.done()
}
