//go:build !race

package dht

import (
	"testing"
	"time"
)

func TestSurvivorsUnderTheLeastCapRenewAndFindTheirRecords(t *testing.T) {
	t.Parallel()
	const keys, grace, end = 8, 90 * time.Second, 300 * time.Second
	w := newWorld(t, 60)
	w.judgeHoldersAlone()
	survivors := w.nodes[:12]
	for o, n := range survivors {
		for k := range keys {
			n.Publish(n.clock(), Intent{Key: content(keys*o + k), Lifetime: 2 * time.Minute, Renew: true})
		}
		n.drain()
	}
	w.run(10 * time.Second)
	for _, n := range w.nodes {
		n.SetUploadCap(20_000)
	}
	for _, n := range w.nodes[len(survivors):] {
		n.kill()
	}
	var outcomes []func() bool
	for i, began := 0, w.now; w.now.Sub(began) < end; i++ {
		n := survivors[i%len(survivors)]
		call := n.Lookup(n.clock(), Query{Key: content(int(w.rand.Uint64() % uint64(keys*len(survivors))))})
		n.drain()
		if w.now.Sub(began) >= grace {
			outcomes = append(outcomes, func() bool { return len(n.results[call][0].Records) == 1 })
		}
		w.run(time.Second / 2)
	}
	w.run(LookupTime)
	failed := 0
	for _, found := range outcomes {
		if !found() {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d lookups failed", failed, len(outcomes))
	}
}
