package interop

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

func TestSharedFolders(t *testing.T) {
	t.Parallel()
	internet := testbed.NewInternet(t)
	for name, tell := range map[string]story{
		"from behind a router":              sharedFromBehindARouter,
		"a link-only home's guard":          linkOnlyHomeIsNotSentToItsRouter,
		"a VPN that reconnects":             sharedThroughDrops,
		"a new interface and an empty disk": sharedWhileTheNodeChanges,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, internet)
		})
	}
}

// startSharing serves a folder with one file at port 8080, and returns that file's hash.
func startSharing(t *testing.T, internet *testbed.Internet, h *testbed.Host, flags ...string) string {
	h.Run("mkdir", "pub")
	write(t, h, "pub/file", []byte(t.Name()))
	h.Start(internet.Program, append([]string{"share", "pub", "--listen", ":8080"}, flags...)...)
	return fmt.Sprintf("%x", sha256.Sum256([]byte(t.Name())))
}

func sharedFromBehindARouter(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	r.startDaemon("enable_upnp=yes\nenable_natpmp=no")
	node := internet.StartNode(r.newHost(2))
	startSharing(t, internet, node.Host, "--catalog", "films")
	// Both commands need the light client's folder, and the second begins first.
	const pipeline = `(sleep 1; $0 get $1/films --network $2) | $0 get - -o mirror --network $2 && cat mirror/file`
	home := newRouter(t, internet).newHost(2)
	timed(t, "a home with only a link mirrors the folder", func() bool {
		said, err := home.Try("sh", "-c", pipeline, internet.Program, node.Key.String(), internet.NetworkFile)
		if strings.Contains(said, "another program is using") {
			t.Fatal(said)
		}
		return err == nil && strings.HasSuffix(said, t.Name())
	})
}

func linkOnlyHomeIsNotSentToItsRouter(t *testing.T, internet *testbed.Internet) {
	r, sum := newRouter(t, internet), strings.Repeat("5e", sha256.Size)
	internet.Members[1].Run(internet.Program, "provide", sum, "--address", "http://"+r.ip+"/settings")
	said, _ := r.newHost(2).Try(internet.Program, "get", sum, "--network", internet.NetworkFile)
	if !strings.Contains(said, "it leads into your own network") {
		t.Errorf("get says %s", said)
	}
}

func sharedThroughDrops(t *testing.T, internet *testbed.Internet) {
	h := newVPNHome(t, internet)
	h.exit.Run("nft", "add rule inet filter prerouting iifname eth0 tcp dport 8080 dnat ip to 10.8.0.2; "+
		"add rule inet filter forward ct status dnat accept")
	h.drop()
	h.Node = internet.StartNode(h.Host, "--interface", "tun0")
	sum := startSharing(t, internet, h.Host)
	h.hide(sum)
	h.Run("sh", "-ec", "mkdir other; echo other >other/file")
	if said, err := h.Try(internet.Program, "share", "other", "--once"); err == nil || !strings.Contains(said, "withheld") {
		t.Errorf("a share whose node has no line has ended with %v: %s", err, said)
	}
	for range 2 {
		h.dig("tun0")
		h.connect()
		h.Await(lanternway.Client)
		timed(t, "the file is fetched through the VPN", func() bool {
			got, err := internet.Members[0].Try(internet.Program, "get", sum, "-o", "-")
			return err == nil && got == t.Name()
		})
		h.drop()
	}
}

// sharedWhileTheNodeChanges has a node come back in a VPN and without its store, after a file has been deleted.
func sharedWhileTheNodeChanges(t *testing.T, internet *testbed.Internet) {
	h := newVPNHome(t, internet)
	h.exit.Run("nft", "add rule inet filter prerouting iifname eth0 tcp dport 8080 dnat ip to 10.8.0.2; "+
		"add rule inet filter forward ct status dnat accept")
	h.connect()
	h.startNode("--data", "data")
	kept := startSharing(t, internet, h.Host)
	write(t, h.Host, "pub/deleted", []byte("deleted"))
	deleted := fmt.Sprintf("%x", sha256.Sum256([]byte("deleted")))
	h.confirm(h.exit)
	find := func(sum string) string {
		said, _ := internet.Members[0].Try(internet.Program, "find", sum)
		return said
	}
	timed(t, "the file is found", func() bool { return strings.Contains(find(deleted), "8080") })
	write(t, h.Host, "pub/later", []byte("later")) // Once this is found, the command knows of the confirmation.
	later := fmt.Sprintf("%x", sha256.Sum256([]byte("later")))
	timed(t, "a later one is found", func() bool { return strings.Contains(find(later), "8080") })
	servesAtHome := func() bool {
		response, err := h.HTTP().Get("http://192.168.1.2:8080/" + kept)
		return err == nil && response.Body.Close() == nil
	}
	if !servesAtHome() {
		t.Fatal("it serves by one interface only from the start")
	}

	h.Process.Kill()
	h.Process.Wait()
	h.Run("sh", "-ec", "rm pub/deleted; find data -type f ! -name 'identity*' -delete")
	h.startNode("--data", "data", "--interface", "tun0")
	timed(t, "the deleted file is withdrawn", func() bool { return strings.Contains(find(deleted), "not found") })
	timed(t, "the other is served only through the VPN", func() bool {
		got, err := internet.Members[0].Try(internet.Program, "get", kept, "-o", "-")
		return err == nil && got == t.Name() && !servesAtHome()
	})
}
