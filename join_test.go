package lanternway

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/files"
)

func TestJoinKeepsALinksPeersAndNeitherItsVouchersNorALowerCount(t *testing.T) {
	network := NewDevnet()
	member := start(t, Config{Network: network})
	old := *network
	old.Members = 40
	cfg := Config{Dir: t.TempDir(), Network: &old}
	n := start(t, cfg)

	foreign := NewDevnet()
	foreign.Peers = []Contact{member.Contact()}
	err := n.Join(t.Context(), foreign)
	expect(t, err, ErrOtherNetwork)
	expect(t, err, ErrInvalid)
	if peers := n.Network().Peers; len(peers) > 0 {
		t.Fatalf("it has taken %v from another network's link", peers)
	}

	link := *network
	link.Bootstrap, link.Inviter, link.Members = []Contact{member.Contact()}, member.Key(), 2
	eventually(t, "the member answers", func() bool { return n.Join(t.Context(), &link) == nil })
	check(t, n.Close())
	expect(t, n.Join(t.Context(), &link), ErrClosed)
	kept, err := LoadNetwork(filepath.Join(cfg.Dir, files.NetworkName))
	check(t, err)
	vouches := len(kept.Bootstrap) > 0 || kept.Inviter != PeerKey{}
	if !slices.Equal(kept.Peers, link.Bootstrap) || vouches || kept.Members != 40 {
		t.Errorf("the folder has %+v", kept)
	}
}

func TestNewAddressesReplaceOldOnesAndTheOldestMakeRoom(t *testing.T) {
	at := func(peer, host int) Contact {
		return contactAt(PeerKey{byte(peer)}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)}), 7500))
	}
	named := Contact{Key: PeerKey{1}, Host: "first.example.org", Port: 7500}
	network := &Network{Peers: []Contact{named, at(1, 1), at(2, 2)}, Inviter: PeerKey{2}}
	if got, want := withPeers(network, []Contact{at(1, 9)}), []Contact{named, at(2, 2), at(1, 9)}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	network.Peers = []Contact{named, at(2, 2)}
	for i := range 2 * maxJoinedPeers {
		network.Peers = withPeers(network, []Contact{at(10+i, 10+i)})
	}
	first, last := network.Peers[:2], network.Peers[len(network.Peers)-1]
	newest := at(9+2*maxJoinedPeers, 9+2*maxJoinedPeers)
	if len(network.Peers) != maxJoinedPeers || !slices.Equal(first, []Contact{named, at(2, 2)}) || last != newest {
		t.Errorf("it keeps %v", network.Peers)
	}
}
