package membership

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
)

// Sybils are a small share of the members only until the honest ones are lost. Once those have lapsed, the lists
// are all Sybils and look healthy. This file remembers how many members there used to be, which Sybils cannot make up.

// An ebb is that memory.
type ebb struct {
	// usual rises at once with the network's size, and falls with it over days.
	usual float64
	// lasted is for how long the peer has run, in all its lives, since the network was last not Depleted.
	lasted time.Duration
}

// Depleted reports whether so few of the usual number of members are left that they may all be Sybils, if only a share of the listed are there.
// That ends once the peer has run for longer than any record lives. All that it had to lose is then gone, and the network has shrunk for good.
func (m *Members) Depleted(there float64) bool {
	others, _ := m.Census()
	if _, listed := m.Get(m.env.Self.Position); listed {
		others--
	}
	return float64(others)*there < threat.Plenty*(m.expectedInZone(m.ebb.usual)-1)
}

// followEbb is called once in each sweepPeriod.
func (m *Members) followEbb() {
	e, longest := &m.ebb, m.env.Rules.MaxLifetime
	if !m.Depleted(1) {
		e.usual, e.lasted = e.usual-max(e.usual-m.size, 0)*min(float64(sweepPeriod)/float64(longest), 1), 0
	} else if e.lasted += sweepPeriod; e.lasted > longest {
		*e = ebb{usual: min(e.usual, m.size)}
	}
}

// expectedInZone returns how many members of a network of the given size the zone's list should have. The zone's width
// may go by the size that others have given, and liars must not make it so narrow that a single member would do.
func (m *Members) expectedInZone(size float64) float64 {
	least := math.Ldexp(min(size, minZone), m.shape.ZoneBits-m.zoneDepth())
	return max(size*m.Zone.within.Share(), least)
}
