package lanternway

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/files"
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

func TestALinkThatIsGivenAgainKeepsThePeersThatAJoinHasReplaced(t *testing.T) {
	t.Parallel()
	network := NewDevnet()
	good, stale := *network, *network
	good.Peers = []Contact{start(t, Config{Network: network}).Contact()}
	stale.Peers = []Contact{{Key: good.Peers[0].Key, Host: "127.0.0.1", Port: 9}}
	cfg := Config{Dir: t.TempDir(), Network: &good}
	check(t, start(t, cfg).Close())
	check(t, stale.Write(filepath.Join(cfg.Dir, files.NetworkName))) // That is what a join with it leaves.
	if got := start(t, cfg).Network().Peers; !slices.Equal(got, slices.Concat(stale.Peers, good.Peers)) {
		t.Errorf("its peers are %v", got)
	}
}
