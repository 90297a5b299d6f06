package sim

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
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

func TestOneSeedGivesOneHistory(t *testing.T) {
	for _, start := range []string{scenario.Settled, scenario.Grown} {
		t.Run(start, func(t *testing.T) {
			t.Parallel()
			var explanations strings.Builder
			var histories [2][]byte
			for i, o := range []Options{{Cores: 1}, {Cores: 4, Explain: 2, Explanations: &explanations}} {
				dir := simulate(t, "everything", o, "start="+start)
				judge(t, dir)
				histories[i], _ = os.ReadFile(filepath.Join(dir, history.FileName))
			}
			if !bytes.Equal(histories[0], histories[1]) {
				t.Error("the history on four cores differs from that on one")
			}
			if !strings.Contains(explanations.String(), "holder") {
				t.Errorf("the explanations name no holder:\n%s", &explanations)
			}
		})
	}
}
