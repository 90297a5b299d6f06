package interop

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

// routing is as in docs/guides/ipfs.md, and leaves Kubo no other router.
const routing = `{
  "Type": "custom",
  "Routers": {"lanternway": {"Type": "http", "Parameters": {"Endpoint": "http://` + api.DefaultAddr + `"}}},
  "Methods": {
    "find-providers": {"RouterName": "lanternway"}, "find-peers": {"RouterName": "lanternway"},
    "provide": {"RouterName": "lanternway"},
    "get-ipns": {"RouterName": "lanternway"}, "put-ipns": {"RouterName": "lanternway"}
  }
}`

func kuboToKubo(t *testing.T, internet *testbed.Internet) {
	ipfs := tool(t, "ipfs")
	from, to := join(t, internet), join(t, internet)
	for _, h := range []*testbed.Host{from.Host, to.Host} {
		h.Env = []string{"IPFS_TELEMETRY=off"}
		h.Run(ipfs, "init", "--profile=test") // No bootstrap peers, and no mDNS.
		h.Run(ipfs, "config", "--json", "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001", "/ip4/0.0.0.0/udp/4001/quic-v1"]`)
		h.Run(ipfs, "config", "--json", "Routing", routing)
		h.Start(ipfs, "daemon")
		awaitKubo(t, h)
	}

	content := randomFile(t, from.Host, "file")
	cid := from.Run(ipfs, "add", "--quieter", "file")
	key, err := lanternway.ParseKey(cid)
	if err != nil {
		t.Fatal(err)
	}
	testbed.Eventually(t, "the file is provided", func() bool { return provides(t, to, from, key) })

	id := from.Run(ipfs, "id", "--format", "<id>")
	testbed.Eventually(t, "Kubo can be found as a peer", func() bool {
		addresses, _ := to.Try(ipfs, "routing", "findpeer", id)
		return strings.Contains(addresses, "/ip4/198.18.")
	})
	if peers := to.Run(ipfs, "swarm", "peers"); peers != "" {
		t.Fatalf("the two have met already: %s", peers)
	}
	to.Run(ipfs, "get", "--output", "file", cid)
	if got, _ := os.ReadFile(filepath.Join(to.Dir, "file")); !bytes.Equal(got, content) {
		t.Error("the file did not arrive intact")
	}
}

// awaitKubo must come before any other command, which would race the daemon for the folder's lock.
func awaitKubo(t *testing.T, h *testbed.Host) {
	testbed.Eventually(t, "Kubo is up", func() bool {
		_, err := os.Stat(filepath.Join(h.Dir, ".ipfs", "api"))
		return err == nil
	})
}

// kuboWithIPv6 has a public address in IPv6, so Kubo names no other.
func kuboWithIPv6(t *testing.T, internet *testbed.Internet) {
	ipfs, h := tool(t, "ipfs"), join(t, internet)
	h.Env = []string{"IPFS_TELEMETRY=off"}
	h.Run("ip", "address", "add", "2a00::2/128", "dev", "lo")
	h.Run(ipfs, "init", "--profile=test")
	h.Run(ipfs, "config", "--json", "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001", "/ip6/::/tcp/4001"]`)
	h.Run(ipfs, "config", "--json", "Routing", routing)
	h.Start(ipfs, "daemon")
	awaitKubo(t, h.Host)
	randomFile(t, h.Host, "file")
	cid := h.Run(ipfs, "add", "--quieter", "file")
	testbed.Eventually(t, "the file is found in both IP versions", func() bool {
		found, _ := internet.Members[0].Try(internet.Program, "find", cid)
		return strings.Contains(found, "/ip4/198.18.") && strings.Contains(found, "/ip6/2a00::2/")
	})
}

// kuboBoundToAVPN starts a Kubo that receives only at the given address, which is on tun0. settings are pairs of a name and a value.
func kuboBoundToAVPN(t *testing.T, internet *testbed.Internet, at string, settings ...string) (ipfs string, h *testbed.Node) {
	h = homeWithAVPN(t, internet)
	startKubo(t, h, append(settings, "Addresses.Swarm", `["`+at+`"]`)...)
	return tool(t, "ipfs"), h
}

func homeWithAVPN(t *testing.T, internet *testbed.Internet) *testbed.Node {
	h := join(t, internet)
	prepareKuboAndVPN(t, h)
	return h
}

