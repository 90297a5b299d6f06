package tracker

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strconv"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/vet"
)

const (
	// maxPeers is three pages of a lookup at most.
	maxPeers = 50
	// maxPerOwner keeps one stranger from aiming a client at a list of victims.
	maxPerOwner = 4
)

// downloading marks the record of a member that does not have the whole torrent yet. A record has
// only addresses, so this is one, under a domain that is reserved never to lead anywhere (RFC 2606).
var downloading = multiaddr.StringCast("/dns/downloading.invalid")

// A swarm is who has a torrent, as far as one lookup has read.
type swarm struct {
	counts
	// peers leaves out the client that asked.
	peers []netip.AddrPort
}

func (t *Tracker) find(ctx context.Context, a announce) (s swarm, err error) {
	answer, err := t.node.Find(ctx, a.key(), lanternway.Query{Limit: a.want + 1, Online: true}) // One may be the client itself.
	if err != nil && !errors.Is(err, lanternway.ErrNotFound) {
		return s, err
	}
	for _, r := range answer.Records {
		if slices.ContainsFunc(r.Addresses, downloading.Equal) {
			s.Incomplete++
		} else if slices.ContainsFunc(r.Addresses, func(m multiaddr.Multiaddr) bool { return endpoint(m).IsValid() }) {
			s.Complete++
		}
	}
	isAnotherClient := func(l vet.Lead) bool {
		peer := endpoint(l.Address)
		return peer.IsValid() && (l.Owner != t.node.Key() || peer.Port() != a.from.Port())
	}
	for _, lead := range vet.Leads(t.rules, answer.Records, maxPerOwner, isAnotherClient) {
		if peer := endpoint(lead.Address); len(s.peers) < a.want && !slices.Contains(s.peers, peer) {
			s.peers = append(s.peers, peer)
		}
	}
	return s, nil
}

// endpoint returns where a plain TCP address leads, and zero for any other kind.
func endpoint(a multiaddr.Multiaddr) netip.AddrPort {
	ip, rest := lease.SplitIP(a)
	if len(rest) != 1 || rest[0].Code() != multiaddr.P_TCP {
		return netip.AddrPort{}
	}
	port, _ := strconv.ParseUint(rest[0].Value(), 10, 16)
	return netip.AddrPortFrom(ip, uint16(port))
}
