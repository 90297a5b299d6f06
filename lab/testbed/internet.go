//go:build linux

package testbed

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/child"
	"github.com/lanternway/lanternway/internal/record"
)

// An Internet is a switch with a community on it, each node on a host of its
// own. Its addresses are set aside for tests (RFC 2544 and RFC 3849), but count
// as public ones, so the network has the rules of a real one.
type Internet struct {
	*Switch
	// Program is the lanternway command, built from this tree.
	Program string
	// NetworkFile names the first member as its bootstrap peer.
	NetworkFile string
	// Members are the first nodes, and enough to save a record.
	Members []*Node

	hosts atomic.Int32
}

// NewEmptyInternet returns one on which no community has been founded yet.
func NewEmptyInternet(t *testing.T) *Internet {
	t.Helper()
	dir := t.TempDir()
	in := &Internet{Switch: NewSwitch(t), Program: filepath.Join(dir, "lanternway"), NetworkFile: filepath.Join(dir, "club.toml")}
	if output, err := exec.Command("go", "build", "-o", dir, "github.com/lanternway/lanternway/cmd/lanternway").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return in
}

// NewInternet returns once the community is ready to save records. Its members get the given flags.
func NewInternet(t *testing.T, flags ...string) *Internet {
	t.Helper()
	in := NewEmptyInternet(t)
	network := lanternway.NewNetwork("club")
	network.Puzzle = lanternway.NewDevnet().Puzzle
	for len(in.Members) < record.Quorum+4 {
		if err := network.Write(in.NetworkFile); err != nil {
			t.Fatal(err)
		}
		host, ip := in.NewHost(t)
		node := in.StartNode(host, flags...)
		if in.Members = append(in.Members, node); len(in.Members) == 1 {
			network.Bootstrap = []lanternway.Contact{{Key: node.Key, Host: ip, Port: Port}}
		}
	}
	for _, node := range in.Members {
		node.Await(lanternway.Serving)
	}
	return in
}

// NewHost makes a host whose eth0 is on in, and returns its IPv4 address.
// Each host has a subnet to itself.
func (in *Internet) NewHost(t *testing.T) (h *Host, ip string) {
	t.Helper()
	h, n := NewHost(t), in.hosts.Add(1)
	ip = fmt.Sprintf("198.18.%d.1", n)
	h.Plug(in.Switch, "eth0", ip+"/16", fmt.Sprintf("2001:db8:%d::1/32", n))
	h.Run("ip", "route", "add", RouterPrefix+"0.0/16", "dev", "eth0")
	return h, ip
}

// RouterPrefix begins more addresses that are on an Internet, for routers that
// refuse those set aside for tests. No packet for them leaves the switch.
const RouterPrefix = "11.0."

// Port is where every Node listens for its peers.
const Port = 7500

// A Node is a running "lanternway node", with its API at the default address.
type Node struct {
	*Host
	Key     lanternway.PeerKey
	API     *api.Client
	Process *child.Process
	// Stop kills the node. Starting one on the same host brings it back.
	Stop func()
}

// StartNode starts a member of in's community on h, which need not be on in
// itself. It returns once the API answers.
func (in *Internet) StartNode(h *Host, flags ...string) *Node {
	h.t.Helper()
	return in.RunNode(h, append([]string{"--network", in.NetworkFile, "--listen", fmt.Sprint(":", Port)}, flags...)...)
}

// RunNode is StartNode with no arguments but those given.
func (in *Internet) RunNode(h *Host, args ...string) *Node {
	h.t.Helper()
	n := &Node{Host: h, API: &api.Client{URL: "http://" + api.DefaultAddr, HTTP: h.HTTP()}}
	n.Process, n.Stop = h.Start(in.Program, append([]string{"node"}, args...)...)
	Eventually(h.t, "the node answers", func() bool {
		s, err := n.API.Status(h.t.Context())
		n.Key = s.Peer
		return err == nil
	})
	return n
}

// Await waits until n plays a role, and has saved the record of where it is.
func (n *Node) Await(role lanternway.Role) {
	n.t.Helper()
	Eventually(n.t, fmt.Sprintf("the node in %s is %s", n.Dir, role), func() bool {
		s, err := n.API.Status(n.t.Context())
		return err == nil && s.Role == role && s.Published > 0 && s.Unsaved == 0
	})
}

// AwaitRole is Await for a network that may be too small to save anything.
func (n *Node) AwaitRole(role lanternway.Role) {
	n.t.Helper()
	Eventually(n.t, fmt.Sprintf("the node in %s is %s", n.Dir, role), func() bool {
		s, err := n.API.Status(n.t.Context())
		return err == nil && s.Role == role
	})
}
