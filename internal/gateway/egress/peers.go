package egress

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A call that publishes an IPNS name gives neither a peer ID nor addresses. This file finds whose it is by its
// sockets, so that it is judged as that program's files are.

// maxNamed is how many of a peer's addresses are remembered.
const maxNamed = 64

// A lastCall is what an IPFS peer has last named, and the sockets that it had for that.
type lastCall struct {
	Named   []netip.AddrPort `json:"named,omitempty"`
	Sockets []netip.AddrPort `json:"sockets,omitempty"`
}

func lastCallOf(call Call, sockets []socket) lastCall {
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
	return lastCall{slices.Compact(named), slices.Compact(ends)}
}

// identified returns a call for a name as that of the peer whose sockets its process has, if there is one. If it could
// be several, it is the one whose ID the name is, or else one that is withheld.
//
// Sockets say nothing of a process that is elsewhere or that the node may not look into. A name that is new there is
// not traced to any peer, and counts as one of its own.
func (r *Rule) identified(call Call, sockets []socket, isOpaque bool) (_ Call, isTraced bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lacks := func(at netip.AddrPort) bool {
		return !slices.ContainsFunc(sockets, func(s socket) bool { return s.callers && s.At == at })
	}
	showsNoSockets := isOpaque || call.Caller.Socket == nil
	peers := slices.Sorted(maps.Keys(r.state.Peers))
	earlier := r.state.Sources[call.Earlier].Peer
	for _, peer := range []string{earlier, call.Name} {
		if _, isKnown := r.state.Latest[peer]; isKnown && showsNoSockets {
			call.Peer, peers = peer, []string{peer}
		}
	}
	isNew := call.Peer == "" && (earlier == call.Name || len(r.state.Pasts[call.Earlier].At) == 0)
	if isNew && (isOpaque || !call.Caller.Here) {
		call.Peer = call.Name
		return call, false
	}
	for _, peer := range peers {
		last, id := r.state.Peers[peer], r.state.Latest[peer]
		mayBeIts := (showsNoSockets || len(last.Sockets) > 0) && r.state.Sources[id].Program == call.program()
		if !mayBeIts || slices.ContainsFunc(last.Sockets, lacks) {
			continue
		}
		if call.Peer == "" || peer == call.Name || r.verdicts[id].standing == Withheld {
			call.Peer, call.Named = peer, last.Named
		}
	}
	return call, true
}

// believable returns those of a user's sockets that may be taken for a Kubo's, where the node cannot look into its
// process. Beyond those at ports that it has named, they are the unbound ones, unless there is a sign that it hides.
func (r *Rule) believable(call Call, sockets []socket, all links) []socket {
	unnamed := slices.DeleteFunc(slices.Clone(sockets), call.names)
	isConfined := func(s socket) bool { return all.confine(unnamed, s.At.Port()) }
	namesNode := slices.ContainsFunc(r.node.PublicAddresses(), func(a lanternway.PublicAddress) bool {
		return slices.Contains(publicIn(call.Named), a.IP)
	})
	switch hasNamed := len(unnamed) < len(sockets); {
	case hasNamed && call.Peer == call.Name:
		return sockets
	case slices.ContainsFunc(unnamed, isConfined), call.Name == "" && !namesNode:
		return nil
	case hasNamed:
		return sockets
	}
	return slices.DeleteFunc(sockets, func(s socket) bool { return s.UDP || !s.At.Addr().IsUnspecified() })
}

// confine reports whether the sockets that listen at a port are, in one IP version, all bound to tunnels.
func (all links) confine(sockets []socket, port uint16) bool {
	sockets = slices.DeleteFunc(slices.Clone(sockets), func(s socket) bool { return s.UDP || s.At.Port() != port })
	return slices.ContainsFunc(byVersion(all.bindingsOf(sockets)), func(group []binding) bool {
		return len(all.inTunnels(group)) == len(group)
	})
}

// HasGone reports whether the IPFS program behind a source is seen to have none of its sockets any more.
func (r *Rule) HasGone(source string) bool {
	receivers := r.system().receivers()
	r.mu.Lock()
	defer r.mu.Unlock()
	s, isKnown := r.state.Sources[source]
	isIts := func(l door.Socket) bool { return slices.Contains(r.state.Peers[s.Peer].Sockets, l.At) }
	canBeSeen := isKnown && s.Unseen == "" && len(receivers) > 0
	return canBeSeen && !slices.ContainsFunc(receivers, isIts)
}

// noteLast takes a peer's latest provide, and reports whether that is news.
func (s *state) noteLast(peer, source string, last lastCall) bool {
	had := s.Peers[peer]
	if s.Latest[peer] == source && slices.Equal(had.Named, last.Named) && slices.Equal(had.Sockets, last.Sockets) {
		return false
	}
	for other, its := range s.Peers {
		if len(its.Sockets) > 0 && slices.Equal(its.Sockets, last.Sockets) {
			delete(s.Peers, other)
		}
	}
	s.Latest[peer], s.Peers[peer] = source, last
	return true
}
