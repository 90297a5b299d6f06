package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Tables returns the comparison, and then every run's figures, as Markdown.
func Tables(rows []Row) string {
	rows = slices.Clone(rows)
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Condition, a.Condition), cmp.Compare(a.System, b.System), cmp.Compare(a.Seed, b.Seed))
	})
	var t tables
	var conditions []string
	for _, r := range rows {
		conditions = append(conditions, r.Condition)
	}
	for _, condition := range slices.Compact(conditions) {
		t.compare(condition, filter(rows, func(r Row) bool { return r.Condition == condition }))
	}
	t.list("Complete lookups", Lookup, rows, slices.Concat([]column{ops, ok, inTime, wrong, first50, first99, done50, done99, slowest}, costs))
	t.list("Lookups that stop at the first record", First, rows, slices.Concat([]column{ops, ok, wrong, first50, first99}, costs))
	t.list("Publishes", Publish, rows, slices.Concat([]column{ops, ok, wrong, done50, done99, replicas, unheld}, costs))
	t.list("Idle, for one node and one second", Idle, rows, []column{packets.with("%.2f"), kB.with("%.2f"), cpu.with("%.2f")})
	t.list("How cold Lanternway's complete lookups were, and what upkeep was subtracted", Lookup,
		filter(rows, func(r Row) bool { return r.System == Lanternway }), []column{packets, exchanges, puzzles, kB, callKB, grossKB, cpu, grossCPU})
	return t.String()
}

// A column is one figure of a row. It is NaN if the row has none.
type column struct {
	name, format string
	of           func(Row) float64
}

func (c column) with(format string) column { return column{c.name, format, c.of} }

var (
	ops     = column{"n", "%.0f", func(r Row) float64 { return float64(len(r.Done)) }}
	ok      = column{"succeeded, %", "%.1f", func(r Row) float64 { return r.percent(r.OK) }}
	inTime  = column{"seen in 5 s, %", "%.1f", func(r Row) float64 { return r.percent(len(filter(r.First, func(s float64) bool { return s <= 5 }))) }}
	wrong   = column{"wrong", "%.0f", func(r Row) float64 { return float64(r.Wrong) }}
	first50 = column{"first record p50, s", "%.2f", func(r Row) float64 { return quantile(r.First, 0.5) }}
	first99 = column{"first record p99, s", "%.2f", func(r Row) float64 { return quantile(r.First, 0.99) }}
	done50  = column{"settled p50, s", "%.2f", func(r Row) float64 { return quantile(r.Done, 0.5) }}
	done99  = column{"settled p99, s", "%.2f", func(r Row) float64 { return quantile(r.Done, 0.99) }}
	slowest = column{"slowest, s", "%.2f", func(r Row) float64 { return quantile(r.Done, 1) }}

	replicas = column{"honest replicas p50", "%.0f", func(r Row) float64 { return quantile(r.Replicas, 0.5) }}
	unheld   = column{"with none", "%.0f", func(r Row) float64 { return float64(len(filter(r.Replicas, func(n float64) bool { return n == 0 }))) }}

	packets = column{"packets", "%.0f", func(r Row) float64 { return r.Net.Packets }}
	kB      = column{"kB", "%.1f", func(r Row) float64 { return r.Net.KB }}
	cpu     = column{"CPU, ms", "%.1f", func(r Row) float64 { return r.Net.CPUMillis }}
	cores   = column{"cores used", "%.1f", func(r Row) float64 { return r.CoresUsed }}
	late    = column{"late packets, %", "%.1f", func(r Row) float64 { return 100 * r.Late }}
	costs   = []column{packets, kB, cpu, cores, late}

	exchanges = column{"key exchanges", "%.1f", func(r Row) float64 { return r.Net.Exchanges }}
	puzzles   = column{"puzzle checks", "%.1f", func(r Row) float64 { return r.Net.Puzzles }}
	callKB    = column{"kB marked as lookups", "%.1f", func(r Row) float64 { return r.Gross.CallKB }}
	grossKB   = column{"kB with upkeep", "%.1f", func(r Row) float64 { return r.Gross.KB }}
	grossCPU  = column{"CPU with upkeep, ms", "%.1f", func(r Row) float64 { return r.Gross.CPUMillis }}
)

// A contest is a figure on which the systems are compared. Less is better.
type contest struct {
	phase string
	column
	// goal is how many times better than libp2p Lanternway must be under the brief's conditions.
	goal float64
}

