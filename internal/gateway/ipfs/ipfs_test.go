package ipfs

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

// The CIDs of one block, as Kubo provides it and as it looks for it.
const (
	rawCID = "bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy"
	dagCID = "bafybeigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy"
)

var (
	kuboKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	kubo    = peerIDOf(lanternway.PeerKey(kuboKey.Public().(ed25519.PublicKey))).String()
)

// maxKeys is the room that a door has in these tests.
const maxKeys = 1000

// A fakeNode is at 192.0.2.1 in a public network, and finds what it is given.
type fakeNode struct {
	providers, peers lanternway.Answer
	failure          error
	offers           chan lanternway.Offer
	// takes is how long a publish does, and maxLifetime the network's if it is not the default.
	takes, maxLifetime time.Duration
	// absent, if set, is what it says of a key without records.
	absent error
	// name is the IPNS record that it finds.
	name string
	// byHand are the addresses that the user has given under every key.
	byHand []multiaddr.Multiaddr
}

func (n *fakeNode) Key() lanternway.PeerKey { return lanternway.PeerKey{} }
func (n *fakeNode) Addr() netip.AddrPort    { return netip.MustParseAddrPort("0.0.0.0:7500") }
func (n *fakeNode) Now() time.Time          { return time.Now() }

func (n *fakeNode) Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error) {
	return lanternway.Saved{}, nil
}

func (n *fakeNode) Introduce(context.Context, lanternway.PeerKey, lanternway.Key, lanternway.Program) error {
	return nil
}

func (n *fakeNode) Network() *lanternway.Network {
	network := lanternway.NewNetwork("club")
	network.MaxLifetime = cmp.Or(n.maxLifetime, network.MaxLifetime)
	return network
}

func (n *fakeNode) Summary() lanternway.Summary {
	return lanternway.Summary{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7500")}}
}

func (n *fakeNode) Find(context.Context, lanternway.Key, lanternway.Query) (lanternway.Answer, error) {
	return n.found(n.providers)
}

func (n *fakeNode) FindPeer(context.Context, lanternway.PeerKey, lanternway.Query) (lanternway.Answer, error) {
	return n.found(n.peers)
}

func (n *fakeNode) FindIPNS(context.Context, [32]byte) ([]byte, error) {
	if n.name != "" {
		return []byte(n.name), nil
	}
	return nil, cmp.Or(n.failure, lanternway.ErrNotFound)
}

func (n *fakeNode) CheckIPNS([32]byte, []byte) error { return nil }

func (n *fakeNode) AcceptIPNS([32]byte, []byte) error { return nil }

func (n *fakeNode) found(a lanternway.Answer) (lanternway.Answer, error) {
	if n.failure == nil && a.Records == nil {
		return a, cmp.Or(n.absent, lanternway.ErrNotFound)
	}
	return a, n.failure
}

func (n *fakeNode) Provide(_ context.Context, _ lanternway.Key, o lanternway.Offer) (lanternway.Saved, error) {
	select {
	case n.offers <- o:
	default:
	}
	time.Sleep(n.takes)
	return lanternway.Saved{}, n.failure
}

// An openGate has evidence for every program.
type openGate struct{ isInVPN bool }

func (openGate) AwaitsVPN(string) bool { return false }
func (openGate) Kept(string) []string  { return nil }
func (openGate) HasGone(string) bool   { return false }

func (g openGate) IsInVPN() bool { return g.isInVPN }

func (openGate) Admit(context.Context, egress.Call) (string, error) { return "", nil }
func (openGate) LeadsOut([]netip.Addr) bool                         { return true }
func (openGate) Publishes(context.Context, string) bool             { return true }

func newRouter(t *testing.T, node *fakeNode) *Router {
	book := leasetest.New(t, node)
	book.Users = node.byHand
	return routerOn(t, node, book)
}

// routerOn returns the router that a node has when it starts with a given ledger.
func routerOn(t *testing.T, node *fakeNode, book *leasetest.Ledger) *Router {
	leases, err := lease.Open(book, filepath.Join(t.TempDir(), "leases"))
	if err != nil {
		t.Fatal(err)
	}
	leases.MaxKeys[lease.Router] = maxKeys
	rt := New(node, leases, openGate{})
	rt.CatchUp(t.Context())
	rt.resolver, _ = madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{
		IP: map[string][]net.IPAddr{
			"home.example.org.": {{IP: net.IPv4(192, 0, 2, 7)}, {IP: net.IPv4(192, 168, 1, 1)}},
			"home.example.org":  {{IP: net.IPv4(192, 0, 2, 7)}, {IP: net.IPv4(192, 168, 1, 1)}},
			"lan.example.org":   {{IP: net.IPv4(192, 168, 1, 1)}},
			"printer.home.arpa": {{IP: net.IPv4(192, 0, 2, 8)}},
		},
		TXT: map[string][]string{"_dnsaddr.example.org": {"dnsaddr=/dns4/home.example.org/tcp/4001/p2p/" + kubo}},
	}))
	return rt
}

