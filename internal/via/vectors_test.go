package via_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

var update = flag.Bool("update", false, "write "+vectorsPath)

const vectorsPath = "testdata/vectors.json"

// vectors say what any client must make of a gateway that shows one record. js/test reads them too.
type vectors struct {
	Link    string   `json:"link"`
	Network string   `json:"network"`
	Now     int64    `json:"now"`
	Cases   []vector `json:"cases"`
}

type vector struct {
	Name string `json:"name"`
	// The lookup is of Find, or else of Peer and perhaps its Label. Key is what the gateway is asked for.
	Find   string `json:"find,omitempty"`
	Peer   string `json:"peer,omitempty"`
	Label  string `json:"label,omitempty"`
	Key    string `json:"key"`
	Signed []byte `json:"signed"`
	// Verdict is "found", "not-found", or the reason why the lookup is not settled.
	Verdict string `json:"verdict"`
	Shown   *view  `json:"shown,omitempty"`
}

type view struct {
	Owner     string   `json:"owner"`
	Seq       uint64   `json:"seq"`
	Renewal   uint64   `json:"renewal"`
	Expires   int64    `json:"expires"`
	Addresses []string `json:"addresses"`
	URLs      []string `json:"urls"`
	Value     string   `json:"value"`
}

var vectorTime = time.UnixMilli(1_800_000_000_000)

func binaryOf(texts ...string) (addresses [][]byte) {
	for _, text := range texts {
		a, err := lanternway.ParseAddress(text)
		if err != nil {
			panic(err)
		}
		addresses = append(addresses, a.Bytes())
	}
	return addresses
}

// signRaw signs any bytes, as only a dishonest owner would.
func signRaw(o publictest.Owner, body []byte) []byte {
	id := publictest.Rules.ID()
	signature := identity.NewKeyring(o.Secret).Sign(slices.Concat([]byte("lanternway 1 record"), id[:], body))
	return slices.Concat(body, signature[:])
}

func bodyOf(signed []byte) []byte {
	return slices.Clone(signed[:len(signed)-len(identity.Signature{})])
}

