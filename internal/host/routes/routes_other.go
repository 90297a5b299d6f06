//go:build !linux

package routes

import (
	"errors"
	"net"
	"net/netip"
)

// readsRoutes is false, since only Linux is asked. Elsewhere any tunnel with an address may lead to the internet.
const readsRoutes = false

func (t *Table) readRouting() error {
	for _, l := range t.Links {
		// macOS keeps tunnels to nearby devices, which have only private addresses in IPv6.
		mayLeadOut := func(ip netip.Addr) bool { return ip.IsGlobalUnicast() && (ip.Is4() || !ip.IsPrivate()) }
		if l.IsTunnel && l.Running && l.Has(mayLeadOut) {
			t.Carriers = append(t.Carriers, Carrier{l.Name, l.Index})
		}
	}
	return nil
}

// lookUp goes by the address that the system chooses for a connected UDP socket. Connecting one sends nothing.
func (t *Table) lookUp(_ Sender, to []netip.Addr) (hops []hop, _ error) {
	for _, ip := range to {
		if conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 9))); err == nil {
			source := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().WithZone("")
			hops = append(hops, hop{link: t.Having(source), to: ip, source: source})
			conn.Close()
		}
	}
	return hops, nil
}

type subscription struct{}

func subscribe() (*subscription, error) { return nil, errors.ErrUnsupported }

func (*subscription) drain() bool  { return true }
func (*subscription) await() error { return errors.ErrUnsupported }
func (*subscription) close()       {}
