package web_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

var nodes = flag.Int("nodes", 10, "the size of the network in TestEveryday")

const searchBox = "#search [name=key]"

func TestEveryday(t *testing.T) {
	network := testnet(t, *nodes)
	node := network[len(network)-1]
	for i := range 9 {
		provide(t, node, keyNumber(i), "/ip4/0.0.0.0/tcp/6881", time.Duration(3+2*i)*time.Hour)
	}
	must(t, node.SetNames(map[lanternway.Key]string{keyNumber(0): "holiday.mkv", keyNumber(1): "films/1928/" + strings.Repeat("Steamboat_Willie_", 5) + ".mkv"}))
	popular := keyNumber(100)
	for i, owner := range network[:3] {
		provide(t, owner, popular, fmt.Sprintf("/ip4/192.0.2.%d/tcp/6881", 7+i*31), time.Duration(5+7*i)*time.Hour)
	}
	server := listen(t, "")
	b := open(t, server.URL())
	b.shows("h1", "Waiting for the node")
	server.Open(api.Routes(node))

	b.shows("h1", "Reachable and serving")
	b.shows("#facts", node.Addr().String())
	b.shows("#answer", "you looked for yourself")
	b.shows("#health", "About ")
	b.shows("#cost", "of traffic")
	b.shows("#held", "expires in")
	b.shows("#published", "And 3 others")
	b.shows("#published li", keyNumber(0).String()[:8])
	b.shows("#published li", "renews within 3 hours")
	b.shows("#published li", "holiday.mkv")

	b.enter(searchBox, popular.String())
	b.shows("#answer", "3 peers have it")
	b.shows("#answer", "/ip4/192.0.2.7/tcp/6881")
	b.shows("#answer", fmt.Sprintf("asking %d questions", b.count("#paths .peer")))
	b.shows("#paths", "had the answer")
	b.fits("everyday")
	b.portray("readme", "#lookup")

	b.do(chromedp.Click(chromedp.CSS("#answer button")))
	b.shows("#answer", "Found that peer")
	b.do(chromedp.Click(chromedp.CSS("#published button")))
	b.shows("#answer", "1 peer has it")
	b.shows("#answer .presence.online", "online")
	b.enter(searchBox, "magnet:?xt=urn:btih:c12fe1c06bba254a9dc9f519b335aa7c1367a88a&tr=http://127.0.0.1/announce")
	b.shows("#answer", "Nobody has a live record")
	const version2 = "0000000000000000000000000000000000000003000000000000000000000000"
	torrent, _ := lanternway.ParseKey(version2[:40])
	provide(t, node, torrent, "/ip4/0.0.0.0/tcp/6881", time.Hour)
	b.enter(searchBox, version2)
	b.shows("#answer", "1 peer has it")
	b.enter(searchBox, "nonsense")
	b.shows("#answer", "That is not a key")

	must(t, server.Close())
	b.shows("h1", "The node does not answer")
}

func TestStrangersWordsAreOnlyText(t *testing.T) {
	const markup = `<img src=x onerror="document.title='owned'">`
	network := testnet(t, 8)
	provide(t, network[0], keyNumber(0), "/dns/"+markup+"\u202e"+strings.Repeat("w", 100), time.Hour)
	server := listen(t, "")
	server.Open(api.Routes(network[1]))
	b := open(t, server.URL())

	b.shows("#held", markup+"\ufffd")
	b.enter(searchBox, keyNumber(0).String())
	b.shows("#answer", markup+"\ufffd")
	b.fits("stranger")
	b.enter(searchBox, markup)
	b.shows("#answer", "<img src=x")
	if n := b.count("main img"); n > 0 {
		t.Errorf("%d of those became elements", n)
	}
}

func TestToken(t *testing.T) {
	server := listen(t, "sesame")
	server.Open(api.Routes(testnet(t, 8)[0]))
	// The browser takes this name for loopback, and the node for another machine's.
	b := open(t, strings.Replace(server.URL(), "127.0.0.1", "nas.localhost", 1))

	b.shows("h1", "needs its token")
	b.fits("token")
	b.enter("#token", "barley")
	b.shows("h1", "That is not the token")
	b.enter("#token", "sesame")
	b.shows("#answer", "you looked for yourself")
	b.do(chromedp.Reload())
	b.shows("h1", "Reachable and serving")
}

