package door

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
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

	// to is where it has connected to.
	to netip.AddrPort
	// shortages is their count when it called.
	shortages uint64
	// process is the folder of open files in which Socket has been found. A busy node may still be asking about the
	// caller after it has answered, when that socket has gone.
	process *atomic.Pointer[string]
	// listed is what the system has last said in this call.
	listed *atomic.Pointer[listing]
}

// A listing has the sockets that listened at some time, if the system has said.
type listing struct {
	sockets []Socket
	known   bool
	at      time.Time
}

// listingLasts is how long the steps of one call go by the same listing.
const listingLasts = 100 * time.Millisecond

// A Socket is one in the node's network namespace.
type Socket struct {
	At   netip.AddrPort
	User uint32
	// Device is the index of the interface that it is bound to, or 0.
	Device int
	UDP    bool
	// Inode tells it from any other that has its address later.
	Inode uint32

	// other is the address that it is connected to.
	other netip.Addr
}

// CallerOf returns who has made r.
func CallerOf(r *http.Request) Caller {
	from, to := ends(r)
	c := Caller{From: from.Addr(), shortages: shortages.Load(), process: new(atomic.Pointer[string])}
	c.listed = new(atomic.Pointer[listing])
	c.Here = to.IsValid() && isOwn(from.Addr())
	if c.Here {
		c.Socket = socketBetween(from, to)
	}
	c.to = to
	c.Gone = c.Socket == nil && HasHungUp(r)
	return c
}

// CallerAt returns the program that has a socket on loopback, as if it had called from there.
func CallerAt(s Socket) Caller {
	return Caller{From: s.At.Addr(), Here: true, Socket: &s, shortages: shortages.Load()}
}

// Owns reports whether s is a socket of c's process. If the node may not look into the process, it goes by the user.
func (c Caller) Owns(s Socket) bool {
	return c.Socket != nil && s.User == c.Socket.User && c.hasInProcess(s)
}

// IsOpaque reports whether the node may not look into c's process, so that c seems to own all of its user's sockets.
func (c Caller) IsOpaque() bool {
	return c.Socket == nil || (c.folder() == "" && isOpaque(*c.Socket))
}

func (c Caller) folder() string {
	if c.process == nil || c.process.Load() == nil {
		return ""
	}
	return *c.process.Load()
}

// HasLeftUntraced reports whether c's socket has gone before its process was found. It then seems to own no port.
func (c Caller) HasLeftUntraced() bool {
	if c.Socket == nil || !c.to.IsValid() || c.folder() != "" {
		return false
	}
	return socketBetween(c.Socket.At, c.to) == nil
}

// Listeners returns the TCP sockets that listen. There are none where the system does not say.
func Listeners() []Socket {
	all, _ := listeners()
	return all
}

// Listeners is the function of that name, as of a moment since c has called. The result must not be changed.
func (c Caller) Listeners() []Socket {
	all, _ := c.listeners()
	return all
}

func (c Caller) listeners() (all []Socket, known bool) {
	if c.listed == nil {
		return listeners()
	}
	if l := c.listed.Load(); l != nil && time.Since(l.at) < listingLasts {
		return l.sockets, l.known
	}
	all, known = listeners()
	c.listed.Store(&listing{all, known, time.Now()})
	return all, known
}

// Receivers returns the Listeners, and the UDP sockets that are connected to nobody.
func Receivers() []Socket { return receivers() }

// Listening returns where the node can reach c, which has named a port, and the addresses at which it listens there.
// A stranger may have put the port into its mouth, so the first is zero if the system shows no port to be c's.
func (c Caller) Listening(port uint16) (at netip.AddrPort, addresses []netip.Addr) {
	all, known := []Socket(nil), false
	if c.Socket != nil {
		all, known = c.listeners()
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
