package udp

// A socket that listens on every address sends from the one that the route prefers. A NAT or a firewall
// drops a reply that comes from another address than was asked, so replies name theirs, in a control message.

import (
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/dht"
)

// A control has room for the control messages of one datagram, and is aligned as their headers must be.
type control struct {
	_     [0]uint64
	bytes [96]byte
}

// noteDestinations has the kernel say which address each datagram was sent to.
func (s *Socket) noteDestinations() {
	_ = s.raw.Control(func(fd uintptr) {
		// A socket for both versions reports IPv4 addresses as mapped ones.
		if unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) != nil {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		}
	})
}

func (s *Socket) reader(buf []byte) func() (int, netip.AddrPort, error) {
	var c control
	return func() (int, netip.AddrPort, error) {
		n, size, _, from, err := s.conn.ReadMsgUDPAddrPort(buf, c.bytes[:])
		s.readControl(c.bytes[:max(size, 0)])
		return n, from, err
	}
}

// readControl takes the control messages that came with a datagram.
func (s *Socket) readControl(messages []byte) {
	s.arrived, s.at = time.Time{}, netip.Addr{}
	for len(messages) >= unix.SizeofCmsghdr {
		h, data, rest, err := unix.ParseOneSocketControlMessage(messages)
		if err != nil {
			return
		}
		switch messages = rest; {
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMP && len(data) >= int(unsafe.Sizeof(unix.Timeval{})):
			s.arrived = time.Unix((*unix.Timeval)(unsafe.Pointer(&data[0])).Unix())
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SO_RXQ_OVFL && len(data) >= 4:
			s.dropped = *(*uint32)(unsafe.Pointer(&data[0]))
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			s.at = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr).Unmap()
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			s.at = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
		}
	}
}

// from returns the control message that has a datagram leave from source, or none if that is the zero address.
func (c *control) from(source netip.Addr) []byte {
	var size int
	h, data := (*unix.Cmsghdr)(unsafe.Pointer(&c.bytes)), unsafe.Pointer(&c.bytes[unix.CmsgLen(0)])
	switch {
	case source.Is4():
		h.Level, h.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*(*unix.Inet4Pktinfo)(data) = unix.Inet4Pktinfo{Spec_dst: source.As4()}
	case source.Is6():
		h.Level, h.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo
		*(*unix.Inet6Pktinfo)(data) = unix.Inet6Pktinfo{Addr: source.As16()}
	default:
		return nil
	}
	h.SetLen(unix.CmsgLen(size))
	return c.bytes[:unix.CmsgSpace(size)]
}

func write(conn *net.UDPConn, d dht.Datagram) error {
	_, _, err := conn.WriteMsgUDPAddrPort(d.Data, new(control).from(d.From), d.To)
	return err
}
