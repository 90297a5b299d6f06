package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A Storm is the traffic for which a run was stopped early.
type Storm struct {
	// At is in seconds from the start of the measured time, and is negative before it.
	At float64 `json:"at_s"`
	// Multiple is how many times the calm rate was sent in the last minute or so, and Limit is the scenario's bound.
	Multiple float64 `json:"multiple"`
	Limit    float64 `json:"limit"`
	// Whose is "honest peers" or "attackers", and Purpose is what they sent most for.
	Whose   string `json:"whose"`
	Purpose string `json:"purpose"`
	// The packets of that time, by purpose, and the calls that ended in it.
	Honest    map[string]int64 `json:"honest_packets"`
	Attackers map[string]int64 `json:"attacker_packets"`
	Calls     Tally            `json:"calls"`
	// CutOff is how many of the failed calls were made by a peer that had no path to an honest one.
	CutOff int `json:"cut_off,omitempty"`
}

// cutShort ends the measured time and the phases when the last machine of a run that ended early did, and forgets the
// events that never came.
func (r *run) cutShort() {
	if r.storm == nil && r.early == "" {
		return
	}
	r.Until = max(r.From, min(r.Until, r.ended))
	r.faults = slices.DeleteFunc(r.faults, func(f *history.Fault) bool { return f.At > r.ended })
	for i := range r.Phases {
		r.Phases[i].Until = max(r.Phases[i].From, min(r.Phases[i].Until, r.ended))
	}
}

func (r *Report) describeEarlyEnd(run *run) {
	if run.early == "" {
		return
	}
	r.CutShort = run.early
	r.Warnings = append(r.Warnings, fmt.Sprintf("The run was cut short after %v of its measured time: %s. "+
		"The figures end there, and leave out the calls that were still open.",
		(run.Until-run.From).Round(time.Second), run.early))
}

func (r *Report) describeStorm(run *run) {
	s := run.storm
	if s == nil {
		return
	}
	whose, theirs := "honest peers", s.Honest
	if s.Flood {
		whose, theirs = "attackers", s.Attackers
	}
	purpose, all := "", total(s.Honest)+total(s.Attackers)
	for _, p := range slices.Sorted(maps.Keys(theirs)) {
		if theirs[p] > theirs[purpose] {
			purpose = p
		}
	}
	r.Storm = &Storm{
		At: (s.At - run.From).Seconds(), Multiple: ratio(all, s.Calm), Limit: s.Limit, Whose: whose, Purpose: purpose,
		Honest: s.Honest, Attackers: s.Attackers, Calls: Tally{Count: s.Calls, Failed: s.Failed}, CutOff: s.CutOff,
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("A storm ended the run %s. In its last %v, traffic was %.1f times the calm rate, "+
		"and %d of %d calls failed. It came from the %s, who sent %.0f%% of all packets, and %.0f%% of theirs "+
		"were for %q. The figures end there, and leave out the calls that were still open. Use --set storm=0 to let it go on.",
		run.when(s), (s.At-s.From).Round(time.Second), r.Storm.Multiple, s.Failed, s.Calls,
		whose, 100*ratio(total(theirs), all), 100*ratio(theirs[purpose], total(theirs)), purpose))
}

func (r *run) when(s *history.Storm) string {
	when := fmt.Sprintf("%v after measuring began", (s.At - r.From).Round(time.Second))
	if s.At < r.From {
		when = fmt.Sprintf("%v before measuring was to begin", (r.From - s.At).Round(time.Second))
	}
	if r.Machines > 0 {
		when += fmt.Sprintf(", first on machine %d", s.Machine)
	}
	return when
}

func total(packets map[string]int64) (total int64) {
	for _, n := range packets {
		total += n
	}
	return total
}
