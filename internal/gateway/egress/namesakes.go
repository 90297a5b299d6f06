package egress

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A user may run two programs of one name, and one program may change its port or its peer ID. So a sighting is a
// source's own, or is shown to be another program's, or may be either. In the last case the source keeps what it has
// published, where it has published that, and gets nothing more.

// isOf reports whether a sighting has the peer ID of a source or, if either lacks one, its name and port. Those are
// what a record leads to.
func (seen sighting) isOf(s source) bool {
	if seen.Peer != "" && s.Peer != "" {
		return seen.Peer == s.Peer
	}
	return seen.Program == s.Program && seen.Port == s.Port
}

// sightingsOf returns all but those that are shown to be of another program.
func (s *state) sightingsOf(from source, f footing) []sighting {
	all := slices.DeleteFunc(slices.Clone(s.Sightings), func(seen sighting) bool {
		return !seen.isOf(from) && seen.Program != from.Program
	})
	if len(all) == 0 || s.isUntraced(from) {
		return all
	}
	itself := sighting{Program: from.Program, Peer: from.Peer, Port: from.Port}
	wasPlain := s.hasSource(func(id string, its source) bool { return s.Pasts[id].Plain && itself.isOf(its) })
	runWasPlain := s.hasSource(func(id string, its source) bool { return s.Pasts[id].Plain && its.Run == from.Run })
	return slices.DeleteFunc(all, func(seen sighting) bool {
		switch {
		case seen.isOf(from), !wasPlain && from.Peer == "":
			return false
		case wasPlain && from.Peer != "" && seen.Peer != "":
			return true
		}
		isStillHiding := func(id string, its source) bool { return seen.isOf(its) && s.Pasts[id].Cover != "" && f.runs(its) }
		return f.runs(from) && (runWasPlain || s.hasSource(isStillHiding))
	})
}

// isUntraced reports whether a source is that of an IPNS name which may be any program's.
func (s *state) isUntraced(from source) bool {
	return from.Peer != "" && from.Unseen != "" && s.Latest[from.Peer] == ""
}

func (s *state) hasSource(matches func(id string, its source) bool) bool {
	for id, its := range s.Sources {
		if matches(id, its) {
			return true
		}
	}
	return false
}

// runs reports whether the very socket is still open at which a source's program listened when it last called.
func (f footing) runs(s source) bool {
	isIts := func(l door.Socket) bool { return l.Inode == s.Run && l.At.Port() == s.Port }
	return s.Run != 0 && slices.ContainsFunc(f.receivers(), isIts)
}

// idFor returns the ID for a call's source. What is known of one run of a program says nothing of the next once a
// namesake has been sighted, so each then has a source of its own.
func (s *state) idFor(from source) string {
	id := from.id()
	if first, known := s.Sources[id]; !known || first.Run == from.Run {
		return id
	}
	isNamesakes := func(seen sighting) bool { return seen.Program == from.Program && !seen.isOf(from) }
	isOwn := func(seen sighting) bool { return seen.isOf(from) && seen.Cover == inVPN }
	if slices.ContainsFunc(s.Sightings, isNamesakes) && !slices.ContainsFunc(s.Sightings, isOwn) {
		return fmt.Sprint(id, "-", from.Run)
	}
	return id
}

// Kept returns the sources under which a lease should stay when it is renewed with the given one. That is withheld
// for a doubt that has not withdrawn them either, so the renewal must not.
func (r *Rule) Kept(source string) (earlier []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from, v := r.state.Sources[source], r.verdicts[source]
	if v.standing != Withheld || v.hiding {
		return nil
	}
	for id, its := range r.state.Sources {
		mayBeIts := its.Program == from.Program || (its.Peer != "" && its.Peer == from.Peer)
		hasSameDoubts := !r.verdicts[id].onlyByName && slices.Equal(r.verdicts[id].doubts, v.doubts)
		isAsGood := v.onlyByName || hasSameDoubts
		if mayBeIts && isAsGood && len(r.state.Pasts[id].At) > 0 {
			earlier = append(earlier, id)
		}
	}
	return earlier
}

// nameOf returns the name by which the user confirms a source. That of a program elsewhere has an IP which changes
// hands, so it also gets the peer ID or port if several have called from there.
func (s *state) nameOf(from source) string {
	isOther := func(_ string, its source) bool {
		return its.Program == from.Program && its.ownName() != "" && its.ownName() != from.ownName()
	}
	if from.Unseen == elsewhere && from.ownName() != "" && s.hasSource(isOther) {
		return from.Program + "/" + from.ownName()
	}
	return from.Program
}

func (s source) ownName() string {
	if s.Peer == "" && s.Port != 0 {
		return fmt.Sprint(s.Port)
	}
	return s.Peer
}

// hidingBeside reports whether a source has namesakes in a VPN of their own, and returns the ports of those that run.
func (r *Rule) hidingBeside(from source) (ports []uint16, found bool) {
	for id, its := range r.state.Sources {
		if its.Program != from.Program || its.Port == from.Port || r.evidence[id].own != inVPN {
			continue
		}
		found = true
		if r.footing.runs(its) {
			ports = append(ports, its.Port)
		}
	}
	return ports, found
}
