package verdict

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

const never = time.Duration(math.MaxInt64 / 2)

type span struct{ from, to time.Duration }

func (s span) covers(o span) bool   { return s.from <= o.from && o.to <= s.to }
func (s span) overlaps(o span) bool { return s.from < o.to && o.from < s.to }

func during(c *history.Call) span { return span{c.Start, c.End} }

// settled is a call with the minute before it.
func settled(c *history.Call) span { return span{c.Start - minute, c.End} }

// process is one start of a node.
type process struct {
	history.Event
	copied time.Duration // When its old disk was copied.
}

type cut struct {
	span
	event history.Event
}

// timeline says what state the nodes and the network were in.
type timeline struct {
	processes   map[int][]process
	up, serving map[int][]span
	running     map[int][]span // From the start of a process, which is before its first answer.
	hardships   []cut
	outages     []span
	cuts        []cut
	blocked     map[[2]int]bool
	nodes       []history.Node
	skew        time.Duration
}

func newTimeline(h *history.History) *timeline {
	t := &timeline{
		processes: map[int][]process{}, up: map[int][]span{}, serving: map[int][]span{}, running: map[int][]span{},
		blocked: map[[2]int]bool{}, nodes: h.Nodes,
	}
	for _, pair := range h.Blocked {
		t.blocked[pair], t.blocked[[2]int{pair[1], pair[0]}] = true, true
	}
	var slowest, fastest time.Duration
	for i, e := range h.Events {
		slowest, fastest = min(slowest, e.Clock), max(fastest, e.Clock)
		if e.Kind == history.Cut || e.Kind == history.Deafen || e.Kind == history.Lose && e.Percent > 50 {
			c := until(history.Mend, h.Events[i:])
			t.cuts, t.outages = append(t.cuts, c), append(t.outages, c.span)
		}
		if e.Kind == history.Fill || slices.Contains(slowing, e.Kind) {
			t.hardships = append(t.hardships, until(history.Relieve, h.Events[i:]))
		}
	}
	t.skew = fastest - slowest
	for n := range h.Nodes {
		t.follow(n, h.Events)
	}
	return t
}

// until pairs the first of the events with its end.
func until(end history.Kind, events []history.Event) cut {
	c := cut{span{events[0].At, never}, events[0]}
	if i := slices.IndexFunc(events, func(e history.Event) bool { return e.Kind == end && e.Name == c.event.Name }); i >= 0 {
		c.to = events[i].At
	}
	return c
}

// follow plays one node's events. A node is up from its first answer, and an outage lasts until then.
func (t *timeline) follow(n int, events []history.Event) {
	var role string
	var running, paused bool
	copied, stopped := never, never
	for _, e := range events {
		if !slices.Contains(e.Nodes, n) {
			continue
		}
		switch e.Kind {
		case history.Start:
			t.processes[n], running, role = append(t.processes[n], process{e, copied}), true, ""
		case history.Kill, history.Leave, history.Crash:
			running, stopped = false, e.At
		case history.Sleep:
			running = false
		case history.Pause:
			paused, stopped = true, e.At
		case history.Resume:
			paused = false
		case history.Copy:
			copied = e.At
		case history.Role:
			role = e.Name
		}
		up := running && !paused && role != ""
		if up && stopped != never {
			t.outages, stopped = append(t.outages, span{stopped, e.At}), never
		}
		t.running[n] = toggle(t.running[n], running && !paused, e.At)
		t.up[n], t.serving[n] = toggle(t.up[n], up, e.At), toggle(t.serving[n], up && role == "serving", e.At)
	}
}

func toggle(spans []span, on bool, at time.Duration) []span {
	switch was := len(spans) > 0 && spans[len(spans)-1].to == never; {
	case on && !was:
		spans = append(spans, span{at, never})
	case was && !on:
		spans[len(spans)-1].to = at
	}
	return spans
}

func throughout(spans []span, s span) bool {
	return slices.ContainsFunc(spans, func(o span) bool { return o.covers(s) })
}

func (t *timeline) healed(s span) bool { return !slices.ContainsFunc(t.outages, s.overlaps) }

// slowing are the hardships that make for overload. They are no outages.
var slowing = []history.Kind{history.Starve, history.Squeeze, history.Throttle}

// overloaded reports whether any node was slowed during s, or in the minute that the network has to recover.
func (t *timeline) overloaded(s span) bool {
	return slices.ContainsFunc(t.hardships, func(c cut) bool {
		return slices.Contains(slowing, c.event.Kind) && c.overlaps(span{s.from - minute, s.to})
	})
}

func (t *timeline) suffers(n int, s span, kinds ...history.Kind) bool {
	return slices.ContainsFunc(t.hardships, func(c cut) bool {
		return c.overlaps(s) && slices.Contains(kinds, c.event.Kind) && slices.Contains(c.event.Nodes, n)
	})
}

// stall is for how long a node may have been kept from taking a request, or from sending an answer that it had made.
func (t *timeline) stall(n int, s span) time.Duration {
	if t.suffers(n, s, history.Starve, history.Squeeze) {
		return history.Stall
	}
	return 0
}

// interrupted reports whether a call's own node was stopped or paused.
func (t *timeline) interrupted(c *history.Call) bool { return !throughout(t.up[c.Node], during(c)) }

func (t *timeline) processAt(n int, at time.Duration) (p process) {
	for _, next := range t.processes[n] {
		if next.At <= at {
			p = next
		}
	}
	return p
}

// remembers reports whether what a node wrote by one time is on the disk that it has at another.
func (t *timeline) remembers(n int, wrote, at time.Duration) bool {
	for _, p := range slices.Backward(t.processes[n]) {
		switch {
		case p.At > at || p.At < wrote || p.Disk == history.Same:
		case p.Disk == history.Empty || p.copied < wrote:
			return false
		default:
			at = p.copied
		}
	}
	return true
}

// reaches reports whether a could reach b all the time.
func (t *timeline) reaches(a, b int, s span) bool {
	return a == b || !t.nodes[b].NAT && !t.blocked[[2]int{a, b}] && !slices.ContainsFunc(t.cuts, func(c cut) bool {
		hasA, hasB := slices.Contains(c.event.Nodes, a), slices.Contains(c.event.Nodes, b)
		return c.overlaps(s) && (c.event.Kind == history.Lose || hasA != hasB || c.event.Kind == history.Deafen && hasA)
	})
}
