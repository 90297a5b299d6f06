package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// TestKillAndRestart kills every node in the midst of publishing. Each must
// have on its disk all that it signed for, and those that are not bootstrap
// peers must find each other again without them.
func TestKillAndRestart(t *testing.T) {
	t.Parallel()
	program, _ := exec.LookPath("lanternway")
	d, err := devnet.Start(t.Context(), program, t.TempDir(), 20)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	network, err := lanternway.LoadNetwork(filepath.Join(d.Dir, files.NetworkName))
	if err != nil {
		t.Fatal(err)
	}

	saved := publishUntilKilled(t, d, 40)
	for _, s := range saved {
		checkReceipts(t, network, s)
	}
	for _, n := range d.Nodes {
		checkDisk(t, n, saved)
	}

	survivors := d.Nodes[len(network.Bootstrap):]
	restart(t, survivors)
	var lookups sync.WaitGroup
	for i, s := range saved {
		if slices.ContainsFunc(survivors, func(n devnet.Node) bool { return signed(n, s) }) {
			lookups.Go(func() {
				answer, err := api.NewClient(survivors[i%len(survivors)].API).Find(t.Context(), s.Key, api.Query{})
				if err != nil || answer.Records[0].Owner != s.Owner || answer.Records[0].Seq < s.Seq {
					t.Errorf("%v was saved as number %d, and a lookup gives %v, %v", s.Key, s.Seq, answer.Records, err)
				}
			})
		}
	}
	lookups.Wait()
}

// publishUntilKilled kills all nodes once enough is saved, and returns all that was.
func publishUntilKilled(t *testing.T, d *devnet.Devnet, enough int) (saved []api.Saved) {
	var mu sync.Mutex
	var publishers sync.WaitGroup
	for _, n := range d.Nodes[:4] {
		publishers.Go(func() {
			for i, client := 0, api.NewClient(n.API); ; i++ {
				key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(n.Peer, i)))
				s, err := client.Provide(t.Context(), key, api.Offer{})
				if err != nil {
					return
				}
				mu.Lock()
				if saved = append(saved, s); len(saved) == enough {
					for _, n := range d.Nodes {
						p, _ := os.FindProcess(n.PID)
						p.Kill()
					}
				}
				mu.Unlock()
			}
		})
	}
	if publishers.Wait(); len(saved) < enough {
		t.Fatalf("only %d records were saved", len(saved))
	}
	return saved
}

func checkReceipts(t *testing.T, network *lanternway.Network, s api.Saved) {
	signers := map[lanternway.PeerKey]bool{}
	for _, rc := range s.Receipts {
		if rc.Verify(network, s.Signed) {
			signers[rc.Peer] = true
		}
	}
	if len(signers) < 8 {
		t.Errorf("%v has valid receipts from %d peers", s.Key, len(signers))
	}
}

// checkDisk opens a copy of n's folder while no peer is up that could refill it.
func checkDisk(t *testing.T, n devnet.Node, saved []api.Saved) {
	dir := t.TempDir()
	if err := cmp.Or(os.CopyFS(dir, os.DirFS(n.Data)), os.Chmod(filepath.Join(dir, files.IdentityName), 0o600)); err != nil {
		t.Fatal(err)
	}
	node, err := lanternway.Start(t.Context(), lanternway.Config{Dir: dir, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	held := node.Held()
	for _, s := range saved {
		if signed(n, s) && !slices.ContainsFunc(held, func(r lanternway.Record) bool { return bytes.Equal(r.Signed, s.Signed) }) {
			t.Errorf("the node in %s signed for %v and has lost it", n.Data, s.Key)
		}
	}
}

// restart runs each node's command, and waits until they have all met.
func restart(t *testing.T, nodes []devnet.Node) {
	for _, n := range nodes {
		cmd := exec.CommandContext(t.Context(), n.Command[0], n.Command[1:]...)
		if cmd.Stderr = t.Output(); cmd.Start() == nil {
			t.Cleanup(func() { cmd.Wait() })
		}
	}
	for _, n := range nodes {
		var s api.Status
		if client := api.NewClient(n.API); !eventually(func() bool {
			s, _ = client.Status(t.Context())
			return s.Peer == n.Peer && s.Role == lanternway.Serving && s.Contacts == len(nodes)-1
		}) {
			t.Fatalf("the node in %s has not rejoined: %+v", n.Data, s)
		}
	}
}

func signed(n devnet.Node, s api.Saved) bool {
	return slices.ContainsFunc(s.Receipts, func(rc api.Receipt) bool { return rc.Peer == n.Peer })
}
