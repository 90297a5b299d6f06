package main

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"

	"github.com/anacrolix/dht/v2"
	"github.com/anacrolix/dht/v2/krpc"
	peerstore "github.com/anacrolix/dht/v2/peer-store"
	"github.com/anacrolix/torrent/bencode"
	"golang.org/x/time/rate"
)

const mainlineK = 8

func mainlineID(s seed) [20]byte { return [20]byte(s[:20]) }
func mainlinePos(s seed) uint64  { return binary.BigEndian.Uint64(s[:]) }

var mainlineSpace = space{node: mainlinePos, key: mainlinePos}

// mainline is a network of anacrolix/dht servers.
type mainline struct {
	*world
	servers []*dht.Server // nil for Sybils
	stores  []announceStore
}

func startMainline(w *world) dhtNetwork {
	m := &mainline{world: w, servers: make([]*dht.Server, w.n), stores: make([]announceStore, w.n)}
	for _, i := range w.sybils {
		go m.serveSybil(i, w.listen(i))
	}
	var limiters []*rate.Limiter
	for _, i := range w.honest {
		cfg := dht.NewDefaultServerConfig()
		cfg.Conn, cfg.NodeId, cfg.PeerStore = w.listen(i), mainlineID(w.seeds[i]), &m.stores[i]
		cfg.StartingNodes = nil // The default is the public routers.
		// With the default (v4 and v6) each peer is listed twice, which halves the replicas.
		cfg.DefaultWant = []krpc.Want{krpc.WantNodes}
		// The default limiter is shared by the whole process: give each node its own.
		cfg.SendLimiter = rate.NewLimiter(rate.Inf, dht.DefaultSendLimiter.Burst())
		limiters = append(limiters, cfg.SendLimiter)
		server, err := dht.NewServer(cfg)
		check(err)
		m.servers[i] = server
	}
	// A server only hands out peers that have answered it, so fill tables by ping.
	w.perfect.Store(true)
	parallel(w.honest, func(i int) {
		for _, j := range w.table(i, mainlineK) {
			check(m.servers[i].Ping(net.UDPAddrFromAddrPort(nodeAddr(j))).Err)
		}
	})
	w.perfect.Store(false)
	for _, l := range limiters {
		l.SetLimit(dht.DefaultSendLimiter.Limit())
	}
	return m
}

// serveSybil acknowledges announces and answers lookups only with other Sybils.
func (m *mainline) serveSybil(self int, c net.PacketConn) {
	buf, token := make([]byte, 2048), "token"
	for {
		n, from, err := c.ReadFrom(buf)
		check(err)
		var q krpc.Msg
		if bencode.Unmarshal(buf[:n], &q) != nil || q.A == nil || m.stalls[self] && q.Q != "ping" {
			continue
		}
		r := krpc.Return{ID: mainlineID(m.seeds[self])}
		if q.Q == "get_peers" {
			r.Token = &token
			for _, i := range m.accomplices(self, binary.BigEndian.Uint64(q.A.InfoHash[:]), mainlineK) {
				r.Nodes = append(r.Nodes, krpc.NodeInfo{ID: mainlineID(m.seeds[i]), Addr: krpc.NodeAddr{IP: nodeAddr(i).Addr().AsSlice(), Port: nodePort}})
			}
		}
		_, err = c.WriteTo(bencode.MustMarshal(krpc.Msg{T: q.T, Y: "r", R: &r}), from)
		check(err)
	}
}

func (m *mainline) traverse(ctx context.Context, node int, key seed, each func([]krpc.NodeAddr), opts ...dht.AnnounceOpt) error {
	a, err := m.servers[node].AnnounceTraversal(mainlineID(key), opts...)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, a.Close)()
	for v := range a.Peers {
		each(v.Peers)
	}
	return ctx.Err()
}

func (m *mainline) publish(ctx context.Context, node int, key seed) error {
	return m.traverse(ctx, node, key, func([]krpc.NodeAddr) {}, dht.AnnouncePeer(dht.AnnouncePeerOpts{Port: nodePort}))
}

func (m *mainline) lookup(ctx context.Context, node int, key seed, saw func(int)) (providers []int, err error) {
	err = m.traverse(ctx, node, key, func(peers []krpc.NodeAddr) {
		for _, p := range peers {
			provider := m.nodeAt(p.UDP())
			saw(provider)
			providers = append(providers, provider)
		}
	})
	return providers, err
}

func (m *mainline) holds(node int, key seed, provider int) bool {
	return slices.ContainsFunc(m.stores[node].GetPeers(mainlineID(key)), func(p krpc.NodeAddr) bool { return m.nodeAt(p.UDP()) == provider })
}

// chill has nothing to do, since Mainline has neither connections nor keys.
func (*mainline) chill(int) (after func()) { return func() {} }

// announceStore replaces the library's InMemory store, which in v2.23.0 reads
// back a bare IP address as address plus port and so serves no usable peer.
type announceStore struct {
	mu    sync.Mutex
	peers map[peerstore.InfoHash][]krpc.NodeAddr
}

func (s *announceStore) AddPeer(key peerstore.InfoHash, addr krpc.NodeAddr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.peers == nil {
		s.peers = map[peerstore.InfoHash][]krpc.NodeAddr{}
	}
	s.peers[key] = append(s.peers[key], addr)
}

func (s *announceStore) GetPeers(key peerstore.InfoHash) []krpc.NodeAddr {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.peers[key])
}
