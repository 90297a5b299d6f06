package lanternway

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// pull returns a function that waits for the next page of a watch.
func pull(t *testing.T, watch func(context.Context) iter.Seq2[Answer, error]) func() ([]Record, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	next, stop := iter.Pull2(watch(ctx))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	return func() ([]Record, error) {
		t.Helper()
		for {
			page, err, ok := next()
			if !ok {
				t.Fatal("the watch has ended")
			}
			if !errors.Is(err, ErrTimedOut) {
				return page.Records, err
			}
		}
	}
}

func TestAWatchYieldsEachChangeAndEndsWithItsNode(t *testing.T) {
	t.Parallel()
	nodes, key := testnet(t, 10).Nodes, keyNamed("awaited")
	reader := nodes[9]
	watchKey := func(ctx context.Context) iter.Seq2[Answer, error] { return reader.Watch(ctx, key, Query{}) }
	callers := []func() ([]Record, error){pull(t, watchKey), pull(t, watchKey)}
	value := pull(t, func(ctx context.Context) iter.Seq2[Answer, error] {
		return reader.WatchPointer(ctx, nodes[1].Key(), "latest", Query{})
	})
	allHave := func(providers int) {
		t.Helper()
		for _, next := range callers {
			if records, err := next(); err != nil || len(records) != providers {
				t.Fatalf("the page has %d records, want %d (%v)", len(records), providers, err)
			}
		}
	}
	allHave(0)
	provide(t, nodes[1], key)
	allHave(1)
	provide(t, nodes[2], key)
	allHave(2)
	check(t, reader.Block(nodes[2].Key()))
	allHave(1)
	check(t, reader.Unblock(nodes[2].Key()))
	allHave(2)
	_, err := nodes[1].Withdraw(t.Context(), key)
	check(t, err)
	allHave(1)

	for _, text := range []string{"one", "two"} {
		_, err := nodes[1].SetPointer(t.Context(), Pointer{Label: "latest", Value: text})
		check(t, err)
		if records, err := value(); len(records) != 1 || records[0].Value != text {
			t.Fatalf("the pointer is %v, want %q (%v)", records, text, err)
		}
	}

	for _, q := range []Query{{Limit: DefaultLimit + 1}, {Limit: -1}, {Cursor: "x"}} {
		_, err := pull(t, func(ctx context.Context) iter.Seq2[Answer, error] { return reader.Watch(ctx, key, q) })()
		expect(t, err, ErrInvalid)
	}
	check(t, reader.Close())
	_, err = callers[0]()
	expect(t, err, ErrClosed)
}

func TestAWatchWithALimitSaysWhetherThereIsMore(t *testing.T) {
	t.Parallel()
	nodes, key := testnet(t, 10).Nodes, keyNamed("film")
	provide(t, nodes[1], key)
	provide(t, nodes[2], key)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for page, err := range nodes[0].Watch(ctx, key, Query{Limit: 2}) {
		switch {
		case errors.Is(err, ErrTimedOut):
		case err != nil || len(page.Records) != 2:
			t.Fatalf("the page has %d records (%v)", len(page.Records), err)
		case page.Next == "":
			provide(t, nodes[3], key)
		default:
			rest := find(t, nodes[0], key, Query{Cursor: page.Next}).Records
			if len(rest) != 1 || rest[0].Owner == page.Records[0].Owner || rest[0].Owner == page.Records[1].Owner {
				t.Errorf("the cursor leads to %v", rest)
			}
			return
		}
	}
	t.Error("no page has said that there is a third provider")
}

func TestAWatchWithALimitShowsAnOwnerWhoIsOnline(t *testing.T) {
	t.Parallel()
	nodes, key := testnet(t, 11).Nodes, keyNamed("film")
	provide(t, nodes[10], key)
	provide(t, nodes[9], key)
	check(t, nodes[10].Close())
	eventually(t, "the first owner is no longer online", func() bool {
		time.Sleep(time.Second)
		return find(t, nodes[1], key, Query{Online: true}).Records[1].Presence == Offline
	})
	next := pull(t, func(ctx context.Context) iter.Seq2[Answer, error] {
		return nodes[1].Watch(ctx, key, Query{Online: true, Limit: 1})
	})
	if records, err := next(); len(records) != 1 || records[0].Owner != nodes[9].Key() {
		t.Errorf("it shows %v (%v)", records, err)
	}
}

func TestAWatchOutlastsADiskThatFailsForAWhile(t *testing.T) {
	t.Parallel()
	n, key := testnet(t, 8).Nodes[1], keyNamed("awaited")
	under, err := key.providers()
	check(t, err)
	failures := 2
	w := watch{Node: n, keys: []record.Key{under}, find: func(context.Context, Query) (Answer, error) {
		if failures--; failures >= 0 {
			return Answer{}, ErrDisk
		}
		return Answer{}, ErrNotFound
	}}
	next, stop := iter.Pull2(w.pages(t.Context()))
	defer stop()
	_, err, _ = next()
	expect(t, err, ErrTimedOut)
	expect(t, err, ErrDisk)
	if _, err, goesOn := next(); err != nil || !goesOn {
		t.Errorf("no page follows once the disk is back: %v", err)
	}
}
