// Package routes reads how the machine reaches the internet: its interfaces, which of them are tunnels, and its routing
// policy. It sends nothing.
package routes

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
)

// A Table is the machine's network at one moment.
type Table struct {
	Links
	// Tunnels has the names of those that are up. One by IPsec has no interface, and is named for its virtual address.
	Tunnels []string
	// HasPolicy says that there are routing rules beyond the default ones. IsSelective says that one of them goes by
	// firewall mark, protocol or port, which a route lookup cannot take into account.
	HasPolicy, IsSelective bool
	// Carriers are the tunnels and rules that could take some traffic to the internet.
	Carriers []Carrier

	// virtual has the addresses from which IPsec sends.
	virtual []netip.Addr
	// leftOut has the parts of the internet that a route or a rule singles out, other than for a tunnel.
	leftOut []netip.Prefix
	ways    sync.Map
}

// A Carrier is a tunnel or a routing rule. Index is that of a tunnel's interface, which is new each time it connects.
type Carrier struct {
	Name  string `json:"name"`
	Index int    `json:"index,omitempty"`
}

// A Link is a network interface.
type Link struct {
	Index             int
	Name              string
	Prefixes          []netip.Prefix
	Running, IsTunnel bool
}

// Links are those of the machine.
type Links []Link

// A Sender is what the system chooses a route by. From may be unspecified or zero.
type Sender struct {
	Is6  bool
	From netip.Addr
	User uint32
}

// A Way is how a Sender's packets go to most of the internet. The zero value is no way at all.
type Way struct {
	Link string
	// To is an address on the internet that goes this way.
	To, Gateway netip.Addr
	// Tunnel is one of the Table's, or empty. IsWhole says that every address that was tried goes by the same link, and
	// for a tunnel that no route leaves out any other but its server.
	Tunnel  string
	IsWhole bool
}

// probes stand for the internet. There are several in unrelated networks, since a VPN may leave out any one.
var probes = map[bool]string{
	false: "23.200.0.1 45.80.0.1 77.96.0.1 110.32.0.1 151.64.0.1 187.16.0.1 211.128.0.1",
	true:  "2001:4c00::1 2400:8000::1 2409:8000::1 2600:4000::1 2804:100::1 2a02:2000::1 2c0f:f000::1",
}

// Read returns the machine's Table.
func Read() (*Table, error) {
	t := new(Table)
	interfaces, err := net.Interfaces()
	if err != nil {
		return t, err
	}
	for _, in := range interfaces {
		addresses, err := in.Addrs()
		if err != nil {
			return t, err
		}
		l := Link{Index: in.Index, Name: in.Name, Running: in.Flags&net.FlagRunning != 0, IsTunnel: looksLikeTunnel(in)}
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				l.Prefixes = append(l.Prefixes, prefix)
			}
		}
		t.Links = append(t.Links, l)
	}
	err = t.readRouting()
	for _, l := range t.Links {
		// The system makes some tunnels by itself, and a virtual machine's has no address. Those lead nowhere.
		if l.IsTunnel && l.Running && l.Has(netip.Addr.IsGlobalUnicast) {
			t.Tunnels = appendNew(t.Tunnels, l.Name)
		}
	}
	return t, err
}

var (
	// tunnelNames begin the names of tunnels that may pose as Ethernet. PPP is also spoken on DSL and mobile lines,
	// but nothing tells those from L2TP, SSTP or PPTP.
	tunnelNames = []string{"tun", "tap", "wg", "vpn", "ipsec", "xfrm", "ppp"}
	// lineNames begin those of point-to-point links that are the line itself: mobile, and a virtual server's.
	lineNames = []string{"ww", "rmnet", "venet"}
)

func looksLikeTunnel(in net.Interface) bool {
	begins := func(prefix string) bool { return strings.HasPrefix(in.Name, prefix) }
	hasNoWire := in.Flags&net.FlagPointToPoint != 0 || (len(in.HardwareAddr) < 6 && in.Flags&net.FlagLoopback == 0)
	return slices.ContainsFunc(tunnelNames, begins) || (hasNoWire && !slices.ContainsFunc(lineNames, begins))
}

// MayBeLine reports whether a tunnel of this name may as well be the machine's own line.
func MayBeLine(tunnel string) bool { return strings.HasPrefix(tunnel, "ppp") }

// virtualPrefix begins the name of a tunnel that has no interface.
const virtualPrefix = "IPsec at "

