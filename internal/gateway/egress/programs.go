package egress

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// A Program is one that has leases, and what becomes of them.
type Program struct {
	Name     string   `json:"name"`
	Standing Standing `json:"standing"`
	Keys     int      `json:"keys"`
	// Confirmed says that it is published on the user's word, and Follows that this would hold at a new address too.
	Confirmed bool `json:"confirmed"`
	Follows   bool `json:"follows,omitempty"`
	// Code and Reason say why it is withheld, and Fix what to do.
	Code   string `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`
	Fix    string `json:"fix,omitempty"`
}

// Programs returns those that have leases, by name. One may appear twice, if only some of its leases are withheld.
func (r *Rule) Programs() []Program {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys := map[Program]int{}
	for id, count := range r.leases.Sources() {
		keys[r.programOf(id)] += count
	}
	programs := []Program{}
	for p, count := range keys {
		p.Keys = count
		programs = append(programs, p)
	}
	slices.SortFunc(programs, func(a, b Program) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Standing, b.Standing))
	})
	return programs
}

// ProgramOf returns the program behind a source from [Rule.Admit], without its count of keys.
func (r *Rule) ProgramOf(source string) Program {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.programOf(source)
}

func (r *Rule) programOf(id string) Program {
	s, known := r.state.Sources[id]
	if !known {
		return Program{
			Name: "unknown", Standing: Withheld, Code: "unknown",
			Reason: "the node has no record of how a program goes out", Fix: "have the program announce its files again",
		}
	}
	v := r.verdicts[id]
	p := Program{Name: r.state.NameOf(s), Standing: v.standing}
	isGiven := func(c confirmation) bool { return c.Source == "" && c.isFor(s) }
	p.Confirmed = v.standing == Published && len(v.doubts) > 0 && slices.ContainsFunc(r.state.Confirmations, isGiven)
	isAny := func(c confirmation) bool { return c.Any && c.isFor(s) && c.Tunnel == r.view.tunnel() }
	p.Follows = p.Confirmed && slices.ContainsFunc(r.state.Confirmations, isAny)
	if v.standing == Withheld {
		p.Code, p.Reason, p.Fix = string(v.open[0].Kind), v.reason(p.Name, r.view).Error(), v.fix(p.Name, r.view)
	}
	return p
}

// HasGone reports whether the IPFS program behind a source is seen to have none of its sockets any more.
func (r *Rule) HasGone(source string) bool {
	receivers := r.system.Receivers()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.HasGone(source, receivers)
}

// Tallies returns one for all keys that are withheld, which is how the status, the page and the metrics show them.
func (r *Rule) Tallies() []refusal.Tally {
	t := refusal.Tally{Gateway: "programs", Reason: refusal.Reason{Code: "withheld"}}
	var reasons, fixes []string
	for _, p := range r.Programs() {
		if p.Standing == Withheld {
			t.Keys += p.Keys
			reasons, fixes = append(reasons, p.Reason), append(fixes, "For "+p.Name+", "+p.Fix+".")
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Keys == 0 && r.refusals == 0 {
		return nil
	}
	t.Total, t.Last, t.Fix = r.refusals, strings.Join(reasons, "; "), strings.Join(slices.Compact(fixes), " ")
	return []refusal.Tally{t}
}
