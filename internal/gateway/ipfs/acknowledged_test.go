package ipfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
)

// These tests hold the router to its answers: what it has acknowledged reaches readers, and what it refuses is shown.

// usualAddresses returns those of a libp2p host with its default transports, in both IP versions.
func usualAddresses(port int) (addresses []multiaddr.Multiaddr) {
	const cert = "/certhash/uEiDDq4_xNyDorZBH3TlGazyJdOWSwvo4PUo5YHFMrvDE8g"
	for _, ip := range []string{"/ip4/192.0.2.9", "/ip6/2001:db8::9"} {
		for _, rest := range []string{"/tcp/%d", "/udp/%d/quic-v1", "/udp/%d/quic-v1/webtransport" + cert + cert, "/udp/%d/webrtc-direct" + cert} {
			addresses = append(addresses, multiaddr.StringCast(ip+fmt.Sprintf(rest, port)))
		}
	}
	return addresses
}

func TestEveryProgramThatSharesAKeyIsGivenToReadersOrIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		book := leasetest.New(t, node)
		rt := routerOn(t, node, book)
		key, _ := parseCID(rawCID)
		for i := range byte(10) {
			err := rt.Provide(t.Context(), peerIDOf(lanternway.PeerKey{i + 1}), usualAddresses(4001+int(i)), []lanternway.Key{key})
			if refused := err != nil; refused != (i >= 8) || refused != (len(rt.Refusals.Tallies()) > 0) {
				t.Fatalf("program %d gets %v, and the status has %v", i+1, err, rt.Refusals.Tallies())
			}
			node.providers.Records = []lanternway.Record{record(0, strings.Fields(strings.Trim(book.Says(key), "[]"))...)}
			var answer struct{ Providers []Peer }
			json.NewDecoder(ask(rt, "GET", "providers/"+rawCID, "", "").Body).Decode(&answer)
			for told := range min(i+1, 8) {
				if !slices.ContainsFunc(answer.Providers, func(p Peer) bool { return p.ID == idOf(told+1) && len(p.Addrs) > 0 }) {
					t.Fatalf("of %d programs, readers lack number %d", i+1, told+1)
				}
			}
		}
	})
}

func TestAHostIsFoundHoweverOftenItsProgramHasRunUnderOtherIDs(t *testing.T) {
	net, err := lanternway.StartTestnet(t.Context(), 10)
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	key, _ := parseCID(rawCID)
	folder := t.TempDir()
	for run := range byte(10) {
		node, err := lanternway.Start(t.Context(), lanternway.Config{Dir: folder, Network: net.Network, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		rt := Embedded(node)
		err = rt.Provide(t.Context(), peerIDOf(lanternway.PeerKey{run}), usualAddresses(4001+int(run)), []lanternway.Key{key})
		found, _, unfound := rt.FindProviders(t.Context(), key, "")
		err = errors.Join(err, unfound, node.Close())
		if err != nil || !slices.ContainsFunc(found, func(p Peer) bool { return p.ID == idOf(run) }) {
			t.Fatalf("in run %d the host is not among %d providers: %v", run+1, len(found), err)
		}
	}
}

func putName(rt *Router, name, encoded string) int {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, Path+"ipns/"+name, strings.NewReader(encoded))
	r.Header.Set("Content-Type", ipnsType)
	rt.ServeHTTP(w, r)
	return w.Code
}

func TestANameThatReadersWouldNotGetIsRefusedAndTheStatusSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret := identity.Secret{7}
		name := peerIDOf(secret.Key()).String()
		signed := func(sequence uint64, lasts time.Duration) string {
			return ipnstest.Sign(secret, "/ipfs/site", sequence, time.Now().Add(lasts))
		}
		older, renewal := signed(3, time.Minute), signed(3, time.Hour)
		for what, c := range map[string]struct {
			held, found, name, put string
			want                   int
		}{
			"an older copy":               {renewal, "", name, older, 409},
			"older than another node's":   {"", renewal, name, older, 409},
			"a record that is cut short":  {"", "", name, older[:len(older)-1], 400},
			"a name that is of a RSA key": {"", "", "QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N", older, 501},
		} {
			node := &fakeNode{name: c.found, offers: make(chan lanternway.Offer, 9)}
			rt := newRouter(t, node)
			if c.held != "" {
				putName(rt, name, c.held)
				<-node.offers
			}
			got, shown := putName(rt, c.name, c.put), rt.Refusals.Tallies()
			if synctest.Wait(); got != c.want || len(node.offers) > 0 {
				t.Errorf("%s gets %d, and makes %d publishes", what, got, len(node.offers))
			}
			if len(shown) != 1 || shown[0].Keys != 1 || !strings.Contains(shown[0].Last, c.name) {
				t.Fatalf("after %s the status has %v", what, shown)
			}
			if putName(rt, c.name, signed(4, time.Minute)) == 200 && rt.Refusals.Tallies()[0].Keys > 0 {
				t.Errorf("%s is still shown once the name is published", what)
			}
		}
	})
}

