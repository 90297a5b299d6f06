//go:build !race

package api

import (
	"crypto/rand"
	"errors"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
)

// joinBeside starts a node whose identity was minted to stand very near key.
func joinBeside(t *testing.T, network *lanternway.Network, key lanternway.Key) {
	dir := t.TempDir()
	err := network.Write(filepath.Join(dir, files.NetworkName))
	file, unread := files.ReadNetwork(filepath.Join(dir, files.NetworkName))
	if err = errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	self, point := files.Identity{Network: file.ID()}, record.ProvidersOf(key.Multihash()).Point(file.ID(), 0)
	for placed := false; !placed; {
		rand.Read(self.Secret[:])
		id, valid := file.Puzzle.Try(self.Secret.Key())
		self.Position, placed = id.Position, valid && point.Depth(id.Position) >= 8
	}
	if err := self.Write(filepath.Join(dir, files.IdentityName)); err != nil {
		t.Fatal(err)
	}
	node, err := lanternway.Start(t.Context(), lanternway.Config{Dir: dir, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
}

func TestAnAttackIsToldOf(t *testing.T) {
	testnet, clients := startNetwork(t, 20)
	owner := clients[1]
	key, _ := lanternway.ParseKey(path.Base(sample))
	if saved, err := owner.Provide(t.Context(), key, Offer{}); err != nil || saved.Attacked {
		t.Fatalf("before any attack, got %v, %v", saved, err)
	}
	// A lookup asks everyone in a home of fewer, so those do no harm and are not told of.
	for range routing.CrowdCount + 1 {
		joinBeside(t, testnet.Network, key)
	}
	eventually(t, "a publish tells of the attack", func() bool {
		saved, _ := owner.Provide(t.Context(), key, Offer{})
		return saved.Attacked
	})
	for request, want := range map[string][]string{
		"GET /v1/status":    {`"attacked":1`, `"code":"attacked"`},
		"GET /v1/published": {`"attacked":true`},
		"GET /metrics":      {"\nlanternway_attacked_records 1\n", "\nlanternway_attacked_publishes_total 1\n"},
	} {
		for _, words := range want {
			if body := ask(t, owner, request, "").is(t, 200).body; !strings.Contains(body, words) {
				t.Errorf("%s lacks %q: %s", request, words, body)
			}
		}
	}
}
