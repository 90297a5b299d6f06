// Package chart draws line charts as SVG that needs nothing else: no scripts, fonts or style sheets. A chart follows
// its reader's light or dark colour scheme, and can be saved as a file or put inline in a page.
package chart

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// A Chart is some series over shared axes.
type Chart struct {
	Title  string
	X, Y   Axis
	Series []Series
	Marks  []Mark
	Dots   bool // Draw every point too, as suits a sweep of a few runs.
}

// A Series is one line. A point that an axis cannot show, such as an infinite wait, leaves a gap in it. A series
// with no points is left out but keeps its colour, so that charts side by side can agree.
type Series struct {
	Name   string
	Points [][2]float64
	Dashed bool
}

// A Mark shades a stretch of the x axis, or rules it if From and To are the same.
type Mark struct {
	Label    string
	From, To float64
}

// The layout, in the SVG's own units.
const (
	width, plotHeight = 760.0, 250.0
	left, right       = 72.0, width - 24
	lineHeight        = 18.0
	letterWidth       = 7.0 // A generous mean, since text cannot be measured here.
	colours           = 6
)

// The colours are Okabe and Ito's, which stay apart for most colour-blind readers.
const style = `<style>
.chart{--paper:#fff;--ink:#24292f;--faint:#656d76;--grid:#e6e9ed;` +
	`--c0:#0072b2;--c1:#d55e00;--c2:#009e73;--c3:#cc79a7;--c4:#e69f00;--c5:#656d76;` +
	`background:var(--paper);font:12px system-ui,sans-serif}
@media(prefers-color-scheme:dark){.chart{--paper:#0d1117;--ink:#e6edf3;--faint:#9198a1;--grid:#262c36;` +
	`--c0:#56b4e9;--c1:#f0883e;--c2:#2fc79b;--c4:#f0e442;--c5:#9198a1}}
.chart text{fill:var(--faint)}.chart .title{fill:var(--ink);font-size:15px;font-weight:600}
.chart .grid{stroke:var(--grid)}.chart .mark{fill:var(--faint);opacity:.18}
.chart .line{fill:none;stroke:currentColor;stroke-width:2;stroke-linejoin:round;stroke-linecap:round}
.chart circle{fill:currentColor}
</style>`

// SVG draws the chart.
func (c Chart) SVG() string {
	var d drawing
	d.text(left, 22, `class="title"`, c.Title)
	top := d.legend(c.Series) + lineHeight
	bottom := top + plotHeight
	d.x = c.X.scale(c.values(0), left, right)
	d.y = c.Y.scale(c.values(1), bottom, top)

	for _, t := range d.y.ticks {
		d.printf(`<path class="grid" d="M%g %.1fH%g"/>`, left, d.y.place(t), right)
		d.text(left-8, d.y.place(t)+4, `text-anchor="end"`, c.Y.label(t))
	}
	for _, t := range d.x.ticks {
		d.printf(`<path class="grid" d="M%.1f %gV%g"/>`, d.x.place(t), top, bottom)
		d.text(d.x.place(t), bottom+lineHeight, `text-anchor="middle"`, c.X.label(t))
	}
	d.text((left+right)/2, bottom+2*lineHeight+4, `text-anchor="middle"`, c.X.Label)
	d.text(-(top+bottom)/2, 14, `text-anchor="middle" transform="rotate(-90)"`, c.Y.Label)
	for i, m := range c.Marks {
		d.mark(m, i)
	}
	// The first series is drawn last, so that it lies on top.
	for i, s := range slices.Backward(c.Series) {
		d.series(s, i, c.Dots)
	}
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" class="chart" viewBox="0 0 %g %g" role="img" aria-label="%s">%s`+
		"\n%s</svg>\n", width, bottom+3*lineHeight, html.EscapeString(c.Title), style, d.String())
}

func (c Chart) values(axis int) (values []float64) {
	for _, s := range c.Series {
		for _, p := range s.Points {
			values = append(values, p[axis])
		}
	}
	return values
}

type drawing struct {
	strings.Builder
	x, y scale
}

func (d *drawing) printf(format string, args ...any) { fmt.Fprintf(d, format+"\n", args...) }

func (d *drawing) text(x, y float64, attributes, text string) {
	d.printf(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

// legend names the series, in as many rows as they need, and returns where it ends.
func (d *drawing) legend(all []Series) (y float64) {
	x, y := left, 44.0
	for i, s := range all {
		if len(s.Points) == 0 {
			continue
		}
		room := 44 + letterWidth*float64(len(s.Name))
		if x > left && x+room > width {
			x, y = left, y+lineHeight
		}
		d.printf(`<path %s d="M%g %gh20"/>`, stroke(s, i), x, y-4)
		d.text(x+26, y, "", s.Name)
		x += room
	}
	return y
}

func (d *drawing) mark(m Mark, index int) {
	from, to := d.x.place(m.From), d.x.place(m.To)
	if math.IsNaN(from+to) || to < left || from > right {
		return
	}
	from, to = max(from, left), min(to, right)
	d.printf(`<rect class="mark" x="%.1f" y="%g" width="%.1f" height="%g"/>`, from, d.y.end, max(to-from, 2), plotHeight)
	// Neighbours' labels take turns at four heights, to stay clear of one another.
	x := min(from+4, right-letterWidth*float64(len(m.Label)))
	d.text(x, d.y.start-8-float64(index%4)*lineHeight, "", m.Label)
}

func (d *drawing) series(s Series, index int, dots bool) {
	var path strings.Builder
	joined := false
	for _, p := range s.Points {
		x, y := d.x.place(p[0]), d.y.place(p[1])
		if math.IsNaN(x + y) {
			joined = false
			continue
		}
		if !joined {
			// A line from a point to itself keeps a lone point visible.
			fmt.Fprintf(&path, "M%.1f %.1f", x, y)
		}
		fmt.Fprintf(&path, "L%.1f %.1f", x, y)
		joined = true
		if dots {
			d.printf(`<circle style="color:var(--c%d)" cx="%.1f" cy="%.1f" r="3.5"/>`, index%colours, x, y)
		}
	}
	d.printf(`<path %s d="%s"/>`, stroke(s, index), path.String())
}

func stroke(s Series, index int) string {
	attributes := fmt.Sprintf(`class="line" style="color:var(--c%d)"`, index%colours)
	if s.Dashed {
		attributes += ` stroke-dasharray="4 5"`
	}
	return attributes
}
