package origin

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/host/routes"
)

const (
	// mdnsPort is open on every interface in many programs, wherever they are bound otherwise.
	mdnsPort = 5353
	// firstEphemeralPort is the lowest that Linux gives by default to a socket that asks for any.
	firstEphemeralPort = 32768
)

// A Call is a program's request to be published.
type Call struct {
	Caller door.Caller
	// Agent is its User-Agent header.
	Agent string
	// Listens says that it is a real client, which has sockets for its peers, and not a script of the user's.
	Listens bool
	// Port is where a BitTorrent client says that it listens.
	Port uint16
	// Peer is the ID of an IPFS program, and Named are its addresses. One that has a DNS name has only its port here.
	Peer  string
	Named []netip.AddrPort
	// Name is the IPNS name that it publishes, written as a peer ID. Such a call gives neither of those.
	Name string
	// Earlier is the source of the lease that this name has already, if any.
	Earlier string
	// Shows are the public addresses other than the node's that its records will have.
	Shows []netip.Addr
	// Reads says that it only wants to be introduced. Such a call has no say in what becomes of its leases.
	Reads bool
}

// A Source is all that a call has shown of how its program reaches the internet. A lease is published on the evidence
// of the call that made it, so a program that is refused gains nothing from another that later takes its port.
type Source struct {
	// Program is the name by which the user knows it, and Peer is as in a Call.
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	// Port is the lowest at which it listens in TCP, or the one that it names if its sockets are not seen.
	Port uint16 `json:"port,omitempty"`
	// Loopback is the inode of its socket, while a BitTorrent client listens nowhere else.
	Loopback uint32 `json:"loopback,omitempty"`
	// Shows is as in a Call.
	Shows []netip.Addr `json:"shows,omitempty"`
	// Unseen says why its sockets show nothing, if they do not.
	Unseen Blindness `json:"unseen,omitempty"`
	User   uint32    `json:"user"`
	// Bound has groups of its sockets. One of each group must be on the node's way out.
	Bound [][]Binding `json:"bound,omitempty"`
	// Named are the public addresses that it gives as its own. They count where its sockets cannot be seen or told apart.
	Named []netip.Addr `json:"named,omitempty"`
	// At has the node's addresses at which it was last published, until it is withdrawn.
	At []netip.Addr `json:"at,omitempty"`
}

// A Blindness says why a call's sockets show nothing. They are stored.
type Blindness string

// The program is in a container or on another machine, the system does not say, another process has passed its call on,
// or it listens only on loopback.
const (
	Elsewhere    Blindness = "elsewhere"
	Unseen       Blindness = "unseen"
	Relayed      Blindness = "relayed"
	LoopbackOnly Blindness = "loopback"
)

// A Binding is where a socket is bound. One that is bound to nothing has an unspecified IP and no interface.
type Binding struct {
	IP        netip.Addr `json:"ip"`
	Interface string     `json:"interface,omitempty"`
}

// id is the same for each run, so that a client which restarts need not have its library published again.
func (s Source) id() string {
	text, _ := json.Marshal(s) // Plain data cannot fail.
	digest := sha256.Sum256(text)
	return hex.EncodeToString(digest[:9]) // Those of earlier releases are shorter, so no call gets one.
}

// IsBlind reports whether the node sees nothing of s's sockets, so that routes say nothing of it either.
func (s Source) IsBlind() bool { return s.Unseen == Elsewhere || s.Unseen == Unseen }

// A Socket is one at which a program may receive from its peers.
type Socket struct {
	door.Socket
	// IsCallers says that it belongs to the process that has called.
	IsCallers bool
}

type links struct{ routes.Links }

