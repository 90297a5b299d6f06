package tracker

import (
	"context"
	"net/netip"
	"slices"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/vet"
)

const (
	// maxPeers is three pages of a lookup at most.
	maxPeers = 50
	// maxSought is how many records are read for a download that the first peers have given nothing. A seeder
	// who has come since then is the newest owner, and behind all who wait with it.
	maxSought = 10 * lanternway.DefaultLimit
	// maxPerOwner keeps one stranger from aiming a client at a list of victims.
	maxPerOwner = 4
)

// A swarm is who has a torrent, as far as one lookup has read.
type swarm struct {
	seeders, downloaders []lanternway.Record
	// peers leaves out the client that asked.
	peers []netip.AddrPort
	// brokenOff says that a later page has failed. The newest owners are on the last.
	brokenOff bool
	// doubt is set if the lookup has not settled.
	doubt error
	// met is closed once the client has been introduced to one of those that it wants most, or will not be.
	met <-chan struct{}
}

func (t *Tracker) find(ctx context.Context, a announce) (s swarm, err error) {
	q := lanternway.Query{Limit: a.want + 1, Online: true} // One may be the client itself.
	switch {
	case !a.starved:
		q.Enough = lanternway.EnoughToFetch
	case a.event != "started":
		q.Limit = maxSought
	}
	var answer lanternway.Answer
	if page := t.starved.deserted(a); page != nil {
		answer = *page
	} else {
		answer, err = t.node.Find(ctx, a.key(), q)
	}
	found, doubt := hintsOf(answer, err)
	s = swarmOf(found)
	s.doubt, s.brokenOff = doubt, answer.Next != "" && len(found) < q.Limit
	if a.starved {
		found = seedersFirst(found)
	}
	isAnotherClient := func(l vet.Lead) bool {
		peer := lease.Endpoint(l.Address)
		return peer.IsValid() && (l.Owner != t.node.Key() || peer.Port() != a.port || t.isOnAnotherMachine(peer, a))
	}
	share, records := t.starved.share(a), s.recordsByPeer()
	for _, lead := range t.reachableFirst(vet.Leads(t.rules, found, maxPerOwner, isAnotherClient)) {
		peer := lease.Endpoint(lead.Address)
		hasRoom := len(s.peers) < share || !isDownloading(records[peer])
		if hasRoom && len(s.peers) < a.want && !slices.Contains(s.peers, peer) {
			s.peers = append(s.peers, peer)
		}
	}
	if doubt != nil && len(s.peers) == 0 {
		return swarm{}, doubt
	}
	s.met = t.meet(a, s)
	return s, nil
}

func swarmOf(records []lanternway.Record) (s swarm) {
	isClient := func(m multiaddr.Multiaddr) bool { return lease.Endpoint(m).IsValid() }
	for _, r := range records {
		if isDownloading(r) {
			s.downloaders = append(s.downloaders, r)
		} else if slices.ContainsFunc(r.Addresses, isClient) {
			s.seeders = append(s.seeders, r)
		}
	}
	return s
}

// recordsByPeer returns the record that names each address. Of several, one whose owner may be online counts.
func (s swarm) recordsByPeer() map[netip.AddrPort]lanternway.Record {
	records := map[netip.AddrPort]lanternway.Record{}
	for _, r := range slices.Concat(s.seeders, s.downloaders) {
		for _, address := range r.Addresses {
			peer := lease.Endpoint(address)
			other, named := records[peer]
			if !named || other.Presence == lanternway.Offline {
				records[peer] = r
			}
		}
	}
	return records
}

// isOnAnotherMachine reports whether an address in the node's own record is not that of a's machine.
func (t *Tracker) isOnAnotherMachine(peer netip.AddrPort, a announce) bool {
	if a.beside.IsValid() && t.rules.Allows(netip.AddrPortFrom(a.beside, a.port)) {
		return peer.Addr() != a.beside
	}
	return slices.ContainsFunc(t.leases.On(a.key(), lease.Tracker), func(h lease.Held) bool {
		return slices.ContainsFunc(h.Addresses, func(m multiaddr.Multiaddr) bool { return lease.Endpoint(m) == peer })
	})
}

// reachableFirst moves the leads in an IP version that the node lacks to the back. Owners name
// IPv4 first, and in a large swarm a client without it would get nothing else.
func (t *Tracker) reachableFirst(leads []vet.Lead) []vet.Lead {
	own := t.node.Summary().Addresses
	var reachable, rest []vet.Lead
	for _, l := range leads {
		is4 := lease.Endpoint(l.Address).Addr().Is4()
		if slices.ContainsFunc(own, func(a netip.AddrPort) bool { return a.Addr().Is4() == is4 }) {
			reachable = append(reachable, l)
		} else {
			rest = append(rest, l)
		}
	}
	return append(reachable, rest...)
}

func isDownloading(r lanternway.Record) bool {
	return slices.ContainsFunc(r.Addresses, lease.Downloading.Equal)
}

// seedersFirst moves the seeders who may be online to the front, and keeps the order otherwise.
func seedersFirst(records []lanternway.Record) []lanternway.Record {
	var seeders, rest []lanternway.Record
	for _, r := range records {
		if isDownloading(r) || r.Presence == lanternway.Offline {
			rest = append(rest, r)
		} else {
			seeders = append(seeders, r)
		}
	}
	return append(seeders, rest...)
}
