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
	live := make([]byte, 85<<20)
	runtime.GC()
	for range 300 {
		garbage = make([]byte, 1<<20)
		if err := k.Check(); err != nil {
			t.Fatal(err)
		}
	}
	if allocated := read("/gc/heap/allocs:bytes"); k.collectsAt-allocated > 10<<20 || k.collectsAt < allocated {
		t.Errorf("the next collection is due after %.0f bytes", k.collectsAt-allocated)
	}
	garbage = make([]byte, 10<<20)
	if k.Check() == nil {
		t.Errorf("%d MiB of live data were let through", (len(live)+len(garbage))>>20)
	}
	runtime.KeepAlive(live)
}