// cids returns so many CIDs, each in quotes.
func cids(count int) (all []string) {
	for i := range count {
		key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
		all = append(all, `"`+cid.NewCidV1(cid.Raw, key.Multihash()).String()+`"`)
	}
	return all
}

func record(owner byte, addresses ...string) (r lanternway.Record) {
	r.Owner[0] = owner
	for _, a := range addresses {
		r.Addresses = append(r.Addresses, multiaddr.StringCast(a))
	}
	return r
}

func idOf(owner byte) string { return peerIDOf(lanternway.PeerKey{owner}).String() }

func provideBody(id, keys, addresses string) string {
	return provideBodyFor(id, keys, addresses, time.Minute)
}

func provideBodyFor(id, keys, addresses string, lifetime time.Duration) string {
	payload := fmt.Sprintf(`{"Keys":[%s],"AdvisoryTTL":%d,"ID":%q,"Addrs":[%s]}`, keys, lifetime, id, addresses)
	digest := sha256.Sum256([]byte(payload))
	return fmt.Sprintf(`{"Providers":[{"Schema":"bitswap","Signature":"m%s","Payload":%s}]}`,
		base64.RawStdEncoding.EncodeToString(ed25519.Sign(kuboKey, digest[:])), payload)
}

func ask(rt *Router, method, path, accept, body string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, Path+path, strings.NewReader(body))
	r.Header.Set("Accept", accept)
	rt.ServeHTTP(w, r)
	return w
}

func expect(t *testing.T, rt *Router, path, accept, want string) {
	t.Helper()
	if w := ask(rt, "GET", path, accept, ""); w.Code != http.StatusOK || w.Header().Get("Content-Type") != accept || strings.TrimSpace(w.Body.String()) != want {
		t.Errorf("%s:\n got %d %s\nwant 200 %s", path, w.Code, w.Body, want)
	}
}

