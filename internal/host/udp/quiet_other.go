//go:build !(linux && (amd64 || arm64 || arm))

package udp

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht"
)

type outgoing struct{}

func (*Socket) sendAtOnce([]dht.Datagram) (sent int) { return 0 }

func (*Socket) stampArrivals() {}

func (*Socket) quietReader(func(netip.AddrPort, []byte)) func() error {
	return func() error { return nil }
}
