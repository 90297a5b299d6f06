package lanternway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/routes"
	"github.com/lanternway/lanternway/internal/record"
)

// invitedPeers is how many other members an invitation names. If a fifth of the members are
// fake, all of them are in one invitation of 15,000. Each address adds about 80 characters to the link.
const invitedPeers = 6

// Invite returns n's network for a newcomer, with Peers that have just answered: n itself, if strangers
// can reach it, and a few members drawn at random. [Network.Link] puts that on one line.
// A node that has yet to join, or doubts that it is in the real network, passes on the peers that it was given.
//
// host, unless it is empty, is the name or address at which others reach n, with a port if that
// is not the one that n listens on. The first node of a network may need it, since nobody has seen it yet.
func (n *Node) Invite(ctx context.Context, host string) (*Network, error) {
	status, network := n.Status(), n.Network()
	var size int
	var answered []Contact
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { size = p.LinkSize() })
	switch {
	case status.Introduction.Blind:
	case status.Role == Joining:
		network.Peers = n.withRemembered(network.Peers)
		// Without a count, a newcomer would take this node and itself for the whole network.
		if size > 0 && size != network.Members {
			network.Members, network.Counted, network.Inviter = size, time.Time{}, PeerKey{}
		}
	case status.Introduction.Expected >= size:
		// A node that doubts what it sees passes on the count that it was given.
		answered, network.Inviter = n.answering(ctx), PeerKey{}
	default:
		answered, network.Inviter = n.answering(ctx), PeerKey{}
		network.Members, network.Counted = size, n.driver.Now().UTC().Truncate(time.Minute)
	}
	if err := n.ended(ctx); err != nil {
		return nil, err
	}
	asked := !status.Introduction.Blind && status.Role != Joining
	if len(answered) > 0 {
		network.Peers = answered
	} else if asked { // The others may be off for a moment, or this node's own line may be down.
		network.Peers = n.withRemembered(slices.DeleteFunc(network.Peers, func(c Contact) bool { return c.Key == n.key }))
	}
	own, err := n.ownContacts(status, host, len(network.Peers) == 0)
	if err != nil {
		return nil, invalid(err)
	}
	if asked && len(answered) == 0 && isInTouch(status, own) {
		network.Peers = slices.DeleteFunc(network.Peers, func(c Contact) bool { return !isNamed(c) })
	}
	network.Bootstrap = n.withoutMoved(network.Bootstrap, slices.Concat(own, answered), status.Role)
	if len(own) > 0 && network.Members > 0 && status.Role != Joining && status.Introduction == (Introduction{}) {
		network.Inviter = n.key
	}
	if network.Peers = append(own, network.Peers...); len(network.Peers)+len(network.Bootstrap) == 0 {
		return nil, invalid(errors.New("the node knows no other peer, nor an address at which a newcomer could reach it; give its host"))
	}
	return network, nil
}

// isInTouch reports whether a node can be reached and hears peers behind routers. A member's silence is then its own.
func isInTouch(status Status, own []Contact) bool {
	return len(own) > 0 && status.BehindRouters > 0
}

// withoutMoved gives the bootstrap peers whose IP addresses have changed their new ones, so that they stay founders.
func (n *Node) withoutMoved(bootstrap, live []Contact, role Role) (current []Contact) {
	for _, c := range bootstrap {
		ip, err := netip.ParseAddr(c.Host)
		now := slices.DeleteFunc(slices.Clone(live), func(other Contact) bool {
			at, err := netip.ParseAddr(other.Host)
			return other.Key != c.Key || (err == nil && at.Is4() != ip.Is4()) || (err != nil && c.Key != n.key)
		})
		// A machine may have several addresses, and only peers who reach it elsewhere show that one of them is out of date.
		isLocal := slices.ContainsFunc(n.local(), func(a netip.AddrPort) bool { return a.Addr() == ip })
		isElsewhere := role == Serving && len(now) > 0 && !isNamed(now[0])
		mayStand := isLocal || !isElsewhere
		switch {
		case err != nil, slices.Contains(now, c):
		case c.Key == n.key && !n.driver.HasLeft(ip) && mayStand:
		case len(now) > 0:
			c = now[0]
		case c.Key == n.key:
			continue
		}
		if !slices.Contains(current, c) {
			current = append(current, c)
		}
	}
	return current
}

// answering looks up a random key, and returns some of the other members that answered.
func (n *Node) answering(ctx context.Context) []Contact {
	lookup := n.driver.Lookup(ctx, dht.Query{Key: record.ProvidersOf([]byte(rand.Text())), Explain: true}, nil)
	var members []invitee
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
		for _, c := range p.Invitees(lookup.Steps) {
			members = append(members, invitee{key: c.Key, addr: c.Addr, also: p.AlsoAt(c)})
		}
	})
	mathrand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return withNames(choosePeers(members), n.Network().Peers)
}

// withRemembered adds some members that n has known to the peers that it was given, who may have left long ago. A
// founder was given none, and names itself.
func (n *Node) withRemembered(peers []Contact) []Contact {
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
		for _, c := range p.Remembered(invitedPeers) {
			if len(peers) > 0 && !slices.ContainsFunc(peers, func(had Contact) bool { return had.Key == c.Key }) {
				peers = append(peers, contactAt(c.Key, c.Addr))
			}
		}
	})
	return peers
}

// withNames adds the names by which an earlier link gave any of the peers. A home's address changes, and its name follows.
func withNames(peers, earlier []Contact) []Contact {
	for _, named := range earlier {
		if i := slices.IndexFunc(peers, func(c Contact) bool { return c.Key == named.Key }); isNamed(named) && i >= 0 && !slices.Contains(peers, named) {
			peers = slices.Insert(peers, i, named)
		}
	}
	return peers
}

