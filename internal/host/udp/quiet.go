//go:build linux && (amd64 || arm64 || arm)

package udp

// An ordinary system call wakes the runtime's monitor thread, in case the call should block. These never do, and a
// node that sleeps between datagrams would pay for that thread at each of them. See journal/speed.md.

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"github.com/lanternway/lanternway/internal/dht"
)

// A sockaddr is the kernel's sockaddr_in6, or in its first bytes a sockaddr_in.
type sockaddr [syscall.SizeofSockaddrInet6]byte

const portAt, ip4At, ip6At, scopeAt = 2, 4, 8, 24

// sendAtOnce sends d if that takes no wait, and otherwise returns errMustWait.
func (s *Socket) sendAtOnce(d dht.Datagram) error {
	if !d.To.IsValid() || d.To.Addr().Zone() != "" {
		return errMustWait // Package net knows the zones.
	}
	to := sockaddrOf(d.To)
	var errno syscall.Errno
	err := s.raw.Control(func(fd uintptr) {
		var c control
		data, source := syscall.Iovec{Base: unsafe.SliceData(d.Data)}, c.from(d.From)
		data.SetLen(len(d.Data))
		message := syscall.Msghdr{Name: &to[0], Namelen: uint32(len(to)), Iov: &data, Iovlen: 1, Control: unsafe.SliceData(source)}
		message.SetControllen(len(source))
		_, _, errno = syscall.RawSyscall(syscall.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
	})
	switch errno {
	case 0:
		return err
	case syscall.EAGAIN:
		return errMustWait
	}
	return errno
}

// stampArrivals has the kernel note when each datagram arrives. Without that, a node knows only how late its timers are.
func (s *Socket) stampArrivals() {
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1) })
}

// quietReader returns a function that waits for a datagram and reads it into buf.
func (s *Socket) quietReader(buf []byte) func() (int, netip.AddrPort, error) {
	var from sockaddr
	var c control
	var n uintptr
	var errno syscall.Errno
	data := syscall.Iovec{Base: &buf[0]}
	data.SetLen(len(buf))
	message := syscall.Msghdr{Name: &from[0], Iov: &data, Iovlen: 1, Control: &c.bytes[0]}
	try := func(fd uintptr) bool {
		message.Namelen = uint32(len(from))
		message.SetControllen(len(c.bytes))
		n, _, errno = syscall.RawSyscall(syscall.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		return errno != syscall.EAGAIN
	}
	zones := zones{0: ""}
	return func() (int, netip.AddrPort, error) {
		if err := s.raw.Read(try); err != nil {
			return 0, netip.AddrPort{}, err
		}
		if errno != 0 {
			return 0, netip.AddrPort{}, errno
		}
		s.readControl(c.bytes[:message.Controllen])
		return int(n), from.addrPort(zones), nil
	}
}

func sockaddrOf(addr netip.AddrPort) (a sockaddr) {
	family, at := uint16(syscall.AF_INET6), ip6At
	if addr.Addr().Is4() {
		family, at = syscall.AF_INET, ip4At // Linux takes it on a socket for both versions too.
	}
	binary.NativeEndian.PutUint16(a[:], family)
	binary.BigEndian.PutUint16(a[portAt:], addr.Port())
	copy(a[at:], addr.Addr().AsSlice())
	return a
}

func (a *sockaddr) addrPort(z zones) netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[ip4At:]))
	if binary.NativeEndian.Uint16(a[:]) == syscall.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[ip6At:])).WithZone(z.name(binary.NativeEndian.Uint32(a[scopeAt:])))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[portAt:]))
}

// zones remembers the names of this machine's interfaces, by index.
type zones map[uint32]string

func (z zones) name(index uint32) string {
	if _, known := z[index]; !known {
		z[index] = fmt.Sprint(index)
		if i, err := net.InterfaceByIndex(int(index)); err == nil {
			z[index] = i.Name
		}
	}
	return z[index]
}
