package report

import (
	_ "embed"
	"html/template"
	"slices"

	"github.com/lanternway/lanternway/lab/chart"
	"github.com/lanternway/lanternway/lab/check"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// WaitChart draws the latency distribution from its tail, since the tail is what is promised.
func (v *view) WaitChart() template.HTML {
	c := chart.Chart{
		Title: "How long calls took",
		X:     chart.Axis{Label: "wait (ms)", Log: true},
		Y:     chart.Axis{Label: "calls still waiting", Log: true, Format: chart.Percent, Include: []float64{0.01, 1}},
	}
	for _, s := range []chart.Series{
		{Name: "lookups", Points: v.Lookups.Waits},
		{Name: "publishes", Points: v.Publishes.Waits},
		{Name: "targets", Points: v.Targets.Waits},
		{Name: "absent keys", Points: v.Absent.Waits},
		{Name: "first record", Points: v.Lookups.FirstWaits, Dashed: true},
	} {
		// An answer from the node's own memory takes no time, and would stretch the axis over waits that nobody notices.
		s.Points = slices.DeleteFunc(slices.Clone(s.Points), func(p [2]float64) bool { return p[0] < 1 })
		c.Series = append(c.Series, s)
	}
	return inline(c)
}

// SuccessChart draws success over time, with the faults marked.
func (v *view) SuccessChart() template.HTML {
	c := chart.Chart{
		Title:  "Success over time",
		X:      chart.Axis{Label: "seconds since measuring began", Include: []float64{0}},
		Y:      chart.Axis{Label: "success", Format: chart.Percent, Include: []float64{0.99, 1}},
		Series: []chart.Series{{Name: "lookups"}, {Name: "publishes"}, {Name: "targets"}},
	}
	for _, slice := range v.Timeline {
		for i, t := range []check.Tally{slice.Lookups, slice.Publishes, slice.Targets} {
			if t.Count > 0 {
				c.Series[i].Points = append(c.Series[i].Points, [2]float64{slice.At, t.Success()})
			}
		}
	}
	for _, f := range v.Faults {
		c.Marks = append(c.Marks, chart.Mark{Label: f.Kind, From: f.From, To: f.Until})
	}
	return inline(c)
}

func inline(c chart.Chart) template.HTML {
	return template.HTML(c.SVG()) //nolint:gosec // The chart escapes every text that it is given.
}
