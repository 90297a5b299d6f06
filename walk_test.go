package lanternway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A slowHome stands in for the core. Its owners renew their records halfway through their lives, and a page is of when it was asked for.
type slowHome struct {
	t         *testing.T
	now       time.Time
	lifetimes []time.Duration
	pageTakes time.Duration
	pages     int
	blocked   []PeerKey // by the reader
}

func (h *slowHome) blocks(owner PeerKey) bool { return slices.Contains(h.blocked, owner) }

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

func (h *slowHome) page(q dht.Query) (page dht.Result) {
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

// call is Node.Find from a cursor. It returns the owners, and the next cursor.
func (h *slowHome) call(from string, limit int) (owners []PeerKey, next string) {
	at, err := parseCursor(from)
	check(h.t, err)
	w := newWalk(&at, limit, func() time.Time { return h.now }, h.live, h.blocks)
	for deadline := h.now.Add(dht.LookupTime); !w.over(); {
		if h.now.Add(h.pageTakes).After(deadline) {
			h.now = deadline
			w.records = w.breakOff()
			break
		}
		w.take(h.page(w.query(record.ProvidersOf(nil), Query{})))
	}
	for _, r := range w.records {
		if h.blocks(r.Owner()) {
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
	seen := map[PeerKey]int{}
	for calls, next := 0, ""; calls == 0 || next != ""; calls++ {
		if calls > len(h.lifetimes) {
			h.t.Fatal("the cursor does not end")
		}
		var owners []PeerKey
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
	owners, next := h.call("", DefaultLimit)
	if len(owners) != 1 || next == "" || h.pages != 1 {
		t.Fatalf("%d pages gave %d owners, and the cursor %q", h.pages, len(owners), next)
	}
	h.pageTakes = time.Second
	if owners, next = h.call(next, DefaultLimit); len(owners) != 1 || owners[0] != h.record(0).Owner() || next != "" {
		t.Errorf("the cursor gave %v, and then %q", owners, next)
	}
}

// The early callback stands in for whatever delays a page.
func TestARecordThatIsRenewedWhileItsPageIsOnItsWayIsFound(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 10), keyNamed("renewed meanwhile")
	owner, reader := net.Nodes[0], net.Nodes[1]
	for _, from := range []string{"", (&cursor{from: query.Cursor{After: 1}}).String()} {
		_, err := owner.Provide(t.Context(), key, Offer{Lifetime: 5 * time.Second, Once: true})
		check(t, err)
		a, err := reader.Find(t.Context(), key, Query{Cursor: from, Early: func(r Record) {
			if time.Until(r.Expires) < time.Minute {
				provide(t, owner, key)
				time.Sleep(time.Until(r.Expires))
			}
		}})
		if len(a.Records) == 0 && a.Next == "" && !errors.Is(err, ErrTimedOut) {
			t.Errorf("from the cursor %q it was passed over (%v)", from, err)
		}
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
			page := h.page(w.query(record.ProvidersOf(nil), Query{}))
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
