package cache

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// thinGroup gives the newest group so many liars, who show the given records, and so many honest caches. Those have not
// been filled, and the holders whom they ask know no better than the liars. It returns how often a liar has been asked.
func (s *scene) thinGroup(liars, honest int, shown []record.Record) (met *int) {
	page := wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(s.Now(), 0)}
	group, point := s.group(page), query.GroupPoint(s.point, page, size)
	store, met := s.fill(storage.NewStore(1<<20), shown...), new(int)
	for _, p := range s.peers {
		usual, place := p.Serve, slices.Index(group, p)
		p.Serve = func(q *rpc.Inquiry) {
			get, ok := q.Body.(*wire.Get)
			if !ok || !get.ToCache() || get.Point != point {
				usual(q)
				return
			}
			switch {
			case place < 0 || place >= liars+honest:
			case place >= liars && get.Limit > 0:
				q.Reply(&wire.Answer{Filling: true})
			default:
				*met++
				atHome := *get
				atHome.Point = s.point
				answerFrom(store, s.Now(), q, atHome)
			}
		}
	}
	return met
}

func TestTheLiarsOfOneThinGroupCannotHideAHotKeysNewestVersion(t *testing.T) {
	t.Parallel()
	for _, group := range []struct{ liars, honest int }{{12, 6}, {14, 2}, {20, 4}} {
		for _, lie := range []string{"nothing", "old version", "decoy"} {
			t.Run(fmt.Sprintf("%+v %s", group, lie), func(t *testing.T) {
				t.Parallel()
				s := newScene()
				older, newer := s.provide(1)
				s.crowd(200, 3*time.Second)
				shown := map[string][]record.Record{"old version": older, "decoy": {s.peers[0].Sign(key, time.Minute)}}
				met := s.thinGroup(group.liars, group.honest, shown[lie])
				for _, p := range s.peers[size-20:] {
					a := s.readFromCaches(p)
					if among(a.Records, newer) != 1 || among(a.Records, older) > 0 {
						t.Fatalf("%d records came, and not the newest (%v)", len(a.Records), a.Err)
					}
				}
				if *met == 0 {
					t.Error("nobody drew the thin group")
				}
			})
		}
	}
}

func TestCachesThatNeverFillDoNotKeepAnAbsentHotKeyFromBeingAnswered(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.crowd(200, 3*time.Second)
	for i, p := range s.peers {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			get, ok := q.Body.(*wire.Get)
			if ok && get.ToCache() && i%5 == 0 {
				q.Reply(&wire.Answer{Filling: true})
				return
			}
			honest(q)
		}
	}
	for _, p := range s.peers[size-20:] {
		began := s.Now()
		a := s.readFromCaches(p)
		if !errors.Is(a.Err, query.ErrNotFound) || s.Since(began) > time.Second {
			t.Fatalf("after %v: %v", s.Since(began), a.Err)
		}
	}
}
