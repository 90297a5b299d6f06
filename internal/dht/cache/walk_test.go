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
