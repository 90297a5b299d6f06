package ipfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
)

func TestMembersWhoRepeatAnOldVersionNeitherBuryANameNorRollItBack(t *testing.T) {
	net, err := lanternway.StartTestnet(t.Context(), 26)
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	secret, folder := identity.Secret{7}, t.TempDir()
	publish := func(n *lanternway.Node, version string) {
		if err := Embedded(n).PublishName(t.Context(), peerIDOf(secret.Key()), []byte(version)); err != nil {
			t.Error(err)
		}
	}
	// Each reading is by a node that has just started, in the same folder.
	read := func() (string, error) {
		reader, err := lanternway.Start(t.Context(), lanternway.Config{Dir: folder, Network: net.Network, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		for {
			found, err := reader.FindIPNS(t.Context(), secret.Key())
			if !errors.Is(err, lanternway.ErrTimedOut) || errors.Is(err, lanternway.ErrSuperseded) {
				return string(found), err
			}
		}
	}

	old := ipnstest.Sign(secret, "/ipfs/old", 1, time.Now().Add(40*time.Hour))
	publish(net.Nodes[0], old)
	var repeaters sync.WaitGroup
	for _, n := range net.Nodes[1:] {
		repeaters.Go(func() { publish(n, old) })
	}
	repeaters.Wait()
	newer := ipnstest.Sign(secret, "/ipfs/new", 2, time.Now().Add(time.Hour))
	publish(net.Nodes[0], newer)
	if got, err := read(); got != newer {
		t.Fatalf("among 25 who repeat the old version, got %q, %v", got, err)
	}

	// A reader that blocks the publisher's node is left with only the old version, while the newer is live.
	key := net.Nodes[0].Key()
	if err := os.WriteFile(filepath.Join(folder, files.BlockedName), []byte(key.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := read(); !errors.Is(err, lanternway.ErrTimedOut) || !errors.Is(err, lanternway.ErrSuperseded) {
		t.Errorf("after a restart, got %q, %v", got, err)
	}
}

// A founder that starts with its identity and no store is unsure of every key.
func TestAnOldCopyAmongUnsureHoldersDoesNotMakeANameNotFound(t *testing.T) {
	config := lanternway.Config{Dir: t.TempDir(), Network: lanternway.NewDevnet(), Listen: "127.0.0.1:0"}
	start := func() *lanternway.Node {
		n, err := lanternway.Start(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	// A founder on a copy from when it was alone is unsure of every key, and so is its newcomer.
	original := config.Dir
	closed := start().Close()
	config.Dir = t.TempDir()
	copied := os.CopyFS(config.Dir, os.DirFS(original))
	if err := errors.Join(closed, copied, os.Chmod(filepath.Join(config.Dir, "identity.toml"), 0o600)); err != nil {
		t.Fatal(err)
	}
	n, secret, expires := start(), identity.Secret{7}, time.Now().Add(time.Hour)
	defer n.Close()
	config.Dir, config.Bootstrap = t.TempDir(), []lanternway.Contact{n.Contact()}
	defer start().Close()
	old := []byte(ipnstest.Sign(secret, "/ipfs/old", 1, expires))
	if err := Embedded(n).PublishName(t.Context(), peerIDOf(secret.Key()), old); err != nil {
		t.Fatal(err)
	}
	if _, err := n.FindIPNS(t.Context(), secret.Key()); err != nil {
		t.Fatalf("one holder is not enough: %v", err)
	}
	if err := n.AcceptIPNS(secret.Key(), []byte(ipnstest.Sign(secret, "/ipfs/new", 2, expires))); err != nil {
		t.Fatal(err)
	}
	if got, err := n.FindIPNS(t.Context(), secret.Key()); !errors.Is(err, lanternway.ErrTimedOut) {
		t.Errorf("got %q, %v", got, err)
	}
}
