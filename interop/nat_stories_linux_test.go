package interop

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/lab/testbed"
)

func TestIntroductions(t *testing.T) {
	t.Parallel()
	internet := testbed.NewInternet(t)
	var all sync.WaitGroup
	for name, tell := range map[string]story{
		"Kubo finds a member's relay":            kuboFindsARelay,
		"Transmission waits for its seeder":      seederComesLater("qBittorrent", "Transmission"),
		"qBittorrent waits for its seeder":       seederComesLater("qBittorrent", "qBittorrent"),
		"qBittorrent waits for Transmission":     seederComesLater("Transmission", "qBittorrent"),
		"a hidden Transmission calls nobody":     hiddenReader("Transmission"),
		"a hidden Kubo calls nobody":             hiddenReader("Kubo"),
		"a hidden Transmission answers no calls": hiddenSeeder,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(t, internet) }) })
	}
	all.Wait()
}

func kuboFindsARelay(t *testing.T, internet *testbed.Internet) {
	kuboBehind := func(kind natKind, flags ...string) (kuboSharer, *router) {
		r := newNAT(t, internet, kind, false)
		return attachKubo(t, internet, startBehind(r, kind), flags...).start(), r
	}
	_, open := kuboBehind(forwards, "--relay")
	awaitFound(t, internet, ipfs.RelayCID.String(), open.ip)
	from, _ := kuboBehind(keeps)
	to, _ := kuboBehind(keeps)
	if !strings.Contains(from.attached, "and 1 relay.") {
		t.Fatal(from.attached)
	}
	for _, k := range []kuboSharer{from, to} {
		timed(t, "Kubo has a place at the relay", func() bool { return strings.Contains(k.Run(k.ipfs, "id"), "/p2p-circuit") })
	}
	file := from.share()
	awaitFound(t, internet, file.key, "/p2p-circuit")
	from.Stop() // Without its node there is no introduction, and only the relay can bring the two together.
	to.fetch(file)
	timed(t, "the file has arrived", func() bool { return file.hasArrivedAt(to.Host) })

	to.Run(to.lanternway, "attach", "kubo", "--undo")
	if config := to.Run(to.ipfs, "config", "show"); strings.Contains(config, "lanternway") || strings.Contains(config, open.ip) {
		t.Errorf("after --undo Kubo's settings are %s", config)
	}
	to.Run(to.ipfs, "shutdown")
	timed(t, "Kubo has stopped", func() bool { return to.Run("find", ".ipfs", "-name", "repo.lock", "-o", "-name", "api") == "" })
	to.start()
}

// seederComesLater has no open port on either side, and a downloader that announces only once.
func seederComesLater(seeding, program string) story {
	return func(t *testing.T, internet *testbed.Internet) {
		from, to, file := newNAT(t, internet, keeps, false), newNAT(t, internet, keeps, false), sharedTorrent()
		seeder, node := sharers[seeding](from, startBehind(from, keeps)), startBehind(to, keeps)
		sharers[program](to, node).fetch(file)
		awaitFound(t, internet, file.key, to.ip)
		time.Sleep(3 * time.Second)
		stopAnnounces(node.Host)
		switch seeder := seeder.(type) {
		case qBittorrentSharer:
			seeder.seed(file.asAttached())
		case transmissionSharer:
			seeder.seed(file)
		}
		timed(t, "the file has arrived", func() bool { return file.hasArrivedAt(node.Host) })
	}
}

// expectNothingFrom fails the test if a packet comes to r from a port at other, up to some seconds after act.
// Other ports do not count: any node may be asked to test another's router, from a port of its own.
func (r *router) expectNothingFrom(other *router, port int, act func()) {
	r.Run("nft", fmt.Sprintf("table ip spy { chain in { type filter hook prerouting priority -300; ip saddr %s udp sport %d counter; }; }", other.ip, port))
	act()
	time.Sleep(5 * time.Second)
	if counted := r.Run("nft", "list table ip spy"); !strings.Contains(counted, "packets 0 ") {
		r.t.Error(counted)
	}
}

// hiddenReader has a program in a VPN fetch a file, while its node goes out by the home's line.
func hiddenReader(program string) story {
	return func(t *testing.T, internet *testbed.Internet) {
		r, h := newNAT(t, internet, keeps, false), newVPNHome(t, internet)
		file := sharers[program](r, startBehind(r, keeps)).share()
		awaitFound(t, internet, file.key, r.ip)
		h.startNode()
		h.routeTheTunnelsAddress()
		var reader sharer
		if program == "Kubo" {
			k := attachKubo(t, internet, h.Node)
			k.Run(k.ipfs, "config", "--json", "Addresses.Swarm", `["/ip4/10.8.0.2/udp/4001/quic-v1"]`)
			reader = k.start()
			// Kubo itself dials by the home's line unless a firewall stops it.
			h.Run("nft", "table ip vpn { chain out { type filter hook output priority 0; oifname eth0 th sport != 7500 drop; }; }")
		} else {
			reader = startTransmission(t, h.Host, "10.8.0.2")
		}
		r.expectNothingFrom(h.own, testbed.Port, func() {
			reader.fetch(file)
			time.Sleep(3 * time.Second)
			reader.share() // Only a program with a lease is listed.
			h.expectWithheld("bound")
		})
	}
}

func (h *vpnHome) routeTheTunnelsAddress() {
	h.Run("sh", "-ec", "ip route add default via 10.8.0.1 table 100; ip rule add from 10.8.0.2 table 100")
}

// hiddenSeeder has the user provide by hand what a client in a VPN also seeds. A dial would tie the two together.
func hiddenSeeder(t *testing.T, internet *testbed.Internet) {
	r, h := newNAT(t, internet, keeps, false), newVPNHome(t, internet)
	caller := startBehind(r, keeps)
	h.startNode()
	h.routeTheTunnelsAddress()
	file := startTransmission(t, h.Host, "10.8.0.2").share()
	h.expectWithheld("bound")
	h.Run(internet.Program, "provide", file.key, "--address", "/ip4/0.0.0.0/tcp/6881")
	// The client would otherwise hear of the caller from its tracker, as of any peer.
	stopAnnounces(h.Host)
	r.expectNothingFrom(h.exit, 6881, func() {
		hash := ""
		for i := 0; i < len(file.key); i += 2 {
			hash += "%" + file.key[i:i+2]
		}
		response, err := caller.HTTP().Get(fmt.Sprint(announceURL, "?port=6881&left=1&info_hash=", hash))
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatal(response, err)
		}
		timed(t, "the nodes have met", func() bool {
			flows, _ := h.own.Try("conntrack", "--dump", "--orig-dst", r.ip)
			return strings.Contains(flows, "dport=7500")
		})
	})
}
