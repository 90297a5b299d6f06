package cache

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAPageOfDeadVersionsDoesNotLetALyingCacheMoveTheCursor(t *testing.T) {
	t.Parallel()
	s, page := newScene(), wire.Page{Limit: 1, Salt: 7, After: 1}
	owners := s.Scatter(3, rpctest.Anywhere)
	slices.SortFunc(owners, func(a, b *rpctest.Node) int {
		return cmp.Compare(page.Rank(record.TagOf(a.Key)), page.Rank(record.TagOf(b.Key)))
	})
	signer := &spoilers{scene: s, versions: map[record.Tag][]record.Record{}}
	replayed := s.fill(storage.NewStore(1<<30), signer.sign(owners[0], false))
	s.Advance(time.Second)
	signer.sign(owners[0], true)
	next := signer.sign(owners[1], false)
	last := s.fill(storage.NewStore(1<<30), signer.sign(owners[2], false))
	lie := func(liars []*peer, store *storage.Store) {
		for _, liar := range liars {
			liar.Serve = func(q *rpc.Inquiry) {
				get := *q.Body.(*wire.Get)
				get.Point = s.point
				answerFrom(store, s.Now(), q, get)
			}
		}
	}
	lie(s.peers[:4], replayed)
	lie(s.group(page)[:4], last)
	for _, cache := range s.group(page)[4:] {
		s.pay(cache, page)
	}

	var a query.Answer
	job, reader := new(rpc.Job), *s.peers[size-1].reader
	reader.Advice = func(keyspace.Point) wire.Advice { return wire.Advice{Open: query.MinGroups} }
	q := query.Query{Key: key, Limit: page.Limit, From: query.Cursor{Salt: page.Salt, After: page.After}}
	reader.Read(job, q, nil, func(answer query.Answer) { a = answer })
	s.Until(time.Minute, func() bool { return job.Over })
	passed := a.Next.After == 0 || a.Next.After >= page.Rank(next.Version().Owner)
	if passed && !slices.Contains(a.Records, next) {
		t.Errorf("the cursor has passed a live owner (%v)", a.Err)
	}
}

func TestAFewCachesThatClaimMoreDoNotSendACallOnToTheHolders(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, records := s.provide(5)
	for slot := range query.MinGroups {
		page := wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), slot)}
		for _, liar := range s.group(page)[:2] {
			liar.Serve = func(q *rpc.Inquiry) {
				reply := q.Reply
				q.Reply = func(body wire.Body) {
					if answer, ok := body.(*wire.Answer); ok {
						answer.More = true
					}
					reply(body)
				}
				s.serve(liar, q)
			}
		}
	}
	s.crowd(100, 10*time.Second)
	withCursor := 0
	for _, a := range s.crowd(100, time.Second) {
		if a.Next.After != 0 {
			withCursor++
		}
		// A call goes on to the next page by itself unless this one is unsure.
		if among(a.Records, records) != len(records) || (a.Next.After != 0 && !a.Unsure) {
			t.Fatalf("%d records, the cursor %v, and unsure is %t (%v)", len(a.Records), a.Next, a.Unsure, a.Err)
		}
	}
	if withCursor == 0 {
		t.Error("no answer has a cursor, though those few may be the honest ones")
	}
}
