package api

import (
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestALinkThatDependsOnOneIPAddressComesWithAWarning(t *testing.T) {
	at := func(key byte, host string) lanternway.Contact {
		return lanternway.Contact{Key: lanternway.PeerKey{key}, Host: host, Port: 7500}
	}
	type contacts = []lanternway.Contact
	for _, tt := range []struct {
		peers, bootstrap contacts
		warnings         int
	}{
		{contacts{at(1, "192.0.2.1")}, nil, 1},
		{contacts{at(1, "192.0.2.1"), at(1, "2001:db8::1")}, nil, 1},
		{contacts{at(1, "192.0.2.1"), at(2, "192.0.2.1")}, nil, 1},
		{contacts{at(1, "192.0.2.1")}, contacts{at(2, "192.0.2.2")}, 0},
		{contacts{at(1, "192.0.2.1")}, contacts{at(1, "example.org")}, 0},
		{nil, nil, 0},
	} {
		got := dependsOnOneAddress(&lanternway.Network{Peers: tt.peers, Bootstrap: tt.bootstrap})
		if len(got) != tt.warnings {
			t.Errorf("%v and %v get %q", tt.peers, tt.bootstrap, got)
		}
	}
}

func TestPortZeroIsNotShown(t *testing.T) {
	if got := udpMultiaddr(netip.MustParseAddrPort("192.0.2.1:0")); got != "/ip4/192.0.2.1" {
		t.Errorf("it is shown as %s", got)
	}
}
