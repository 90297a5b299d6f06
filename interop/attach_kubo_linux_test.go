package interop

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/testbed"
)

// kuboResumes has a reader that has the start of a file and no connection, and so looks for the next block.
// The seeder's user had turned providing off, and has a setting with which Kubo takes no custom router.
func kuboResumes(t *testing.T, internet *testbed.Internet) {
	h, ipfs := join(t, internet), tool(t, "ipfs")
	h.Run(ipfs, "init", "--profile=autoconf-off,announce-off")
	h.Run(ipfs, "config", "--json", "Routing.AcceleratedDHTClient", "true")
	h.Run(ipfs, "config", "--json", "Discovery.MDNS.Enabled", "false")
	from, to := attachKubo(t, internet, h).start(), attachKubo(t, internet, join(t, internet)).start()
	randomFile(t, from.Host, "file")
	cid := from.Run(ipfs, "add", "--quieter", "file")
	awaitFound(t, internet, cid, "/ip4/")
	to.Run(ipfs, "--timeout=60s", "block", "stat", cid)
	for peer := range strings.FieldsSeq(to.Run(ipfs, "swarm", "peers")) {
		to.Try(ipfs, "swarm", "disconnect", peer)
	}
	to.Run(ipfs, "--timeout=90s", "get", "--output", "file", cid)
}

func kubosSettingsStayAndComeBack(t *testing.T, internet *testbed.Internet) {
	const peer = "/ip4/198.18.9.1/udp/4001/quic-v1/p2p/12D3KooWK99VoVxNE7XzyBwXEzW7xhK7Gpv85r9F3V3fyKSUKPH5"
	h, ipfs := join(t, internet), tool(t, "ipfs")
	h.Run(ipfs, "init") // Its daemon is never started.
	kept := map[string]string{"Provide.Strategy": "pinned+mfs", "Internal.Libp2pForceReachability": "public"}
	for name, value := range kept {
		h.Run(ipfs, "config", name, value)
	}
	h.Run(ipfs, "config", "--json", "Bootstrap", `["auto", "`+peer+`"]`)
	h.Run(ipfs, "config", "--json", "Routing", strings.ReplaceAll(routing, "lanternway", "mine"))
	before := settingsIn(t, h.Run(ipfs, "config", "show"))

	attachKubo(t, internet, h)
	attachKubo(t, internet, h)
	kept["Bootstrap"] = peer
	kept["Ipns.RepublishPeriod"] = "1m0s" // That makes up for a name which the node has missed.
	for name, value := range kept {
		if got := h.Run(ipfs, "config", name); !strings.Contains(got, value) || strings.Contains(got, "auto") {
			t.Errorf("once Kubo is attached, %s is %s", name, got)
		}
	}
	attachKubo(t, internet, h, "--undo")
	if after := settingsIn(t, h.Run(ipfs, "config", "show")); after != before {
		t.Errorf("the settings were %s, and after --undo are %s", before, after)
	}
}

// settingsIn leaves out those that are null or empty, which to Kubo is the same as unset.
func settingsIn(t *testing.T, config string) string {
	var all map[string]any
	if err := json.Unmarshal([]byte(config), &all); err != nil {
		t.Fatal(err)
	}
	var prune func(map[string]any)
	prune = func(section map[string]any) {
		for name, value := range section {
			if inner, ok := value.(map[string]any); ok {
				prune(inner)
			} else if value == nil || fmt.Sprint(value) == "[]" {
				delete(section, name)
			}
		}
	}
	prune(all)
	return fmt.Sprint(all)
}

// aFileInAFolderIsFound has a Kubo with a password on its RPC API, which the node needs in order to list folders.
func aFileInAFolderIsFound(t *testing.T, internet *testbed.Internet) {
	h, ipfs := join(t, internet), tool(t, "ipfs")
	h.Run(ipfs, "init", "--profile=autoconf-off")
	h.Run(ipfs, "config", "--json", "Discovery.MDNS.Enabled", "false")
	h.Run(ipfs, "config", "--json", "API.Authorizations", `{"me": {"AuthSecret": "sesame", "AllowedPaths": ["/api/v0"]}}`)
	before := h.Run(ipfs, "config", "API")
	attachKubo(t, internet, h)
	attachKubo(t, internet, h, "--undo")
	if after := h.Run(ipfs, "config", "API"); after != before {
		t.Errorf("the RPC API had %s, and after --undo has %s", before, after)
	}
	attachKubo(t, internet, h)
	h.Start(ipfs, "daemon")
	h.Run("sh", "-ec", "mkdir -p album/side; echo a > album/side/song; echo b > single")
	testbed.Eventually(t, "Kubo runs", func() bool {
		// A command that comes before the daemon has written this file takes the lock that the daemon needs.
		_, err := h.Try("sh", "-c", `test -e "$HOME/.ipfs/api" && "$0" --api-auth=sesame swarm peers`, ipfs)
		return err == nil
	})
	added := h.Run(ipfs, "--api-auth=sesame", "add", "--recursive", "--quiet", "album", "single")
	for cid := range strings.FieldsSeq(added) {
		awaitFound(t, internet, cid, "/ip4/")
	}
}
