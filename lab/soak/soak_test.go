//go:build !race

package soak

import (
	"flag"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"testing"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

var large = flag.Bool("large", false, "also run the seeds with more than 50 peers, as make soak does")

// each simulates the scenarios in dir side by side.
func each(t *testing.T, dir string, good func(*check.Report) bool) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.toml"))
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		s, err := scenario.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		if s.Network.Nodes > 50 && !*large {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			switch r, err := Try(t.Context(), path, t.TempDir()); {
			case err != nil:
				t.Error(err)
			case !good(r):
				t.Error(report.Summary(r))
			}
		})
	}
}

// excused reports whether a run passed, or failed only for clients that never had a path to an honest peer.
func excused(r *check.Report) bool { return r.Passed || CauseOf(r) == Stranded }

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	each(t, "testdata", excused)
}

// Each of these files says which promise it breaks. They are open faults, and make
// soak fails until they are mended. Meanwhile they must not come to break more.
func TestSeedsThatCanStillFail(t *testing.T) {
	t.Parallel()
	each(t, "testdata/unsolved", func(r *check.Report) bool {
		return excused(r) || !*large && r.Violations.Forged+r.Violations.Expired+r.Violations.Rollback == 0
	})
}

func TestEverySeedDrawsAScenarioWithinTheBrief(t *testing.T) {
	for i := range uint64(4000) {
		seed := i/2 + i%2*FirstAtHome
		s, err := scenario.Parse(scenario.Source{Text: Draw(seed)})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if s.Network.BlockedPairs > maxBlocked || len(s.Attacks) > 0 && s.Attacks[0].Share > maxSybils || s.Network.Nodes != Nodes(seed) {
			t.Errorf("seed %d drew\n%s", seed, Draw(seed))
		}
	}
}

// The journal names seeds that have no file.
func TestTheLowerSeedsStandForWhatTheyAlwaysDid(t *testing.T) {
	all := crc32.NewIEEE()
	for seed := range uint64(2000) {
		_, _ = fmt.Fprint(all, Draw(seed)) // A hash cannot fail.
	}
	if all.Sum32() != 0x46f1ba01 {
		t.Errorf("their scenarios have changed, and now sum to %#x", all.Sum32())
	}
}