func TestStatuses(t *testing.T) {
	good := provideBody(kubo, `"`+rawCID+`"`, "")
	for _, c := range []struct {
		method, path, body string
		failure            error
		want               int
	}{
		{"GET", "providers/" + dagCID, "", nil, 200},
		{"GET", "peers/" + kubo, "", nil, 200},
		{"GET", "peers/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N", "", nil, 200},
		{"PUT", "providers/", good, nil, 200},
		{"PUT", "providers", good, nil, 200},
		{"OPTIONS", "providers/" + dagCID, "", nil, 204},
		{"GET", "nothing", "", nil, 400},
		{"PUT", "providers/", provideBody(idOf(1), "", ""), nil, 403},
		{"GET", "providers/nonsense", "", nil, 422},
		{"GET", "providers/", "", nil, 422},
		{"GET", "peers/" + dagCID, "", nil, 422},
		{"PUT", "providers/", "{}", nil, 422},
		{"PUT", "providers/", provideBody(kubo, `"nonsense"`, ""), nil, 422},
		{"PUT", "providers/", provideBody(kubo, "", `"nonsense"`), nil, 422},
		{"GET", "providers/" + dagCID, "", lanternway.ErrBusy, 429},
		{"GET", "ipns/" + kubo, "", nil, 200},
		{"PUT", "ipns/" + kubo, "", nil, 406},
		{"GET", "ipns/nonsense", "", nil, 422},
		{"GET", "ipns/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N", "", nil, 501},
		{"DELETE", "ipns/" + kubo, "", nil, 501},
		{"GET", "ipns/" + kubo, "", lanternway.ErrTimedOut, 504},
		{"GET", "dht/closest/peers/" + dagCID, "", nil, 501},
		{"DELETE", "providers/" + dagCID, "", nil, 501},
		{"PUT", "providers/", `{"Providers":[{"Schema":"peer"}]}`, nil, 501},
		{"PUT", "providers/", good, lanternway.ErrNotSaved, 503},
		{"GET", "providers/" + dagCID, "", lanternway.ErrTimedOut, 504},
		{"GET", "peers/" + kubo, "", lanternway.ErrTimedOut, 504},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := ask(newRouter(t, &fakeNode{failure: c.failure}), c.method, c.path, "", c.body)
			if h := w.Header(); w.Code != c.want || h.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(h.Get("Cache-Control"), "no-store") {
				t.Errorf("%s %s: got %d %v %s, want %d", c.method, c.path, w.Code, h, w.Body, c.want)
			}
		})
	}
}

func TestProvidersAndFilters(t *testing.T) {
	const tcp, quic = "/ip4/192.0.2.2/tcp/1", "/ip4/192.0.2.2/udp/1/quic-v1"
	node := &fakeNode{}
	rt, path := newRouter(t, node), "providers/"+dagCID
	expect(t, rt, path, "application/json", `{"Providers":[]}`)
	expect(t, rt, path, ndjson, "")

	node.providers.Records = []lanternway.Record{record(1, tcp), record(2, tcp+"/p2p/"+kubo), record(3, quic+"/p2p/"+kubo), record(4)}
	owner := `{"Schema":"peer","ID":"` + idOf(1) + `","Addrs":["` + tcp + `"]}`
	program := `{"Schema":"peer","ID":"` + kubo + `","Addrs":["` + tcp + `","` + quic + `"],"Protocols":["transport-bitswap"]}`
	nowhere := `{"Schema":"peer","ID":"` + idOf(4) + `","Addrs":[]}`
	expect(t, rt, path, "application/json", `{"Providers":[`+owner+","+program+","+nowhere+"]}")
	for query, want := range map[string][]string{
		"filter-protocols=unknown,transport-bitswap": {owner, program, nowhere},
		"filter-protocols=Transport-Bitswap":         {program},
		"filter-protocols=unknown":                   {owner, nowhere},
		"filter-addrs=!tcp":                          {strings.Replace(program, `"`+tcp+`",`, "", 1)},
		"filter-addrs=ip4,!udp":                      {owner, strings.Replace(program, `,"`+quic+`"`, "", 1)},
		"filter-addrs=ip6,unknown":                   {nowhere},
	} {
		expect(t, rt, path+"?"+query, ndjson, strings.Join(want, "\n"))
	}
}

func TestStrangersCannotAimAProgramAtItsOwnNetwork(t *testing.T) {
	node := &fakeNode{}
	node.providers.Records = []lanternway.Record{record(1, "/ip4/192.168.1.1/tcp/80/ws", "/ip6/::1/tcp/22", "/ip6zone/eth0/ip6/fe80::1/tcp/1", "/ip4/192.0.2.2/tcp/1")}
	expect(t, newRouter(t, node), "providers/"+dagCID, ndjson, `{"Schema":"peer","ID":"`+idOf(1)+`","Addrs":["/ip4/192.0.2.2/tcp/1"]}`)
}

