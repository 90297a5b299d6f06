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
	// falseAlarm ends a run. If the median is right, that takes about 20 polls. If it is twice too long, 1 run in 100
	// ends.
	falseAlarm = 8
)

// A trial compares the polls of a run with the median that they are to replace.
type trial struct {
	median time.Duration
	// lead grows only while over two thirds are quicker.
	lead int
}

func (t *trial) take(took time.Duration) {
	if took < t.median {
		t.lead++
	} else {
		t.lead -= 2
	}
}

// remeasure replaces the gauge's history. It has a budget of its own, since an overload uses up that of the other
// polls.
func (m *Monitor) remeasure() {
	spent := m.remeasured.Owed(m.env.Now()) > (remeasureBurst-1)*remeasureGap
	ready := !m.ep.Strained() && m.members.Knows(m.env.Self.Position)
	if spent || m.remeasuring > 0 || !ready {
		return
	}
	m.remeasured.Spend(m.env.Now(), remeasureGap)
	m.remeasuring, m.trial = remeasurePolls, trial{median: m.ep.Gauge.Median()}
	m.remeasureSome()
}

// remeasureSome sends as many polls as may be out at once, and comes back for the rest. It stops if the overload
// returns, or if the polls so far show that the median is about right.
func (m *Monitor) remeasureSome() {
	if m.ep.Strained() || m.ep.Gauge.Saturated() || m.trial.lead <= -falseAlarm {
		m.remeasuring = 0
	}
	f := &m.families[wire.IPv4]
	if !m.ep.Families.Working[wire.IPv4] {
		f = &m.families[wire.IPv6]
	}
	for range min(maxPolls/2, m.remeasuring) {
		m.remeasuring--
		m.poll(f, true)
	}
	if m.remeasuring > 0 {
		m.env.After(m.ep.Gauge.Patience(), m.remeasureSome)
	}
}
