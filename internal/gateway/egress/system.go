package egress

import (
	"cmp"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A system answers questions about the machine's network. Each look takes a new one, and tests have their own.
type system interface {
	links() links
	sockets(Call) []socket
	// receivers returns those of all programs.
	receivers() []door.Socket
	// isOpaque says that a call's sockets are all the user's, since the node cannot tell which are the caller's.
	isOpaque(Call) bool
	// mark returns the firewall mark of a source's packets, and whether the node may see that.
	mark(source, []markMatch) (uint32, bool)
	route(all links, p packet) route
	rules() rules
	// failure returns why one of the answers so far could not be read, and is empty in place of the truth.
	failure() error
}

type hostSystem struct{ err error }

func readHost() system { return new(hostSystem) }

func (h *hostSystem) failure() error { return h.err }

// failed notes err, and reports whether it is one.
func (h *hostSystem) failed(err error) bool {
	h.err = cmp.Or(h.err, err)
	return err != nil
}

// A packet is what the system chooses a route by. from may be unspecified or zero.
type packet struct {
	to, from   netip.Addr
	user, mark uint32
}

// rules is what the machine's routing rules come to.
type rules struct {
	// selective says that one sends packets to a table of their own by something that sockets do not show.
	selective bool
	// byPort says that one goes by port or protocol, and marks has the parts of those that go by marks.
	byPort bool
	marks  []markMatch
	// ownMark is the firewall mark of the node's own packets, if any rule goes by marks.
	ownMark uint32
}

// A markMatch is the part of a routing rule that goes by marks.
type markMatch struct{ mark, mask uint32 }

// A route is an interface and a gateway. The zero value is no way at all.
type route struct {
	link    string
	gateway netip.Addr
	// isVirtual says that it sends from an address which has been added beside the interface's own, as IPsec does.
	isVirtual bool
}

// A link is a network interface.
type link struct {
	index                 int
	name                  string
	ips                   []netip.Addr
	running, pointToPoint bool
	// lone are those of ips that are in no subnet.
	lone []netip.Addr
	// mayBeTunnel says that it is a VPN's or the line itself, and that nothing shows which.
	mayBeTunnel bool
}

type links []link

func (h *hostSystem) links() (all links) {
	interfaces, err := net.Interfaces()
	h.failed(err)
	for _, in := range interfaces {
		l := link{index: in.Index, name: in.Name, pointToPoint: in.Flags&net.FlagPointToPoint != 0}
		l.running = in.Flags&net.FlagRunning != 0
		addresses, err := in.Addrs()
		h.failed(err)
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				l.ips = append(l.ips, prefix.Addr().Unmap())
				if prefix.IsSingleIP() {
					l.lone = append(l.lone, prefix.Addr().Unmap())
				}
			}
		}
		all = append(all, l)
	}
	if slices.ContainsFunc(all, link.isPPP) {
		sessions, _ := os.ReadFile("/proc/net/pppoe") // Without it, nothing is known.
		if !all.areDSL(string(sessions)) {
			all.markCarried(h.gateways())
		}
	}
	return all
}

// areDSL reports whether each PPP link has one of Linux's PPPoE sessions, which follow a line of headings.
func (all links) areDSL(sessions string) bool {
	ppp := slices.DeleteFunc(slices.Clone(all), func(l link) bool { return !l.isPPP() })
	return strings.Count(sessions, "\n") > len(ppp)
}

func (l link) isPPP() bool { return strings.HasPrefix(l.name, "ppp") }

// isNamedBefore orders links by their names, with ppp2 before ppp10.
func (l link) isNamedBefore(other link) bool {
	unit, err := strconv.ParseUint(strings.TrimPrefix(l.name, "ppp"), 10, 32)
	otherUnit, otherErr := strconv.ParseUint(strings.TrimPrefix(other.name, "ppp"), 10, 32)
	if err != nil || otherErr != nil {
		return l.name < other.name
	}
	return unit < otherUnit
}

// markCarried finds the PPP links that another link could be carrying. PPP is spoken on DSL and mobile lines, and
// also by L2TP, SSTP and PPTP. gateways has the indexes of the links with a route by a gateway.
func (all links) markCarried(gateways []int) {
	for i, l := range all {
		all[i].mayBeTunnel = l.isPPP() && slices.ContainsFunc(all, func(below link) bool {
			if begins(below.name, lineNames) {
				return below.running && (below.index < l.index || below.isNamedBefore(l)) // A line may be redialled.
			}
			return slices.Contains(gateways, below.index) && !all.isTunnel(below.name)
		})
	}
}

// isVirtual reports whether the address from which a link sends is a private one that has been added beside its own.
func (all links) isVirtual(from netip.Addr, name string) bool {
	isLone := slices.ContainsFunc(all, func(l link) bool { return slices.Contains(l.lone, from) })
	hasAnother := slices.ContainsFunc(all.named(name).ips, func(ip netip.Addr) bool { return ip.Is4() && ip != from })
	return from.Is4() && from.IsPrivate() && isLone && hasAnother
}

// find returns the first link that matches, or a zero one.
func (all links) find(matches func(link) bool) link {
	if at := slices.IndexFunc(all, matches); at >= 0 {
		return all[at]
	}
	return link{}
}

func (all links) named(name string) link {
	return all.find(func(l link) bool { return l.name == name })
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

// isTunnel reports whether an interface may be a VPN's.
func (all links) isTunnel(name string) bool { return all.coverOf(name) != "" }

func (all links) coverOf(name string) cover {
	switch l := all.named(name); {
	case begins(name, tunnelNames), l.pointToPoint && !begins(name, lineNames):
		return inVPN
	case l.mayBeTunnel:
		return onCarriedLink
	}
	return ""
}

func begins(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
