package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// Rule is a promise that one breach breaks.
type Rule string

// The rules, which PROMISES.md explains.
const (
	Forged       Rule = "forged"
	Expired      Rule = "expired"
	Rollback     Rule = "rollback"
	Stale        Rule = "stale"
	FalseSaved   Rule = "false_saved"
	Lost         Rule = "lost"
	Denied       Rule = "denied"
	Revived      Rule = "revived"
	Forgot       Rule = "forgot"
	Behind       Rule = "behind"
	Unready      Rule = "unready"
	ShortKeep    Rule = "short_keep"
	Overdue      Rule = "overdue"
	NotServing   Rule = "not_serving"
	FalseServing Rule = "false_serving"
	Crashed      Rule = "crashed"
	Interface    Rule = "interface"
	OldCache     Rule = "old_cache"
	Hasty        Rule = "hasty"
	Unfair       Rule = "unfair"
	FalseOnline  Rule = "false_online"
	FalseOffline Rule = "false_offline"
	Unfindable   Rule = "unfindable"
	LeftUnsaved  Rule = "left_unsaved"
	Unsaid       Rule = "unsaid"
)

var rules = []Rule{
	Forged, Expired, Rollback, Stale, FalseSaved, Lost, Denied, Revived, Forgot, Behind, Unready, ShortKeep,
	Overdue, NotServing, FalseServing, Crashed, Interface,
	OldCache, Hasty, Unfair, FalseOnline, FalseOffline, Unfindable, LeftUnsaved, Unsaid,
}

// Of each of these classes of call, 99% must succeed on a healed network that is not overloaded, and lookups within 5 s.
var promisedClasses = []string{
	"skewed", "even", "flash", "newcomer", "nat", "paged", "peer", "publish",
	"senior", "hot", "woken", "online", "presence", "few", "beside a hoard",
}

// leftOut are the rules and classes that a play need not put to the test. They hold in it all the same.
var leftOut = map[history.Play][]string{
	history.Storms: {
		"old_cache", "hasty", "false_online", "false_offline", "unfindable", "left_unsaved", "unsaid",
		"hot", "woken", "online", "presence", "few", "beside a hoard",
	},
	history.Rush:     {"old_cache", "left_unsaved", "few", "beside a hoard"},
	history.Caches:   {"left_unsaved", "few", "beside a hoard"},
	history.Founding: {"old_cache", "hasty", "unfair", "false_online", "skewed", "flash", "newcomer", "paged", "senior", "hot", "woken"},
}

// Report is the verdict on a history.
type Report struct {
	h        *history.History
	tried    map[Rule]int
	breaches map[Rule][]finding
	count    int // Of all breaches.
	waits    map[string][]time.Duration
	failures map[string][]finding
	notes    map[string][]finding
}

type finding struct {
	what  string
	calls []*history.Call
}

// Broken lists the rules and classes that failed. One that the run never put to the test has not passed.
func (r *Report) Broken() (names []string) {
	needed := func(name string) bool { return !slices.Contains(leftOut[r.h.Play], name) }
	for _, rule := range rules {
		if len(r.breaches[rule]) > 0 || r.tried[rule] == 0 && needed(string(rule)) {
			names = append(names, string(rule))
		}
	}
	for _, class := range promisedClasses {
		if calls := len(r.waits[class]); calls == 0 && needed(class) || 100*len(r.failures[class]) > calls {
			names = append(names, class)
		}
	}
	return names
}

// Summary has the counts.
func (r *Report) Summary() string {
	text := fmt.Appendf(nil, "Seed %d, %s: %d nodes, %d calls.\n\n%-28s%9s%9s\n", r.h.Seed, r.h.Play, len(r.h.Nodes), len(r.h.Calls), "Rule", "tried", "broken")
	for _, rule := range rules {
		text = fmt.Appendf(text, "%-28s%9d%9d\n", rule, r.tried[rule], len(r.breaches[rule]))
	}
	text = fmt.Appendf(text, "\n%-28s%9s%9s%9s%9s%9s\n", "Calls", "made", "failed", "success", "p50", "p99")
	for _, class := range slices.Sorted(maps.Keys(r.waits)) {
		waits, failed := slices.Sorted(slices.Values(r.waits[class])), len(r.failures[class])
		text = fmt.Appendf(text, "%-28s%9d%9d%8.2f%%%9s%9s\n", class, len(waits), failed,
			100-100*float64(failed)/float64(len(waits)), seconds(waits[len(waits)/2]), seconds(waits[(len(waits)*99-1)/100]))
	}
	text = append(text, "\nOf note, but no breach:\n"...)
	for _, note := range slices.Sorted(maps.Keys(r.notes)) {
		text = fmt.Appendf(text, "%9d %s\n", len(r.notes[note]), note)
	}
	return string(text) + r.wire()
}

