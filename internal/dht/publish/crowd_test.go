package publish

import (
	"errors"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/knownbug"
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

// The next two tests are one history to the owner: 600 members refuse. If 13 of them are honest, or if being reachable is all that
// counts, the signers are not among the closest 20. If all are an attacker's, the record should be saved.
func amongRefusers() Outcome { return newCrowdedScene(1, 600, noRoom).publish(offering()) }

func TestARecordIsNotCalledSavedIfACrowdWithHonestMembersInItRefuses(t *testing.T) {
	if o := amongRefusers(); !errors.Is(o.Err, ErrNotSaved) {
		t.Errorf("the error is %v", o.Err)
	}
}

func TestACrowdThatWillNotSignDoesNotStopAPublish(t *testing.T) {
	knownbug.Shows(t, "P11", errors.Is(amongRefusers().Err, ErrNotSaved), "the record is not called saved, though every honest member would sign")
}

func TestASilentCrowdThatIsTooLargeToAskDoesNotStopAPublish(t *testing.T) {
	o := newCrowdedScene(1, 1200, rpctest.Silent).publish(offering())
	knownbug.Shows(t, "P11", errors.Is(o.Err, ErrNotSaved), "the record is not called saved, though every honest member would sign")
}
