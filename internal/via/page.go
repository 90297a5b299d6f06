package via

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A gateway that is late has firstTenths of the time for its page. The rest is for asking the others about it.
const firstTenths = 7

var (
	errSilent  = fmt.Errorf("%w: not every gateway has answered", query.ErrTimedOut)
	errRefused = fmt.Errorf("%w: not every gateway takes more lookups from this address just now", query.ErrTimedOut)
)

// A hearing is the reading of one page from all gateways.
type hearing struct {
	*Client
	question Question
	limit    int
	// pages has each gateway's first testimony. Its err also tells of a failure in the second round.
	pages []testimony
	// newest has each owner's newest version, and ahead those that we cannot take.
	newest map[record.Tag]record.Record
	ahead  []record.Record
}

// readPage takes two rounds at most. The second is needed only if some gateway has not listed an owner on the page.
func (c *Client) readPage(ctx context.Context, q query.Query, deadline time.Time) query.Answer {
	h := &hearing{
		Client: c, question: Question{Key: q.Key, Salt: q.From.Salt, After: q.From.After},
		limit: cmp.Or(min(q.Limit, PageSize), PageSize), newest: map[record.Tag]record.Record{},
	}
	first := slices.Repeat([]*Question{&h.question}, len(c.gateways))
	h.pages = h.askAll(ctx, first, time.Now().Add(time.Until(deadline)*firstTenths/10))
	owners, next := h.choose()
	for i, t := range h.askAll(ctx, h.openQuestions(owners), deadline) {
		if t.err != nil {
			h.pages[i].err, h.pages[i].reason = t.err, t.reason
		}
	}
	return h.conclude(ctx, owners, next)
}

// askAll puts each question that is not nil to the gateway in its place, and notes all that they show.
func (h *hearing) askAll(ctx context.Context, questions []*Question, deadline time.Time) []testimony {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	heard := make([]testimony, len(questions))
	var asking sync.WaitGroup
	for i, q := range questions {
		if q != nil {
			asking.Go(func() { heard[i] = h.ask(ctx, h.gateways[i], *q) })
		}
	}
	asking.Wait()
	for _, t := range heard {
		h.ahead = append(h.ahead, t.ahead...)
		for _, r := range slices.Concat(t.listed, t.ended) {
			if tag := r.Version().Owner; r.Supersedes(h.newest[tag]) {
				h.newest[tag] = r
			}
		}
	}
	return heard
}

// choose returns the owners who get a place, and where the next page begins.
func (h *hearing) choose() (owners []record.Tag, next query.Cursor) {
	// The gateways take turns, so liars cannot crowd out the honest one's owners.
	more, isFirst := false, h.question.After == 0
	for place := range PageSize {
		for _, t := range h.pages {
			more = more || (isFirst && t.more)
			if place >= len(t.listed) {
				continue
			}
			tag := t.listed[place].Version().Owner
			hasPlace := !isFirst || h.isLive(tag)
			if hasPlace && !slices.Contains(owners, tag) {
				owners = append(owners, tag)
			}
		}
	}
	if isFirst {
		if more || len(owners) > h.limit {
			next = fromLowestRank()
		}
		return owners[:min(len(owners), h.limit)], next
	}
	// An honest gateway's later page is full or is the last, so the lowest ranks of all pass over none of its owners.
	// No gateway has a say in where the cursor goes.
	slices.SortFunc(owners, func(a, b record.Tag) int { return cmp.Compare(h.question.rank(a), h.question.rank(b)) })
	if len(owners) > h.limit || len(owners) == PageSize {
		owners = owners[:h.limit]
		next = query.Cursor{Salt: h.question.Salt, After: h.question.rank(owners[h.limit-1])}
	}
	return owners, next
}

func fromLowestRank() query.Cursor { return query.Cursor{Salt: rand.Uint32(), After: 1} }

// openQuestions asks each gateway about the live owners that it has not listed. It may know of a withdrawal.
// An ended version on its page does not count, since a lookup settles only those that it lists.
func (h *hearing) openQuestions(owners []record.Tag) []*Question {
	questions := make([]*Question, len(h.pages))
	for i, t := range h.pages {
		open := slices.DeleteFunc(slices.Clone(owners), func(tag record.Tag) bool {
			isOwners := func(r record.Record) bool { return r.Version().Owner == tag }
			return !h.isLive(tag) || slices.ContainsFunc(t.listed, isOwners)
		})
		if t.err == nil && len(open) > 0 {
			questions[i] = &Question{Key: h.question.Key, Owners: open}
		}
	}
	return questions
}

