package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAHolderThatHasDeclinedMoreKeysThanItRemembersVouchesForNoneOfThem(t *testing.T) {
	net := rpctest.New(1)
	holder, owner := net.Add(1), net.Add(2)
	s := NewServer(holder.Env, holder.Endpoint, disk.NewJournal(holder.Env, new([]disk.Entry)), 1)
	var points []keyspace.Point
	decline := func(keys int) {
		for range keys {
			key := record.ProvidersOf([]byte{byte(len(points)), byte(len(points) >> 8)})
			point := key.Point(holder.Env.Network, 0)
			if _, err := s.Hold(&wire.Store{Record: owner.Sign(key, 0)}, point, owner.Contact); !errors.Is(err, ErrFull) {
				t.Fatal(err)
			}
			points = append(points, point)
		}
	}
	outgrown := func(points ...keyspace.Point) (n int) {
		for _, point := range points {
			if a, _ := s.answerAs(Replica, &wire.Get{Point: point}, wire.MaxDatagram); a.Outgrown {
				n++
			}
		}
		return n
	}
	decline(3 * declinedPoints)
	net.Advance(declinedFor - time.Minute)
	if n := outgrown(points...); n != len(points) {
		t.Errorf("it says so of %d of the %d keys that it has declined", n, len(points))
	}
	net.Advance(time.Minute + sweepPeriod)
	decline(declinedPoints / 2)
	if old := points[:3*declinedPoints]; outgrown(old...) > 0 || outgrown(points[len(old):]...) != declinedPoints/2 {
		t.Error("an hour later it does not tell the keys that it has just declined from the others")
	}
}
