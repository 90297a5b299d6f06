package driver

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

func TestEachRequestHasItsReplyOpenedOnceAndNothingElseIs(t *testing.T) {
	for _, first := range []uint64{5, idBlock - 1, 1<<63 + idBlock - 20} {
		var a asked
		peer := identity.Key{1}
		a.note([]rpc.Asked{{Peer: peer, ID: first, Requests: 48}})
		for round := range 2 {
			for id := first - 3; id < first+2*idBlock; id++ {
				want := round == 0 && id >= first && id < first+48
				if key, ok := a.take(id); ok != want || (ok && key != peer) {
					t.Fatalf("in round %d, ID %d after %d gives %t", round, id, first, ok)
				}
			}
		}
	}
}

func TestAFullNodeRefusesWithoutItsLockAndEndsEveryCallWhenItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := []files.Contact{{Key: identityOf(2).Secret.Key(), Host: "10.0.0.2", Port: 7500}}
		d := start(t, Config{
			Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: new(gatedDisk), Bootstrap: silent,
		})
		find := func(i int) error {
			keys := []record.Key{record.ProvidersOf([]byte{byte(i), byte(i >> 8)})}
			return d.Find(context.Background(), dht.Search{Keys: keys}, nil).Err
		}
		var calls sync.WaitGroup
		for i := 0; !d.IsFull(); i++ {
			if i > 2000 {
				t.Fatal("it never fills")
			}
			calls.Go(func() {
				if err := find(i); !errors.Is(err, dht.ErrStopped) {
					t.Errorf("call %d ended with %v", i, err)
				}
			})
			synctest.Wait()
		}
		d.Inspect(func(*dht.Peer, time.Time) {
			if err := find(0); !errors.Is(err, dht.ErrBusy) {
				t.Errorf("one more call got %v", err)
			}
		})
		d.Close()
		calls.Wait()
		if err := find(0); !errors.Is(err, dht.ErrStopped) {
			t.Errorf("a call after the end got %v", err)
		}
	})
}
