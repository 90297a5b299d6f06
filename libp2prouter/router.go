// Package libp2prouter makes a Lanternway node the router of a go-libp2p host, for content, peers and IPNS values.
// It is a module of its own, so that the node does not depend on libp2p.
//
// It publishes the same records as a node does for Kubo, so hosts and Kubos find each other.
package libp2prouter

import (
	"context"
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
)

// A Router is a [routing.Routing] for one host. It is safe for concurrent use.
type Router struct {
	host   host.Host
	router *ipfs.Router

	stop    context.CancelFunc
	stopped chan struct{}
}

var _ routing.Routing = (*Router)(nil)

// New returns a router that works through node. Until it is closed, it keeps h findable by its peer ID, and follows
// changes of h's addresses. Several hosts may share a node.
func New(node *lanternway.Node, h host.Host) (*Router, error) {
	moves, err := h.EventBus().Subscribe(new(event.EvtLocalAddressesUpdated))
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &Router{host: h, router: ipfs.Embedded(node), stop: stop, stopped: make(chan struct{})}
	go func() {
		defer close(r.stopped)
		defer moves.Close()
		r.keepAnnounced(ctx, moves.Out())
	}()
	return r, nil
}

// Close ends r's work, and leaves the host and the node running. What r has published lasts for up to a day more.
func (r *Router) Close() error {
	r.stop()
	<-r.stopped
	r.router.Leave(ipfs.PeerID(r.host.ID()))
	return nil
}

// Bootstrap returns once the host can be found by its peer ID. The router sees to that without it too.
// A host without addresses, which only dials or waits for its relay, has nothing to publish, so it returns at once.
func (r *Router) Bootstrap(ctx context.Context) error {
	if len(r.host.Addrs()) == 0 {
		return nil
	}
	return r.provide(ctx, nil)
}

// Provide publishes for 24 hours that the host has some content, and returns once that can be found. Call it again
// before then, as for any libp2p router. It does nothing unless announce is set.
func (r *Router) Provide(ctx context.Context, content cid.Cid, announce bool) error {
	switch {
	case !content.Defined():
		return fmt.Errorf("%w: the CID is undefined", lanternway.ErrInvalid)
	case !announce:
		return nil
	}
	return r.ProvideMany(ctx, []multihash.Multihash{content.Hash()})
}

// ProvideMany is Provide for a list, and is much faster than a call for each.
func (r *Router) ProvideMany(ctx context.Context, hashes []multihash.Multihash) (err error) {
	keys := make([]lanternway.Key, len(hashes))
	for i, hash := range hashes {
		keys[i], err = lanternway.KeyFromMultihash(hash)
		if err != nil {
			return err
		}
	}
	return r.provide(ctx, keys)
}

func (r *Router) provide(ctx context.Context, keys []lanternway.Key) error {
	return r.router.Provide(ctx, ipfs.PeerID(r.host.ID()), r.host.Addrs(), keys)
}

// FindProvidersAsync sends up to count providers, or all if that is 0, and then closes the channel. Within each 20,
// those that are online come first. The interface has no way to tell that a lookup has failed.
func (r *Router) FindProvidersAsync(ctx context.Context, content cid.Cid, count int) <-chan peer.AddrInfo {
	found := make(chan peer.AddrInfo)
	go func() {
		defer close(found)
		if !content.Defined() {
			return
		}
		if key, err := lanternway.KeyFromMultihash(content.Hash()); err == nil {
			r.sendProviders(ctx, key, count, found)
		}
	}()
	return found
}

func (r *Router) sendProviders(ctx context.Context, key lanternway.Key, count int, found chan<- peer.AddrInfo) {
	sent := map[peer.ID]bool{}
	for cursor := ""; ; {
		providers, next, err := r.router.FindProviders(ctx, key, cursor)
		for _, p := range providers {
			id, err := peer.Decode(p.ID)
			if err != nil || sent[id] {
				continue
			}
			select {
			case found <- peer.AddrInfo{ID: id, Addrs: p.Addrs}:
			case <-ctx.Done():
				return
			}
			sent[id] = true
			if len(sent) == count {
				return
			}
		}
		if err != nil || next == "" {
			return
		}
		cursor = next
	}
}

// FindPeer returns the addresses of a host, a Kubo or a node. Any member may add false ones, which libp2p finds out
// when it connects.
func (r *Router) FindPeer(ctx context.Context, id peer.ID) (peer.AddrInfo, error) {
	addresses, err := r.router.FindPeer(ctx, ipfs.PeerID(id))
	if err != nil {
		return peer.AddrInfo{}, translate(err)
	}
	return peer.AddrInfo{ID: id, Addrs: addresses}, nil
}

// translate gives libp2p's own errors, which its callers compare with ==.
func translate(err error) error {
	switch {
	case errors.Is(err, lanternway.ErrNotFound):
		return routing.ErrNotFound
	case errors.Is(err, ipfs.ErrUnsupported):
		return routing.ErrNotSupported
	}
	return err
}