func TestAProviderThatAnnouncesADNSNameIsReturned(t *testing.T) {
	for announced, want := range map[string]string{
		"/dns4/home.example.org/tcp/4001":         `"/ip4/192.0.2.7/tcp/4001"`,
		"/dns/home.example.org./udp/4001/quic-v1": `"/ip4/192.0.2.7/udp/4001/quic-v1"`,
		"/dnsaddr/example.org":                    `"/ip4/192.0.2.7/tcp/4001"`,
		"/dns4/home.example.org/tcp/443/tls/ws":   `"/dns4/home.example.org/tcp/443/tls/ws"`,
		"/dns4/lan.example.org/tcp/4001":          "",
		"/dns4/printer.home.arpa/tcp/4001":        "",
		"/dns4/unknown.example.org/tcp/4001":      "",
	} {
		node := &fakeNode{}
		node.providers.Records = []lanternway.Record{record(1, announced+"/p2p/"+kubo)}
		for _, path := range []string{"providers/" + dagCID, "peers/" + kubo} {
			expect(t, newRouter(t, node), path, ndjson, `{"Schema":"peer","ID":"`+kubo+`","Addrs":[`+want+`],"Protocols":["transport-bitswap"]}`)
		}
	}
}

func TestAnswersHaveTheHeadersOfTheSpec(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	for accept, streams := range map[string]bool{
		"": false, "*/*": false, "application/*": false, "text/html": false, ndjson + "-seq": false,
		"application/json, " + ndjson + ";q=0": false, ndjson + "; q=0.5, application/json": false,
		ndjson + ",application/json": true, "Application/X-NDJSON": true, "application/json;q=0.1, " + ndjson: true,
	} {
		h := ask(rt, "GET", "providers/"+dagCID, accept, "").Header()
		_, err := http.ParseTime(h.Get("Last-Modified"))
		if err != nil || (h.Get("Content-Type") == ndjson) != streams || h.Get("Vary") != "Accept" || h.Get("Access-Control-Allow-Methods") != "GET, OPTIONS" {
			t.Errorf("%q is answered with %v", accept, h)
		}
	}
}

func TestOneOwnerCannotFillAnAnswer(t *testing.T) {
	var victims []string
	for i := range byte(13) {
		victims = append(victims, fmt.Sprintf("/ip4/198.51.100.%d/tcp/443/p2p/%s", 1+i, idOf(100+i)))
	}
	node := &fakeNode{}
	node.providers.Records = []lanternway.Record{record(9, victims...), record(1, "/unix/run/docker.sock", "/ip4/192.0.2.2/tcp/1")}
	lines := strings.Fields(ask(newRouter(t, node), "GET", "providers/"+dagCID, ndjson, "").Body.String())
	if len(lines) != maxPerOwner+1 || lines[1] != `{"Schema":"peer","ID":"`+idOf(1)+`","Addrs":["/ip4/192.0.2.2/tcp/1"]}` {
		t.Errorf("got %s", lines)
	}
}

func TestAStrangerCannotTakeAProvidersPlace(t *testing.T) {
	const honest, web = "/ip4/192.0.2.2/tcp/1", "/ip4/192.0.2.3/tcp/443/tls/http"
	node := &fakeNode{}
	node.providers.Records = []lanternway.Record{record(1, honest+"/p2p/"+kubo), record(2), record(3, web+"/p2p/"+kubo, honest+"/p2p/"+idOf(2))}
	expect(t, newRouter(t, node), "providers/"+dagCID, ndjson, strings.Join([]string{
		`{"Schema":"peer","ID":"` + kubo + `","Addrs":["` + honest + `"],"Protocols":["transport-bitswap"]}`,
		`{"Schema":"peer","ID":"` + idOf(2) + `","Addrs":[]}`,
		`{"Schema":"peer","ID":"` + idOf(3) + `","Addrs":["` + web + `"]}`,
	}, "\n"))
}