var failed = column{"failed, %", "%.1f", func(r Row) float64 { return 100 - ok.of(r) }}

var contests = []contest{
	{Lookup, failed, 0},
	{Lookup, first50, 1}, {Lookup, first99, 1}, {Lookup, done50, 10}, {Lookup, done99, 10},
	{Lookup, packets, 0}, {Lookup, kB, 5}, {Lookup, cpu, 10}, {Lookup, grossKB, 0}, {Lookup, grossCPU, 0},
	{First, kB, 0}, {First, cpu, 0},
	{Publish, done50, 0}, {Publish, done99, 0}, {Publish, kB, 0}, {Publish, cpu, 0},
	{Idle, kB.with("%.2f"), 0},
}

type tables struct{ strings.Builder }

func (t *tables) compare(condition string, rows []Row) {
	t.head(condition+": the median run, and the worst", "phase", "figure", Libp2p, Mainline, Lanternway, "best", "libp2p ÷ Lanternway", "goal")
	for _, c := range contests {
		phase := filter(rows, func(r Row) bool { return r.Phase == c.phase })
		if len(phase) == 0 {
			continue
		}
		cells, least := []string{c.phase, c.name}, math.Inf(1)
		var best []string
		for _, system := range []string{Libp2p, Mainline, Lanternway} {
			var figures []float64
			for _, r := range filter(phase, func(r Row) bool { return r.System == system }) {
				figures = append(figures, c.of(r))
			}
			cells = append(cells, spread(c.format, figures, 1))
			if median := quantile(figures, 0.5); median < least {
				least, best = median, []string{system}
			} else if median == least {
				best = append(best, system)
			}
		}
		ratios := c.ratios(phase)
		t.row(append(cells, strings.Join(best, ", "), spread("%.2f", ratios, 0), c.verdict(condition, ratios))...)
	}
}

// ratios pairs the runs that had the same seed, and so the same network.
func (c contest) ratios(rows []Row) (ratios []float64) {
	for _, theirs := range rows {
		for _, ours := range rows {
			if theirs.System == Libp2p && ours.System == Lanternway && theirs.Seed == ours.Seed && c.of(ours) > 0 {
				ratios = append(ratios, c.of(theirs)/c.of(ours))
			}
		}
	}
	return ratios
}

func (c contest) verdict(condition string, ratios []float64) string {
	if condition != "promise" || c.goal == 0 {
		return ""
	}
	return fmt.Sprintf("over %g: met in %d of %d", c.goal, len(filter(ratios, func(r float64) bool { return r > c.goal })), len(ratios))
}

func (t *tables) list(title, phase string, rows []Row, columns []column) {
	header := []string{"condition", "system", "seed"}
	for _, c := range columns {
		header = append(header, c.name)
	}
	t.head(title, header...)
	for _, r := range filter(rows, func(r Row) bool { return r.Phase == phase }) {
		cells := []string{r.Condition, r.System, fmt.Sprint(r.Seed)}
		for _, c := range columns {
			cells = append(cells, number(c.format, c.of(r)))
		}
		t.row(cells...)
	}
}

func (t *tables) head(title string, header ...string) {
	fmt.Fprintf(t, "\n### %s\n\n", title)
	t.row(header...)
	t.row(slices.Repeat([]string{"---"}, len(header))...)
}

func (t *tables) row(cells ...string) { fmt.Fprintf(t, "| %s |\n", strings.Join(cells, " | ")) }

// spread returns the median of figures, and in brackets the quantile that is the worst.
func spread(format string, figures []float64, worst float64) string {
	if math.IsNaN(quantile(figures, 0.5)) {
		return "-"
	}
	return fmt.Sprintf(format+" ("+format+")", quantile(figures, 0.5), quantile(figures, worst))
}

func number(format string, x float64) string {
	if math.IsNaN(x) {
		return "-"
	}
	return fmt.Sprintf(format, x)
}

// quantile uses the nearest rank among the figures that are numbers.
func quantile(figures []float64, q float64) float64 {
	s := filter(figures, func(x float64) bool { return !math.IsNaN(x) })
	if len(s) == 0 {
		return math.NaN()
	}
	slices.Sort(s)
	return s[max(0, int(math.Ceil(q*float64(len(s))))-1)]
}

func (r Row) percent(n int) float64 { return 100 * float64(n) / float64(len(r.Done)) }

func filter[T any](s []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(s), func(v T) bool { return !keep(v) })
}
