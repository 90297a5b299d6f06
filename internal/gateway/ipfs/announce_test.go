package ipfs

import (
	"net/netip"
	"testing"

	"github.com/multiformats/go-multiaddr"
)

func TestNoAnnounceCoversTheAddressThatTheNodeFillsIn(t *testing.T) {
	public := []netip.AddrPort{netip.MustParseAddrPort("198.51.100.1:7500"), netip.MustParseAddrPort("[2001:db8::2]:7500")}
	for entry, want := range map[string]bool{
		"/ip4/0.0.0.0/ipcidr/0": true, "/ip4/198.51.100.0/ipcidr/24": true, "/ip4/198.51.100.1/tcp/4001": true, "/ip4/0.0.0.0/tcp/4001": true,
		"/ip4/192.168.0.0/ipcidr/16": false, "/ip6/::/ipcidr/0": false, "/ip4/198.51.100.1/tcp/4002": false, "nonsense": false,
	} {
		s := announceSettings{NoAnnounce: []string{entry}}
		if got := s.excludes(multiaddr.StringCast("/ip4/0.0.0.0/tcp/4001"), public); got != want {
			t.Errorf("%s excludes it: %t", entry, got)
		}
	}
}