func TestNobodySpeaksForANode(t *testing.T) {
	node := &fakeNode{}
	node.providers.Records = []lanternway.Record{record(2, "/ip4/192.0.2.2/tcp/1/p2p/"+idOf(1), "/ip4/192.0.2.2/tcp/2")}
	node.peers.Records = []lanternway.Record{record(1, "/ip4/192.0.2.1/tcp/1")}
	expect(t, newRouter(t, node), "peers/"+idOf(1), ndjson, `{"Schema":"peer","ID":"`+idOf(1)+`","Addrs":["/ip4/192.0.2.1/tcp/1"]}`)
}

func TestProvideNamesAddressesThatStrangersCanUse(t *testing.T) {
	for given, want := range map[string]string{
		`"/ip4/192.168.1.2/tcp/1","/ip4/10.0.0.2/tcp/1","/ip4/127.0.0.1/tcp/2"`: "/ip4/0.0.0.0/tcp/1",
		`"/ip4/192.0.2.1/tcp/1"`:                     "/ip4/0.0.0.0/tcp/1",
		`"/ip6/fd00::1/udp/1/quic-v1"`:               "/ip6/::/udp/1/quic-v1",
		`"/ip4/192.0.2.9/tcp/1"`:                     "/ip4/192.0.2.9/tcp/1",
		`"/dns4/example.com/tcp/1/p2p/` + kubo + `"`: "/dns4/example.com/tcp/1",
		`"/ip6/::1/tcp/1"`:                           "",
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{offers: make(chan lanternway.Offer, 1)}
			w := ask(newRouter(t, node), "PUT", "providers/", "", provideBody(kubo, "", given))
			if w.Code != http.StatusOK {
				t.Fatalf("%s: %s", given, w.Body)
			}
			if got := <-node.offers; fmt.Sprint(got.Addresses) != "["+want+"/p2p/"+kubo+"]" || !got.Once {
				t.Errorf("%s: published %v", given, got)
			}
		})
	}
}

func TestTheMachinesOtherAddressesArePublishedOnlyOutsideAVPNAndIfTheyAreNeeded(t *testing.T) {
	const other, nodes, template = "/ip4/198.51.100.1/tcp/1", "/ip4/192.0.2.1/tcp/1", "/ip4/0.0.0.0/tcp/1"
	for _, c := range []struct {
		isInVPN, isFleeting bool
		named, want         string
	}{{false, false, other, other}, {true, false, other, template}, {false, true, other + `","` + nodes, template}} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{offers: make(chan lanternway.Offer, 1)}
			rt := newRouter(t, node)
			rt.gate = openGate{c.isInVPN}
			rt.isFleeting = func(netip.Addr) bool { return c.isFleeting }
			ask(rt, "PUT", "providers/", "", provideBody(kubo, "", `"`+c.named+`"`))
			if got := <-node.offers; fmt.Sprint(got.Addresses) != "["+c.want+"/p2p/"+kubo+"]" {
				t.Errorf("%+v: published %v", c, got.Addresses)
			}
		})
	}
}

func TestFullRouterRefusesUntilRecordsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := cids(maxKeys)
		rt := newRouter(t, &fakeNode{})
		put := func(keys []string) int {
			return ask(rt, "PUT", "providers/", "", provideBody(kubo, strings.Join(keys, ","), "")).Code
		}
		got := []int{put(keys[1:]), put(keys[:1]), put(keys[1:2])}
		time.Sleep(2 * time.Minute)
		if got = append(got, put(keys[:1])); fmt.Sprint(got) != "[200 429 200 200]" {
			t.Errorf("got %v", got)
		}
	})
}

