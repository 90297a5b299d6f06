package plan

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// Prelude returns the phases before the measured time of a network that grows.
func (p *Plan) Prelude() []history.Phase {
	return []history.Phase{
		{Name: "(joins)", From: p.joinAt(0, 1), Until: p.joinAt(1, 1)},
		{Name: "(first records)", From: p.saveAt(0, 1), Until: p.saveAt(1, 1)},
		{Name: "(warm-up)", Until: p.From},
	}
}

// joinAt returns when the i-th of the n first peers joins. They begin slowly, so
// that there is a network to join.
func (p *Plan) joinAt(i, n float64) time.Duration {
	s := p.Scenario
	if s.Joins == 0 {
		return part(s.Setup, 0.3*math.Sqrt(i/n), 1) - s.Setup
	}
	// A join takes thousands of packets, and a steady rate asks least of the machines.
	return part(s.Joins, 0.1*math.Log1p(i)/math.Log1p(n)+0.9*i/n, 1) - s.Setup
}

// saveAt returns when the i-th of the n first records is published.
func (p *Plan) saveAt(i, n float64) time.Duration {
	s := p.Scenario
	if s.Joins == 0 {
		return part(s.Setup, 0.4+0.5*i/n, 1) - s.Setup
	}
	// The pause is for the last to join, who are still filling their tables.
	rest := s.Setup - s.Joins
	return part(rest, 0.3+0.67*i/n, 1) - rest
}
