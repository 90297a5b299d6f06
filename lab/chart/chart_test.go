package chart

import (
	"encoding/xml"
	"math"
	"strings"
	"testing"
)

func TestTicksAreRoundAndHoldTheData(t *testing.T) {
	for _, c := range []struct {
		axis   Axis
		values []float64
		want   string
	}{
		{Axis{}, []float64{3, 47}, "0 10 20 30 40 50"},
		{Axis{Format: Percent, Include: []float64{1}}, []float64{0.9971}, "99.7% 99.75% 99.8% 99.85% 99.9% 99.95% 100%"},
		{Axis{}, []float64{0}, "0 0.2 0.4 0.6 0.8 1"},
		{Axis{Log: true}, []float64{0, 30, 1500, math.Inf(1)}, "20 50 100 200 500 1000 2000"},
		{Axis{Log: true}, []float64{1000, 2e6}, "1000 10000 100000 1000000 10000000"},
		{Axis{Log: true}, nil, "1 2"},
	} {
		var labels []string
		for _, tick := range c.axis.scale(c.values, 0, 1).ticks {
			labels = append(labels, c.axis.label(tick))
		}
		if got := strings.Join(labels, " "); got != c.want {
			t.Errorf("ticks for %v are %s, want %s", c.values, got, c.want)
		}
	}
}

func TestAnInfiniteWaitLeavesAGap(t *testing.T) {
	svg := Chart{
		Title: `p99 <"&>`, Y: Axis{Log: true}, Dots: true, Marks: []Mark{{"cut", 2, 99}},
		Series: []Series{{Name: "ours", Points: [][2]float64{{1, 5}, {2, math.Inf(1)}, {3, 7}, {4, 9}}}},
	}.SVG()
	var parsed struct {
		Circles []struct{} `xml:"circle"`
		Paths   []struct {
			D string `xml:"d,attr"`
		} `xml:"path"`
	}
	if err := xml.Unmarshal([]byte(svg), &parsed); err != nil {
		t.Fatal(err)
	}
	if line := parsed.Paths[len(parsed.Paths)-1].D; strings.Count(line, "M") != 2 || len(parsed.Circles) != 3 {
		t.Errorf("want three dots and a line in two pieces:\n%s", svg)
	}
}
