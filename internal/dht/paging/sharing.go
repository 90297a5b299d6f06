package paging

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// Callers who ask for the same page share one reading, if that has yet to send its first request. So each answer is as
// fresh as a reading of the caller's own would be. Only the page is shared: each caller's Search still applies the
// marks, the clock, its blocks and its limit.

// shareGap is how far apart identical readings begin while they overlap. It bounds what one peer's callers can ask of a
// key's holders, and is the most that a caller waits for that.
const shareGap = 50 * time.Millisecond

// A Sharer reads pages for the searches of one peer.
type Sharer struct {
	Env *env.Env
	// Admits reports whether there is room for a caller, who needs a reading of its own unless it joins one.
	Admits func(key record.Key, bulk, joins bool) bool
	// Read is like Source.Read, for a job that has been admitted. Refuse takes a query that has not been.
	Read   func(job *rpc.Job, q query.Query, early func([]record.Record), done Done) Reading
	Refuse func(q query.Query, done Done)

	// latest has the last of each kind of reading, until it ends.
	latest map[likeness]*sharedPage
}

// Done takes a page.
type Done = func(query.Answer, presence.Findings)

// A Caller is one that asks a Sharer for a page.
type Caller struct {
	// Bulk is as in an rpc.Job.
	Bulk bool
	// Deadline is when its search ends.
	Deadline time.Time
	Early    func([]record.Record)
	Done     Done
}

// A likeness is what two queries must have in common to share a reading.
type likeness struct {
	key   record.Key
	limit int
	from  query.Cursor
	// enough is as in a query.Query.
	enough int

	early, explain, online, maySpotCheck, guest, bulk bool
	// patience keeps apart the callers with long and short deadlines, who could not share in any case.
	patience time.Duration
}

type sharedPage struct {
	*Sharer
	like  likeness
	query query.Query
	job   rpc.Job
	// The first caller to give up does so for all, so their deadlines are all within slack of the first one's.
	deadline time.Time
	slack    time.Duration
	shares   []*share
	waiting  int
	// reading is nil until it is started, which timer may have to wait for.
	reading Reading
	started time.Time
	timer   timer.Timer
	over    bool
}

// A share is one caller's hold on a page.
type share struct {
	page    *sharedPage
	caller  Caller
	stopped bool
}

// Ask begins to read a page for c, which may be told of it before Ask returns. The job has the cost of the whole
// reading, and is nil if c was refused.
func (s *Sharer) Ask(q query.Query, c Caller) (Reading, *rpc.Job) {
	now := s.Env.Now()
	like, left := likenessOf(q, c.Bulk), c.Deadline.Sub(now)
	like.patience = left.Round(time.Second)
	var last *sharedPage
	if mayShare(q) {
		last = s.latest[like]
	}
	joins := last != nil && !last.job.Begun && c.Deadline.Sub(last.deadline).Abs() <= last.slack
	if !s.Admits(q.Key, c.Bulk, joins) {
		s.Refuse(q, c.Done)
		return nil, nil
	}
	if joins {
		return last.add(c), &last.job
	}
	page := &sharedPage{Sharer: s, like: like, query: q, deadline: c.Deadline, slack: min(Margin, left/8), started: now}
	page.job = rpc.Job{Purpose: wire.ForLookup, Bulk: c.Bulk}
	first := page.add(c)
	if mayShare(q) {
		if s.latest == nil {
			s.latest = map[likeness]*sharedPage{}
		}
		s.latest[like] = page
	}
	if last != nil && now.Sub(last.started) < shareGap {
		page.timer.Fire = page.startLate
		s.Env.Reset(&page.timer, min(shareGap-now.Sub(last.started), page.slack))
	} else {
		page.start()
	}
	return first, &page.job
}

// mayShare is false for a watch, whose reading leaves its tokens with the holders, and for a question about particular
// owners.
func mayShare(q query.Query) bool { return !q.Watched && !q.Noticed && len(q.About) == 0 }

func likenessOf(q query.Query, bulk bool) likeness {
	if q.From.After == 0 {
		q.From.Salt = 0 // The reading draws the salt of a first page.
	}
	return likeness{
		key: q.Key, limit: q.Limit, from: q.From,
		early: q.Early, online: q.Online, maySpotCheck: q.MaySpotCheck, guest: q.Guest, bulk: bulk,
		enough: q.Enough, explain: q.Explain,
	}
}

func (p *sharedPage) add(c Caller) *share {
	s := &share{page: p, caller: c}
	p.shares, p.waiting = append(p.shares, s), p.waiting+1
	return s
}

func (p *sharedPage) start() {
	p.Env.Stop(&p.timer)
	p.started = p.Env.Now()
	if reading := p.Read(&p.job, p.query, p.show, p.finish); !p.over {
		p.reading = reading
	}
}

// startLate is start for a reading that has been held back. Its own deadline would then be later than its callers'.
func (p *sharedPage) startLate() {
	asked := p.started
	p.start()
	if !p.over && !p.query.Online {
		p.timer.Fire = p.reading.GiveUp
		p.Env.Reset(&p.timer, query.Deadline-Margin-p.Env.Since(asked))
	}
}

func (p *sharedPage) show(records []record.Record) {
	for _, s := range p.shares {
		if !s.stopped {
			s.caller.Early(records)
		}
	}
}

func (p *sharedPage) finish(a query.Answer, found presence.Findings) {
	shares := p.shares
	p.end()
	for i, s := range shares {
		own, ownFound := a, found
		// A search changes these in place.
		if i < len(shares)-1 {
			own.Records, own.Unconfirmed = slices.Clone(a.Records), slices.Clone(a.Unconfirmed)
			ownFound.States, ownFound.Heartbeats = maps.Clone(found.States), maps.Clone(found.Heartbeats)
		}
		if !s.stopped {
			s.stopped = true
			s.caller.Done(own, ownFound)
		}
	}
}

// end also lets go of the callers and the reading, since requests that are still out refer to the job.
func (p *sharedPage) end() {
	p.over, p.shares, p.reading, p.timer.Fire = true, nil, nil, nil
	p.Env.Stop(&p.timer)
	if p.latest[p.like] == p {
		delete(p.latest, p.like)
	}
	if len(p.latest) == 0 {
		p.latest = nil // A map never shrinks.
	}
}

// GiveUp implements Reading.
func (s *share) GiveUp() {
	p := s.page
	if p.latest[p.like] == p {
		delete(p.latest, p.like) // Nobody may join a reading that is ending.
	}
	if !p.over && p.reading == nil {
		p.start()
	}
	if !p.over {
		p.reading.GiveUp()
	}
}

// Stop implements Reading. The reading goes on while anyone else waits for it.
func (s *share) Stop() {
	p := s.page
	if s.stopped {
		return
	}
	s.stopped = true
	p.waiting--
	if p.waiting > 0 || p.over {
		return
	}
	if p.reading != nil {
		p.reading.Stop()
	}
	p.end()
}
