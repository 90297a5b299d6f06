package lanternway

import (
	"testing"

	"github.com/multiformats/go-multiaddr"
)

func TestAnAnswerThatHasWaitedKeepsTheAddressThatAHeartbeatGave(t *testing.T) {
	nodes, key := testnet(t, 9).Nodes, keyNamed("moved")
	provide(t, nodes[0], key)
	a := find(t, nodes[1], key, Query{Online: true})
	moved := multiaddr.StringCast("/ip4/127.0.0.2/udp/7500")
	a.Records[0].Addresses = []multiaddr.Multiaddr{moved}
	if !nodes[1].revise(&a) {
		t.Fatal("the record is gone")
	}
	if got := a.Records[0].Addresses; len(got) != 1 || !got[0].Equal(moved) {
		t.Errorf("the owner is shown at %v", got)
	}
}
