package egress

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/origin"
	"github.com/lanternway/lanternway/internal/host/routes"
)

// A Standing is what becomes of a program's leases.
type Standing string

// The standings. Checking means that the program passes, and that the node has yet to hear where it is seen.
const (
	Published Standing = "published"
	Checking  Standing = "checking"
	Withheld  Standing = "withheld"
)

// A verdict is the judgement on one source.
type verdict struct {
	standing Standing
	// doubts are all that apply to the source, and open those that the user has not answered.
	doubts, open []doubt
	// mayStay says that its records need not be withdrawn while the node is where they were published.
	mayStay bool
}

// A doubt is a reason not to publish. Via is the interface or address by which the program goes out, if that is known.
type doubt struct {
	Kind kind   `json:"kind"`
	Via  string `json:"via,omitempty"`
}

// A kind is a kind of doubt. They are stored, and the API shows them.
type kind string

const (
	// These are about the machine, and any confirmation answers them.
	inTunnel  kind = "tunnel"
	selective kind = "marked"
	leftVPN   kind = "left-vpn"
	// These are shown by sockets and routes.
	bound       kind = "bound"
	routed      kind = "routed"
	halfCovered kind = "half-covered"
	outdated    kind = "outdated"
	// These say what the node cannot see.
	elsewhere         = kind(origin.Elsewhere)
	unseen            = kind(origin.Unseen)
	relayed           = kind(origin.Relayed)
	loopbackOnly      = kind(origin.LoopbackOnly)
	unchecked    kind = "unchecked"
)

func (d doubt) isOfMachine() bool {
	return d.Kind == inTunnel || d.Kind == selective || d.Kind == leftVPN
}
func (d doubt) isAstray() bool { return d.Kind == bound || d.Kind == routed }
func (d doubt) isUnseen() bool {
	return slices.Contains([]kind{elsewhere, unseen, relayed, loopbackOnly}, d.Kind)
}

var reasons = map[kind]string{
	inTunnel:     "is on a machine that has a VPN, another tunnel or a routing policy",
	selective:    "may be in a VPN, since this machine routes some packets by their firewall mark or port",
	leftVPN:      "may have been in a VPN, and the node now goes out by NODE",
	bound:        "is bound to VIA and the node goes out by NODE",
	routed:       "is routed by VIA and the node by NODE",
	halfCovered:  "is in a VPN that leaves out one of the node's addresses",
	outdated:     "has named an address before the VPN came up that may be your home's",
	elsewhere:    "is in a container or on another machine, where the node cannot see whether it is in a VPN",
	unseen:       "may be in a VPN, which the node cannot see on this system",
	relayed:      "is not seen to listen at a port that it names, as when a proxy or a forwarder passes its call on",
	loopbackOnly: "listens only on loopback, as behind a proxy",
	unchecked:    "must wait until the node knows where it is seen",
}

func (v verdict) reason(program string, at view) error {
	var all []string
	for _, d := range v.open {
		via, node := cmp.Or(d.Via, "no way at all"), cmp.Or(at.exits[0].link(), "another way")
		all = append(all, strings.NewReplacer("VIA", via, "NODE", node).Replace(reasons[d.Kind]))
	}
	return fmt.Errorf("%s %s, so %w", program, strings.Join(all, "; it also "), ErrWithheld)
}

func (v verdict) fix(program string, at view) string {
	addresses := cmp.Or(strings.Trim(fmt.Sprint(at.addresses()), "[]"), "ADDRESS")
	confirm := fmt.Sprintf(`if members may see that address, run "lanternway confirm %s %s"`, program, addresses)
	switch tunnel := at.tunnel(); {
	case v.open[0].Kind == outdated:
		return `run "ipfs routing reprovide"`
	case v.open[0].isOfMachine() && at.Named(tunnel).Name != "":
		return fmt.Sprintf("start the node with --interface %s, or %s", tunnel, confirm)
	}
	return "put both in the same VPN, or " + confirm
}

// observe remembers what the machine shows, and ends the confirmations that this outdates.
func (s *state) observe(v view) {
	s.HadTunnel = s.HadTunnel || len(v.Tunnels) > 0 || v.HasPolicy
	s.noteGap(v)
	for _, c := range v.Carriers {
		s.noteCarrier(c.Name)
	}
	var kept []confirmation
	for _, c := range s.Confirmations {
		if c.follow(v) {
			kept = append(kept, c)
		}
	}
	s.Confirmations = kept
}

func (s *state) noteCarrier(name string) {
	if len(s.Carriers) < 2 && !slices.Contains(s.Carriers, name) {
		s.HadTunnel, s.Carriers = true, append(s.Carriers, name)
	}
}

// noteBound takes a call's doubts. A tunnel that its program is bound to carries that one, whatever the routes say. So
// the program's confirmations outside a tunnel end, unless the user has been shown this. One that is newly bound at its
// port may be any program of its name. It reports whether any have ended.
func (s *state) noteBound(from source, isNew bool, doubts []doubt, v view) bool {
	before := len(s.Confirmations)
	for _, d := range doubts {
		isAnswer := func(c confirmation) bool { return c.isFor(from) && c.Doubt == d }
		if d.Kind == bound && v.Named(d.Via).IsTunnel && !slices.ContainsFunc(s.Confirmations, isAnswer) {
			s.noteCarrier(d.Via)
			s.Confirmations = slices.DeleteFunc(s.Confirmations, func(c confirmation) bool {
				mayBeIts := isNew && c.Program == from.Program && c.Peer == ""
				return (mayBeIts || c.isFor(from)) && c.mayBeOutside() && c.Source == ""
			})
		}
	}
	return len(s.Confirmations) < before
}

