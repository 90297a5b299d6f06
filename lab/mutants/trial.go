package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
)

// runLimit ends a simulation that hangs. The longest takes about a minute of one core.
const runLimit = 10 * time.Minute

var errSurvived = errors.New("SURVIVED")

// A trial runs mutants through their scenarios, one after another.
type trial struct {
	// simulate returns the report of a mutant's scenario.
	simulate func(context.Context, mutant) (*check.Report, error)
	// passed lists the scenarios that the unmutated node has passed.
	passed []string
}

// catch returns the evidence that m's scenario tells m from the unmutated node. The error is errSurvived if the mutant
// ran to the end without showing its symptom. Any other error means that there is no verdict, and that is never a catch.
func (t *trial) catch(ctx context.Context, m mutant) (evidence string, err error) {
	if !slices.Contains(t.passed, m.scenario) {
		control, err := t.simulate(ctx, mutant{name: "unmutated", scenario: m.scenario})
		if err != nil {
			return "", fmt.Errorf("the unmutated node: %w", err)
		}
		if !control.Passed {
			return "", fmt.Errorf("the unmutated node fails this scenario too:\n%s", report.Summary(control))
		}
		t.passed = append(t.passed, m.scenario)
	}
	r, err := t.simulate(ctx, m)
	if err != nil {
		return "", err
	}
	for rule, count := range r.Violations.Each {
		if "violations."+rule == m.symptom && count > 0 {
			return fmt.Sprintf("%s is %d", m.symptom, count), nil
		}
	}
	for _, e := range r.Expectations {
		if e.Field == m.symptom && !e.Held && e.Error == "" {
			value := "infinite"
			if e.Value != nil {
				value = fmt.Sprintf("%.4g", *e.Value)
			}
			return fmt.Sprintf("%s is %s, not %s", m.symptom, value, e.Bound), nil
		}
	}
	return "", fmt.Errorf("%w: nothing was wrong with %s", errSurvived, m.symptom)
}

// simulate builds the lab around m in dir, and returns the report of m's scenario.
func simulate(ctx context.Context, m mutant, root, dir string, seed uint64) (*check.Report, error) {
	program, err := m.build(ctx, root, dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	return runLab(ctx, filepath.Join(dir, m.scenario), program, "sim", m.scenarioFile(root), "--seed", fmt.Sprint(seed))
}

// runLab runs a command of the lab with dir as its --out, and returns the report if the run came to a verdict.
func runLab(ctx context.Context, dir, program string, args ...string) (*check.Report, error) {
	// The report of an earlier run must not pass for that of this one.
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	lab := exec.CommandContext(ctx, program, append(args, "--out", dir)...)
	output, err := lab.CombinedOutput()
	// The lab exits with 0 if the run passed and with 1 if it failed. A panic gives 2, and a signal -1.
	if code := lab.ProcessState.ExitCode(); code != 0 && code != 1 || ctx.Err() != nil {
		return nil, fmt.Errorf("no verdict: %w\n%s", errors.Join(ctx.Err(), err), output)
	}
	text, err := os.ReadFile(filepath.Join(dir, report.JSONName))
	if err != nil {
		return nil, fmt.Errorf("no verdict: %w\n%s", err, output)
	}
	r := new(check.Report)
	return r, json.Unmarshal(text, r)
}
