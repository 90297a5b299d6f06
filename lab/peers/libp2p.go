package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	p2pnet "github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/libp2p/go-msgio/pbio"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

const (
	kadPrefix = "/lanternway-baseline"
	kadK      = 20
)

var libp2pSpace = space{
	node: func(s seed) uint64 { _, id := libp2pIdentity(s); return kadPos([]byte(id)) },
	key:  func(s seed) uint64 { return kadPos(contentID(s).Hash()) },
}

func kadPos(key []byte) uint64 { return binary.BigEndian.Uint64(kbucket.ConvertKey(string(key))) }

func libp2pIdentity(s seed) (crypto.PrivKey, peer.ID) {
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(s[:]))
	check(err)
	id, err := peer.IDFromPrivateKey(key)
	check(err)
	return key, id
}

func contentID(s seed) cid.Cid {
	h, err := multihash.Sum(s[:], multihash.SHA2_256, -1)
	check(err)
	return cid.NewCidV1(cid.Raw, h)
}

// kad is a network of go-libp2p-kad-dht servers over QUIC.
type kad struct {
	*world
	hosts []host.Host
	infos []peer.AddrInfo
	dhts  []*dht.IpfsDHT // nil for Sybils
	busy  sync.Map       // peer.ID of each node in a cold operation
}

func startKad(w *world) dhtNetwork {
	k := &kad{world: w, hosts: make([]host.Host, w.n), infos: make([]peer.AddrInfo, w.n), dhts: make([]*dht.IpfsDHT, w.n)}
	parallel(slices.Concat(w.honest, w.sybils), k.startHost)
	for _, i := range w.sybils {
		k.hosts[i].SetStreamHandler(kadPrefix+"/kad/1.0.0", func(s p2pnet.Stream) { k.serveSybil(i, s) })
	}
	parallel(w.honest, func(i int) {
		// With no BootstrapPeers option the library has no bootstrap peers.
		d, err := dht.New(k.hosts[i], dht.Mode(dht.ModeServer), dht.ProtocolPrefix(kadPrefix), dht.DisableAutoRefresh())
		check(err)
		for _, j := range w.table(i, kadK) {
			k.hosts[i].Peerstore().AddAddrs(k.infos[j].ID, k.infos[j].Addrs, peerstore.PermanentAddrTTL)
			_, err := d.RoutingTable().TryAddPeer(k.infos[j].ID, true, false)
			check(err)
		}
		k.dhts[i] = d
	})
	return k
}

// ownIP makes libp2p dial from the socket that it listens on.
type ownIP net.IP

func (ip ownIP) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) { return net.IP(ip), nil }

func (k *kad) startHost(i int) {
	key, id := libp2pIdentity(k.seeds[i])
	ip := net.IP(nodeAddr(i).Addr().AsSlice())
	addr := ma.StringCast(fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", ip, nodePort))
	h, err := libp2p.New(libp2p.Identity(key), libp2p.ListenAddrs(addr), libp2p.DisableMetrics(),
		libp2p.Transport(quic.NewTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager,
			quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return k.listen(i), nil }),
			quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return ownIP(ip), nil })))
	check(err)
	k.hosts[i], k.infos[i] = h, peer.AddrInfo{ID: id, Addrs: []ma.Multiaddr{addr}}
}

// serveSybil discards stores and answers lookups only with other Sybils.
func (k *kad) serveSybil(self int, s p2pnet.Stream) {
	defer s.Reset() //nolint:errcheck // Nothing is left to do with the stream.
	r, w := pbio.NewDelimitedReader(s, p2pnet.MessageSizeMax), pbio.NewDelimitedWriter(s)
	for {
		m := new(pb.Message)
		if r.ReadMsg(m) != nil {
			return
		}
		if k.stalls[self] || m.Type == pb.Message_ADD_PROVIDER {
			continue
		}
		var others []peer.AddrInfo
		for _, i := range k.accomplices(self, kadPos(m.Key), kadK) {
			others = append(others, k.infos[i])
		}
		if m.CloserPeers = pb.RawPeerInfosToPBPeers(others); w.WriteMsg(m) != nil {
			return
		}
	}
}

// chill makes a node start an operation unconnected, and hang up afterwards.
// It spares connections that another node's operation may be using.
func (k *kad) chill(node int) (after func()) {
	h := k.hosts[node]
	hangUp := func() {
		for _, p := range h.Network().Peers() {
			if _, busy := k.busy.Load(p); !busy {
				_ = h.Network().ClosePeer(p) // The connection is gone either way.
			}
		}
	}
	k.busy.Store(h.ID(), true)
	hangUp()
	for _, p := range h.Peerstore().PeersWithAddrs() {
		h.Network().(*swarm.Swarm).Backoff().Clear(p)
	}
	return func() {
		time.Sleep(linger)
		k.busy.Delete(h.ID())
		hangUp()
	}
}

func (k *kad) publish(ctx context.Context, node int, key seed) error {
	return k.dhts[node].Provide(ctx, contentID(key), true)
}

func (k *kad) lookup(ctx context.Context, node int, key seed, saw func(int)) (providers []int, _ error) {
	for p := range k.dhts[node].FindProvidersAsync(ctx, contentID(key), 0) {
		provider := slices.IndexFunc(k.infos, func(info peer.AddrInfo) bool { return info.ID == p.ID })
		saw(provider)
		providers = append(providers, provider)
	}
	return providers, ctx.Err()
}

func (k *kad) holds(node int, key seed, provider int) bool {
	providers, err := k.dhts[node].ProviderStore().GetProviders(context.Background(), contentID(key).Hash())
	check(err)
	return slices.ContainsFunc(providers, func(p peer.AddrInfo) bool { return p.ID == k.infos[provider].ID })
}
