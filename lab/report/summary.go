package report

import (
	"fmt"
	"strings"

	"github.com/lanternway/lanternway/lab/check"
)

// Summary returns the report as text for a terminal. The verdict comes last, where the eye is when a run ends.
func Summary(r *check.Report) string {
	v := viewOf(r)
	paragraphs := []string{v.Title + "\n"}
	for _, warning := range r.Warnings {
		paragraphs = append(paragraphs, "WARNING: "+warning+"\n")
	}
	for _, table := range v.Tables {
		paragraphs = append(paragraphs, columns(table, 1))
	}
	var facts, bounds [][]string
	for _, f := range v.Facts {
		facts = append(facts, []string{f.Name, f.Text})
	}
	for _, b := range v.Bounds {
		bounds = append(bounds, []string{map[bool]string{true: "ok", false: "MISSED"}[b.Held], b.Field, b.Bound, b.Got})
	}
	for _, rows := range [][][]string{facts, bounds} {
		if len(rows) > 0 {
			paragraphs = append(paragraphs, columns(rows, len(rows[0])))
		}
	}
	for _, e := range r.Evidence {
		paragraphs = append(paragraphs, fmt.Sprintf("VIOLATION %s: %s\n    %s\n", e.Kind, e.What, strings.Join(e.Calls, "\n    ")))
	}
	verdict := fmt.Sprintf("PASSED: %s\n", v.Verdict)
	if !r.Passed {
		verdict = fmt.Sprintf("FAILED: %s\nReplay: %s\n", v.Verdict, r.Replay)
	}
	return strings.Join(append(paragraphs, verdict), "\n")
}

// columns lines up a table. So many columns hold words, and are set to the left; the rest hold numbers.
func columns(rows [][]string, words int) string {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], len(cell))
		}
	}
	var table strings.Builder
	for _, row := range rows {
		var line strings.Builder
		for i, cell := range row {
			if i < words {
				fmt.Fprintf(&line, "  %-*s", widths[i], cell)
			} else {
				fmt.Fprintf(&line, "  %*s", widths[i], cell)
			}
		}
		table.WriteString(strings.TrimRight(line.String(), " ") + "\n")
	}
	return table.String()
}
