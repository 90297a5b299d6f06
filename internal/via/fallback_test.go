package via_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/gateway/public"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
)

func counting(g http.Handler, asked *atomic.Int64) http.Handler {
	return rewriting(g, func(*http.Request) { asked.Add(1) })
}

// silentPeer returns a contact whose datagrams go nowhere, as all do where UDP is blocked.
func silentPeer(t *testing.T) []lanternway.Contact {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return []lanternway.Contact{{Key: owners()[0].Key, Host: "127.0.0.1", Port: uint16(conn.LocalAddr().(*net.UDPAddr).Port)}}
}

func startBlocked(t *testing.T, device string, gateway http.Handler) *lanternway.Node {
	network := publictest.Network()
	network.Bootstrap, network.Gateways = silentPeer(t), serve(t, gateway)
	cfg := lanternway.Config{Dir: t.TempDir(), Network: network, Listen: "127.0.0.1:0", Interface: device}
	node, err := lanternway.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	return node
}

func TestANodeWithoutUDPLooksUpThroughItsGatewaysAndSaysSo(t *testing.T) {
	t.Parallel()
	h := newHistory(6)
	var asked atomic.Int64
	node := startBlocked(t, "", counting(gatewayOf(h.after...), &asked))
	blocked := owners()[0].Key
	if err := node.Block(blocked); err != nil {
		t.Fatal(err)
	}
	delete(h.newest, blocked)
	for range 2 {
		a, err := node.Find(t.Context(), content, lanternway.Query{Online: true})
		got := map[lanternway.PeerKey]uint64{}
		for _, r := range a.Records {
			got[r.Owner] = r.Seq
		}
		if err != nil || !maps.Equal(got, h.newest) || !a.ViaGateways || !node.Status().ViaGateways {
			t.Fatalf("got %+v, %v", a, err)
		}
	}
	// Gateways that have lost UDP would otherwise ask each other without end.
	before := asked.Load()
	ctx, cancel := context.WithTimeout(driver.AsGuest(t.Context()), time.Second)
	defer cancel()
	if _, err := node.Find(ctx, content, lanternway.Query{}); !errors.Is(err, lanternway.ErrTimedOut) || asked.Load() != before {
		t.Fatalf("a visitor's lookup has gone on to another gateway: %v", err)
	}
}

func TestANodeAsksItsGatewaysOnlyThroughItsInterface(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has --interface")
	}
	t.Parallel()
	for device, isThere := range map[string]bool{"lo": true, "no-such-tunnel": false} {
		var asked atomic.Int64
		node := startBlocked(t, device, counting(gatewayOf(newHistory(6).after...), &asked))
		if _, err := node.Find(t.Context(), content, lanternway.Query{}); (err == nil) != isThere || (asked.Load() > 0) != isThere {
			t.Errorf("on %s the gateway is asked %d times: %v", device, asked.Load(), err)
		}
	}
}

func TestGatewaysThatAreDownCostNothingWhileUDPWorks(t *testing.T) {
	t.Parallel()
	net, err := lanternway.StartTestnet(t.Context(), 8)
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	network := *net.Network
	network.Gateways = serve(t, http.HandlerFunc(stalling))
	client, err := lanternway.OpenLight(lanternway.LightConfig{Dir: t.TempDir(), Network: &network, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if a, err := client.FindPeer(t.Context(), net.Nodes[1].Key(), lanternway.Query{}); err != nil || a.ViaGateways {
		t.Fatalf("got %+v, %v", a, err)
	}
}

// inNetwork is a mock that says it belongs to a real network.
type inNetwork struct {
	*publictest.Node
	network *lanternway.Network
}

func (n inNetwork) Network() *lanternway.Network { return n.network }

func TestARealGatewayContradictsOneThatReplaysAWithdrawnRecord(t *testing.T) {
	t.Parallel()
	net, err := lanternway.StartTestnet(t.Context(), 9)
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	past := new(publictest.Node)
	for i, owner := range net.Nodes[1:4] {
		saved, err := owner.Provide(t.Context(), content, lanternway.Offer{})
		if err == nil && i > 0 {
			_, err = owner.Withdraw(t.Context(), content)
		}
		if err != nil {
			t.Fatal(err)
		}
		past.Hold(parsed(t, saved.Record.Signed))
	}
	gateways := serve(t, public.New(inNetwork{past, net.Network}, public.Policy{}), public.New(net.Nodes[0], public.Policy{}))
	client, err := lanternway.OpenLight(lanternway.LightConfig{Dir: t.TempDir(), Network: net.Network, Via: gateways})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if a, err := client.Find(t.Context(), content, lanternway.Query{}); err != nil || len(a.Records) != 1 || a.Records[0].Owner != net.Nodes[1].Key() {
		t.Fatalf("got %+v, %v", a, err)
	}
}

func TestALookupGoesThroughTheEnvironmentsProxy(t *testing.T) {
	h := newHistory(6)
	gateway, _ := url.Parse(serve(t, gatewayOf(h.after...))[0])
	for _, name := range []string{"HTTP_PROXY", "http_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	t.Setenv("ALL_PROXY", serve(t, httputil.NewSingleHostReverseProxy(gateway))[0])
	got := readInGo(t, request{Dir: t.TempDir(), Gateways: []string{"http://gateway.invalid"}})
	if got.Status != "settled" || !maps.Equal(got.versions(t), h.newest) {
		t.Fatalf("got %+v", got)
	}
}

func parsed(t *testing.T, signed []byte) record.Record {
	r, err := record.Parse(string(signed))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAListOutlastsAGatewayThatIsBusyForAWholeLookup(t *testing.T) {
	t.Parallel()
	honest, first := gatewayOf(newHistory(6).after...), sync.OnceValue(time.Now)
	busy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Since(first()) < 8*time.Second {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		honest.ServeHTTP(w, r)
	})
	client, err := lanternway.OpenLight(lanternway.LightConfig{Dir: t.TempDir(), Network: publictest.Network(), Via: serve(t, busy)})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	lookups := slices.Collect(client.FindAll(t.Context(), []lanternway.Key{content}, lanternway.Query{}))
	if len(lookups) != 1 || lookups[0].Err != nil {
		t.Fatalf("got %+v", lookups)
	}
}
