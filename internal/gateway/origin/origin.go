// Package origin finds out which program is behind a call to a gateway, and where its sockets are bound. It judges
// nothing: package egress does.
package origin

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/host/routes"
)

// A System answers questions about the machine's sockets.
type System interface {
	// Receivers returns those of all programs, and Sockets those at which a call's may receive from its peers.
	Receivers() []door.Socket
	Sockets(Call) []Socket
	// IsOpaque says that a call's sockets are all the user's, since the node cannot tell which are the caller's.
	IsOpaque(Call) bool
}

// Host is the System that the node runs on.
type Host struct{}

// Receivers implements [System].
func (Host) Receivers() []door.Socket { return door.Receivers() }

// IsOpaque implements [System].
func (Host) IsOpaque(call Call) bool { return call.Caller.IsOpaque() }

// An Observation is what the system says of a call.
type Observation struct {
	call     Call
	sockets  []Socket
	isOpaque bool
}

// Observe may have to look through every process, so it is kept apart from what needs a lock.
func Observe(sys System, call Call) Observation {
	sockets := sys.Sockets(call)
	isKuboHere := call.isIPFS() && call.Listens && call.Caller.Socket != nil
	return Observation{call, sockets, isKuboHere && !slices.ContainsFunc(sockets, call.names) && sys.IsOpaque(call)}
}

// Known has the programs that have called. It is stored, and is not safe for concurrent use.
type Known struct {
	// Sources are by their IDs.
	Sources map[string]Source `json:"sources"`
	// Latest has the ID of each IPFS peer's last source, and Peers its last provide.
	Latest map[string]string   `json:"latest"`
	Peers  map[string]LastCall `json:"peers"`
}

// None returns a Known without any program.
func None() Known { return Known{map[string]Source{}, map[string]string{}, map[string]LastCall{}} }

// Trace returns the source of a call and its ID. node has the node's public addresses. A name that may be any of
// several peers' is taken for that of one which isWithheld. The source is remembered only once enter is called.
func (k *Known) Trace(
	o Observation, machine routes.Links, node []netip.Addr, isWithheld func(id string) bool,
) (id string, s Source, enter func()) {
	call, sockets, isTraced := o.call, o.sockets, true
	if call.Name != "" && call.Peer == "" {
		call, isTraced = k.identified(o, isWithheld)
	}
	if !isTraced {
		sockets = nil
	} else if o.isOpaque {
		sockets = believable(call, sockets, links{machine}, node)
	}
	s = sourceOf(call, machine, sockets)
	id = s.id()
	return id, s, func() {
		if _, known := k.Sources[id]; !known {
			k.Sources[id] = s
		}
		if s.Peer != "" && !call.Reads && call.Name == "" {
			k.Latest[s.Peer] = id
			k.noteLast(s.Peer, lastCallOf(call, sockets))
		}
	}
}

// Forget removes a source.
func (k *Known) Forget(id string) {
	if peer := k.Sources[id].Peer; k.Latest[peer] == id {
		delete(k.Latest, peer)
		delete(k.Peers, peer)
	}
	delete(k.Sources, id)
}

// FollowListeners looks again at the clients that listened only on loopback, as libtorrent does while its machine has
// no link. One that listens elsewhere too by now would not call again for minutes.
func (k *Known) FollowListeners(sys System, machine routes.Links) {
	for id, s := range k.Sources {
		if s.Loopback == 0 {
			continue
		}
		for _, l := range sys.Receivers() {
			if l.Inode != s.Loopback || l.UDP {
				continue
			}
			call := Call{Caller: door.CallerAt(l), Port: s.Port}
			if now := sourceOf(call, machine, sys.Sockets(call)); now.Unseen == "" && !call.Caller.IsUnread() {
				s.Loopback, s.Unseen, s.Bound = 0, "", now.Bound
				k.Sources[id] = s
			}
		}
	}
}

// HasGone reports whether the IPFS program behind a source is seen to have none of its sockets among receivers.
func (k *Known) HasGone(id string, receivers []door.Socket) bool {
	s, isKnown := k.Sources[id]
	isIts := func(l door.Socket) bool { return slices.Contains(k.Peers[s.Peer].Sockets, l.At) }
	canBeSeen := isKnown && s.Unseen == "" && len(receivers) > 0
	return canBeSeen && !slices.ContainsFunc(receivers, isIts)
}

// NameOf returns the name by which the user knows a source. That of a program elsewhere has an IP which changes hands,
// so it also gets the peer ID or port if several have called from there.
func (k *Known) NameOf(from Source) string {
	ownName := func(s Source) string { return cmp.Or(s.Peer, fmt.Sprint(s.Port)) }
	for _, its := range k.Sources {
		isOther := its.Program == from.Program && ownName(its) != "0" && ownName(its) != ownName(from)
		if isOther && from.Unseen == Elsewhere && ownName(from) != "0" {
			return from.Program + "/" + ownName(from)
		}
	}
	return from.Program
}

// IsWhole reports whether a Known that has been read from a file can be used.
func (k *Known) IsWhole() bool {
	for _, s := range k.Sources {
		if slices.ContainsFunc(s.Bound, func(group []Binding) bool { return len(group) == 0 }) {
			return false
		}
	}
	return k.Sources != nil && k.Latest != nil && k.Peers != nil
}
