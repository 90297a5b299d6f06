package check

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// A Report is the verdict on a run, and its measurements. As JSON it is report.json, whose fields docs/lab.md explains
// and a scenario's expectations name.
type Report struct {
	// Warnings say why the figures may look better than the run was. They come first, to be read first.
	Warnings []string `json:"warnings,omitempty"`

	Scenario string   `json:"scenario"`
	Mode     string   `json:"mode"`
	Nodes    int      `json:"nodes"`
	Seed     uint64   `json:"seed"`
	Passed   bool     `json:"passed"` // There was no violation and no storm, and every expectation held.
	Replay   string   `json:"replay"`
	Commit   string   `json:"commit,omitempty"`
	Storm    *Storm   `json:"storm,omitempty"`
	CutShort string   `json:"cut_short,omitempty"` // Why the run ended early, if not for a storm. It has then not passed.
	Notes    []string `json:"notes,omitempty"`

	Figures
	Phases map[string]*Phase `json:"phases,omitempty"`

	Batches Batches `json:"batches"`

	// Walks are the follow-ups that had several pages. One has failed if it left out an owner.
	Walks Tally `json:"walks"`

	TableSybilShare    float64 `json:"table_sybil_share"`
	TableUnusableShare float64 `json:"table_unusable_share"`
	TableEntries       float64 `json:"table_entries"`
	PrivateMiBPerNode  float64 `json:"private_mib_per_node"`

	// CutOff is the part of Violations that came from a caller, or an owner with the last copy, that had no path to an honest peer.
	// Stranded is the part of that in which the peer had had none since it started.
	CutOff   Violations `json:"cut_off,omitzero"`
	Stranded Violations `json:"stranded,omitzero"`
	// OnlyLiars is the part of the other denials in which attackers answered, and no honest holder could.
	OnlyLiars int `json:"only_liars,omitempty"`

	Expectations []Expectation `json:"expectations,omitempty"`
	Evidence     []Example     `json:"evidence,omitempty"` // The first few violations of each rule.
	Failures     []Example     `json:"failures,omitempty"` // The first few calls that failed in each way.
	// WrongAnswers are the first few lookups that lacked an owner, and said that there were no more.
	WrongAnswers []string `json:"wrong_answers,omitempty"`
	// Wrong has every violation and every such lookup. It can be long, so it has a file of its own.
	Wrong []history.Wrong `json:"-"`

	Faults   []Fault `json:"faults,omitempty"`
	Timeline []Slice `json:"timeline,omitempty"`
}

// Figures measure a stretch of a run: all of the measured time, or a phase.
type Figures struct {
	Lookups   Lookups `json:"lookups"`   // For live keys, less the targets.
	Calm      Lookups `json:"calm"`      // The part of Lookups that began well clear of any event.
	Newcomers Lookups `json:"newcomers"` // The part of Lookups made by peers that had just started.
	Light     Lookups `json:"light"`     // The part of Lookups made by light clients that asked the members.
	Gateway   Lookups `json:"gateway"`   // The part made by those that asked a public gateway.
	Marooned  Lookups `json:"marooned"`  // The part made by nodes that had been started with no link.
	Restarted Lookups `json:"restarted"` // The part made by other nodes within a minute of a restart.
	Others    Lookups `json:"others"`    // The part that is in none of those four.
	Pointers  Lookups `json:"pointers"`  // The part of Lookups that was for pointers.
	Targets   Lookups `json:"targets"`   // For live keys that an attack or an event singled out.
	Absent    Lookups `json:"absent"`    // For keys that were not live.
	Online    Online  `json:"online"`    // Those of all classes that asked who is online.
	Watches   Watches `json:"watches"`

	Unconfirmed Unconfirmed `json:"unconfirmed"`

	Publishes       Publishes `json:"publishes"`
	TargetPublishes Publishes `json:"target_publishes"`

	Apart      Apart      `json:"apart"`
	Violations Violations `json:"violations"`

	LookupsPerSecond       float64 `json:"lookups_per_second"` // Of every class.
	StoppedShare           float64 `json:"stopped_share"`      // Of the honest peers that were up at first.
	BytesPerNodeS          float64 `json:"bytes_per_node_s"`   // All that an honest serving peer sends.
	UpkeepBytesPerNodeS    float64 `json:"upkeep_bytes_per_node_s"`
	RepairBytesPerNodeS    float64 `json:"repair_bytes_per_node_s"`
	BusiestNodePacketsS    float64 `json:"busiest_node_packets_s"`
	NewAddressesPerNodeMin float64 `json:"new_addresses_per_node_min"`
	PuzzleChecksPerNodeS   float64 `json:"puzzle_checks_per_node_s"`

	Traffic map[string]Rate `json:"traffic"` // What an honest serving peer sends, by purpose.

	Firewall Firewall `json:"firewall,omitzero"`
	Machines Machines `json:"machines,omitzero"`
}

