package check

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

func TestPhasesAreMeasuredApart(t *testing.T) {
	s := tell(t)
	s.run.Phases = []history.Phase{{Name: "calm", Until: at(100)}, {Name: "storm", From: at(100), Until: at(200)}}
	s.run.Expect = map[string]string{"phases.calm.lookups.success": "== 1", "phases.storm.lookups.success": "== 1"}
	s.saved(10, seq(1))
	s.saved(20, seq(2))
	s.finds(bob, 99, seq(2))
	s.finds(carol, 100, seq(1))
	s.finds(bob, 150, seq(2))
	s.change(history.Stopped, 150, peers(41, 73)...)
	for i, packets := range []int64{40, 600} {
		from, until := at(100*float64(i)), at(100*float64(i+1))
		s.add(history.Line{Traffic: &history.Traffic{From: from, Until: until, Sent: map[string]history.Cost{history.ForLookup: {Packets: packets}}}})
		for machine := range 2 {
			cpu := history.Use{All: int64(250 << i << machine), Stolen: int64(250 * machine)}
			s.add(history.Line{Strain: &history.Strain{Machine: machine, From: from, Until: until, CPU: cpu}})
		}
	}

	r := s.breaks(Violations{Stale: 1})
	calm, storm := r.Phases["calm"], r.Phases["storm"]
	equal(t, "lookups", [2]int{calm.Lookups.Count, storm.Lookups.Count}, [2]int{1, 2})
	equal(t, "publishes", [2]int{calm.Publishes.Count, storm.Publishes.Count}, [2]int{2, 0})
	equal(t, "packets", [2]float64{calm.Lookups.PacketsEach, storm.Lookups.PacketsEach}, [2]float64{40, 300})
	equal(t, "stale", [2]int{calm.Violations.Stale, storm.Violations.Stale}, [2]int{0, 1})
	equal(t, "stopped", [2]float64{calm.StoppedShare, storm.StoppedShare}, [2]float64{0, 1.0 / 3})
	equal(t, "CPU", [2]float64{storm.Machines.CPU.All, storm.Machines.BusiestCPU.All}, [2]float64{0.75, 1})
	equal(t, "stolen", [2]float64{storm.Machines.CPU.Stolen, storm.Machines.BusiestCPU.Stolen}, [2]float64{0.125, 0.25})
	equal(t, "held", [2]bool{r.Expectations[0].Held, r.Expectations[1].Held}, [2]bool{true, false})
}