func TestAProgramCanProvideInANetworkTooSmallToSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newRouter(t, &fakeNode{failure: errors.Join(lanternway.ErrNotSaved, lanternway.ErrFewHolders)})
		if w := ask(router, "PUT", "providers/", "", provideBody(kubo, `"`+rawCID+`"`, "")); w.Code != 200 {
			t.Errorf("got %d: %s", w.Code, w.Body)
		}
	})
}

// leased counts those of some CIDs that have a lease.
func leased(rt *Router, quoted []string) (count int) {
	for _, text := range quoted {
		key, _ := parseCID(strings.Trim(text, `"`))
		count += len(rt.leases.On(key, lease.Router))
	}
	return count
}

func TestARoundThatIsCutShortLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt, keys := newRouter(t, &fakeNode{}), cids(maxKeys+1)
		held, more := keys[:maxKeys-1], keys[maxKeys-1:]
		put := func(keys ...string) int {
			return ask(rt, "PUT", "providers/", "", provideBody(kubo, strings.Join(keys, ","), "")).Code
		}
		put(held...)
		time.Sleep(55 * time.Second)
		if status := put(held[0], more[0]); status != 429 {
			t.Errorf("a call over the limit got %d", status)
		}
		if time.Sleep(55 * time.Second); leased(rt, held) != len(held) {
			t.Errorf("%d of %d are left", leased(rt, held), len(held))
		}
		// The program may have dropped those that it has not named since, so they give way to what it names now.
		if status := put(held[0], more[0], more[1]); status != 200 || leased(rt, held) != len(held)-2 {
			t.Errorf("the next round got %d, and left %d of %d", status, leased(rt, held), len(held))
		}
	})
}

func TestAProvideEndsWithinAMinute(t *testing.T) {
	for _, node := range []*fakeNode{{takes: time.Minute, failure: lanternway.ErrNotSaved}, {takes: 10 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			w := ask(newRouter(t, node), "PUT", "providers/", "", provideBody(kubo, strings.Join(cids(100), ","), ""))
			if w.Code != 503 || time.Since(began) > time.Minute {
				t.Errorf("got %d after %v", w.Code, time.Since(began))
			}
		})
	}
}

func TestALeaseIsNotCutToTheNetworksLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := newRouter(t, &fakeNode{maxLifetime: 10 * time.Second})
		ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(1)[0], ""))
		if time.Sleep(55 * time.Second); leased(rt, cids(1)) != 1 {
			t.Error("the lease has ended early")
		}
	})
}

func TestAProvideFailsIfAnOfferByHandLeavesItNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		for i := range 8 {
			node.byHand = append(node.byHand, multiaddr.StringCast(fmt.Sprint("/dns/", strings.Repeat("x", 92), "/tcp/", i)))
		}
		w := ask(newRouter(t, node), "PUT", "providers/", "", provideBody(kubo, `"`+rawCID+`"`, `"/ip4/192.0.2.1/tcp/4001"`))
		if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "fill its record") {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}

func TestAFilterSeesAllOfAnOwnersAddresses(t *testing.T) {
	var addresses []string
	for i := range maxPerOwner {
		addresses = append(addresses, fmt.Sprint("/ip4/192.0.2.2/tcp/", i+1))
	}
	node := &fakeNode{}
	node.providers.Records = []lanternway.Record{record(1, append(addresses, "/ip4/192.0.2.2/udp/1/quic-v1")...)}
	if got := ask(newRouter(t, node), "GET", "providers/"+dagCID+"?filter-addrs=quic-v1", ndjson, "").Body.String(); !strings.Contains(got, "quic-v1") {
		t.Errorf("got %q", got)
	}
}

