package ipfs

import (
	"cmp"
	"context"
	"errors"
	"net/netip"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file has the router's calls for a libp2p host in the node's own process, which needs no HTTP.

// maxPerHost is room for six transports in both IP versions, and a few relays.
const maxPerHost = 16

// Embedded returns a router that is not to be served. The program that runs the node knows where its own sockets lead,
// so it is taken at its word.
func Embedded(node *lanternway.Node) *Router { return New(node, lease.Of(node), ownProcess{node}) }

type ownProcess struct{ node *lanternway.Node }

func (p ownProcess) IsInVPN() bool { return egress.IsInVPN(p.node, p.node.Interface()) }

func (ownProcess) Admit(context.Context, egress.Call) (string, error) { return "", ErrUnsupported }
func (ownProcess) LeadsOut([]netip.Addr) bool                         { return true }

func (ownProcess) AwaitsVPN(string) bool { return false }
func (ownProcess) Kept(string) []string  { return nil }
func (ownProcess) HasGone(string) bool   { return false }

func (ownProcess) Publishes(context.Context, string) bool { return true }

// Provide publishes for a day that the host with this ID is at some addresses and has some keys, which may be none.
// It returns once all of that can be found.
func (rt *Router) Provide(ctx context.Context, id PeerID, at []multiaddr.Multiaddr, keys []lanternway.Key) error {
	p := provide{id: id, keys: keys, addresses: at, lifetime: lanternway.DefaultLifetime}
	p.replaced, _ = rt.othersIn(p)
	rt.noteHost(id, lease.Unchecked)
	err := rt.publish(ctx, p)
	if err == nil && len(keys) == 0 && isBare(rt.lastOf(id).Addresses) {
		return invalid("the host has no address at which others could reach it")
	}
	return err
}

// Leave says that a host has ended. Its leases stay until another host needs their places.
func (rt *Router) Leave(id PeerID) { rt.noteHost(id, lease.Doubted) }

// hasLeft reports whether a lease is of a host that has said so, or has not called since the node started.
func (rt *Router) hasLeft(h lease.Held) bool {
	id, _ := parsePeerID(h.Client)
	self, _ := id.key()
	return h.Source == "" && (rt.lastOf(id).Standing == lease.Doubted || !rt.leases.IsFresh(self, lease.Router))
}

func (rt *Router) hostsGoneFrom(key lanternway.Key) (ids []string) {
	for _, h := range rt.leases.On(key, lease.Router) {
		if rt.hasLeft(h) {
			ids = append(ids, h.Client)
		}
	}
	return ids
}

func (rt *Router) noteHost(id PeerID, s lease.Standing) { rt.leases.Note(rt.lastOf(id), s) }

// FindProviders returns the peers in one page of a key's records, and the cursor for the next if there is one.
// Peers that come with an error are unconfirmed.
func (rt *Router) FindProviders(ctx context.Context, key lanternway.Key, cursor string) ([]Peer, string, error) {
	q := lanternway.Query{Online: true, Enough: lanternway.EnoughToFetch, Cursor: cursor}
	answer, err := rt.node.Find(ctx, key, q)
	if errors.Is(err, lanternway.ErrNotFound) {
		return nil, "", nil
	}
	answer.Records = withUnconfirmed(answer, err)
	return rt.peersIn(ctx, answer, nil, maxPerHost), answer.Next, err
}

// FindPeer returns the addresses of a host or a node, settled or not. It fails with [lanternway.ErrNotFound] only if it
// is settled that there are none.
func (rt *Router) FindPeer(ctx context.Context, id PeerID) ([]multiaddr.Multiaddr, error) {
	answer, err := rt.locate(ctx, id)
	found := only(id, rt.peersIn(ctx, answer, nil, maxPerHost))
	if len(found) == 0 || len(found[0].Addrs) == 0 {
		return nil, cmp.Or(err, lanternway.ErrNotFound)
	}
	return found[0].Addrs, nil
}
