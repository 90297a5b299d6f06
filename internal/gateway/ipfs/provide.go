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
	// Pending says that the records are on the node's disk, and that nobody has waited for them to be saved.
	Pending bool `json:",omitempty"`
}

// A provide is what a signedProvide comes to, once it has been checked.
type provide struct {
	id        PeerID
	keys      []lanternway.Key
	addresses []multiaddr.Multiaddr
	lifetime  time.Duration
	settings  announceSettings
	// replaced are the public IPs among its addresses in whose place the node's is published.
	replaced []netip.Addr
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
		p.keys = rt.withContents(r.Context(), p)
		p.settings = rt.settingsOf(r.Context(), p.id)
		p.addresses = append(p.addresses, rt.behindRelays(r.Context(), p)...)
		call := egress.Call{Peer: p.id.String(), Named: p.endpoints()}
		p.replaced, call.Shows = rt.othersIn(p)
		if p.settings.allowsUnsaid() {
			p.addresses = append(p.addresses, behindNAT(p.addresses, door.CallerOf(r))...)
		}
		if earlier := rt.earlierAddresses(p); earlier != nil {
			_, call.Shows = rt.othersIn(provide{id: p.id, addresses: earlier})
		}
		p.source, p.withheld = rt.admit(r, call)
		if p.withheld != nil && !errors.Is(p.withheld, egress.ErrWithheld) {
			rt.Refusals.Note(p.withheld, p.keys...)
			rt.carry(p)
			return p.withheld
		}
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
		results = append(results, provideResult{"bitswap", bitswap, p.lifetime, p.entrusted})
	}
	send(w, http.StatusOK, "application/json", map[string]any{"ProvideResults": results})
	return nil
}

// admit asks the gate about the program behind r. It waits out a shortage, since Kubo would ask again only after a day.
func (rt *Router) admit(r *http.Request, call egress.Call) (source string, err error) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		call.Caller, call.Agent, call.Listens = door.CallerOf(r), r.UserAgent(), isKubo(r)
		source, err = rt.gate.Admit(r.Context(), call)
		if !errors.Is(err, egress.ErrUnread) || time.Since(began) > provideTime/2 {
			return source, err
		}
	}
}

func isKubo(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "kubo/") }

func (s signedProvide) check() (p provide, err error) {
	if s.Schema != "bitswap" {
		return p, fmt.Errorf("%w: the schema must be bitswap", ErrUnsupported)
	}
	var payload struct {
		ID          string
		Keys        []string
		Addrs       []string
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
	p.addresses, err = parseAddresses(payload.Addrs)
	if err != nil {
		return p, err
	}
	p.lifetime = max(cmp.Or(payload.AdvisoryTTL, lanternway.DefaultLifetime), time.Second)
	return p, s.verify(p.id)
}

func (s signedProvide) verify(id PeerID) error {
	key, ok := id.peerKey()
	if !ok {
		return fmt.Errorf(`%w: the peer's key must be Ed25519; "ipfs key rotate" makes one`, ErrUnsupported)
	}
	if len(s.Signature) > maxName {
		return errSignature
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
		Lifetime: p.lifetime, Slack: p.slack, Kept: rt.gate.Kept(p.source),
	}
	whereabouts := content
	whereabouts.Lifetime = max(p.lifetime, lanternway.DefaultLifetime)
	whereabouts.Slack = whereabouts.Lifetime / 24 // Kubo makes a call for each block, and one record serves them all.

	keys := append([]lanternway.Key{self}, p.keys...)
	if earlier := rt.earlierAddresses(p); p.withheld == nil && earlier != nil {
		content.Addresses = earlier
		keys = slices.DeleteFunc(keys, func(key lanternway.Key) bool { return key == self })
	}
	if isBare(content.Addresses) && content.Client == rt.attached.get().ID {
		rt.wasBare.Store(true)
	}

	var outcomes []*lease.Outcome
	var refused []lanternway.Key
	leaseOn := func(key lanternway.Key) lease.Lease {
		if key == self {
			return whereabouts
		}
		l := content
		if p.source == "" {
			l.Gone = rt.hostsGoneFrom(key)
		}
		return l
	}
	hold := func(key lanternway.Key) error {
		outcome, _, err := rt.leases.Hold(key, leaseOn(key))
		if errors.Is(err, lease.ErrCrowded) && rt.dropOneThatHasGone(key) {
			outcome, _, err = rt.leases.Hold(key, leaseOn(key))
		}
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

// dropOneThatHasGone ends the oldest lease on key whose program has ended, if there is one. A libp2p host takes a new
// ID at each start unless it is given one.
func (rt *Router) dropOneThatHasGone(key lanternway.Key) bool {
	for _, h := range rt.leases.On(key, lease.Router) {
		if rt.gate.HasGone(h.Source) || rt.hasLeft(h) {
			return rt.leases.Release(key, lease.Router, h.Client)
		}
	}
	return false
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

// earlierAddresses returns those of a program's last call, if they are to stand in for the ones in p.
func (rt *Router) earlierAddresses(p provide) []multiaddr.Multiaddr {
	last := rt.lastOf(p.id).Addresses
	isUnwanted := slices.ContainsFunc(last, func(a multiaddr.Multiaddr) bool {
		a, _ = splitPeerID(a)
		return p.settings.excludes(a, rt.node.Summary().Addresses)
	})
	if isUnwanted || len(p.settings.Announce) > 0 {
		return nil // The settings, and not a missing link, are why it names fewer.
	}
	if rt.isLinkless(p, rt.reachable(p), last) && !rt.areOutdated(p.id, last) {
		return last
	}
	return nil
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
