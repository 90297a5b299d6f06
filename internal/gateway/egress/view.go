package egress

import (
	"cmp"
	"net/netip"
	"os"
	"slices"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/origin"
	"github.com/lanternway/lanternway/internal/host/routes"
)

// A system answers questions about the machine. Tests have their own.
type system interface {
	origin.System
	Table() (*routes.Table, error)
	way(*routes.Table, routes.Sender) (routes.Way, error)
	Close()
}

type host struct {
	origin.Host
	*routes.Watcher
}

func (host) way(t *routes.Table, s routes.Sender) (routes.Way, error) { return t.Way(s) }

// A view is how the node reaches the internet at one moment.
type view struct {
	*routes.Table
	device string
	// exits has one for each IP version in which the node has a public address, or one for IPv4 while it has none.
	exits []exit
	// hasGap says that the tunnel is known to leave out an IP version that has no exit for now.
	hasGap bool
}

// An exit is one of the node's public addresses, and the way that leads there.
type exit struct {
	public netip.Addr
	way    routes.Way
	// holder is the interface that has the address, if the machine has it itself.
	holder string
	// verified says that peers have shown the address since the last change.
	verified bool
}

func look(sys system, node Node, device string) (view, error) {
	table, err := sys.Table()
	v, listen, public := view{Table: table, device: device}, node.Addr().Addr(), node.PublicAddresses()
	if len(public) == 0 {
		public = []lanternway.PublicAddress{{}}
	}
	for _, a := range public {
		way, wayErr := sys.way(table, routes.Sender{Is6: a.IP.Is6(), From: listen, User: uint32(os.Geteuid())})
		if l := table.Named(device); device != "" && way.Link != device {
			way = routes.Way{Link: l.Name}
			if l.IsTunnel {
				way.Tunnel = device
			}
		}
		if listen.IsLoopback() {
			way = routes.Way{} // Such a node is in a network on one machine, and never goes out.
		}
		v.exits, err = append(v.exits, exit{a.IP, way, table.Having(a.IP).Name, a.Confirmed}), cmp.Or(err, wayErr)
	}
	return v, err
}

// sameAs compares addresses and routes, whatever peers have verified.
func (v view) sameAs(other view) bool {
	return slices.EqualFunc(v.exits, other.exits, func(a, b exit) bool {
		a.verified = b.verified
		return a == b
	}) && slices.Equal(v.Carriers, other.Carriers)
}

func (e exit) link() string { return cmp.Or(e.holder, e.way.Link) }

// isSure reports whether the public address is that of the way by which the node goes out now. An address on that very
// interface needs nobody's word.
func (e exit) isSure() bool {
	return e.verified || e.public.IsLoopback() || (e.holder != "" && cmp.Or(e.way.Link, e.holder) == e.holder)
}

func (v view) isSure() bool {
	return !slices.ContainsFunc(v.exits, func(e exit) bool { return !e.isSure() })
}

// live returns the exits that could show the home: all but those with no way out, and those on loopback.
func (v view) live() []exit {
	isDead := func(e exit) bool { return e.public.IsLoopback() || (e.way.Link == "" && !e.isSure()) }
	return slices.DeleteFunc(slices.Clone(v.exits), isDead)
}

// tunnelOf returns the tunnel that e may be in. Peers that see an address of the machine's own are not beyond another.
func (v view) tunnelOf(e exit) string {
	switch {
	case v.Named(e.holder).IsTunnel:
		return e.holder
	case e.holder != "" && e.verified:
		return ""
	}
	return e.way.Tunnel
}

// tunnel returns the one by which the node goes out in any IP version, or "".
func (v view) tunnel() (name string) {
	for _, e := range v.exits {
		name = cmp.Or(name, v.tunnelOf(e))
	}
	return name
}

// isSealedIn reports whether the routes show that all of the node's packets go into a tunnel that is surely a VPN's.
func (v view) isSealedIn(tunnel string) bool {
	leaks := func(e exit) bool { return e.way.Tunnel != tunnel || !e.way.IsWhole }
	return !routes.MayBeLine(tunnel) && !v.IsSelective && !slices.ContainsFunc(v.live(), leaks)
}

// carriers returns the machine's. That the node itself has been routed into a tunnel counts as one more.
func (v view) carriers() []routes.Carrier {
	for _, e := range v.exits {
		if (e.holder == "" || e.holder == e.way.Tunnel) && e.way.Tunnel != "" {
			return append(slices.Clip(v.Carriers), routes.Carrier{Name: e.way.Tunnel})
		}
	}
	return v.Carriers
}

func (v view) addresses() (ips []netip.Addr) {
	for _, e := range v.exits {
		if e.public.IsValid() {
			ips = append(ips, e.public)
		}
	}
	return ips
}

// isWithin reports whether all of the node's public addresses are in some prefixes.
func (v view) isWithin(prefixes []netip.Prefix) bool {
	return !slices.ContainsFunc(v.addresses(), func(ip netip.Addr) bool {
		return !slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
	})
}

// prefixesOf takes an IPv6 address by its /64, since a machine changes the rest by itself.
func prefixesOf(ips []netip.Addr) (prefixes []netip.Prefix) {
	for _, ip := range ips {
		prefix, _ := ip.Prefix(min(ip.BitLen(), 64)) // The length fits.
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

// LeadsOut reports whether any of ips is on an interface by which the node goes out.
func (r *Rule) LeadsOut(ips []netip.Addr) bool {
	v, _ := look(r.system, r.node, r.device)
	return slices.ContainsFunc(v.exits, func(e exit) bool {
		return e.link() != "" && slices.ContainsFunc(ips, func(ip netip.Addr) bool { return v.Having(ip).Name == e.link() })
	})
}

// IsInVPN reports whether the node may be going out by one.
func (r *Rule) IsInVPN() bool {
	v, err := look(r.system, r.node, r.device)
	return err != nil || v.tunnel() != "" || (r.device != "" && v.Named(r.device).Name == "")
}

// IsInVPN is [Rule.IsInVPN] for a node that has no Rule.
func IsInVPN(node Node, device string) bool {
	return (&Rule{node: node, system: host{Watcher: new(routes.Watcher)}, device: device}).IsInVPN()
}