// attachMock attaches a Kubo that notes whether the last thing asked of it was to provide its files again.
func attachMock(t *testing.T, rt *Router) *atomic.Bool {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(strings.HasSuffix(r.URL.Path, "routing/reprovide"))
		json.NewEncoder(w).Encode(map[string]any{"ID": kubo})
	}))
	t.Cleanup(server.Close)
	rt.attached.kubo = Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String())}
	return &asked
}

func TestKuboIsAskedOnceToProvideAgainInAVPNThoughItHasCalledSince(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	asked, was := attachMock(t, rt), false
	for look, isInVPN := range []bool{false, true, true} {
		rt.gate = openGate{isInVPN}
		ask(rt, "PUT", "providers/", "", provideBody(kubo, cids(1)[0], `"/ip4/192.0.2.1/tcp/4001"`))
		was = rt.tendAddresses(t.Context(), was)
		if got := asked.Swap(false); got != (look == 1) {
			t.Errorf("at look %d, Kubo has been asked: %t", look, got)
		}
	}
}

func TestAStartRevivesNoLeaseAndAsksKuboInstead(t *testing.T) {
	node := &fakeNode{}
	book := leasetest.New(t, node)
	rt := routerOn(t, node, book)
	asked := attachMock(t, rt)
	ask(rt, "PUT", "providers/", "", provideBodyFor(kubo, cids(1)[0], "", 24*time.Hour))
	book.Use(func(b ledger.Book) {
		for _, row := range b.Leased() {
			*row = row.Shift(-30*time.Hour, func(ledger.Offer) bool { return true })
		}
	})
	if rt.CatchUp(t.Context()); leased(rt, cids(1)) > 0 || !asked.Load() {
		t.Errorf("%d leases are back, and Kubo has been asked: %t", leased(rt, cids(1)), asked.Load())
	}
}

// A crowdedNode has a second page for every key.
type crowdedNode struct {
	*fakeNode
	second lanternway.Answer
}

func (n crowdedNode) Find(_ context.Context, _ lanternway.Key, q lanternway.Query) (lanternway.Answer, error) {
	if q.Cursor != "" {
		time.Sleep(time.Second)
		return n.second, nil
	}
	return lanternway.Answer{Records: n.providers.Records, Next: "second"}, nil
}

func TestAHostIsFoundThoughOthersFillTheFirstPageUnderItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, hosts := peerIDOf(lanternway.PeerKey{1}), []lanternway.Record{record(2, "/ip4/192.0.2.9/tcp/4001/p2p/"+idOf(1))}
		node := &fakeNode{providers: lanternway.Answer{Records: hosts}}
		rt := newRouter(t, node)
		if _, err := rt.FindPeer(t.Context(), id); err != nil {
			t.Fatalf("alone under its ID, the host is not found: %v", err)
		}
		rt.node, node.providers.Records = crowdedNode{node, lanternway.Answer{Records: hosts}}, nil
		for member := range byte(20) {
			node.providers.Records = append(node.providers.Records, record(10+member, "/ip4/192.0.2.66/tcp/1"))
		}
		node.providers.Records[0] = record(9, "/ip4/192.0.2.66/tcp/1/p2p/"+idOf(1))
		if found, err := rt.FindPeer(t.Context(), id); !strings.Contains(fmt.Sprint(found), "192.0.2.9/") {
			t.Errorf("a host whose record is on the second page is found at %v: %v", found, err)
		}
		rt.node, node.providers.Records = crowdedNode{node, lanternway.Answer{Next: "more"}}, node.providers.Records[1:]
		if _, err := rt.FindPeer(t.Context(), id); !errors.Is(err, lanternway.ErrTimedOut) {
			t.Errorf("pages without end give %v", err)
		}
	})
}

