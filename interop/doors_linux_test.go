package interop

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/lab/testbed"
)

// mappedPort stands in for a libtorrent that announces the port which its router has given it, and listens at another.
func mappedPort(t *testing.T, internet *testbed.Internet) {
	host := newRouter(t, internet).newHost(2)
	node := internet.StartNode(host)
	node.Await(lanternway.Client)
	const hash = "mapped-to-port-16881"
	key, _ := lanternway.ParseKey(hex.EncodeToString([]byte(hash)))
	if _, err := internet.Members[0].API.Provide(t.Context(), key, api.Offer{Addresses: []string{"/ip4/0.0.0.0/tcp/6881"}}); err != nil {
		t.Fatal(err)
	}
	var listener net.Listener
	var err error
	if host.Do(func() { listener, err = net.Listen("tcp", "192.168.1.2:6881") }); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var knocked atomic.Bool
	go func() {
		if conn, err := listener.Accept(); err == nil {
			knocked.Store(true)
			conn.Close()
		}
	}()
	if _, err := host.HTTP().Get("http://192.168.1.2:7500/announce?left=1&port=16881&info_hash=" + hash); err != nil {
		t.Fatal(err)
	}
	timed(t, "the node comes to introduce the seeder", knocked.Load)
}

// twoCommunities attaches a client to a second node, while it has torrents of the first.
func twoCommunities(t *testing.T, internet *testbed.Internet) {
	h := join(t, internet)
	const second = "http://127.0.0.1:7410"
	h.Run(internet.Program, "network", "new", "other", "--difficulty", "1")
	h.Start(internet.Program, "node", "other.toml", "--data", "second", "--listen", ":7510", "--api", second, "--mdns=false", "--port-mapping", "off")
	transmission(t, h.Host, makeTorrent("open", version1, announceURL).save(t, h.Host))
	h.Run("transmission-remote", "127.0.0.1", "--add", makeTorrent("closed", version1|private, announceURL).save(t, h.Host))
	testbed.Eventually(t, "the second node attaches", func() bool {
		_, err := h.Try(internet.Program, "attach", "transmission", "--api", second)
		return err == nil
	})
	for number, want := range map[string]bool{"1": true, "2": false} {
		got := h.Run("transmission-remote", "127.0.0.1", "--torrent", number, "--info-trackers")
		if !strings.Contains(got, ":7400") || strings.Contains(got, ":7410") != want {
			t.Errorf("torrent %s has %s", number, got)
		}
	}
}

// apiOnTheLAN has the API only on the machine's LAN address, and gives the client another URL of the tracker.
func apiOnTheLAN(t *testing.T, internet *testbed.Internet) {
	host := newRouter(t, internet).newHost(2)
	host.Env = []string{"LANTERNWAY_API=192.168.1.2:7400"}
	host.Start(internet.Program, "node", "--network", internet.NetworkFile, "--api", "192.168.1.2:7400", "--token-file", "token")
	says := func(want string, args ...string) {
		t.Helper()
		testbed.Eventually(t, fmt.Sprint(args, " says ", want), func() bool {
			said, _ := host.Try(internet.Program, args...)
			return strings.Contains(said, want)
		})
	}
	transmission(t, host, makeTorrent("film", version1, "").save(t, host))
	says("to 1 torrent", "attach", "transmission", "--tracker", "http://192.168.1.2:7500/announce")
	says("1 key", "list")
	says("off 1 torrent", "attach", "transmission", "--undo")
	says("0 keys", "list")
}

// aria2AsTheGuideSays seeds a torrent whose own tracker works. That is a second node's, which stands for any.
func aria2AsTheGuideSays(t *testing.T, internet *testbed.Internet) {
	guide, _ := os.ReadFile("../docs/guides/bittorrent.md")
	flags := regexp.MustCompile("--bt-(?:exclude-)?tracker=[^\\s`]+").FindAllString(strings.ReplaceAll(string(guide), "'", ""), -1)
	h, m := join(t, internet), makeTorrent("elsewhere", version1, "http://127.0.0.1:7410/announce")
	h.Run(internet.Program, "network", "new", "other", "--difficulty", "1")
	h.Start(internet.Program, "node", "other.toml", "--data", "second", "--listen", "127.0.0.1:7510", "--api", "127.0.0.1:7410")
	testbed.Eventually(t, "the other tracker answers", func() bool {
		_, err := h.Try(internet.Program, "status", "--api", "127.0.0.1:7410")
		return err == nil
	})
	write(t, h.Host, m.name, m.content)
	h.Start("aria2c", append(flags, "--no-conf", "--enable-dht=false", "--enable-dht6=false", "--enable-peer-exchange=false",
		"--bt-enable-lpd=false", "--check-integrity", "--seed-ratio=0.0", m.save(t, h.Host))...)
	testbed.Eventually(t, "aria2 is found", func() bool {
		_, err := h.Try(internet.Program, "find", m.name+".torrent")
		return err == nil
	})
}

