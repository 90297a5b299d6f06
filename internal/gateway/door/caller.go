package door

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"

	"github.com/lanternway/lanternway"
)

// ErrOtherWay means that a program reaches the internet by another way than the node. The node would
// publish an address where the program is not, and if the program is in a VPN, the one that it hides.
var ErrOtherWay = errors.New("so the node will not publish its address for you; put both in the same VPN")

// ErrGone means that a program hung up before the node had taken up its call.
var ErrGone = errors.New("the caller has hung up")

// Node is what the checks of a Caller need of a [lanternway.Node].
type Node interface {
	Addr() netip.AddrPort
	Status() lanternway.Status
}

// A Caller is the program behind a request, as far as this machine can tell.
type Caller struct {
	// From is the address that it came from, and Here says that that is one of this machine's.
	From netip.Addr
	Here bool

	// socket is its end of the connection, or nil if the system does not say.
	socket *socket
	// gone says that it has hung up, so that the system can no longer say.
	gone bool
}

// A socket is one on this machine.
type socket struct {
	at          netip.AddrPort
	user, inode uint32
}

// CallerOf returns who has made r.
func CallerOf(r *http.Request) Caller {
	from, to := ends(r)
	c := Caller{From: from.Addr()}
	if c.Here = to.IsValid() && isOwn(c.From); c.Here {
		c.socket = socketBetween(from, to)
	}
	c.gone = c.socket == nil && HasHungUp(r)
	return c
}

// Listening returns where the node can reach c, which has named a port, and the addresses at which it listens there.
// A stranger may have put the port into its mouth, so the first is zero if the system shows no port to be c's.
func (c Caller) Listening(port uint16) (at netip.AddrPort, addresses []netip.Addr) {
	all, known := []socket(nil), false
	if c.socket != nil {
		all, known = listeners()
	}
	if !known {
		return netip.AddrPortFrom(c.From, port), nil
	}
	isCallers := func(l socket) bool { return l.user == c.socket.user && sameProcess(l, *c.socket) }
	for _, l := range all {
		if l.at.Port() != port || !isCallers(l) {
			continue
		}
		ip := l.at.Addr()
		if addresses = append(addresses, ip); ip == c.From || ip.IsUnspecified() && (ip.Is6() || c.From.Is4()) {
			at = netip.AddrPortFrom(c.From, port)
		} else if !at.IsValid() && !ip.IsUnspecified() && !ip.IsLinkLocalUnicast() {
			at = l.at
		}
	}
	// libtorrent names the port that its router has given it, and listens at the very address that it comes from.
	for _, l := range all {
		if len(addresses) == 0 && l.at.Addr() == c.From && !c.From.IsLoopback() && isCallers(l) {
			return l.at, nil
		}
	}
	return at, addresses
}

// Via returns the name of the interface that c is bound to, if that is also node's way out. listening is as from Listening.
func (c Caller) Via(node Node, listening []netip.Addr) string {
	if !c.Here || c.From.IsLoopback() || wayOut(node, c.From) != c.From {
		return ""
	}
	// libtorrent announces from each interface in turn if it is bound to none, and then listens on loopback too.
	// A client that is bound in one IP version only is bound all the same.
	if slices.ContainsFunc(listening, func(ip netip.Addr) bool { return ip.IsLoopback() && ip.Is4() == c.From.Is4() }) {
		return ""
	}
	return nameOf(interfaceOf(c.From))
}

// Bound returns where a program that calls from anywhere receives what is sent to the addresses that it names.
// It is empty where the system does not say.
func (c Caller) Bound(named []netip.AddrPort) (bound []netip.AddrPort) {
	if !c.Here || len(named) == 0 {
		return nil
	}
	for _, s := range receivers() {
		if slices.Contains(named, s.at) {
			bound = append(bound, s.at)
		}
	}
	slices.SortFunc(bound, netip.AddrPort.Compare) // IPv4 comes first.
	return bound
}

// Behind returns where a program may receive what a router, a proxy or a VPN forwards from the given public addresses, in the
// IP version of the first. If it has sockets at their ports, it is those. Otherwise it may be any of its own, whatever they
// are for. likely leaves out those of them that are for datagrams, of which many programs have one on every interface.
func (c Caller) Behind(public []netip.AddrPort) (all, likely []netip.AddrPort) {
	if c.socket == nil {
		return nil, nil
	}
	sockets := receivers()
	listening, _ := listeners()
	for _, samePort := range []bool{true, false} {
		for _, s := range sockets {
			atPort := slices.ContainsFunc(public, func(at netip.AddrPort) bool { return at.Port() == s.at.Port() })
			fits := s.at.Addr().Is4() == public[0].Addr().Is4() && atPort == samePort && (samePort || !s.at.Addr().IsLoopback())
			if !fits || s.user != c.socket.user || !sameProcess(s, *c.socket) {
				continue
			}
			if samePort && s.at.Addr().IsUnspecified() {
				return nil, nil // It is bound to nothing.
			}
			if all = append(all, s.at); samePort || slices.Contains(listening, s) {
				likely = append(likely, s.at)
			}
		}
		if len(all) > 0 {
			break
		}
	}
	return all, likely
}

