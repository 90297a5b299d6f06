package paging

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A slowHome stands in for a reader. Its owners renew their records halfway through their lives, and a page is of when it was asked for.
type slowHome struct {
	t         *testing.T
	now       time.Time
	lifetimes []time.Duration
	pageTakes time.Duration
	pages     int
	blocked   []identity.Key // by the reader
}

func (h *slowHome) blocks(r record.Record) bool { return slices.Contains(h.blocked, r.Owner()) }

func (h *slowHome) record(owner int) record.Record {
	secret, lifetime := identity.Secret{byte(owner)}, h.lifetimes[owner]
	phase := lifetime * time.Duration(owner) / time.Duration(2*len(h.lifetimes))
	issued := h.now.Add(-phase).Truncate(lifetime / 2).Add(phase)
	d := record.Draft{Key: record.ProvidersOf(nil), Owner: secret.Key(), Seq: record.SeqAt(issued), Expires: issued.Add(lifetime), Keep: issued.Add(lifetime)}
	r, err := d.Sign(network.ID{}, identity.NewKeyring(secret))
	check(h.t, err)
	return r
}

func (h *slowHome) live(records []record.Record) []record.Record {
	return slices.DeleteFunc(records, func(r record.Record) bool { return !r.Live(h.now) })
}

func (h *slowHome) page(q query.Query) (page query.Answer) {
	var all []record.Record
	for owner := range h.lifetimes {
		if r := h.record(owner); rankOf(q.From, tagOf(r)) > q.From.After {
			all = append(all, r)
		}
	}
	if q.From.After > 0 {
		slices.SortFunc(all, (&walk{at: &cursor{from: q.From}}).byRank)
	}
	if len(all) > q.Limit {
		if all, page.Next = all[:q.Limit], (query.Cursor{After: 1}); q.From.After > 0 {
			page.Next.After = rankOf(q.From, tagOf(all[q.Limit-1]))
		}
	}
	h.now, h.pages = h.now.Add(h.pageTakes), h.pages+1
	page.Records = h.live(slices.Clone(all))
	page.Dead = slices.DeleteFunc(all, func(r record.Record) bool { return r.Live(h.now) })
	return page
}

// call is a Search from a cursor. It returns the owners, and the next cursor.
func (h *slowHome) call(from string, limit int) (owners []identity.Key, next string) {
	at, err := parseCursor(from)
	check(h.t, err)
	w := newWalk(&at, limit, func() time.Time { return h.now }, h.live, h.blocks)
	for deadline := h.now.Add(query.Deadline); !w.over(); {
		if h.now.Add(h.pageTakes).After(deadline) {
			h.now = deadline
			w.records = w.breakOff()
			break
		}
		w.take(h.page(w.query(record.ProvidersOf(nil), Request{})))
	}
	for _, r := range w.records {
		if h.blocks(r) {
			h.t.Fatal("a blocked owner came")
		}
		if owners = append(owners, r.Owner()); !r.Live(h.now) || len(owners) > limit {
			h.t.Fatalf("record %d of at most %d expires after %v", len(owners), limit, r.Expires().Sub(h.now))
		}
	}
	return owners, at.String()
}

// expectAllBut follows the cursor to its end, and fails unless every owner but the first few has come once.
func (h *slowHome) expectAllBut(few, limit int) {
	h.t.Helper()
	seen := map[identity.Key]int{}
	for calls, next := 0, ""; calls == 0 || next != ""; calls++ {
		if calls > len(h.lifetimes) {
			h.t.Fatal("the cursor does not end")
		}
		var owners []identity.Key
		owners, next = h.call(next, limit)
		for _, owner := range owners {
			seen[owner]++
		}
	}
	for owner := range h.lifetimes {
		if n := seen[h.record(owner).Owner()]; n > 1 || n == 0 && owner >= few {
			h.t.Fatalf("of %d owners, with a limit of %d and pages that take %v, one came %d times", len(h.lifetimes), limit, h.pageTakes, n)
		}
	}
}

func TestAWalkOfSlowPagesHasEveryOwnerWhoRenewsInTime(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{30, 70} {
		for _, limit := range []int{20, 50, 100} {
			for _, takes := range []time.Duration{1500 * time.Millisecond, 2400 * time.Millisecond, 3300 * time.Millisecond} {
				h := slowHome{t: t, now: time.Unix(1_800_000_000, 0), lifetimes: slices.Repeat([]time.Duration{12 * time.Second}, owners), pageTakes: takes}
				h.expectAllBut(0, limit)
			}
		}
	}
}

