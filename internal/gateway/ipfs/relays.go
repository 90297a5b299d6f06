package ipfs

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/vet"
)

// RelayOffer is a block that a Kubo pins to say that it is a relay. So the offer is a provide like any other: it has
// the Kubo's own addresses, follows the rule of evidence, and runs out when the Kubo is gone.
const RelayOffer = "This Kubo is a relay for the members of its Lanternway community.\n"

const (
	// maxRelays is how many a Kubo is given. It uses two at a time.
	maxRelays = 4
	// relayPeriod is how often they are chosen again.
	relayPeriod = time.Hour
)

// RelayCID names the RelayOffer.
var RelayCID, _ = cid.V1Builder{Codec: cid.Raw, MhType: multihash.SHA2_256}.Sum([]byte(RelayOffer))

var relayKey, _ = lanternway.KeyFromMultihash(RelayCID.Hash())

// usersAmong returns those of relays that the node has not given k.
func (k Kubo) usersAmong(relays []string) []string {
	return slices.DeleteFunc(slices.Clone(relays), func(r string) bool {
		return slices.Contains(k.Relays, r) && !slices.Contains(k.OwnRelays, r)
	})
}

// wasGivenRelayAt reports whether the node has given k a relay whose address begins with host.
func (k Kubo) wasGivenRelayAt(host multiaddr.Component) bool {
	return slices.ContainsFunc(k.Relays, func(r string) bool {
		return strings.HasPrefix(r, host.String()+"/") && !slices.Contains(k.OwnRelays, r)
	})
}

// chooseRelays returns the relays that k should have: the user's, then those that it has and that are still offered,
// then others at random. While none is offered it keeps what it has.
func (rt *Router) chooseRelays(ctx context.Context, k Kubo) []string {
	if k.IsRelay {
		return k.OwnRelays
	}
	answer, _ := rt.node.Find(ctx, relayKey, lanternway.Query{Online: true}) // A failure has no records.
	var kept, others []string
	for _, i := range rand.Perm(len(answer.Records)) {
		switch relay := rt.relayIn(answer.Records[i]); {
		case relay == "", slices.Contains(slices.Concat(k.OwnRelays, kept, others), relay):
		case slices.Contains(k.Relays, relay):
			kept = append(kept, relay)
		default:
			others = append(others, relay)
		}
	}
	offered := slices.Concat(kept, others)
	if len(offered) == 0 {
		return k.Relays
	}
	offered = offered[:min(len(offered), maxRelays)]
	slices.Sort(offered)
	return slices.Concat(k.OwnRelays, offered)
}

// relayIn returns the address of the relay that a record offers, if it is of use. Only by QUIC does a Kubo learn from a
// relay at which UDP port it is seen.
func (rt *Router) relayIn(r lanternway.Record) string {
	at := slices.IndexFunc(r.Addresses, func(a multiaddr.Multiaddr) bool {
		transport, id := splitPeerID(a)
		return id != "" && isQUIC(transport) && vet.Safe(rt.rules, a)
	})
	if at < 0 || r.Presence == lanternway.Offline || r.Owner == rt.node.Key() {
		return ""
	}
	return r.Addresses[at].String()
}

// The names of Kubo's settings for relays.
const (
	RelaysSetting       = "Swarm.RelayClient.StaticRelays"
	ReachabilitySetting = "Internal.Libp2pForceReachability"
)

// relaySettings also tell Kubo whether it can be reached. Outside the public network it has nobody to ask, and until it
// knows it neither uses a relay nor is one.
func (k Kubo) relaySettings() map[string]any {
	var reachability any
	if k.IsRelay {
		reachability = "public"
	} else if len(k.Relays) > 0 {
		reachability = "private"
	}
	relays := append([]string{}, k.Relays...)
	return map[string]any{RelaysSetting: relays, ReachabilitySetting: reachability}
}

// TendRelays replaces the attached Kubo's relays as they come and go, until ctx ends. Kubo reads them when it starts.
func (rt *Router) TendRelays(ctx context.Context) {
	for ticks := time.Tick(relayPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_ = rt.renewRelays(ctx) // After a failure Kubo keeps its relays until the next turn.
		}
	}
}

func (rt *Router) renewRelays(ctx context.Context) error {
	rt.attached.changing.Lock()
	defer rt.attached.changing.Unlock()
	k := rt.attached.get()
	if !k.isRunning(ctx) {
		return nil
	}
	var has struct{ Value []string }
	if err := k.call(ctx, "config", url.Values{"arg": {RelaysSetting}}, &has); err != nil {
		return err
	}
	k.Relays, k.OwnRelays = has.Value, k.usersAmong(has.Value)
	k.Relays = rt.chooseRelays(ctx, k)
	if slices.Equal(k.Relays, has.Value) {
		return nil
	}
	before := Kubo{Relays: has.Value, IsRelay: k.IsRelay}.relaySettings()
	for name, value := range k.relaySettings() {
		if reflect.DeepEqual(value, before[name]) {
			continue // The user may have set it otherwise.
		}
		text, _ := json.Marshal(value) // Plain data cannot fail.
		if err := k.call(ctx, "config", url.Values{"arg": {name, string(text)}, "json": {"true"}}, new(any)); err != nil {
			return err
		}
	}
	return rt.attached.set(k)
}
