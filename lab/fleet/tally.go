//go:build linux

package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/fleet/process"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// loggedMishaps is how many broken calls, and how many crashes, a machine tells of.
const loggedMishaps = 10

// A tally is what a machine has counted. It is safe for concurrent use.
type tally struct {
	open, broken, crashes atomic.Int64
	// answered is set once any node has, and sampled once the tables and the memory have been written down.
	answered, sampled atomic.Bool
	// stormed is set once the storm watch has called the run off.
	stormed atomic.Bool

	mu      sync.Mutex
	stretch stretch
}

// A stretch is what has been counted since the last census.
type stretch struct {
	from               time.Duration
	traffic            map[history.Senders]*history.Traffic
	lookups, publishes waits
}

// waits sums up some calls for the log.
type waits struct {
	all    []time.Duration
	failed int
}

func (t *tally) addCall(step plan.Step, a calls.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &t.stretch.publishes
	if step.Do == plan.Lookup {
		w = &t.stretch.lookups
	}
	w.all = append(w.all, a.End-step.At)
	if a.Outcome != history.OK && (a.Outcome != history.NotFound || step.Do != plan.Lookup || step.Want > 0) {
		w.failed++
	}
}

// addSince counts a node's traffic between two readings of its status.
func (t *tally) addSince(senders history.Senders, before, now api.Status) {
	packets := now.Received.Packets - before.Received.Packets
	for purpose, sent := range now.Sent {
		sent.Packets, sent.Bytes = sent.Packets-before.Sent[purpose].Packets, sent.Bytes-before.Sent[purpose].Bytes
		t.addSent(senders, purpose, costOf(sent))
		packets += sent.Packets
	}
	censuses := max(1, (now.UptimeSeconds-before.UptimeSeconds)/censusEvery.Seconds())
	t.addTraffic(senders, func(line *history.Traffic) {
		line.Busiest = max(line.Busiest, int64(float64(packets)/censuses))
		line.PuzzleChecks += int64(now.PuzzleChecks - before.PuzzleChecks)
	})
}

func (t *tally) addSent(senders history.Senders, purpose string, c history.Cost) {
	t.addTraffic(senders, func(line *history.Traffic) {
		if sum := line.Sent[purpose]; c.Packets > 0 {
			line.Sent[purpose] = history.Cost{Packets: sum.Packets + c.Packets, Bytes: sum.Bytes + c.Bytes}
		}
	})
}

func (t *tally) addTraffic(senders history.Senders, add func(*history.Traffic)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stretch.traffic[senders] == nil {
		t.stretch.traffic[senders] = &history.Traffic{Senders: senders, Sent: map[string]history.Cost{}}
	}
	add(t.stretch.traffic[senders])
}

// turn ends a stretch and begins the next.
func (t *tally) turn(at time.Duration) stretch {
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := t.stretch
	t.stretch = stretch{from: at, traffic: map[history.Senders]*history.Traffic{}}
	return ended
}

// report writes the lines of the history and of the log that say whether the machine is keeping up.
func (f *fleet) report(s stretch, until time.Duration) {
	var nodes []*process.Process
	up, serving := 0, 0
	for _, m := range f.members {
		if l := m.life.Load(); l != nil {
			nodes = append(nodes, l.Process)
		}
		if l := m.awake(); l != nil {
			if up++; l.serving.Load() {
				serving++
			}
		}
	}
	cpu, memory := f.gauge.Read(nodes)
	delays := f.wall.Delays()
	f.book.Write(history.Line{Strain: &history.Strain{Machine: f.Machine, From: s.from, Until: until, CPU: cpu, Memory: memory, Delays: delays}})
	shares := fmt.Sprintf("%d%%, nodes %d%%, lab %d%%, stolen %d%%",
		cpu.All/10, cpu.Nodes/10, cpu.Lab/10, cpu.Stolen/10)
	f.log.Info("census", "up", up, "serving", serving, "lookups", s.lookups.String(), "publishes", s.publishes.String(),
		"open", f.tally.open.Load(), "packets", delays.Packets(), "late_p99", delays.Within(0.99), "dropped", delays.Dropped,
		"cpu", shares, "used_mib", memory.All, "sent", s.sentByPurpose())
}

// sentByPurpose says what the packets were for. Unlike the report, the log has that for the setup too.
func (s stretch) sentByPurpose() string {
	packets := map[string]int64{}
	for _, traffic := range s.traffic {
		for purpose, cost := range traffic.Sent {
			packets[purpose] += cost.Packets
		}
	}
	var parts []string
	for _, purpose := range slices.Sorted(maps.Keys(packets)) {
		parts = append(parts, fmt.Sprint(purpose, " ", packets[purpose]))
	}
	return strings.Join(parts, ", ")
}

func (w waits) String() string {
	if len(w.all) == 0 {
		return "0"
	}
	slices.Sort(w.all)
	return fmt.Sprintf("%d, %d failed, p50 %d ms, p99 %d ms",
		len(w.all), w.failed, w.all[len(w.all)/2].Milliseconds(), w.all[len(w.all)*99/100].Milliseconds())
}