func prepareKuboAndVPN(t *testing.T, h *testbed.Node) {
	h.Plug(testbed.NewSwitch(t), "tun0", "10.8.0.2/24")
	prepareKubo(t, h)
}

func prepareKubo(t *testing.T, h *testbed.Node) {
	ipfs := tool(t, "ipfs")
	h.Env = []string{"IPFS_TELEMETRY=off"}
	h.Run(ipfs, "init", "--profile=test")
	h.Run(ipfs, "config", "--json", "Routing", routing)
	randomFile(t, h.Host, "file")
}

// startKubo takes pairs of a setting and its value, in which <node> stands for the address at which the node is seen.
func startKubo(t *testing.T, h *testbed.Node, settings ...string) (stop func()) {
	ipfs := tool(t, "ipfs")
	var status api.Status
	testbed.Eventually(t, "the node knows its address", func() bool {
		status, _ = h.API.Status(t.Context())
		return len(status.Addresses) > 0
	})
	for pair := range slices.Chunk(settings, 2) {
		h.Run(ipfs, "config", "--json", pair[0], strings.ReplaceAll(pair[1], "<node>", strings.Split(status.Addresses[0], "/")[2]))
	}
	_, kill := h.Start(ipfs, "daemon")
	awaitKubo(t, h.Host)
	return func() {
		kill()
		os.Remove(filepath.Join(h.Dir, ".ipfs", "api"))
	}
}

// confirmKubo waits until Kubo is withheld because its machine has a tunnel, and confirms it at any address.
func confirmKubo(t *testing.T, internet *testbed.Internet, h *testbed.Node) {
	testbed.Eventually(t, "Kubo is withheld", func() bool {
		return strings.Contains(h.Run(internet.Program, "confirm", "--json"), `"tunnel"`)
	})
	h.Run(internet.Program, "confirm", "kubo", "any")
}

// follows waits until a reader finds Kubo under cid, with an address.
func follows(t *testing.T, internet *testbed.Internet, cid, what string) {
	testbed.Eventually(t, what, func() bool { return hasAddress(internet, cid) })
}

func hasAddress(internet *testbed.Internet, cid string) bool {
	found, _ := internet.Members[0].Try(internet.Program, "find", cid)
	return strings.Contains(found, "/p2p/") && strings.Contains(found, "/ip4/")
}

// kuboKeepsItsLAN has the community on Kubo's link, and a VPN come up for the rest of the internet.
func kuboKeepsItsLAN(t *testing.T, internet *testbed.Internet) {
	h := homeWithAVPN(t, internet)
	h.Run("ip", "route", "replace", "default", "dev", "eth0")
	stop := startKubo(t, h, "Addresses.Swarm", `["/ip4/<node>/tcp/4001"]`)
	cid := h.Run(tool(t, "ipfs"), "add", "--quieter", "file")
	confirmKubo(t, internet, h)
	follows(t, internet, cid, "the file is found")
	stop()
	h.Run("ip", "route", "replace", "default", "dev", "tun0")
	confirmKubo(t, internet, h)
	h.Run("ip", "-6", "route", "add", "unreachable", "2001:db8::1/128") // Otherwise eth0 is still the way out in IPv6.
	time.Sleep(20 * time.Second)
	follows(t, internet, cid, "it still has its address")
}

func kuboOnTwoLinks(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	h := internet.StartNode(r.newHost(2))
	h.Await(lanternway.Client)
	prepareKubo(t, h)
	h.Plug(r.lan, "wlan0", "192.168.1.3/24")
	stop := startKubo(t, h, "Addresses.Swarm", `["/ip4/192.168.1.2/tcp/4001", "/ip4/192.168.1.3/tcp/4001"]`)
	cid := h.Run(tool(t, "ipfs"), "add", "--quieter", "file")
	follows(t, internet, cid, "the file is found")
	stop()
	h.Run("ip", "route", "replace", "default", "via", "192.168.1.1", "dev", "wlan0")
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if !hasAddress(internet, cid) {
			t.Fatal("the address is gone, though Kubo was bound to the other link too")
		}
	}
}

