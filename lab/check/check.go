// Package check judges a history against the project's promises, and measures it.
//
// It works from the history alone and shares no logic with the node, so that a mistake in the node is not made again
// by its judge. docs/promises.md gives the rules in prose, under the same names.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// The numbers in the promises. They are written here again, not imported, so that changing the node cannot change
// what it is held to.
const (
	quorum   = 8
	closest  = 20
	grace    = 60 * time.Second
	promptly = 5 * time.Second
	// A member that falls silent stays on the others' lists for at least leastLapse, and at most mostLapse.
	leastLapse, mostLapse = 12 * time.Minute, 32 * time.Minute
	// starvation is the packets a second below which a throttle excuses a loss.
	starvation = 10
)

// Judge reads the histories of one run from the folders dirs, one for each machine, and reports on it. An error means
// that the run could not be judged; a run that broke its promises is a Report that has not Passed.
func Judge(dirs ...string) (*Report, error) {
	r, err := load(dirs)
	if err != nil {
		return nil, err
	}
	// Every rule is about one key, so keys can be judged side by side.
	keys := slices.SortedFunc(maps.Values(r.keys), func(a, b *key) int { return cmp.Compare(a.id, b.id) })
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(keys)); i = next.Add(1) - 1 {
				keys[i].judge(r.network)
			}
		})
	}
	workers.Wait()

	report := &Report{Scenario: r.Scenario, Mode: r.Mode, Nodes: r.Nodes, Seed: r.Seed, Replay: r.Replay, Commit: r.Commit, Notes: r.notes}
	report.listViolations(keys)
	report.listWrong(r.network, keys)
	report.measureCalls(r, keys, r.measured())
	report.measureUpkeep(r, r.measured())
	report.measureMachines(r, r.measured())
	report.measurePeers(r)
	report.measureBatches(r, keys)
	for _, phase := range r.Phases {
		report.addPhase(r, keys, phase)
	}
	report.describeStorm(r)
	report.describeEarlyEnd(r)
	report.warnOfUnsaved(r, keys)
	report.conclude(r.Expect)
	return report, nil
}

// warnOfUnsaved says so if first publishes failed. A record that was never saved is never live, so a network that
// collapsed before the measured time would otherwise show few lookups, and few failures.
func (r *Report) warnOfUnsaved(run *run, keys []*key) {
	all, unsaved := run.omitted.Publishes, run.omitted.Publishes-run.omitted.Saved
	for _, k := range keys {
		for _, p := range k.publishes {
			if p.Start < run.From {
				if all++; p.Outcome != history.OK {
					unsaved++
				}
			}
		}
	}
	if unsaved > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d of the %d publishes before the measured time failed. "+
			"Lookups for keys that were never saved count as absent and not as failures, and there were %d of those.",
			unsaved, all, r.Apart.UnsavedLookups))
	}
}

// addPhase measures a phase as the whole run was, and keeps the figures.
func (r *Report) addPhase(run *run, keys []*key, phase history.Phase) {
	part, during := new(Report), span{phase.From, phase.Until}
	if during.from >= run.From {
		part.measureCalls(run, keys, during)
		part.measureUpkeep(run, during)
	}
	part.measureMachines(run, during)
	for _, k := range keys {
		for _, f := range k.findings {
			if during.holds(f.at) {
				*part.Violations.of(f.rule)++
			}
		}
	}
	if r.Phases == nil {
		r.Phases = map[string]*Phase{}
	}
	r.Phases[phase.Name] = &Phase{From: (phase.From - run.From).Seconds(), Until: (phase.Until - run.From).Seconds(), Figures: part.Figures}
}

// A span is the time from one moment up to, but not including, another.
type span struct{ from, until time.Duration }

func (s span) holds(t time.Duration) bool            { return s.from <= t && t < s.until }
func (s span) covers(start, end time.Duration) bool  { return s.from <= start && end < s.until }
func (s span) touches(start, end time.Duration) bool { return s.from <= end && start < s.until }

// hasMostOf reports whether a driver's stretch of counting belongs to s.
func (s span) hasMostOf(from, until time.Duration) bool { return s.holds(from + (until-from)/2) }

func (s span) sharedWith(other span) time.Duration {
	if from, until := max(s.from, other.from), min(s.until, other.until); from < until {
		return until - from
	}
	return 0
}

// ratio is 0 when there is nothing to divide by.
func ratio[A, B int | int64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}
