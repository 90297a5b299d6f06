package ipfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
)

func relayAt(host string) string { return "/ip4/" + host + "/udp/4001/quic-v1/p2p/" + kubo }

func (n *fakeNode) offersRelays(hosts ...string) {
	n.providers.Records = nil
	for i, host := range hosts {
		addresses := []multiaddr.Multiaddr{multiaddr.StringCast(relayAt(host))}
		n.providers.Records = append(n.providers.Records, lanternway.Record{Owner: lanternway.PeerKey{1, byte(i)}, Addresses: addresses})
	}
}

func TestKubosRelaysFollowTheOffersAndTheUsersStay(t *testing.T) {
	var relays []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if args := r.URL.Query()["arg"]; len(args) == 2 && args[0] == RelaysSetting {
			json.Unmarshal([]byte(args[1]), &relays)
		}
		json.NewEncoder(w).Encode(map[string]any{"ID": kubo, "Value": relays})
	}))
	defer server.Close()
	node, path, own := new(fakeNode), filepath.Join(t.TempDir(), KuboFileName), relayAt("192.0.2.99")
	start := func() *Router {
		rt := newRouter(t, node)
		if err := rt.RememberKuboIn(path); err != nil {
			t.Fatal(err)
		}
		return rt
	}
	node.offersRelays("192.0.2.2", "192.168.1.1", "127.0.0.1")
	k := Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String()), Relays: []string{own}}
	settings, err := start().AttachKubo(t.Context(), k)
	relays, _ = settings[RelaysSetting].([]string)
	if err != nil || !slices.Equal(relays, []string{own, relayAt("192.0.2.2")}) {
		t.Fatal(settings, err)
	}
	for _, offers := range [][]string{{"192.0.2.3"}, nil} {
		node.offersRelays(offers...)
		err := start().renewRelays(t.Context())
		if err != nil || !slices.Equal(relays, []string{own, relayAt("192.0.2.3")}) {
			t.Fatalf("where %v are offered, Kubo has %v: %v", offers, relays, err)
		}
	}
	if settings, _ = start().DetachKubo(Kubo{ID: idOf(1)}); len(settings) > 0 || start().attached.get().ID != kubo {
		t.Fatalf("another Kubo is given %v, or has detached this one", settings)
	}
	attached := start().attached.get()
	if settings, err = start().DetachKubo(Kubo{}); fmt.Sprint(settings[RelaysSetting]) != "["+own+"]" || start().attached.get().ID != "" {
		t.Fatal(settings, err)
	}
	start().attached.set(attached)
	later := relayAt("192.0.2.98")
	settings, err = start().DetachKubo(Kubo{ID: kubo, Relays: append(relays, later)})
	if err != nil || fmt.Sprint(settings[RelaysSetting]) != fmt.Sprint([]string{own, later}) || start().attached.get().ID != "" {
		t.Fatal(settings, err)
	}
}

func TestOnlyAKuboOnLoopbackIsAttached(t *testing.T) {
	for _, k := range []Kubo{{ID: kubo}, {ID: kubo, API: netip.MustParseAddrPort("192.0.2.1:5001")}, {ID: "nobody"}} {
		if _, err := newRouter(t, new(fakeNode)).AttachKubo(t.Context(), k); !errors.Is(err, lanternway.ErrInvalid) {
			t.Errorf("%+v: %v", k, err)
		}
	}
}

func TestAKuboThatFindsNoBlockIsConnectedToTheFilesPresentProviders(t *testing.T) {
	dials := make(chan []string, 9)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v0/swarm/connect" {
			dials <- r.URL.Query()["arg"]
		}
		json.NewEncoder(w).Encode(map[string]any{"ID": kubo, "Strings": []string{"/ip4/0.0.0.0/tcp/4001"}})
	}))
	defer server.Close()
	node, path := new(fakeNode), filepath.Join(t.TempDir(), KuboFileName)
	before, after := newRouter(t, node), newRouter(t, node)
	before.RememberKuboIn(path)
	before.AttachKubo(t.Context(), Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String())})
	root, _ := parseCID(rawCID)
	before.noteSought(root)

	after.RememberKuboIn(path)
	node.providers.Records = []lanternway.Record{record(1, "/ip4/192.168.1.1/tcp/80", "/ip4/192.0.2.2/tcp/1")}
	after.reconnect(t.Context(), egress.Call{})
	if id := "/p2p/" + idOf(1); len(dials) != 1 || !slices.Equal(<-dials, []string{id, "/ip4/192.0.2.2/tcp/1" + id}) {
		t.Error("Kubo is not sent to just the provider's safe address")
	}
}