// kuboBehindAProxy is in no VPN, and only has its gateway on another interface.
func kuboBehindAProxy(t *testing.T, internet *testbed.Internet) {
	ipfs, h := kuboBoundToAVPN(t, internet, "/ip4/127.0.0.1/tcp/4001", "Addresses.Announce", `["/ip4/<node>/tcp/443"]`, "Addresses.Gateway", `"/ip4/10.8.0.2/tcp/8080"`)
	cid := h.Run(ipfs, "add", "--quieter", "file")
	confirmKubo(t, internet, h)
	follows(t, internet, cid, "the file is found")
}

func kubosRoundWithoutALink(t *testing.T, internet *testbed.Internet) {
	h := newVPNHome(t, internet)
	h.connect()
	h.startNode()
	h.startKubo("Addresses.Swarm", `["/ip4/10.8.0.2/tcp/4001"]`)
	key := h.addToKubo()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	h.drop()
	h.expectWithheld("bound", key)
	h.Try(tool(t, "ipfs"), "routing", "reprovide")
	h.dig("tun0")
	h.connect()
	h.expectAt(h.exit, key)
}

// kuboBeforeTheLink has Kubo listen everywhere, and name only another interface than the node's way out, as for a minute after the link has come.
func kuboBeforeTheLink(t *testing.T, internet *testbed.Internet) {
	ipfs, h := tool(t, "ipfs"), join(t, internet)
	h.Env = []string{"IPFS_TELEMETRY=off"}
	h.Plug(testbed.NewSwitch(t), "docker0", "172.17.0.1/16")
	h.Run(ipfs, "init", "--profile=test")
	h.Run(ipfs, "config", "--json", "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	h.Run(ipfs, "config", "--json", "Addresses.Announce", `["/ip4/127.0.0.1/tcp/4001", "/ip4/172.17.0.1/tcp/4001"]`)
	h.Run(ipfs, "config", "--json", "Routing", routing)
	h.Start(ipfs, "daemon")
	awaitKubo(t, h.Host)
	randomFile(t, h.Host, "file")
	h.Run(ipfs, "add", "file")
	testbed.Eventually(t, "the node publishes the file", func() bool {
		page, _ := h.API.Library(t.Context(), "")
		return page.Total > 0
	})
}

// kuboNamesOnlyABridge has a Kubo with IPv6 name only Docker's bridge, as it does while the link is down.
func kuboNamesOnlyABridge(t *testing.T, internet *testbed.Internet) {
	ipfs, h := tool(t, "ipfs"), join(t, internet)
	h.Env = []string{"IPFS_TELEMETRY=off"}
	h.Plug(testbed.NewSwitch(t), "docker0", "172.17.0.1/16")
	h.Run("ip", "address", "add", "2a00::2/128", "dev", "lo")
	h.Run(ipfs, "init", "--profile=test")
	h.Run(ipfs, "config", "--json", "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001", "/ip6/::/tcp/4001"]`)
	h.Run(ipfs, "config", "--json", "Routing", routing)
	for _, named := range []string{`[]`, `["/ip4/172.17.0.1/tcp/4001"]`} {
		h.Run(ipfs, "config", "--json", "Addresses.Announce", named)
		_, stop := h.Start(ipfs, "daemon")
		awaitKubo(t, h.Host)
		randomFile(t, h.Host, "file")
		cid, found := h.Run(ipfs, "add", "--quieter", "file"), ""
		testbed.Eventually(t, "the file is found", func() bool {
			found, _ = internet.Members[0].Try(internet.Program, "find", cid)
			return strings.Contains(found, "/p2p/")
		})
		if !strings.Contains(found, "/ip6/2a00::2/") {
			t.Errorf("where Kubo announces %s, a reader finds %s", named, found)
		}
		stop()
		os.Remove(filepath.Join(h.Dir, ".ipfs", "api"))
	}
}

// boxo runs the tests in kubo/, which need a node to talk to. They ask only once, so the node has a network of
// its own. In the shared one most members leave as their stories end, and lookups may then time out for a while.
func boxo(t *testing.T, _ *testbed.Internet) {
	node := join(t, testbed.NewInternet(t))
	t.Log(node.Run(tool(t, "boxo.test"), "-test.v", "-api", node.API.URL))
}

// tool returns a program from the module in kubo/, and builds it if need be.
func tool(t *testing.T, name string) string {
	root, _ := filepath.Abs("..")
	if output, err := exec.Command("make", "-C", root, ".tools/"+name).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return filepath.Join(root, ".tools", name)
}