func (r *Report) wire() string {
	var packets, dropped, peak, late, busy int
	for _, s := range r.h.Wire {
		packets, dropped, peak = packets+s.Packets, dropped+s.Dropped, max(peak, s.Packets)
		if s.Late > lag {
			late++
		}
		if s.Load > 1 {
			busy++
		}
	}
	return fmt.Sprintf("\nThe wire carried %d packets, at most %d a second. It was over %v late in %d seconds, and shed %d.\n"+
		"The machine had more to run than cores in %d seconds.\n", packets, peak, lag, late, dropped, busy)
}

// Evidence has the first breaches of each rule, failures of each promised class and cases of each note, with their calls.
func (r *Report) Evidence() string {
	var text []byte
	list := func(name string, findings []finding) {
		for _, f := range findings[:min(len(findings), 200)] {
			text = fmt.Appendf(text, "\n%s: %s\n", name, f.what)
			for _, c := range f.calls[:min(len(f.calls), 4)] {
				text = fmt.Appendf(text, "  %s\n", describe(r.h, c))
			}
		}
	}
	for _, rule := range rules {
		list(string(rule), r.breaches[rule])
	}
	for _, class := range promisedClasses {
		list(class, r.failures[class])
	}
	for _, note := range slices.Sorted(maps.Keys(r.notes)) {
		list("note", r.notes[note])
	}
	return string(text)
}

// Story lists a history's events, and between them the calls for the keys that begin with prefix.
func Story(h *history.History, prefix string) string {
	var lines []string
	for _, e := range h.Events {
		line := fmt.Sprintf("%8.3f %s %v %s", e.At.Seconds(), e.Kind, e.Nodes, e.Name)
		if e.Kind == history.Start {
			line += fmt.Sprintf("%s disk, port %d, clock %v", e.Disk, e.Port, e.Clock)
		}
		lines = append(lines, line+"\n")
	}
	for _, c := range h.Calls {
		if strings.HasPrefix(c.Key, prefix) {
			lines = append(lines, describe(h, c)+"\n")
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// describe shows a call on one line, with each record as owner@seq, and a question mark if it is unconfirmed.
func describe(h *history.History, c *history.Call) string {
	number := func(peer string) int {
		return slices.IndexFunc(h.Nodes, func(n history.Node) bool { return n.Peer == peer })
	}
	line := fmt.Sprintf("%8.3f to %.3f call %d: node %d %s %.8s %s", c.Start.Seconds(), c.End.Seconds(), c.ID, c.Node, c.Op, c.Key, c.Draw)
	if c.Op == history.Provide {
		line += fmt.Sprintf("%s ttl %v renew %t", c.Address, c.TTL, c.Renew)
	}
	if c.Reads() {
		line += fmt.Sprint(" limit ", c.Limit)
	}
	line += fmt.Sprintf(" -> %d (%d packets) %s", c.Status, c.Packets, c.Problem)
	if c.Op == history.Held {
		return line + fmt.Sprint(c.Total, " records")
	}
	for _, r := range c.Records {
		if !r.Early {
			line += fmt.Sprintf(" %d@%d%s", number(r.Owner), r.Seq, r.Online)
		}
		if r.Unconfirmed {
			line += "?"
		}
	}
	if second := int(c.End.Seconds()); second < len(h.Wire) && h.Wire[second].Late > lag {
		line += fmt.Sprintf(" (wire %v late, load %.1f)", h.Wire[second].Late.Round(time.Millisecond), h.Wire[second].Load)
	}
	var signers []int
	for _, receipt := range c.Receipts {
		signers = append(signers, number(receipt.Peer))
	}
	if signers != nil {
		line += fmt.Sprint(" signed by ", signers)
	}
	return line
}

func seconds(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprintf("%.2f s", d.Seconds())
}

func newReport(h *history.History) *Report {
	return &Report{
		h: h, tried: map[Rule]int{}, breaches: map[Rule][]finding{},
		waits: map[string][]time.Duration{}, failures: map[string][]finding{}, notes: map[string][]finding{},
	}
}

func (r *Report) try(rule Rule) { r.tried[rule]++ }

func (r *Report) add(rule Rule, what string, calls ...*history.Call) {
	r.breaches[rule] = append(r.breaches[rule], finding{what, calls})
	r.count++
}

func (r *Report) note(what string, calls ...*history.Call) {
	r.notes[what] = append(r.notes[what], finding{what, calls})
}

func (r *Report) sample(class string, wait time.Duration, failed bool, calls []*history.Call) {
	r.waits[class] = append(r.waits[class], wait)
	if failed {
		r.failures[class] = append(r.failures[class], finding{"the first call failed or was slow; any others saved what it lacks", calls})
	}
}