// BoundVia returns the first of some addresses that is on node's way out, and the name of that interface.
func BoundVia(node Node, bound []netip.AddrPort) (netip.AddrPort, string) {
	for _, at := range bound {
		if in := interfaceOf(at.Addr()); in != 0 && in == interfaceOf(wayOut(node, at.Addr())) {
			return at, nameOf(in)
		}
	}
	return netip.AddrPort{}, ""
}

// InterfaceWith names the interface that has ip. If none has, the name is no interface's.
func InterfaceWith(ip netip.Addr) string { return nameOf(interfaceOf(ip)) }

// Beside reports whether c is another machine on a link where peers see node at an address of its own machine's.
// That address then does not lead to c, as it may to a container or through a NAT.
func (c Caller) Beside(node Node) bool {
	return !c.Here && slices.ContainsFunc(node.Status().Addresses, func(seen netip.AddrPort) bool {
		in, err := net.InterfaceByIndex(interfaceOf(seen.Addr()))
		if err != nil {
			return false
		}
		addresses, _ := in.Addrs()
		return slices.ContainsFunc(addresses, func(a net.Addr) bool {
			link, err := netip.ParsePrefix(a.String())
			return err == nil && link.Contains(c.From)
		})
	})
}

// WaysOut returns the names of the interfaces by which node reaches the internet at present.
func WaysOut(node Node) (names []string) {
	for _, to := range anywhere {
		if index := interfaceOf(wayOut(node, to)); index != 0 {
			names = append(names, nameOf(index))
		}
	}
	return names
}

// anywhere has an address on the internet for each IP version. Nothing is ever sent there.
var anywhere = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}

// CheckWayOut fails with [ErrOtherWay] if c goes out by another way than node: because it is bound to another address, because it
// listens only on other interfaces, or because its user is routed otherwise. It cannot tell of a caller on another machine,
// and fails with [ErrGone] for one that has hung up.
func (c Caller) CheckWayOut(node Node, listening []netip.Addr) error {
	if c.gone {
		return ErrGone
	}
	if !c.Here || node.Addr().Addr().IsLoopback() {
		return nil
	}
	differ := func(client netip.Addr) error {
		way := "nowhere at present"
		if ip := wayOut(node, client); ip.IsValid() {
			way = ip.String()
		}
		return fmt.Errorf("this client goes out from %v and the Lanternway node from %s, %w", client, way, ErrOtherWay)
	}
	seenAt := func(ip netip.Addr) bool {
		return slices.ContainsFunc(node.Status().Addresses, func(a netip.AddrPort) bool { return a.Addr() == ip })
	}
	// That the node has no way out is no reason to agree: it would publish as soon as it has one again.
	if !c.From.IsLoopback() && wayOut(node, c.From) != c.From && !seenAt(c.From) {
		return differ(c.From)
	}

	var elsewhere netip.Addr
	for _, ip := range listening {
		if ip.IsLoopback() || ip.IsLinkLocalUnicast() {
			continue
		}
		// An address that is on no interface is a container's or an old one, unless a socket
		// is still bound to it. Then the program's interface has gone, as a VPN's does when it drops.
		isThere := func(s socket) bool { return s.at.Addr() == ip }
		if in := interfaceOf(ip); ip.IsUnspecified() || seenAt(ip) ||
			in == 0 && !slices.ContainsFunc(receivers(), isThere) || in != 0 && in == interfaceOf(wayOut(node, ip)) {
			elsewhere = netip.Addr{}
			break
		}
		elsewhere = ip
	}
	if elsewhere.IsValid() {
		return differ(elsewhere)
	}
	return c.checkRoutes(node.Addr().Addr())
}

// checkRoutes compares the interfaces by which the system would send c's packets and those of a node that listens at own.
func (c Caller) checkRoutes(own netip.Addr) error {
	if c.socket == nil {
		return nil
	}
	for _, to := range anywhere {
		if !own.IsUnspecified() && own.Is4() != to.Is4() {
			continue
		}
		nodes, clients := route(to, own, uint32(os.Geteuid())), route(to, netip.Addr{}, c.socket.user)
		switch {
		case nodes == clients:
		case clients == 0 && to.Is6(): // To have no IPv6 is no sign of a VPN.
		case !c.From.IsLoopback() && clients == route(to, netip.Addr{}, 0): // It has chosen the node's way over the ordinary one.
		default:
			return fmt.Errorf("this client's user goes out by %s and the Lanternway node by %s, %w", nameOf(clients), nameOf(nodes), ErrOtherWay)
		}
	}
	return nil
}

func nameOf(index int) string {
	if in, err := net.InterfaceByIndex(index); err == nil {
		return in.Name
	}
	return "no way at present"
}

// wayOut returns the local address from which node reaches the internet, in the same
// IP version as like. It is not valid if the machine has no such way.
func wayOut(node Node, like netip.Addr) netip.Addr {
	if ip := node.Addr().Addr(); !ip.IsUnspecified() {
		return ip
	}
	to := anywhere[0]
	if like.Is6() {
		to = anywhere[1]
	}
	// Dialling by UDP sends nothing. It has the system choose a route, by all of a VPN's rules.
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return parse(conn.LocalAddr().String()).Addr()
}
