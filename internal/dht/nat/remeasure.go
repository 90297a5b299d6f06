package nat

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// remeasurePolls replace enough of the gauge's history to decide its median.
	remeasurePolls = rpc.History * 3 / 4
	// An overload may ebb in a few steps. After remeasureBurst runs of polls, liars can cause one in remeasureGap.
	remeasureBurst, remeasureGap = 3, 5 * time.Minute
)

// remeasure replaces the gauge's history. It has a budget of its own, since an overload uses up that of the other
// polls.
func (m *Monitor) remeasure() {
	spent := m.remeasured.Owed(m.env.Now()) > (remeasureBurst-1)*remeasureGap
	ready := !m.ep.Strained() && m.members.Knows(m.env.Self.Position)
	if spent || m.remeasuring > 0 || !ready {
		return
	}
	m.remeasured.Spend(m.env.Now(), remeasureGap)
	m.remeasuring = remeasurePolls
	m.remeasureSome()
}

// remeasureSome sends as many polls as may be out at once, and comes back for the rest. It stops if the overload
// returns.
func (m *Monitor) remeasureSome() {
	if m.ep.Strained() {
		m.remeasuring = 0
	}
	f := &m.families[wire.IPv4]
	if !m.ep.Families.Working[wire.IPv4] {
		f = &m.families[wire.IPv6]
	}
	for range min(maxPolls/2, m.remeasuring) {
		m.remeasuring--
		m.poll(f)
	}
	if m.remeasuring > 0 {
		m.env.After(m.ep.Gauge.Patience(), m.remeasureSome)
	}
}
