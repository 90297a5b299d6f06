package paging

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A walk gathers the pages of one call.
//
// A record that expires during the call cannot be returned, and does not say that its owner has gone, since that may have renewed it.
// The same goes for one that another call has seen a newer version of.
// So the owner is asked for again, or else left to the cursor. That is done once, or one whose records are always about to expire could hold the walk up.
type walk struct {
	at    *cursor
	start cursor
	limit int
	began time.Time
	now   func() time.Time
	// returnable updates or drops the records that have gone out of date.
	returnable func([]record.Record) []record.Record
	// blocked owners give their places to those on later pages, or a few could fill the only page that most callers read.
	blocked func(record.Record) bool
	// keepsSalt has the later pages go by the cursor's salt, and not by the first page's.
	keepsSalt bool

	records []record.Record
	// firstPage has the owners of those that came on the first page.
	firstPage []record.Tag
	// lapsed are those whose owners are to be asked for again, in order of rank. retried are the owners who have been.
	lapsed  []record.Record
	retried map[record.Tag]bool
	// unsure says that reading on at once would bring no more.
	unsure bool
}

func newWalk(
	at *cursor, limit int, now func() time.Time,
	returnable func([]record.Record) []record.Record, blocked func(record.Record) bool,
) *walk {
	start := cursor{from: at.from, skip: slices.Clone(at.skip)}
	return &walk{
		at: at, start: start, limit: limit, began: now(), now: now,
		returnable: returnable, blocked: blocked, retried: map[record.Tag]bool{},
	}
}

func (w *walk) over() bool {
	return len(w.lapsed) == 0 && (w.at.done || w.unsure || len(w.records) >= w.limit)
}

// query asks for the page that take expects next.
func (w *walk) query(key record.Key, q Request) query.Query {
	if len(w.lapsed) == 0 && w.at.from == w.start.from && !q.Watched { // A key's watches share whole pages.
		return w.at.query(key, w.limit, q)
	}
	if len(w.lapsed) == 0 {
		// Owners who are gone keep their places on later pages, so short ones could follow each other for long.
		return w.at.query(key, wire.MaxLimit, q)
	}
	from := query.Cursor{Salt: w.at.from.Salt, After: max(w.rank(w.lapsed[0])-1, 1)}
	return query.Query{Key: key, Limit: wire.MaxLimit, From: from, Explain: q.Explain, Online: q.Online, Enough: q.Enough}
}

// take takes a page that has settled.
func (w *walk) take(page query.Answer) {
	page.Records, page.Dead = w.unblocked(page.Records), w.unblocked(page.Dead)
	switch {
	case len(w.lapsed) > 0:
		w.takeRenewals(page)
	case w.at.from.After == 0:
		w.takeFirst(page)
		return
	default:
		w.takeLater(page)
	}
	had := w.records
	w.records = w.returnable(w.unblocked(had))
	for _, r := range had {
		if !w.retried[tagOf(r)] && !hasOwner(w.records, r) {
			w.lapsed = append(w.lapsed, r)
		}
	}
	slices.SortFunc(w.lapsed, w.byRank)
	w.unsure = w.unsure && len(w.records) > 0
}

// takeFirst leaves lapsed owners to the cursor. If the key is hot its caches have only first pages, and any owner could send all readers to the holders.
func (w *walk) takeFirst(page query.Answer) {
	had := len(page.Records)
	page.Records = w.returnable(page.Records)
	lapsed := func(r record.Record) bool { return w.lapses(r) && !hasOwner(page.Records, r) }
	if page.Next.After == 0 && (len(page.Records) < had || slices.ContainsFunc(page.Dead, lapsed)) {
		page.Next.After, page.Unsure = 1, true
	}
	if len(page.Records) > w.limit {
		page.Records, page.Next.After = page.Records[:w.limit], 1
	}
	if w.keepsSalt {
		page.Next.Salt = w.at.from.Salt
	}
	w.records = w.at.advance(page, w.limit)
	for _, r := range w.records {
		w.firstPage = append(w.firstPage, tagOf(r))
	}
	w.unsure = page.Unsure && len(w.records) > 0
}

// takeLater also takes the versions that had lapsed before the core could return them, since the cursor passes those too.
func (w *walk) takeLater(page query.Answer) {
	for _, r := range page.Dead {
		if w.lapses(r) && w.rank(r) > w.at.from.After && w.reaches(page, r) && !hasOwner(page.Records, r) {
			page.Records = append(page.Records, r)
		}
	}
	slices.SortFunc(page.Records, w.byRank)
	w.records, w.unsure = append(w.records, w.at.advance(page, w.limit-len(w.records))...), page.Unsure
}

func (w *walk) takeRenewals(page query.Answer) {
	for _, r := range page.Records {
		if hasOwner(w.lapsed, r) && w.reaches(page, r) {
			w.records = append(w.records, r)
		}
	}
	for ; len(w.lapsed) > 0 && w.reaches(page, w.lapsed[0]); w.lapsed = w.lapsed[1:] {
		w.retried[tagOf(w.lapsed[0])] = true
	}
}

// breakOff returns the records of a walk whose last page has failed. The cursor goes back for those that it could not ask for again.
func (w *walk) breakOff() []record.Record {
	return w.at.reopen(w.start, slices.Concat(w.records, w.lapsed), w.returnable(w.unblocked(w.records)))
}

// unblocked returns a copy of records without those of blocked owners.
func (w *walk) unblocked(records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), w.blocked)
}

// lapses reports whether r has expired since the call began.
func (w *walk) lapses(r record.Record) bool { return r.Live(w.began) && !r.Live(w.now()) }

// reaches reports whether a later page goes as far as r's owner.
func (w *walk) reaches(page query.Answer, r record.Record) bool {
	return page.Next.After == 0 || w.rank(r) <= page.Next.After
}

func (w *walk) rank(r record.Record) uint64 { return rankOf(w.at.from, tagOf(r)) }

func (w *walk) byRank(a, b record.Record) int { return cmp.Compare(w.rank(a), w.rank(b)) }

func hasOwner(records []record.Record, of record.Record) bool {
	return slices.ContainsFunc(records, func(r record.Record) bool { return r.Owner() == of.Owner() })
}