// judge weighs the doubts about a source and about the machine against what the user has said.
func (s *state) judge(id string, own map[string][]doubt, v view) verdict {
	from, found := s.Sources[id], verdict{doubts: own[id], standing: Checking}
	// An IPFS program repeats its files only once a day, so its last call speaks against its earlier ones too.
	for _, d := range own[s.Latest[from.Peer]] {
		if d.Kind != outdated {
			found.doubts = with(found.doubts, d)
		}
	}
	found.doubts = with(found.doubts, s.doubtAboutMachine(from, v))
	found.open = slices.DeleteFunc(slices.Clone(found.doubts), func(d doubt) bool {
		return slices.ContainsFunc(s.Confirmations, func(c confirmation) bool { return c.answers(id, from, d, v) })
	})
	if len(found.open) > 0 {
		found.standing = Withheld
		withdraws := func(d doubt) bool { return !d.isUnseen() || slices.Contains(own[id], d) }
		found.mayStay = !slices.ContainsFunc(found.open, withdraws)
	} else if v.isSure() {
		found.standing = Published
	}
	return found
}

func (s *state) doubtAboutMachine(from source, v view) doubt {
	// An interface that may be the home's line hides nothing from a program that has fallen out of another tunnel.
	isVPN := v.Named(v.device).IsTunnel && !routes.MayBeLine(v.device)
	isAnother := func(carrier string) bool { return carrier != v.device }
	isWithinDevice := v.device != "" && (isVPN || !slices.ContainsFunc(s.Carriers, isAnother))
	wasInside := slices.ContainsFunc(s.Confirmations, func(c confirmation) bool { return c.isFor(from) && c.Tunnel != "" })
	switch {
	case !s.HadTunnel, isWithinDevice, len(v.live()) == 0:
		return doubt{}
	case v.tunnel() != "":
		return doubt{Kind: inTunnel}
	case wasInside, len(v.Tunnels) == 0 && !v.HasPolicy:
		return doubt{Kind: leftVPN}
	case v.IsSelective:
		return doubt{Kind: selective}
	}
	return doubt{Kind: inTunnel}
}

// doubtsAbout returns every doubt that a source's sockets leave by each of the node's public addresses.
func (v view) doubtsAbout(s source, sys system) (doubts []doubt, _ error) {
	isAnother := func(ip netip.Addr) bool { return !slices.Contains(v.addresses(), ip) }
	for _, e := range v.live() {
		isOtherVersion := func(g []origin.Binding) bool { return g[0].IP.Is6() != e.public.Is6() }
		groups := slices.DeleteFunc(slices.Clone(s.Bound), isOtherVersion)
		if len(groups) == 0 {
			groups = s.Bound
		}
		if len(groups) == 0 && !s.IsBlind() {
			groups = [][]origin.Binding{{{}}}
		}
		for _, group := range groups {
			d, err := v.doubtOfGroup(e, group, s, sys)
			if err != nil {
				return nil, err
			}
			doubts = with(doubts, d)
		}
		doubts = with(doubts, doubt{Kind: kind(s.Unseen)})
		if v.hasGap || (v.tunnel() != "" && v.tunnelOf(e) != v.tunnel()) {
			doubts = with(doubts, doubt{Kind: halfCovered})
		}
	}
	if v.tunnel() != "" && slices.ContainsFunc(s.Shows, isAnother) {
		doubts = append(doubts, doubt{Kind: outdated})
	}
	// Naming the node's address stands in for sockets that are elsewhere or cannot be told apart, and not for routes.
	if slices.ContainsFunc(s.Named, func(ip netip.Addr) bool { return !isAnother(ip) }) {
		isExcused := func(d doubt) bool { return d.Kind == bound || (d.isUnseen() && d.Kind != unseen) }
		doubts = slices.DeleteFunc(doubts, isExcused)
	}
	return doubts, nil
}

// doubtOfGroup returns nothing if one of some sockets leaves by e.
func (v view) doubtOfGroup(e exit, group []origin.Binding, s source, sys system) (found doubt, _ error) {
	for _, b := range group {
		// A VPN may come back with another address, or under another name.
		isOnTheWay := e.link() != "" && (b.Interface == e.link() || v.Having(b.IP).Name == e.link())
		switch isBound := b.Interface != "" || (b.IP.IsValid() && !b.IP.IsUnspecified()); {
		case isOnTheWay && v.Named(e.link()).IsTunnel:
			return doubt{}, nil
		case isBound && !isOnTheWay:
			found = cmp.Or(found, doubt{bound, cmp.Or(b.Interface, b.IP.String())})
			continue
		}
		sender := routes.Sender{Is6: e.public.Is6(), User: s.User}
		if v.HasPolicy && v.Having(b.IP).Name != "" {
			sender.From = b.IP // Only a rule can route by that.
		}
		way, err := sys.way(v.Table, sender)
		isSame := way.Link == e.way.Link && (way.Gateway == e.way.Gateway || way.Tunnel != "")
		if err != nil || isSame {
			return doubt{}, err
		}
		found = doubt{routed, way.Link}
	}
	return found, nil
}

func with(doubts []doubt, d doubt) []doubt {
	if d.Kind == "" || slices.Contains(doubts, d) {
		return doubts
	}
	return append(slices.Clip(doubts), d)
}