func TestTheNewestHostComesFirstAndOneThatHasLeftMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		book := leasetest.New(t, node)
		rt := routerOn(t, node, book)
		key, _ := parseCID(rawCID)
		for run := range byte(12) {
			id := peerIDOf(lanternway.PeerKey{run + 1})
			err := rt.Provide(t.Context(), id, usualAddresses(4001+int(run)), []lanternway.Key{key})
			node.providers.Records = []lanternway.Record{record(0, strings.Fields(strings.Trim(book.Says(key), "[]"))...)}
			if found, _, _ := rt.FindProviders(t.Context(), key, ""); err != nil || found[0].ID != id.String() {
				t.Fatalf("in run %d the host is not the first provider: %v", run+1, err)
			}
			if found, _, _ := rt.FindProviders(t.Context(), key, ""); found[min(run, 1)].ID != idOf(1) {
				t.Fatalf("in run %d the first host, which stays, is behind those that have left", run+1)
			}
			if run > 0 {
				rt.Leave(id)
			}
		}
	})
}

func TestAHostOnLoopbackIsNotToldThatItCanBeFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")}
		if newRouter(t, &fakeNode{}).Provide(t.Context(), peerIDOf(lanternway.PeerKey{1}), at, nil) == nil {
			t.Error("there is no error")
		}
	})
}

func TestABadCallLeavesALeaseAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		book := leasetest.New(t, node)
		rt := routerOn(t, node, book)
		key, _ := parseCID(rawCID)
		const cid, moved = `"` + rawCID + `"`, `"/ip4/192.0.2.9/tcp/2"`
		ask(rt, "PUT", "providers/", "", provideBody(kubo, cid, `"/ip4/192.0.2.9/tcp/1"`))
		for _, bad := range []string{
			provideBody(kubo, cid+`,"no CID"`, moved), provideBody(kubo, cid, moved+`,"no address"`),
			strings.Replace(provideBody(kubo, cid, moved), "tcp/2", "tcp/3", 1),
		} {
			if code := ask(rt, "PUT", "providers/", "", bad).Code; code == 200 || book.Says(key) != "[/ip4/192.0.2.9/tcp/1/p2p/"+kubo+"]" {
				t.Errorf("%s gets %d, and leaves %s", bad, code, book.Says(key))
			}
		}
	})
}

func TestKuboIsAskedToProvideAgainIfItWasOffWhenTheVPNCameUp(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	asked := attachMock(t, rt)
	rt.gate, rt.attached.kubo.ID = openGate{isInVPN: true}, idOf(1) // Another Kubo answers at its port.
	was := rt.tendAddresses(t.Context(), false)
	rt.attached.kubo.ID = kubo
	if rt.tendAddresses(t.Context(), was); !asked.Load() {
		t.Error("it has not been asked")
	}
}

func TestARoundWhosePublishesFailKeepsEveryLeaseThroughARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, keys := &fakeNode{failure: lanternway.ErrNotSaved}, cids(100)
		book := leasetest.New(t, node)
		body := provideBodyFor(kubo, strings.Join(keys, ","), "", 24*time.Hour)
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, Path+"providers/", strings.NewReader(body))
		r.Header.Set("User-Agent", "kubo/0.38.0/")
		routerOn(t, node, book).ServeHTTP(w, r)
		time.Sleep(time.Hour)
		if kept := leased(routerOn(t, node, book), keys); w.Code != http.StatusOK || kept != len(keys) {
			t.Errorf("the round gets %d, and %d of its leases are kept", w.Code, kept)
		}
	})
}