func (h *hearing) isLive(owner record.Tag) bool { return h.newest[owner].Live(h.reader.Now()) }

// conclude gives the answer once the numbers in it are on disk.
func (h *hearing) conclude(ctx context.Context, owners []record.Tag, next query.Cursor) (a query.Answer) {
	var live []record.Record
	for _, tag := range owners {
		if h.isLive(tag) {
			live = append(live, h.newest[tag])
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(h.newest)) {
		if !h.isLive(tag) {
			a.Dead = append(a.Dead, h.newest[tag])
		}
	}
	isAhead := func(r record.Record) bool { return slices.Contains(h.ahead, r) }
	shown, err := h.reader.Accept(ctx, slices.DeleteFunc(slices.Concat(live, a.Dead), isAhead))
	if err != nil {
		return query.Answer{Err: err}
	}
	// The marks may have put a later version in the place of one that has ended, and nobody was asked about that.
	shown = slices.DeleteFunc(shown, func(r record.Record) bool {
		return !slices.ContainsFunc(live, func(asked record.Record) bool { return asked.Owner() == r.Owner() })
	})
	// An owner whose record we cannot take may well be there. So no cursor may end or pass over it: a first page gets
	// one that begins at the lowest rank, and a later page is not settled.
	lacksOwner, hasMore, lack := len(shown) < len(live), len(shown) > 0 || next.After != 0, query.ErrTimedOut
	if h.question.After > 0 {
		lack = query.ErrUnsure // Paging does not ask again, so that one owner cannot hold up the others' answer.
	}
	switch reason, err := h.doubt(); {
	case err != nil:
		a.Err, a.Reason, a.Unconfirmed = err, reason, shown
	case lacksOwner && hasMore && h.question.After == 0:
		a.Records, a.Next = shown, fromLowestRank()
	case slices.ContainsFunc(live, isAhead):
		a.Err, a.Reason, a.Unconfirmed = lack, lookup.WrongClock, shown
	case lacksOwner:
		a.Err, a.Reason, a.Unconfirmed = lack, lookup.NewerVersion, shown
	case hasMore:
		a.Records, a.Next = shown, next
	case slices.ContainsFunc(h.pages, h.listsLapsed):
		a.Err, a.Reason = query.ErrTimedOut, lookup.JustExpired
	default:
		a.Err = query.ErrNotFound
	}
	return a
}

// listsLapsed reports whether a gateway has called a record live that has only just expired by our clock. Its owner
// may have renewed it since, so that does not show that nobody is there.
func (h *hearing) listsLapsed(t testimony) bool {
	return slices.ContainsFunc(t.listed, func(r record.Record) bool {
		return r == h.newest[r.Version().Owner] && r.Live(h.reader.Now().Add(-network.Skew))
	})
}

// doubt returns why the page is not settled, if it is not. A gateway that is caught lying is not the honest one, so
// nobody waits for it. Any other that has not answered may be.
func (h *hearing) doubt() (lookup.Reason, error) {
	var failures []string
	reason := lookup.NoReason
	for i, t := range h.pages {
		if t.err == nil {
			continue
		}
		// An error may have a stranger's words in it, as from a certificate, and they could steer a terminal.
		reason, failures = cmp.Or(reason, t.reason), append(failures, fmt.Sprintf("%s: %.200q", h.gateways[i], t.err))
	}
	why := errSilent
	switch {
	case h.failedOnlyBy(nil) && slices.ContainsFunc(h.pages, func(t testimony) bool { return t.err == nil }):
		return lookup.NoReason, nil
	case h.failedOnlyBy(nil):
	case h.failedOnlyBy(errBusy):
		why = errRefused
	case h.failedOnlyBy(errUnsettled) && h.question.After > 0:
		why = query.ErrUnsure // Each has tried for as long as that was worth it, so paging does not ask again.
	}
	return cmp.Or(reason, lookup.GatewaysSilent), fmt.Errorf("%w: %s", why, strings.Join(failures, "; "))
}

// failedOnlyBy reports whether each gateway has answered, has lied, or has failed with err.
func (h *hearing) failedOnlyBy(err error) bool {
	return !slices.ContainsFunc(h.pages, func(t testimony) bool {
		return t.err != nil && !errors.Is(t.err, errLied) && !errors.Is(t.err, err)
	})
}
