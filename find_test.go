package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestPagesHaveEveryOwnerOnce(t *testing.T) {
	t.Parallel()
	const owners = 45
	net, key := testnet(t, owners), keyNamed("popular")
	for _, n := range net.Nodes {
		provide(t, n, key)
	}
	reader := net.Nodes[0]
	for _, limit := range []int{1, 7, 20, 21, 44, 45, MaxLimit} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			seen := map[PeerKey]bool{}
			for q, first := (Query{Limit: limit}), true; first || q.Cursor != ""; first = false {
				a := find(t, reader, key, q)
				if want := min(limit, owners-len(seen)); len(a.Records) != want {
					t.Fatalf("got %d records after %d, want %d", len(a.Records), len(seen), want)
				}
				for _, r := range a.Records {
					if seen[r.Owner] {
						t.Fatalf("%v came twice", r.Owner)
					}
					seen[r.Owner] = true
				}
				q.Cursor = a.Next
			}
			if len(seen) != owners {
				t.Fatalf("saw %d owners of %d", len(seen), owners)
			}
		})
	}

	t.Run("an empty later page is no failure", func(t *testing.T) {
		if a := find(t, reader, key, Query{Cursor: paging.CursorAt(query.Cursor{After: 1<<64 - 1})}); len(a.Records) > 0 || a.Next != "" {
			t.Fatalf("got %+v", a)
		}
	})
}

func TestPagesGetPastOwnersWhoAreGone(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 20), keyNamed("deserted")
	const gone, left = 17, 3
	for i, n := range net.Nodes {
		if provide(t, n, key); i < gone {
			_, err := n.Withdraw(t.Context(), key)
			check(t, err)
		}
	}
	var owners []PeerKey
	for q, first := (Query{Limit: 1}), true; first || q.Cursor != ""; first = false {
		a := find(t, net.Nodes[0], key, q)
		if len(a.Records) > 0 {
			owners = append(owners, a.Records[0].Owner)
		} else if a.Next != "" {
			t.Error("an answer was empty")
		}
		q.Cursor = a.Next
	}
	for _, n := range net.Nodes[gone:] {
		if len(owners) != left || !slices.Contains(owners, n.Key()) {
			t.Fatalf("got the owners %v", owners)
		}
	}

	under, err := key.providers()
	check(t, err)
	q := dht.Query{Key: under, Limit: 1, From: query.Cursor{After: 1}}
	seen := map[PeerKey]bool{}
	for i := range left {
		page := net.Nodes[0].driver.Lookup(t.Context(), q, nil)
		if len(page.Records) != 1 || (i < left-1 && page.Next.After == 0) {
			t.Fatalf("page %d has %d records, though holders leave withdrawn owners off their pages (%v)", i, len(page.Records), page.Err)
		}
		if owner := page.Records[0].Owner(); !slices.Contains(owners, owner) || seen[owner] {
			t.Fatalf("page %d has the owner %v, and those who are left are %v", i, owner, owners)
		}
		q.From, seen[page.Records[0].Owner()] = page.Next, true
	}
}

// findPageThatDies asks for a page of one record, which is withdrawn on its way. It returns the
// node that asked, the cursor that it asked from, the answer, and the owner who comes next.
func findPageThatDies(t *testing.T, key Key, hasTime bool) (reader *Node, from string, a Answer, next PeerKey) {
	net, start := testnet(t, 10), paging.CursorAt(query.Cursor{After: 1})
	rank := func(n *Node) uint64 { return wire.Page{}.Rank(record.TagOf(n.Key())) }
	slices.SortFunc(net.Nodes, func(a, b *Node) int { return cmp.Compare(rank(a), rank(b)) })
	first, second := net.Nodes[0], net.Nodes[1]
	provide(t, first, key)
	provide(t, second, key)

	ctx, runOut := context.WithCancel(t.Context())
	defer runOut()
	withdraw := func(r Record) {
		if r.Owner != first.Key() {
			return
		}
		find(t, first, key, Query{Cursor: start}) // The page that was asked for earlier has settled by then.
		_, err := first.Withdraw(t.Context(), key)
		if check(t, err); !hasTime {
			runOut()
		}
	}
	a, err := first.Find(ctx, key, Query{Limit: 1, Cursor: start, Early: withdraw})
	check(t, err)
	return first, start, a, second.Key()
}

func TestPageThatDiesOnItsWayStillMovesTheCursor(t *testing.T) {
	t.Parallel()
	key := keyNamed("short-lived")
	reader, from, a, next := findPageThatDies(t, key, false)
	if len(a.Records) > 0 || a.Next == "" || a.Next == from {
		t.Fatalf("got %+v, want no records and a cursor that has moved", a)
	}
	if a = find(t, reader, key, Query{Cursor: a.Next}); len(a.Records) != 1 || a.Records[0].Owner != next {
		t.Fatalf("the next page is %+v", a)
	}
}

