//go:build !linux

package udp

import (
	"net"
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht"
)

func (*Socket) noteDestinations() {}

func (s *Socket) reader(buf []byte) func() (int, netip.AddrPort, error) {
	return func() (int, netip.AddrPort, error) { return s.conn.ReadFromUDPAddrPort(buf) }
}

func write(conn *net.UDPConn, d dht.Datagram) error {
	_, err := conn.WriteToUDPAddrPort(d.Data, d.To)
	return err
}
