package libp2prouter_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/libp2prouter"
)

const anyPort = "/ip4/127.0.0.1/tcp/0"

type member struct {
	host.Host
	router *libp2prouter.Router
}

// newMember starts a host that has no other router.
func newMember(node *lanternway.Node, listen ...string) (m member) {
	m.Host = must(libp2p.New(libp2p.ListenAddrStrings(listen...),
		libp2p.Routing(func(h host.Host) (_ routing.PeerRouting, err error) {
			m.router, err = libp2prouter.New(node, h)
			return m.router, err
		})))
	return m
}

// join is newMember for the length of a test.
func join(t testing.TB, node *lanternway.Node, listen ...string) member {
	m := newMember(node, listen...)
	t.Cleanup(func() { check(t, errors.Join(m.router.Close(), m.Close())) })
	return m
}

func testnet(t testing.TB) []*lanternway.Node {
	net := must(lanternway.StartTestnet(t.Context(), 12))
	t.Cleanup(func() { check(t, net.Close()) })
	return net.Nodes
}

func (m member) providers(t testing.TB, content cid.Cid, count int) (all []peer.AddrInfo) {
	for p := range m.router.FindProvidersAsync(t.Context(), content, count) {
		all = append(all, p)
	}
	return all
}

func (m member) ping(t *testing.T, other peer.AddrInfo) {
	check(t, m.Connect(t.Context(), other))
	check(t, (<-ping.Ping(t.Context(), m, other.ID)).Error)
}

func TestHostsConnectByCID(t *testing.T) {
	nodes, content := testnet(t), newCID()
	alice, bob := join(t, nodes[0], anyPort), join(t, nodes[1], anyPort)
	check(t, alice.router.Provide(t.Context(), content, false))
	if found := slices.Concat(bob.providers(t, content, 0), bob.providers(t, cid.Undef, 0)); len(found) > 0 {
		t.Fatalf("found %v before it was announced", found)
	}
	check(t, alice.router.Provide(t.Context(), content, true))
	found := bob.providers(t, cid.NewCidV0(content.Hash()), 0)
	if len(found) != 1 || found[0].ID != alice.ID() || len(found[0].Addrs) == 0 {
		t.Fatalf("found %v, want %v", found, alice.ID())
	}
	bob.ping(t, found[0])

	check(t, join(t, nodes[0], anyPort).router.Provide(t.Context(), content, true))
	if all, one := bob.providers(t, content, 0), bob.providers(t, content, 1); len(all) != 2 || len(one) != 1 {
		t.Errorf("of two hosts on one node, found %v, and %v when asked for one", all, one)
	}
}

func TestHostsConnectByPeerIDAndFollowANewAddress(t *testing.T) {
	nodes := testnet(t)
	alice, bob := join(t, nodes[0], anyPort), join(t, nodes[1], anyPort)
	for want := 1; want <= 2; want++ {
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
			found, err := bob.router.FindPeer(t.Context(), alice.ID())
			if len(found.Addrs) == want {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("found %v, %v; want %d addresses", found, err, want)
			}
		}
		check(t, alice.Network().Listen(multiaddr.StringCast(anyPort)))
	}
	if known := bob.Peerstore().Addrs(alice.ID()); len(known) > 0 {
		t.Fatalf("the host knows %v already", known)
	}
	bob.ping(t, peer.AddrInfo{ID: alice.ID()})
	_, err := bob.router.FindPeer(t.Context(), peer.ID(newCID().Hash()))
	expect(t, err, routing.ErrNotFound)
}

func TestAHostThatListensNowhereBootstrapsAndDials(t *testing.T) {
	nodes := testnet(t)
	alice := join(t, nodes[0], anyPort)
	check(t, alice.router.Bootstrap(t.Context()))
	bob := member{Host: must(libp2p.New(libp2p.NoListenAddrs, libp2p.EnableRelay()))}
	bob.router = must(libp2prouter.New(nodes[1], bob))
	t.Cleanup(func() { check(t, errors.Join(bob.router.Close(), bob.Close())) })
	check(t, bob.router.Bootstrap(t.Context()))
	bob.ping(t, must(bob.router.FindPeer(t.Context(), alice.ID())))
}

