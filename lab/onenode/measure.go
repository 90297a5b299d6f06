//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

type traffic struct{ Packets, Bytes float64 }

type status struct {
	Role, Overload    string
	Contacts, Unsaved int
	Sent              map[string]traffic
	Received          traffic
}

func (n *node) status() (s status) {
	n.call("GET", "/v1/status", nil, &s)
	return s
}

func (s status) sent() (t traffic) {
	for _, each := range s.Sent {
		t.Packets, t.Bytes = t.Packets+each.Packets, t.Bytes+each.Bytes
	}
	return t
}

// A sample has the counters of one moment. Processor times are in seconds, and memory is in MiB.
type sample struct {
	at              time.Time
	own, memory     float64
	subject, holder status
}

// measure takes the processor time and the memory of a process, which is usually the node under test.
func (r *rig) measure(pid int) sample {
	const ticks, pagesPerMiB = 100, 256
	return sample{
		at: time.Now(), own: sumOf(pid, "stat", 13, 14) / ticks,
		memory:  (sumOf(pid, "statm", 1) - sumOf(pid, "statm", 2)) / pagesPerMiB,
		subject: r.subject.status(), holder: r.holders[len(r.holders)/2].status(),
	}
}

func (r *rig) measureNode() sample { return r.measure(r.subject.process.Pid) }

// sumOf adds up some fields of a file in /proc.
func sumOf(pid int, file string, fields ...int) (sum float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file)) // If the node has died, its calls show that.
	for i, field := range strings.Fields(string(text)) {
		if x, err := strconv.ParseFloat(field, 64); err == nil && slices.Contains(fields, i) {
			sum += x
		}
	}
	return sum
}

// until describes what a rate of right answers has cost between two samples.
func (a sample) until(b sample, rate float64) string {
	t := b.at.Sub(a.at).Seconds()
	n := max(rate*t, 1)
	packets := b.subject.sent().Packets - a.subject.sent().Packets
	packets += b.subject.Received.Packets - a.subject.Received.Packets
	text := fmt.Sprintf("%.2f cores, %.0f us and %.1f packets each, %.0f MiB, a holder %.0f kB/s %s",
		(b.own-a.own)/t, (b.own-a.own)/n*1e6, packets/n, b.memory,
		(b.holder.sent().Bytes-a.holder.sent().Bytes)/t/1000, b.subject.Overload)
	return strings.TrimSpace(text)
}

func (r *rig) sleep(s step) error {
	before := r.measureNode()
	time.Sleep(s.time("for", 10*time.Second))
	r.say(s, "%s", before.until(r.measureNode(), 1))
	return nil
}

// profile has perf record the node for a while, if the step names a file.
func (r *rig) profile(s step, d time.Duration) (wait func()) {
	if s.args["perf"] == "" {
		return func() {}
	}
	cmd := exec.Command("perf", "record", "-q", "-F", "999", "-g", "-o", s.args["perf"],
		"-p", strconv.Itoa(r.subject.process.Pid), "--", "sleep", fmt.Sprint(d.Seconds()))
	perf, err := r.spawn(cmd)
	if err != nil {
		return func() {}
	}
	return func() { _ = perf.Wait() } // A missing file shows that it has failed.
}

// right is the outcome of a call whose answer is what it should be.
const right = "right"

// A tally counts the outcomes of calls, and keeps the waits of the right ones.
type tally struct {
	mu       sync.Mutex
	outcomes map[string]int
	calls    int
	waits    []time.Duration
}

func (t *tally) note(outcome string, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outcomes == nil {
		t.outcomes = map[string]int{}
	}
	t.calls++
	if outcome == right {
		t.waits = append(t.waits, wait)
	} else {
		t.outcomes[outcome]++
	}
}

func (t *tally) wait(share float64) time.Duration {
	if len(t.waits) == 0 {
		return 0
	}
	slices.Sort(t.waits)
	return t.waits[int(share*float64(len(t.waits)-1))]
}

func (t *tally) share() float64 { return float64(len(t.waits)) / float64(max(t.calls, 1)) }

func (t *tally) String() string {
	parts := []string{fmt.Sprintf("%.1f%% right, p50 %d p99 %d ms",
		100*t.share(), t.wait(0.5).Milliseconds(), t.wait(0.99).Milliseconds())}
	for _, outcome := range slices.Sorted(maps.Keys(t.outcomes)) {
		parts = append(parts, fmt.Sprintf("%s=%d", outcome, t.outcomes[outcome]))
	}
	return strings.Join(parts, " ")
}