func isNamed(c Contact) bool {
	_, notIP := netip.ParseAddr(c.Host)
	return notIP != nil
}

// An invitee is a member that has answered at addr, and may have announced an address in the other IP version.
type invitee struct {
	key        PeerKey
	addr, also netip.AddrPort
}

// choosePeers returns the first few members, at all of their addresses, since a newcomer may have only one IP
// version. If none of those has both, it adds the first who has.
func choosePeers(members []invitee) (peers []Contact) {
	chosen, both := 0, false
	for _, m := range members {
		if slices.ContainsFunc(peers, func(c Contact) bool { return c.Key == m.key }) || chosen >= invitedPeers && (both || !m.also.IsValid()) {
			continue
		}
		if peers, chosen = append(peers, contactAt(m.key, m.addr)), chosen+1; m.also.IsValid() {
			peers, both = append(peers, contactAt(m.key, m.also)), true
		}
	}
	return peers
}

// ownContacts returns where a newcomer can reach n. If n is alone, nobody can have told it, so it goes by the machine's addresses.
func (n *Node) ownContacts(status Status, host string, alone bool) (own []Contact, err error) {
	var addrs []netip.AddrPort
	switch {
	case host != "":
		c, err := n.contactOn(host)
		if err == nil && namesNoMachine(c.Host) {
			err = fmt.Errorf("%s is no machine's address; give the one at which others reach this node", c.Host)
		}
		if ip, _ := netip.ParseAddr(c.Host); err == nil && n.driver.HasLeft(ip) {
			err = fmt.Errorf("this machine is no longer at %s; give the host at which others reach it now", c.Host)
		}
		return []Contact{c}, err
	case status.Role == Serving || status.Role == CatchingUp:
		addrs = slices.DeleteFunc(slices.Clone(status.Addresses), n.hasLeft)
		if len(addrs) < len(status.Addresses) {
			addrs = append(addrs, n.unconfirmed()...) // Nobody has reached it at its new address yet.
		} else if alone && n.mayHaveMoved(status) {
			return nil, fmt.Errorf("no peer has reached this node since it started, so it cannot tell whether "+
				"it is still at %v, which is not this machine's address; give its host", addrs[0])
		}
	case alone:
		addrs = n.unconfirmed()
	}
	return n.contactsAt(addrs), nil
}

func (n *Node) hasLeft(a netip.AddrPort) bool { return n.driver.HasLeft(a.Addr()) }

// unconfirmed returns where the router and the machine say that n is.
func (n *Node) unconfirmed() (addrs []netip.AddrPort) {
	if m := n.driver.Mapping(); m.External.IsValid() && !routes.MayBeHidden(m.Internal) {
		addrs = append(addrs, m.External) // The router was asked some time ago, and a VPN may have come up since.
	}
	return append(addrs, n.unhidden()...)
}

// unhidden returns the machine's addresses, but for those that a VPN may be hiding. Any will do that the user has
// chosen, and in a private network.
func (n *Node) unhidden() []netip.AddrPort {
	isChosen := n.network.Private || n.device != "" || !n.addr.Addr().IsUnspecified()
	return slices.DeleteFunc(slices.Clone(n.local()), func(own netip.AddrPort) bool {
		return !isChosen && routes.MayBeHidden(own.Addr())
	})
}

// mayHaveMoved reports whether n only remembers its addresses, and the machine has others. Its folder may be from
// another machine. Or it may be in a VPN, so the machine's own must not go into a link unasked.
func (n *Node) mayHaveMoved(status Status) bool {
	var reached bool
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { reached = p.Visited() })
	// A home's machine has a public address in IPv6, which says nothing of the router's in IPv4.
	local := slices.DeleteFunc(slices.Clone(n.local()), func(own netip.AddrPort) bool {
		return !slices.ContainsFunc(status.Addresses, func(a netip.AddrPort) bool {
			return a.Addr().Is4() == own.Addr().Is4()
		})
	})
	machine, remembered := n.contactsAt(local), n.contactsAt(status.Addresses)
	if reached || len(machine) == 0 || len(remembered) == 0 {
		return false
	}
	return !slices.ContainsFunc(remembered, func(c Contact) bool { return slices.Contains(machine, c) })
}

// contactsAt returns n at those of addrs that a newcomer could use.
func (n *Node) contactsAt(addrs []netip.AddrPort) (own []Contact) {
	for _, addr := range addrs {
		usable := n.network.file().Allows(addr) && addr.Addr().IsLoopback() == n.addr.Addr().IsLoopback()
		if c := contactAt(n.key, addr); usable && len(own) < invitedPeers && !slices.Contains(own, c) {
			own = append(own, c)
		}
	}
	return own
}

func (n *Node) contactOn(host string) (Contact, error) {
	if c, err := files.ParseContact(n.key.String() + "@" + host); err == nil {
		return c, nil
	}
	host = strings.Trim(host, "[]") // as an IPv6 address stands in a URL
	c, err := files.ParseContact(Contact{Key: n.key, Host: host, Port: n.addr.Port()}.String())
	if _, notIP := netip.ParseAddr(host); err != nil || notIP != nil && !hostName.MatchString(host) {
		return Contact{}, fmt.Errorf("%q is not a host such as first.example.org or 192.0.2.7:7500", host)
	}
	return c, nil
}

// namesNoMachine reports whether host is an IP address that only stands for any machine, or for many.
func namesNoMachine(host string) bool {
	ip, _ := netip.ParseAddr(host) // A name gives the zero value.
	ip = ip.Unmap()
	return ip.IsUnspecified() || ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255})
}

var hostName = regexp.MustCompile(`^[\w.-]+$`)
