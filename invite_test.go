package lanternway

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestAnInvitationHasPeersInBothIPVersions(t *testing.T) {
	for withIPv6, want := range map[byte]int{0: 2 * invitedPeers, 10: invitedPeers + 2, 20: invitedPeers} {
		var members []invitee
		for i := range byte(20) {
			m := invitee{key: PeerKey{i}, addr: netip.MustParseAddrPort("192.0.2.1:7500")}
			if i >= withIPv6 {
				m.also = netip.MustParseAddrPort("[2001:db8::1]:7500")
			}
			members = append(members, m, m)
		}
		if peers := choosePeers(members); len(peers) != want {
			t.Errorf("with IPv6 from member %d on it names %v", withIPv6, peers)
		}
	}
}

func TestANodeThatMayHaveMovedAsksForItsHostAndGivesNoAddressAway(t *testing.T) {
	t.Parallel()
	net := testnet(t, 8)
	elsewhere := netip.MustParseAddrPort("127.0.0.77:7500")
	remembered := Status{Role: Serving, Addresses: []netip.AddrPort{elsewhere}}

	reached := net.Nodes[0]
	own, err := reached.ownContacts(remembered, "", true)
	if err != nil || !slices.Equal(own, []Contact{contactAt(reached.key, elsewhere)}) {
		t.Errorf("a node that peers reach at another address names %v (%v)", own, err)
	}

	network := *net.Network
	network.Bootstrap, network.Peers = nil, nil
	unreached := start(t, Config{Dir: t.TempDir(), Network: &network, Listen: "127.0.0.1:0"})
	if own, err := unreached.ownContacts(remembered, "", true); err == nil || !strings.Contains(err.Error(), "give its host") {
		t.Errorf("a node that nobody has reached names %v (%v)", own, err)
	}
}

func TestALinkHasAFounderWhereItNowAnswers(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Network: NewDevnet()})
	at := func(key PeerKey, host string) Contact { return Contact{Key: key, Host: host, Port: 7500} }
	moved, silent := PeerKey{1}, PeerKey{2}
	given := []Contact{at(moved, "192.0.2.1"), at(moved, "example.org"), at(silent, "192.0.2.2"), at(n.key, "192.0.2.3")}
	live := []Contact{at(moved, "2001:db8::1"), at(moved, "192.0.2.11"), at(n.key, "192.0.2.13")}
	if got, want := n.withoutMoved(given, live, Serving), []Contact{live[1], given[1], given[2], live[2]}; !slices.Equal(got, want) {
		t.Errorf("it has %v, want %v", got, want)
	}
}
