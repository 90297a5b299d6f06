package driver

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A history has, for each key and owner, the number that no call which begins from now on may go below.
type history struct {
	mu    sync.Mutex
	least map[record.Key]map[identity.Key]uint64
}

func (h *history) note(records ...record.Record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range records {
		if h.least[r.Key()] == nil {
			h.least[r.Key()] = map[identity.Key]uint64{}
		}
		h.least[r.Key()][r.Owner()] = max(h.least[r.Key()][r.Owner()], r.Seq())
	}
}

// find makes a call, and checks it against what was known when it began.
func (h *history) find(t *testing.T, d *Driver, key record.Key, blocked identity.Key) dht.Result {
	h.mu.Lock()
	least := maps.Clone(h.least[key])
	h.mu.Unlock()
	s := dht.Search{Keys: []record.Key{key}, MaySpotCheck: true, Blocked: func(k identity.Key) bool { return k == blocked }}
	result := d.Find(context.Background(), s, nil)
	for _, r := range result.Records {
		if r.Seq() < least[r.Owner()] || r.Owner() == blocked || !r.Live(time.Now()) {
			t.Errorf("a call got number %d after %d, blocked: %t", r.Seq(), least[r.Owner()], r.Owner() == blocked)
		}
	}
	if result.Err != nil {
		t.Errorf("a call failed with %v", result.Err)
	}
	h.note(result.Records...)
	return result
}

func TestShardsKeepEveryPromiseAndStopForACap(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(leastProcessors))
	synctest.Test(t, func(t *testing.T) {
		net, port := new(lan), atomic.Int32{}
		first := []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "10.0.1.1", Port: 7500}}
		var members []*Driver
		for i := byte(1); i <= 70; i++ {
			cfg := Config{Identity: identityOf(i), Socket: net.listen(fmt.Sprintf("10.0.%d.1:7500", i), false), Disk: new(gatedDisk)}
			if cfg.Newborn = true; i > 1 {
				cfg.Bootstrap = first
			} else {
				cfg.Saved = func(keep func(dht.Entry)) error { keep(disk.Founding(true)); return nil }
			}
			cfg.ListenShard = func() (Socket, error) {
				return net.listen(fmt.Sprintf("10.0.%d.1:%d", i, 30000+port.Add(1)), false), nil
			}
			members = append(members, start(t, cfg))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		reader, updater, blocked := members[69], members[1], members[2]
		h := &history{least: map[record.Key]map[identity.Key]uint64{}}
		intents := offers("a", "b", "c", "d", "e", "f")
		publish := func(d *Driver, in dht.Intent) record.Record {
			r := d.Publish(t.Context(), in)
			if r.Err != nil {
				t.Fatal(r.Err)
			}
			return r.Records[0]
		}
		for _, in := range intents {
			publish(updater, in)
			publish(blocked, in)
		}

		var callers sync.WaitGroup
		var done atomic.Bool
		defer callers.Wait()
		defer done.Store(true)
		for i := range 256 {
			callers.Go(func() {
				for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
					h.find(t, reader, intents[i%len(intents)].Key, identityOf(3).Secret.Key())
				}
			})
		}
		for began := time.Now(); reader.shards.ready.Load() == nil; time.Sleep(shardPeriod) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("no shard has become ready")
			}
		}
		for _, in := range intents {
			in.Lifetime /= 2
			publish(updater, in)
			own := publish(reader, in)
			h.note(own)
			if !slices.Contains(h.find(t, reader, in.Key, identityOf(3).Secret.Key()).Records, own) {
				t.Error("the node's own publish does not show to its next call")
			}
			time.Sleep(100 * time.Millisecond)
		}
		if sent := reader.WithShards(dht.Counters{}).Sent[wire.ForLookup]; sent.Packets == 0 {
			t.Error("the shards have made no lookup")
		}
		reader.SetUploadCap(1 << 20)
		before := reader.WithShards(dht.Counters{})
		time.Sleep(2 * shardPeriod)
		if reader.shards.ready.Load() != nil || reader.WithShards(dht.Counters{}) != before {
			t.Error("shards go on under a cap")
		}
	})
}
