package origin

import (
	"maps"
	"net/netip"
	"slices"
)

// A call that publishes an IPNS name gives neither a peer ID nor addresses. This file finds whose it is by its
// sockets, so that it is judged as that program's files are.

// maxNamed is how many of a peer's addresses are remembered.
const maxNamed = 64

// A LastCall is what an IPFS peer has last named, and the sockets that it had for that.
type LastCall struct {
	Named   []netip.AddrPort `json:"named,omitempty"`
	Sockets []netip.AddrPort `json:"sockets,omitempty"`
}

func lastCallOf(call Call, sockets []Socket) LastCall {
	var ends []netip.AddrPort
	for _, s := range ownAmong(sockets) {
		if !s.UDP || call.names(s) {
			ends = append(ends, s.At)
		}
	}
	var named []netip.AddrPort
	for _, at := range call.Named[:min(len(call.Named), maxNamed)] {
		if !at.IsValid() {
			at = netip.AddrPortFrom(netip.IPv4Unspecified(), at.Port()) // A port alone cannot be stored.
		}
		named = append(named, at)
	}
	slices.SortFunc(named, netip.AddrPort.Compare)
	slices.SortFunc(ends, netip.AddrPort.Compare)
	return LastCall{slices.Compact(named), slices.Compact(ends)}
}

// identified returns a call for a name as that of the peer whose sockets its process has, if there is one. If it could
// be several, it is the one whose ID the name is, or else one that is withheld.
//
// Sockets say nothing of a process that is elsewhere or that the node may not look into. A name that is new there is
// not traced to any peer, and counts as one of its own.
func (k *Known) identified(o Observation, isWithheld func(id string) bool) (_ Call, isTraced bool) {
	call, sockets, isOpaque := o.call, o.sockets, o.isOpaque
	lacks := func(at netip.AddrPort) bool {
		return !slices.ContainsFunc(sockets, func(s Socket) bool { return s.IsCallers && s.At == at })
	}
	showsNoSockets := isOpaque || call.Caller.Socket == nil
	peers := slices.Sorted(maps.Keys(k.Peers))
	earlier := k.Sources[call.Earlier].Peer
	for _, peer := range []string{earlier, call.Name} {
		if _, isKnown := k.Latest[peer]; isKnown && showsNoSockets {
			call.Peer, peers = peer, []string{peer}
		}
	}
	isNew := call.Peer == "" && (earlier == call.Name || len(k.Sources[call.Earlier].At) == 0)
	if isNew && (isOpaque || !call.Caller.Here) {
		call.Peer = call.Name
		return call, false
	}
	for _, peer := range peers {
		last, id := k.Peers[peer], k.Latest[peer]
		mayBeIts := (showsNoSockets || len(last.Sockets) > 0) && k.Sources[id].Program == call.program()
		if !mayBeIts || slices.ContainsFunc(last.Sockets, lacks) {
			continue
		}
		if call.Peer == "" || peer == call.Name || isWithheld(id) {
			call.Peer, call.Named = peer, last.Named
		}
	}
	return call, true
}

// believable returns those of a user's sockets that may be taken for a Kubo's, where the node cannot look into its
// process. Beyond those at ports that it has named, they are the unbound ones, unless there is a sign that it hides.
func believable(call Call, sockets []Socket, all links, node []netip.Addr) []Socket {
	unnamed := slices.DeleteFunc(slices.Clone(sockets), call.names)
	isConfined := func(s Socket) bool { return all.confine(unnamed, s.At.Port()) }
	namesNode := slices.ContainsFunc(publicIn(call.Named), func(ip netip.Addr) bool { return slices.Contains(node, ip) })
	switch hasNamed := len(unnamed) < len(sockets); {
	case hasNamed && call.Peer == call.Name:
		return sockets
	case slices.ContainsFunc(unnamed, isConfined), call.Name == "" && !namesNode:
		return nil
	case hasNamed:
		return sockets
	}
	return slices.DeleteFunc(sockets, func(s Socket) bool { return s.UDP || !s.At.Addr().IsUnspecified() })
}

// confine reports whether the sockets that listen at a port are, in one IP version, all bound to tunnels.
func (all links) confine(sockets []Socket, port uint16) bool {
	sockets = slices.DeleteFunc(slices.Clone(sockets), func(s Socket) bool { return s.UDP || s.At.Port() != port })
	return slices.ContainsFunc(byVersion(all.bindingsOf(sockets)), func(group []Binding) bool {
		return len(all.inTunnels(group)) == len(group)
	})
}

// noteLast takes a peer's latest provide. Whichever peer had its sockets before has gone.
func (k *Known) noteLast(peer string, last LastCall) {
	maps.DeleteFunc(k.Peers, func(_ string, its LastCall) bool {
		return len(its.Sockets) > 0 && slices.Equal(its.Sockets, last.Sockets)
	})
	k.Peers[peer] = last
}
