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
	"strconv"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multibase"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

const (
	// maxBody is room for some thousands of keys. Kubo sends a hundred at a time.
	maxBody = 256 << 10
	// provideTime is how long a call waits for its records to be saved. Their leases go on after that.
	provideTime = 59 * time.Second
	// A call that is sent back to wait on has waitsParameter, which counts that. Kubo follows nine redirects.
	waitsParameter, maxWaits = "waits", 8
	// syncedKeys is how many leases a call may have waiting for the disk.
	syncedKeys = 1000
	// KubosPeriod is how often Kubo asks for its leases, which last a day.
	KubosPeriod = 22 * time.Hour
)

var errSlow = fmt.Errorf("%w: not all were saved in %v, and the node goes on with them", lanternway.ErrNotSaved, provideTime)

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
	id        PeerID
	keys      []lanternway.Key
	addresses []multiaddr.Multiaddr
	lifetime  time.Duration
	// slack and source are as in a lease. withheld says why that source is suspended, if it is.
	slack    time.Duration
	source   string
	withheld error
	// entrusted says that the call ends once its leases are on disk.
	entrusted bool
}

// provide answers once every record is saved, unless the call is part of a round of Kubo's or of a library's.
// The node publishes neighbouring keys together, so it needs the whole round at once.
func (rt *Router) provide(w http.ResponseWriter, r *http.Request) error {
	var call struct{ Providers []signedProvide }
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBody)).Decode(&call); err != nil || len(call.Providers) == 0 {
		err = invalid(`the body must be JSON of at most %d bytes, with a list of "Providers"`, maxBody)
		rt.Refusals.Note(err)
		return err
	}
	var provides []provide
	for _, signed := range call.Providers {
		p, err := signed.check()
		if err != nil {
			rt.Refusals.Note(err, p.keys...)
			return err
		}
		caller := door.CallerOf(r)
		p.addresses = append(p.addresses, rt.behindRelays(r.Context(), p)...)
		p.source, p.withheld = rt.gate.Admit(r.Context(), egress.Call{
			Caller: caller, Agent: r.UserAgent(), Peer: p.id.String(), Named: p.endpoints(), Listens: isKubo(r),
		})
		if p.withheld != nil && !errors.Is(p.withheld, egress.ErrWithheld) {
			rt.Refusals.Note(p.withheld, p.keys...)
			rt.carry(p)
			return p.withheld
		}
		p.addresses = append(p.addresses, behindNAT(p.addresses, caller)...)
		provides = append(provides, p)
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), provideTime, errSlow)
	defer cancel()
	query, published := r.URL.Query(), rt.published.Load()
	waits, _ := strconv.ParseUint(query.Get(waitsParameter), 10, 8)
	var results []provideResult
	for _, p := range provides {
		// Kubo pays no heed to the answer, so a lease may be longer than the network lets one record be.
		p.lifetime = min(p.lifetime, max(rt.maxLifetime, lanternway.DefaultLifetime))
		p.slack = min(time.Duration(min(waits, maxWaits))*2*provideTime, p.lifetime/2)
		if rt.rounds.enter(len(p.keys)) {
			p.entrusted = isKubo(r) || rt.leases.HasLibrary(lease.Router)
		}
		err := rt.publish(ctx, p)
		rt.rounds.leave(len(p.keys))
		// Kubo gives up its round at an error, and the first calls of one cannot be told from single files.
		advancing := errors.Is(err, errSlow) && rt.published.Load() > published
		if advancing && isKubo(r) && waits < maxWaits {
			query.Set(waitsParameter, fmt.Sprint(waits+1))
			w.Header().Set("Location", "?"+query.Encode())
			w.WriteHeader(http.StatusTemporaryRedirect)
			return nil
		}
		if err != nil {
			rt.carry(p)
			return err
		}
		results = append(results, provideResult{"bitswap", bitswap, p.lifetime})
	}
	send(w, http.StatusOK, "application/json", map[string]any{"ProvideResults": results})
	return nil
}

func isKubo(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "kubo/") }

