package ipfs

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

// A tunnelGate is in a VPN, whose interface the program does not name.
type tunnelGate struct{ openGate }

func (tunnelGate) IsInVPN() bool              { return true }
func (tunnelGate) LeadsOut([]netip.Addr) bool { return false }

func TestARoundInAVPNBringsBackNoAddressOfTheHomes(t *testing.T) {
	const machines, routers = "198.51.100.1", "198.51.100.2"
	for _, home := range []string{machines, routers} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{}
			book := leasetest.New(t, node)
			rt := routerOn(t, node, book)
			rt.isFleeting = func(netip.Addr) bool { return false }
			round := provideBody(kubo, `"`+rawCID+`"`, `"/ip4/192.168.1.2/tcp/1","/ip4/`+home+`/tcp/1"`)
			ask(rt, "PUT", "providers/", "", round)
			rt.gate = tunnelGate{}
			ask(rt, "PUT", "providers/", "", round)
			key, _ := parseCID(rawCID)
			if says := book.Says(key); strings.Contains(says, home) || !strings.Contains(says, "/ip4/0.0.0.0/tcp/1") {
				t.Errorf("in the VPN, the record has %s", says)
			}
		})
	}
}

func TestAHomeAddressThatKuboHasFromItsRouterIsNotPublishedInAVPN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{offers: make(chan lanternway.Offer, 1)}
		rt := newRouter(t, node)
		rt.gate = openGate{isInVPN: true}
		ask(rt, "PUT", "providers/", "", provideBody(kubo, "", `"/ip4/192.0.2.1/tcp/4001","/ip4/198.51.100.1/tcp/24001",`+
			`"/ip4/198.51.100.1/tcp/24001/tls/sni/198-51-100-1.k51.libp2p.direct/ws",`+
			`"/dns4/198-51-100-1.k51.libp2p.direct/tcp/24001/tls/ws","/dns4/example.org/tcp/443/tls/ws"`))
		if published := fmt.Sprint((<-node.offers).Addresses); strings.Contains(published, "198") || !strings.Contains(published, "example.org") {
			t.Errorf("the record has %s", published)
		}
	})
}

// A shutGate publishes nobody, and notes what the last call would have shown.
type shutGate struct {
	openGate
	shows []netip.Addr
}

func (*shutGate) Publishes(context.Context, string) bool { return false }

func (g *shutGate) Admit(_ context.Context, call egress.Call) (string, error) {
	g.shows = call.Shows
	return "", nil
}

func TestTheGateIsToldOfAnAddressThatACallWithoutALinkTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt, gate := newRouter(t, &fakeNode{}), &shutGate{}
		rt.gate = gate
		for _, named := range []string{`"/ip4/198.51.100.1/tcp/1"`, `"/ip4/127.0.0.1/tcp/1"`} {
			if ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(1)[0], named)); fmt.Sprint(gate.shows) != "[198.51.100.1]" {
				t.Errorf("for %s the gate is told of %v", named, gate.shows)
			}
		}
	})
}

func TestAWithheldKuboIsNotMadeToDial(t *testing.T) {
	for gate, want := range map[Gate]bool{openGate{}: true, &shutGate{}: false} {
		var dialled atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			dialled.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "swarm/connect"))
			fmt.Fprintf(w, `{"ID": %q, "Strings": ["/ip4/0.0.0.0/tcp/4001"]}`, kubo)
		}))
		rt := newRouter(t, &fakeNode{providers: lanternway.Answer{Records: []lanternway.Record{record(2, "/ip4/192.0.2.9/tcp/1")}}})
		rt.gate = gate
		rt.attached.kubo = Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String()), Sought: []lanternway.Key{relayKey}}
		if rt.reconnect(t.Context(), egress.Call{}); dialled.Load() != want {
			t.Errorf("behind %T, Kubo has dialled: %t", gate, !want)
		}
		server.Close()
	}
}

func TestAProvideBeyondTheLimitsIsRefusedBeforeItIsDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := newRouter(t, &fakeNode{})
		for named, want := range map[string]string{
			`"/p2p/Qm` + strings.Repeat("2", 5000) + `"`:                                 "too long for an address",
			strings.Repeat(`"/ip4/192.0.2.9/tcp/1",`, maxAddresses) + `"/ip4/192.0.2.9"`: "at most 1000 addresses",
		} {
			if got := ask(rt, "PUT", "providers/", "", provideBody(kubo, "", named)).Body.String(); !strings.Contains(got, want) {
				t.Errorf("%.40s gets %s", named, got)
			}
		}
	})
}