// newCases returns them with the verdicts that the protocol calls for.
func newCases() (cases []vector) {
	const lie, hour = "gateways_silent", time.Hour
	owner, now := owners()[0], vectorTime.Add(-time.Minute)
	add := func(name, verdict string, change func(*vector, *record.Draft)) {
		v, d := vector{Name: name, Find: content.String(), Verdict: verdict}, publictest.Offer(key, now, 6881)
		if change(&v, &d); v.Signed == nil {
			v.Signed = []byte(owner.Sign(d).Signed())
		}
		cases = append(cases, v)
	}
	draft := func(name, verdict string, change func(*record.Draft)) {
		add(name, verdict, func(_ *vector, d *record.Draft) { change(d) })
	}
	raw := func(name, verdict string, change func(signed []byte) []byte) {
		add(name, verdict, func(v *vector, d *record.Draft) { v.Signed = change([]byte(owner.Sign(*d).Signed())) })
	}
	ips := record.IPs{netip.MustParseAddrPort("192.0.2.9:7500"), netip.MustParseAddrPort("[2001:db8::9]:7501")}
	const peer = "/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA"

	draft("an offer", "found", func(*record.Draft) {})
	draft("its own addresses", "found", func(d *record.Draft) { d.Addresses, d.IPs = nil, ips })
	draft("templates", "found", func(d *record.Draft) {
		d.Addresses = binaryOf("/ip4/0.0.0.0/tcp/4001"+peer, "/ip4/0.0.0.0/udp/4001/quic-v1"+peer, "/ip6/::/tcp/4001"+peer)
		d.IPs[0] = ips[0]
	})
	draft("URLs", "found", func(d *record.Draft) {
		d.Addresses = binaryOf("https://example.org/a b/caf%C3%A9+%2F.txt", "http://[2001:db8::1]:8080/", "http://192.0.2.7/x")
	})
	draft("a space in a path", "found", func(d *record.Draft) {
		d.Addresses = binaryOf("/dns/example.org/tcp/443/tls/http/http-path/a%20b%2Bc")
	})
	draft("paths that are not escaped", "found", func(d *record.Draft) {
		const server = "/dns/example.org/tcp/443/tls/http/http-path/"
		d.Addresses = binaryOf(server+"a%5Cb", server+"last%20", server+"caf%E9")
	})
	draft("an address that is none", "found", func(d *record.Draft) { d.Addresses = append(d.Addresses, []byte{4, 1}) })
	draft("an offer that has run out", "found", func(d *record.Draft) {
		d.Claims = []record.Claim{
			{Writer: record.User, Edit: 1, Lifetime: hour, Addresses: d.Addresses},
			{Writer: record.Router, Edit: 2},
			{Writer: record.Tracker, Edit: 3, Until: now, Addresses: binaryOf("/ip4/192.0.2.8/tcp/1")},
			{Writer: record.Share, Edit: 4, Until: now.Add(hour), Addresses: binaryOf("/ip4/192.0.2.8/tcp/2")},
		}
	})
	draft("the highest number", "found", func(d *record.Draft) { d.Seq, d.Issued = 1<<64-1, now })
	raw("a plain record", "found", func(b []byte) []byte {
		address := binaryOf("/ip4/192.0.2.7/tcp/1")[0]
		return signRaw(owner, slices.Concat(b[:83], []byte{0, byte(len(address))}, address))
	})
	for _, text := range []string{
		strings.Repeat("Ab", 32), "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e",
		"ipfs://QmYwAPJzv5CZsnA625s3Xf2nemtYgPpHdWEz79ojWnPbdG", "magnet:?dn=a&xt=urn:btih:YEX6DQDLXISUVHOJ6UM3GNNKPQJWPKEK",
		"magnet:?xt=urn:btmh:1220" + strings.Repeat("ab", 32),
		"magnet:?xt=urn:btmh:1220" + strings.Repeat("ab", 32) + "&xt=urn:btih:" + content.String(),
	} {
		add("another way to name a key", "found", func(v *vector, d *record.Draft) {
			v.Find = text
			d.Key = v.key()
		})
	}
	add("a peer", "found", func(v *vector, d *record.Draft) {
		v.Find, v.Peer = "", owner.Key.String()
		d.Key, d.Addresses, d.IPs = v.key(), nil, ips
	})
	for _, value := range []string{"", "\ufeff" + strings.Repeat("два", 100)} {
		add("a pointer", "found", func(v *vector, d *record.Draft) {
			v.Find, v.Peer, v.Label = "", owner.Key.String(), "café"
			d.Key, d.Addresses = v.key(), record.Pieces(value)
		})
	}

	draft("a withdrawal", "not-found", func(d *record.Draft) { *d = publictest.Withdrawal(key, now) })
	draft("expired", "not-found", func(d *record.Draft) { *d = publictest.Offer(key, now.Add(-2*hour), 1) })
	draft("just expired", "just_expired", func(d *record.Draft) { d.Expires = vectorTime.Add(-time.Second) })
	draft("from the future", "wrong_clock", func(d *record.Draft) { *d = publictest.Offer(key, now.Add(48*hour), 1) })
	draft("too long a life", lie, func(d *record.Draft) { d.Keep = now.Add(49 * hour) })
	draft("renewed for too long", lie, func(d *record.Draft) { d.Seq, d.Issued = record.SeqAt(now.Add(-15*24*hour)), now })
	draft("another key", lie, func(d *record.Draft) { d.Key = otherKey })
	add("no work", lie, func(v *vector, d *record.Draft) { v.Signed = []byte(publictest.NewOwner(0, false).Sign(*d).Signed()) })
	add("another's address", lie, func(v *vector, d *record.Draft) {
		v.Find, v.Peer = "", owners()[1].Key.String()
		v.Signed = signRaw(owner, slices.Concat(v.key().Append(nil), bodyOf([]byte(owner.Sign(*d).Signed()))[record.KeySize:]))
	})
	raw("altered", lie, func(b []byte) []byte { b[len(b)-65]++; return b })
	raw("a bad signature", lie, func(b []byte) []byte { b[len(b)-40]++; return b })
	raw("cut short", lie, func(b []byte) []byte { return signRaw(owner, b[:len(b)-65]) })
	raw("an unknown flag", lie, func(b []byte) []byte { b[83] |= 16; return signRaw(owner, bodyOf(b)) })
	raw("an unknown writer", lie, func(b []byte) []byte { return signRaw(owner, append(bodyOf(b), 6<<4, 0, 0, 0, 0, 0, 1)) })
	// With a key of small order anyone can sign.
	for _, point := range []identity.Key{{1}, {}, {31: 0x80}} {
		raw("a key of small order", lie, func(b []byte) []byte {
			copy(b[record.KeySize:], point[:])
			return slices.Concat(bodyOf(b), []byte{1}, make([]byte, 63))
		})
	}
	return cases
}

