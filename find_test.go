package lanternway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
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
		if a := find(t, reader, key, Query{Cursor: (&cursor{from: query.Cursor{After: 1<<64 - 1}}).String()}); len(a.Records) > 0 || a.Next != "" {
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
	for name, ctx := range map[string]func() context.Context{"at leisure": t.Context, "a page at a time": onePage} {
		var owners []PeerKey
		empty := 0
		for q, first := (Query{Limit: 1}), true; first || q.Cursor != ""; first = false {
			a, err := net.Nodes[0].Find(ctx(), key, q)
			if check(t, err); len(a.Records) > 0 {
				owners = append(owners, a.Records[0].Owner)
			} else if a.Next != "" {
				empty++
			}
			q.Cursor = a.Next
		}
		for _, n := range net.Nodes[gone:] {
			if len(owners) != left || !slices.Contains(owners, n.Key()) {
				t.Fatalf("%s: got the owners %v", name, owners)
			}
		}
		if empty > 0 {
			t.Errorf("%s: %d answers were empty, though holders leave withdrawn owners off their pages", name, empty)
		}
	}
}

// findPageThatDies asks for a page of one record, which is withdrawn on its way. It returns the
// node that asked, the cursor that it asked from, the answer, and the owner who comes next.
func findPageThatDies(ctx context.Context, t *testing.T, key Key) (reader *Node, from string, a Answer, next PeerKey) {
	net, start := testnet(t, 10), cursor{from: query.Cursor{After: 1}}
	rank := func(n *Node) uint64 { return rankOf(start.from, record.TagOf(n.Key())) }
	slices.SortFunc(net.Nodes, func(a, b *Node) int { return cmp.Compare(rank(a), rank(b)) })
	first, second := net.Nodes[0], net.Nodes[1]
	provide(t, first, key)
	provide(t, second, key)

	withdraw := func(r Record) {
		if r.Owner == first.Key() {
			_, err := first.Withdraw(t.Context(), key)
			check(t, err)
		}
	}
	a, err := first.Find(ctx, key, Query{Limit: 1, Cursor: start.String(), Early: withdraw})
	check(t, err)
	return first, start.String(), a, second.Key()
}

func TestPageThatDiesOnItsWayStillMovesTheCursor(t *testing.T) {
	t.Parallel()
	key := keyNamed("short-lived")
	reader, from, a, next := findPageThatDies(onePage(), t, key)
	if len(a.Records) > 0 || a.Next == "" || a.Next == from {
		t.Fatalf("got %+v, want no records and a cursor that has moved", a)
	}
	if a = find(t, reader, key, Query{Cursor: a.Next}); len(a.Records) != 1 || a.Records[0].Owner != next {
		t.Fatalf("the next page is %+v", a)
	}
}

func TestPageThatDiesOnItsWayIsMadeUpForIfThereIsTime(t *testing.T) {
	t.Parallel()
	if _, _, a, next := findPageThatDies(t.Context(), t, keyNamed("short-lived")); len(a.Records) != 1 || a.Records[0].Owner != next {
		t.Fatalf("got %+v, want the record of the next owner", a)
	}
}

func TestAMomentOfBeingBusyDoesNotCutAnAnswerShort(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, DefaultLimit+2), keyNamed("two pages")
	for _, n := range net.Nodes {
		provide(t, n, key)
	}
	reader := net.Nodes[0]
	// The node is given more calls than it takes between the two pages, and is rid of them soon after.
	swamp := sync.OnceFunc(func() {
		time.Sleep(2 * time.Second)
		var calls []dht.Call
		reader.driver.Inspect(func(p *dht.Peer, now time.Time) {
			for range 1100 {
				calls = append(calls, p.Lookup(now, dht.Query{Key: record.AddressOf(reader.Key())}))
			}
		})
		time.AfterFunc(time.Second/2, func() {
			reader.driver.Inspect(func(p *dht.Peer, _ time.Time) {
				for _, c := range calls {
					p.Cancel(c)
				}
			})
		})
	})
	began := time.Now()
	a := find(t, reader, key, Query{Limit: 100, Early: func(Record) { swamp() }})
	if took := time.Since(began); len(a.Records) < len(net.Nodes) && took < dht.LookupTime {
		t.Fatalf("it gave up after %v, with %d of %d records", took, len(a.Records), len(net.Nodes))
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
	first, rank := slices.Clone(all[:DefaultLimit]), func(r record.Record) uint64 { return rankOf(query.Cursor{}, tagOf(r)) }
	slices.SortFunc(all, func(a, b record.Record) int { return cmp.Compare(rank(a), rank(b)) })
	read := func(at *cursor) []record.Record {
		page := dht.Result{Records: slices.DeleteFunc(slices.Clone(all), func(r record.Record) bool { return rank(r) <= at.from.After })}
		if len(page.Records) > DefaultLimit {
			page.Records, page.Next.After = page.Records[:DefaultLimit], rank(page.Records[DefaultLimit-1])
		}
		return at.advance(page, MaxLimit)
	}
	for _, expired := range all {
		var at cursor
		had := at.advance(dht.Result{Records: slices.Clone(first), Next: query.Cursor{After: 1}}, MaxLimit)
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

// onePage returns a context that has time for one page. It has expired for the
// first context derived from it, which is the one for all later pages.
func onePage() context.Context {
	expired, cancel := context.WithDeadline(context.Background(), time.Time{})
	defer cancel()
	return &expiredOnce{expired}
}

type expiredOnce struct{ context.Context }

func (c *expiredOnce) Deadline() (time.Time, bool) { return time.Time{}, false }

func (c *expiredOnce) Err() error {
	err := c.Context.Err()
	c.Context = context.Background()
	return err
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

func FuzzCursor(f *testing.F) {
	f.Add((&cursor{from: query.Cursor{After: 1}}).String())
	f.Fuzz(func(t *testing.T, s string) {
		if c, err := parseCursor(s); err == nil {
			_, err = parseCursor(c.String())
			check(t, err)
		}
	})
}