// A Phase is a named part of a run, in seconds from the start of the measured time.
type Phase struct {
	From  float64 `json:"from_s"`
	Until float64 `json:"until_s"`
	Figures
}

// Calls measures one class of calls. A call that fails counts as infinitely slow.
type Calls struct {
	Count       int     `json:"count"`
	P50         Millis  `json:"p50_ms"`
	P99         Millis  `json:"p99_ms"`
	P999        Millis  `json:"p999_ms"`
	Longest     Millis  `json:"longest_ms"`   // That any call took to end, however it ended.
	EndedP99    Millis  `json:"ended_p99_ms"` // The same for 99% of them.
	PacketsEach float64 `json:"packets_each"`
	BytesEach   float64 `json:"bytes_each"`
	// Waits is the distribution in more detail. It stops where the failures begin.
	Waits Distribution `json:"waits,omitempty"`
}

// Lookups measures one class of lookups.
type Lookups struct {
	Calls
	Success float64 `json:"success"`
	// Within5s is the share that succeeded within 5 s. ShownWithin5s adds those that timed out as early, with the
	// same owners as unconfirmed records.
	Within5s      float64 `json:"within_5s"`
	ShownWithin5s float64 `json:"shown_within_5s"`
	// Unconfirmed is the part of TimedOut that came with records.
	Unconfirmed int `json:"unconfirmed"`
	// EvenSuccess gives each key the same weight however often it was asked for, so that popular keys hide nothing.
	EvenSuccess float64 `json:"even_success"`
	// HonestFirst is the share whose answer begins with an honest owner's record, which is the one that a program tries first.
	HonestFirst float64 `json:"honest_first"`
	// These are Success under two further rules, which docs/promises.md shows that no design can keep. Undisplaced has no attacker take
	// the place of any provider who came before them all. Unpadded holds every lying minority to the allowance of a small one.
	Undisplaced float64 `json:"undisplaced"`
	Unpadded    float64 `json:"unpadded"`

	// The lookups that failed, by cause.
	NotFound   int `json:"not_found"`
	TimedOut   int `json:"timed_out"`
	Incomplete int `json:"incomplete"`
	Buried     int `json:"buried"`
	Wrong      int `json:"wrong"`
	Broken     int `json:"broken"`
	// Those of them that were wrong answers, since they lacked an owner who was live, and
	// said that there were no more: by not-found, or by a page that was not full and had no cursor.
	FalseNotFound int `json:"false_not_found"`
	ShortPages    int `json:"short_pages"`

	// The wait for the first verified record, settled or not.
	FirstP50   Millis       `json:"first_p50_ms"`
	FirstP99   Millis       `json:"first_p99_ms"`
	FirstWaits Distribution `json:"first_waits,omitempty"`
}

// Publishes measures one class of publishes, updates and withdrawals.
type Publishes struct {
	Calls
	Saved float64 `json:"saved"`
}

// Apart counts what is checked for violations but enters no other figure.
type Apart struct {
	Interrupted    int `json:"interrupted"` // Calls whose own peer was stopped or paused.
	FollowUps      int `json:"follow_ups"`
	StaleExcused   int `json:"stale_excused"`
	EarlyPublishes int `json:"early_publishes"` // Made before the measured time.
	EarlyUnsaved   int `json:"early_unsaved"`
	// These count the answers that would be denied, but that no honest copy was left, or the record was under a
	// minute old and its key was hot.
	DeniedCached int `json:"denied_cached"`
	DeniedNoCopy int `json:"denied_no_copy"`
	// UnsavedLookups is the part of Absent that was for keys whose publishes had all failed.
	UnsavedLookups int `json:"unsaved_lookups"`
}

// Violations counts the broken promises.
type Violations struct {
	Forged     int `json:"forged"`
	Expired    int `json:"expired"`
	Rollback   int `json:"rollback"`
	Stale      int `json:"stale"`
	Lost       int `json:"lost"`
	Denied     int `json:"denied"`
	FalseSaved int `json:"false_saved"`
	Unfair     int `json:"unfair"`
}

// Each yields each rule's name and count.
func (v Violations) Each(yield func(rule string, count int) bool) {
	for r := range rules {
		if !yield(r.String(), *v.of(r)) {
			return
		}
	}
}

// An Example is something that went wrong, with the calls that show it. Their times count from the start of the run,
// as in the history.
type Example struct {
	Kind  string   `json:"kind"`
	What  string   `json:"what,omitempty"`
	Calls []string `json:"calls"`
}

