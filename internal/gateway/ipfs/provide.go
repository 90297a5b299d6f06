package ipfs

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multibase"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// maxBody is room for some thousands of keys. Kubo sends a hundred at a time.
const maxBody = 256 << 10

// A signedProvide is one entry of a provide call, as IPIP-526 records it.
type signedProvide struct {
	Schema    string
	Signature string
	Payload   json.RawMessage
}

type provideResult struct {
	Schema, Protocol string
	AdvisoryTTL      time.Duration
}

// A provide is what a signedProvide comes to, once it has been checked.
type provide struct {
	id        peerID
	keys      []lanternway.Key
	addresses []multiaddr.Multiaddr
	lifetime  time.Duration
}

// provide answers once every record is saved, which also paces the caller.
func (rt *Router) provide(w http.ResponseWriter, r *http.Request) error {
	var call struct{ Providers []signedProvide }
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBody)).Decode(&call); err != nil || len(call.Providers) == 0 {
		return invalid(`the body must be JSON of at most %d bytes, with a list of "Providers"`, maxBody)
	}
	var provides []provide
	for _, signed := range call.Providers {
		p, err := signed.check()
		if err != nil {
			return err
		}
		provides = append(provides, p)
	}
	var results []provideResult
	for _, p := range provides {
		p.lifetime = min(p.lifetime, rt.maxLifetime)
		if err := rt.publish(r.Context(), p); err != nil {
			return err
		}
		results = append(results, provideResult{"bitswap", bitswap, p.lifetime})
	}
	send(w, http.StatusOK, "application/json", map[string]any{"ProvideResults": results})
	return nil
}

func (s signedProvide) check() (p provide, err error) {
	if s.Schema != "bitswap" {
		return p, fmt.Errorf("%w: the schema must be bitswap", errUnsupported)
	}
	var payload struct {
		ID          string
		Keys        []string
		Addrs       []multiaddr.Multiaddr
		AdvisoryTTL time.Duration
	}
	if err := json.Unmarshal(s.Payload, &payload); err != nil {
		return p, invalid("the payload: %.200v", err)
	}
	if p.id, err = parsePeerID(payload.ID); err != nil {
		return p, err
	}
	for _, text := range payload.Keys {
		key, err := parseCID(text)
		if err != nil {
			return p, err
		}
		p.keys = append(p.keys, key)
	}
	p.addresses, p.lifetime = payload.Addrs, max(cmp.Or(payload.AdvisoryTTL, lanternway.DefaultLifetime), time.Second)
	return p, s.verify(p.id)
}

func (s signedProvide) verify(id peerID) error {
	key, ok := id.peerKey()
	if !ok {
		return fmt.Errorf(`%w: the peer's key must be Ed25519; "ipfs key rotate" makes one`, errUnsupported)
	}
	digest := sha256.Sum256(s.Payload)
	if _, signature, err := multibase.Decode(s.Signature); err != nil || !ed25519.Verify(key[:], digest[:], signature) {
		return errSignature
	}
	return nil
}

// publish saves a record for each key, and one under the program's own ID, by
// which it can be found as a peer.
func (rt *Router) publish(ctx context.Context, p provide) error {
	self, err := p.id.key()
	if err != nil {
		return err
	}
	content := lease.Lease{Client: string(p.id), Addresses: rt.reachable(p), Lifetime: p.lifetime}
	whereabouts := content
	whereabouts.Lifetime = min(max(p.lifetime, lanternway.DefaultLifetime), rt.maxLifetime)
	whereabouts.Slack = whereabouts.Lifetime / 24 // Kubo makes a call for each block, and one record serves them all.

	var outcomes []*lease.Outcome
	l := whereabouts
	for _, key := range append([]lanternway.Key{self}, p.keys...) {
		outcome, _, full := rt.leases.Hold(key, l)
		if l = content; full != nil {
			err = full // Later keys may be old ones, which must still be renewed.
		} else {
			outcomes = append(outcomes, outcome)
		}
	}
	for _, outcome := range outcomes {
		// A program asks only to be found, which it is in a network too small to save anything. Its lease sees to the rest.
		if failure := outcome.Wait(ctx); !errors.Is(failure, lanternway.ErrFewHolders) {
			err = cmp.Or(failure, err)
		}
	}
	return err
}

// reachable returns p's addresses as strangers should see them. A program at
// home seldom knows its public IP address, and never for long, so the node fills
// that in wherever the program has named it or an address on the LAN.
func (rt *Router) reachable(p provide) (addresses []multiaddr.Multiaddr) {
	ending := multiaddr.StringCast("/p2p/" + p.id.String())
	public := rt.node.Status().Addresses
	for _, a := range p.addresses {
		a, _ = splitPeerID(a)
		ip, rest := lease.SplitIP(a)
		ours := slices.ContainsFunc(public, func(at netip.AddrPort) bool { return at.Addr() == ip })
		switch allowed := rt.rules.Allows(netip.AddrPortFrom(ip, 1)); {
		case !ip.IsValid() || allowed && !ours:
		case !allowed && (ip.IsLoopback() || ip.IsLinkLocalUnicast()):
			continue
		case ip.Is4():
			a = slices.Concat(multiaddr.StringCast("/ip4/0.0.0.0"), rest)
		default:
			a = slices.Concat(multiaddr.StringCast("/ip6/::"), rest)
		}
		if a = slices.Concat(a, ending); !slices.ContainsFunc(addresses, a.Equal) {
			addresses = append(addresses, a)
		}
	}
	if len(addresses) == 0 {
		return []multiaddr.Multiaddr{ending}
	}
	return addresses
}
