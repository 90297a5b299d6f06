//go:build !(linux && (amd64 || arm64 || arm))

package udp

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht"
)

func (*Socket) sendAtOnce(dht.Datagram) error { return errMustWait }

func (*Socket) stampArrivals() {}

func (s *Socket) quietReader(buf []byte) func() (int, netip.AddrPort, error) { return s.reader(buf) }
