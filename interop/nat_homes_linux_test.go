package interop

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

// A natKind is a kind of home router. None has UPnP.
type natKind string

const (
	// keeps is Linux's masquerade as routers have it: a port stays as it is, and only replies get in.
	keeps natKind = "keeps ports"
	// changes draws a port for each destination, as many carriers' NATs do.
	changes natKind = "changes ports"
	// forwards is changes with the cure: the node's port and the program's lead in, and are kept on the way out.
	forwards natKind = "ports forwarded"
	// unguarded is keeps without a firewall for the router itself. That takes a stranger's datagram for its own, and then
	// gives the home another port for talking to that stranger.
	unguarded natKind = "no firewall"
)

// lineDelay makes a round trip between two homes 80 ms.
const lineDelay = 20 * time.Millisecond

var natRouters atomic.Int32

// newNAT returns a router at an address that no other has had. With forgetful, it keeps no UDP mapping for over 30 s.
// Otherwise it has Linux's 120 s for those that have had replies.
func newNAT(t *testing.T, internet *testbed.Internet, kind natKind, forgetful bool) *router {
	r, n := &router{t: t, internet: internet, lan: testbed.NewSwitch(t), Host: testbed.NewHost(t)}, natRouters.Add(1)
	r.PlugFar(internet.Switch, "eth0", lineDelay)
	r.setUp(fmt.Sprintf("%s%d.%d", testbed.RouterPrefix, n%250, 2+n/250))
	if forgetful {
		r.Run("sh", "-c", "echo 30 > /proc/sys/net/netfilter/nf_conntrack_udp_timeout_stream")
	}
	const ports = "{ 7500, 6881, 4001 }"
	switch kind {
	case keeps:
	case changes:
		r.Run("nft", "insert rule inet filter postrouting oifname eth0 masquerade fully-random")
	case forwards:
		r.Run("nft", `insert rule inet filter postrouting oifname eth0 meta l4proto { tcp, udp } th sport != `+ports+` masquerade fully-random
			add rule inet filter prerouting iifname eth0 meta l4proto { tcp, udp } th dport `+ports+` dnat ip to 192.168.1.2
			add rule inet filter forward ct status dnat accept`)
	case unguarded:
		r.Run("nft", "flush chain inet filter input")
	}
	return r
}

// A sharer is a running program that moves one file, beside a node.
type sharer interface {
	// share begins to offer a file, and returns what others ask for.
	share() shared
	// fetch begins to download, into a file of the same name.
	fetch(shared)
	// complaint returns what the user is shown about a download.
	complaint(shared) string
}

type shared struct {
	made
	// key is the info hash or the CID.
	key string
}

func (s shared) hasArrivedAt(h *testbed.Host) bool {
	got, _ := os.ReadFile(filepath.Join(h.Dir, s.name))
	return bytes.Equal(got, s.content)
}

// sharers start each program with its own settings, but for its port and for the other ways of finding peers.
var sharers = map[string]func(*router, *testbed.Node) sharer{
	"qBittorrent":  func(r *router, node *testbed.Node) sharer { return qBittorrentSharer{furnish(r.t, r, node, "")} },
	"Transmission": func(r *router, node *testbed.Node) sharer { return startTransmission(r.t, node.Host, "0.0.0.0") },
	"Kubo":         func(r *router, node *testbed.Node) sharer { return attachKubo(r.t, r.internet, node).start() },
}

func sharedTorrent() shared {
	m := makeTorrent("file", version1, announceURL)
	return shared{m, m.hash()}
}

// asAttached returns the torrent with the tracker's URL that the guide gives qBittorrent.
func (s shared) asAttached() made {
	s.file = bytes.Replace(s.file, bencode.MustMarshal(announceURL), bencode.MustMarshal(boundURL), 1)
	return s.made
}

type qBittorrentSharer struct{ *home }

func (q qBittorrentSharer) share() shared {
	s := sharedTorrent()
	q.seed(s.asAttached())
	return s
}

func (q qBittorrentSharer) fetch(s shared) { q.open("", s.asAttached()) }

func (q qBittorrentSharer) complaint(s shared) string { return fmt.Sprint(q.trackers(s.made)) }

type transmissionSharer struct {
	t *testing.T
	*testbed.Host
}

func startTransmission(t *testing.T, h *testbed.Host, boundTo string) sharer {
	write(t, h, "settings.json", []byte(`{"dht-enabled": false, "pex-enabled": false, "lpd-enabled": false,
		"port-forwarding-enabled": false, "peer-port": 6881, "bind-address-ipv4": "`+boundTo+`"}`))
	h.Start("transmission-daemon", "--foreground", "--config-dir", h.Dir, "--download-dir", h.Dir)
	testbed.Eventually(t, "Transmission answers", func() bool {
		_, err := h.Try("transmission-remote", "127.0.0.1", "--list")
		return err == nil
	})
	return transmissionSharer{t, h}
}

func (c transmissionSharer) share() shared {
	s := sharedTorrent()
	c.seed(s)
	return s
}

func (c transmissionSharer) seed(s shared) {
	write(c.t, c.Host, s.name, s.content)
	c.fetch(s)
}

func (c transmissionSharer) fetch(s shared) {
	c.Run("transmission-remote", "127.0.0.1", "--add", s.save(c.t, c.Host))
}

func (c transmissionSharer) complaint(shared) string {
	return c.Run("transmission-remote", "127.0.0.1", "--torrent", "all", "--info")
}

type kuboSharer struct {
	t *testing.T
	*testbed.Node
	ipfs, lanternway string
	// attached is what "lanternway attach kubo" has printed.
	attached string
}

// attachKubo does as the guide says.
func attachKubo(t *testing.T, internet *testbed.Internet, node *testbed.Node, flags ...string) kuboSharer {
	k := kuboSharer{t: t, Node: node, ipfs: tool(t, "ipfs"), lanternway: internet.Program}
	k.Env = []string{"IPFS_TELEMETRY=off", "PATH=" + filepath.Dir(k.ipfs) + ":" + os.Getenv("PATH")}
	k.attached = k.Run(k.lanternway, append([]string{"attach", "kubo"}, flags...)...)
	return k
}

func (k kuboSharer) start() kuboSharer {
	k.Start(k.ipfs, "daemon")
	awaitKubo(k.t, k.Host)
	return k
}

func (k kuboSharer) share() shared {
	m := makeTorrent("file", version1, "")
	write(k.t, k.Host, m.name, m.content)
	return shared{m, k.Run(k.ipfs, "add", "--quieter", m.name)}
}

func (k kuboSharer) fetch(s shared) { k.Start(k.ipfs, "get", "--output", s.name, s.key) }

// complaint asks the node, since Kubo shows nothing that a router says.
func (k kuboSharer) complaint(s shared) string {
	said, _ := k.Try(k.lanternway, "find", s.key)
	return said
}

// startBehind starts a node behind r, and waits until it knows where it stands.
func startBehind(r *router, kind natKind) *testbed.Node {
	node := r.internet.StartNode(r.newHost(2))
	if kind == forwards {
		node.Await(lanternway.Serving)
	} else {
		node.Await(lanternway.Client)
	}
	return node
}

func awaitFound(t *testing.T, internet *testbed.Internet, key, with string) {
	t.Helper()
	testbed.Eventually(t, key+" is found with "+with, func() bool {
		time.Sleep(time.Second / 2) // Each look starts a program.
		found, _ := internet.Members[0].Try(internet.Program, "find", key)
		return strings.Contains(found, with)
	})
}
