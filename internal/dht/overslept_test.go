//go:build !race

package dht

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

func TestAnOverloadInWhichSomeMembersSleptLeavesNobodyInDoubt(t *testing.T) {
	t.Parallel()
	const saved, library, perSecond = 30, 60, 130
	w := newWorld(t, 26)
	awake, sleepers := w.nodes[:20], w.nodes[20:]
	for _, n := range w.nodes {
		n.stop()
		n.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
		n.start().awaitServing()
	}
	w.run(2 * time.Minute)
	awake[3].saveAll(archive(saved, renewed(0))...)
	for i, n := range awake[4:] {
		in := offerAt(0, elsewhere, 1)
		in.Lifetime = 2 * time.Hour
		for j := range byte(2) {
			in.Addresses = append(in.Addresses, append(append([]byte{0x35, 59}, strings.Repeat("x", 59)...), 0x06, 0, 1+j))
		}
		n.handOver(archive(saved+(i+1)*library, in)[saved+i*library:]...)
	}
	for i := range 75 * perSecond {
		for _, n := range sleepers {
			switch i {
			case 10 * perSecond:
				n.paused = true
			case 50 * perSecond:
				n.resume()
			}
		}
		n, key := awake[i/2%len(awake)], content(10_000+i)
		if i%2 == 0 {
			key = content(i / 2 % saved)
		}
		n.Lookup(n.clock(), Query{Key: key})
		n.drain()
		w.run(time.Second / perSecond)
	}
	w.run(30 * time.Second)
	var calls []Call
	for i, n := range w.nodes {
		calls = append(calls, n.Lookup(n.clock(), Query{Key: content(5000 + i)}))
		n.drain()
	}
	timedOut := 0
	for i, n := range w.nodes {
		switch r := n.await(calls[i]); {
		case errors.Is(r.Err, ErrTimedOut):
			timedOut++
		case !errors.Is(r.Err, ErrNotFound):
			t.Fatalf("a key without records gave %v", r.Err)
		}
	}
	t.Logf("%d of %d lookups have timed out", timedOut, len(w.nodes))
	if timedOut > 0 {
		t.Error("lookups of keys without records time out half a minute after the overload")
	}
}
