package egress

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// When a VPN drops, a program falls back to the home's line, and its sockets and routes then show nothing against it.
// This file has what the Rule remembers for that, and how it comes to a verdict.

// A sighting says that a program has been seen under a cover. It is never forgotten.
type sighting struct {
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	Port    uint16 `json:"port,omitempty"`
	Cover   cover  `json:"cover"`
	// Shared says that the node was under a cover too.
	Shared bool `json:"shared,omitempty"`
}

// A past is what has become of one source.
type past struct {
	// At has the addresses at which it was last published, until it is withdrawn.
	At []netip.Addr `json:"at,omitempty"`
	// Cover is what it was last seen under.
	Cover cover `json:"cover,omitempty"`
	// Plain says that it is known not to be the program of any sighting.
	Plain bool `json:"plain,omitempty"`
	// Left says that its sockets in a tunnel were gone when the user confirmed its program. Its next call is a return.
	Left bool `json:"left,omitempty"`
}

// remember takes the evidence on a source, and reports whether anything has changed.
func (s *state) remember(id string, e evidence, f footing, sys system) (changed bool) {
	from, now := s.Sources[id], e.shared
	isExcused := len(s.unanswered(from, e.doubts, f)) == 0
	if e.own != "" && !isExcused && now != inVPN {
		now = e.own
	}
	isOnline := slices.ContainsFunc(f.exits, func(e exit) bool { return !e.isOffline() })
	if e.unread || !isOnline || now == s.Pasts[id].Cover {
		return false
	}
	s.change(id, func(p *past) { p.Cover = now })
	if now == "" {
		return true
	}
	s.sight(sighting{from.Program, from.Peer, from.Port, now, e.shared != ""})
	receivers := sys.receivers()
	for other, its := range s.Sources {
		runsBeside := its.Port != from.Port && len(listenersAt(its.Port, receivers)) > 0
		mayBeSamePeer := its.Peer == from.Peer || its.Peer == "" || from.Peer == "" // A call for a name gives no ID.
		if its.Program == from.Program && mayBeSamePeer && !runsBeside {
			s.change(other, func(p *past) { p.Plain = false })
		}
	}
	// The user has said that an earlier VPN was left on purpose, which says nothing of this one.
	s.Confirmations = slices.DeleteFunc(slices.Clone(s.Confirmations), func(c confirmation) bool {
		isOutdated := now == inVPN || (now == onCarriedLink && c.Doubt.Via == "")
		mayBeIts := c.isFor(from) || (c.Peer == "" && c.Program == from.Program)
		wasKnown := now != e.shared && s.areConfirmedWith(c, from, e.doubts) // The node is only away from those addresses.
		return mayBeIts && c.Doubt.Kind == leftVPN && isOutdated && !wasKnown
	})
	return true
}

// areConfirmedWith reports whether the user has answered each of a source's doubts for the same addresses as in c.
func (s *state) areConfirmedWith(c confirmation, from source, doubts []doubt) bool {
	return !slices.ContainsFunc(doubts, func(d doubt) bool {
		return !slices.ContainsFunc(s.Confirmations, func(its confirmation) bool {
			return its.isFor(from) && its.Doubt == d && slices.Equal(its.Prefixes, c.Prefixes)
		})
	})
}

// noteLeavers marks those of a program's sources that were bound to a tunnel, and no longer listen there.
func (s *state) noteLeavers(program string, last map[string]evidence, sys system) {
	all, receivers := sys.links(), sys.receivers()
	for id, from := range s.Sources {
		if from.Program == program && has(last[id].doubts, bound) && !all.confine(listenersAt(from.Port, receivers)) {
			s.change(id, func(p *past) { p.Left = true })
		}
	}
}

// maxHomes is room for the places of a laptop, in both IP versions.
const maxHomes = 16

// noteHomes takes the node's addresses outside tunnels. In IPv6 the machine's others have the same /64.
func (s *state) noteHomes(f footing) {
	for _, e := range f.exits {
		home, _ := e.public.Prefix(min(e.public.BitLen(), 64)) // The length fits.
		isPlain := home.IsValid() && e.isSure() && !f.goesByTunnel(e)
		if isPlain && !slices.Contains(s.Homes, home) {
			s.Homes = append(s.Homes[max(len(s.Homes)+1-maxHomes, 0):], home)
		}
	}
}