func TestAWalkBesideBlockedOwnersHasEveryOtherWhoRenewsInTime(t *testing.T) {
	t.Parallel()
	for _, blocked := range []int{1, 5, 25} {
		for _, limit := range []int{4, 20, 100} {
			for _, takes := range []time.Duration{1500 * time.Millisecond, 2400 * time.Millisecond, 3300 * time.Millisecond} {
				h := slowHome{t: t, now: time.Unix(1_800_000_000, 0), lifetimes: slices.Repeat([]time.Duration{12 * time.Second}, 70), pageTakes: takes}
				for owner := range blocked {
					h.blocked = append(h.blocked, h.record(owner).Owner())
				}
				h.expectAllBut(blocked, limit)
			}
		}
	}
}

func TestOwnersWhoseRecordsAreAlwaysAboutToExpireDoNotHoldUpAWalk(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{1, 20, 100} {
		lifetimes := slices.Concat(slices.Repeat([]time.Duration{time.Second}, 30), slices.Repeat([]time.Duration{time.Hour}, 30))
		h := slowHome{t: t, now: time.Unix(1_800_000_000, 0), lifetimes: lifetimes, pageTakes: 900 * time.Millisecond}
		h.expectAllBut(30, limit)
	}
}

func TestAFirstPageThatLostAnOwnerWhileItWasReadHasACursor(t *testing.T) {
	t.Parallel()
	h := slowHome{t: t, now: time.Unix(1_800_000_000, 0), lifetimes: []time.Duration{4 * time.Second, time.Hour}, pageTakes: 5 * time.Second}
	owners, next := h.call("", wire.MaxLimit)
	if len(owners) != 1 || next == "" || h.pages != 1 {
		t.Fatalf("%d pages gave %d owners, and the cursor %q", h.pages, len(owners), next)
	}
	h.pageTakes = time.Second
	if owners, next = h.call(next, wire.MaxLimit); len(owners) != 1 || owners[0] != h.record(0).Owner() || next != "" {
		t.Errorf("the cursor gave %v, and then %q", owners, next)
	}
}

// A page can wait for a caller's slow Early until another call has seen a newer version, and the node no longer has that.
func TestAnOwnerWhoseRecordIsOutdatedDuringACallIsAskedForAgain(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{1, 2, 30} {
		h := slowHome{t: t, now: time.Unix(1_800_000_000, 0), lifetimes: slices.Repeat([]time.Duration{time.Minute}, owners)}
		outdated := h.record(owners - 1)
		w := newWalk(new(cursor), 100, func() time.Time { return time.Unix(1_800_000_000, 0) }, func(records []record.Record) []record.Record {
			return slices.DeleteFunc(records, func(r record.Record) bool { return r == outdated })
		}, h.blocks)
		for !w.over() {
			page := h.page(w.query(record.ProvidersOf(nil), Request{}))
			if slices.Contains(page.Records, outdated) {
				h.now = h.now.Add(30 * time.Second) // It has renewed.
			}
			w.take(page)
		}
		if len(w.records) != owners && w.at.done {
			t.Errorf("%d of %d owners came, and no cursor", len(w.records), owners)
		}
	}
}

func TestTheCursorGoesBackForOwnersWhoseRecordsExpiredWhileACallWaited(t *testing.T) {
	var all []record.Record
	for i := range 70 {
		secret, now := identity.Secret{byte(i)}, time.Now()
		d := record.Draft{Key: record.ProvidersOf(nil), Owner: secret.Key(), Seq: record.SeqAt(now), Expires: now.Add(time.Hour), Keep: now.Add(time.Hour)}
		r, err := d.Sign(network.ID{}, identity.NewKeyring(secret))
		check(t, err)
		all = append(all, r)
	}
	first, rank := slices.Clone(all[:wire.MaxLimit]), func(r record.Record) uint64 { return rankOf(query.Cursor{}, tagOf(r)) }
	slices.SortFunc(all, func(a, b record.Record) int { return cmp.Compare(rank(a), rank(b)) })
	read := func(at *cursor) []record.Record {
		page := query.Answer{Records: slices.DeleteFunc(slices.Clone(all), func(r record.Record) bool { return rank(r) <= at.from.After })}
		if len(page.Records) > wire.MaxLimit {
			page.Records, page.Next.After = page.Records[:wire.MaxLimit], rank(page.Records[wire.MaxLimit-1])
		}
		return at.advance(page, 1000)
	}
	for _, expired := range all {
		var at cursor
		had := at.advance(query.Answer{Records: slices.Clone(first), Next: query.Cursor{After: 1}}, 1000)
		had = slices.Concat(had, read(&at), read(&at))
		got := at.reopen(cursor{}, had, slices.DeleteFunc(slices.Clone(had), func(r record.Record) bool { return r == expired }))
		at, err := parseCursor(at.String())
		for check(t, err); !at.done; {
			got = append(got, read(&at)...)
		}
		if slices.SortFunc(got, func(a, b record.Record) int { return cmp.Compare(rank(a), rank(b)) }); !slices.Equal(got, all) {
			t.Fatalf("the walk gave %d records, and there are %d owners", len(got), len(all))
		}
	}
}
