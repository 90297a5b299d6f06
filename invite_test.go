package lanternway

import (
	"net/netip"
	"slices"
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

func TestANodeThatNobodyAnswersInvitesToItsMachineToo(t *testing.T) {
	t.Parallel()
	n := testnet(t, 8).Nodes[0]
	moved := Status{Role: Serving, Addresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.77:7500")}}
	for _, alone := range []bool{false, true} {
		own, err := n.ownContacts(moved, "", alone)
		check(t, err)
		if slices.Contains(own, contactAt(n.key, n.addr)) != alone {
			t.Errorf("alone: %t. It names %v, and is at %v", alone, own, n.addr)
		}
	}
}
