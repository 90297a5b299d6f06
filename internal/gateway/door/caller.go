package door

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
)

// ErrGone means that a program hung up before the node had taken up its call.
var ErrGone = errors.New("the caller has hung up")

// A Caller is the program behind a request, as far as this machine can tell.
type Caller struct {
	// From is the address that it came from, and Here says that that is one of this machine's.
	From netip.Addr
	Here bool
	// Socket is its end of the connection, or nil if the system does not say.
	Socket *Socket
	// Gone says that it has hung up, so that the system can no longer say.
	Gone bool

	// shortages is their count when it called.
	shortages uint64
}

// A Socket is one in the node's network namespace.
type Socket struct {
	At   netip.AddrPort
	User uint32
	// Device is the index of the interface that it is bound to, or 0.
	Device int
	UDP    bool
	// Inode tells it from any other that has its address later.
	Inode uint32
}

// CallerOf returns who has made r.
func CallerOf(r *http.Request) Caller {
	from, to := ends(r)
	c := Caller{From: from.Addr(), shortages: shortages.Load()}
	c.Here = to.IsValid() && isOwn(from.Addr())
	if c.Here {
		c.Socket = socketBetween(from, to)
	}
	c.Gone = c.Socket == nil && HasHungUp(r)
	return c
}

// Owns reports whether s is a socket of c's process. If the node may not look into the process, it goes by the user.
func (c Caller) Owns(s Socket) bool {
	return c.Socket != nil && s.User == c.Socket.User && sameProcess(s, *c.Socket)
}

// IsOpaque reports whether the node may not look into c's process, so that c seems to own all of its user's sockets.
func (c Caller) IsOpaque() bool { return c.Socket == nil || isOpaque(*c.Socket) }

// Listeners returns the TCP sockets that listen. There are none where the system does not say.
func Listeners() []Socket {
	all, _ := listeners()
	return all
}

// Receivers returns the Listeners, and the UDP sockets that are connected to nobody.
func Receivers() []Socket { return receivers() }

// Listening returns where the node can reach c, which has named a port, and the addresses at which it listens there.
// A stranger may have put the port into its mouth, so the first is zero if the system shows no port to be c's.
func (c Caller) Listening(port uint16) (at netip.AddrPort, addresses []netip.Addr) {
	all, known := []Socket(nil), false
	if c.Socket != nil {
		all, known = listeners()
	}
	if !known {
		return netip.AddrPortFrom(c.From, port), nil
	}
	for _, l := range all {
		if l.At.Port() != port || !c.Owns(l) {
			continue
		}
		ip := l.At.Addr()
		if addresses = append(addresses, ip); ip == c.From || ip.IsUnspecified() && (ip.Is6() || c.From.Is4()) {
			at = netip.AddrPortFrom(c.From, port)
		} else if !at.IsValid() && !ip.IsUnspecified() && !ip.IsLinkLocalUnicast() {
			at = l.At
		}
	}
	// libtorrent names the port that its router has given it, and listens at the very address that it comes from.
	for _, l := range all {
		mapped := len(addresses) == 0 && l.At.Addr() == c.From && !c.From.IsLoopback()
		if mapped && c.Owns(l) {
			return l.At, nil
		}
	}
	return at, addresses
}

// Beside reports whether c is another machine on a link where peers see the node at an address of its own machine's.
// That address then does not lead to c, as it may to a container or through a NAT.
func (c Caller) Beside(public []netip.AddrPort) bool {
	return !c.Here && slices.ContainsFunc(public, func(seen netip.AddrPort) bool {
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
