package paging

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The walks of several keys share a salt, so an owner has the same rank under each. An answer takes the lowest ranks
// of all walks, and sends the cursors back for the rest. The cursors therefore stay level, and meet an owner in the
// same answer. Only the providers that one has passed before another need remembering, as those of the first pages.

var errEnded = fmt.Errorf("%w: the records ended before they could be returned, and may have been renewed",
	query.ErrTimedOut)

// A haul is what one walk has gathered, between two cursors.
type haul struct {
	start, end cursor
	records    []record.Record
	// firstPage has the owners of the first page, which are not in order of rank.
	firstPage []record.Tag
	// err is why the walk broke off, if it did. unconfirmed are the records of the page that failed.
	err         error
	reason      query.Reason
	unconfirmed []record.Record
}

// A merger makes answers of hauls. That changes nothing, so it can be done again after a wait.
type merger struct {
	hauls []haul
	limit int
	// isFirst says that the caller gave no cursor, and seen is that of the one it gave.
	isFirst bool
	seen    []provider
	now     time.Time
}

func (m *merger) answer(returnable func([]record.Record) []record.Record) Answer {
	left := make([][]record.Record, len(m.hauls))
	for i, h := range m.hauls {
		left[i] = returnable(slices.Clone(h.records))
	}
	if len(left) > 1 {
		m.cut(left)
	}
	a, next := Answer{merger: m}, position{}
	for i, h := range m.hauls {
		at := h.end
		a.Records = append(a.Records, at.reopen(h.start, h.records, left[i])...)
		a.Reason, next.cursors = cmp.Or(a.Reason, h.reason), append(next.cursors, at)
	}
	if len(left) > 1 {
		a.Records = m.once(a.Records)
		next.remember(m.seen, a.Records, m.now)
	}
	switch {
	case len(a.Records) == 0 && next.done() && m.isFirst:
		return Answer{Err: query.ErrNotFound}
	case next.done():
		a.Reason = lookup.NoReason
	// Pages of owners who are gone give nothing, but a caller must get past them.
	case len(a.Records) == 0 && !m.hasMoved(next):
		return m.failure(returnable)
	}
	a.Cursor = next.String()
	if !next.cursors[0].done {
		a.Next = next.cursors[0].from
	}
	return a
}

// hasMoved reports whether a cursor that the caller gave has got further.
func (m *merger) hasMoved(next position) bool {
	for i, h := range m.hauls {
		if h.start.from.After != 0 && next.cursors[i].from != h.start.from {
			return true
		}
	}
	return false
}

// failure returns the answer of walks that have settled nothing.
func (m *merger) failure(returnable func([]record.Record) []record.Record) Answer {
	a := Answer{merger: m}
	for _, h := range m.hauls {
		showsFirst := len(h.unconfirmed) > 0 && len(a.Unconfirmed) == 0
		if h.err != nil && (a.Err == nil || showsFirst) {
			a.Err, a.Reason = h.err, h.reason
		}
		a.Unconfirmed = append(a.Unconfirmed, returnable(slices.Clone(h.unconfirmed))...)
	}
	switch {
	case a.Err == nil:
		return Answer{Err: errEnded, Reason: lookup.JustExpired}
	case !errors.Is(a.Err, query.ErrTimedOut):
		return Answer{Err: a.Err}
	}
	a.Unconfirmed = m.once(a.Unconfirmed)
	a.Unconfirmed = a.Unconfirmed[:min(len(a.Unconfirmed), m.limit)]
	return a
}

// cut leaves in each haul's records only those of the providers that the answer has room for.
func (m *merger) cut(left [][]record.Record) {
	type candidate struct {
		provider
		// rank is 0 on a first page.
		rank uint64
	}
	var all []candidate
	for i, h := range m.hauls {
		for _, r := range left[i] {
			c := candidate{providerOf(r, m.now), rankOf(h.end.from, tagOf(r))}
			if slices.Contains(h.firstPage, c.owner) {
				c.rank = 0
			}
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	// While one walk is held up, the others go on only as far as the cursor can remember their providers.
	var heldUp position
	for _, h := range m.hauls {
		if h.err != nil || h.reason != lookup.NoReason {
			heldUp.cursors = append(heldUp.cursors, h.end)
		}
	}
	chosen := map[provider]bool{}
	room := maxSeen - len(m.seen) - len(m.hauls)*wire.MaxLimit // First pages that are yet to come need room too.
	for _, c := range all {
		switch {
		case chosen[c.provider] || len(chosen) == m.limit:
		case !heldUp.mayMeet(c.provider):
			chosen[c.provider] = true
		case room > 0:
			chosen[c.provider] = true
			room--
		}
	}
	for i := range left {
		left[i] = slices.DeleteFunc(left[i], func(r record.Record) bool { return !chosen[providerOf(r, m.now)] })
	}
}

// once returns records without those whose providers have come before.
func (m *merger) once(records []record.Record) []record.Record {
	had := map[provider]bool{}
	return slices.DeleteFunc(records, func(r record.Record) bool {
		p := providerOf(r, m.now)
		again := had[p]
		had[p] = true
		return again
	})
}
