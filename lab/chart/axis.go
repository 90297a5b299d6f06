package chart

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// An Axis reaches just far enough to hold the data between round numbers.
type Axis struct {
	Label   string
	Log     bool
	Include []float64            // Values that it must reach whatever the data, such as 0.
	Format  func(float64) string // For the ticks. Nil gives plain numbers.
}

// Percent formats a share as a percentage.
func Percent(share float64) string { return plain(100*share) + "%" }

// plain drops the noise that arithmetic leaves in a round number.
func plain(v float64) string { return strconv.FormatFloat(v, 'g', 9, 64) }

func (a Axis) label(v float64) string {
	if a.Format != nil {
		return a.Format(v)
	}
	return plain(v)
}

// A scale lays an axis on the page, with its first tick at start and its last at end.
type scale struct {
	log        bool
	ticks      []float64
	start, end float64
}

func (a Axis) scale(values []float64, start, end float64) scale {
	s := scale{log: a.Log, start: start, end: end}
	values = slices.DeleteFunc(slices.Concat(values, a.Include), func(v float64) bool { return !s.shows(v) })
	if len(values) == 0 {
		values = []float64{1}
	}
	low, high := slices.Min(values), slices.Max(values)
	if low == high {
		high += cmp.Or(math.Abs(high), 1)
	}
	if a.Log {
		s.ticks = logTicks(low, high)
	} else {
		s.ticks = linearTicks(low, high)
	}
	return s
}

func (s scale) shows(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) && (!s.log || v > 0) }

// place returns NaN for a value that the axis cannot show.
func (s scale) place(v float64) float64 {
	if !s.shows(v) {
		return math.NaN()
	}
	low, high := s.ticks[0], s.ticks[len(s.ticks)-1]
	if s.log {
		v, low, high = math.Log(v), math.Log(low), math.Log(high)
	}
	return s.start + (v-low)/(high-low)*(s.end-s.start)
}

// slack keeps a value that is round but for floating-point error from costing a whole extra step.
const slack = 1e-9

func linearTicks(low, high float64) (ticks []float64) {
	const mostSteps = 7
	unit := math.Pow(10, math.Floor(math.Log10((high-low)/mostSteps)))
	step := unit
	for _, times := range []float64{2, 5, 10} {
		if (high-low)/step > mostSteps {
			step = unit * times
		}
	}
	first := math.Floor(low/step + slack)
	for i := range max(int(math.Ceil(high/step-slack)-first), 1) + 1 {
		ticks = append(ticks, (first+float64(i))*step)
	}
	return ticks
}

func logTicks(low, high float64) (ticks []float64) {
	multiples := []float64{1, 2, 5}
	if high/low > 1000 {
		multiples = multiples[:1]
	}
	for power := int(math.Floor(math.Log10(low))); ; power++ {
		for _, times := range multiples {
			tick := times * math.Pow10(power)
			if tick <= low*(1+slack) {
				ticks = ticks[:0]
			}
			if ticks = append(ticks, tick); len(ticks) > 1 && tick >= high*(1-slack) {
				return ticks
			}
		}
	}
}
