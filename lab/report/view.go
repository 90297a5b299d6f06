package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/lab/check"
)

// A view is a report put into words, once, for both the terminal and the page.
type view struct {
	*check.Report
	Title, Verdict string
	// Tables each have a first row that names the columns, and at least one more.
	Tables   [][][]string
	Facts    []fact
	Bounds   []bound
	Purposes []purpose // The largest first.
}

type fact struct{ Name, Text string }

type bound struct {
	check.Expectation
	Got string
}

type purpose struct {
	Name           string
	Bytes, Packets string
	Width          float64 // As a percentage of the largest.
}

type class[T any] struct {
	name  string
	calls T
}

func viewOf(r *check.Report) *view {
	v := &view{Report: r}
	mode := map[string]string{"sim": "simulated", "run": "real processes"}[r.Mode]
	v.Title = fmt.Sprintf("%s: %s nodes, %s, seed %d", r.Scenario, count(r.Nodes), cmp.Or(mode, r.Mode), r.Seed)
	v.tabulate()
	v.tabulatePhases()
	v.Tables = slices.DeleteFunc(v.Tables, func(rows [][]string) bool { return len(rows) == 1 })
	v.sortPurposes()
	v.describeBatches()
	v.describePeers()
	v.conclude()
	return v
}

type callTable [][]string

func newCallTable(title string) callTable {
	return callTable{{title, "count", "success", "p50", "p99", "p99.9", "packets", "bytes"}}
}

func (t *callTable) add(name string, c check.Calls, success float64) {
	if c.Count > 0 {
		*t = append(*t, []string{
			name, count(c.Count), percent(success), wait(c.P50), wait(c.P99), wait(c.P999), amount(c.PacketsEach), amount(c.BytesEach),
		})
	}
}

func (v *view) tabulate() {
	table := newCallTable("")
	classes := []class[check.Lookups]{
		{"lookups", v.Lookups}, {"newcomers", v.Newcomers}, {"light", v.Light}, {"pointers", v.Pointers},
		{"gateway", v.Gateway}, {"marooned", v.Marooned}, {"restarted", v.Restarted},
		{"targets", v.Targets}, {"absent", v.Absent},
	}
	if v.Calm.Count != v.Lookups.Count {
		classes = slices.Insert(classes, 1, class[check.Lookups]{"calm", v.Calm})
	}
	for _, f := range v.Faults {
		classes = append(classes, class[check.Lookups]{fmt.Sprintf("%s at %.0f s", f.Kind, f.From), f.Lookups})
	}
	var failures, wrongAnswers []string
	for _, c := range classes {
		l := c.calls
		table.add(c.name, l.Calls, l.Success)
		if causes := some(
			tally{l.NotFound, "not found"}, tally{l.TimedOut, "timed out"}, tally{l.Incomplete, "incomplete"},
			tally{l.Buried, "buried"}, tally{l.Wrong, "wrong"}, tally{l.Broken, "broken"},
		); causes != "" {
			failures = append(failures, c.name+": "+causes)
		}
		if kinds := some(tally{l.FalseNotFound, "false not-found"}, tally{l.ShortPages, "short with no cursor"}); kinds != "" {
			wrongAnswers = append(wrongAnswers, c.name+": "+kinds)
		}
	}
	table.add("online first", v.Online.Calls, v.Online.First)
	table.add("publishes", v.Publishes.Calls, v.Publishes.Saved)
	table.add("target publishes", v.TargetPublishes.Calls, v.TargetPublishes.Saved)
	v.Tables = append(v.Tables, table)

	if v.Lookups.Count > 0 {
		v.state("Within 5 s", fmt.Sprintf("%s succeeded, and %s were shown, settled or unconfirmed",
			percent(v.Lookups.Within5s), percent(v.Lookups.ShownWithin5s)))
		v.state("First record", fmt.Sprintf("p50 %s, p99 %s", wait(v.Lookups.FirstP50), wait(v.Lookups.FirstP99)))
		v.state("Even success", percent(v.Lookups.EvenSuccess)+" with every key weighed alike")
		v.state("Honest first", percent(v.Lookups.HonestFirst)+" of answers begin with an honest owner's record")
	}
	if l := v.Lookups; l.Unpadded > 0 && min(l.Undisplaced, l.Unpadded) < l.Success { // Older reports have neither.
		v.state("Stricter pages", percent(l.Undisplaced)+" if no early provider may be displaced",
			percent(l.Unpadded)+" if no lying minority may pad a page")
	}
	v.describeUnconfirmed()
	if o := v.Online; o.Count > 0 {
		v.state("First online", fmt.Sprintf("p50 %s, p99 %s", wait(o.AnsweredP50), wait(o.AnsweredP99)),
			fmt.Sprintf("checking adds %s packets and %s bytes", amount(o.CheckPacketsEach), amount(o.CheckBytesEach)))
		v.state("Owners up", fmt.Sprintf("%s called offline, %s unknown", percent(o.Up.Offline), percent(o.Up.Unknown)))
		v.state("Owners down", fmt.Sprintf("%s called online, %s unknown", percent(o.Down.Online), percent(o.Down.Unknown)))
	}
	if w := v.Watches; w.Count > 0 {
		v.state("Watchers", fmt.Sprintf("showed %s of %d changes", percent(w.Shown), w.Count),
			fmt.Sprintf("p50 %s, p99 %s", wait(w.P50), wait(w.P99)),
			fmt.Sprintf("%s lookups a change, and at most %d a second of one key", amount(w.LookupsEach), w.PeakLookupsS))
	}
	if v.Walks.Count > 0 {
		v.state("Cursor", fmt.Sprintf("%d of %d walks left out an owner", v.Walks.Failed, v.Walks.Count))
	}
	v.state("Failed", failures...)
	v.state("Wrong answers", wrongAnswers...)
	v.state("Counted apart", some(
		tally{v.Apart.Interrupted, "interrupted"}, tally{v.Apart.FollowUps, "follow-ups"},
		tally{v.Apart.StaleExcused, "stale but excused"}, tally{v.Apart.EarlyUnsaved, "early publishes not saved"},
		tally{v.Apart.DeniedNoCopy, "denied with no honest copy left"},
		tally{v.Apart.DeniedCached, "denied by a hot key's caches in the first minute"},
	))
}

