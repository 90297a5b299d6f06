package ipfs

import (
	"context"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file turns the addresses that a program names into those that are published for it.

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

// spellsIP reports whether a has one of the names that Kubo makes of its public IP addresses.
func spellsIP(a multiaddr.Multiaddr) bool { return strings.Contains(a.String(), ".libp2p.direct/") }

// mayNameHome reports whether one of a program's addresses may have the home's IP where the node's cannot stand in.
// Kubo takes its relays from its settings and its neighbours, so any may be at home. Those that the node has drawn
// for it say nothing of where it is, since any member may get them.
func (rt *Router) mayNameHome(id PeerID, a multiaddr.Multiaddr) bool {
	if !slices.ContainsFunc(a, isRelay) {
		return spellsIP(a)
	}
	k := rt.attached.get()
	return k.ID != id.String() || spellsIP(a) || !k.wasGivenRelayAt(a[0])
}

// isForVPN returns a test of whether p's leases may be published in one, which asks the gate at most once.
func (rt *Router) isForVPN(p provide) func() bool {
	return sync.OnceValue(func() bool { return rt.gate.AwaitsVPN(p.id.String()) || rt.gate.IsInVPN() })
}

// reachable returns p's addresses as strangers should see them. A program at
// home seldom knows its public IP address, and never for long, so the node fills
// that in wherever the program has named it or an address on the LAN.
func (rt *Router) reachable(p provide) (addresses []multiaddr.Multiaddr) {
	ending := multiaddr.StringCast("/p2p/" + p.id.String())
	public, isInVPN := rt.node.Summary().Addresses, rt.isForVPN(p)
	for _, a := range p.addresses {
		a, _ = splitPeerID(a)
		ip, rest := lease.SplitIP(a)
		ours := slices.ContainsFunc(public, func(at netip.AddrPort) bool { return at.Addr() == ip }) ||
			slices.Contains(p.replaced, ip)
		switch allowed := rt.rules.Allows(netip.AddrPortFrom(ip, 1)); {
		case rt.mayNameHome(p.id, a) && isInVPN():
			continue
		case !ip.IsValid() || allowed && !ours:
		case !allowed && (ip.IsLoopback() || ip.IsLinkLocalUnicast()):
			continue
		case ip.Is4():
			a = slices.Concat(multiaddr.StringCast("/ip4/0.0.0.0"), rest)
		default:
			a = slices.Concat(multiaddr.StringCast("/ip6/::"), rest)
		}
		if !slices.ContainsFunc(a, isRelay) && p.settings.excludes(a, public) {
			continue
		}
		if a = slices.Concat(a, ending); !slices.ContainsFunc(addresses, a.Equal) {
			addresses = append(addresses, a)
		}
	}
	if len(addresses) == 0 {
		return []multiaddr.Multiaddr{ending}
	}
	return lease.ByUse(addresses)
}

// othersIn sorts the public IPs that p names beside the node's into those to replace by the node's and those to keep.
// A program has them from its interfaces, its router and its settings, so in a VPN any of them may be the home's.
// Temporary ones soon lead nowhere.
func (rt *Router) othersIn(p provide) (replaced, kept []netip.Addr) {
	var seen []netip.Addr
	isInVPN := rt.isForVPN(p)
	for _, at := range rt.node.Summary().Addresses {
		seen = append(seen, at.Addr())
	}
	for _, at := range p.endpoints() {
		switch ip := at.Addr(); {
		case slices.Contains(seen, ip), !ip.IsGlobalUnicast(), ip.IsPrivate(), !rt.rules.Allows(netip.AddrPortFrom(ip, 1)):
		case isInVPN(), rt.isFleeting(ip):
			replaced = append(replaced, ip)
		default:
			kept = append(kept, ip)
		}
		seen = append(seen, at.Addr())
	}
	switch anyIP := netip.IPv4Unspecified(); {
	case !slices.ContainsFunc(p.addresses, func(a multiaddr.Multiaddr) bool { return rt.mayNameHome(p.id, a) }):
	case isInVPN():
		replaced = append(replaced, anyIP)
	default:
		kept = append(kept, anyIP)
	}
	slices.SortFunc(kept, netip.Addr.Compare)
	return replaced, kept
}

// areOutdated reports whether any of a lease's addresses would now be replaced.
func (rt *Router) areOutdated(id PeerID, addresses []multiaddr.Multiaddr) bool {
	replaced, _ := rt.othersIn(provide{id: id, addresses: addresses})
	return len(replaced) > 0
}

// addressPeriod is how often the attached Kubo's published addresses are looked at.
const addressPeriod = 30 * time.Second

// TendAddresses has the attached Kubo provide its files again when their leases have an address that would now be
// replaced, or have none though it has one, until ctx ends. The former are withheld once a VPN has come up.
func (rt *Router) TendAddresses(ctx context.Context) {
	isInVPN := rt.gate.IsInVPN()
	for ticks := time.Tick(addressPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		isInVPN = rt.tendAddresses(ctx, isInVPN)
	}
}

// tendAddresses takes one look. Kubo's last call shows nothing of its earlier leases if a VPN has come up between them.
func (rt *Router) tendAddresses(ctx context.Context, wasInVPN bool) (isInVPN bool) {
	k := rt.attached.get()
	id, err := parsePeerID(k.ID)
	if err != nil {
		return wasInVPN
	}
	isInVPN = rt.gate.IsInVPN()
	hasEntered := isInVPN && !wasInVPN
	if rt.areOutdated(id, rt.lastOf(id).Addresses) || hasEntered || rt.hasGainedAddresses(ctx, k, id) {
		if !k.isRunning(ctx) {
			return wasInVPN
		}
		rt.reprovide(ctx, k)
	}
	return isInVPN
}

// hasGainedAddresses reports whether k has been published without an address, as when it had no link, and has one now.
// It says so once for the same ones, in case Kubo's rounds leave them out.
func (rt *Router) hasGainedAddresses(ctx context.Context, k Kubo, id PeerID) bool {
	var reply struct{ Addresses []multiaddr.Multiaddr }
	if isBare(rt.lastOf(id).Addresses) {
		rt.wasBare.Store(true) // The call may have come before a restart.
	}
	if !rt.wasBare.Load() {
		rt.gained = nil
		return false
	}
	if k.call(ctx, "id", nil, &reply) != nil {
		return false
	}
	named := provide{id: id, addresses: reply.Addresses, settings: rt.settingsOf(ctx, id)}
	now, had := rt.reachable(named), rt.gained
	rt.gained = now
	rt.wasBare.Store(isBare(now))
	isNew := func(a multiaddr.Multiaddr) bool { return !slices.ContainsFunc(had, a.Equal) }
	return !isBare(now) && slices.ContainsFunc(now, isNew)
}
