// Package paging answers a caller's whole question: up to so many records, under one or several keys, from a cursor on.
// It reads as many pages as that takes, and it alone tells a caller "not found" or "no more".
//
// Each key has a walk (walk.go), which a reader drives through time (reader.go). What the walks have gathered is then
// merged into one answer and one cursor (merge.go).
package paging

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Margin is how long before its deadline a page is given up at most. That leaves time to write the marks of its
// unconfirmed records.
const Margin = 250 * time.Millisecond

// A Request asks for records.
type Request struct {
	// Keys are those of one thing, such as a hybrid torrent. An owner with the same addresses under several comes once.
	Keys []record.Key
	// Limit is the most records to return. Zero means one page.
	Limit int
	// Cursor is that of an earlier Answer for the same Keys, or empty.
	Cursor string
	// Within is the caller's own deadline, if it has one.
	Within time.Duration
	// Blocked, if set, reports the owners to leave out. Others take their places.
	Blocked func(identity.Key) bool
	// Order, if set, sorts a first page before it is cut to Limit.
	Order func([]record.Record, presence.Findings)
	// These are as in a query.Query.
	Early, Explain, Online, Watched, MaySpotCheck, Guest bool
	// Enough is as in a query.Query, for each page.
	Enough int
}

// An Answer is the outcome of a Request.
type Answer struct {
	// Err is query.ErrNotFound only for a Request without a Cursor. Later answers may be short or even empty.
	Err     error
	Records []record.Record
	// Cursor is empty if there are no more records. Next is where it has the first key's next page begin.
	Cursor string
	Next   query.Cursor
	// Unconfirmed is set only with a time-out.
	Unconfirmed []record.Record
	// Reason says why the Request has timed out, or why there may be more records that cannot be had for now.
	Reason query.Reason
	Report

	merger *merger
}

// A Report adds up what the pages of a Request have shown beside their records.
type Report struct {
	Dead     []record.Record
	Attacked bool
	Steps    []lookup.Step
	Presence presence.Findings
}

// Revise returns a as it stands after a wait. returnable updates or drops the records that have gone out of date.
// The cursor goes back for their owners, who may have renewed them.
func (a Answer) Revise(returnable func([]record.Record) []record.Record) Answer {
	if a.merger == nil {
		return a
	}
	revised := a.merger.answer(returnable)
	revised.Report = a.Report
	return revised
}

// Reserves returns the records that Revise could give in place of a's, and perhaps some of those too.
func (a Answer) Reserves() (records []record.Record) {
	if a.merger == nil {
		return nil
	}
	for _, h := range a.merger.hauls {
		records = append(records, h.unconfirmed...)
		if len(a.merger.hauls) > 1 {
			records = append(records, h.records...)
		}
	}
	return records
}

// A Source is what a Search reads from.
type Source struct {
	Env   *env.Env
	Marks Marks
	// Read begins to read one page. It calls done once unless it is stopped, perhaps before it returns.
	Read func(q query.Query, early func([]record.Record), done func(query.Answer, presence.Findings)) Reading
	// Held calls then with the page that the peer holds itself, once its marks are on disk. That may be at once.
	Held func(q query.Query, then func([]record.Record))
	// Busy is the error of a page that the peer has had no room for.
	Busy error
}

// Marks is what a Search needs of the high-water marks.
type Marks interface {
	Recall(records []record.Record, then func(error))
	Returnable(records []record.Record) []record.Record
}

// A Reading is a page on its way.
type Reading interface {
	// GiveUp has it end with what it has, and Stop ends it without an answer.
	GiveUp()
	Stop()
}

// A Search is a Request in progress.
type Search struct {
	Source
	request Request
	early   func([]record.Record)
	done    func(Answer)

	began   time.Time
	readers []*reader
	merger  merger
	report  Report
	// shown has the providers that early has been given, if there are several keys.
	shown []provider
	over  bool
}

