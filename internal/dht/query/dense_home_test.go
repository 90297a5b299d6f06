package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that a key's seniors keep their places, however many IDs are placed around it.

const denseSceneSize = 3000

// place has so many IDs stand within the given number of cells of the key, where they all list a page of decoys.
func (s *scene) place(ids int, cells float64) (placed []*rpctest.Node) {
	ball := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(cells)}
	placed = s.Scatter(ids, ball)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(placed, decoys...)
	return placed
}

// listSinceLong has the reader list the placed as if they had always been there.
func (s *scene) listSinceLong(placed []*rpctest.Node) {
	us := s.Add(1)
	m, book := membershiptest.NewGrid(slices.Concat(s.nodes, placed)).Settle(us)
	s.members, s.Finder.Directory = m, routing.NewTable(s.Finder.Env, m, book)
}

// holders are those who stand near the key's own home.
func (s *scene) holders() []*rpctest.Node { return s.nodes[:2*membership.HomeSize] }

func (s *scene) expectSeniors(t *testing.T, ids int, real []record.Record) (page []record.Record) {
	t.Helper()
	a, _ := s.read(Query{})
	if seniors := real[:min(len(real), wire.MaxLimit/2)]; among(seniors, a.Records) < len(seniors) {
		t.Errorf("among %d placed IDs, the page has %d of %d seniors (%v)", ids, among(seniors, a.Records), len(seniors), a.Err)
	}
	return a.Records
}

func TestSaltedHomesDecideThePageAtEveryDensityAtWhichLiarsCouldWinIt(t *testing.T) {
	t.Parallel()
	for _, ids := range []int{24, 40, 60, 90, 150, 400} {
		s := newScene(denseSceneSize)
		real, _ := s.versions(2 * wire.MaxLimit)
		s.hold(s.nodes, real...)
		s.listSinceLong(s.place(ids, membership.HomeSize))
		if page := s.expectSeniors(t, ids, real); among(page, real) < wire.MaxLimit-1 {
			t.Errorf("%d placed IDs have %d places", ids, len(page)-among(page, real))
		}
	}
}

func TestTheMembersWhoWereThereBeforeACrowdDecideThePageUntilItIsCopied(t *testing.T) {
	t.Parallel()
	for _, ids := range []int{24, 60, 150, 400} {
		s := newScene(denseSceneSize)
		real, _ := s.versions(2 * wire.MaxLimit)
		s.hold(s.holders(), real...)
		for _, node := range s.place(ids, membership.HomeSize) {
			s.members.Admit(membershiptest.Announce(node))
		}
		s.expectSeniors(t, ids, real)
	}
}

func TestAKeyThatFitsADenseHomeIsFoundThoughItIsKeptNowhereElse(t *testing.T) {
	t.Parallel()
	for owners, ids := range map[int]int{1: 55, 2: 16} {
		s := newScene(denseSceneSize)
		real, _ := s.versions(owners)
		s.hold(s.holders(), real...)
		s.listSinceLong(s.place(ids, membership.HomeSize))
		s.expectSeniors(t, ids, real)
	}
}

func TestIDsThatArePackedTogetherHaveOnlyAFewVotes(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	real, _ := s.versions(2 * wire.MaxLimit)
	s.hold(s.holders(), real...)
	s.listSinceLong(s.place(60, 0.5))
	s.expectSeniors(t, 60, real)
}

func TestIDsThatFillAHomeToJustBelowTheLimitDoNotOutvoteAThirdOfIt(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	ball := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(membership.HomeSize)}
	s.nodes = slices.DeleteFunc(s.nodes, func(node *rpctest.Node) bool { return ball.Has(node.Position) })
	honest := s.Scatter(11, keyspace.Ball{Centre: ball.Centre, Radius: ball.Radius.Times(0.9)})
	real, _ := s.versions(2 * wire.MaxLimit)
	s.hold(honest, real...)
	s.listSinceLong(append(s.place(20, 0.9*membership.HomeSize), honest...))
	s.expectSeniors(t, 20, real)
}

func TestADenseHomeStillAnswersIfItsSaltedHomesDoNot(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	real, _ := s.versions(2 * wire.MaxLimit)
	serve(s.nodes, rpctest.Silent)
	s.hold(s.holders(), real...)
	s.listSinceLong(s.place(20, membership.HomeSize))
	s.expectSeniors(t, 20, real)
}

func TestADenseSaltedHomeIsNotTrustedBecauseOnlyItsLiarsHavePages(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	real, _ := s.versions(2 * wire.MaxLimit)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, real...)
	placed := s.place(60, membership.HomeSize)
	for home := record.Home(1); home <= 3; home++ {
		ball := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, home), Radius: s.members.Radius(membership.HomeSize)}
		s.hold(rpctest.Closest(ball.Centre, s.nodes)[:2*membership.HomeSize])
		placed = append(placed, s.Scatter(50, ball)...)
	}
	s.hold(placed, decoys...)
	s.listSinceLong(placed)
	s.expectSeniors(t, len(placed), real)
}

