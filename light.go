package lanternway

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// LightConfig is what a light client starts with. The fields are as in [Config].
type LightConfig struct {
	// Dir is a folder of the client's own, which is made if it is missing. It has the highest sequence
	// numbers that the client has seen, and some members to ask once those of its link have left.
	Dir string
	// Network is the network to ask. Nil means the one that Dir was last used with.
	Network   *Network
	Bootstrap []Contact
	// Listen is the UDP address to send from. Empty means any address and any port.
	Listen      string
	Interface   string
	ClockOffset time.Duration
	// Via, if set, has the URLs of at most 8 public gateways to ask in place of the members, through the proxy that the
	// environment names, if any. No datagram is then sent. Each record is verified, and the answer is the newest if one
	// gateway is honest. Without Via, the Network's gateways are asked when no member answers.
	Via []string
}

// A LightClient looks up records without minting an identity or listing the members, and sends nothing
// between lookups. Its answers keep the same promises as a node's, and take one more round trip.
//
// It cannot publish, and cannot tell who is online. It is safe for concurrent use.
type LightClient struct{ node *Node }

// OpenLight returns a light client at once, without a word to the network. Only one at a time can use a folder.
func OpenLight(cfg LightConfig) (*LightClient, error) {
	if err := files.CheckGateways(cfg.Via); err != nil {
		return nil, invalid(err)
	}
	if len(cfg.Via) > 0 {
		cfg.Listen = "127.0.0.1:0"
	}
	return Config{
		Dir: cfg.Dir, Network: cfg.Network, Bootstrap: cfg.Bootstrap, Interface: cfg.Interface, ClockOffset: cfg.ClockOffset,
		via: slices.Clone(cfg.Via),
	}.openLight(cmp.Or(cfg.Listen, ":0"), nil)
}

// openLight returns a light client. It uses the given store, if a node has that open already.
func (cfg Config) openLight(listen string, lent *store.Store) (*LightClient, error) {
	node, err := Start(context.Background(), Config{
		Dir: cfg.Dir, Network: cfg.Network, Bootstrap: cfg.Bootstrap, Interface: cfg.Interface, ClockOffset: cfg.ClockOffset,
		Listen: listen, UploadCap: cfg.UploadCap, light: true, lent: lent, via: cfg.via,
	})
	if err != nil {
		return nil, err
	}
	return &LightClient{node}, nil
}

// Find is [Node.Find].
func (c *LightClient) Find(ctx context.Context, key Key, q Query) (Answer, error) {
	return c.node.Find(ctx, key, q)
}

// FindContent is [Node.FindContent].
func (c *LightClient) FindContent(ctx context.Context, content Content, q Query) (Answer, error) {
	return c.node.FindContent(ctx, content, q)
}

// FindAll is [Node.FindAll].
func (c *LightClient) FindAll(ctx context.Context, keys []Key, q Query) iter.Seq[Lookup] {
	return c.node.FindAll(ctx, keys, q)
}

// FindPeer is [Node.FindPeer].
func (c *LightClient) FindPeer(ctx context.Context, key PeerKey, q Query) (Answer, error) {
	return c.node.FindPeer(ctx, key, q)
}

// FindPointer is [Node.FindPointer].
func (c *LightClient) FindPointer(ctx context.Context, owner PeerKey, label string, q Query) (Answer, error) {
	return c.node.FindPointer(ctx, owner, label, q)
}

// Close ends the lookups in progress, and frees the folder.
func (c *LightClient) Close() error { return c.node.Close() }

// Node is for this module's gateways, and is good for nothing but lookups. It is not part of the stable API.
func (c *LightClient) Node() *Node { return c.node }

// throwawayIdentity is a light client's. It has done no work, and is new each time, so members cannot follow the
// client by it.
func throwawayIdentity(network *Network) files.Identity {
	self := files.Identity{Network: network.file().ID(), Position: keyspace.Point(mathrand.Uint64())}
	rand.Read(self.Secret[:])
	return self
}

// lookUpMeanwhile gives Config.WhileMinting a light client, and returns what ends that. The client writes to the
// node's own store, so the node will never return an older version than the client has.
func (cfg Config) lookUpMeanwhile(network *Network, disk *store.Store) (end func()) {
	if cfg.WhileMinting == nil {
		return func() {}
	}
	cfg.Network = network
	host, _, _ := net.SplitHostPort(cfg.Listen) // Without one, it is every address.
	client, err := cfg.openLight(net.JoinHostPort(host, "0"), disk)
	if err != nil {
		cfg.Logger.Info("lookups must wait until the identity is minted", "reason", err)
		return func() {}
	}
	done := cfg.WhileMinting(client)
	return func() {
		if done != nil {
			done()
		}
		_ = client.Close() // It has returned nothing whose mark is not on disk.
	}
}

// openStore returns the folder's store, and the same as a driver is to have it.
func (cfg Config) openStore() (*store.Store, driver.Disk, error) {
	if cfg.lent != nil {
		return cfg.lent, lentStore{cfg.lent}, nil
	}
	open := store.Open
	if cfg.light {
		open = store.OpenUnsealed
	}
	disk, err := open(cfg.Dir)
	return disk, disk, err
}

// A lentStore stays open when its driver closes.
type lentStore struct{ *store.Store }

func (lentStore) Close() error { return nil }