func TestPageThatDiesOnItsWayIsMadeUpForIfThereIsTime(t *testing.T) {
	t.Parallel()
	if _, _, a, next := findPageThatDies(t, keyNamed("short-lived"), true); len(a.Records) != 1 || a.Records[0].Owner != next {
		t.Fatalf("got %+v, want the record of the next owner", a)
	}
}

func TestEarlyRecordsAndExplanation(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 10), keyNamed("explained")
	saved := provide(t, net.Nodes[0], key)
	var early []Record
	a := find(t, net.Nodes[1], key, Query{Explain: true, Early: func(r Record) { early = append(early, r) }})
	if len(early) != 1 || early[0].Seq != saved.Seq || !slices.Equal(a.Records[0].Signed, saved.Signed) {
		t.Errorf("got %v early, then %v", early, a.Records)
	}
	if !slices.ContainsFunc(a.Steps, func(s Step) bool { return s.Outcome == "held" }) || a.Cost.Packets == 0 {
		t.Errorf("got steps %v, at a cost of %v", a.Steps, a.Cost)
	}

	a, err := net.Nodes[1].Find(t.Context(), keyNamed("unknown"), Query{Explain: true})
	if expect(t, err, ErrNotFound); len(a.Steps) == 0 {
		t.Error("a miss has no explanation")
	}
}

func TestAPassiveExplanationLeavesAKeyThatWasJustReadToASpotCheck(t *testing.T) {
	t.Parallel()
	net := testnet(t, 30)
	// A stall of the machine can spoil one try.
	for try := range 50 {
		key := keyNamed(fmt.Sprint("read twice ", try))
		provide(t, net.Nodes[0], key)
		first := find(t, net.Nodes[1], key, Query{Explain: true, Passive: true})
		again := find(t, net.Nodes[1], key, Query{Explain: true, Passive: true})
		whole := find(t, net.Nodes[1], key, Query{Explain: true})
		if len(first.Steps) > 0 && 2*again.Cost.Packets < whole.Cost.Packets {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Error("every passive explanation had the whole home asked, or no steps")
}

// The early callback stands in for anything that delays an answer that the core
// has already given, such as later pages.
func TestAnswerThatWentStaleOnItsWayIsNotReturned(t *testing.T) {
	t.Parallel()
	n := testnet(t, 10).Nodes[0]
	for name, delay := range map[string]func(Key, Record){
		"expired":   func(_ Key, r Record) { time.Sleep(time.Until(r.Expires)) },
		"withdrawn": func(key Key, _ Record) { _, err := n.Withdraw(t.Context(), key); check(t, err) },
	} {
		key := keyNamed(name)
		_, err := n.Provide(t.Context(), key, Offer{Lifetime: 2 * time.Second, Once: true})
		check(t, err)
		_, err = n.Find(t.Context(), key, Query{Early: func(r Record) { delay(key, r) }})
		expect(t, err, ErrNotFound)
	}
}

func TestLookupThatAnUpdateOvertakesReturnsTheUpdate(t *testing.T) {
	t.Parallel()
	n, key := testnet(t, 10).Nodes[0], keyNamed("updated")
	first := provide(t, n, key)
	a := find(t, n, key, Query{Early: func(r Record) {
		if r.Seq == first.Seq {
			provide(t, n, key)
		}
	}})
	if a.Records[0].Seq <= first.Seq {
		t.Fatalf("got version %d, after a later one was published", a.Records[0].Seq)
	}
}

func TestCallsThatCannotBeAnswered(t *testing.T) {
	t.Parallel()
	alone, key := start(t, Config{Network: NewDevnet()}), keyNamed("anything")
	for _, q := range []Query{{Limit: -1}, {Limit: MaxLimit + 1}, {Cursor: "nonsense"}} {
		_, err := alone.Find(t.Context(), key, q)
		expect(t, err, ErrInvalid)
	}
	_, err := alone.Provide(t.Context(), Key{}, Offer{})
	expect(t, err, ErrInvalid)
	_, err = alone.Provide(t.Context(), key, Offer{Lifetime: 49 * time.Hour})
	expect(t, err, ErrInvalid)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = alone.Find(ctx, key, Query{})
	expect(t, err, ErrTimedOut)
	expect(t, err, context.DeadlineExceeded)

	waiting := make(chan error)
	go func() {
		_, err := alone.Provide(t.Context(), key, Offer{})
		waiting <- err
	}()
	eventually(t, "the publish has begun", func() bool { return len(alone.Published()) == 1 })
	check(t, alone.Close())
	expect(t, <-waiting, ErrClosed)
	_, err = alone.Find(t.Context(), key, Query{})
	expect(t, err, ErrClosed)
}

// The early callback stands in for whatever delays a page.
func TestARecordThatIsRenewedWhileItsPageIsOnItsWayIsFound(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 10), keyNamed("renewed meanwhile")
	owner, reader := net.Nodes[0], net.Nodes[1]
	for _, from := range []string{"", paging.CursorAt(query.Cursor{After: 1})} {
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
