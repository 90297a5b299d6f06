package udp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

// DialerOn returns a DialContext whose connections use only the interface with the given name, as a [Bound] does.
// While that is missing it fails, and asks no name server either.
func DialerOn(name string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		index := indexOf(name)
		if index == 0 {
			return nil, fmt.Errorf("the interface %s is missing", name)
		}
		askServer := func(ctx context.Context, network, address string) (net.Conn, error) {
			d := net.Dialer{Control: bindTo(index)}
			if server, err := netip.ParseAddrPort(address); err == nil && server.Addr().IsLoopback() {
				d.Control = nil // It is the machine's own, which no other interface leads to.
			}
			return d.DialContext(ctx, network, address)
		}
		d := net.Dialer{Control: bindTo(index), Resolver: &net.Resolver{PreferGo: true, Dial: askServer}}
		return d.DialContext(ctx, network, address)
	}
}