func TestKuboIsSentBackToWaitWhileItsCallMakesProgress(t *testing.T) {
	for node, want := range map[*fakeNode]string{
		{takes: 40 * time.Second}:                             "[307 200]",
		{takes: time.Minute, failure: lanternway.ErrNotSaved}: "[503]",
	} {
		synctest.Test(t, func(t *testing.T) {
			rt, body := newRouter(t, node), provideBodyFor(kubo, strings.Join(cids(roundKeys), ","), "", 24*time.Hour)
			var got []int
			for query := ""; len(got) == 0 || query != ""; {
				r := httptest.NewRequest(http.MethodPut, Path+"providers/"+query, strings.NewReader(body))
				r.Header.Set("User-Agent", "kubo/0.38.0/")
				w, began := httptest.NewRecorder(), time.Now()
				rt.ServeHTTP(w, r)
				if time.Since(began) > time.Minute {
					t.Errorf("a call took %v", time.Since(began))
				}
				got, query = append(got, w.Code), w.Header().Get("Location")
			}
			if fmt.Sprint(got) != want {
				t.Errorf("got %v, want %s", got, want)
			}
		})
	}
}

func TestKubosRoundIsNotCutShortHoweverSlowlyItIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{takes: 10 * time.Second, offers: make(chan lanternway.Offer, 200)}
		rt, body := newRouter(t, node), provideBodyFor(kubo, strings.Join(cids(100), ","), "", 24*time.Hour)
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, Path+"providers/", strings.NewReader(body))
		r.Header.Set("User-Agent", "kubo/0.38.0/")
		began := time.Now()
		rt.ServeHTTP(w, r)
		if w.Code != http.StatusOK || time.Since(began) > 0 {
			t.Errorf("got %d after %v", w.Code, time.Since(began))
		}
		time.Sleep(3 * time.Minute)
		if len(node.offers) != 101 {
			t.Errorf("%d records were published, want 100 and that of Kubo's own ID", len(node.offers))
		}
	})
}

func TestARoundThatCameWhileTheNodeWasOffIsMadeUpForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, keys := &fakeNode{}, cids(3)
		rt := newRouter(t, node)
		ask(rt, "PUT", "providers/", "", provideBodyFor(kubo, strings.Join(keys, ","), "", 24*time.Hour))
		for i, want := range []int{3, 3, 0} {
			time.Sleep(22*time.Hour + time.Minute)
			if rt.CatchUp(t.Context()); leased(rt, keys) != want {
				t.Errorf("after %d missed rounds %d leases are left", i+1, leased(rt, keys))
			}
		}
	})
}

func TestAnEarlierReleasesOfferForOnceIsNotCarriedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, _ := parseCID(rawCID)
		offer := lanternway.Offer{Addresses: record(0, "/dns/users/p2p/"+kubo).Addresses, Lifetime: 24 * time.Hour, Once: true}
		node, ends := &fakeNode{}, time.Now().Add(time.Hour)
		book := leasetest.New(t, node)
		book.Load(t, key, leasetest.EarlierOffer(offer, ends))
		if on := routerOn(t, node, book).leases.On(key, lease.Router); len(on) != 1 || !on[0].Until.Equal(ends) {
			t.Errorf("the leases are %v", on)
		}
	})
}

func TestARoundIsMadeUpForWhileItsLeasesAreLive(t *testing.T) {
	// A file may have been added an hour before the round, or its lease may be about to run out.
	for _, off := range []time.Duration{2 * time.Hour, 23 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{}
			book := leasetest.New(t, node)
			ask(routerOn(t, node, book), "PUT", "providers/", "", provideBodyFor(kubo, cids(1)[0], "", 24*time.Hour))
			time.Sleep(off)
			rt := routerOn(t, node, book)
			if time.Sleep(2*KubosPeriod - off); leased(rt, cids(1)) != 1 {
				t.Errorf("after %v off, the lease has ended before Kubo's next round", off)
			}
			if time.Sleep(5 * time.Hour); leased(rt, cids(1)) != 0 {
				t.Errorf("after %v off, the lease outlasts two days", off)
			}
		})
	}
}

