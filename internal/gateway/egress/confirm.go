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
	"github.com/lanternway/lanternway/internal/host/routes"
)

// Any stands for every address in a confirmation, for as long as the node stays on the same side of every tunnel.
const Any = "any"

// A confirmation is the user's word that a program may be published at some addresses. It answers the doubts about the
// machine, and one about the program that the user was shown.
type confirmation struct {
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	// Port is set where the name is not enough to know the program by.
	Port uint16 `json:"port,omitempty"`
	// Source is set if it is only for the leases that one source had before an upgrade.
	Source   string         `json:"source,omitempty"`
	Doubt    doubt          `json:"doubt,omitzero"`
	Prefixes []netip.Prefix `json:"prefixes,omitempty"`
	Any      bool           `json:"any,omitempty"`
	// Tunnel is the one that the node was in, if any. Beside has the carriers that have been there ever since.
	Tunnel string           `json:"tunnel,omitempty"`
	Beside []routes.Carrier `json:"carriers,omitempty"`
}

// isFor goes by the peer ID where there is one, since the name of a program elsewhere has an IP that changes hands.
func (c confirmation) isFor(s source) bool {
	if c.Peer != "" && s.Peer != "" {
		return c.Peer == s.Peer
	}
	isSamePort := c.Port == s.Port || (c.Port == 0 && c.Peer == "")
	return c.Program == s.Program && isSamePort
}

func (c confirmation) answers(id string, from source, d doubt, v view) bool {
	isMeant := c.Source == "" && c.isFor(from) && (d.isOfMachine() || d == c.Doubt)
	isKept := c.Source == id && (d.isOfMachine() || d.Kind == unseen)
	switch {
	case !isMeant && !isKept, c.Tunnel != "" && v.tunnel() == "":
		return false
	case c.Any && (c.Tunnel == "" || v.isSealedIn(c.Tunnel)):
		return true
	}
	return v.isWithin(c.Prefixes)
}

// follow reports whether c outlasts a change of the machine. One outside a tunnel ends with the next new carrier, since
// its program may be in that. And when a carrier goes, the node may have been in it unseen, so Any ends.
func (c *confirmation) follow(v view) bool {
	if c.Source != "" && c.Prefixes == nil {
		c.Prefixes = prefixesOf(v.addresses())
	}
	if !c.mayBeOutside() {
		return true
	}
	now := c.others(v.carriers())
	isNew := slices.ContainsFunc(now, func(its routes.Carrier) bool { return !slices.Contains(c.Beside, its) })
	c.Any, c.Beside = c.Any && len(now) == len(c.Beside), now
	return !isNew
}

// mayBeOutside reports whether c may be for the home's address.
func (c confirmation) mayBeOutside() bool { return c.Tunnel == "" || routes.MayBeLine(c.Tunnel) }

// others leaves out the tunnel that c was given in.
func (c confirmation) others(all []routes.Carrier) []routes.Carrier {
	return slices.DeleteFunc(slices.Clone(all), func(its routes.Carrier) bool { return its.Name == c.Tunnel })
}

// AwaitsVPN reports whether an IPFS peer has been confirmed in a VPN, and not outside one.
func (r *Rule) AwaitsVPN(peer string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isInside := map[bool]bool{}
	for _, c := range r.state.Confirmations {
		if peer != "" && cmp.Or(c.Peer, r.state.Sources[c.Source].Peer) == peer {
			isInside[c.Tunnel != ""] = true
		}
	}
	return isInside[true] && !isInside[false]
}

// Confirm takes the user's word that a program may be published at some addresses, or at [Any]. They must include all
// at which the node is seen, since one of them may be a VPN's and the other the home's.
func (r *Rule) Confirm(ctx context.Context, name string, addresses []string) error {
	word := confirmation{Any: slices.Contains(addresses, Any)}
	for _, text := range addresses {
		ip, err := netip.ParseAddr(text)
		if err != nil && text != Any {
			return invalid("%.80q is not an IP address", text)
		} else if err == nil {
			word.Prefixes = append(word.Prefixes, prefixesOf([]netip.Addr{ip.Unmap()})...)
		}
	}
	if len(addresses) == 0 {
		return invalid("name the addresses that members may see, or say %q", Any)
	}
	// Whether the word is given in a tunnel depends on the routes, so the address must be the one that those lead to.
	shown, _ := look(r.system, r.node, r.device) // If that fails, so does the review.
	r.await(ctx, func() bool {
		r.recheck()
		return r.view.isSure() || (len(r.view.Carriers) == 0 && !r.state.mayMeanAVPN(word))
	})
	if err := r.confirm(name, word, prefixesOf(shown.addresses())); err != nil {
		return err
	}
	r.await(ctx, func() bool {
		isWaiting := func(v verdict) bool { return slices.Contains(v.open, doubt{Kind: unchecked}) }
		return !slices.ContainsFunc(slices.Collect(maps.Values(r.verdicts)), isWaiting)
	})
	return r.saved(ctx)
}

// mayMeanAVPN reports whether a word that names no address may be meant for a VPN which has just dropped.
func (s *state) mayMeanAVPN(word confirmation) bool { return word.Any && len(s.Carriers) > 0 }

