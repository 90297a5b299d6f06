package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
)

var garbage []byte

func TestAKeeperHoldsANearlyFullHeapWithinItsLimitUntilItIsFull(t *testing.T) {
	const limit = 100 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	k := NewKeeper(limit)
	defer k.Release()
	live := [][]byte{make([]byte, 85<<20)}
	runtime.GC()
	for range 300 {
		garbage = make([]byte, 1<<20)
		if err := k.Check(); err != nil {
			t.Fatal(err)
		}
		if taken := mapped(); taken > limit*1.05 {
			t.Fatalf("the runtime has taken %.0f MiB", taken/(1<<20))
		}
	}
	for k.Check() == nil {
		live = append(live, make([]byte, 1<<19))
		if len(live) > 30 {
			t.Fatal("100 MiB of live data were let through")
		}
	}
	runtime.KeepAlive(live)
}

func TestABurstOfGarbageBetweenTwoChecksIsCollected(t *testing.T) {
	// On a busy machine the collector's other threads may not run until the burst is over.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const limit = 100 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	k := NewKeeper(limit)
	defer k.Release()
	live := make([]byte, 60<<20)
	if err := k.Check(); err != nil || !k.takenOver {
		t.Fatalf("it has not taken over: %v", err)
	}
	for range 30_000 {
		garbage = make([]byte, 16<<10)
	}
	if taken := mapped(); taken > 2*limit {
		t.Errorf("the runtime has taken %.0f MiB", taken/(1<<20))
	}
	runtime.KeepAlive(live)
}
