package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/check"
)

func badNight() *check.Report {
	success, lookups := 0.9899999, check.Calls{
		Count: 34000, P50: 480, P99: check.Millis(math.Inf(1)), P999: check.Millis(math.Inf(1)),
		PacketsEach: 92.4, BytesEach: 41000, Waits: check.Distribution{{0, 1}, {480, 0.5}, {2000, 0.011}},
	}
	return &check.Report{
		Scenario: "bad <night>", Mode: "sim", Nodes: 600, Seed: 16, Replay: "lanternway-lab sim bad-night.toml",
		Notes: []string{"stand-in cryptography", "started settled"},
		Figures: check.Figures{
			Lookups:    check.Lookups{Calls: lookups, Success: success, Within5s: 0.96, ShownWithin5s: 0.985, EvenSuccess: 0.98, HonestFirst: 0.97, TimedOut: 340, Wrong: 1, FirstP50: 200, FirstP99: 650},
			Violations: check.Violations{Stale: 1},
			Traffic:    map[string]check.Rate{"table": {Packets: 1, Bytes: 300}, "lookup": {Packets: 9, Bytes: 4100}},

			BytesPerNodeS: 4400, UpkeepBytesPerNodeS: 300, NewAddressesPerNodeMin: 41, BusiestNodePacketsS: 120,
		},
		Evidence: []check.Example{{Kind: "stale", What: "an old version came back", Calls: []string{"the update", "the lookup"}}},
		Expectations: []check.Expectation{
			{Field: "lookups.p99_ms", Bound: "<= 2000"}, {Field: "lookups.success", Bound: ">= 0.95", Value: &success, Held: true},
		},
		Faults:   []check.Fault{{Kind: "power-loss", From: 4, Until: 8}},
		Timeline: []check.Slice{{At: 5, Lookups: check.Tally{Count: 10, Failed: 1}}, {At: 15}},
	}
}

func TestSummary(t *testing.T) {
	const want = `bad <night>: 600 nodes, simulated, seed 16

            count  success     p50    p99  p99.9  packets   bytes
  lookups  34,000  98.999%  480 ms  never  never       92  41,000

  Within 5 s    96.000% succeeded, and 98.500% were shown, settled or unconfirmed
  First record  p50 200 ms, p99 650 ms
  Even success  98.000% with every key weighed alike
  Honest first  97.000% of answers begin with an honest owner's record
  Failed        lookups: 340 timed out, 1 wrong
  A peer sends  4,400 B/s: lookup 4,100, table 300
  Upkeep        300 B/s, and 41 new addresses a minute
  Busiest peer  120 packets/s
  Notes         stand-in cryptography
                started settled

  MISSED  lookups.p99_ms   <= 2000  never
  ok      lookups.success  >= 0.95  0.9899999

VIOLATION stale: an old version came back
    the update
    the lookup

FAILED: violations (1 stale); 1 of 2 expectations met
Replay: lanternway-lab sim bad-night.toml
`
	if got := Summary(badNight()); got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}

func TestPageStandsAlone(t *testing.T) {
	dir := t.TempDir()
	if err := Write(dir, badNight()); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(dir, HTMLName))
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]bool{
		"How long calls took": true, "power-loss": true, "Traffic by purpose": true, "an old version came back": true,
		"<night>": false, "NaN": false, "ZgotmplZ": false, "src=": false, "href=": false, "url(": false,
	} {
		if strings.Contains(string(page), text) != want {
			t.Errorf("the page holds %q: %v, want %v", text, !want, want)
		}
	}
}

func TestWarningsComeBeforeAnyFigure(t *testing.T) {
	r, dir := badNight(), t.TempDir()
	r.Warnings = []string{"the first publishes failed"}
	if err := Write(dir, r); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(dir, JSONName))
	page, _ := os.ReadFile(filepath.Join(dir, HTMLName))
	for _, text := range []string{Summary(r), string(data), string(page)} {
		if top, _, _ := strings.Cut(text, "lookups"); !strings.Contains(top, r.Warnings[0]) {
			t.Errorf("no warning at the top of:\n%s", top)
		}
	}
}

func TestFiguresSayHowToRepeatThem(t *testing.T) {
	r := badNight()
	r.Commit, r.Seed = "0123abc", math.MaxUint64
	text, err := figures(r)
	if err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]bool{
		"replay = lanternway-lab sim bad-night.toml": true, "commit = 0123abc": true, "seed = 18446744073709551615": true, "passed = false": true,
		"lookups.success = 0.9899999": true, "lookups.p99_ms = never": true, "violations.stale = 1": true, "missed = lookups.p99_ms <= 2000": true,
		"lookups.waits": false, "violations.lost": false, "timeline": false,
	} {
		if strings.Contains(string(text), "\n"+line) != want {
			t.Errorf("%q is listed: %v, want %v, in:\n%s", line, !want, want, text)
		}
	}
}
