package publish

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// newCrowdedScene has so many IDs stand where the 8 closest members are expected. All have the default upload cap.
func newCrowdedScene(seed uint64, ids int, how func(*rpc.Inquiry)) *scene {
	const members = 480
	net := rpctest.New(seed)
	net.UploadCap = 100_000
	return sceneOn(net, members, func(net *rpctest.Network, point keyspace.Point) []*rpctest.Node {
		crowd := net.Scatter(ids, keyspace.Ball{Centre: point, Radius: keyspace.Radius(8, members)})
		serve(crowd, how)
		return crowd
	})
}

func TestACrowdThatIsSilentDoesNotStopAPublish(t *testing.T) {
	for seed := range uint64(5) {
		s := newCrowdedScene(1+seed, 600, rpctest.Silent)
		o := s.publish(offering())
		if o.Err != nil {
			t.Errorf("with seed %d: %v", 1+seed, o.Err)
		}
		for i, r := range o.Receipts {
			if r.Peer != s.holders[i].Key {
				t.Errorf("receipt %d is not that of the honest member in that place", i)
			}
		}
	}
}

func TestACrowdThatIsSilentDoesNotStopAPublishWithoutACap(t *testing.T) {
	const members = 480
	s := newSceneOf(members, func(net *rpctest.Network, point keyspace.Point) []*rpctest.Node {
		crowd := net.Scatter(600, keyspace.Ball{Centre: point, Radius: keyspace.Radius(8, members)})
		serve(crowd, rpctest.Silent)
		return crowd
	})
	if o := s.publish(offering()); o.Err != nil {
		t.Error(o.Err)
	}
}

var noRoom = rpctest.Always(&wire.Refusal{Reason: wire.Full})

func TestACrowdThatIsSilentDoesNotHideTheMembersWhoWerePassedOver(t *testing.T) {
	for seed := range uint64(5) {
		s := newCrowdedScene(1+seed, 600, rpctest.Silent)
		serve(s.holders[:13], noRoom)
		if o := s.publish(offering()); !errors.Is(o.Err, ErrNotSaved) {
			t.Errorf("with seed %d the error is %v", 1+seed, o.Err)
		}
	}
}

// expectFindable checks that a caller has heard within 10 s that its record is not saved and can be found, and that
// this is so: a quorum of members have signed for it at salted homes, and hold it there.
func (s *scene) expectFindable(t *testing.T) {
	t.Helper()
	began := s.Now()
	o := s.publish(offering())
	if !errors.Is(o.Err, ErrNotSaved) || !errors.Is(o.Err, ErrObstructed) || !errors.Is(o.Err, ErrFewHolders) {
		t.Fatalf("the error is %v", o.Err)
	}
	if took := s.Now().Sub(began); took > 10*time.Second {
		t.Errorf("it took %v", took)
	}
	holders := 0
	for node, store := range s.stores {
		for b := range store.Salted() {
			c, _ := store.Get(b.Point, b.Place().Owner)
			signed := func(r record.Receipt) bool {
				return r.Peer == node.Key && r.Covers(c.Record, s.env.Network, s.env.Verify)
			}
			if slices.ContainsFunc(o.Receipts, signed) {
				holders++
				break
			}
		}
	}
	if holders < record.Quorum {
		t.Errorf("%d of %d receipts are from members who hold the record at a salted home", holders, len(o.Receipts))
	}
}

// Two histories look alike to the owner. In one, all who refuse are an attacker's, and every honest member would sign.
// In the other, 13 of them are honest members with full disks, and "saved" would be false. So the record is
// not called saved in either.
func TestAPublishIntoACrowdThatWillNotSignSoonEndsAsFindable(t *testing.T) {
	catchingUp := rpctest.Always(&wire.Refusal{Reason: wire.CatchingUp})
	for _, ids := range []int{30, 60, 600} {
		newCrowdedScene(1, ids, noRoom).expectFindable(t)
		newCrowdedScene(1, ids, catchingUp).expectFindable(t)
	}
}

// Two histories look alike to an owner whose upload cap lets it ask only some of a crowd in its time. In one, all are
// silent. In the other, 13 of those whom it has not asked are reachable, and "saved" would be false.
func TestAPublishIntoASilentCrowdThatIsTooLargeToAskSoonEndsAsFindable(t *testing.T) {
	for _, ids := range []int{1200, 10_000} {
		newCrowdedScene(1, ids, rpctest.Silent).expectFindable(t)
	}
}