func TestKubosOwnOffersOfAnEarlierReleaseAreCarriedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := parsePeerID(kubo)
		self, _ := id.key()
		file, _ := parseCID(rawCID)
		users, _ := parseCID(strings.Trim(cids(1)[0], `"`))
		node := &fakeNode{}
		book := leasetest.New(t, node)
		for key, at := range map[lanternway.Key]string{self: "/ip4/0.0.0.0/tcp/4001", file: "/ip4/0.0.0.0/tcp/4001", users: "/dns/users"} {
			offer := lanternway.Offer{Addresses: record(0, at+"/p2p/"+kubo).Addresses, Lifetime: 9 * time.Hour, Once: true}
			book.Load(t, key, leasetest.EarlierOffer(offer, time.Now().Add(time.Hour)))
		}
		rt := routerOn(t, node, book)
		if time.Sleep(KubosPeriod); leased(rt, []string{rawCID}) != 1 || leased(rt, cids(1)) != 0 {
			t.Errorf("Kubo's file has %d leases, and the user's %d", leased(rt, []string{rawCID}), leased(rt, cids(1)))
		}
	})
}

func TestAProvideWithoutAddressesKeepsTheLastForADay(t *testing.T) {
	for _, none := range []string{"", `"/ip4/127.0.0.1/tcp/4001"`} {
		synctest.Test(t, func(t *testing.T) {
			rt, keys := newRouter(t, &fakeNode{}), cids(2)
			ask(rt, "PUT", "providers/", "", provideBody(kubo, keys[0], `"/ip4/192.168.1.2/tcp/4001"`))
			for _, want := range []string{"/ip4/0.0.0.0/tcp/4001/p2p/", "/ip4/0.0.0.0/tcp/4001/p2p/", "/p2p/"} {
				ask(rt, "PUT", "providers/", "", provideBody(kubo, keys[1], none))
				for _, h := range slices.Concat(rt.leases.ByKey(lease.Router)...) {
					if fmt.Sprint(h.Addresses) != "["+want+kubo+"]" {
						t.Errorf("a lease has %v, want %s", h.Addresses, want)
					}
				}
				time.Sleep(13 * time.Hour)
			}
		})
	}
}

func TestALibrarysRoundIsTakenAtOnceAndALaterFileIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt, keys := newRouter(t, &fakeNode{takes: time.Second}), cids(lease.LibraryKeys+201)
		rt.leases.MaxKeys[lease.Router] = lease.MaxPins
		var waited []bool
		for call := range slices.Chunk(keys, 100) {
			time.Sleep(roundGap)
			began := time.Now()
			if w := ask(rt, "PUT", "providers/", "", provideBodyFor(kubo, strings.Join(call, ","), "", time.Hour)); w.Code != 200 {
				t.Fatalf("got %d: %s", w.Code, w.Body)
			}
			waited = append(waited, time.Since(began) > 0)
		}
		if got := fmt.Sprint(waited[9:]); got != "[true false false true]" || leased(rt, keys) != len(keys) {
			t.Errorf("the last calls waited: %s; %d of %d keys are leased", got, leased(rt, keys), len(keys))
		}
	})
}

func TestAProgramIsFoundThoughNobodyCanSayThatNoNodeHasItsID(t *testing.T) {
	said := lanternway.Answer{Records: []lanternway.Record{record(2, "/ip4/198.51.100.1/tcp/4001/p2p/"+idOf(1))}}
	node := &fakeNode{providers: said, absent: lanternway.ErrTimedOut}
	rt, id := newRouter(t, node), peerIDOf(lanternway.PeerKey{1})
	if got, err := rt.locate(t.Context(), id); err != nil || len(got.Records) != 1 {
		t.Errorf("it found %d records (%v)", len(got.Records), err)
	}
	node.providers = lanternway.Answer{}
	if _, err := rt.locate(t.Context(), id); !errors.Is(err, lanternway.ErrTimedOut) {
		t.Errorf("without any record, the error is %v", err)
	}
}
