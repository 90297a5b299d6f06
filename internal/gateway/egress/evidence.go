package egress

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"sync"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/host/udp"
)

// A footing is how the node reaches the internet at one moment.
type footing struct {
	links links
	// exits has one for each IP version in which the node has a public address, or one for IPv4 while it has none.
	exits []exit
	rules
	// receivers returns the sockets of all programs, which are read only if they are needed.
	receivers func() []door.Socket
}

// An exit is one of the node's public addresses, and the way that leads there.
type exit struct {
	public netip.Addr
	// route is how the system sends the node's packets to the internet.
	route route
	// link is the interface that has the public address, or else that of the route.
	link string
	// linkCover and routeCover are those of that interface and of the route's.
	linkCover, routeCover cover
	// way tells the route from any later one by a link of the same name.
	way string
	// own says that the machine has the address itself, and confirmed that peers have shown it since the last change.
	own, confirmed bool
}

func footingOf(sys system, listen netip.Addr, device string, public []lanternway.PublicAddress) footing {
	f := footing{links: sys.links(), rules: sys.rules(), receivers: sync.OnceValue(sys.receivers)}
	if len(public) == 0 {
		public = []lanternway.PublicAddress{{}}
	}
	for _, a := range public {
		e := exit{public: a.IP, confirmed: a.Confirmed}
		e.route = sys.route(f.links, packet{udp.Anywhere(a.IP), listen, uint32(os.Geteuid()), f.ownMark})
		if device != "" && e.route.link != device {
			e.route = route{link: f.links.named(device).name}
		}
		if at := slices.IndexFunc(f.links, func(l link) bool { return l.name == e.route.link }); e.route.isVirtual {
			f.links[at].mayBeTunnel = true
		}
		holder := f.links.having(a.IP)
		e.link, e.own = cmp.Or(holder, e.route.link), holder != "" || a.IP.IsLoopback()
		if listen.IsLoopback() {
			e.route = route{} // Such a node is in a network on one machine, and never goes out.
		}
		e.linkCover, e.routeCover = f.links.coverOf(e.link), f.links.coverOf(e.route.link)
		e.way = fmt.Sprint(e.route, f.links.named(e.route.link).index)
		f.exits = append(f.exits, e)
	}
	return f
}

