// Package breakdown says where the time of a real run has gone: how long its lookups and their stages took, what its
// machines were doing meanwhile, and why the slowest lookups were slow. It judges nothing, which is for package check.
package breakdown

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A run is what the histories of all machines say.
type run struct {
	history.Run
	attackers map[history.PeerID]bool
	// starts has the times at which each peer was started, in order.
	starts map[history.PeerID][]time.Duration
	// joins has how long each first peer took to serve, and joined when the last of each machine's did.
	joins   []time.Duration
	joined  map[int]time.Duration
	lookups []lookup
	strains []history.Strain
}

// A lookup is what is kept of a [history.Lookup].
type lookup struct {
	peer    history.PeerID
	machine int
	start   time.Duration
	// wait is [history.Forever] for one that has failed.
	wait  time.Duration
	first time.Duration
	asks  []history.Ask
}

// Write reads the histories in dirs, and writes Markdown tables.
func Write(w io.Writer, dirs ...string) error {
	r := &run{
		attackers: map[history.PeerID]bool{}, starts: map[history.PeerID][]time.Duration{}, joined: map[int]time.Duration{},
	}
	for _, dir := range dirs {
		if err := r.read(dir); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(r.Phases, func(p history.Phase) bool { return p.From >= r.From }) {
		r.Phases = append(r.Phases, history.Phase{Name: "all measured", From: r.From, Until: r.Until})
	}
	_, err := io.WriteString(w, strings.Join([]string{
		r.waitsTable(), r.stagesTable(), r.causesTable(), r.machinesTable(), r.joinsTable(),
	}, "\n"))
	return err
}

func (r *run) read(dir string) error {
	served := map[history.PeerID]time.Duration{}
	for line, err := range history.Read(dir) {
		switch {
		case err != nil:
			return err
		case line.Run != nil:
			r.Run = *line.Run
		case line.Peer != nil && line.Peer.Attacker:
			r.attackers[line.Peer.ID] = true
		case line.Strain != nil:
			r.strains = append(r.strains, *line.Strain)
		case line.Lookup != nil:
			r.addLookup(line.Lookup)
		case line.Change == nil:
		case line.Change.Kind == history.Started:
			r.starts[line.Change.Peer] = append(r.starts[line.Change.Peer], line.Change.At)
		case line.Change.Kind == history.Serving && served[line.Change.Peer] == 0:
			served[line.Change.Peer] = line.Change.At
		}
	}
	for peer, at := range served {
		if starts := r.starts[peer]; len(starts) > 0 && starts[0] < 0 {
			r.joins = append(r.joins, at-starts[0])
			r.joined[r.Machine] = max(cmp.Or(r.joined[r.Machine], at), at)
		}
	}
	return nil
}

// addLookup leaves out the driver's follow-ups, and the calls that broke since their peer was stopped.
func (r *run) addLookup(l *history.Lookup) {
	if l.FollowUp || l.Outcome == history.Broken {
		return
	}
	kept := lookup{peer: l.Peer, machine: r.Machine, start: l.Start, wait: l.End - l.Start, asks: l.Asks}
	kept.first = cmp.Or(l.First, l.End) - l.Start
	if l.Outcome == history.TimedOut {
		kept.wait = history.Forever
	}
	r.lookups = append(r.lookups, kept)
}

// during returns a phase's lookups, the quickest first.
func (r *run) during(p history.Phase) (found []lookup) {
	for _, l := range r.lookups {
		if p.From <= l.start && l.start < p.Until {
			found = append(found, l)
		}
	}
	slices.SortFunc(found, func(a, b lookup) int { return cmp.Compare(a.wait, b.wait) })
	return found
}

func (r *run) waitsTable() string {
	t := newTable("Waits of all lookups, in ms, with a time-out as never. The last three are the machines' own p99",
		"Phase", "Lookups a second", "Timed out", "p50", "p90", "p99", "p99.9",
		"Half of the machines", "90% of them", "The last")
	for _, p := range r.Phases {
		var waits, ofMachines []time.Duration
		byMachine := map[int][]time.Duration{}
		for _, l := range r.during(p) {
			waits = append(waits, l.wait)
			byMachine[l.machine] = append(byMachine[l.machine], l.wait)
		}
		if len(waits) == 0 {
			continue
		}
		for _, its := range byMachine {
			ofMachines = append(ofMachines, quantile(its, 0.99))
		}
		settled, _ := slices.BinarySearch(waits, history.Forever)
		t.add(p.Name, fmt.Sprintf("%.0f", float64(len(waits))/(p.Until-p.From).Seconds()), len(waits)-settled,
			quantile(waits, 0.5), quantile(waits, 0.9), quantile(waits, 0.99), quantile(waits, 0.999),
			quantile(ofMachines, 0.5), quantile(ofMachines, 0.9), quantile(ofMachines, 1))
	}
	return t.String()
}

func (r *run) machinesTable() string {
	t := newTable("The machines' time, as a mean share of their cores. The last three say whose work it was",
		"Phase", "Machines", "Computing", "System calls", "Packet interrupts", "Disk", "Taken by the host", "Idle",
		"The delay queue's p99, ms", "Nodes", "The lab", "Neither")
	for _, p := range r.Phases {
		loads := r.loadsDuring(p)
		quickest := (len(loads)*9 + 9) / 10
		t.addLoad(p.Name, "the least busy 90%", loads[:quickest])
		t.addLoad(p.Name, "the rest", loads[quickest:])
	}
	return t.String()
}

// A load sums the strains of one machine, each weighed by its length.
type load struct {
	seconds                                           float64
	all, kernel, interrupts, disk, stolen, nodes, lab float64
	delays                                            history.Delays
}

func (l *load) add(s history.Strain) {
	seconds := (s.Until - s.From).Seconds()
	for sum, thousandths := range map[*float64]int64{
		&l.all: s.CPU.All, &l.kernel: s.CPU.Kernel, &l.interrupts: s.CPU.Interrupts, &l.disk: s.CPU.Disk,
		&l.stolen: s.CPU.Stolen, &l.nodes: s.CPU.Nodes, &l.lab: s.CPU.Lab,
	} {
		*sum += seconds * float64(thousandths) / 1000
	}
	l.seconds += seconds
	l.delays.Merge(s.Delays)
}

// loadsDuring returns each machine's strains, the least busy machine's first.
func (r *run) loadsDuring(p history.Phase) [][]history.Strain {
	byMachine := map[int][]history.Strain{}
	for _, s := range r.strains {
		if middle := s.From/2 + s.Until/2; p.From <= middle && middle < p.Until {
			byMachine[s.Machine] = append(byMachine[s.Machine], s)
		}
	}
	return slices.SortedFunc(maps.Values(byMachine), func(a, b []history.Strain) int {
		x, y := loadOf(a), loadOf(b)
		return cmp.Compare(x.all/x.seconds, y.all/y.seconds)
	})
}

func loadOf(strains []history.Strain) (l load) {
	for _, s := range strains {
		l.add(s)
	}
	return l
}

func (t *table) addLoad(phase, which string, machines [][]history.Strain) {
	if len(machines) == 0 {
		return
	}
	l := loadOf(slices.Concat(machines...))
	of := func(seconds float64) share { return share(max(seconds, 0) / l.seconds) }
	t.add(phase, which, of(l.all-l.kernel-l.interrupts-l.stolen), of(l.kernel), of(l.interrupts), of(l.disk),
		of(l.stolen), of(l.seconds-l.all-l.disk), l.delays.Within(0.99),
		of(l.nodes), of(l.lab), of(l.all-l.stolen-l.nodes-l.lab))
}

func (r *run) joinsTable() string {
	t := newTable("The first peers' joins, in seconds. Serving is noticed up to 10 s late", "", "Half", "90%", "The last")
	add := func(what string, times []time.Duration, from time.Duration) {
		at := func(q float64) string { return fmt.Sprintf("%.0f", (quantile(times, q) - from).Seconds()) }
		t.add(what, at(0.5), at(0.9), at(1))
	}
	var began time.Duration
	for _, starts := range r.starts {
		began = min(began, starts[0])
	}
	add("From a peer's start until it serves", r.joins, 0)
	add("From the first start until all of a machine's peers serve", slices.Collect(maps.Values(r.joined)), began)
	return t.String()
}
