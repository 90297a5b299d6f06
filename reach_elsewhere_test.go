package lanternway

import (
	"net/netip"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAnOwnersRouterSaysNothingOfAURLOnAnotherHost(t *testing.T) {
	owner := wire.Heartbeat{IPs: record.IPs{netip.MustParseAddrPort("192.0.2.1:7500")}}
	for text, want := range map[string]bool{
		"https://example.org/a": true, "http://192.0.2.9/a": true, "http://192.0.2.1/a": false, "/ip4/192.0.2.9/tcp/1": false,
	} {
		a, err := ParseAddress(text)
		if got := (Record{Addresses: []multiaddr.Multiaddr{a}}).isHostedElsewhere(owner); err != nil || got != want {
			t.Errorf("%s is elsewhere: %t, %v", text, got, err)
		}
	}
}