// Way returns that of a Sender. The answer is kept for as long as the Table.
func (t *Table) Way(s Sender) (Way, error) {
	if known, ok := t.ways.Load(s); ok {
		return known.(Way), nil
	}
	var to []netip.Addr
	for text := range strings.FieldsSeq(probes[s.Is6]) {
		to = append(to, netip.MustParseAddr(text))
	}
	hops, err := t.lookUp(s, to)
	if err != nil {
		return Way{}, err
	}
	counts, most := map[string]int{}, Way{}
	for _, h := range hops {
		w := Way{Link: h.link.Name, To: h.to, Gateway: h.gateway}
		if h.link.IsTunnel {
			w.Tunnel = w.Link
		} else if slices.Contains(t.virtual, h.source) {
			w.Tunnel = fmt.Sprint(virtualPrefix, h.source)
		}
		counts[w.Link+w.Tunnel]++
		if counts[w.Link+w.Tunnel] > counts[most.Link+most.Tunnel] {
			most = w
		}
	}
	most.IsWhole = len(counts) == 1 && (most.Tunnel == "" || !t.leavesOutPeers(s.Is6))
	t.ways.Store(s, most)
	return most, nil
}

// leavesOutPeers reports whether more than one address is kept out of the tunnels. Peers may be at any of those, and
// would see the home. Every VPN leaves out its server.
func (t *Table) leavesOutPeers(is6 bool) bool {
	out := slices.DeleteFunc(slices.Clone(t.leftOut), func(p netip.Prefix) bool { return p.Addr().Is6() != is6 })
	return len(out) > 1 || (len(out) == 1 && !out[0].IsSingleIP())
}

// A hop is the answer to one route lookup that has found a route.
type hop struct {
	link                Link
	to, gateway, source netip.Addr
}

// OwnWay returns this process's in an IP version, or zero if the system does not say.
func (t *Table) OwnWay(is6 bool) Way {
	w, _ := t.Way(Sender{Is6: is6, User: uint32(os.Geteuid())})
	return w
}

// Passes reports whether w goes out from the interface that has own. IPsec counts as an interface by itself.
func (t *Table) Passes(w Way, own netip.Addr) bool {
	if w.Tunnel != "" && w.Tunnel != w.Link {
		return w.Tunnel == fmt.Sprint(virtualPrefix, own)
	}
	return w.Link != "" && t.Having(own).Name == w.Link
}

// SharesLink reports whether an address of this machine is on the interface that has a public one, or else on that by
// which the machine goes out in the public one's IP version. It reports false if the system does not say.
func SharesLink(own, public netip.Addr) bool {
	t, err := Read()
	holder := t.Having(public).Name
	return err == nil && ((holder != "" && holder == t.Having(own).Name) || t.Passes(t.OwnWay(public.Is6()), own))
}

// MayBeHidden reports whether a VPN may be hiding an address of this machine: the machine goes out by another
// interface, or another one is a tunnel to the internet. That goes by IPv4 if there is a route in it, since many VPNs
// carry nothing else.
func MayBeHidden(own netip.Addr) bool {
	t, err := Read()
	w := cmp.Or(t.OwnWay(false), t.OwnWay(own.Is6()))
	isBeside := func(c Carrier) bool { return readsRoutes && c.Index != 0 && c.Name != t.Having(own).Name }
	switch {
	case err != nil:
		return true
	case w.Tunnel != "":
		return !t.Passes(w, own)
	}
	return slices.ContainsFunc(t.Carriers, isBeside) || (w.IsWhole && !t.Passes(w, own))
}

// Has reports whether any of l's addresses matches.
func (l Link) Has(matches func(netip.Addr) bool) bool {
	return slices.ContainsFunc(l.Prefixes, func(p netip.Prefix) bool { return matches(p.Addr()) })
}

// Named returns the link with a name, or a zero one.
func (all Links) Named(name string) Link {
	return all.find(func(l Link) bool { return l.Name == name })
}

// At returns the link with an index, or a zero one.
func (all Links) At(index int) Link { return all.find(func(l Link) bool { return l.Index == index }) }

// Having returns the link with an address, or a zero one.
func (all Links) Having(ip netip.Addr) Link {
	return all.find(func(l Link) bool { return l.Has(func(its netip.Addr) bool { return its == ip }) })
}

func (all Links) find(matches func(Link) bool) Link {
	if at := slices.IndexFunc(all, matches); at >= 0 {
		return all[at]
	}
	return Link{}
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}