// WasHome reports whether the node has been at an address outside any tunnel.
func (r *Rule) WasHome(ip netip.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.state.Homes, func(home netip.Prefix) bool { return home.Contains(ip) })
}

func (s *state) change(id string, change func(*past)) {
	p := s.Pasts[id]
	change(&p)
	s.Pasts[id] = p
}

func (s *state) sight(seen sighting) {
	if len(s.Sightings) >= maxSources && !slices.Contains(s.Sightings, seen) {
		seen.Peer, seen.Port = "", 0 // A program may take new ones at each start.
	}
	if !slices.Contains(s.Sightings, seen) {
		s.Sightings = append(s.Sightings, seen)
	}
}

// coversOf returns those under which a source's program may have been. A program can change its port and its peer ID,
// so all of one name count as one until they are shown not to be.
func (s *state) coversOf(id string) (covers []cover) {
	from := s.Sources[id]
	for _, seen := range s.Sightings {
		isSamePeer := from.Peer != "" && seen.Peer == from.Peer
		if isSamePeer || (seen.Program == from.Program && !s.Pasts[id].Plain) {
			covers = append(covers, seen.Cover)
		}
	}
	return covers
}

// isApart reports whether a source is not the program that has been sighted under its name. That is so if its peer is
// known not to be, or if the other is still listening in its tunnel at another port. Any program may have taken over
// that port, so this counts only for a source whose peer ID also tells it apart.
func (s *state) isApart(from source, sys system) bool {
	isOthers := func(seen sighting) bool { return seen.Program != from.Program }
	sighted := slices.DeleteFunc(slices.Clone(s.Sightings), isOthers)
	if len(sighted) == 0 || from.Peer == "" {
		return false
	}
	for id, its := range s.Sources {
		if from.Peer != "" && its.Peer == from.Peer && s.Pasts[id].Plain {
			return true
		}
	}
	all, receivers := sys.links(), sys.receivers()
	return !slices.ContainsFunc(sighted, func(seen sighting) bool {
		return seen.Port == from.Port || !all.confine(listenersAt(seen.Port, receivers))
	})
}

func listenersAt(port uint16, receivers []door.Socket) []door.Socket {
	return slices.DeleteFunc(slices.Clone(receivers), func(l door.Socket) bool { return l.UDP || l.At.Port() != port })
}

// confine reports whether the sockets at one port are, in one IP version, all bound to tunnels.
func (all links) confine(listeners []door.Socket) bool {
	var sockets []socket
	for _, l := range listeners {
		sockets = append(sockets, socket{Socket: l})
	}
	return slices.ContainsFunc(byVersion(all.bindingsOf(sockets)), func(group []binding) bool {
		return len(all.inTunnels(group)) == len(group)
	})
}

// judge weighs the evidence on a source, what its program has done before, and what the user has said.
func (s *state) judge(id string, e evidence, f footing) verdict {
	v, covers := verdict{doubts: e.doubts}, s.coversOf(id)
	if !e.unread && !has(e.doubts, halfCovered) {
		v.doubts = withAll(v.doubts, f.doubtAfter(covers))
	}
	v.open = s.unanswered(s.Sources[id], v.doubts, f)
	hasHidden := slices.ContainsFunc(covers, func(c cover) bool { return c != amongMarks })
	v.hiding = slices.ContainsFunc(v.open, doubt.isShown) || (has(v.open, leftVPN) && hasHidden)
	if e.own != "" && len(v.open) > 1 {
		v.open = slices.DeleteFunc(v.open, func(d doubt) bool { return d.Kind == leftVPN }) // The others imply that.
	}
	// The user's word needs no more evidence, unless the address of the moment may be one that a VPN was hiding.
	isVouchedFor := len(v.doubts) > 0 && len(covers) == 0
	switch {
	case len(v.open) > 0:
		v.standing = Withheld
	case isVouchedFor, f.isSure() && !e.unread:
		v.standing = Published
	default:
		v.standing = Checking
	}
	return v
}

// doubtAfter returns the doubt about a program that has been under some covers, if the node is under none as good.
func (f footing) doubtAfter(covers []cover) doubt {
	if len(covers) > 0 && f.goesOutPlainly() {
		return doubt{Kind: leftVPN}
	}
	for _, e := range f.exits {
		if f.links.coverOf(e.link) == onCarriedLink && slices.Contains(covers, inVPN) {
			return doubt{leftVPN, e.link}
		}
	}
	return doubt{}
}
