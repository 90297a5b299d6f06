// Package udp is the one socket that a node listens on, for IPv4 and IPv6 alike.
package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/wire"
)

// ErrPortTaken is Listen's error if another socket has the address.
var ErrPortTaken = errors.New("the UDP port is taken")

const (
	// receiveBuffer holds the replies to a few hundred calls at once. The system
	// spends it only while datagrams wait, and may grant less.
	receiveBuffer = 4 << 20
	// bufferSize has one byte to spare, so that an oversized datagram is seen to be one.
	bufferSize = wire.MaxDatagram + 1
	// sendWait is how long a full send buffer may hold up the node.
	sendWait = 50 * time.Millisecond
	// One read in quietReads wakes the runtime's monitor, without which a flood
	// would never give the rest of the node a turn.
	quietReads = 64
	// wsaEADDRINUSE is how Windows spells syscall.EADDRINUSE.
	wsaEADDRINUSE = syscall.Errno(10048)
)

// A Socket sends and receives datagrams. An IPv4 peer always has an IPv4
// address, never one mapped into IPv6.
type Socket struct {
	conn     *net.UDPConn
	raw      syscall.RawConn
	floods   floods
	outgoing outgoing
	// device is the index of the interface that it is tied to, or 0.
	device int
	// arrived is when the datagram that is being served did, and at is the address that it came to. Either
	// may be zero. Only Serve's goroutine uses them.
	arrived time.Time
	at      netip.Addr
	// dropped is how many the system had dropped by then.
	dropped uint32
}

// Listen opens a socket at host:port. With no host, it takes both IP versions.
func Listen(address string) (*Socket, error) { return listenOn(0, address) }

func listenOn(device int, address string) (*Socket, error) {
	conn, err := open(device, address)
	if errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, wsaEADDRINUSE) {
		return nil, fmt.Errorf("%w: another program listens at %s; stop it, or listen on another port", ErrPortTaken, address)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give an address of this machine as host:port, or just :port", err)
	}
	s := socketOf(conn, device)
	s.stampArrivals()
	return s, nil
}

func socketOf(conn *net.UDPConn, device int) *Socket {
	s := &Socket{conn: conn, device: device, floods: floods{hosts: map[dht.Flood]*time.Timer{}}}
	s.raw, _ = s.conn.SyscallConn()         // It fails only for a conn that was never opened.
	_ = s.conn.SetReadBuffer(receiveBuffer) // The default works too, with more loss in bursts.
	if s.Addr().Addr().IsUnspecified() {
		s.noteDestinations()
	}
	return s
}

// Addr returns where s listens.
func (s *Socket) Addr() netip.AddrPort { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

// Local returns every address of this machine that s can be reached at. Of those in IPv6, it sends from the first.
func (s *Socket) Local() (local []netip.AddrPort) {
	bound := s.Addr()
	if !bound.Addr().IsUnspecified() {
		return []netip.AddrPort{bound}
	}
	addrs, _ := net.InterfaceAddrs() // With none, a node must wait for a stranger to prove itself open.
	for _, a := range addrs {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			local = append(local, netip.AddrPortFrom(prefix.Addr(), bound.Port()))
		}
	}
	return sourceFirst(local, s.device)
}

// sourceFirst puts the IPv6 address that the system sends from before the others. After a change of prefix the machine
// keeps the old one, at which nothing arrives, for hours.
func sourceFirst(local []netip.AddrPort, device int) []netip.AddrPort {
	var dialer net.Dialer
	if device != 0 {
		dialer.Control = bindTo(device)
	}
	conn, err := dialer.Dial("udp6", "[2001:db8::1]:9") // This only looks up a route, and sends nothing.
	if err != nil {
		return local
	}
	defer conn.Close()
	source := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
	if i := slices.IndexFunc(local, func(a netip.AddrPort) bool { return a.Addr() == source }); i >= 0 {
		first := slices.IndexFunc(local, func(a netip.AddrPort) bool { return a.Addr().Is6() })
		local[first], local[i] = local[i], local[first]
	}
	return local
}

// Serve hands each datagram to receive, which must not keep it, until s is closed.
func (s *Socket) Serve(receive func(from netip.AddrPort, datagram []byte)) {
	buf := make([]byte, bufferSize)
	quiet, ordinary := s.quietReader(receive), s.reader(buf)
	// Other errors are about one datagram, and anyone can provoke them.
	for !errors.Is(quiet(), net.ErrClosed) {
		switch n, from, err := ordinary(); {
		case err == nil:
			receive(unmap(from), buf[:n])
		case errors.Is(err, net.ErrClosed):
			return
		}
	}
}

// Arrived returns when the datagram that Serve is handing over reached this machine, or the zero
// time if the system does not say. It must be called from Serve's receive.
func (s *Socket) Arrived() time.Time { return s.arrived }

// ArrivedAt returns which of the machine's addresses that datagram was sent to, or the zero address if the
// socket has only one or the system does not say. It must be called from Serve's receive.
func (s *Socket) ArrivedAt() netip.Addr { return s.at }

// Dropped returns how many datagrams the system had dropped when that one arrived, or 0 if it
// does not say. It must be called from Serve's receive.
func (s *Socket) Dropped() uint32 { return s.dropped }

// Send sends datagrams, and returns how many the system would not take. Those
// are as good as lost on the way, which the protocol expects.
func (s *Socket) Send(datagrams []dht.Datagram) (failed int) {
	var deadline time.Time
	for len(datagrams) > 0 {
		sent := s.sendAtOnce(datagrams)
		if sent == 0 && s.send(datagrams[0], &deadline) != nil {
			failed++
		}
		datagrams = datagrams[max(sent, 1):]
	}
	return failed
}

// send sets the deadline of a batch only when a datagram first has to wait. It is a timer,
// which wakes the process later on for nothing, at an eighth of the cost of an answer.
func (s *Socket) send(d dht.Datagram, deadline *time.Time) (err error) {
	conn := s.conn
	if d.Aside {
		conn, err = open(s.device, netip.AddrPortFrom(s.Addr().Addr(), d.Port).String())
		if err != nil {
			return err
		}
		defer conn.Close()
	}
	if deadline.IsZero() {
		*deadline = time.Now().Add(sendWait)
		_ = s.conn.SetWriteDeadline(*deadline) // It fails only if the writes will.
	}
	return write(conn, d)
}

// Close ends Serve. It waits for a receive that is under way, which therefore must not call it.
func (s *Socket) Close() error { return s.conn.Close() }

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