// Start begins a search. It calls early with records before they are settled, if r asks for that, and done once unless
// it is stopped. That is within query.Deadline, or with r.Online within presence.Limit more.
func (src Source) Start(r Request, early func([]record.Record), done func(Answer)) (*Search, error) {
	from, err := parsePosition(r.Cursor, len(r.Keys))
	if err != nil {
		return nil, err
	}
	r.Limit = cmp.Or(r.Limit, wire.MaxLimit)
	s := &Search{Source: src, request: r, early: early, done: done, began: src.Env.Now()}
	s.merger = merger{limit: r.Limit, isFirst: r.Cursor == "", seen: from.seen, now: s.began}
	sharesSalt := len(r.Keys) > 1 && !r.Watched // The holders know a watch by its own salts.
	if sharesSalt {
		from.shareSalt(src.Env.Rand.Uint32())
	}
	for i, key := range r.Keys {
		w := newWalk(&from.cursors[i], r.Limit, src.Env.Now, src.Marks.Returnable, s.leavesOut)
		w.keepsSalt = sharesSalt
		s.readers = append(s.readers, &reader{Search: s, key: key, walk: w})
	}
	for _, each := range s.readers {
		each.readOn()
	}
	return s, nil
}

// Abort ends s at once. Its answer has the pages that have settled, or else fails with err.
func (s *Search) Abort(err error) {
	for _, r := range s.readers {
		r.breakOff(err)
	}
	s.answer()
}

// Stop ends s without an answer.
func (s *Search) Stop() {
	s.over = true
	for _, r := range s.readers {
		r.halt()
	}
}

// leavesOut reports whether r is blocked, or an earlier answer has had its provider under another key.
func (s *Search) leavesOut(r record.Record) bool {
	if s.request.Blocked != nil && s.request.Blocked(r.Owner()) {
		return true
	}
	return len(s.merger.seen) > 0 && slices.Contains(s.merger.seen, providerOf(r, s.began))
}

// show passes on early records.
func (s *Search) show(records []record.Record, at *cursor) {
	var news []record.Record
	for _, r := range records {
		if at.skips(r) || s.leavesOut(r) {
			continue
		}
		if len(s.readers) > 1 {
			p := providerOf(r, s.began)
			if slices.Contains(s.shown, p) {
				continue
			}
			s.shown = append(s.shown, p)
		}
		news = append(news, r)
	}
	if len(news) > 0 {
		s.early(news)
	}
}

// ended is called whenever a reader has.
func (s *Search) ended() {
	var held []record.Record
	for _, r := range s.readers {
		if !r.isOver {
			return
		}
		held = slices.Concat(held, r.haul.records, r.haul.unconfirmed)
	}
	// If the archive cannot be read, the records whose marks are there are left to the cursor.
	s.Marks.Recall(held, func(error) { s.answer() })
}

func (s *Search) answer() {
	if s.over {
		return
	}
	s.Stop()
	merger := s.merger // The answer must not keep all of s alive.
	for _, r := range s.readers {
		merger.hauls = append(merger.hauls, r.haul)
	}
	a := merger.answer(s.Marks.Returnable)
	a.Report = s.report
	s.done(a)
}

// add takes one more page.
func (r *Report) add(page query.Answer, found presence.Findings) {
	r.Dead, r.Attacked = append(r.Dead, page.Dead...), r.Attacked || page.Attacked
	first := len(r.Steps)
	for _, step := range page.Steps {
		if step.By >= 0 {
			step.By += first
		}
		r.Steps = append(r.Steps, step)
	}
	if r.Presence.States == nil {
		r.Presence = found
		return
	}
	maps.Copy(r.Presence.States, found.States)
	maps.Copy(r.Presence.Heartbeats, found.Heartbeats)
	r.Presence.FirstOnline = cmp.Or(r.Presence.FirstOnline, found.FirstOnline)
	r.Presence.Cost = r.Presence.Cost.Plus(found.Cost)
}
