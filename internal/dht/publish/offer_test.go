package publish

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestEightSignersDoNotSaveARecordWhileTheRestOfTheHomeCatchesUp(t *testing.T) {
	s := newScene()
	serve(s.holders[record.Quorum:], rpctest.Always(&wire.Refusal{Reason: wire.CatchingUp}))
	if o := s.publish(offering()); o.Err == nil {
		t.Error("it was saved")
	}
	s.behave(s.holders[record.Quorum : record.Quorum+2])
	if o := s.publish(offering()); o.Err != nil {
		t.Errorf("with ten signers: %v", o.Err)
	}
}

func TestEightWhoMayAllBeLiarsDoNotSaveARecordWhileTheRestAreAway(t *testing.T) {
	s := newSceneOf(40)
	var away []*rpctest.Node
	for group := range slices.Chunk(s.holders, 5) {
		away = append(away, group[1:]...)
	}
	s.lose(away)
	if o := s.publish(offering()); !errors.Is(o.Err, quorum.ErrMayAllLie) || !errors.Is(o.Err, ErrFewHolders) {
		t.Errorf("with a fifth of the listed members, the call ended with %v", o.Err)
	}
	s.behave(away)
	s.lose(nil)
	s.Advance(time.Minute)
	s.Review(func() int { return len(s.holders) })
	if s.Advance(rpc.ReplyWait); s.Totals().Unsaved > 0 {
		t.Error("it is not saved once the others are back")
	}
}

func TestMembersWhoseDisksAreSlowAreNotTakenForGone(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second, time.Hour} {
		s := newSceneOf(9)
		began := s.env.Now()
		for _, node := range s.holders[5:] {
			journal := disk.NewJournal(node.Env, new([]disk.Entry))
			server, usual := storage.NewServer(node.Env, node.Endpoint, journal, 1<<20), node.Serve
			node.Serve = func(q *rpc.Inquiry) {
				if store, ok := q.Body.(*wire.Store); ok {
					server.ServeStore(q, store, func(keyspace.Point) storage.Duty { return storage.Replica })
				} else {
					usual(q)
				}
			}
			node.Env.After(stall, func() { journal.Synced(journal.Written() - journal.Durable()) })
		}
		o := s.publish(offering())
		took, want := s.env.Since(began), error(nil)
		if stall > rpc.ReplyWait {
			want = ErrFewHolders
		}
		if t.Logf("a stall of %v took %v", stall, took); !errors.Is(o.Err, want) || took > 3*time.Second {
			t.Errorf("a stall of %v: %v", stall, o.Err)
		}
	}
}

// A home of 54 is more than chance explains. That does not show which of its members are an attacker's.
func TestSlowMembersOfADenseHomeAreNotPassedOver(t *testing.T) {
	const members, extra, slow = 480, 30, 14
	for seed := range uint64(5) {
		var placed []*rpctest.Node
		s := sceneOn(rpctest.New(1+seed), members, func(net *rpctest.Network, point keyspace.Point) []*rpctest.Node {
			home := keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, members)}
			placed = net.Scatter(extra, home)
			return placed
		})
		s.behave(placed)
		all := rpctest.Closest(offering().Key.Point(s.env.Network, 0), slices.Concat(s.holders, placed))
		for _, node := range all[:slow] {
			node.Lag = 1500 * time.Millisecond
		}
		o := s.publish(offering())
		if o.Err != nil {
			t.Errorf("with seed %d: %v", 1+seed, o.Err)
		}
		for _, r := range o.Receipts {
			if place := slices.IndexFunc(all, func(n *rpctest.Node) bool { return n.Key == r.Peer }); place >= keyspace.K {
				t.Errorf("with seed %d it was saved on the receipt of the member in place %d", 1+seed, place+1)
			}
		}
	}
}
