package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternway/lanternway"
)

const (
	// tightPace is by how many percent a huge heap may grow between collections, and busyPace one of open calls.
	tightPace, busyPace = 15, 200
	// Lists of full size make the heap large, and must fit in 15 MiB. One stranger's records can make it huge,
	// and must fit in 64 MiB, of which the ceiling leaves room for the program's text.
	largeHeap, hugeHeap, heapCeiling = 3 << 20, 16 << 20, 48 << 20
	// Those bounds are for what strangers can cause. The node's own programs may have many calls open, which shows as
	// goroutines beyond idleGoroutines. Each has about callMemory, with its stack, its buffers and its lookup.
	idleGoroutines, callMemory = 64, 48 << 10
	// Nor do they hold for a node that publishes more than largeLibrary keys.
	largeLibrary = 5000
	// Only a library makes the heap larger than libraryHeap.
	libraryHeap = 64 << 20
	// The pace is reviewed after a collection, and at most once in reviewGap.
	reviewGap = 200 * time.Millisecond
)

// followLoad fits the number of threads and the collector's pace to what the node is doing, until ctx ends.
func followLoad(ctx context.Context, node *lanternway.Node, t *threads) {
	given, paces := debug.SetMemoryLimit(-1), os.Getenv("GOGC") == ""
	for {
		calls := int64(max(runtime.NumGoroutine()-idleGoroutines, 0)) * callMemory
		t.review(calls > 0)
		if paces {
			paceCollector(node.Summary(), calls, t.busy, given)
		}
		// No collection may come when the load has gone.
		wait, cancel := ctx, func() {}
		if t.busy {
			wait, cancel = context.WithTimeout(ctx, time.Second)
		}
		awaitCollection(wait)
		cancel()
		if ctx.Err() != nil {
			return
		}
	}
}

// paceCollector has garbage collected sooner while the heap is large. On a small one, that costs a tenth of the
// processor time and saves too little. calls is the memory of the open calls, and given the user's limit.
func paceCollector(summary lanternway.Summary, calls int64, busy bool, given int64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(sample)
	all, scanned := int64(sample[0].Value.Uint64()), int64(sample[1].Value.Uint64())
	live := all - calls
	switch {
	case busy: // Much of the heap may be remembered members, who cost the collector nothing.
		debug.SetGCPercent(int(max(busyPace*min(hugeHeap+scanned, all)/max(all, 1), tightPace)))
	case live > hugeHeap:
		debug.SetGCPercent(hugePace(live, scanned))
	case calls > 0 || summary.Overload != "":
		debug.SetGCPercent(busyPace) // Waiting calls make the heap large, and a tighter pace would keep them waiting.
	case live > largeHeap:
		debug.SetGCPercent(25)
	default:
		debug.SetGCPercent(100)
	}
	// A burst of garbage, as from compacting a full store, outruns any pace. So there is also
	// a ceiling. Only a node that itself publishes or looks up a great deal lives above it.
	if busy || live > heapCeiling*5/6 || summary.Published > largeLibrary {
		debug.SetMemoryLimit(given)
	} else {
		debug.SetMemoryLimit(min(heapCeiling+2*calls, given))
	}
}

// hugePace is tightPace, but for the stubs and packed rows. Those have no pointers, so they cost the collector little
// and need no slack of their own.
func hugePace(live, scanned int64) int {
	return int(max(tightPace*min(hugeHeap+scanned, live)/live, 3))
}

// paceStart is paceCollector for while a node reads its folder. That lasts until stop is called.
func paceStart() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	usual, stopped := debug.SetGCPercent(tightPace), make(chan struct{})
	go func() {
		defer close(stopped)
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		for awaitCollection(ctx) {
			metrics.Read(sample)
			if live := int64(sample[0].Value.Uint64()); live > libraryHeap {
				debug.SetGCPercent(hugePace(live, int64(sample[1].Value.Uint64())))
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
		debug.SetGCPercent(usual)
	}
}

// awaitCollection waits for reviewGap and then for a collection. It reports whether ctx has lasted so long.
func awaitCollection(ctx context.Context) bool {
	collected := make(chan struct{})
	time.AfterFunc(reviewGap, func() {
		// A smaller object would share its memory with others, and be kept for as long as they are.
		runtime.AddCleanup(new([32]byte), func(c chan struct{}) { close(c) }, collected)
	})
	select {
	case <-ctx.Done():
		return false
	case <-collected:
		return true
	}
}
