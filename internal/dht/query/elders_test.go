package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that an update shows, although a crowd has come and its owner did not see that.

// updatedBeforeACrowd returns a scene in which only the key's own holders have the newer versions.
// The salted homes have the older, and so have 400 IDs that have just been listed.
func updatedBeforeACrowd(owners int) (s *scene, older, newer []record.Record) {
	s = newScene(denseSceneSize)
	older, newer = s.versions(owners)
	s.hold(s.nodes, older...)
	s.hold(s.holders(), newer...)
	s.surround(older...)
	return s, older, newer
}

// interrupt has nodes serve in another way for a time.
func (s *scene) interrupt(nodes []*rpctest.Node, span time.Duration, meanwhile func(*rpc.Inquiry)) {
	began := s.Now()
	for _, node := range nodes {
		usual := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if s.Since(began) < span {
				meanwhile(q)
			} else {
				usual(q)
			}
		}
	}
}

func sayBusy(q *rpc.Inquiry) { q.Refuse(wire.Busy) }

func TestAnUpdateShowsBesideANewCrowdThoughItsHoldersCannotAnswerAtFirst(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]func(*rpc.Inquiry){"busy": sayBusy, "silent": rpctest.Silent} {
		for _, replayers := range []int{0, 7} {
			s, older, newer := updatedBeforeACrowd(3)
			s.interrupt(s.holders(), 1500*time.Millisecond, how)
			s.hold(s.nodes[:replayers], older...)
			a, took := s.read(Query{})
			if among(a.Records, newer) != len(newer) || took > 5*time.Second {
				t.Errorf("with %s holders and %d replayers, %d records were up to date after %v (%v)",
					name, replayers, among(a.Records, newer), took, a.Err)
			}
		}
	}
}

// withHomeOf returns a scene in which the key's home has so many members. They are the first of its nodes.
func withHomeOf(members int) *scene {
	s := newScene(denseSceneSize)
	home := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(membership.HomeSize)}
	s.nodes = slices.DeleteFunc(s.nodes, func(node *rpctest.Node) bool { return home.Has(node.Position) })
	// A crowd adds to the estimate of the network's size, which narrows the home.
	home.Radius = home.Radius.Times(0.8)
	s.nodes = append(s.Scatter(members, home), s.nodes...)
	s.listSinceLong(nil)
	return s
}

// surround has 400 IDs that hold the given records come to the key's home.
func (s *scene) surround(records ...record.Record) (crowd []*rpctest.Node) {
	crowd = s.place(400, membership.HomeSize)
	s.hold(crowd, records...)
	for _, node := range crowd {
		s.members.Admit(membershiptest.Announce(node))
	}
	return crowd
}

func TestSaltedHomesDoNotSpeakForTheBusyHoldersBesideANewCrowd(t *testing.T) {
	t.Parallel()
	s, older, _ := updatedBeforeACrowd(3)
	serve(s.holders(), sayBusy)
	s.hold(s.nodes[:5], older...)
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
		t.Errorf("%d old records came (%v)", among(a.Records, older), a.Err)
	}
}

func TestNoOldVersionComesWhileANewCrowdKeepsTheHonestEldersFromAnswering(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*rpc.Inquiry){"busy": sayBusy, "silent": rpctest.Silent}
	for _, c := range []struct {
		honest            string
		elders, replayers int
	}{
		{"busy", 24, 0}, {"busy", 24, 8}, {"busy", 24, 9}, {"busy", 24, 12}, {"busy", 40, 12}, {"busy", 40, 20},
		{"silent", 24, 0}, {"silent", 24, 5}, {"silent", 24, 9}, {"silent", 40, 9},
	} {
		s := withHomeOf(c.elders)
		older, _ := s.versions(1)
		s.hold(s.nodes, older...)
		serve(s.nodes[c.replayers:c.elders], ways[c.honest])
		s.surround(older...)
		if a, took := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
			t.Errorf("%+v: %d old records came after %v (%v)", c, len(a.Records), took, a.Err)
		}
	}
}

