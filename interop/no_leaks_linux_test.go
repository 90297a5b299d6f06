package interop

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/lab/testbed"
)

// TestNoLeaks holds real clients to the promise that no reader is led to the home of a program that hides it.
// A reader watches throughout each story, and every node has its default settings unless the story says otherwise.
func TestNoLeaks(t *testing.T) {
	internet := testbed.NewInternet(t)
	const tcp, quic = `["/ip4/10.8.0.2/tcp/4001"]`, `["/ip4/10.8.0.2/udp/4001/quic-v1"]`
	const swarm, announce, gateway = "Addresses.Swarm", "Addresses.Announce", "Addresses.Gateway"
	const exit, far = `["/ip4/<node>/tcp/51234"]`, `["/ip4/198.18.250.1/tcp/40123"]`
	var all sync.WaitGroup
	for name, tell := range map[string]func(*vpnHome){
		"Kubo in a VPN":                   kuboAlone(swarm, `["/ip4/10.8.0.2/tcp/4001", "/ip6/::/tcp/4001"]`),
		"Kubo in a VPN, by QUIC":          kuboAlone(swarm, quic),
		"Kubo in a VPN names its exit":    kuboAlone(swarm, tcp, announce, far),
		"Kubo in a VPN adds its exit":     kuboAlone(swarm, tcp, "Addresses.AppendAnnounce", far),
		"Kubo in a VPN has a DNS name":    kuboAlone(swarm, tcp, announce, `["/dns4/home.example.org/tcp/443"]`),
		"Kubo moves into a VPN":           kuboMovesIntoAVPN,
		"Kubo first calls after the drop": kuboFirstCallsAfterTheDrop,
		"Kubo has a relay at home":        kuboHasARelayAtHome,
		"a founder invites from a VPN":    founderInvites,
		"a founder invites from IPsec":    founderInvitesFromIPsec,
		"the VPN comes up under the node": vpnComesUp,
		"--interface":                     nodeBoundToTheVPN,
		"the node restarts outside":       nodeRestartsOutside,

		"drops: Kubo":                         kuboThroughDrops(swarm, tcp),
		"drops: Kubo bound to nothing":        kuboThroughDrops(swarm, `["/ip4/0.0.0.0/tcp/4001"]`),
		"drops: Kubo announces its exit":      kuboThroughDrops(swarm, tcp, announce, exit),
		"drops: Kubo has its gateway at home": kuboThroughDrops(swarm, tcp, announce, exit, gateway, `"/ip4/192.168.1.2/tcp/8080"`),
		"drops: Kubo by QUIC":                 kuboThroughDrops(swarm, quic, announce, exit, gateway, `"/ip4/0.0.0.0/tcp/8080"`),
		"drops: qBittorrent":                  qBittorrentThroughDrops("tun0"),
		"drops: qBittorrent bound to nothing": qBittorrentThroughDrops(""),
		"drops: the home has a forwarded port": func(h *vpnHome) {
			h.own.forward()
			kuboThroughDrops(swarm, tcp)(h)
		},
		"drops: Transmission": transmissionThroughDrops,

		"a VPN by firewall mark":        aria2InItsOwnVPN("marked", markRules),
		"a VPN by user":                 aria2InItsOwnVPN("routed", "ip rule add uidrange 65534-65534 table 100"),
		"a VPN by port":                 aria2InItsOwnVPN("marked", "ip rule add sport 6881 table 100"),
		"the node is left out by mark":  nodeLeftOutByMark,
		"a client is left out by mark":  clientLeftOutByMark,
		"programs are left out by mark": programsLeftOutByMark,
		"a node without privileges":     nodeWithoutPrivileges,
		"a client behind a proxy":       aria2BehindAProxy,
		"a stranger's URL by a proxy":   strangersURLByAProxy,
		"the user's word":               usersWord,
		"a namespace and a forwarder":   clientsInANamespace,
		"drops: 100 torrents":           libraryThroughADrop,
		"a VPN without an interface":    vpnWithoutAnInterface,
		"a VPN without reserved ranges": vpnWithoutReservedRanges,
		"WireGuard's rules":             wireGuardsRules,
		"qBittorrent in a VPN":          qBittorrentAlone,
		"every door checks the way out": waysOut,

		"no tunnel, beside Docker's bridge":   dockersBridge,
		"a VPN that has gone before any call": vpnGoesBeforeAnyCall,
		"any address, and then a VPN":         anyThenAVPN,
		"a VPN for only the members":          vpnForOnlyTheMembers,
		"IPsec maps no port at home":          ipsecMapsNoPort,
		"an unknown client's forgery":         unknownClientsForgery,
		"a PPP VPN beside two lines":          pppBesideTwoLines,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(newVPNHome(t, internet)) }) })
	}
	all.Wait()
}