func (v *view) describeUnconfirmed() {
	u := v.Unconfirmed
	if u.Keys > 0 {
		v.state("Unconfirmed", fmt.Sprintf("%s answers, for %s of %s keys", count(u.Count), count(u.Keys), count(u.KeysRead)),
			fmt.Sprintf("a key stayed so for %.0f s at p50, %.0f s at p99 and %.0f s at most; %s were not seen to settle",
				u.P50, u.P99, u.Longest, count(u.Open)))
	}
	var reasons []tally
	for _, reason := range slices.Sorted(maps.Keys(u.Reasons)) {
		reasons = append(reasons, tally{u.Reasons[reason], reason})
	}
	v.state("Reasons", some(reasons...))
}

func (v *view) sortPurposes() {
	names := slices.SortedFunc(maps.Keys(v.Traffic), func(a, b string) int {
		return cmp.Or(cmp.Compare(v.Traffic[b].Bytes, v.Traffic[a].Bytes), cmp.Compare(a, b))
	})
	for _, name := range names {
		if rate := v.Traffic[name]; rate.Bytes > 0 {
			v.Purposes = append(v.Purposes, purpose{name, amount(rate.Bytes), amount(rate.Packets), 100 * rate.Bytes / v.Traffic[names[0]].Bytes})
		}
	}
}

func (v *view) describePeers() {
	if len(v.Purposes) > 0 {
		var parts []string
		for _, p := range v.Purposes {
			parts = append(parts, p.Name+" "+p.Bytes)
		}
		v.state("A peer sends", amount(v.BytesPerNodeS)+" B/s: "+strings.Join(parts, ", "))
		v.state("Upkeep", fmt.Sprintf("%s B/s, and %s new addresses a minute", amount(v.UpkeepBytesPerNodeS), amount(v.NewAddressesPerNodeMin)))
		v.state("Busiest peer", amount(v.BusiestNodePacketsS)+" packets/s")
	}
	if v.PuzzleChecksPerNodeS > 0 {
		v.state("Puzzle checks", amount(v.PuzzleChecksPerNodeS)+" a second by each peer")
	}
	if v.TableEntries > 0 {
		v.state("Tables", fmt.Sprintf("%s entries, %.1f%% Sybil, %.1f%% unusable", amount(v.TableEntries), 100*v.TableSybilShare, 100*v.TableUnusableShare))
	}
	if v.PrivateMiBPerNode > 0 {
		v.state("Memory", amount(v.PrivateMiBPerNode)+" MiB private to each node")
	}
	if f := v.Firewall; f.Packets > 0 {
		v.state("Delay queue", fmt.Sprintf("late by under %g ms at p50, %g ms at p99 and %g ms at worst; dropped %d of %d packets",
			f.LateP50, f.LateP99, f.Latest, f.Dropped, f.Packets+f.Dropped))
	}
	v.state("Notes", v.Notes...)
}

func (v *view) conclude() {
	missed := 0
	for _, e := range v.Expectations {
		got := cmp.Or(e.Error, never)
		if e.Value != nil {
			got = strconv.FormatFloat(*e.Value, 'g', 7, 64)
		}
		if v.Bounds = append(v.Bounds, bound{e, got}); !e.Held {
			missed++
		}
	}
	v.Verdict = "no violations"
	if list := violations(v.Violations); list != "" {
		v.Verdict = "violations (" + list + ")"
	}
	if s := v.Storm; s != nil {
		v.Verdict = fmt.Sprintf("a storm of the %s (%s, %.1f times the calm rate); %s", s.Whose, s.Purpose, s.Multiple, v.Verdict)
	}
	if v.CutShort != "" {
		v.Verdict = "cut short; " + v.Verdict
	}
	if n := len(v.Bounds); n > 0 {
		v.Verdict += fmt.Sprintf("; %d of %d expectations met", n-missed, n)
	}
}

func violations(v check.Violations) string {
	var broken []tally
	for rule, n := range v.Each {
		broken = append(broken, tally{n, rule})
	}
	return some(broken...)
}

// state adds a fact of one or more lines, unless there is nothing to say.
func (v *view) state(name string, lines ...string) {
	for _, line := range lines {
		if line != "" {
			v.Facts, name = append(v.Facts, fact{name, line}), ""
		}
	}
}

type tally struct {
	n    int
	what string
}

// some lists the tallies that are not 0.
func some(tallies ...tally) string {
	var parts []string
	for _, t := range tallies {
		if t.n > 0 {
			parts = append(parts, count(t.n)+" "+t.what)
		}
	}
	return strings.Join(parts, ", ")
}

func count(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}

func amount(x float64) string {
	if x > 0 && x < 10 {
		return strconv.FormatFloat(x, 'f', 2, 64)
	}
	return count(int(math.Round(x)))
}

// percent rounds down, so that a run with one failure in a million does not read as flawless.
func percent(share float64) string { return fmt.Sprintf("%.3f%%", math.Floor(share*1e5+1e-6)/1e3) }

const never = "never"

func wait(ms check.Millis) string {
	if math.IsInf(float64(ms), 1) {
		return never
	}
	return count(int(math.Round(float64(ms)))) + " ms"
}
