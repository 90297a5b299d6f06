//go:build !race

package sim

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Each file in testdata/pass must keep every promise and meet its own [expect].
func TestScenariosPass(t *testing.T) {
	paths, _ := filepath.Glob("testdata/pass/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				if r := judge(t, simulate(t, "pass/"+name, Options{Cores: 1}, fmt.Sprint("seed=", seed))); !r.Passed {
					t.Error(report.Summary(r))
				}
			})
		}
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	for _, start := range []string{scenario.Settled, scenario.Grown} {
		t.Run(start, func(t *testing.T) {
			t.Parallel()
			var explanations strings.Builder
			var histories [2][]byte
			for i, o := range []Options{{Cores: 1}, {Cores: 4, Explain: 2, Explanations: &explanations}} {
				dir := simulate(t, "everything", o, "start="+start)
				judge(t, dir)
				histories[i], _ = os.ReadFile(filepath.Join(dir, history.FileName))
			}
			if !bytes.Equal(histories[0], histories[1]) {
				t.Error("the history on four cores differs from that on one")
			}
			if !strings.Contains(explanations.String(), "holder") {
				t.Errorf("the explanations name no holder:\n%s", &explanations)
			}
		})
	}
}

func TestSurgeIsCalledOffWhenLookupsAreSlow(t *testing.T) {
	t.Parallel()
	r := judge(t, simulate(t, "pass/friendly", Options{Cores: 1}, "duration=20s", "load.lookups_per_second=1",
		"event.0.do=surge", "event.0.lookups_per_second=50", "event.0.patience=1ms", "phase.0.name=late", "phase.0.at=5s", "phase.0.lasts=15s"))
	if late := r.Phases["late"].LookupsPerSecond; late == 0 || late > 2 || r.LookupsPerSecond <= late {
		t.Errorf("%v lookups a second in all and %v late, want only the load's own by then", r.LookupsPerSecond, late)
	}
}

// Under so low a limit any traffic is a runaway, once it has used up the burst that each peer is allowed.
func TestAStormEndsTheRunWithAVerdict(t *testing.T) {
	t.Parallel()
	r := judge(t, simulate(t, "pass/friendly", Options{Cores: 1}, "storm=0.001", "network.nodes=30", "duration=10m", "load.lookups_per_second=200"))
	if s := r.Storm; r.Passed || s == nil || s.At >= 600 || s.Whose != "honest peers" || s.Purpose != "lookup" || r.Lookups.Broken > 0 {
		t.Error(report.Summary(r))
	}
}

func TestReadersAreReportedApartAndInTheTotals(t *testing.T) {
	t.Parallel()
	r := judge(t, simulate(t, "pass/friendly", Options{Cores: 1}, "load.lookups_per_second=12", "network.nodes=50",
		"link.planned=true", "link.sybils=8", "attack.0.kind=sybil", "attack.0.share=0.2",
		"event.0.do=surge", "event.0.lookups_per_second=3", "event.0.light_share=0.5", "event.0.gateway_share=0.5",
		"event.1.do=join-wave", "event.1.share=0.2"))
	if parts := r.Light.Count + r.Gateway.Count + r.Marooned.Count + r.Others.Count; !r.Passed || parts != r.Lookups.Count ||
		r.Light.Success == 0 || r.Gateway.Success == 0 || r.Marooned.Count == 0 {
		t.Error(report.Summary(r))
	}
	r = judge(t, simulate(t, "pass/friendly", Options{Cores: 1}, "duration=100s", "load.lookups_per_second=3", "network.nodes=30",
		"event.0.do=kill", "event.0.share=0.3", "event.0.lasts=2s", "phase.0.name=late", "phase.0.at=63s", "phase.0.lasts=30s"))
	if r.Restarted.Count == 0 || r.Restarted.Count+r.Others.Count != r.Lookups.Count || r.Phases["late"].Restarted.Count != 0 {
		t.Error(report.Summary(r))
	}
}
