//go:build !race

package soak

import (
	"flag"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

var large = flag.Bool("large", false, "also run the seeds with more than 50 peers, as make soak does")

// each simulates the scenarios in dir side by side.
func each(t *testing.T, dir string, good func(*scenario.Scenario, *check.Report) bool) {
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
			case !good(s, withoutKnownBugs(t, *r)):
				t.Error(report.Summary(r))
			}
		})
	}
}

// withoutKnownBugs returns r less the violations that its seed is expected to have.
func withoutKnownBugs(t *testing.T, r check.Report) *check.Report {
	if r.Scenario == "soak-1090203" && !*large {
		knownbug.Shows(t, "X2", r.Lookups.TimedOut > r.Lookups.Count/20, "over a twentieth of the lookups timed out")
	}
	switch {
	case *large:
		return &r
	case r.Scenario == "soak-11523":
		ofLookups := r.Storm != nil && r.Storm.Whose == "honest peers" && r.Storm.Purpose == "lookup"
		knownbug.Shows(t, "absent-keys-storm", ofLookups && r.Storm.At > 500,
			"most calls failed for a minute near the end, at three times the calm traffic")
		r.Storm = nil
	case r.Scenario == "soak-166":
		// On some dice the last survivors all change their addresses, and no client has a path to any of them.
		if r.Violations.Denied == r.CutOff.Denied {
			r.Violations.Denied, r.CutOff.Denied, r.Stranded.Denied = 0, 0, 0
		}
		if r.Violations.Lost == r.CutOff.Lost {
			r.Violations.Lost, r.CutOff.Lost, r.Stranded.Lost = 0, 0, 0
		}
	default:
		return &r
	}
	missed := slices.ContainsFunc(r.Expectations, func(e check.Expectation) bool { return !e.Held })
	whole := r.Storm == nil && r.CutShort == ""
	r.Passed = r.Violations == check.Violations{} && whole && !missed
	return &r
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	each(t, "testdata", func(_ *scenario.Scenario, r *check.Report) bool { return r.Passed })
}

// Each of these files says which promise it breaks. They are open faults, and make soak fails until they are mended. Meanwhile they
// may fail only for want of any path to an honest peer, which the simulator must show, unless their first line says "Open".
func TestSeedsThatCanStillFail(t *testing.T) {
	t.Parallel()
	each(t, "testdata/unsolved", func(s *scenario.Scenario, r *check.Report) bool {
		open := strings.HasPrefix(s.Source.Text, "# Open") && r.Violations.Forged+r.Violations.Expired+r.Violations.Rollback == 0
		return r.Passed || !*large && (open || CauseOf(r) != Unexplained)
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
