// Package kubo pins Kubo, and tests a node with boxo's client. The tests in the
// folder above build both, and run them beside a node.
package kubo

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/boxo/ipns"
	"github.com/ipfs/boxo/path"
	"github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

var api = flag.String("api", "http://127.0.0.1:7400", "the `URL` of a node")

func TestProgram(t *testing.T) {
	const tcp, quic = "/ip4/192.0.2.7/tcp/4001", "/ip4/192.0.2.7/udp/4001/quic-v1"
	secret, _, _ := crypto.GenerateEd25519Key(rand.Reader)
	id := must(peer.IDFromPrivateKey(secret))
	provider := must(client.New(*api, client.WithIdentity(secret),
		client.WithProviderInfo(id, []multiaddr.Multiaddr{multiaddr.StringCast(tcp), multiaddr.StringCast(quic)})))
	var batch []cid.Cid
	for range 100 {
		batch = append(batch, newCID())
	}
	if ttl, err := provider.ProvideBitswap(t.Context(), batch, time.Hour); err != nil || ttl != time.Hour {
		t.Fatalf("provided for %v: %v", ttl, err)
	}

	want := fmt.Sprintf("%v [%s %s] [transport-bitswap]", id, tcp, quic)
	eachFormat(t, func(t *testing.T, c *client.Client) {
		expect(t, must(c.FindProviders(t.Context(), batch[0])), want)
		expect(t, must(c.FindProviders(t.Context(), cid.NewCidV0(batch[99].Hash()))), want)
		expect(t, must(c.FindPeers(t.Context(), id)), want)
	})
	choosy := must(client.New(*api, client.WithDisabledLocalFiltering(true), client.WithAddrFilter([]string{"!tcp"})))
	expect(t, must(choosy.FindProviders(t.Context(), batch[0])), strings.Replace(want, tcp+" ", "", 1))
}

func TestNode(t *testing.T) {
	content := newCID()
	var saved struct {
		Owner     string
		Addresses []string
	}
	response := must(http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, *api+"/v1/providers/"+content.String(), nil))))
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&saved); err != nil || len(saved.Addresses) == 0 {
		t.Fatalf("%s: %v", response.Status, err)
	}

	id := must(peer.IDFromPublicKey(must(crypto.UnmarshalEd25519PublicKey(must(hex.DecodeString(saved.Owner))))))
	want := fmt.Sprintf("%v %v []", id, saved.Addresses)
	eachFormat(t, func(t *testing.T, c *client.Client) {
		expect(t, must(c.FindProviders(t.Context(), content)), want)
		expect(t, must(c.FindPeers(t.Context(), id)), want)
	})
}

func TestAbsentAndUnsupported(t *testing.T) {
	_, public, _ := crypto.GenerateEd25519Key(rand.Reader)
	id := must(peer.IDFromPublicKey(public))
	if _, err := must(client.New(*api)).GetIPNS(t.Context(), ipns.NameFromPeer(id)); !errors.Is(err, routing.ErrNotFound) {
		t.Errorf("got %v for a name that nobody has published", err)
	}
	eachFormat(t, func(t *testing.T, c *client.Client) {
		expect(t, must(c.FindProviders(t.Context(), newCID())), "")
		expect(t, must(c.FindPeers(t.Context(), id)), "")
		_, err := c.GetClosestPeers(t.Context(), newCID())
		expectStatus(t, err, http.StatusNotImplemented)
	})
}

func TestNames(t *testing.T) {
	secret, _, _ := crypto.GenerateEd25519Key(rand.Reader)
	c, name := must(client.New(*api)), ipns.NameFromPeer(must(peer.IDFromPrivateKey(secret)))
	version := func(signer crypto.PrivKey, sequence uint64, rest string) *ipns.Record {
		value := must(path.NewPath("/ipfs/" + newCID().String() + "/" + rest))
		return must(ipns.NewRecord(signer, value, sequence, time.Now().Add(1000*time.Hour), time.Minute))
	}
	for sequence, rest := range []string{"first", "second", strings.Repeat("x", 400)} {
		put := version(secret, uint64(sequence), rest)
		if err := c.PutIPNS(t.Context(), name, put); err != nil {
			t.Fatal(err)
		}
		got := must(c.GetIPNS(t.Context(), name))
		if must(got.Value()).String() != must(put.Value()).String() {
			t.Errorf("got %v, want %v", must(got.Value()), must(put.Value()))
		}
		if sent := must(ipns.MarshalRecord(put)); len(sent) <= 768 && !bytes.Equal(must(ipns.MarshalRecord(got)), sent) {
			t.Error("a record that fits has come back changed")
		}
	}
	stranger, _, _ := crypto.GenerateEd25519Key(rand.Reader)
	expectStatus(t, c.PutIPNS(t.Context(), name, version(secret, 1, "older")), http.StatusConflict)
	for _, bad := range []*ipns.Record{version(stranger, 9, "forged"), version(secret, 9, strings.Repeat("x", 800))} {
		expectStatus(t, c.PutIPNS(t.Context(), name, bad), http.StatusBadRequest)
	}
	if got := must(must(c.GetIPNS(t.Context(), name)).Sequence()); got != 2 {
		t.Errorf("the refused records have left version %d", got)
	}
}

func expectStatus(t *testing.T, err error, want int) {
	t.Helper()
	if e, ok := errors.AsType[*client.HTTPError](err); !ok || e.StatusCode != want {
		t.Errorf("got %v, want %d", err, want)
	}
}

func eachFormat(t *testing.T, test func(*testing.T, *client.Client)) {
	t.Run("NDJSON", func(t *testing.T) { test(t, must(client.New(*api, client.WithStreamResultsRequired()))) })
	t.Run("JSON", func(t *testing.T) { test(t, must(client.New(*api, client.WithHTTPClient(onlyJSON{})))) })
}

type onlyJSON struct{}

func (onlyJSON) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Accept", "application/json")
	return http.DefaultClient.Do(r)
}

func expect[R types.Record](t *testing.T, results iter.ResultIter[R], want string) {
	t.Helper()
	var got []string
	for _, r := range must(iter.ReadAllResults(results)) {
		p := any(r).(*types.PeerRecord)
		got = append(got, fmt.Sprint(p.ID, p.Addrs, p.Protocols))
	}
	if strings.Join(got, "\n") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func newCID() cid.Cid {
	return cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte(rand.Text()), multihash.SHA2_256, -1)))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
