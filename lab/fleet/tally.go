//go:build linux

package fleet

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/api"
	"github.com/lanternway/lanternway/lab/calls"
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

	mu      sync.Mutex
	stretch stretch
	cpu     cpuTime
}

// A stretch is what has been counted since the last census.
type stretch struct {
	from               time.Duration
	traffic            map[history.Senders]*history.Traffic
	lookups, publishes waits
	busy               float64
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
	t.addTraffic(senders, func(line *history.Traffic) { line.Busiest = max(line.Busiest, int64(float64(packets)/censuses)) })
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
	cpu := readCPU()
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := t.stretch
	ended.busy = 1 - float64(cpu.idle-t.cpu.idle)/float64(max(cpu.all-t.cpu.all, 1))
	t.stretch, t.cpu = stretch{from: at, traffic: map[history.Senders]*history.Traffic{}}, cpu
	return ended
}

// report writes the line of the log that says whether the machine is keeping up.
func (f *fleet) report(s stretch, delays history.Delays) {
	up, serving := 0, 0
	for _, m := range f.members {
		if l := m.awake(); l != nil {
			if up++; l.serving.Load() {
				serving++
			}
		}
	}
	f.log.Info("census", "up", up, "serving", serving, "lookups", s.lookups.String(), "publishes", s.publishes.String(),
		"open", f.tally.open.Load(), "packets", delays.Packets(), "late_p99", delays.Within(0.99), "dropped", delays.Dropped,
		"cpu", fmt.Sprintf("%.0f%%", 100*s.busy), "free_mib", numbersOf("/proc/meminfo", "MemAvailable:")[0]>>10)
}

func (w waits) String() string {
	if len(w.all) == 0 {
		return "0"
	}
	slices.Sort(w.all)
	return fmt.Sprintf("%d, %d failed, p50 %d ms, p99 %d ms",
		len(w.all), w.failed, w.all[len(w.all)/2].Milliseconds(), w.all[len(w.all)*99/100].Milliseconds())
}

// cpuTime is the whole machine's, in ticks.
type cpuTime struct{ all, idle int64 }

func readCPU() (t cpuTime) {
	const idle, waitingForDisk = 3, 4
	ticks := numbersOf("/proc/stat", "cpu ")
	for _, n := range ticks {
		t.all += n
	}
	t.idle = ticks[idle] + ticks[waitingForDisk]
	return t
}

// numbersOf returns the first numbers after a label in one of the kernel's files, and zeros for any that are missing.
func numbersOf(path, label string) (numbers [8]int64) {
	text, _ := os.ReadFile(path)
	_, text, _ = bytes.Cut(text, []byte(label))
	fields := bytes.Fields(text)
	for i := range min(len(numbers), len(fields)) {
		numbers[i], _ = strconv.ParseInt(string(fields[i]), 10, 64)
	}
	return numbers
}
