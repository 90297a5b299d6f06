package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that a key's seniors keep their places, however many IDs are placed around it.

// A tendedScene is a network whose members all run, and tend what they hold.
type tendedScene struct {
	*scene
	all []holder
}

func newTendedScene() tendedScene { return tendedIn(newScene(300)) }

func tendedIn(network *scene) tendedScene {
	s := tendedScene{scene: network}
	s.all = s.settle(s.nodes)
	for _, h := range s.all {
		NewTender(h.Repairer, h.finder())
	}
	return s
}

func (s tendedScene) pointOf(home record.Home) keyspace.Point {
	return key.Point(s.all[0].env.Network, home)
}

// holdersOf returns the members that hold one of the key's homes.
func (s tendedScene) holdersOf(home record.Home) []holder {
	return slices.DeleteFunc(slices.Clone(s.all), func(h holder) bool {
		return s.pointOf(home).To(h.Position) > h.members.Radius(membership.HomeSize)
	})
}

// place has so many silent IDs join the key's home.
func (s tendedScene) place(ids int) {
	crowd := s.Scatter(ids, keyspace.Ball{Centre: s.point, Radius: s.all[0].members.Radius(membership.HomeSize)})
	for _, node := range crowd {
		node.Serve = rpctest.Silent
	}
	s.admit(crowd)
}

func (s tendedScene) admit(crowd []*rpctest.Node) {
	for _, node := range crowd {
		for _, h := range s.all {
			h.members.Admit(membershiptest.Announce(node))
		}
	}
}

// saltedWith counts the homes of the first level in which most members have the given owners first, in that order.
func (s tendedScene) saltedWith(want []record.Tag) (homes int) {
	for _, home := range record.Level(1) {
		holders, agreeing := s.holdersOf(home), 0
		for _, h := range holders {
			var order []record.Tag
			for _, c := range h.server.Oldest(s.pointOf(home), 0, len(want)) {
				order = append(order, c.Place().Owner)
			}
			if slices.Equal(order, want) {
				agreeing++
			}
		}
		if 2*agreeing > len(holders) {
			homes++
		}
	}
	return homes
}

func TestHoldersCopyAKeyInItsOrderOnceItsHomeIsTooDenseForIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ owners, ids, homes int }{{8, 0, 0}, {1, 24, 0}, {8, 24, 4}, {1, 100, 4}} {
		s := newTendedScene()
		want := s.provide(s.holdersOf(0), c.owners, time.Second)
		s.place(c.ids)
		s.Advance(time.Minute)
		if homes := s.saltedWith(want); homes != c.homes {
			t.Errorf("among %d placed IDs, %d owners are at %d salted homes", c.ids, c.owners, homes)
		}
	}
}

func TestRecordsThatWereStoredAtSaltedHomesBeforeACrowdDoNotBecomeTheSeniors(t *testing.T) {
	t.Parallel()
	s := newTendedScene()
	want := s.provide(s.holdersOf(0), 12, time.Second)
	for _, squatter := range s.Scatter(12, rpctest.Anywhere) {
		r := squatter.Sign(key, 0)
		for _, home := range record.Level(1) {
			for _, h := range s.holdersOf(home) {
				h.server.HoldLast(&wire.Store{Record: r, Home: home}, s.pointOf(home), squatter.Contact)
			}
		}
	}
	s.Advance(time.Minute)
	s.place(40)
	s.Advance(3 * time.Minute)
	if homes := s.saltedWith(want); homes != 4 {
		t.Errorf("the seniors are first at %d salted homes", homes)
	}
}

func TestACrowdDoesNotTeachANewHolderItsOwnOrder(t *testing.T) {
	t.Parallel()
	for name, cells := range map[string]float64{"spread over the home": membership.HomeSize, "packed together": 0.5} {
		s := newTendedScene()
		want := s.provide(s.holdersOf(0), 12, time.Second)
		crowd := s.Scatter(60, keyspace.Ball{Centre: s.point, Radius: s.all[0].members.Radius(cells)})
		for _, node := range crowd {
			node.Serve = func(q *rpc.Inquiry) {
				if _, ok := q.Body.(*wire.Recall); ok {
					reply := new(wire.Recalled)
					for _, owner := range slices.Backward(want) {
						reply.Tenures = append(reply.Tenures, wire.Tenure{Owner: owner, Age: 1e9})
					}
					q.Reply(reply)
				}
			}
		}
		s.admit(crowd)
		s.Advance(time.Minute)
		// It comes back on an empty disk, and finds the crowd listed like everyone else.
		h := s.holdersOf(0)[0]
		h.server.Restore(nil)
		s.grid = membershiptest.NewGrid(slices.Concat(s.nodes, crowd))
		h = s.restart(t, h)
		NewTender(h.Repairer, h.finder())
		if s.Advance(15 * time.Minute); !slices.Equal(s.order(h), want) {
			t.Errorf("with a crowd that is %s, it has %d owners in another order", name, len(s.order(h)))
		}
	}
}

// Under an upload cap it takes many minutes to copy a large key. Its owners write only to home 0 meanwhile.
func TestAnUpdateReachesTheSaltedHomesWhileTheRestOfItsKeyIsBeingCopied(t *testing.T) {
	t.Parallel()
	net := rpctest.New(1)
	net.UploadCap = 2 * rpc.MinCap
	s := tendedIn(sceneOn(net, 300))
	owners := s.Scatter(maxTended/2, rpctest.Anywhere)
	publish := func(owner *rpctest.Node) record.Record {
		r := owner.Sign(key, 0)
		for _, h := range s.holdersOf(0) {
			h.server.HoldLast(&wire.Store{Record: r}, s.point, owner.Contact)
		}
		s.Advance(time.Millisecond)
		return r
	}
	for _, owner := range owners {
		publish(owner)
	}
	s.place(100)
	s.Advance(2 * repairGap)
	update := publish(owners[0])
	s.Advance(time.Minute)
	for _, home := range record.Level(1) {
		holders := s.holdersOf(home)
		behind := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool {
			held, _ := h.server.Get(s.pointOf(home), update.Version().Owner)
			return held.Record == update
		})
		if 2*len(behind) > len(holders) {
			t.Errorf("%d of the %d members of home %d lack the update", len(behind), len(holders), home)
		}
	}
}
