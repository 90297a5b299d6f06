package cache

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Liars in the home and beyond it answer all that they are asked. Of the honest holders three are heard once, and list the newer version.
func TestAFillFromASwampedHomeDoesNotGoByTheLiars(t *testing.T) {
	t.Parallel()
	s := newScene()
	older, newer := s.provide(1)
	replayed := s.fill(storage.NewStore(1<<20), older...)
	for i, holder := range s.peers[:5*membership.HomeSize] {
		switch {
		case i < 3:
			holder.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok && get.Limit > 0 {
					q.Reply(&wire.Answer{Replica: true, Whole: true, Page: []record.Version{newer[0].Version()}})
				}
			}
		case i < 8 || i >= 2*membership.HomeSize && i%6 == 0:
			holder.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok {
					answerFrom(replayed, s.Now(), q, *get)
				}
			}
		case i < 2*membership.HomeSize:
			holder.Serve = rpctest.Silent
		default:
			holder.Serve = rpctest.Always(&wire.Answer{Whole: true})
		}
	}
	cache, get := s.peers[size-1], &wire.Get{Page: firstPage, Cached: key}
	for _, payer := range s.peers[200 : 200+price] {
		payer.Ask(cache.Node, get)
	}
	s.Advance(query.Deadline)
	if a := s.peers[200].Ask(cache.Node, get).(*wire.Answer); slices.Contains(a.Page, older[0].Version()) {
		t.Error("the cache serves the old version")
	}
}

func TestTheFewHoldersOfASwampedHomeWhoAreHeardSendReadersToTheCaches(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(1)
	for i, holder := range s.peers[:2*membership.HomeSize] {
		switch {
		case i < 3:
			holder.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok && get.Optional {
					q.Reply(&wire.Answer{Advice: wire.Advice{Open: 1}})
				}
			}
		case i < 9:
			holder.Serve = rpctest.Always(&wire.Answer{Replica: true, Whole: true})
		default:
			holder.Serve = rpctest.Silent
		}
	}
	asked := 0
	for _, p := range s.peers[2*membership.HomeSize:] {
		honest := p.Serve
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.ToCache() {
				asked++
			}
			honest(q)
		}
	}
	s.peers[size-1].reader.Read(new(rpc.Job), query.Query{Key: key}, nil, func(query.Answer) {})
	if s.Advance(time.Second); asked == 0 {
		t.Error("the reader has stayed with the home")
	}
}

func TestFewReadersOfAVeryHotKeyGoHomeWhenItsGroupsFail(t *testing.T) {
	t.Parallel()
	s := newScene()
	s.provide(1)
	atHome := map[keyspace.Point]bool{}
	for _, p := range s.peers {
		p.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.ToCache() {
				q.Reply(&wire.Answer{Filling: true})
			} else if ok {
				atHome[q.Position] = true
			}
		}
	}
	for _, p := range s.peers[size-100:] {
		reader := *p.reader
		reader.Advice = func(keyspace.Point) wire.Advice { return wire.Advice{Open: 12} }
		reader.Read(new(rpc.Job), query.Query{Key: key}, nil, func(query.Answer) {})
	}
	if s.Advance(query.Deadline); len(atHome) == 0 || len(atHome) > 25 {
		t.Errorf("%d of 100 went home", len(atHome))
	}
}

func TestAKeyStaysHotForAListerThatFewPeersAsk(t *testing.T) {
	t.Parallel()
	now := time.Duration(0)
	m := meter{threshold: &light, open: 1, at: now}
	for i := range 200 {
		now += time.Second
		m.pass(now)
		m.add(400 * m.weigh(netip.AddrPortFrom(netip.AddrFrom4([4]byte{99, byte(i % 28), 0, 1}), 7500)))
	}
	if m.long < light.lasting {
		t.Errorf("it counts %.0f of 400 readers a second", m.long)
	}
}

func TestAKeyIsHotOnceItsAnswersTakeMuchOfAHoldersUplink(t *testing.T) {
	t.Parallel()
	if !hotAfterLongAnswers(size - 1) {
		t.Error("it still takes readers")
	}
}

func TestOneReaderOfLongPagesDoesNotMakeAKeyHot(t *testing.T) {
	t.Parallel()
	if hotAfterLongAnswers(1) {
		t.Error("others are sent to caches, which one reader will never have filled")
	}
}

// hotAfterLongAnswers has a holder answer 20 lookups a second with 5 kB each, from so many readers in turn, and reports whether it declines the next.
func hotAfterLongAnswers(readers int) bool {
	s := newScene()
	holder, get := s.peers[0], &wire.Get{Point: s.point, Page: firstPage, Optional: true}
	for i := range 200 {
		if i%5 == 0 {
			s.peers[1+i/5%readers].Endpoint.Tell(wire.ForLookup, holder.Contact, get)
		}
		holder.adviser.Answered(s.point, 1000)
		s.Advance(10 * time.Millisecond)
	}
	return s.peers[size-1].Ask(holder.Node, get).(*wire.Answer).Advice.Hot()
}