func (v vector) key() record.Key {
	peer, _ := lanternway.ParsePeerKey(v.Peer)
	switch named, _ := lanternway.ParseKey(v.Find); {
	case v.Find != "":
		return record.ProvidersOf(named.Multihash())
	case v.Label != "":
		return record.PointerOf(peer, v.Label)
	}
	return record.AddressOf(peer)
}

// A forgetful reader has no marks, and its clock stands at vectorTime.
type forgetful struct{}

func (forgetful) Now() time.Time { return vectorTime }

func (forgetful) Returnable(records []record.Record) []record.Record {
	return slices.DeleteFunc(records, func(r record.Record) bool { return !r.Live(vectorTime) })
}

func (f forgetful) Accept(_ context.Context, records []record.Record) ([]record.Record, error) {
	return f.Returnable(records), nil
}

// judged returns cases with what the Go client makes of them.
func judged(t *testing.T, cases []vector) vectors {
	var showing atomic.Pointer[vector]
	gateway := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(via.Reply{Settled: true, Records: []via.Signed{{Signed: showing.Load().Signed}}})
	}))
	client, network := via.New(gateway, publictest.Rules, forgetful{}, ""), publictest.Network()
	defer client.Close()
	network.Gateways = []string{"https://gateway.example.org"}
	link, _ := network.Link()
	all := vectors{Link: link, Network: network.ID(), Now: vectorTime.UnixMilli()}
	for _, v := range cases {
		showing.Store(new(v))
		result := client.Find(t.Context(), dht.Search{Keys: []record.Key{v.key()}})
		v.Key, v.Verdict, v.Shown = v.key().String(), result.Reason.String(), nil
		if errors.Is(result.Err, dht.ErrNotFound) {
			v.Verdict = "not-found"
		} else if result.Err == nil {
			v.Verdict, v.Shown = "found", viewOf(result.Records[0])
		}
		all.Cases = append(all.Cases, v)
	}
	return all
}

func viewOf(r record.Record) *view {
	v := &view{r.Owner().String(), r.Edit(), r.Renewal(), r.Expires().UnixMilli(), []string{}, []string{}, r.Value()}
	for _, b := range r.AddressesLeft(r.IPs(), vectorTime) {
		if a, err := multiaddr.NewMultiaddrBytes(b); err == nil {
			v.Addresses = append(v.Addresses, strings.ReplaceAll(a.String(), "+", "%20")) // The library's + is a space.
			if url := lanternway.URLOf(a); url != "" {
				v.URLs = append(v.URLs, url)
			}
		}
	}
	return v
}

func (all vectors) write(t *testing.T, path string) {
	text, _ := json.MarshalIndent(all, "", " ")
	if err := os.WriteFile(path, append(text, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestVectors(t *testing.T) {
	cases := newCases()
	got := judged(t, cases)
	for i, v := range got.Cases {
		if v.Verdict != cases[i].Verdict {
			t.Errorf("%s: got %s, want %s", v.Name, v.Verdict, cases[i].Verdict)
		}
	}
	if *update {
		got.write(t, vectorsPath)
	}
	var kept vectors
	text, _ := os.ReadFile(vectorsPath)
	if err := json.Unmarshal(text, &kept); err != nil || !reflect.DeepEqual(kept.Cases, got.Cases) {
		t.Fatal(`the vectors are out of date: run "go test ./internal/via -run Vectors -update", and then "make js"`, err)
	}
	network, err := lanternway.LoadNetwork(kept.Link)
	if err != nil || network.ID() != got.Network || fmt.Sprint(network.Gateways) != "[https://gateway.example.org]" {
		t.Fatalf("the link is read as %+v, %v", network, err)
	}
}
