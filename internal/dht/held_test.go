//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

func TestRecordsThatAreOnDiskAloneOutliveRestartsAndAllTheirHolders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	join := func(count int, through int) {
		for range count {
			n := w.add()
			n.adjust = func(cfg *Config) { cfg.Resident = 1 }
			n.startWith(w.nodes[through].contact)
			w.run(50 * time.Millisecond)
		}
		w.run(2 * time.Minute)
	}
	join(10, 0)
	var saved []record.Record
	for i := range 60 {
		saved = append(saved, w.nodes[1].save(provide(i)))
	}
	away := w.nodes[2]
	away.kill()
	for i := range 20 {
		saved[i] = w.nodes[1].save(provide(i))
	}
	w.nodes[1].kill()
	away.start().awaitServing()
	for i, r := range saved {
		if !away.has(r) || away.written(disk.Held) > 0 {
			t.Fatalf("the member that was away serves without key %d, or has not moved its copies", i)
		}
	}
	join(40, 0)
	for _, n := range w.nodes[:10] {
		n.kill()
	}
	w.run(time.Minute)
	for i, r := range saved {
		w.nodes[10+i%40].expect(content(i), r)
	}
}
