//go:build !race

package sim

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/report"
)

// Each file in testdata/pass must keep every promise and meet its own [expect].
func TestScenariosPass(t *testing.T) {
	paths, _ := filepath.Glob("testdata/pass/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				if r := judge(t, simulate(t, "pass/"+name, Options{Cores: 1}, fmt.Sprint("seed=", seed))); !r.Passed {
					t.Error(report.Summary(r))
				}
			})
		}
	}
}
