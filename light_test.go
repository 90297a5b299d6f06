package lanternway_test

import (
	"errors"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestALightClientHandsItsFolderToTheNodeThatWasMinting(t *testing.T) {
	t.Parallel()
	net, err := lanternway.StartTestnet(t.Context(), 8)
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	sought, dir := net.Nodes[3].Key(), t.TempDir()

	var lent *lanternway.LightClient
	node, err := lanternway.Start(t.Context(), lanternway.Config{
		Dir: dir, Network: net.Network, Listen: "127.0.0.1:0",
		WhileMinting: func(client *lanternway.LightClient) func() {
			lent = client
			return func() {
				if _, err := client.FindPeer(t.Context(), sought, lanternway.Query{}); err != nil {
					t.Errorf("before the node had started: %v", err)
				}
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := lent.FindPeer(t.Context(), sought, lanternway.Query{}); !errors.Is(err, lanternway.ErrClosed) {
		t.Errorf("the client outlived the mint: %v", err)
	}
	if _, err := node.FindPeer(t.Context(), sought, lanternway.Query{}); err != nil {
		t.Errorf("once the node had started: %v", err)
	}
	if err := node.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := lanternway.OpenLight(lanternway.LightConfig{Dir: dir}); !errors.Is(err, lanternway.ErrInvalid) {
		t.Errorf("a light client took a node's folder: %v", err)
	}
}
