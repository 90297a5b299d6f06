package paging

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// pageGap is the time between two tries for a page.
const pageGap = 250 * time.Millisecond

// A reader reads the pages of one key for its walk, until that is over or time runs out.
type reader struct {
	*Search
	key  record.Key
	walk *walk
	haul haul

	// pages counts those that have been asked for, and reading is the one on its way, if any.
	pages   int
	reading Reading
	// alarm ends the pause between two tries, or the page on its way.
	alarm  timer.Timer
	isOver bool
}

// timeLeft returns how long the next page may take, if that is bounded here. The first has a deadline of its own.
func (r *reader) timeLeft() (left time.Duration, bounded bool) {
	within := r.request.Within
	if r.pages > 0 {
		within = min(cmp.Or(within, query.Deadline), query.Deadline)
	}
	return within - r.Env.Since(r.began), within != 0
}

func (r *reader) margin() time.Duration {
	return min(Margin, cmp.Or(r.request.Within, query.Deadline)/8)
}

func (r *reader) readOn() {
	if r.walk.over() {
		r.end(r.walk.records)
		return
	}
	left, bounded := r.timeLeft()
	if bounded && left <= r.margin() {
		r.breakOff(query.ErrTimedOut)
		return
	}
	if bounded {
		r.wakeAfter(left-r.margin(), r.giveUp)
	}
	q := r.walk.query(r.key, r.request)
	q.Blocked, q.Guest = r.request.Blocked, r.request.Guest
	r.pages++
	came := false
	early := func(records []record.Record) { r.show(records, r.walk.at) }
	reading := r.Read(q, early, func(page query.Answer, found presence.Findings) {
		came, r.reading = true, nil
		r.report.add(page, found)
		if errors.Is(page.Err, query.ErrTimedOut) && len(page.Unconfirmed) == 0 {
			r.fallBack(q, page)
		} else {
			r.recall(page, found)
		}
	})
	if !came {
		r.reading = reading
	}
}

func (r *reader) wakeAfter(d time.Duration, then func()) {
	r.alarm.Fire = then
	r.Env.Reset(&r.alarm, d)
}

// giveUp asks the page on its way for what it has, and does not wait for that beyond the deadline.
func (r *reader) giveUp() {
	r.wakeAfter(r.margin(), func() { r.breakOff(query.ErrTimedOut) })
	if r.reading != nil {
		r.reading.GiveUp()
	}
}

// fallBack fills a page that has timed out empty with what the peer holds itself. A member that has reached nobody
// since its start is in no replica set yet, and its disk may have the only copies that are to be had.
func (r *reader) fallBack(q query.Query, page query.Answer) {
	if !r.alarm.Running() || r.Env.Left(&r.alarm) > r.margin() {
		r.wakeAfter(r.margin(), func() { r.breakOff(page.Err) })
	}
	r.haul.reason = page.Reason
	r.Held(q, func(held []record.Record) {
		if !r.isOver {
			page.Unconfirmed = held
			r.fail(page)
		}
	})
}

// recall fetches the marks that it takes to judge a page and the records before it.
func (r *reader) recall(page query.Answer, found presence.Findings) {
	if r.request.Order != nil && r.walk.at.from.After == 0 {
		r.request.Order(page.Records, found)
	}
	r.Marks.Recall(slices.Concat(r.walk.records, page.Records), func(err error) {
		if !r.isOver {
			page.Err = cmp.Or(err, page.Err)
			r.take(page)
		}
	})
}

func (r *reader) take(page query.Answer) {
	if page.Err != nil && !errors.Is(page.Err, query.ErrNotFound) {
		r.fail(page)
		return
	}
	from := r.walk.at.from
	r.walk.take(page)
	r.haul.reason, r.haul.unconfirmed = page.Reason, nil
	stuck := page.Unsure && r.walk.at.from == from && len(r.walk.records) == 0
	if stuck {
		r.breakOff(query.ErrUnsure)
	} else {
		r.readOn()
	}
}

// fail takes a page that has not settled. Once there is a part of the answer, only the deadline may cut it short, since
// most callers never follow a cursor. But a page that is unsure has been read again for as long as that was worth it.
func (r *reader) fail(page query.Answer) {
	r.haul.reason = page.Reason
	if errors.Is(page.Err, r.Busy) {
		r.haul.reason = lookup.Overloaded
	}
	if len(page.Unconfirmed) > 0 {
		r.haul.unconfirmed = slices.DeleteFunc(r.walk.unblocked(page.Unconfirmed), r.walk.at.skips)
	}
	mayPass := errors.Is(page.Err, r.Busy) || errors.Is(page.Err, query.ErrTimedOut)
	left, _ := r.timeLeft()
	if r.pages == 1 || !mayPass || errors.Is(page.Err, query.ErrUnsure) {
		r.breakOff(page.Err)
	} else if left > pageGap+r.margin() {
		r.wakeAfter(pageGap, r.readOn)
	} else {
		r.breakOff(page.Err)
	}
}

// breakOff ends the walk before it is over.
func (r *reader) breakOff(err error) {
	if r.isOver {
		return
	}
	r.haul.err = err
	if errors.Is(err, query.ErrTimedOut) {
		r.haul.reason = cmp.Or(r.haul.reason, lookup.HoldersSilent)
	}
	r.end(r.walk.breakOff())
}

func (r *reader) end(records []record.Record) {
	r.halt()
	r.haul.start, r.haul.end, r.haul.records = r.walk.start, *r.walk.at, records
	r.haul.firstPage = r.walk.firstPage
	r.ended()
}

func (r *reader) halt() {
	r.isOver = true
	r.Env.Stop(&r.alarm)
	if r.reading != nil {
		r.reading.Stop()
		r.reading = nil
	}
}
