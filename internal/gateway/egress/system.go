package egress

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

// A system answers questions about the machine's network. Tests have one of their own.
type system interface {
	links() links
	sockets(Call) []socket
	mark([]socket) uint32
	route(all links, p packet) route
	rules() rules
}

type hostSystem struct{}

// A packet is what the system chooses a route by. from may be unspecified or zero.
type packet struct {
	to, from   netip.Addr
	user, mark uint32
}

// rules is what the machine's routing rules come to.
type rules struct {
	// selective says that one picks out packets by something that sockets do not show.
	selective bool
	// ownMark is the firewall mark of the node's own packets, if any rule goes by marks.
	ownMark uint32
}

// A route is an interface and a gateway. The zero value is no way at all.
type route struct {
	link    string
	gateway netip.Addr
}

// A link is a network interface.
type link struct {
	index                 int
	name                  string
	ips                   []netip.Addr
	running, pointToPoint bool
}

type links []link

func (hostSystem) links() (all links) {
	interfaces, _ := net.Interfaces() // With none, no program is shown to be on the node's way out.
	for _, in := range interfaces {
		l := link{index: in.Index, name: in.Name, pointToPoint: in.Flags&net.FlagPointToPoint != 0}
		l.running = in.Flags&net.FlagRunning != 0
		addresses, _ := in.Addrs()
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				l.ips = append(l.ips, prefix.Addr().Unmap())
			}
		}
		all = append(all, l)
	}
	return all
}

// find returns the first link that matches, or a zero one.
func (all links) find(matches func(link) bool) link {
	if at := slices.IndexFunc(all, matches); at >= 0 {
		return all[at]
	}
	return link{}
}

// at and having return the name of the interface with an index or an address, or "".
func (all links) at(index int) string {
	return all.find(func(l link) bool { return l.index == index }).name
}

func (all links) having(ip netip.Addr) string {
	return all.find(func(l link) bool { return slices.Contains(l.ips, ip) }).name
}

var (
	// tunnelNames begin the names of tunnels that may pose as Ethernet.
	tunnelNames = []string{"tun", "tap", "wg", "vpn", "ipsec", "xfrm"}
	// lineNames begin those of point-to-point links that are the line itself: DSL, mobile, and a virtual server's.
	lineNames = []string{"ppp", "ww", "rmnet", "venet"}
)

// isTunnel reports whether an interface is a VPN's. A program that has gone out by one is not published outside one.
func (all links) isTunnel(name string) bool {
	begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	l := all.find(func(l link) bool { return l.name == name })
	return slices.ContainsFunc(tunnelNames, begins) || (l.pointToPoint && !slices.ContainsFunc(lineNames, begins))
}