type awaitingGate struct{ shutGate }

func (*awaitingGate) AwaitsVPN(peer string) bool { return peer == kubo }

func TestARoundWhileTheVPNIsDownIsFitForItAndAnyOtherIsKnownNotToBe(t *testing.T) {
	for _, named := range []string{
		`"/ip4/198.51.100.1/tcp/1"`, `"/dns4/198-51-100-1.k51.libp2p.direct/tcp/1/tls/ws"`, circuitAt("198.51.100.1"),
	} {
		synctest.Test(t, func(t *testing.T) {
			plain, awaiting := &shutGate{}, &awaitingGate{}
			for _, gate := range []Gate{plain, awaiting} {
				rt := newRouter(t, &fakeNode{})
				rt.gate = gate
				ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(1)[0], named))
				id, _ := parsePeerID(kubo)
				if has := fmt.Sprint(rt.lastOf(id).Addresses); strings.Contains(has, "198") != (gate == plain) {
					t.Errorf("behind %T the lease has %s", gate, has)
				}
			}
			if len(plain.shows) == 0 || len(awaiting.shows) > 0 {
				t.Errorf("for %s the gates are told of %v and %v", named, plain.shows, awaiting.shows)
			}
		})
	}
}

func circuitAt(host string) string { return `"` + relayAt(host) + `/p2p-circuit"` }

func TestARelayAtTheHomesAddressIsNotPublishedInAVPN(t *testing.T) {
	const home, drawn = "198.51.100.1", "198.51.100.2"
	given := []string{relayAt(home), relayAt(drawn)}
	for name, c := range map[string]struct {
		attached Kubo
		keeps    bool
	}{
		"not attached":        {},
		"another is attached": {Kubo{ID: "another", Relays: given}, false},
		"the user's own":      {Kubo{ID: kubo, Relays: given, OwnRelays: given[:1]}, true},
		"Kubo's own choice":   {Kubo{ID: kubo, Relays: given[1:]}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rt := newRouter(t, &fakeNode{})
				rt.attached.kubo = c.attached
				id, _ := parsePeerID(kubo)
				round := provideBody(kubo, cids(1)[0], circuitAt(home)+","+circuitAt(drawn))
				if ask(rt, "PUT", "providers/", "", round); len(rt.lastOf(id).Addresses) != 2 {
					t.Errorf("outside a VPN the lease has %v", rt.lastOf(id).Addresses)
				}
				rt.gate = tunnelGate{}
				ask(rt, "PUT", "providers/", "", round)
				if has := fmt.Sprint(rt.lastOf(id).Addresses); strings.Contains(has, home) || strings.Contains(has, drawn) != c.keeps {
					t.Errorf("in the VPN the lease has %s", has)
				}
			})
		})
	}
}

func TestAKuboThatHasCalledWithoutALinkIsAskedOnceWhenItHasOne(t *testing.T) {
	t.Run("it waits", func(t *testing.T) { gainLink(t, false) })
	t.Run("it adds a file first", func(t *testing.T) { gainLink(t, true) })
}

func gainLink(t *testing.T, adds bool) {
	t.Helper()
	const loopback, lan = `"/ip4/127.0.0.1/tcp/1"`, `"/ip4/192.168.1.2/tcp/1"`
	var named atomic.Value
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "reprovide"))
		fmt.Fprintf(w, `{"ID": %q, "Addresses": [%s]}`, kubo, named.Load())
	}))
	defer server.Close()
	named.Store(loopback)
	rt := newRouter(t, &fakeNode{})
	rt.attached.kubo = Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String())}
	ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(1)[0], loopback))
	for look, has := range []string{loopback, loopback + "," + lan, lan + "," + loopback} {
		if named.Store(has); adds && look == 1 {
			ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(2)[1], has))
		}
		if rt.tendAddresses(t.Context(), false); asked.Swap(false) != (look == 1) {
			t.Errorf("at look %d, Kubo has been asked: %t", look, look != 1)
		}
	}
}
