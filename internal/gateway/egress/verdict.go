package egress

import (
	"cmp"
	"fmt"
	"slices"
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

// Evidence is what one look at the machine shows of a source.
type evidence struct {
	doubts []doubt
	// own is what may hide the program and not the node, and shared what hides both.
	own, shared cover
	// unread says that the system did not answer, so that there may be other doubts.
	unread bool
}

// A cover is what may keep a program's peers from seeing the home's address. The zero value is none. They are stored.
type cover string

const (
	// inVPN is a tunnel, or a route of the program's own.
	inVPN cover = "vpn"
	// onCarriedLink is a link that may be a VPN's, and may be the line itself.
	onCarriedLink cover = "link"
	// amongMarks is a rule that sends some packets elsewhere, which may be the program's.
	amongMarks cover = "marks"
)

// A verdict is the judgement on one source. There are three outcomes: it is Published, it is shown to be hiding, or
// the node does not know.
type verdict struct {
	standing Standing
	// doubts are all that apply to the source, and open those for which it is withheld.
	doubts, open []doubt
	// hiding says that one of the open ones is shown to be true.
	hiding bool
	// isSighted says that some sighting may be the source's, and onlyByName that nothing is open but a namesake's.
	isSighted, onlyByName bool
}

func (v verdict) isOnUsersWord() bool { return v.standing == Published && len(v.doubts) > len(v.open) }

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

// isShown reports whether sockets or routes show d. The other kinds only say what the node cannot see.
func (d doubt) isShown() bool {
	return d.Kind == bound || d.Kind == routed || d == doubt{Kind: halfCovered}
}

func has(doubts []doubt, k kind) bool {
	return slices.ContainsFunc(doubts, func(d doubt) bool { return d.Kind == k })
}

func withAll(doubts []doubt, more ...doubt) []doubt {
	for _, d := range more {
		if d.Kind != "" && !slices.Contains(doubts, d) {
			doubts = append(slices.Clip(doubts), d)
		}
	}
	return doubts
}

// describe completes a sentence that begins with the program's name.
func (d doubt) describe(f footing) string {
	nodes := cmp.Or(f.exits[0].link, "another way")
	switch d.Kind {
	case bound:
		return fmt.Sprintf("is bound to %s and the node goes out by %s", d.Via, nodes)
	case routed:
		return fmt.Sprintf("is routed by %s and the node by %s", cmp.Or(d.Via, "no way at all"), nodes)
	case selective:
		if d.Via != "" {
			return fmt.Sprintf("may be kept out of the node's VPN on %s by a firewall mark or by its port", d.Via)
		}
		return "may be in a VPN, since this machine routes some packets by their firewall mark or port"
	case elsewhere:
		return "is in a container or on another machine, where the node cannot see whether it is in a VPN"
	case unseen:
		return "may be in a VPN, which the node cannot see on this system"
	case relayed:
		return "is not seen to listen at a port that it names, as when a proxy or a forwarder passes its call on"
	case loopbackOnly:
		return "listens only on loopback, as behind a proxy"
	case halfCovered:
		if d.Via != "" {
			return fmt.Sprintf("may be in a VPN on %s that leaves out one of its addresses", d.Via)
		}
		return "is in a VPN that leaves out one of its addresses"
	case leftVPN:
		return "may have been in a VPN, and the node now goes out by " + nodes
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
	var all []string
	for _, d := range v.open {
		all = append(all, d.describe(f))
	}
	return fmt.Errorf("%s %s, so %w", program, strings.Join(all, "; it also "), ErrWithheld)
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
