package egress

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// Any stands for every address in a confirmation. It is for a user without a VPN whose address changes often.
const Any = "any"

// A confirmation is the user's word that a program may be published at some addresses. It answers only one doubt
// that the user was shown, and a program needs one for each, so it does not follow the program into a VPN.
type confirmation struct {
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	// Port is set where the name is not enough to know the program by. Beside has the ports of the namesakes that
	// were running in a VPN when the user spoke, and so were not meant.
	Port   uint16   `json:"port,omitempty"`
	Beside []uint16 `json:"beside,omitempty"`
	Doubt  doubt    `json:"doubt"`
	// Prefixes has IPv6 addresses by their /64, since a machine changes the rest by itself.
	Prefixes []netip.Prefix `json:"prefixes"`
}

// isFor goes by the peer ID where there is one, since the name of a program elsewhere has an IP that changes hands.
func (c confirmation) isFor(s source) bool {
	if s.Peer != "" {
		return c.Peer == s.Peer
	}
	return c.Program == s.Program && (c.Port == 0 || c.Port == s.Port)
}

// A Program is one that has leases, and what becomes of them.
type Program struct {
	Name     string   `json:"name"`
	Standing Standing `json:"standing"`
	Keys     int      `json:"keys"`
	// Confirmed says that it is published on the user's word.
	Confirmed bool `json:"confirmed"`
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
		s, known := r.state.Sources[id]
		if !known {
			keys[Program{
				Name: "unknown", Standing: Withheld, Code: "unknown",
				Reason: "the node has no record of how a program goes out", Fix: "have the program announce its files again",
			}] += count
			continue
		}
		v := r.verdicts[id]
		p := Program{Name: r.state.nameOf(s), Standing: v.standing, Confirmed: v.isOnUsersWord()}
		if v.standing == Withheld {
			p.Code, p.Reason = string(v.open[0].Kind), v.reason(p.Name, r.footing).Error()
			p.Fix = advice(p.Name, r.footing)
		}
		keys[p] += count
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

// Confirm takes the user's word that a program which is withheld may be published at some addresses, or at [Any].
// They must include all at which the node is seen, since one of them may be a VPN's and the other the home's.
func (r *Rule) Confirm(ctx context.Context, name string, addresses []string) error {
	prefixes, err := parsePrefixes(addresses)
	if err != nil {
		return err
	}
	if err := r.confirm(name, prefixes); err != nil {
		return err
	}
	r.awaitCheck(ctx, func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(r.verdicts)), func(v verdict) bool {
			return has(v.open, unchecked)
		})
	})
	return r.file.wait(ctx)
}

func (r *Rule) confirm(name string, prefixes []netip.Prefix) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.review()
	known := map[string]bool{}
	for _, s := range r.state.Sources {
		known[r.state.nameOf(s)] = true
	}
	program, err := resolve(name, known)
	if err != nil {
		return err
	}
	if !r.footing.isWithin(prefixes) {
		return invalid("the node is seen at %v, and each of those must be named", r.footing.addresses())
	}
	for _, id := range r.sourcesMeantBy(program) {
		s := r.state.Sources[id]
		beside, hasNamesake := r.hidingBeside(s)
		for _, d := range r.verdicts[id].doubts {
			r.state.Confirmations = slices.DeleteFunc(r.state.Confirmations, func(c confirmation) bool {
				return c.isFor(s) && c.Peer == s.Peer && c.Doubt == d
			})
			c := confirmation{Program: s.Program, Peer: s.Peer, Beside: beside, Doubt: d, Prefixes: prefixes}
			if hasNamesake || d.Kind == elsewhere || d.Kind == relayed {
				c.Port = s.Port
			}
			r.state.Confirmations = append(r.state.Confirmations, c)
		}
	}
	r.file.save(r.state)
	r.review()
	return nil
}