// sameAs compares addresses and routes, whatever peers have confirmed.
func (f footing) sameAs(other footing) bool {
	return reflect.DeepEqual(f.rules, other.rules) && slices.EqualFunc(f.exits, other.exits, func(a, b exit) bool {
		a.confirmed = b.confirmed
		return a == b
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

// cover returns what may lie between the machine and e's address. Until peers have answered, they may be beyond the
// route's tunnel or on the machine's own link.
func (e exit) cover() cover {
	if !e.isSure() && e.routeCover != "" {
		return cmp.Or(e.linkCover, onCarriedLink)
	}
	return e.linkCover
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

// goesOutPlainly reports whether the node has a way out that is no tunnel.
func (f footing) goesOutPlainly() bool {
	return slices.ContainsFunc(f.exits, func(e exit) bool { return !e.isOffline() && e.cover() == "" })
}

// mayShowHome reports whether a source's records could have an address that the node's cover leaves out.
func (f footing) mayShowHome(s source) bool {
	carried := f.carried().link
	isBeside := func(e exit) bool { return carried != "" && !e.isOffline() && e.link != carried }
	isAnother := func(ip netip.Addr) bool { return !slices.Contains(f.addresses(), ip) }
	return f.goesOutPlainly() || slices.ContainsFunc(f.exits, isBeside) || slices.ContainsFunc(s.Shows, isAnother)
}

// weigh returns every doubt that s's program leaves by each of the node's public addresses.
func (f footing) weigh(s source, sys system) (found evidence) {
	marksShow := true
	if !s.isBlind() {
		s.Mark, marksShow = sys.mark(s, f.marks)
	}
	named := slices.ContainsFunc(f.exits, func(e exit) bool { return slices.Contains(s.Named, e.public) })
	for _, e := range f.exits {
		if e.isOffline() || e.public.IsLoopback() {
			continue
		}
		doubts, isBoundToVPN := f.doubtsAt(e, s, sys, marksShow)
		// Naming the address stands in for sockets that cannot be seen or told apart, and not for routes.
		if named {
			doubts, isBoundToVPN = slices.DeleteFunc(doubts, func(d doubt) bool { return !d.isAboutRoutes() }), false
		}
		found.doubts = withAll(found.doubts, doubts...)
		switch {
		case isBoundToVPN, has(doubts, routed) && e.cover() != inVPN:
			found.own = inVPN
		case has(doubts, selective) && e.cover() != inVPN:
			found.own = cmp.Or(found.own, amongMarks)
		}
		if found.shared != inVPN && !slices.ContainsFunc(doubts, doubt.isShown) {
			found.shared = cmp.Or(e.cover(), found.shared)
		}
	}
	if found.shared != "" && f.mayShowHome(s) {
		found.doubts = append(found.doubts, doubt{halfCovered, f.carried().link})
	}
	return found
}

// isBlind reports whether the node sees nothing of s's sockets, so that routes say nothing of it either.
func (s source) isBlind() bool { return s.Unseen == elsewhere || s.Unseen == unseen }

// unread returns what is known of s while the system does not answer.
func (s source) unread() evidence {
	if s.isBlind() {
		return evidence{unread: true, doubts: []doubt{{Kind: s.Unseen}}}
	}
	return evidence{unread: true}
}

// doubtsAt returns why s's sockets do not show that it leaves by e, and whether that is because they are in a VPN.
func (f footing) doubtsAt(e exit, s source, sys system, marksShow bool) (doubts []doubt, isBoundToVPN bool) {
	if s.isBlind() {
		return []doubt{{Kind: s.Unseen}}, false
	}
	if f.selective && e.cover() != inVPN {
		doubts = []doubt{{Kind: selective}}
	}
	groups := slices.DeleteFunc(slices.Clone(s.Bound), func(g []binding) bool { return g[0].IP.Is6() != e.public.Is6() })
	if len(groups) == 0 {
		groups = s.Bound
	}
	if len(groups) == 0 {
		groups = [][]binding{{{}}}
	}
	for _, group := range groups {
		inTunnels := len(f.links.inTunnels(group)) == len(group)
		if f.isHeldInTunnel(e, group) {
			continue
		}
		d := f.doubtOfGroup(e, group, s, sys)
		if d.Kind == "" && e.cover() != "" && f.mayLeaveOut(e, s, sys, marksShow) {
			d = doubt{selective, e.link}
		}
		// A script that listens nowhere has no sockets that could fall back to the home's line.
		isProgram := s.Port != 0 || s.Peer != ""
		doubts, isBoundToVPN = withAll(doubts, d), isBoundToVPN || (d.Kind == bound && inTunnels && isProgram)
	}
	return withAll(doubts, doubt{Kind: s.Unseen}), isBoundToVPN
}

// isOnTheWay reports whether b is on e's interface. A VPN may come back with another address, or under another name.
func (f footing) isOnTheWay(e exit, b binding) bool {
	return e.link != "" && (b.Interface == e.link || f.links.having(b.IP) == e.link)
}

// isHeldInTunnel reports whether some sockets are bound to nothing but the tunnel by which the node goes out.
func (f footing) isHeldInTunnel(e exit, group []binding) bool {
	return f.links.isTunnel(e.link) && !slices.ContainsFunc(group, func(b binding) bool { return !f.isOnTheWay(e, b) })
}

// mayLeaveOut reports whether a rule could be keeping s out of the node's tunnel, unseen.
func (f footing) mayLeaveOut(e exit, s source, sys system, marksShow bool) bool {
	return f.byPort || (!marksShow && slices.ContainsFunc(f.marks, func(m markMatch) bool {
		way := sys.route(f.links, packet{to: udp.Anywhere(e.public), user: s.User, mark: m.mark})
		return way.link != "" && way.link != e.route.link
	}))
}

// doubtOfGroup returns nothing if one of some sockets leaves by e.
func (f footing) doubtOfGroup(e exit, group []binding, s source, sys system) (found doubt) {
	for _, b := range group {
		isBound := b.Interface != "" || (b.IP.IsValid() && !b.IP.IsUnspecified())
		if isBound && !f.isOnTheWay(e, b) {
			found = cmp.Or(found, doubt{bound, cmp.Or(b.Interface, b.IP.String())})
			continue
		}
		from := netip.Addr{}
		if f.links.having(b.IP) != "" {
			from = b.IP
		}
		way := sys.route(f.links, packet{to: udp.Anywhere(e.public), from: from, user: s.User, mark: s.Mark})
		if way.link == e.route.link && (way.gateway == e.route.gateway || f.links.isTunnel(way.link)) {
			return doubt{}
		}
		found = doubt{routed, way.link}
	}
	return found
}
