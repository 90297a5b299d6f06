//go:build !race

package sim

import "testing"

// Every peer begins with a window that its link cannot carry, and makes about three lookups.
func TestAPeersFirstLookupsOverAThinUplinkEndWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	r := judge(t, simulate(t, "../../../scenarios/thin-uplinks", Options{Cores: 2},
		"network.nodes=300", "load.lookups_per_second=30", "warmup=30s", "duration=30s"))
	if len(r.Evidence) > 0 {
		t.Fatalf("a promise was broken: %v", r.Evidence)
	}
	if r.Lookups.P99 > 5000 {
		t.Errorf("over 1%% of lookups take over 5 s or fail: the p99 is %v ms", r.Lookups.P99)
	}
}
