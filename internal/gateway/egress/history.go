package egress

import (
	"net/netip"
	"slices"
)

// When a VPN drops, a program falls back to the home's line, and its sockets and routes then show nothing against it.
// This file has what the Rule remembers for that, and how it comes to a verdict.

// A sighting says that a program has been seen under a cover. It is never forgotten.
type sighting struct {
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	Cover   cover  `json:"cover"`
}

// A past is what has become of one source.
type past struct {
	// At has the addresses at which it was last published, until it is withdrawn.
	At []netip.Addr `json:"at,omitempty"`
	// Cover is what it was last seen under.
	Cover cover `json:"cover,omitempty"`
	// Plain says that it has been published under none, and that none has been seen at its port since.
	Plain bool `json:"plain,omitempty"`
}

// remember takes the evidence on a source, and reports whether anything has changed.
func (s *state) remember(id string, e evidence, f footing) (changed bool) {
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
	s.sight(sighting{from.Program, from.Peer, now})
	for other, its := range s.Sources {
		if its.Program == from.Program && its.Peer == from.Peer && its.Port == from.Port {
			s.change(other, func(p *past) { p.Plain = false })
		}
	}
	// The user has said that an earlier VPN was left on purpose, which says nothing of this one.
	s.Confirmations = slices.DeleteFunc(s.Confirmations, func(c confirmation) bool {
		isOutdated := now == inVPN || (now == onCarriedLink && c.Doubt.Via == "")
		mayBeIts := c.isFor(from) || (c.Peer == "" && c.Program == from.Program)
		return mayBeIts && c.Doubt.Kind == leftVPN && isOutdated
	})
	return true
}

func (s *state) change(id string, change func(*past)) {
	p := s.Pasts[id]
	change(&p)
	s.Pasts[id] = p
}

func (s *state) sight(seen sighting) {
	if len(s.Sightings) >= maxSources && !slices.Contains(s.Sightings, seen) {
		seen.Peer = "" // A program may take a new ID at each start.
	}
	if !slices.Contains(s.Sightings, seen) {
		s.Sightings = append(s.Sightings, seen)
	}
}

// coversOf returns those under which a source's program may have been. Peer IDs tell programs apart. Without them,
// all of one name count as one, but for a source that was published plainly before another was seen at another port.
func (s *state) coversOf(id string) (covers []cover) {
	from := s.Sources[id]
	for _, seen := range s.Sightings {
		mayBeIts := seen.Program == from.Program && !s.Pasts[id].Plain
		if seen.Peer != "" && from.Peer != "" {
			mayBeIts = seen.Peer == from.Peer
		}
		if mayBeIts {
			covers = append(covers, seen.Cover)
		}
	}
	return covers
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
