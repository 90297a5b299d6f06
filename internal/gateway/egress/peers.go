package egress

import (
	"maps"
	"net/netip"
	"slices"
)

// A call that publishes an IPNS name gives neither a peer ID nor addresses. This file finds whose it is by its
// sockets, so that it is judged as that program's files are.

const (
	// maxNamed is how many of a peer's addresses are remembered.
	maxNamed = 64
	// kubosPort is where Kubo listens by default. It stands in for the addresses of one that has provided nothing.
	kubosPort = 4001
)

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
func (r *Rule) identified(call Call, sockets []socket, isOpaque bool) Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	lacks := func(at netip.AddrPort) bool {
		return !slices.ContainsFunc(sockets, func(s socket) bool { return s.callers && s.At == at })
	}
	if isOpaque {
		call.Named = []netip.AddrPort{netip.AddrPortFrom(netip.IPv4Unspecified(), kubosPort)}
	}
	showsNoSockets := isOpaque || call.Caller.Socket == nil
	for _, peer := range slices.Sorted(maps.Keys(r.state.Peers)) {
		last, id := r.state.Peers[peer], r.state.Latest[peer]
		mayBeIts := (showsNoSockets || len(last.Sockets) > 0) && r.state.Sources[id].Program == call.program()
		if !mayBeIts || slices.ContainsFunc(last.Sockets, lacks) {
			continue
		}
		if call.Peer == "" || peer == call.Name || r.verdicts[id].standing == Withheld {
			call.Peer, call.Named = peer, last.Named
		}
		if peer == call.Name {
			break
		}
	}
	return call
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
