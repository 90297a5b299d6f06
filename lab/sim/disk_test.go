package sim

import "testing"

func TestRecordsOnDiskAloneOutliveAPowerCut(t *testing.T) {
	r := judge(t, simulate(t, "pass/power-cut", Options{}, "network.on_disk=true"))
	if !r.Passed {
		t.Errorf("there are violations: %+v", r.Violations)
	}
}