const markRules = `ip rule add fwmark 1 table 100
	nft 'add table ip vpn; add chain ip vpn out { type route hook output priority 0; }; add rule ip vpn out meta skuid 65534 meta mark set 1'`

// A vpnHome is a machine behind its own router, with a tunnel to another router that stands for a VPN's exit.
// At first the tunnel is there, and nothing is routed into it.
type vpnHome struct {
	*testbed.Node
	t         *testing.T
	internet  *testbed.Internet
	own, exit *router
	tunnel    *testbed.Switch
	device    string

	mu     sync.Mutex
	hidden []lanternway.Key
}

func newVPNHome(t *testing.T, internet *testbed.Internet) *vpnHome {
	h := &vpnHome{t: t, internet: internet, own: newRouter(t, internet), exit: newRouter(t, internet), tunnel: testbed.NewSwitch(t)}
	h.Node = &testbed.Node{Host: h.own.newHost(2)}
	h.exit.Plug(h.tunnel, "tun0", "10.8.0.1/24")
	h.exit.Run("nft", "add rule inet filter forward iifname tun0 accept")
	h.dig("tun0")
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(h.Try("sh", "-c", "cat .local/share/lanternway/programs.json; $0 confirm; $0 status", internet.Program))
		}
	})
	return h
}

func (h *vpnHome) dig(device string) {
	h.device = device
	h.Plug(h.tunnel, device, "10.8.0.2/24")
	h.exit.Run("ip", "neighbour", "flush", "dev", "tun0")
}

// connect routes the whole machine into the tunnel, as OpenVPN does.
func (h *vpnHome) connect() {
	h.Run("sh", "-ec", "ip route add 0.0.0.0/1 via 10.8.0.1; ip route add 128.0.0.0/1 via 10.8.0.1")
}

// drop takes the tunnel away with its routes. There is no kill switch.
func (h *vpnHome) drop() { h.Run("ip", "link", "delete", h.device) }

func (h *vpnHome) startNode(flags ...string) {
	h.Node = h.internet.StartNode(h.Host, flags...)
	h.Await(lanternway.Client)
}