func (s signedProvide) check() (p provide, err error) {
	if s.Schema != "bitswap" {
		return p, fmt.Errorf("%w: the schema must be bitswap", ErrUnsupported)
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

func (s signedProvide) verify(id PeerID) error {
	key, ok := id.peerKey()
	if !ok {
		return fmt.Errorf(`%w: the peer's key must be Ed25519; "ipfs key rotate" makes one`, ErrUnsupported)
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
	content := lease.Lease{
		Door: lease.Router, Client: p.id.String(), Addresses: rt.reachable(p), Source: p.source,
		Lifetime: p.lifetime, Slack: p.slack,
	}
	whereabouts := content
	whereabouts.Lifetime = max(p.lifetime, lanternway.DefaultLifetime)
	whereabouts.Slack = whereabouts.Lifetime / 24 // Kubo makes a call for each block, and one record serves them all.

	keys := append([]lanternway.Key{self}, p.keys...)
	if last := rt.lastOf(p.id); p.withheld == nil && rt.isLinkless(p, content.Addresses, last.Addresses) {
		content.Addresses = last.Addresses
		keys = slices.DeleteFunc(keys, func(key lanternway.Key) bool { return key == self })
	}

	var outcomes []*lease.Outcome
	var refused []lanternway.Key
	leaseOn := func(key lanternway.Key) lease.Lease {
		if key == self {
			return whereabouts
		}
		return content
	}
	hold := func(key lanternway.Key) error {
		outcome, _, err := rt.leases.Hold(key, leaseOn(key))
		if err == nil && !p.entrusted {
			outcomes = append(outcomes, outcome)
		}
		return err
	}
	lacking := 0
	for i, key := range keys {
		refusal := hold(key)
		if refusal != nil {
			refused = append(refused, key) // Later keys may be old ones, which must still be renewed.
		}
		if errors.Is(refusal, lease.ErrFull) {
			lacking++
		}
		if (i+1)%syncedKeys == 0 {
			_ = rt.leases.Sync(ctx) // The last one tells of a failure.
		}
	}
	// The program may have dropped those that were only carried, and they would keep it over the limit for good.
	rt.leases.EndOverdue(lease.Router, lacking)
	rt.Refusals.Note(nil, keys...)
	for _, key := range refused {
		full := hold(key)
		rt.Refusals.Note(full, key)
		err = cmp.Or(full, err)
	}
	if err := cmp.Or(rt.leases.Sync(ctx), p.withheld); err != nil {
		return err
	}
	for _, outcome := range outcomes {
		if err := awaitFindable(ctx, outcome); err != nil {
			return err
		}
		if outcome != nil {
			rt.published.Add(1)
		}
	}
	for _, key := range p.keys {
		if leftOut := rt.leases.Fits(key, content); leftOut != nil {
			rt.Refusals.Note(leftOut, key)
			return fmt.Errorf("%v: %w", key, leftOut)
		}
	}
	return err
}

// awaitFindable returns once readers get a lease. A program asks only to be found, which it is in a network too small
// to save anything. Its lease sees to the rest.
func awaitFindable(ctx context.Context, outcome *lease.Outcome) error {
	if failure := outcome.Wait(ctx); failure != nil && !errors.Is(failure, lanternway.ErrFewHolders) {
		return cmp.Or(context.Cause(ctx), failure)
	}
	return nil
}

// lastOf returns the lease that says where a program is, or a zero one.
func (rt *Router) lastOf(id PeerID) lease.Held {
	self, _ := id.key()
	for _, h := range rt.leases.On(self, lease.Router) {
		if h.Client == id.String() {
			return h
		}
	}
	return lease.Held{}
}

// isLinkless reports whether a program names fewer addresses than it did only because its machine has no link. Kubo
// then names only loopback and bridges such as Docker's, which is no news of where it will be.
func (rt *Router) isLinkless(p provide, now, last []multiaddr.Multiaddr) bool {
	if len(last) == 0 || isBare(last) {
		return false
	}
	isNew := func(a multiaddr.Multiaddr) bool { return !slices.ContainsFunc(last, a.Equal) }
	if isBare(now) || len(now) >= len(last) || slices.ContainsFunc(now, isNew) {
		return isBare(now)
	}
	var ips []netip.Addr
	for _, at := range p.endpoints() {
		ips = append(ips, at.Addr())
	}
	return slices.ContainsFunc(ips, netip.Addr.IsPrivate) && !rt.gate.LeadsOut(ips)
}

// carry extends the leases of a program whose call has failed. Kubo gives up its whole round at the first
// failure, and comes back only after the records that it had yet to ask for have expired.
func (rt *Router) carry(p provide) {
	slack := p.lifetime / 2
	if len(p.keys) > 1 {
		// It is a round, and not a file that has just been added. Several of its calls fail together.
		slack = p.lifetime / 96
	}
	rt.leases.Carry(lease.Router, p.id.String(), slack)
}

// endpoints returns the IP address and the port of each of p's addresses, as far as it has them.
// Those of a relay say nothing about the program.
func (p provide) endpoints() (named []netip.AddrPort) {
	for _, a := range p.addresses {
		if ip, _ := lease.SplitIP(a); len(a) > 1 && !slices.ContainsFunc(a, isRelay) {
			named = append(named, netip.AddrPortFrom(ip, portIn(a[1:])))
		}
	}
	return named
}

func isRelay(c multiaddr.Component) bool { return c.Code() == multiaddr.P_CIRCUIT }

// portIn returns the port that begins what follows an IP address, or zero.
func portIn(rest multiaddr.Multiaddr) uint16 {
	if len(rest) == 0 {
		return 0
	}
	port, _ := strconv.ParseUint(rest[0].Value(), 10, 16)
	return uint16(port)
}

// behindNAT returns the IPv4 addresses that a program has left unsaid. Kubo names only its public addresses if it
// has any, and in most homes those are in IPv6. It uses the same ports in both versions.
func behindNAT(named []multiaddr.Multiaddr, caller door.Caller) (unsaid []multiaddr.Multiaddr) {
	listens := false
	for _, a := range named {
		ip, rest := lease.SplitIP(a)
		if ip.Is4() || !caller.Here {
			return nil
		}
		if !ip.IsGlobalUnicast() || ip.IsPrivate() || !door.IsThisMachine(ip.String()) {
			continue
		}
		unsaid = append(unsaid, slices.Concat(multiaddr.StringCast("/ip4/0.0.0.0"), rest))
		if port := lease.Endpoint(a).Port(); port != 0 && !listens {
			at, ips := caller.Listening(port)
			listens = at.IsValid() && ips == nil || slices.Contains(ips, netip.IPv4Unspecified())
		}
	}
	if !listens {
		return nil
	}
	return unsaid
}

// isBare reports whether addresses from reachable are only a peer ID.
func isBare(addresses []multiaddr.Multiaddr) bool {
	return len(addresses) == 1 && len(addresses[0]) == 1
}

// reachable returns p's addresses as strangers should see them. A program at
// home seldom knows its public IP address, and never for long, so the node fills
// that in wherever the program has named it or an address on the LAN.
func (rt *Router) reachable(p provide) (addresses []multiaddr.Multiaddr) {
	ending := multiaddr.StringCast("/p2p/" + p.id.String())
	public := rt.node.Summary().Addresses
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