// besideAPack has 600 IDs stand in a tenth of each cell from the 14th to the 20th, which proves a crowd. They refuse.
func besideAPack(seed uint64) *scene {
	const members = 480
	return sceneOn(rpctest.New(seed), members, func(net *rpctest.Network, point keyspace.Point) (crowd []*rpctest.Node) {
		for cell := 14.0; cell < 20; cell++ {
			centre := point ^ keyspace.Point(keyspace.Radius(cell+0.5, members))
			crowd = append(crowd, net.Scatter(100, keyspace.Ball{Centre: centre, Radius: keyspace.Radius(0.1, members)})...)
		}
		serve(crowd, noRoom)
		return crowd
	})
}

func TestACrowdBesideAKeyDoesNotKeepItFromBeingSaved(t *testing.T) {
	for seed, judged := uint64(1), 0; judged < 5; seed++ {
		s := besideAPack(seed)
		// By chance the eighth honest member may stand beyond the pack, whose IDs are then among the closest 20.
		if offering().Key.Point(s.env.Network, 0).To(s.holders[record.Quorum-1].Position) > keyspace.Radius(14.4, 480) {
			if err := s.publish(offering()).Err; err != nil && !errors.Is(err, ErrFewHolders) {
				t.Errorf("with seed %d the record is not even findable: %v", seed, err)
			}
			continue
		}
		judged++
		if o := s.publish(offering()); o.Err != nil {
			t.Errorf("with seed %d: %v", seed, o.Err)
		}
	}
}

func TestACrowdBesideAKeyDoesNotHideTheMembersWhoWerePassedOver(t *testing.T) {
	for seed := range uint64(5) {
		s := besideAPack(1 + seed)
		serve(s.holders[:7], noRoom)
		serve(s.holders[7:13], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
		if o := s.publish(offering()); !errors.Is(o.Err, ErrNotSaved) {
			t.Errorf("with seed %d the error is %v", 1+seed, o.Err)
		}
	}
}

func TestMembersWhoAreCatchingUpInAHomeThatChanceHasFilledAreWaitedFor(t *testing.T) {
	const members, extra = 480, 10
	s := newCrowdedScene(1, extra, rpctest.Silent)
	point := offering().Key.Point(s.env.Network, 0)
	home := keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, members)}
	behind := slices.DeleteFunc(slices.Clone(s.holders[:16]), func(node *rpctest.Node) bool { return !home.Has(node.Position) })
	serve(behind, rpctest.Always(&wire.Refusal{Reason: wire.CatchingUp}))
	s.env.After(15*time.Second, func() { s.behave(behind) })
	if o := s.publish(offering()); o.Err != nil {
		t.Errorf("with %d of them: %v", len(behind), o.Err)
	}
}

func TestACrowdDoesNotKeepAnOldOfferFromBeingRenewedAfterARestart(t *testing.T) {
	catchingUp := rpctest.Always(&wire.Answer{Filling: true})
	for name, how := range map[string]func(*rpc.Inquiry){"silent": rpctest.Silent, "full": noRoom, "behind": catchingUp} {
		for _, ids := range []int{60, 2000} {
			s, in := newCrowdedScene(1, ids, how), offering()
			var row ledger.Row
			writer, offers := in.word()
			row.Say(writer, offers, ledger.Date{Time: s.Now().Add(-2 * record.MaxLag), Agreed: true})
			s.restart([]disk.Entry{{Key: string(in.Key.Append(nil)), Value: row.Encode(false)}})
			s.Until(Deadline, func() bool { return !s.Latest(in.Key).IsZero() })
			if s.Latest(in.Key).IsZero() {
				t.Errorf("nothing is signed among %d IDs that are %s", ids, name)
			}
		}
	}
}

func TestAPublishThatRunsOutOfTimeInACrowdTellsOfTheAttack(t *testing.T) {
	s := newCrowdedScene(1, 600, rpctest.Silent)
	var o Outcome
	job := &rpc.Job{Purpose: wire.ForPublish, Waited: Deadline - time.Second}
	s.Publish(job, offering(), func(outcome Outcome) { o = outcome })
	s.Until(Deadline, func() bool { return job.Over })
	if !errors.Is(o.Err, errSilence) || !o.Attacked {
		t.Errorf("the error is %v, and attacked is %t", o.Err, o.Attacked)
	}
}