func TestADozenAddressesFit(t *testing.T) {
	var listen []string
	for _, ip := range []string{"127.0.0.1", "127.0.0.2"} {
		for _, transport := range []string{
			"tcp/0", "tcp/0", "tcp/0/ws", "udp/0/quic-v1", "udp/0/quic-v1/webtransport", "udp/0/webrtc-direct",
		} {
			listen = append(listen, "/ip4/"+ip+"/"+transport)
		}
	}
	nodes, content := testnet(t), newCID()
	alice, bob := join(t, nodes[0], listen...), join(t, nodes[1], anyPort)
	if len(alice.Addrs()) != 12 {
		t.Fatalf("the host has %v", alice.Addrs())
	}
	check(t, alice.router.Provide(t.Context(), content, true))
	for _, found := range []peer.AddrInfo{bob.providers(t, content, 1)[0], must(bob.router.FindPeer(t.Context(), alice.ID()))} {
		if got, want := multiaddr.Unique(found.Addrs), multiaddr.Unique(alice.Addrs()); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("got  %v\nwant %v", got, want)
		}
	}
}

func TestValues(t *testing.T) {
	nodes := testnet(t)
	alice, bob := join(t, nodes[0], anyPort), join(t, nodes[1], anyPort)
	key, secret := "/ipns/"+string(alice.ID()), identity.Secret(must(alice.Peerstore().PrivKey(alice.ID()).Raw()))
	version := func(sequence uint64) []byte {
		return []byte(ipnstest.Sign(secret, "/ipfs/"+newCID().String(), sequence, time.Now().Add(time.Hour)))
	}
	_, err := bob.router.GetValue(t.Context(), key)
	expect(t, err, routing.ErrNotFound)
	if value, found := <-must(bob.router.SearchValue(t.Context(), key)); found {
		t.Errorf("found %q", value)
	}
	for sequence := range uint64(2) {
		put := version(sequence)
		check(t, alice.router.PutValue(t.Context(), key, put))
		if got := <-must(bob.router.SearchValue(t.Context(), key)); !bytes.Equal(got, put) {
			t.Errorf("got %q, want %q", got, put)
		}
	}
	expect(t, join(t, nodes[2], anyPort).router.PutValue(t.Context(), key, version(0)), lanternway.ErrSuperseded)
	expect(t, bob.router.PutValue(t.Context(), "/ipns/"+string(bob.ID()), version(2)), lanternway.ErrInvalid)
	expect(t, bob.router.PutValue(t.Context(), "/pk/"+string(bob.ID()), nil), routing.ErrNotSupported)
	expect(t, alice.router.PutValue(t.Context(), key, version(2), routing.Offline), routing.ErrNotSupported)
}

func BenchmarkRouter(b *testing.B) {
	nodes, content := testnet(b), newCID()
	alice, bob := join(b, nodes[0], anyPort), join(b, nodes[1], anyPort)
	check(b, alice.router.Provide(b.Context(), content, true))
	b.Run("FindProviders", func(b *testing.B) {
		for b.Loop() {
			_ = bob.providers(b, content, 1)[0]
		}
	})
	b.Run("FindPeer", func(b *testing.B) {
		for b.Loop() {
			must(bob.router.FindPeer(b.Context(), alice.ID()))
		}
	})
	for _, count := range []int{1, 1000, 5000} {
		b.Run(fmt.Sprint("ProvideMany/", count), func(b *testing.B) {
			for hashes := make([]multihash.Multihash, count); b.Loop(); {
				for i := range hashes {
					hashes[i] = newCID().Hash()
				}
				check(b, alice.router.ProvideMany(b.Context(), hashes))
			}
		})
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

func check(t testing.TB, err error) {
	t.Helper()
	expect(t, err, nil)
}

func expect(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}
