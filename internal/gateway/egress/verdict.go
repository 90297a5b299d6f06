package egress

import (
	"cmp"
	"fmt"
	"strings"
)

// A Standing is what becomes of a program's leases.
type Standing string

// The standings.
const (
	Published Standing = "published"
	// Checking means that the evidence holds, and that the node has yet to hear from its peers where it is seen.
	Checking Standing = "checking"
	Withheld Standing = "withheld"
)

// A verdict is the judgement on one source.
type verdict struct {
	standing Standing
	doubt    doubt
	// hides says that the program goes out by a tunnel, or may have a way of its own.
	hides bool
	// confirmed says that it is published on the user's word.
	confirmed bool
}

// A doubt is why there is no evidence. The zero value is none.
type doubt struct {
	Kind kind `json:"kind"`
	// Via is the interface by which the program goes out, if that is known.
	Via string `json:"via,omitempty"`
}

// A kind is a kind of doubt. They are stored, and the API shows them.
type kind string

const (
	bound        kind = "bound"
	routed       kind = "routed"
	selective    kind = "marked"
	elsewhere    kind = "elsewhere"
	unseen       kind = "unseen"
	relayed      kind = "relayed"
	loopbackOnly kind = "loopback"
	halfCovered  kind = "half-covered"
	leftVPN      kind = "left-vpn"
	unchecked    kind = "unchecked"
)

func (d doubt) isAboutRoutes() bool { return d.Kind == routed || d.Kind == selective }

// describe completes a sentence that begins with the program's name.
func (d doubt) describe(f footing) string {
	nodes := cmp.Or(f.exits[0].link, "another way")
	switch d.Kind {
	case bound:
		return fmt.Sprintf("is bound to %s and the node goes out by %s", d.Via, nodes)
	case routed:
		return fmt.Sprintf("is routed by %s and the node by %s", cmp.Or(d.Via, "no way at all"), nodes)
	case selective:
		return "may be in a VPN, since this machine routes some packets by their firewall mark or port"
	case elsewhere:
		return "is in a container or on another machine, where the node cannot see whether it is in a VPN"
	case unseen:
		return "may be in a VPN, which the node cannot see on this system"
	case relayed:
		return "does not listen at the port that it names, as when a proxy or a forwarder passes its call on"
	case loopbackOnly:
		return "listens only on loopback, as behind a proxy"
	case halfCovered:
		return "is in a VPN that covers only one of the node's two IP versions"
	case leftVPN:
		return "has been in a VPN, and the node now goes out by " + nodes
	}
	return "must wait until the node knows where it is seen"
}

// explain returns the error that a program is told, or nil if its leases are not withheld.
func (v verdict) explain(program string, f footing) error {
	if v.standing != Withheld {
		return nil
	}
	return fmt.Errorf("%w; %s", v.reason(program, f), advice(program, f))
}

func (v verdict) reason(program string, f footing) error {
	return fmt.Errorf("%s %s, so %w", program, v.doubt.describe(f), ErrWithheld)
}

func advice(program string, f footing) string {
	words := []string{"lanternway confirm", program}
	for _, ip := range f.addresses() {
		words = append(words, ip.String())
	}
	if len(words) == 2 {
		words = append(words, "ADDRESS")
	}
	return fmt.Sprintf(`put both in the same VPN, or if members may see that address, run "%s"`, strings.Join(words, " "))
}
