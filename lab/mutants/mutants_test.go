package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/scenario"
)

const root = "../.."

// This builds and runs nothing, so that "make test" notices cheaply when a change to the node leaves the list behind.
func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			texts, err := m.apply(root)
			if err != nil || len(texts) == 0 {
				t.Errorf("it edits %d files: %v", len(texts), err)
			}
			for file := range texts {
				if !strings.HasPrefix(file, "internal/") {
					t.Errorf("it edits %s, but a mutant may weaken only the node, and never the lab that judges it", file)
				}
			}

			s, err := scenario.Read(m.scenarioFile(root))
			if err == nil {
				err = check.Validate(s)
			}
			if err != nil {
				t.Fatal(err)
			}
			_, known := s.Expect[m.symptom]
			for rule := range (check.Violations{}).Each {
				known = known || m.symptom == "violations."+rule
			}
			if !known {
				t.Errorf("its symptom %s is neither a violation nor bounded by its scenario", m.symptom)
			}
		})
	}
}

func TestABrokenEditIsAnError(t *testing.T) {
	tree := t.TempDir()
	const file = "cmd/lanternway-lab/main.go"
	os.MkdirAll(filepath.Dir(filepath.Join(tree, file)), 0o750)
	os.WriteFile(filepath.Join(tree, "go.mod"), []byte("module tree\n"), 0o600)
	os.WriteFile(filepath.Join(tree, file), []byte("package main\n\nfunc main() {}\n"), 0o600)

	for _, c := range []struct {
		edit edit
		want string
	}{
		{edit{"gone.go", "{}", "{ return }"}, "no longer applies"},
		{edit{file, "absent", ""}, "0 times"},
		{edit{file, "main", "other"}, "2 times"},
		{edit{file, "{}", "{ nonsense }"}, "undefined: nonsense"},
	} {
		if _, err := (mutant{edits: []edit{c.edit}}).build(t.Context(), tree, t.TempDir()); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gave the error %v, want %q", c.edit, err, c.want)
		}
	}
}

func TestOnlyTheNamedSymptomOfTheMutantAloneIsACatch(t *testing.T) {
	low := 0.5
	var (
		passed = &check.Report{Passed: true}
		stale  = &check.Report{Figures: check.Figures{Violations: check.Violations{Stale: 1}}}
		missed = &check.Report{Expectations: []check.Expectation{{Field: "lookups.success", Bound: ">= 0.99", Value: &low}}}
	)
	for _, c := range []struct {
		name, symptom      string
		unmutated, mutated *check.Report // Nil is a run without a verdict.
		want               string
	}{
		{"a violation", "violations.stale", passed, stale, "caught"},
		{"a missed bound", "lookups.success", passed, missed, "caught"},
		{"a run that passes", "violations.stale", passed, passed, "survived"},
		{"another violation", "violations.forged", passed, stale, "survived"},
		{"another bound", "lookups.count", passed, missed, "survived"},
		{"no verdict on the mutant", "violations.stale", passed, nil, "error"},
		{"no verdict on the node", "violations.stale", nil, stale, "error"},
		{"a scenario that the node fails", "violations.stale", missed, stale, "error"},
	} {
		trial := &trial{simulate: func(_ context.Context, m mutant) (*check.Report, error) {
			r := c.mutated
			if m.name == "unmutated" {
				r = c.unmutated
			}
			if r == nil {
				return nil, errors.New("no verdict")
			}
			return r, nil
		}}
		got := "caught"
		if _, err := trial.catch(t.Context(), mutant{symptom: c.symptom}); errors.Is(err, errSurvived) {
			got = "survived"
		} else if err != nil {
			got = "error"
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestASurvivorFailsTheCommand(t *testing.T) {
	blind := &trial{simulate: func(context.Context, mutant) (*check.Report, error) { return &check.Report{Passed: true}, nil }}
	if err := tryAll(t.Context(), io.Discard, blind, nil); err == nil {
		t.Error("no error, although no mutant was caught")
	}
}

func TestACrashOrATimeOutIsNoVerdict(t *testing.T) {
	// Each script stands in for the lab, and so is given "--out DIR" as $0 and $1.
	const writeReport = `mkdir "$1" && echo {} > "$1/` + report.JSONName + `"; `
	dir := filepath.Join(t.TempDir(), "run")
	for _, c := range []struct {
		script  string
		limit   time.Duration
		verdict bool
	}{
		{writeReport + "exit 1", time.Hour, true},
		{"exit 1", time.Hour, false}, // It finds the report of the run before.
		{writeReport + "exit 2", time.Hour, false},
		{writeReport + "kill -9 $$", time.Hour, false},
		{writeReport + "exec sleep 3600", 100 * time.Millisecond, false},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), c.limit)
		if _, err := runLab(ctx, dir, "sh", "-c", c.script); (err == nil) != c.verdict {
			t.Errorf("%s: the error is %v", c.script, err)
		}
		cancel()
	}
}