// strangerFillsTheTracker has each real client show that it has a torrent, by the handshake.
func strangerFillsTheTracker(t *testing.T, internet *testbed.Internet) {
	const forged = 1000
	h := newHome(t, internet)
	takeUpRoom(h, lease.MaxTorrents-forged)
	forge := func(number int) string {
		response, err := h.HTTP().Get(fmt.Sprintf("%s?info_hash=%020d&port=%d&numwant=0", announceURL, number, 10_000+number))
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatal(response, err)
		}
		answer, _ := io.ReadAll(response.Body)
		return string(answer)
	}
	for number := range forged {
		forge(number)
	}
	if got := forge(forged); !strings.Contains(got, "too many records") {
		t.Fatalf("a full tracker answers %q", got)
	}
	h.seed(makeTorrent("by-qbittorrent", version1, boundURL))
	byTransmission, byAria2 := makeTorrent("by-transmission", version1, announceURL), makeTorrent("by-aria2", version1, announceURL)
	transmission(t, h.Host, byTransmission.save(t, h.Host))
	h.Start("aria2c", "--no-conf", "--enable-dht=false", "--enable-dht6=false", "--enable-peer-exchange=false",
		"--bt-enable-lpd=false", "--listen-port=6882", byAria2.save(t, h.Host))
	// The records themselves wait behind the stranger's, which takes minutes at the usual upload cap.
	for _, program := range []string{"qbittorrent", "transmission", "aria2"} {
		timed(t, program+" has a lease", func() bool {
			list, _ := h.API.Programs(t.Context())
			return slices.ContainsFunc(list.Programs, func(p egress.Program) bool {
				return strings.HasPrefix(p.Name, program) && p.Standing == egress.Published
			})
		})
	}
}

// takeUpRoom writes leases straight into the node's data folder, since so many announces would take minutes. Like
// the stranger's, they are of no client. They have no permit either, and so cost the other members nothing.
func takeUpRoom(h *home, keys int) {
	h.Stop()
	config := lanternway.Config{Dir: filepath.Join(h.Dir, ".local/share/lanternway"), Listen: "127.0.0.1:0"}
	var node *lanternway.Node
	var err error
	h.Do(func() { node, err = lanternway.Start(h.t.Context(), config) })
	if err != nil {
		h.t.Fatal(err)
	}
	leases := lease.Of(node)
	for number := range keys {
		key, _ := lanternway.ParseKey(fmt.Sprintf("%040d", number))
		leases.Hold(key, lease.Lease{Door: lease.Tracker, Client: "1", Lifetime: lease.AnnounceLifetime, Source: "none"})
	}
	if err := errors.Join(leases.Sync(h.t.Context()), node.Close()); err != nil {
		h.t.Fatal(err)
	}
	h.Node = h.router.internet.StartNode(h.Host)
	h.Await(lanternway.Client)
}

// A runtime without root passes each connection to a published port on from inside the container's network.
func TestAStrangerAtAContainersPortNeedsTheToken(t *testing.T) {
	internet := testbed.NewEmptyInternet(t)
	container, ip := internet.NewHost(t)
	image, _ := os.ReadFile("../Dockerfile")
	container.Env = regexp.MustCompile(`LANTERNWAY_\w+=\S+`).FindAllString(string(image), -1)
	guide, _ := os.ReadFile("../docs/guides/join.md")
	flags := regexp.MustCompile("--api 0.0.0.0:7400 --token-file /data/token").Find(guide)
	container.Run(internet.Program, "network", "new", "club", "--difficulty", "1")
	container.Start(internet.Program, strings.Fields("node club.toml "+strings.Replace(string(flags), "/data/", "", 1))...)
	testbed.Eventually(t, "the command works inside, without the token", func() bool {
		_, err := container.Try(internet.Program, "status")
		return err == nil
	})
	token, _ := os.ReadFile(filepath.Join(container.Dir, "token"))
	for _, at := range []string{"127.0.0.1", ip} {
		for _, path := range []string{"/v1/status", "/announce", "/routing/v1/providers/bafkqaaa"} {
			for given, want := range map[string]bool{"": false, strings.TrimSpace(string(token)): true} {
				r, _ := http.NewRequest(http.MethodGet, "http://"+at+":7400"+path+"?token="+given, nil)
				r.Host = "localhost:7400"
				if response, err := container.HTTP().Do(r); err != nil || (response.StatusCode != http.StatusUnauthorized) != want {
					t.Errorf("%s from %s, with the token: %t, got %v, %v", path, at, want, response, err)
				}
			}
		}
	}
}