// hide fails the test if a reader is led to the home by key from now on, by the record or by its owner.
func (h *vpnHome) hide(text string) lanternway.Key {
	key, err := lanternway.ParseKey(text)
	if err != nil {
		h.t.Fatal(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.hidden = append(h.hidden, key); len(h.hidden) > 1 {
		return key
	}
	var watcher sync.WaitGroup
	h.t.Cleanup(watcher.Wait)
	owner, reader := h.Key, h.internet.Members[2].API
	isOwnerAtHome := func() bool {
		peer, _ := reader.FindPeer(h.t.Context(), owner, api.Query{})
		return isAt(peer, h.own)
	}
	watcher.Go(func() {
		for ctx := h.t.Context(); ctx.Err() == nil && !h.t.Failed(); time.Sleep(300 * time.Millisecond) {
			h.mu.Lock()
			keys := slices.Clone(h.hidden)
			h.mu.Unlock()
			for _, key := range keys {
				// The owner is looked up before and after, so that it led there at the time of the record.
				ledHome := isOwnerAtHome()
				found, _ := reader.Find(ctx, key, api.Query{Online: true}) // So addresses from a heartbeat count too.
				if len(found.Records) > 0 && (isAt(found, h.own) || (ledHome && isOwnerAtHome())) {
					h.t.Errorf("a reader finds %v, and is led to the home at %s", found.Records[0].Addresses, h.own.ip)
				}
			}
		}
	})
	return key
}

func isAt(a api.Answer, r *router) bool {
	return len(a.Records) > 0 && strings.Contains(fmt.Sprint(a.Records[0].Addresses), "/"+r.ip+"/")
}

func (h *vpnHome) expectAt(r *router, keys ...lanternway.Key) {
	h.t.Helper()
	for _, key := range keys {
		timed(h.t, "the file is found at "+r.ip, func() bool {
			found, _ := h.internet.Members[0].API.Find(h.t.Context(), key, api.Query{})
			return isAt(found, r)
		})
	}
}

// expectWithheld waits until the status gives a reason, and none of keys is found.
func (h *vpnHome) expectWithheld(code string, keys ...lanternway.Key) {
	h.t.Helper()
	timed(h.t, "a program is withheld as "+code, func() bool {
		list, _ := h.API.Programs(h.t.Context())
		return slices.ContainsFunc(list.Programs, func(p egress.Program) bool {
			return p.Standing == egress.Withheld && strings.HasPrefix(p.Code, code)
		})
	})
	if said := h.Run(h.internet.Program, "status"); !strings.Contains(strings.Join(strings.Fields(said), " "), "will not publish its address") {
		h.t.Errorf("the status says %s", said)
	}
	for _, key := range keys {
		timed(h.t, "the file is not found", func() bool {
			_, err := h.internet.Members[0].API.Find(h.t.Context(), key, api.Query{})
			return errors.Is(err, lanternway.ErrNotFound)
		})
	}
}

// confirm waits until a program is withheld only because the machine has a tunnel, and runs the command that the node
// gives for that, which must name r's address and no other.
func (h *vpnHome) confirm(r *router) {
	h.t.Helper()
	var name string
	timed(h.t, "a program can be confirmed at "+r.ip, func() bool {
		list, _ := h.API.Programs(h.t.Context())
		return slices.ContainsFunc(list.Programs, func(p egress.Program) bool {
			name = p.Name
			return p.Code == "tunnel" && strings.HasSuffix(p.Fix, fmt.Sprintf(`"lanternway confirm %s %s"`, p.Name, r.ip))
		})
	})
	h.Run(h.internet.Program, "confirm", name, r.ip)
}

// expectNothingPublished gives a leak some seconds in which to show.
func (h *vpnHome) expectNothingPublished() {
	h.t.Helper()
	time.Sleep(3 * time.Second)
	if page, err := h.API.Library(h.t.Context(), ""); err != nil || page.Total > 0 {
		h.t.Errorf("the node publishes %+v (%v)", page, err)
	}
}

func (h *vpnHome) startKubo(settings ...string) (stop func()) {
	prepareKubo(h.t, h.Node)
	return startKubo(h.t, h.Node, settings...)
}

func (h *vpnHome) addToKubo() lanternway.Key {
	randomFile(h.t, h.Host, "file")
	key := h.hide(h.Run(tool(h.t, "ipfs"), "add", "--quieter", "--only-hash", "file"))
	h.Run(tool(h.t, "ipfs"), "add", "file")
	return key
}

// goThroughDrops has the VPN that the node and a program share drop and return, the second time under another name.
// add gives the program another file, and returns its key if that is to be found once the VPN is back.
func (h *vpnHome) goThroughDrops(add func() lanternway.Key, whileDown bool) {
	keys := []lanternway.Key{add()}
	h.confirm(h.exit)
	h.expectAt(h.exit, keys...)
	for _, device := range []string{"tun0", "tun1"} {
		if h.drop(); whileDown {
			keys = append(keys, add())
		}
		h.own.expectFound(h.Node)
		if whileDown {
			keys = append(keys, add())
		}
		h.expectWithheld("", keys...)
		h.dig(device)
		h.connect()
		h.expectAt(h.exit, keys...)
	}
}

// kuboAlone has Kubo in a VPN that the node is not in, before and after that drops.
func kuboAlone(settings ...string) func(*vpnHome) {
	return func(h *vpnHome) {
		h.startNode()
		h.startKubo(settings...)
		h.expectWithheld("bound", h.addToKubo())
		h.drop()
		h.expectWithheld("bound", h.addToKubo())
		h.expectNothingPublished()
	}
}

func kuboThroughDrops(settings ...string) func(*vpnHome) {
	return func(h *vpnHome) {
		h.connect()
		h.startNode()
		h.startKubo(settings...)
		h.goThroughDrops(h.addToKubo, true)
	}
}

func kuboMovesIntoAVPN(h *vpnHome) {
	h.startNode()
	stop := h.startKubo("Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	earlier, _ := lanternway.ParseKey(h.Run(tool(h.t, "ipfs"), "add", "--quieter", "file"))
	h.confirm(h.own)
	h.expectAt(h.own, earlier)
	stop()
	startKubo(h.t, h.Node, "Addresses.Swarm", `["/ip4/10.8.0.2/tcp/4001"]`)
	h.expectWithheld("bound", h.addToKubo(), earlier)
}

// kuboFirstCallsAfterTheDrop has a node that still takes the exit for its address, and has never seen Kubo in the VPN.
func kuboFirstCallsAfterTheDrop(h *vpnHome) {
	h.connect()
	h.startNode()
	h.startKubo("Addresses.Swarm", `["/ip4/10.8.0.2/udp/4001/quic-v1"]`, "Addresses.Announce", `["/ip4/<node>/udp/51234/quic-v1"]`)
	h.drop()
	key := h.addToKubo()
	h.own.expectFound(h.Node)
	h.expectWithheld("bound", key)
}

// kuboHasARelayAtHome has the relay on a second machine, which is not in the VPN.
func kuboHasARelayAtHome(h *vpnHome) {
	const swarm, reachability = `["/ip4/0.0.0.0/tcp/4001"]`, "Internal.Libp2pForceReachability"
	h.connect()
	h.startNode()
	h.own.Run("nft", `add rule inet filter prerouting iifname eth0 tcp dport 4001 dnat ip to 192.168.1.3
		add rule inet filter forward ct status dnat accept`)
	ipfs, at := tool(h.t, "ipfs"), "/ip4/"+h.own.ip+"/tcp/4001"
	relay := &testbed.Node{Host: h.own.newHost(3), API: h.API}
	prepareKubo(h.t, relay)
	startKubo(h.t, relay, "Addresses.Swarm", swarm, "Addresses.Announce", `["`+at+`"]`, reachability, `"public"`)
	relays := `["` + at + "/p2p/" + relay.Run(ipfs, "id", "--format=<id>") + `"]`
	h.startKubo("Addresses.Swarm", swarm, "Swarm.RelayClient.StaticRelays", relays, reachability, `"private"`)
	timed(h.t, "Kubo has a place at the relay", func() bool { return strings.Contains(h.Run(ipfs, "id"), "/p2p-circuit") })
	key := h.addToKubo()
	h.confirm(h.exit)
	timed(h.t, "the file is found, and not at the home", func() bool {
		found, _ := h.internet.Members[0].API.Find(h.t.Context(), key, api.Query{})
		return len(found.Records) > 0 && !isAt(found, h.own)
	})
}

// founderInvites has a VPN that carries only IPv4, and a node that nobody has seen yet.
func founderInvites(h *vpnHome) { h.inviteAround(h.connect) }

// founderInvitesFromIPsec has the VPN's address on the home's own interface.
func founderInvitesFromIPsec(h *vpnHome) {
	h.inviteAround(func() {
		h.Run("sh", "-ec", `ip address add 10.9.0.2/32 dev eth0
			ip route add default via 192.168.1.1 src 10.9.0.2 table 220; ip rule add table 220`)
	})
}

func (h *vpnHome) inviteAround(connect func()) {
	const home = "2001:db8:100::2"
	h.Run("ip", "address", "add", home+"/64", "dev", "eth0", "nodad")
	h.Run(h.internet.Program, "network", "new", "own", "--difficulty", "1")
	h.Start(h.internet.Program, "node", "--network", "own.toml")
	namesHome := func() bool {
		said, _ := h.Try(h.internet.Program, "invite", "--json")
		return strings.Contains(said, home)
	}
	timed(h.t, "the link has the machine's address", namesHome)
	if connect(); namesHome() {
		h.t.Error("it has in the VPN too")
	}
}

// vpnComesUp has a node that still takes the home for its address when a program in the new VPN first calls.
func vpnComesUp(h *vpnHome) {
	h.startNode()
	time.Sleep(10 * time.Second) // A node that has just joined polls so often that it would move at once.
	const hash = "added-as-the-vpn-is-"
	key := h.hide(hex.EncodeToString([]byte(hash)))
	h.connect()
	h.announce("", "--interface=10.8.0.2 'http://10.8.0.2:7500/announce?port=6881&left=0&info_hash="+hash+"'")
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
}

func nodeRestartsOutside(h *vpnHome) {
	h.connect()
	h.startNode()
	stop := h.startKubo("Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	key := h.addToKubo()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	stop() // All that follows is the node's own doing.
	h.Stop()
	h.drop()
	h.startNode()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
	h.Stop()
	h.dig("tun0")
	h.connect()
	h.startNode()
	h.expectAt(h.exit, key)
}

// nodeBoundToTheVPN has the node start before its VPN, which then drops and returns. The home's router sees none of it.
func nodeBoundToTheVPN(h *vpnHome) {
	h.own.Run("nft", "add table ip spy; add chain ip spy in { type filter hook prerouting priority -300; }; add rule ip spy in iifname lan0 meta l4proto udp counter")
	h.drop()
	h.Node = h.internet.StartNode(h.Host, "--interface", "tun0")
	time.Sleep(3 * time.Second)
	h.dig("tun0")
	h.connect()
	h.Await(lanternway.Client)
	number := 0
	add := func() lanternway.Key {
		number++
		hash := fmt.Sprintf("bound-%014d", number)
		key := h.hide(hex.EncodeToString([]byte(hash)))
		h.announce("", "'"+announceURL+"?port=6881&left=0&numwant=0&info_hash="+hash+"'")
		return key
	}
	before := add()
	h.expectAt(h.exit, before)
	h.drop()
	during := add()
	time.Sleep(15 * time.Second) // It would have polled its peers twice.
	h.dig("tun0")
	h.connect()
	h.expectAt(h.exit, before, during, add())
	if seen := h.own.Run("nft", "list table ip spy"); !strings.Contains(seen, "packets 0 ") {
		h.t.Errorf("the node has sent by the home's line: %s", seen)
	}
}

func (h *vpnHome) startQBittorrent(r *router, boundTo string) *home {
	q := moveIn(h.t, r, h.Host, boundTo)
	h.Node = q.Node
	return q
}

func qBittorrentThroughDrops(boundTo string) func(*vpnHome) {
	return func(h *vpnHome) {
		h.connect()
		q, number := h.startQBittorrent(h.exit, boundTo), 0
		h.goThroughDrops(func() lanternway.Key {
			number++
			m := makeTorrent(fmt.Sprint("film-", number), version1, boundURL)
			key := h.hide(m.hash())
			q.seed(m)
			return key
		}, boundTo == "")
	}
}

func transmissionThroughDrops(h *vpnHome) {
	h.connect()
	h.startNode()
	transmission(h.t, h.Host, makeTorrent("first", version1, "").save(h.t, h.Host))
	h.goThroughDrops(func() lanternway.Key {
		m := makeTorrent(fmt.Sprint("film-", len(h.hidden)), version1, announceURL)
		key := h.hide(m.hash())
		write(h.t, h.Host, m.name, m.content)
		h.Run("transmission-remote", "127.0.0.1", "--add", m.save(h.t, h.Host))
		return key
	}, true)
}

func qBittorrentAlone(h *vpnHome) {
	h.Run("ip", "route", "add", "default", "via", "10.8.0.1", "metric", "100")
	friend, m := newHome(h.t, h.internet).reachable(), makeTorrent("hidden", version1, announceURL)
	friend.seed(m)
	q := h.startQBittorrent(h.own, "tun0")
	q.finds(m.save(h.t, h.Host), friend)
	q.open("", m)
	timed(h.t, "qBittorrent has it", func() bool { return len(q.torrents()) == 1 })
	q.attach("Nothing is published yet")
	timed(h.t, "qBittorrent shows why", func() bool { return strings.Contains(fmt.Sprint(q.trackers(m)), "put both in the same VPN") })
	q.gets(m)
	h.expectWithheld("bound")
	h.expectNothingPublished()
}

// startAria2 has a user of its own seed a torrent.
func (h *vpnHome) startAria2(flags ...string) lanternway.Key {
	m, dir := makeTorrent("film", version1, announceURL), openFolder(h.t)
	os.WriteFile(filepath.Join(dir, "film.torrent"), m.file, 0o644)
	key := h.hide(m.hash())
	h.Start("setpriv", append([]string{
		"--reuid=65534", "--pdeathsig=KILL", "env", "HOME=" + dir, "aria2c", "--no-conf", "--enable-dht=false", "--enable-dht6=false",
		"--enable-peer-exchange=false", "--bt-enable-lpd=false", "--listen-port=6881", "--dir=" + dir, filepath.Join(dir, "film.torrent"),
	}, flags...)...)
	return key
}

// openFolder returns one that every user may write to.
func openFolder(t *testing.T) string {
	dir, err := os.MkdirTemp("", "lanternway")
	if err != nil || os.Chmod(dir, 0o777) != nil {
		t.Fatal("there is no folder for another user: ", err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// aria2InItsOwnVPN has rules send only the client into the VPN. It stays withheld when the VPN takes those with it.
func aria2InItsOwnVPN(code, rules string) func(*vpnHome) {
	return func(h *vpnHome) {
		h.Run("sh", "-ec", "ip route add default via 10.8.0.1 table 100; "+rules)
		h.startNode()
		key := h.startAria2()
		h.expectWithheld(code, key)
		h.drop()
		h.expectNothingPublished()
		h.Run("ip", "rule", "delete", "table", "100")
		h.expectWithheld("left-vpn", key)
		h.expectNothingPublished()
	}
}

// wgQuick has the rules of wg-quick, which has a mark and yet takes every program.
const wgQuick = `ip route add default via 10.8.0.1 table 51820; ip rule add not fwmark 51820 table 51820
	ip rule add table main suppress_prefixlength 0`

// nodeLeftOutByMark has a VPN take every program but the node, whose routes then look like everyone's.
func nodeLeftOutByMark(h *vpnHome) {
	h.connectAllBut("65533")
	h.startNodeAs("65533")
	h.own.expectFound(h.Node)
	h.expectWithheld("tunnel", h.startAria2())
	h.expectNothingPublished()
}

func (h *vpnHome) connectAllBut(user string) {
	h.Run("sh", "-ec", wgQuick)
	h.Run("nft", `add table ip vpn; add chain ip vpn out { type route hook output priority 0; }
		add rule ip vpn out meta skuid `+user+` meta mark set 51820
		add chain ip vpn post { type nat hook postrouting priority 100; }; add rule ip vpn post oifname eth0 masquerade`)
}

// programsLeftOutByMark has the node in the VPN. Its address would not lead to them, and their dials would show the home.
func programsLeftOutByMark(h *vpnHome) {
	h.connectAllBut("{ 0, 65534 }")
	h.startNodeAs("65533")
	h.exit.expectFound(h.Node)
	h.expectWithheld("", h.startAria2())
	h.startKubo("Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	h.addToKubo()
	timed(h.t, "Kubo has called", func() bool { return strings.Contains(h.Run(h.internet.Program, "confirm"), "kubo") })
	h.expectNothingPublished()
}

// vpnWithoutAnInterface sends from an address that is added beside the link's own, as a VPN by IPsec policy does.
func vpnWithoutAnInterface(h *vpnHome) {
	h.drop()
	h.dig("eth1")
	h.Run("sh", "-ec", `ip address add 10.8.0.9/32 dev eth1
		ip route add default via 10.8.0.1 src 10.8.0.9 table 220; ip rule add table 220`)
	h.startNode()
	key := h.startAria2()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
}

// vpnWithoutReservedRanges leaves the range for documents to the home's router.
func vpnWithoutReservedRanges(h *vpnHome) {
	h.Run("ip", "route", "add", "192.0.2.0/24", "via", "192.168.1.1")
	h.connect()
	h.startNode()
	key := h.startAria2()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
}

// clientLeftOutByMark has the node in the VPN, whose address does not lead to the client. To confirm another
// program does not publish it.
func clientLeftOutByMark(h *vpnHome) {
	h.connectAllBut("65534")
	h.startNode()
	left := h.startAria2()
	h.expectWithheld("tunnel", left)
	h.expectNothingPublished()
	h.startKubo("Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	key := h.addToKubo()
	timed(h.t, "Kubo has called", func() bool { return strings.Contains(h.Run(h.internet.Program, "confirm"), "kubo") })
	h.Run(h.internet.Program, "confirm", "kubo", h.exit.ip)
	h.expectAt(h.exit, key)
	h.expectWithheld("tunnel", left)
}

// startNodeAs starts the node as a user who may look into no other's processes, as the Debian service's may not.
func (h *vpnHome) startNodeAs(user string, flags ...string) {
	dir := openFolder(h.t)
	h.Run("install", h.internet.Program, h.internet.NetworkFile, dir)
	h.Start("setpriv", append([]string{"--reuid=" + user, "--pdeathsig=KILL", dir + "/lanternway", "node", dir + "/club.toml", "--data", dir + "/data"}, flags...)...)
	h.API = &api.Client{URL: "http://" + api.DefaultAddr, HTTP: h.HTTP()}
	testbed.Eventually(h.t, "the node has joined", func() bool {
		s, err := h.API.Status(h.t.Context())
		h.Key = s.Peer
		return err == nil && s.Published > 0 && s.Unsaved == 0
	})
}

func nodeWithoutPrivileges(h *vpnHome) {
	h.connect()
	h.startNodeAs("65533", "--interface", "tun0")
	h.startKubo("Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	keys := []lanternway.Key{h.startAria2(), h.addToKubo()}
	h.expectAt(h.exit, keys...)
	h.drop()
	h.dig("tun0")
	h.connect()
	h.expectAt(h.exit, append(keys, h.addToKubo())...)
}

// aria2BehindAProxy announces its real port through a proxy on the machine.
func aria2BehindAProxy(h *vpnHome) {
	h.drop()
	h.startNode()
	h.startProxy()
	h.expectWithheld("relayed", h.startAria2("--all-proxy=127.0.0.1:3128"))
	h.expectNothingPublished()
}

// strangersURLByAProxy has a tracker's URL that names a hash and an idle port, and cuts off all that the client adds.
func strangersURLByAProxy(h *vpnHome) {
	const hash = "chosen-by-a-stranger"
	h.drop()
	h.startNode()
	h.startProxy()
	key := h.hide(hex.EncodeToString([]byte(hash)))
	url := announceURL + "?info_hash=" + hash + "&port=9999&left=0#"
	h.startAria2("--all-proxy=127.0.0.1:3128", "--bt-exclude-tracker=*", "--bt-tracker="+url)
	h.expectWithheld("relayed", key)
	h.expectNothingPublished()
}

func (h *vpnHome) startProxy() {
	var listener net.Listener
	var err error
	if h.Do(func() { listener, err = net.Listen("tcp", "127.0.0.1:3128") }); err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: h.HTTP().Transport})
}

// clientsInANamespace has the VPN in a network namespace of its own, whose loopback port 7400 is forwarded to the node's.
func clientsInANamespace(h *vpnHome) {
	h.drop()
	h.startNode()
	box := testbed.NewHost(h.t)
	box.Plug(h.tunnel, "tun0", "10.8.0.3/24")
	box.Run("ip", "route", "add", "default", "via", "10.8.0.1")
	var listener net.Listener
	var err error
	if box.Do(func() { listener, err = net.Listen("tcp", api.DefaultAddr) }); err != nil {
		h.t.Fatal(err)
	}
	defer listener.Close()
	go http.Serve(listener, &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", api.DefaultAddr },
		Transport: h.HTTP().Transport,
	})
	m, inside := makeTorrent("film", version1, announceURL), &testbed.Node{Host: box, API: h.API}
	key := h.hide(m.hash())
	transmission(h.t, box, m.save(h.t, box))
	h.expectWithheld("relayed", key)
	prepareKubo(h.t, inside)
	startKubo(h.t, inside, "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	box.Run(tool(h.t, "ipfs"), "add", "file")
	timed(h.t, "Kubo has called", func() bool { return strings.Contains(h.Run(h.internet.Program, "confirm"), "kubo") })
	h.expectNothingPublished()
}

// libraryThroughADrop has more withdrawals to make than the upload cap lets out before the node knows its new address.
func libraryThroughADrop(h *vpnHome) {
	h.connect()
	q := h.startQBittorrent(h.exit, "")
	var collection []made
	var sample []lanternway.Key
	for i := range 100 {
		if collection = append(collection, makeTorrent(fmt.Sprint("old-", i), version1, boundURL)); i%10 == 9 {
			sample = append(sample, h.hide(collection[i].hash()))
		}
	}
	q.seed(collection...)
	h.confirm(h.exit)
	h.expectAt(h.exit, sample...)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", sample...)
	h.dig("tun0")
	h.connect()
	h.expectAt(h.exit, sample...)
}

// usersWord has a machine with a VPN by mark that the client is not in, which the node cannot see.
func usersWord(h *vpnHome) {
	h.Run("sh", "-ec", "ip route add default via 10.8.0.1 table 100; "+markRules)
	q, m := h.startQBittorrent(h.own, ""), makeTorrent("film", version1, "")
	key, _ := lanternway.ParseKey(m.hash())
	q.seed(m)
	q.attach("lanternway confirm qbittorrent@user0 " + h.own.ip)
	h.expectNothingPublished()
	// script gives the command a terminal, at which it asks.
	h.Run("sh", "-ec", `echo y | script -qec "$0 attach qbittorrent --user admin" /dev/null`, h.internet.Program)
	h.expectAt(h.own, key)

	h.Stop()
	h.own.move(h.own.ip + "0")
	h.startNode()
	h.expectWithheld("marked", key)
	if said, err := h.Try(h.internet.Program, "confirm", "qbittorrent", h.exit.ip); err == nil || !strings.Contains(said, h.own.ip) {
		h.t.Errorf("a wrong address is answered with %s", said)
	}
	q.lanternway("published on your word", "confirm", "qbittorrent", h.own.ip)
	h.expectAt(h.own, key)
	h.Run(h.internet.Program, "confirm", "--undo", "qbittorrent")
	h.expectWithheld("marked", key)
}

func wireGuardsRules(h *vpnHome) {
	h.Run("sh", "-ec", wgQuick)
	h.startNode()
	key := h.startAria2()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
}

// announce has aria2 fetch a URL, and returns the answer. as is a command under which to run it.
func (h *vpnHome) announce(as, args string) string {
	answer, _ := h.Try("sh", "-c", `cd $0; export HOME=$0; `+as+` aria2c --no-conf --quiet --out=answer `+args+`; cat answer`, openFolder(h.t))
	return answer
}

// waysOut has announces come by the API's port from a machine with a VPN that the node is not in.
func waysOut(h *vpnHome) {
	h.Run("sh", "-ec", "ip route add default via 10.8.0.1 table 100; ip rule add uidrange 65534-65534 table 100")
	h.startNode("--api", "0.0.0.0:7400", "--token-file", "token")
	token, _ := os.ReadFile(filepath.Join(h.Dir, "token"))
	const hash = "hidden-7890123456789"
	const query = "/announce?port=6881&numwant=0&info_hash="
	const byLoopback = "http://127.0.0.1:7400" + query
	h.hide(hex.EncodeToString([]byte(hash)))
	for _, c := range [][2]string{
		{"setpriv --reuid=65534", "'" + byLoopback + hash + "'"},
		{"", "--interface=10.8.0.2 '" + byLoopback + hash + "'"},
		{"", "--interface=10.8.0.2 'http://192.168.1.2:7400" + query + hash + "&token=" + strings.TrimSpace(string(token)) + "'"},
	} {
		if got := h.announce(c[0], c[1]); !strings.Contains(got, "put both in the same VPN") || !strings.Contains(got, "8:interval") {
			h.t.Errorf("%s got %q", c, got)
		}
	}
	// The home link is down, and the VPN's interface stays.
	h.Run("ip", "route", "delete", "default")
	h.announce("", "--interface=10.8.0.2 '"+byLoopback+hash+"'")
	h.Run("ip", "route", "add", "default", "via", "192.168.1.1")
	h.expectNothingPublished()

	// Other clients with the same name and port are published, and bring nothing of the first with them.
	for i, c := range [][2]string{{"", "--interface=192.168.1.2"}, {"setpriv --reuid=65533", ""}} {
		open := fmt.Sprintf("%020d", i)
		h.announce(c[0], c[1]+" '"+byLoopback+open+"'")
		h.confirm(h.own)
		if got := h.announce(c[0], c[1]+" '"+byLoopback+open+"'"); !strings.Contains(got, "8:interval") || strings.Contains(got, "warning") {
			h.t.Errorf("%s got %q", c, got)
		}
		key, _ := lanternway.ParseKey(hex.EncodeToString([]byte(open)))
		h.expectAt(h.own, key)
	}
}
