package check

import (
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

// storms ends the story at the given time.
func (s *story) storms(when float64, flood bool) *Report {
	s.t.Helper()
	s.add(history.Line{Storm: &history.Storm{
		From: at(when - 60), At: at(when), Limit: 3, Calm: 100, Flood: flood, Calls: 200, Failed: 150,
		Honest: map[string]int64{"lookup": 100, "renewal": 300}, Attackers: map[string]int64{"table": 100},
	}})
	r, err := Judge(write(s.t, s.run, append(s.lines, history.Line{End: &history.End{At: at(when)}})...))
	if err != nil {
		s.t.Fatal(err)
	}
	return r
}

func TestAStormFailsTheRunAndSaysWhoseItWas(t *testing.T) {
	s := tell(t)
	s.run.From, s.run.Phases = at(100), []history.Phase{{Name: "late", From: at(1000), Until: at(2000)}}
	s.saved(10, seq(1))
	s.finds(bob, 150, seq(1))
	r := s.storms(200, false)
	equal(t, "passed", r.Passed, false)
	equal(t, "the rate of lookups until the storm", r.LookupsPerSecond, 0.01)
	equal(t, "the warning", strings.Join(r.Warnings, "\n"), "A storm ended the run 1m40s after measuring began. In its last 1m0s, "+
		"traffic was 5.0 times the calm rate, and 150 of 200 calls failed. It came from the honest peers, who sent "+
		`80% of all packets, and 75% of theirs were for "renewal". `+
		"The figures end there, and leave out the calls that were still open. Use --set storm=0 to let it go on.")
}

func TestAFloodBeforeTheMeasuredTimeHasAVerdict(t *testing.T) {
	s := tell(t)
	s.run.From = at(100)
	s.fault(history.Partition, 200, 300)
	r := s.storms(70, true)
	equal(t, "passed", r.Passed, false)
	equal(t, "the storm", [3]any{r.Storm.At, r.Storm.Whose, r.Storm.Purpose}, [3]any{-30.0, "attackers", "table"})
	equal(t, "the faults that came", len(r.Faults), 0)
}
