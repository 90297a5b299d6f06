package breakdown

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

const (
	// The floor is for a reader that returns as soon as it has so many lists, and then so many holders' answers.
	floorLists, floorHolders = 3, 13
	// atOnce is within what time of its start a lookup asks the holders of a home that the reader lists itself.
	atOnce = 5 * time.Millisecond
	// A lookup was held up by machines if they added slowMachine to its median request.
	slowMachine = 50 * time.Millisecond
	// youth is how long after its start a peer may still be fetching its lists.
	youth = 2 * time.Minute
)

// stages are the times of one lookup that has explained itself, from its start.
type stages struct {
	lookup
	// listed is when half of the holders had been asked. The next three are when those who answered had done so.
	listed, half, most, last time.Duration
	// floor counts only the round trips of the wire, and added is what the two machines added to its median request.
	floor, added time.Duration
	asked        int
	silent       int
}

func hasReplied(a history.Ask) bool { return a.Took > 0 }

func (r *run) stagesOf(l lookup) stages {
	s := stages{lookup: l, asked: len(l.asks)}
	var asked, answered, listWires, holderWires, added []time.Duration
	for _, a := range l.asks {
		switch {
		case !hasReplied(a):
			s.silent++
			continue
		case a.Named > 0:
			listWires = append(listWires, a.Wire)
		default:
			asked, answered = append(asked, a.At), append(answered, a.At+a.Took)
			holderWires = append(holderWires, a.Wire)
		}
		if !r.attackers[a.Peer] { // Those may stall on purpose.
			added = append(added, a.Took-a.Wire)
		}
	}
	s.listed, s.added = quantile(asked, 0.5), quantile(added, 0.5)
	s.half, s.most, s.last = quantile(answered, 0.5), quantile(answered, 0.9), quantile(answered, 1)
	s.floor = nth(holderWires, floorHolders)
	if s.listed > atOnce {
		s.floor += nth(listWires, floorLists)
	}
	return s
}

// sampleOf returns the stages of a phase's lookups that have explained themselves, the quickest first.
func (r *run) sampleOf(p history.Phase) (sample []stages) {
	for _, l := range r.during(p) {
		if len(l.asks) > 0 {
			sample = append(sample, r.stagesOf(l))
		}
	}
	return sample
}

// A band is the lookups between two quantiles of the wait.
type band struct {
	name        string
	from, until float64
}

var typical, quickest, slowest = band{"typical", 0.4, 0.6}, band{"up to p90", 0, 0.9}, band{"slowest 1%", 0.99, 1}

func (b band) of(sample []stages) []stages {
	n := float64(len(sample))
	return sample[int(b.from*n):int(b.until*n)]
}

func median[T int | time.Duration](sample []stages, field func(stages) T) T {
	values := make([]T, len(sample))
	for i, s := range sample {
		values[i] = field(s)
	}
	return quantile(values, 0.5)
}

func (r *run) stagesTable() string {
	t := newTable("Stages of the sampled lookups, as medians in ms from their start",
		"Phase", "Lookups", "Sampled", "Floor", "Home known", "First record", "Half of the answers", "90%", "The last",
		"Returned", "Added to a request by machines", "Asked", "Silent")
	for _, p := range r.Phases {
		sample := r.sampleOf(p)
		for _, b := range []band{typical, quickest, slowest} {
			its := b.of(sample)
			at := func(field func(stages) time.Duration) time.Duration { return median(its, field) }
			if len(its) > 0 {
				t.add(p.Name, b.name, len(its),
					at(func(s stages) time.Duration { return s.floor }), at(func(s stages) time.Duration { return s.listed }),
					at(func(s stages) time.Duration { return s.first }), at(func(s stages) time.Duration { return s.half }),
					at(func(s stages) time.Duration { return s.most }), at(func(s stages) time.Duration { return s.last }),
					at(func(s stages) time.Duration { return s.wait }), at(func(s stages) time.Duration { return s.added }),
					median(its, func(s stages) int { return s.asked }), median(its, func(s stages) int { return s.silent }))
			}
		}
	}
	return t.String()
}

// causes are why a lookup may have been slow, given what is usual. The first that holds is counted.
var causes = []struct {
	name  string
	holds func(r *run, s, usual stages) bool
}{
	{"Slow machines", func(_ *run, s, _ stages) bool { return s.added > slowMachine }},
	{"The reader had just started", func(r *run, s, _ stages) bool {
		isRecent := func(at time.Duration) bool { return at <= s.start && s.start < at+youth }
		return slices.ContainsFunc(r.starts[s.peer], isRecent)
	}},
	{"It asked half as many peers again", func(_ *run, s, usual stages) bool { return 2*s.asked > 3*usual.asked }},
	{"Its lists came late", func(_ *run, s, usual stages) bool { return s.listed > usual.wait/2 }},
	{"A first answer came late", func(_ *run, s, usual stages) bool { return s.wait-s.last < usual.wait/2 }},
	{"It went on long after the last first answer", func(*run, stages, stages) bool { return true }},
}

func (r *run) causesTable() string {
	headings := []string{"Phase", "Sampled"}
	for _, c := range causes {
		headings = append(headings, c.name)
	}
	t := newTable("Why the slowest 1% of the sampled lookups were slow", headings...)
	for _, p := range r.Phases {
		sample := r.sampleOf(p)
		if len(sample) == 0 {
			continue
		}
		var usual stages
		usual.wait = median(typical.of(sample), func(s stages) time.Duration { return s.wait })
		usual.asked = median(typical.of(sample), func(s stages) int { return s.asked })
		slow, counts := slowest.of(sample), make([]int, len(causes))
		for _, s := range slow {
			cause := 0
			for !causes[cause].holds(r, s, usual) {
				cause++
			}
			counts[cause]++
		}
		row := []any{p.Name, len(slow)}
		for _, n := range counts {
			row = append(row, share(n)/share(max(len(slow), 1)))
		}
		t.add(row...)
	}
	return t.String()
}