// confirm takes the addresses at which the user may have been shown the node.
func (r *Rule) confirm(name string, word confirmation, shown []netip.Prefix) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.review() {
		return ErrUnread
	}
	var known []string
	for _, s := range r.state.Sources {
		known = append(known, r.state.NameOf(s))
	}
	program, err := resolve(name, known)
	if err != nil {
		return err
	}
	v := r.view
	hasMoved := len(shown) > 0 && !v.isWithin(slices.Concat(shown, word.Prefixes))
	mayBeStale := hasMoved || !v.isSure()
	if r.state.mayMeanAVPN(word) && v.tunnel() == "" && mayBeStale {
		return invalid(`the node is outside a VPN and may have just left one; see where it is with "lanternway confirm", and try again`)
	}
	word.Beside = v.carriers()
	if v.isSure() {
		word.Tunnel = v.tunnel()
	}
	for _, e := range v.exits {
		if word.Any && e.isSure() && v.tunnelOf(e) == v.tunnel() {
			word.Prefixes = append(word.Prefixes, prefixesOf([]netip.Addr{e.public})...)
		}
	}
	if isForAll := word.Any && v.tunnel() == ""; !isForAll && !v.isWithin(word.Prefixes) {
		return invalid("the node is seen at %v, and each of those must be named", v.addresses())
	}
	word.Any = word.Any && (v.tunnel() == "" || (v.isSure() && v.isSealedIn(word.Tunnel)))
	r.add(program, word)
	r.review()
	return nil
}

// add gives a word for the sources of a program. The user is taken to mean the least suspect of those that are
// withheld, and not one of that name that goes out by another way, or a call that a stranger has forged.
func (r *Rule) add(program string, word confirmation) {
	const plain, unseen, astray = 0, 1, 2
	ranks, least, hasAstray := map[string]int{}, astray, false
	for id, s := range r.state.Sources {
		switch v := r.verdicts[id]; {
		case r.state.NameOf(s) != program:
			continue
		case slices.ContainsFunc(v.doubts, doubt.isAstray):
			ranks[id], hasAstray = astray, true
		case slices.ContainsFunc(v.doubts, doubt.isUnseen):
			ranks[id] = unseen
		default:
			ranks[id] = plain
		}
		if r.verdicts[id].standing == Withheld {
			least = min(least, ranks[id])
		}
	}
	for id, rank := range ranks {
		if rank > least {
			continue
		}
		s, c := r.state.Sources[id], word
		c.Program, c.Peer = s.Program, s.Peer
		// Outside a tunnel, another program of this name may be the one that is in it.
		mayHideAnother := c.mayBeOutside() && (hasAstray || len(c.others(c.Beside)) > 0)
		if mayHideAnother || s.Peer != "" || s.Unseen != "" {
			c.Port = s.Port
		}
		for _, c.Doubt = range append([]doubt{{}}, r.verdicts[id].doubts...) {
			if c.Doubt.isOfMachine() || c.Doubt.Kind == outdated {
				continue
			}
			r.state.Confirmations = append(slices.DeleteFunc(r.state.Confirmations, c.replaces), c)
		}
	}
}

// replaces reports whether old says the same of the same program, on the same side of a tunnel.
func (c confirmation) replaces(old confirmation) bool {
	its := source{Program: c.Program, Peer: c.Peer, Port: c.Port}
	isSameProgram := old.Source == "" && old.Peer == c.Peer && old.isFor(its)
	return isSameProgram && old.Doubt == c.Doubt && (old.Tunnel == "") == (c.Tunnel == "")
}

// Revoke takes back all that the user has confirmed for the programs of a name, and for their peer IDs.
func (r *Rule) Revoke(ctx context.Context, name string) error {
	r.mu.Lock()
	peers := map[string][]string{}
	for _, s := range r.state.Sources {
		peers[s.Program] = append(peers[s.Program], s.Peer)
	}
	for _, c := range r.state.Confirmations {
		peers[c.Program] = append(peers[c.Program], c.Peer)
	}
	name, _, _ = strings.Cut(name, "/")
	program, err := resolve(name, slices.Collect(maps.Keys(peers)))
	if err == nil {
		r.state.Confirmations = slices.DeleteFunc(r.state.Confirmations, func(c confirmation) bool {
			return c.Program == program || (c.Peer != "" && slices.Contains(peers[program], c.Peer))
		})
		r.review()
	}
	r.mu.Unlock()
	return cmp.Or(err, r.saved(ctx))
}

// resolve returns one of the known names, which may lack its ending if no other begins the same.
func resolve(name string, known []string) (string, error) {
	var matches []string
	for _, program := range slices.Compact(slices.Sorted(slices.Values(known))) {
		switch rest, begins := strings.CutPrefix(strings.ToLower(program), strings.ToLower(name)); {
		case begins && rest == "":
			return program, nil
		case begins && (rest[0] == '@' || rest[0] == '/'):
			matches = append(matches, program)
		}
	}
	switch len(matches) {
	case 0:
		return "", invalid(`no program named %.80q has asked to be published; "lanternway confirm" lists them`, name)
	case 1:
		return matches[0], nil
	}
	return "", invalid("%q could be any of %s", name, strings.Join(matches, ", "))
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", lanternway.ErrInvalid, fmt.Sprintf(format, args...))
}
