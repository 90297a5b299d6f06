package sim

import (
	"path/filepath"
	"testing"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/scenario"
)

// simulate runs a scenario of testdata, and returns the folder of its history.
func simulate(t *testing.T, name string, o Options, set ...string) string {
	t.Helper()
	s, err := scenario.Read(filepath.Join("testdata", name+".toml"), set...)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := Run(s, dir, o); err != nil {
		t.Fatal(err)
	}
	return dir
}

func judge(t *testing.T, dir string) *check.Report {
	t.Helper()
	r, err := check.Judge(dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// This is the one run that is small enough for the race detector.
func TestShardsShareNothing(t *testing.T) {
	judge(t, simulate(t, "everything", Options{Cores: 2, Explain: 1},
		"network.nodes=64", "warmup=2s", "attack.1.ids=4", "load.lookups_per_second=1"))
}
