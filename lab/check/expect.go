package check

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/lab/scenario"
)

// An Expectation is a scenario's bound on one field of the report, and whether it held.
type Expectation struct {
	Field string   `json:"field"`
	Bound string   `json:"bound"`
	Value *float64 `json:"value"` // Nil for an infinite wait.
	Held  bool     `json:"held"`
	// Error says why the bound could not be applied, in which case it did not hold.
	Error string `json:"error,omitempty"`
}

// Validate refuses a scenario that expects something of a field that reports do not have, so that a misspelling is
// found before the run and not after it.
func Validate(s *scenario.Scenario) error {
	// The figures of real runs would be left out of the JSON if they were all zero.
	figures := Figures{Firewall: Firewall{Packets: 1}, Machines: Machines{CPU: Use{All: 1}}}
	report := &Report{Figures: figures, Phases: map[string]*Phase{}}
	for _, phase := range s.Phases {
		report.Phases[phase.Name] = &Phase{Figures: figures}
	}
	blank := report.fields()
	for _, name := range slices.Sorted(maps.Keys(s.Expect)) {
		// Which purposes there are is known only once there has been traffic.
		if _, err := field(blank, name); err != nil && !strings.Contains("."+name, ".traffic.") {
			return s.Errorf("expect."+name, "%v", err)
		}
	}
	return nil
}

var errNoField = errors.New("the report has no such number; docs/lab.md lists them")

// conclude holds the report against the scenario's bounds, and passes or fails the run.
func (r *Report) conclude(expect map[string]string) {
	r.Passed = r.Violations == Violations{} && r.Storm == nil && r.CutShort == ""
	fields := r.fields()
	for _, name := range slices.Sorted(maps.Keys(expect)) {
		e := Expectation{Field: name, Bound: expect[name]}
		value, fieldErr := field(fields, name)
		bound, boundErr := scenario.ParseBound(e.Bound)
		if err := errors.Join(fieldErr, boundErr); err != nil {
			e.Error = err.Error()
		} else if e.Held = bound.Holds(value); !math.IsInf(value, 1) {
			e.Value = &value
		}
		r.Expectations = append(r.Expectations, e)
		r.Passed = r.Passed && e.Held
	}
}

// fields returns the report as a reader of report.json sees it, since that is what a scenario's author goes by.
func (r *Report) fields() (tree any) {
	text, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(text, &tree)
	}
	if err != nil {
		panic("check: a report is not valid JSON: " + err.Error())
	}
	return tree
}

func field(tree any, name string) (float64, error) {
	for part := range strings.SplitSeq(name, ".") {
		object, _ := tree.(map[string]any)
		var ok bool
		if tree, ok = object[part]; !ok {
			return 0, errNoField
		}
	}
	if value, ok := tree.(float64); ok {
		return value, nil
	}
	if tree == nil && strings.HasSuffix(name, "_ms") {
		return math.Inf(1), nil
	}
	return 0, errNoField
}
