package udp

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/lanternway/lanternway/internal/peer"
)

// sendAtOnce sends d if that takes no wait, and otherwise returns errMustWait.
func (s *Socket) sendAtOnce(d peer.Datagram) error {
	var to syscall.Sockaddr
	switch ip, port := d.To.Addr(), int(d.To.Port()); {
	case ip.Is4():
		to = &syscall.SockaddrInet4{Addr: ip.As4(), Port: port} // Linux takes it on a socket for both versions too.
	case ip.Is6() && ip.Zone() == "":
		to = &syscall.SockaddrInet6{Addr: ip.As16(), Port: port}
	default:
		return errMustWait // Package net knows the zones.
	}
	var err error
	closed := s.raw.Control(func(fd uintptr) { err = syscall.Sendto(int(fd), d.Data, 0, to) })
	if errors.Is(err, syscall.EAGAIN) {
		return errMustWait
	}
	return cmp.Or(closed, err)
}
