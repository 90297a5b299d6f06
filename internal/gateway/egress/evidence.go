package egress

import (
	"cmp"
	"net/netip"
	"os"
	"slices"

	"github.com/lanternway/lanternway"
)

// A footing is how the node reaches the internet at one moment.
type footing struct {
	links links
	// exits has one for each IP version in which the node has a public address, or one for IPv4 while it has none.
	exits []exit
	rules
}

// An exit is one of the node's public addresses, and the way that leads there.
type exit struct {
	public netip.Addr
	// route is how the system sends the node's packets to the internet.
	route route
	// link is the interface that has the public address, or else that of the route.
	link string
	// own says that the machine has the address itself, and confirmed that peers have shown it since the last change.
	own, confirmed bool
}

// anywhere returns an address on the internet, for looking up routes. Nothing is ever sent there.
func anywhere(like netip.Addr) netip.Addr {
	if like.Is6() {
		return netip.MustParseAddr("2001:db8::1")
	}
	return netip.MustParseAddr("192.0.2.1")
}

func footingOf(sys system, listen netip.Addr, device string, public []lanternway.PublicAddress) footing {
	f := footing{links: sys.links(), rules: sys.rules()}
	if len(public) == 0 {
		public = []lanternway.PublicAddress{{}}
	}
	for _, a := range public {
		e := exit{public: a.IP, confirmed: a.Confirmed}
		e.route = sys.route(f.links, packet{anywhere(a.IP), listen, uint32(os.Geteuid()), f.ownMark})
		if device != "" && e.route.link != device {
			e.route = route{link: f.links.find(func(l link) bool { return l.name == device }).name}
		}
		holder := f.links.having(a.IP)
		e.link, e.own = cmp.Or(holder, e.route.link), holder != "" || a.IP.IsLoopback()
		if listen.IsLoopback() {
			e.route = route{} // Such a node is in a network on one machine, and never goes out.
		}
		f.exits = append(f.exits, e)
	}
	return f
}

// sameAs compares addresses and routes, whatever peers have confirmed.
func (f footing) sameAs(other footing) bool {
	return f.rules == other.rules && slices.EqualFunc(f.exits, other.exits, func(a, b exit) bool {
		return a.public == b.public && a.route == b.route && a.link == b.link
	})
}

// isSure reports whether the public address is that of the way by which the node goes out now. An address on that very
// interface needs nobody's word.
func (e exit) isSure() bool {
	return e.confirmed || (e.own && (e.route.link == "" || e.route.link == e.link))
}

func (f footing) isSure() bool {
	return !slices.ContainsFunc(f.exits, func(e exit) bool { return !e.isSure() })
}

// isOffline reports whether the node has no way out that a program's could be compared with.
func (e exit) isOffline() bool { return e.route.link == "" && !e.isSure() }

func (f footing) addresses() (ips []netip.Addr) {
	for _, e := range f.exits {
		if e.public.IsValid() {
			ips = append(ips, e.public)
		}
	}
	return ips
}

// goesByTunnel reports whether the node's public address in e's IP version is that of a tunnel's far end.
func (f footing) goesByTunnel(e exit) bool {
	return f.links.isTunnel(e.link) || (!e.isSure() && f.links.isTunnel(e.route.link))
}

// goesOutPlainly reports whether the node has a way out that is no tunnel.
func (f footing) goesOutPlainly() bool {
	return slices.ContainsFunc(f.exits, func(e exit) bool { return !e.isOffline() && !f.goesByTunnel(e) })
}

// judge weighs the evidence that s's program leaves by each of the node's public addresses.
func (f footing) judge(s source, sys system) verdict {
	named := slices.ContainsFunc(f.exits, func(e exit) bool { return slices.Contains(s.Named, e.public) })
	v, tunnelled := verdict{}, false
	for _, e := range f.exits {
		if e.isOffline() || e.public.IsLoopback() {
			continue
		}
		d := f.doubtAt(e, s, sys)
		// Naming the address stands in for sockets that cannot be seen or told apart, and not for routes.
		if named && !d.isAboutRoutes() {
			d = doubt{}
		}
		v.hides = v.hides || (d.isAboutRoutes() && !f.goesByTunnel(e))
		v.doubt, tunnelled = cmp.Or(v.doubt, d), tunnelled || f.links.isTunnel(e.link)
	}
	if v.doubt == (doubt{}) && tunnelled {
		v.hides = true
		if f.goesOutPlainly() {
			v.doubt = doubt{Kind: halfCovered}
		}
	}
	switch {
	case v.doubt != doubt{}:
		v.standing = Withheld
	case f.isSure():
		v.standing = Published
	default:
		v.standing = Checking
	}
	return v
}

// doubtAt returns why s's sockets do not show that it leaves by e, or nothing if they do.
func (f footing) doubtAt(e exit, s source, sys system) doubt {
	if s.Unseen == elsewhere || s.Unseen == unseen {
		return doubt{Kind: s.Unseen}
	}
	// The firewall may mark the program's packets, which only root can see. Inside a tunnel, no home is given away.
	if f.selective && !f.goesByTunnel(e) {
		return doubt{Kind: selective}
	}
	groups := slices.DeleteFunc(slices.Clone(s.Bound), func(g []binding) bool { return g[0].IP.Is6() != e.public.Is6() })
	if len(groups) == 0 {
		groups = s.Bound
	}
	if len(groups) == 0 {
		groups = [][]binding{{{}}}
	}
	var first doubt
	for _, group := range groups {
		d := f.doubtOfGroup(e, group, s, sys)
		if d.isAboutRoutes() {
			return d
		}
		first = cmp.Or(first, d)
	}
	return cmp.Or(first, doubt{Kind: s.Unseen})
}

// doubtOfGroup returns nothing if one of some sockets leaves by e.
func (f footing) doubtOfGroup(e exit, group []binding, s source, sys system) (found doubt) {
	for _, b := range group {
		isBound := b.Interface != "" || (b.IP.IsValid() && !b.IP.IsUnspecified())
		// A VPN may come back with another address, or on an interface of another name.
		isOnTheWay := e.link != "" && (b.Interface == e.link || f.links.having(b.IP) == e.link)
		if isBound && !isOnTheWay {
			found = cmp.Or(found, doubt{bound, cmp.Or(b.Interface, b.IP.String())})
			continue
		}
		if isBound && f.links.isTunnel(e.link) {
			return doubt{}
		}
		from := netip.Addr{}
		if f.links.having(b.IP) != "" {
			from = b.IP
		}
		way := sys.route(f.links, packet{to: anywhere(e.public), from: from, user: s.User, mark: s.Mark})
		if way.link == e.route.link && (way.gateway == e.route.gateway || f.links.isTunnel(way.link)) {
			return doubt{}
		}
		found = doubt{routed, way.link}
	}
	return found
}