// Firewall says how well a real run kept the packets' delays. Each wait is a bound, within a factor of two.
type Firewall struct {
	Packets int64  `json:"packets"`
	LateP50 Millis `json:"late_p50_ms"`
	LateP99 Millis `json:"late_p99_ms"`
	Latest  Millis `json:"latest_ms"`
	Dropped int64  `json:"dropped"` // By the queue, because it had fallen behind.
}

// Machines says how hard the machines of a real run were working: the share of its cores and the MiB of memory that one
// used on average, and the same for the machine that used most.
type Machines struct {
	CPU        Use `json:"cpu"`
	BusiestCPU Use `json:"busiest_cpu"`
	MiB        Use `json:"mib"`
	FullestMiB Use `json:"fullest_mib"`
}

// Use is the mean of some [history.Use].
type Use struct {
	Nodes  float64 `json:"nodes"`
	Lab    float64 `json:"lab"`
	All    float64 `json:"all"`
	Stolen float64 `json:"stolen"`
}

// A Rate is traffic for each honest serving peer and second.
type Rate struct {
	Packets float64 `json:"packets_per_node_s"`
	Bytes   float64 `json:"bytes_per_node_s"`
}

// A Fault is an event, in seconds from the start of the measured time.
type Fault struct {
	Kind  string  `json:"kind"`
	From  float64 `json:"from_s"`
	Until float64 `json:"until_s"`
	// Lookups is the part of the report's that began while it was in force.
	Lookups Lookups `json:"lookups"`
}

// A Slice is how the calls fared that began in one part of the measured time, whose middle is At.
type Slice struct {
	At        float64 `json:"at_s"`
	Lookups   Tally   `json:"lookups"`
	Targets   Tally   `json:"targets,omitzero"`
	Publishes Tally   `json:"publishes,omitzero"`
	// Unconfirmed is the part of the failed Lookups that came with records.
	Unconfirmed int `json:"unconfirmed,omitempty"`
}

// A Tally counts calls, and those of them that failed.
type Tally struct {
	Count  int `json:"count"`
	Failed int `json:"failed"`
}

// Success is the share of the calls that did not fail.
func (t Tally) Success() float64 { return ratio(t.Count-t.Failed, t.Count) }

// A Distribution is a series of pairs: a wait in milliseconds, and the share of calls that took at least that long.
type Distribution [][2]float64

// Millis is a wait in milliseconds. An infinite one is null in JSON.
type Millis float64

// MarshalJSON implements [json.Marshaler].
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements [json.Unmarshaler].
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = Millis(math.Inf(1))
	return json.Unmarshal(text, (*float64)(m))
}

// A rule is one of the ways to break a promise.
type rule uint8

const (
	forged rule = iota
	expired
	rollback
	stale
	lost
	denied
	falseSaved
	unfair
	rules
)

func (r rule) String() string {
	return [rules]string{"forged", "expired", "rollback", "stale", "lost", "denied", "false_saved", "unfair"}[r]
}

func (v *Violations) of(r rule) *int {
	return [rules]*int{&v.Forged, &v.Expired, &v.Rollback, &v.Stale, &v.Lost, &v.Denied, &v.FalseSaved, &v.Unfair}[r]
}

// examples is how many of each kind a report shows.
const examples = 3

func (r *Report) listViolations(keys []*key) {
	var all []finding
	for _, k := range keys {
		all = append(all, k.findings...)
		r.Walks = Tally{r.Walks.Count + k.walks.Count, r.Walks.Failed + k.walks.Failed}
	}
	slices.SortStableFunc(all, func(a, b finding) int { return cmp.Or(cmp.Compare(a.rule, b.rule), cmp.Compare(a.at, b.at)) })
	for _, f := range all {
		// Those that the lack of a path explains have examples of their own, so as not to crowd out the rest.
		*r.Violations.of(f.rule)++
		nth := *r.Violations.of(f.rule) - *r.CutOff.of(f.rule)
		switch {
		case f.lastCopyCutOff || f.comesFrom(func(c history.Call) bool { return c.CutOff }):
			*r.CutOff.of(f.rule)++
			nth, f.what = *r.CutOff.of(f.rule), f.what+"; the reader or the owner had no path to an honest peer"
		case f.onlyLiars:
			r.OnlyLiars++
			nth, f.what = r.OnlyLiars, f.what+"; attackers answered, and no honest holder could"
		case f.rule == denied:
			nth -= r.OnlyLiars
		}
		if f.comesFrom(func(c history.Call) bool { return c.Stranded }) {
			*r.Stranded.of(f.rule)++
			f.what += ", and never had"
		}
		if nth > examples {
			continue
		}
		example := Example{Kind: f.rule.String(), What: f.what}
		for _, call := range f.calls {
			example.Calls = append(example.Calls, call.String())
		}
		r.Evidence = append(r.Evidence, example)
	}
}