// sourcesMeantBy returns those that the user confirms by naming a program. If one of that name is in a VPN of its own
// and another is withheld outside any, the user is taken to mean only the second.
func (r *Rule) sourcesMeantBy(program string) []string {
	var all, outside []string
	for id, s := range r.state.Sources {
		if r.state.nameOf(s) != program {
			continue
		}
		all = append(all, id)
		if r.evidence[id].own != inVPN && len(r.state.unanswered(s, r.verdicts[id].doubts, r.footing)) > 0 {
			outside = append(outside, id)
		}
	}
	if len(outside) > 0 {
		return outside
	}
	return all
}

// Revoke takes back all that the user has confirmed for the programs of a name.
func (r *Rule) Revoke(ctx context.Context, name string) error {
	r.mu.Lock()
	known := map[string]bool{}
	for _, s := range r.state.Sources {
		known[s.Program] = true
	}
	for _, c := range r.state.Confirmations {
		known[c.Program] = true
	}
	name, _, _ = strings.Cut(name, "/")
	program, err := resolve(name, known)
	if err == nil {
		r.state.revoke(program)
		r.file.save(r.state)
		r.review()
	}
	r.mu.Unlock()
	return cmp.Or(err, r.file.wait(ctx))
}

// revoke also covers the other names that the program's peer IDs have had.
func (s *state) revoke(program string) {
	peers := map[string]bool{}
	for _, from := range s.Sources {
		peers[from.Peer] = peers[from.Peer] || from.Program == program
	}
	for _, c := range s.Confirmations {
		peers[c.Peer] = peers[c.Peer] || c.Program == program
	}
	delete(peers, "")
	s.Confirmations = slices.DeleteFunc(s.Confirmations, func(c confirmation) bool {
		return c.Program == program || peers[c.Peer]
	})
	for id, from := range s.Sources {
		if from.Program == program || peers[from.Peer] {
			s.change(id, func(p *past) { p.At = nil }) // So its records do not stay while there is a doubt.
		}
	}
}

// resolve returns one of the known names, which may lack its ending if no other begins the same.
func resolve(name string, known map[string]bool) (string, error) {
	name = strings.ToLower(name)
	for program := range known {
		rest, begins := strings.CutPrefix(strings.ToLower(program), name)
		if begins && rest == "" {
			return program, nil
		}
		if !begins || (rest[0] != '@' && rest[0] != '/') {
			delete(known, program)
		}
	}
	switch matches := slices.Sorted(maps.Keys(known)); len(matches) {
	case 0:
		return "", invalid(`no program named %.80q has asked to be published; "lanternway confirm" lists them`, name)
	case 1:
		return matches[0], nil
	default:
		return "", invalid("%q could be any of %s", name, strings.Join(matches, ", "))
	}
}

// unanswered returns those of some doubts for which the user has not confirmed a program at the node's addresses.
func (s *state) unanswered(from source, doubts []doubt, f footing) []doubt {
	return slices.DeleteFunc(slices.Clone(doubts), func(d doubt) bool {
		return slices.ContainsFunc(s.Confirmations, func(c confirmation) bool {
			return c.isFor(from) && c.Doubt == d && f.isWithin(c.Prefixes)
		})
	})
}

// isWithin reports whether all of the node's public addresses are in some prefixes.
func (f footing) isWithin(prefixes []netip.Prefix) bool {
	return !slices.ContainsFunc(f.addresses(), func(ip netip.Addr) bool {
		return !slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
	})
}

func parsePrefixes(addresses []string) (prefixes []netip.Prefix, err error) {
	if len(addresses) == 0 {
		return nil, invalid("name the addresses that members may see, or say %q", Any)
	}
	for _, text := range addresses {
		if text == Any {
			return []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}, nil
		}
		ip, err := netip.ParseAddr(text)
		if err != nil {
			return nil, invalid("%.80q is not an IP address", text)
		}
		prefixes = append(prefixes, prefixOf(ip.Unmap()))
	}
	return prefixes, nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", lanternway.ErrInvalid, fmt.Sprintf(format, args...))
}