var agentName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,31}`)

// program returns the name by which the user knows the caller.
func (c Call) program() string {
	name := cmp.Or(agentName.FindString(strings.ToLower(c.Agent)), "program")
	switch {
	case !c.Caller.Here:
		return fmt.Sprint(name, "@", c.Caller.From)
	case c.Caller.Socket == nil:
		return name
	}
	return fmt.Sprint(name, "@user", c.Caller.Socket.User)
}

// sourceOf takes the sockets at the call's ports or, for an IPFS program that has none there, all of its own.
func sourceOf(call Call, machine routes.Links, sockets []Socket) Source {
	c, all := call.Caller, links{machine}
	s := Source{Program: call.program(), Peer: call.Peer, Shows: call.Shows}
	switch {
	case !c.Here:
		s.Unseen, s.Named, s.Port = Elsewhere, publicIn(call.Named), call.Port
		return s
	case c.Socket == nil:
		s.Unseen, s.Named = Unseen, publicIn(call.Named)
		return s
	}
	s.User = c.Socket.User
	own := ownAmong(sockets)
	if slices.ContainsFunc(own, call.names) {
		own = slices.DeleteFunc(own, func(s Socket) bool { return !call.names(s) })
	} else {
		own = all.withoutDials(own)
	}
	for _, l := range own {
		if !l.UDP && (s.Port == 0 || l.At.Port() < s.Port) {
			s.Port = l.At.Port()
		}
	}
	bindings := all.bindingsOf(own)
	switch {
	case call.isPassedOn(all, own, sockets):
		s.Unseen, s.Named, s.Port = Relayed, publicIn(call.Named), cmp.Or(call.Port, s.Port)
	case len(bindings) == 0 && len(own) > 0:
		s.Unseen, s.Named = LoopbackOnly, publicIn(call.Named)
		if !call.isIPFS() {
			s.Loopback = own[0].Inode
		}
	case !call.isIPFS() && isOnLoopback(own):
		// libtorrent listens on each interface, loopback included, if it is bound to none.
		s.Bound = byVersion(bindings)
		for i, group := range s.Bound {
			if all.areCoveredBy(group) {
				s.Bound[i] = []Binding{{IP: unspecified(group[0].IP)}}
			}
		}
	case !call.isIPFS() || slices.ContainsFunc(own, call.names):
		s.Bound = append(byVersion(bindings), each(all.inTunnels(bindings))...)
	default:
		// There is no telling which of its sockets is for peers, so each must pass.
		s.Bound, s.Named = each(append(bindings, all.bindingsAt(call.Named)...)), publicIn(call.Named)
	}
	// libtorrent also calls from each address at which it listens, which says nothing more.
	from := all.bindingOf(*c.Socket)
	if !c.From.IsLoopback() && !slices.ContainsFunc(bindings, func(b Binding) bool { return b.IP == from.IP }) {
		s.Bound = append(s.Bound, []Binding{from})
	}
	return s
}

func (c Call) isIPFS() bool { return c.Peer != "" || c.Name != "" }

func ownAmong(sockets []Socket) []Socket {
	return slices.DeleteFunc(slices.Clone(sockets), func(s Socket) bool { return !s.IsCallers })
}

// withoutDials leaves out the sockets that exist only for a dial by WebRTC. That opens one on every interface for some
// seconds, wherever the program is bound otherwise. A program that listens at such a port does so on one interface.
func (all links) withoutDials(own []Socket) []Socket {
	mayBeDial := func(s Socket) bool {
		return s.UDP && !s.At.Addr().IsUnspecified() && s.At.Port() >= firstEphemeralPort
	}
	interfaces, isUnbound := map[string]bool{}, false
	for _, s := range own {
		if mayBeDial(s) && s.At.Addr().IsGlobalUnicast() {
			interfaces[all.bindingOf(s.Socket).Interface] = true
		}
		isUnbound = isUnbound || (s.UDP && s.At.Addr() == netip.IPv4Unspecified() && s.At.Port() < firstEphemeralPort)
	}
	if len(interfaces) < 2 && !isUnbound {
		return own
	}
	return slices.DeleteFunc(own, mayBeDial)
}

// isPassedOn reports whether the process that has called is not the program, but a proxy or a forwarder.
// own are those of the sockets that are the process's.
func (c Call) isPassedOn(all links, own, sockets []Socket) bool {
	if len(own) == 0 {
		return c.Listens || len(sockets) > 0
	}
	isAnothers := func(at netip.AddrPort) bool { return at.Addr().IsPrivate() && all.Having(at.Addr()).Name == "" }
	return c.Listens && !slices.ContainsFunc(own, c.names) && slices.ContainsFunc(c.Named, isAnothers)
}

func unspecified(like netip.Addr) netip.Addr {
	if like.Is4() {
		return netip.IPv4Unspecified()
	}
	return netip.IPv6Unspecified()
}

func isOnLoopback(sockets []Socket) bool {
	return slices.ContainsFunc(sockets, func(s Socket) bool { return s.At.Addr().IsLoopback() })
}

// areCoveredBy reports whether a group has a binding on every interface that is at work in the group's IP version.
func (all links) areCoveredBy(group []Binding) bool {
	isUsable := func(ip netip.Addr) bool { return ip.IsGlobalUnicast() && ip.Is4() == group[0].IP.Is4() }
	return !slices.ContainsFunc(all.Links, func(l routes.Link) bool {
		isBound := slices.ContainsFunc(group, func(b Binding) bool { return b.Interface == l.Name })
		return l.Running && l.Has(isUsable) && !isBound
	})
}

// names reports whether s is at one of the ports that an IPFS program has named.
func (c Call) names(s Socket) bool {
	return slices.ContainsFunc(c.Named, func(at netip.AddrPort) bool { return at.Port() == s.At.Port() })
}

// Sockets implements [System].
func (Host) Sockets(call Call) (found []Socket) {
	if call.Caller.Socket == nil {
		return nil
	}
	if !call.isIPFS() {
		// That is at another port if the client names the one that its router has given it.
		reached, _ := call.Caller.Listening(call.Port)
		for _, s := range call.Caller.Listeners() {
			if s.At.Port() == call.Port || s.At == reached {
				found = append(found, Socket{s, call.Caller.Owns(s)})
			}
		}
		return found
	}
	receivers := door.Receivers()
	for _, s := range receivers {
		if call.names(Socket{Socket: s}) && call.Caller.Owns(s) {
			found = append(found, Socket{s, true})
		}
	}
	if len(found) > 0 {
		return found
	}
	for _, s := range receivers {
		if s.At.Port() != mdnsPort && call.Caller.Owns(s) {
			found = append(found, Socket{s, true})
		}
	}
	return found
}

func publicIn(named []netip.AddrPort) (ips []netip.Addr) {
	for _, at := range named {
		if ip := at.Addr(); ip.IsGlobalUnicast() && !ip.IsPrivate() {
			ips = append(ips, ip)
		}
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	return slices.Compact(ips)
}

// bindingsOf returns, in a fixed order, the bindings of those sockets that can reach beyond their own link.
func (all links) bindingsOf(sockets []Socket) (bindings []Binding) {
	for _, s := range sockets {
		if ip := s.At.Addr(); ip.IsUnspecified() || ip.IsGlobalUnicast() {
			bindings = append(bindings, all.bindingOf(s.Socket))
		}
	}
	slices.SortFunc(bindings, func(a, b Binding) int {
		return cmp.Or(a.IP.Compare(b.IP), cmp.Compare(a.Interface, b.Interface))
	})
	return slices.Compact(bindings)
}

func (all links) bindingOf(s door.Socket) Binding {
	return Binding{s.At.Addr(), cmp.Or(all.At(s.Device).Name, all.Having(s.At.Addr()).Name)}
}

// bindingsAt takes the addresses that a program names for its bindings, if they are on this machine's interfaces.
func (all links) bindingsAt(named []netip.AddrPort) (bindings []Binding) {
	for _, at := range named {
		if name := all.Having(at.Addr()).Name; name != "" && at.Addr().IsGlobalUnicast() {
			bindings = append(bindings, Binding{at.Addr(), name})
		}
	}
	return bindings
}

func (all links) inTunnels(bindings []Binding) []Binding {
	return slices.DeleteFunc(slices.Clone(bindings), func(b Binding) bool { return !all.Named(b.Interface).IsTunnel })
}

func byVersion(bindings []Binding) (groups [][]Binding) {
	for _, is4 := range []bool{true, false} {
		group := slices.DeleteFunc(slices.Clone(bindings), func(b Binding) bool { return b.IP.Is4() != is4 })
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

func each(bindings []Binding) [][]Binding { return slices.Collect(slices.Chunk(bindings, 1)) }
