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
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

var large = flag.Bool("large", false, "also run the seeds with more than 50 peers, and the long ones that are unsolved, as make soak does")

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
		longAndOpen := s.Duration > 50*time.Minute && filepath.Base(dir) == "unsolved"
		if (s.Network.Nodes > 50 || longAndOpen) && !*large {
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

// packetsBeforeRollCall is what a member sent for lookups in a second at commit 6c279caf, in seeds where most members die.
// They now stay at over three times the calm rate. That is no storm only because their records are still shown.
var packetsBeforeRollCall = map[string]float64{"soak-10357": 13.4, "soak-1090130": 12.0}

// withoutKnownBugs returns r less the violations that its seed is expected to have.
func withoutKnownBugs(t *testing.T, r check.Report) *check.Report {
	if r.Scenario == "soak-1090203" && !*large {
		knownbug.Shows(t, "X2", r.Lookups.TimedOut > r.Lookups.Count/20, "over a twentieth of the lookups timed out")
	}
	if before, ok := packetsBeforeRollCall[r.Scenario]; ok {
		dear := r.Traffic["lookup"].Packets > 1.5*before
		knownbug.Shows(t, "survivors-traffic", dear, "lookups took over half as many packets again as without the roll call")
	}
	switch {
	case *large:
		return &r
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
	r.Passed = isClean(r)
	return &r
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	each(t, "testdata", func(_ *scenario.Scenario, r *check.Report) bool { return r.Passed })
}

// Each of these files says which promise it breaks. They are open faults, and make soak fails until they are mended. Meanwhile they
// may fail only for want of any path to an honest peer, which the simulator must show, or in the one way that their first line names.
func TestSeedsThatCanStillFail(t *testing.T) {
	t.Parallel()
	each(t, "testdata/unsolved", func(s *scenario.Scenario, r *check.Report) bool {
		return r.Passed || (!*large && failsAsKnown(s.Source.Text, *r))
	})
}

// failsAsKnown reports whether all that went wrong in a run is either what its file is known for, or for want of a path.
func failsAsKnown(file string, r check.Report) bool {
	switch {
	case strings.HasPrefix(file, "# Open, lost:"):
		r.Violations.Lost, r.CutOff.Lost, r.Stranded.Lost = 0, 0, 0
	case strings.HasPrefix(file, "# Open, storm:"):
		r.Storm = nil
	}
	return isClean(r) || slices.Contains([]Cause{Stranded, CutOff}, CauseOf(&r))
}

// isClean works out r.Passed anew.
func isClean(r check.Report) bool {
	missed := slices.ContainsFunc(r.Expectations, func(e check.Expectation) bool { return !e.Held })
	whole := r.Storm == nil && r.CutShort == ""
	return r.Violations == check.Violations{} && whole && !missed
}

func TestAnOpenSeedIsExcusedOnlyWhatItIsKnownFor(t *testing.T) {
	var lost, denied, storm check.Report
	lost.Violations.Lost, denied.Violations, storm.Storm = 3, check.Violations{Lost: 3, Denied: 1}, new(check.Storm)
	const losing, storming = "# Open, lost: why", "# Open, storm: why"
	if !failsAsKnown(losing, lost) || !failsAsKnown(storming, storm) {
		t.Error("a known failure was not excused")
	}
	if failsAsKnown(losing, denied) || failsAsKnown(losing, storm) || failsAsKnown(storming, lost) {
		t.Error("another failure was excused")
	}
}

func TestEverySeedDrawsAScenarioWithinTheBrief(t *testing.T) {
	for i := range uint64(6000) {
		seed := i/3 + i%3*FirstAtHome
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
