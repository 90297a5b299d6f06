package egress

import (
	"net/netip"
	"slices"
)

// When a VPN drops, a program falls back to the home's line, and its sockets and routes then show nothing against it.
// This file has what the Rule remembers for that, and how it comes to a verdict. It remembers only what it has seen.
// Whose a sighting is and whether its link was a VPN's are asked anew each time, and either may be unknown.

// A sighting says that a program has been seen under a cover. It stays unless that is shown to have been the line.
type sighting struct {
	Program string `json:"program"`
	Peer    string `json:"peer,omitempty"`
	Port    uint16 `json:"port,omitempty"`
	Cover   cover  `json:"cover"`
	// Shared says that the node was under a cover too.
	Shared bool `json:"shared,omitempty"`
	// Place is where a carried link led, as from [exit.place].
	Place string `json:"place,omitempty"`
}

// A past is what has become of one source.
type past struct {
	// At has the addresses at which it was last published, until it is withdrawn.
	At []netip.Addr `json:"at,omitempty"`
	// Cover is what it was last seen under, and Via the carried link by which the node then went out.
	Cover cover  `json:"cover,omitempty"`
	Via   string `json:"via,omitempty"`
	// Plain says that it has been published at a time when no sighting could be its own.
	Plain bool `json:"plain,omitempty"`
}

// remember takes the evidence on a source, and reports whether anything has changed.
func (s *state) remember(id string, e evidence, f footing) (changed bool) {
	if e.unread || !slices.ContainsFunc(f.exits, func(e exit) bool { return !e.isOffline() }) {
		return false
	}
	from, now, via := s.Sources[id], e.shared, f.via()
	seen := sighting{Program: from.Program, Peer: from.Peer, Port: from.Port, Cover: e.own, Shared: e.shared != ""}
	isExcused := len(s.unanswered(from, e.doubts, f)) == 0
	if e.own != "" && !isExcused {
		changed = s.sight(seen)
		if now == "" || e.own == inVPN {
			now = e.own
		}
	}
	if e.shared != "" {
		seen.Cover = e.shared
		if e.shared == onCarriedLink {
			seen.Place = f.carried().place()
		}
		changed = s.sight(seen) || changed
	}
	if was := s.Pasts[id]; was.Cover == now && was.Via == via {
		return changed
	}
	s.change(id, func(p *past) { p.Cover, p.Via = now, via })
	// The user has said that an earlier VPN was left on purpose, which says nothing of this one.
	s.Confirmations = slices.DeleteFunc(slices.Clone(s.Confirmations), func(c confirmation) bool {
		wasKnown := now != e.shared && s.areConfirmedWith(c, from, e.doubts) // The node is only away from those addresses.
		isOutdated := (now == inVPN && !wasKnown) || (via != "" && via != c.Doubt.Via)
		goesByName := s.Latest[c.Peer] == "" && !slices.Contains(c.Beside, from.Port)
		mayBeIts := c.isFor(from) || (goesByName && c.Program == from.Program)
		return mayBeIts && c.Doubt.Kind == leftVPN && isOutdated
	})
	return true
}

// AwaitsVPN reports whether an IPFS peer has been in a VPN with the node, and has not been confirmed outside one.
func (r *Rule) AwaitsVPN(peer string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isShared := func(seen sighting) bool { return seen.Peer == peer && seen.Shared }
	hasLeft := func(c confirmation) bool { return c.Peer == peer && c.Doubt == doubt{Kind: leftVPN} }
	return peer != "" && slices.ContainsFunc(r.state.Sightings, isShared) &&
		!slices.ContainsFunc(r.state.Confirmations, hasLeft)
}

// areConfirmedWith reports whether the user has answered each of a source's doubts for the same addresses as in c.
func (s *state) areConfirmedWith(c confirmation, from source, doubts []doubt) bool {
	return !slices.ContainsFunc(doubts, func(d doubt) bool {
		return !slices.ContainsFunc(s.Confirmations, func(its confirmation) bool {
			return its.isFor(from) && its.Doubt == d && slices.Equal(its.Prefixes, c.Prefixes)
		})
	})
}

func (s *state) change(id string, change func(*past)) {
	p := s.Pasts[id]
	change(&p)
	s.Pasts[id] = p
}

// maxSightings is how many are kept in full.
const maxSightings = 4 * maxSources

// sight reports whether a sighting is news. A program may take a new port or ID at each start, and a link a new
// address each day. So beyond a bound the earlier sightings lose what no source needs, which makes them count for more.
func (s *state) sight(seen sighting) bool {
	if slices.Contains(s.Sightings, seen) {
		return false
	}
	if len(s.Sightings) >= maxSightings {
		s.rewriteSightings(func(old *sighting) {
			if !s.hasSource(func(_ string, its source) bool { return old.isOf(its) }) {
				old.Peer, old.Port = "", 0
			}
			if old.Place != seen.Place {
				old.Place = ""
			}
		})
	}
	s.Sightings = append(s.Sightings, seen)
	return true
}

// rewriteSightings changes each, and drops those that are then repeated or have no cover.
func (s *state) rewriteSightings(change func(*sighting)) {
	var kept []sighting
	for _, seen := range s.Sightings {
		change(&seen)
		if seen.Cover != "" && !slices.Contains(kept, seen) {
			kept = append(kept, seen)
		}
	}
	s.Sightings = kept
}

// judge weighs the evidence on a source, what its program may have done before, and what the user has said.
func (s *state) judge(id string, e evidence, f footing) verdict {
	from, v := s.Sources[id], verdict{doubts: e.doubts}
	isOwn, hasHidden := s.isUntraced(from), false // A name that went on being renewed would show its new values.
	for _, seen := range s.sightingsOf(from, f) {
		v.isSighted = true
		if d := f.doubtAfter(seen); d.Kind != "" && !e.unread && !has(e.doubts, halfCovered) {
			v.doubts = withAll(v.doubts, d)
			isOwn, hasHidden = isOwn || seen.isOf(from), hasHidden || (seen.isOf(from) && seen.Cover == inVPN)
		}
	}
	v.open = s.unanswered(from, v.doubts, f)
	v.hiding = slices.ContainsFunc(v.open, doubt.isShown) || (has(v.open, leftVPN) && hasHidden)
	v.onlyByName = len(v.open) == 1 && has(v.open, leftVPN) && !isOwn
	if e.own != "" && len(v.open) > 1 {
		v.open = slices.DeleteFunc(v.open, func(d doubt) bool { return d.Kind == leftVPN }) // The others imply that.
	}
	// The user's word needs no more evidence, unless the address of the moment may be one that a VPN was hiding.
	isVouchedFor := len(v.doubts) > 0 && !v.isSighted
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

// doubtAfter returns the doubt about the program of a sighting, unless the node is in a VPN or at the same place.
func (f footing) doubtAfter(seen sighting) doubt {
	switch {
	case slices.ContainsFunc(f.exits, func(e exit) bool { return e.isAt(seen.Place) }):
		return doubt{}
	case f.goesOutPlainly():
		return doubt{Kind: leftVPN}
	case f.via() != "":
		return doubt{leftVPN, f.via()}
	}
	return doubt{}
}