// What a small, honest network never shows is staged: an archivist behind a
// router, whose lookups meet every kind of peer.
func TestBadDay(t *testing.T) {
	status := api.Status{
		Network: strings.Repeat("a long name ", 9), Role: lanternway.Client, Contacts: 312, NetworkSize: 1_987_654,
		Listen: "/ip6/::/udp/7500", Addresses: []string{"/ip4/198.51.100.23/udp/7500", "/ip6/2001:db8:85a3:8d3:1319:8a2e:370:7348/udp/7500"},
		Published: 100_001, Time: time.Now(), UptimeSeconds: 9e5, MemoryBytes: 9e7, Received: api.Traffic{Bytes: 3e9},
		Sent:    map[string]api.Traffic{"lookup": {Bytes: 4e8}, "publish": {Bytes: 9e8}, "renewal": {Bytes: 6e9}, "table": {Bytes: 1e8}},
		Dropped: map[string]uint64{"forged": 1234},
		Diagnosis: []api.Finding{
			{Level: "warning", Title: "Connected, but not reachable", Detail: "Strangers cannot reach this node.", Fix: "Forward UDP port 7500."},
			{Level: "problem", Title: "The disk is full or failing", Detail: "The node takes no new records.", Fix: "Free some space."},
		},
	}
	timedOut := func(steps int) *api.Problem {
		p := api.ProblemOf(lanternway.ErrTimedOut)
		p.Report = api.Report{Cost: api.Traffic{Bytes: 31_000}, Steps: stagedSteps(steps)}
		return p
	}
	mux := http.NewServeMux()
	for path, document := range map[string]any{
		"/v1/blocked": api.Blocked{Peers: []lanternway.PeerKey{}}, api.ProgramsPath: map[string]any{},
		"/v1/providers/walled": api.Answer{Records: []api.Record{{
			Addresses: []string{}, Reach: lanternway.Unreachable, Advice: lanternway.BothRoutersChangePorts.Advice(),
		}}},
		"/v1/status": status, "/v1/held": api.Held{Records: []api.Record{}},
		"/v1/published": api.Published{Total: 100_000, Publications: []api.Publication{{Key: keyNumber(0)}}},
		"/v1/peers/":    timedOut(45), "/v1/providers/": timedOut(2000),
	} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(document) })
	}
	server := listen(t, "")
	server.Open(mux)
	b := open(t, server.URL())

	b.shows("#diagnosis", "Forward UDP port 7500")
	b.shows("#diagnosis", "Free some space")
	b.shows("#health", "About 2 million")
	b.shows("#last-lookup", "3 of 45")
	b.shows("#published", "And 99,999 others")
	b.shows("#published", "not saved yet")
	b.shows("#answer", "45 questions over 17 paths")
	b.shows("#paths", "2 lied")
	b.fits("bad-day")

	b.do(chromedp.Click(chromedp.CSS("#steps summary")), chromedp.Click(chromedp.CSS("#paths .peer:has(.impostor)")))
	b.shows("#paths figcaption", "had a false identity")
	if traced := b.count("#paths .peer.traced"); traced != 2 {
		t.Errorf("%d peers are picked out, want the impostor and its namer", traced)
	}
	b.fits("traced")

	b.enter(searchBox, "walled")
	b.shows("#answer", "Cannot be reached: both your router and theirs change ports")
	b.enter(searchBox, "crowded")
	b.shows("#steps", "The first 300 of 2,000 steps")
}

// stagedSteps has 17 paths of up to three steps, and then more holders at their ends.
func stagedSteps(n int) (steps []api.Step) {
	odd := map[int]string{3: "silent", 15: "lied", 9: "waiting", 19: "impostor", 22: "stale", 26: "silent", 30: "refused", 37: "lied", 41: "waiting"}
	for i := range n {
		s := api.Step{Peer: sha256.Sum256([]byte{byte(i)}), Address: fmt.Sprintf("/ip4/203.0.113.%d/udp/7500", i%256), AskedMS: float64(9 * i), TookMS: 80}
		switch {
		case i < 17:
			s.Path, s.By, s.Named, s.Outcome = i, -1, 24, "routed"
		case i < 34:
			s.By = []int{0, 1, 2, 4, 5, 7, 8, 11, 12, 13, 16, 17, 18, 21, 23, 24, 27}[i-17]
			s.Path, s.Outcome = steps[s.By].Path, "held"
			if s.By >= 17 {
				steps[s.By].Named, steps[s.By].Outcome = 24, "routed"
			}
		default:
			s.By = []int{20, 25, 25, 28, 31}[i%5]
			s.Path, s.Outcome = steps[s.By].Path, "held"
		}
		if outcome, ok := odd[i]; ok {
			s.Outcome = outcome
		}
		steps = append(steps, s)
	}
	return steps
}

func testnet(t *testing.T, nodes int) []*lanternway.Node {
	network, err := lanternway.StartTestnet(t.Context(), nodes)
	must(t, err)
	t.Cleanup(func() { network.Close() })
	return network.Nodes
}

func listen(t *testing.T, token string) *api.Server {
	server, err := api.Listen("127.0.0.1:0", token, slog.Default())
	must(t, err)
	t.Cleanup(func() { server.Close() })
	return server
}

func keyNumber(i int) lanternway.Key {
	key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
	return key
}

func provide(t *testing.T, n *lanternway.Node, key lanternway.Key, address string, lifetime time.Duration) {
	_, err := n.Provide(t.Context(), key, lanternway.Offer{Addresses: []multiaddr.Multiaddr{multiaddr.StringCast(address)}, Lifetime: lifetime})
	must(t, err)
}
