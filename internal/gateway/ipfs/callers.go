package ipfs

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/meet"
)

// This file has both ends of an introduction between two Kubos. docs/design/introductions.md explains it.

// callOfAttached returns r as a call that only reads, if it is the attached Kubo's.
func (rt *Router) callOfAttached(r *http.Request) (call egress.Call, ok bool) {
	k := rt.attached.get()
	if k.ID == "" {
		return call, false
	}
	call = egress.Call{Caller: door.CallerOf(r), Agent: r.UserAgent(), Peer: k.ID, Listens: true, Reads: true}
	at, _ := call.Caller.Listening(k.API.Port())
	return call, call.Caller.Here && at.IsValid()
}

// meet has the attached Kubo, which has made call, introduced to the providers that it is about to dial.
func (rt *Router) meet(call egress.Call, key lanternway.Key, providers []lanternway.Record) {
	k := rt.attached.get()
	if k.ID != call.Peer || len(providers) == 0 {
		return
	}
	program := func(ctx context.Context) (lanternway.Program, bool) { return rt.publishedProgram(ctx, k, call) }
	// Kubo does not say how a download fares, and takes a second connection in its stride.
	rt.broker.Arrange(meet.Wish{Key: key, Owners: [][]lanternway.Record{providers}, Insist: true, Program: program})
}

// publishedProgram returns k as a Program, if a provide of its own would be published.
func (rt *Router) publishedProgram(ctx context.Context, k Kubo, call egress.Call) (p lanternway.Program, ok bool) {
	addresses := k.listening(ctx)
	quic := slices.IndexFunc(addresses, isQUIC)
	if quic < 0 {
		return p, false
	}
	id, _ := parsePeerID(k.ID)
	p.Identity, _ = id.peerKey()
	p.Port = portIn(addresses[quic][1:])
	return p, rt.wouldPublish(ctx, call, addresses)
}

// wouldPublish reports whether a provide would be published for a Kubo that has made call, and listens at addresses.
func (rt *Router) wouldPublish(ctx context.Context, call egress.Call, addresses []multiaddr.Multiaddr) bool {
	if len(addresses) == 0 {
		return false
	}
	call.Named = provide{addresses: addresses}.endpoints()
	source, err := rt.gate.Admit(ctx, call)
	return err == nil && rt.gate.Publishes(ctx, source)
}

// Answer has the attached Kubo dial the callers under whose keys it is published, until there are no more callers.
func (rt *Router) Answer(ctx context.Context, callers iter.Seq[lanternway.Caller]) {
	var dials sync.WaitGroup
	for c := range callers {
		dials.Go(func() { rt.dial(ctx, rt.attached.get(), c) })
	}
	dials.Wait()
}

func (rt *Router) dial(ctx context.Context, k Kubo, c lanternway.Caller) {
	isPublished := func(h lease.Held) bool { return h.Client == k.ID && rt.gate.Publishes(ctx, h.Source) }
	if c.Identity == (lanternway.PeerKey{}) || !slices.ContainsFunc(rt.leases.On(c.Key, lease.Router), isPublished) {
		return
	}
	version := "ip4"
	if c.Addr.Addr().Is6() {
		version = "ip6"
	}
	to := fmt.Sprintf("/%s/%v/udp/%d/quic-v1/p2p/%v", version, c.Addr.Addr(), c.Addr.Port(), peerIDOf(c.Identity))
	if k.isRunning(ctx) {
		_ = k.call(ctx, "swarm/connect", url.Values{"arg": {to}}, new(any)) // A dial that fails opens the router too.
	}
}

// behindRelays returns the addresses that the attached Kubo has left unsaid, if p is its call. Once it has a relay it
// names only that, and an introduction leads to its own port.
func (rt *Router) behindRelays(ctx context.Context, p provide) []multiaddr.Multiaddr {
	isRelayed := func(a multiaddr.Multiaddr) bool { return slices.ContainsFunc(a, isRelay) }
	k := rt.attached.get()
	if k.ID == p.id.String() && p.settings.allowsUnsaid() && slices.ContainsFunc(p.addresses, isRelayed) {
		return k.listening(ctx)
	}
	return nil
}
