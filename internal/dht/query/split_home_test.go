package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of a home in which liars and honest members give different pages.

// homeNodes returns the members of one of the key's homes.
func (s *scene) homeNodes(home record.Home) []*rpctest.Node {
	ball := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, home), Radius: s.members.Radius(membership.HomeSize)}
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *rpctest.Node) bool { return !ball.Has(node.Position) })
}

// splitScene has a key with 40 owners at all its homes, and 40 placed IDs that list the first 20 to every reader.
func splitScene() (s *scene, real []record.Record, placed []*rpctest.Node) {
	s = newScene(denseSceneSize)
	real, _ = s.versions(2 * wire.MaxLimit)
	s.hold(s.nodes, real...)
	placed = s.place(40, membership.HomeSize)
	s.hold(placed, real[:wire.MaxLimit]...)
	s.listSinceLong(placed)
	return s, real, placed
}

// expectFairLottery expects the last 20 of 40 owners to have about their two thirds of the lottery.
func (s *scene) expectFairLottery(t *testing.T, real []record.Record) {
	t.Helper()
	const readings = 12
	places := 0
	for range readings {
		places += among(s.expectSeniors(t, 0, real), real[wire.MaxLimit:])
	}
	if places < readings*5 {
		t.Errorf("the latecomers had %d of %d places", places, readings*10)
	}
}

func TestLiarsWhoAlwaysListTheSameOwnersDoNotFixTheLottery(t *testing.T) {
	t.Parallel()
	s := withHomeOf(32)
	real, _ := s.versions(2 * wire.MaxLimit)
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:20], real[:wire.MaxLimit]...)
	s.expectFairLottery(t, real)
}

func TestADenseHomeThatIsSplitAboutTheLotteryLeavesItToTheSaltedHomes(t *testing.T) {
	t.Parallel()
	s, real, _ := splitScene()
	s.hold(s.holders()[12:], real[:wire.MaxLimit]...)
	s.expectFairLottery(t, real)
}

func TestASeniorThatBothSidesListKeepsItsPlaceThoughItWasCopiedLate(t *testing.T) {
	t.Parallel()
	s, real, _ := splitScene()
	s.hold(s.nodes[len(s.holders()):], slices.Concat(real[:5], real[6:], real[5:6])...)
	for range 8 {
		s.expectSeniors(t, 40, real)
	}
}

func TestTheSlowestOfFourSaltedHomesIsNotWaitedForItsVote(t *testing.T) {
	t.Parallel()
	s, real, _ := splitScene()
	serve(s.homeNodes(4), rpctest.Silent)
	a, took := s.read(Query{})
	if among(a.Records, real) != wire.MaxLimit || took > time.Second {
		t.Errorf("%d records came after %v (%v)", len(a.Records), took, a.Err)
	}
}

func TestOneHonestHolderOfASplitHomeOutweighsSaltedHomesWithOlderVersions(t *testing.T) {
	t.Parallel()
	s := newScene(denseSceneSize)
	older, newer := s.versions(5 * wire.MaxLimit)
	s.hold(s.nodes, older...)
	s.listSinceLong(s.place(30, membership.HomeSize))
	slices.Reverse(newer)
	s.hold(s.nodes[:1], newer...)
	takes(followUpTime-time.Millisecond, s.nodes[0])
	if a, _ := s.read(Query{}); a.Err != nil || len(a.Records) == 0 || among(a.Records, older) > 0 {
		t.Errorf("%d of %d records are outdated (%v)", among(a.Records, older), len(a.Records), a.Err)
	}
}

func TestOwnersWhomManyListAndAFewCallSeniorsGoAheadOfTheLottery(t *testing.T) {
	t.Parallel()
	s := withHomeOf(28)
	real, _ := s.versions(2 * wire.MaxLimit)
	reordered := slices.Concat(real[10:20], real[:10], real[20:])
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:11], reordered...)
	s.hold(s.nodes[11:22], reordered[:wire.MaxLimit]...)
	for range 4 {
		s.expectSeniors(t, 0, real)
	}
}
