package main

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternway/lanternway"
)

const (
	// tightPace is by how many percent a huge heap may grow between collections.
	tightPace = 15
	// Lists of full size make the heap large, and must fit in 15 MiB. One stranger's records can make it huge,
	// and must fit in 64 MiB, of which the ceiling leaves room for the program's text.
	largeHeap, hugeHeap, heapCeiling = 3 << 20, 16 << 20, 48 << 20
	// Those bounds are for what strangers can cause. The node's own programs may have many calls open, which shows as
	// goroutines beyond idleGoroutines. Each has about callMemory, with its stack, its buffers and its lookup.
	idleGoroutines, callMemory = 64, 48 << 10
	// Nor do they hold for a node that publishes more than largeLibrary keys.
	largeLibrary = 5000
	// The pace is reviewed after a collection, and at most once in reviewGap.
	reviewGap = 200 * time.Millisecond
)

// paceCollector has garbage collected sooner while the heap is large. On a small
// one, that costs a tenth of the processor time and saves too little.
func paceCollector(ctx context.Context, node *lanternway.Node) {
	given := debug.SetMemoryLimit(-1)
	for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}; ; {
		metrics.Read(sample)
		calls := int64(max(runtime.NumGoroutine()-idleGoroutines, 0)) * callMemory
		live := int64(sample[0].Value.Uint64()) - calls
		summary := node.Summary()
		pace := int64(100)
		switch {
		case live > hugeHeap:
			// Stubs and packed rows have no pointers, so they cost the collector little and need no slack of their own.
			scanned := int64(sample[1].Value.Uint64())
			pace = max(tightPace*min(hugeHeap+scanned, live)/live, 3)
		case calls > 0 || summary.Overload != "":
			pace = 200 // Waiting calls make the heap large, and a tighter pace would keep them waiting.
		case live > largeHeap:
			pace = 25
		}
		debug.SetGCPercent(int(pace))
		// A burst of garbage, as from compacting a full store, outruns any pace. So there is also
		// a ceiling. Only a node that itself publishes a great deal lives above it.
		switch fits := live <= heapCeiling*5/6; {
		case summary.Published > largeLibrary && !fits:
			debug.SetMemoryLimit(min(libraryCeiling(pace)+2*calls, given))
		case summary.Published > largeLibrary || !fits:
			debug.SetMemoryLimit(given)
		default:
			debug.SetMemoryLimit(min(heapCeiling+2*calls, given))
		}
		if !awaitCollection(ctx) {
			return
		}
	}
}

// libraryCeiling returns a limit that leaves the heap room to grow by so many percent, and hardly more. The runtime
// would otherwise keep free pages of up to a tenth of the heap, which is several times the garbage.
func libraryCeiling(pace int64) int64 {
	// The runtime keeps 3% of a limit in hand.
	const reserve = 4
	sample := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(sample)
	live, overhead := int64(sample[0].Value.Uint64()), int64(sample[1].Value.Uint64())
	for _, part := range sample[2:] {
		overhead -= int64(part.Value.Uint64())
	}
	return overhead + live*(100+pace+reserve)/100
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