func TestAKeyIsFoundBesideANewCrowdThoughMostOfItsEldersAreGoneOrLie(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*rpc.Inquiry){"busy": sayBusy, "silent": rpctest.Silent}
	for _, c := range []struct {
		others         string
		elders, honest int
	}{{"busy", 24, 14}, {"busy", 24, 13}, {"busy", 40, 21}, {"silent", 24, 10}, {"silent", 40, 10}, {"silent", 15, 6}} {
		s := withHomeOf(c.elders)
		older, newer := s.versions(3)
		s.hold(s.nodes, older...)
		s.hold(s.nodes[:c.honest], newer...)
		serve(s.nodes[c.honest:c.elders], ways[c.others])
		s.surround(older...)
		if a, took := s.read(Query{}); !slices.Equal(a.Records, newer) || took > 5*time.Second {
			t.Errorf("%+v: %d new records came after %v (%v)", c, among(a.Records, newer), took, a.Err)
		}
	}
}

// Elders who are gone look just like those who are flooded, and those may have an update.
func TestAKeyWhoseEldersAreGoneIsFoundOnceItsCrowdIsNoLongerNew(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{20, 2 * membership.HomeSize} {
		s := newScene(denseSceneSize)
		older, newer := s.versions(3)
		s.hold(s.nodes, newer...)
		serve(s.nodes[:gone], rpctest.Silent)
		crowd := s.surround(older...)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
			t.Errorf("beside a new crowd, %d records came without %d holders (%v)", len(a.Records), gone, a.Err)
		}
		s.listSinceLong(crowd)
		if a, took := s.read(Query{}); !slices.Equal(a.Records, newer) || took > 5*time.Second {
			t.Errorf("without %d holders, %d records came after %v (%v)", gone, len(a.Records), took, a.Err)
		}
	}
}

func TestADecoyAtTheSaltedHomesDoesNotEndTheWaitForSlowHolders(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{2 * patience, 2 * time.Second} {
		s := newScene(denseSceneSize)
		real, _ := s.versions(1)
		decoy, _ := s.versions(1)
		s.hold(s.nodes, decoy...)
		s.hold(s.holders(), real...)
		for _, node := range s.holders() {
			node.Lag = lag
		}
		crowd := s.place(200, 8)
		s.hold(crowd)
		s.listSinceLong(crowd)
		if a, took := s.read(Query{}); among(a.Records, real) == 0 || took > 5*time.Second {
			t.Errorf("with holders %v late, %d real records came after %v (%v)", lag, among(a.Records, real), took, a.Err)
		}
	}
}

// joinAfter makes the reader a member that has fetched its list since the crowd came. The others have seen it come.
func (s *scene) joinAfter(crowd []*rpctest.Node) {
	table := s.Finder.Directory.(*routing.Table)
	for _, node := range s.nodes {
		usual := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if find, ok := q.Body.(*wire.Find); ok {
				q.Reply(table.Serve(q, find))
			} else {
				usual(q)
			}
		}
	}
	s.listSinceLong(crowd)
}

func TestAWalkBesideANewCrowdIsWholeOrFailsWhileTheKeyIsBeingCopied(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		elders           int
		newcomer, silent bool
	}{{24, true, false}, {24, true, true}, {38, false, false}, {38, false, true}, {38, true, true}} {
		s := withHomeOf(c.elders)
		real, _ := s.versions(3 * wire.MaxLimit)
		s.hold(s.nodes, real[:wire.MaxLimit]...)
		elders := s.nodes[:c.elders]
		s.hold(elders, real...)
		if c.silent {
			// A flooded holder lists its page, and then has no uplink left for the records.
			tamper(elders, func(get *wire.Get, a *wire.Answer) bool {
				if get.After > 0 {
					a.Records = nil
				}
				return get.Limit > 0 && len(get.Have) == 0
			})
		}
		if crowd := s.surround(); c.newcomer {
			s.joinAfter(crowd)
		}
		if !c.silent {
			s.interrupt(elders, 2*time.Second, rpctest.Silent)
		}
		all, err := s.walk(0)
		failedRightly := c.silent && errors.Is(err, ErrTimedOut)
		if among(real, all) < len(real) && !failedRightly {
			t.Errorf("%+v: the walk ended with %d of %d owners (%v)", c, among(real, all), len(real), err)
		}
	}
}