// An update reaches the salted homes only when holders copy it, which overloaded ones put off.
func TestSaltedHomesDoNotVouchForVersionsWhileTheKeysOwnHomeIsTooBusyToShowNewerOnes(t *testing.T) {
	t.Parallel()
	for _, busyFor := range []time.Duration{4 * time.Second, time.Hour} {
		s := newScene(denseSceneSize)
		older, newer := s.versions(2 * wire.MaxLimit)
		s.hold(s.nodes, older...)
		s.hold(s.holders(), newer...)
		// These are honest too. They have seen the owners come in another order, so the reader goes further.
		placed, reversed := s.place(20, membership.HomeSize), slices.Clone(newer)
		slices.Reverse(reversed)
		s.hold(placed, reversed...)
		s.listSinceLong(placed)
		began := s.Now()
		for _, node := range slices.Concat(s.holders(), placed) {
			answer := node.Serve
			node.Serve = func(q *rpc.Inquiry) {
				get, isGet := q.Body.(*wire.Get)
				if followsUp := isGet && len(get.Have) > 0; !followsUp || s.Since(began) > busyFor {
					answer(q)
				}
			}
		}
		a, _ := s.read(Query{})
		if old := among(older, a.Records); old > 0 || (busyFor < Deadline && among(newer, a.Records) < wire.MaxLimit/2) {
			t.Errorf("beside a home that is busy for %v, %d of %d records are old (%v)", busyFor, old, len(a.Records), a.Err)
		}
	}
}

func TestOneSaltedHomeWithTheWrongOrderCostsNoSeniorItsPlace(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	real, _ := s.versions(10 * wire.MaxLimit)
	decoys, _ := s.versions(wire.MaxLimit)
	reversed := slices.Clone(real)
	slices.Reverse(reversed)
	s.hold(s.nodes, real...)
	for home := record.Home(1); home <= 4; home++ {
		members := rpctest.Closest(key.Point(s.Finder.Env.Network, home), s.nodes)[:2*membership.HomeSize]
		if home == 1 {
			s.hold(members, reversed...)
		}
		s.hold(members[:enoughVoters], decoys...)
	}
	s.listSinceLong(s.place(150, membership.HomeSize))
	for range 8 {
		s.expectSeniors(t, 150, real)
	}
}

// Holders with many keys can take longer to copy one than its crowd stays junior.
func TestSaltedHomesThatWereNeverWrittenDoNotSpeakForSlowHoldersAtTheEdgeOfACrowd(t *testing.T) {
	t.Parallel()
	for owners, want := range []error{ErrNotFound, nil} {
		for _, lag := range []time.Duration{2 * patience, 2 * time.Second} {
			s := newScene(denseSceneSize)
			real, _ := s.versions(owners)
			s.hold(s.holders(), real...)
			for _, node := range s.holders() {
				node.Lag = lag
			}
			crowd := s.place(200, 8)
			s.hold(crowd)
			s.listSinceLong(crowd)
			a, took := s.read(Query{})
			if !errors.Is(a.Err, want) || !a.Attacked || took > 5*time.Second {
				t.Errorf("with holders %v late, %d of %d records came after %v (%v)", lag, len(a.Records), owners, took, a.Err)
			}
		}
	}
}

func TestAWalkDoesNotEndAtSaltedHomesThatAreStillBeingWritten(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	real, _ := s.versions(2 * wire.MaxLimit)
	for _, home := range record.Level(1) {
		point := key.Point(s.Finder.Env.Network, home)
		for _, node := range rpctest.Closest(point, s.nodes)[:2*membership.HomeSize] {
			server := storage.NewServer(node.Env, node.Endpoint, disk.NewJournal(node.Env, new([]disk.Entry)), 1<<30)
			for _, r := range real {
				server.Put(s.Now(), storage.Copy{Record: r, Point: point, Home: home})
			}
			usual := node.Serve
			node.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok && get.Point == point {
					server.ServeGet(q, get, storage.Replica)
				} else {
					usual(q)
				}
			}
		}
	}
	s.listSinceLong(s.surround())
	for _, want := range []error{ErrUnsure, nil} {
		began := s.Now()
		all, err := s.walk(0)
		if !errors.Is(err, want) || among(real, all) < len(real) || s.Since(began) > 5*time.Second {
			t.Errorf("%d owners came in %v, and then %v in place of %v", among(real, all), s.Since(began), err, want)
		}
		s.Advance(3 * time.Minute)
	}
}
