package lanternway

import (
	"slices"
	"testing"
)

// The Debian service and a container give their first link at every start.
func TestThePeersOfAJoinOutlastAStartWithTheFirstLink(t *testing.T) {
	t.Parallel()
	network := NewDevnet()
	founder, successor := start(t, Config{Network: network}), start(t, Config{Network: network})
	first, later := *network, *network
	first.Peers, later.Peers = []Contact{founder.Contact()}, []Contact{successor.Contact()}
	cfg := Config{Dir: t.TempDir(), Network: &first}
	n := start(t, cfg)
	eventually(t, "the successor answers", func() bool { return n.Join(t.Context(), &later) == nil })
	check(t, n.Close())
	if !slices.Contains(start(t, cfg).Network().Peers, later.Peers[0]) {
		t.Error("the node has forgotten the peer that it was told to join")
	}
}
