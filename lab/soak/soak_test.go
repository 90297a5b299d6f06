//go:build !race

package soak

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

var large = flag.Bool("large", false, "also run the seeds in testdata/large, as make soak does")

func TestSeedsThatOnceFailed(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.toml")
	if *large {
		more, _ := filepath.Glob("testdata/large/*.toml")
		paths = append(more, paths...)
	}
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			switch r, err := Try(t.Context(), path, t.TempDir()); {
			case err != nil:
				t.Error(err)
			case !r.Passed:
				t.Error(report.Summary(r))
			}
		})
	}
}

func TestEverySeedDrawsAScenarioWithinTheBrief(t *testing.T) {
	for seed := range uint64(2000) {
		s, err := scenario.Parse(scenario.Source{Text: Draw(seed)})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if s.Network.BlockedPairs > maxBlocked || len(s.Attacks) > 0 && s.Attacks[0].Share > maxSybils || s.Network.Nodes != Nodes(seed) {
			t.Errorf("seed %d drew\n%s", seed, Draw(seed))
		}
	}
}
