package egress

import (
	"cmp"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/host/routes"
)

// Earlier releases remembered which programs they had seen in a VPN. The first of them had only the names, as hiding.
type earlierState struct {
	Hiding    map[string]bool
	Sightings []sighting
	Pasts     map[string]struct {
		At    []netip.Addr
		Cover string
	}
}

type sighting struct {
	Program, Peer string
	Port          uint16
}

// isOf goes by the peer ID where there is one.
func (seen sighting) isOf(from source) bool {
	if seen.Peer != "" && from.Peer != "" {
		return seen.Peer == from.Peer
	}
	return seen.Program == from.Program && seen.Port == from.Port
}

// withheldOnDoubt reports whether a source may be in a VPN or have left one, and the user has not answered that. Its
// past then still has an address, although its newer leases were never published there.
func (old earlierState) withheldOnDoubt(id string, from source, given []confirmation) bool {
	isSighted := slices.ContainsFunc(old.Sightings, func(seen sighting) bool { return seen.isOf(from) })
	answers := func(c confirmation) bool { return c.Doubt.Kind == leftVPN && c.isFor(from) }
	cover := old.Pasts[id].Cover
	return cover == "marks" || (cover == "" && isSighted && !slices.ContainsFunc(given, answers))
}

// migrate turns the sightings of an earlier file into the machine's state. v is the view at the upgrade.
func (s *state) migrate(old earlierState, v view) {
	s.Format = format
	sighted, anyVPN := map[string]bool{}, cmp.Or(v.tunnel(), "an earlier VPN")
	for program := range old.Hiding {
		sighted[program] = true
		s.noteCarrier(anyVPN)
	}
	for _, seen := range old.Sightings {
		sighted[seen.Program] = true
		s.noteCarrier(anyVPN)
	}
	earlier := slices.Clone(s.Confirmations)
	for i, c := range earlier {
		// A program that had been sighted passed only in a VPN, unless the user had answered that too.
		hasLeft := slices.ContainsFunc(earlier, func(its confirmation) bool {
			isOfRoutes := its.Doubt.Kind == selective || its.Doubt.Kind == routed
			answers := its.Doubt == doubt{Kind: leftVPN} || (old.Pasts == nil && isOfRoutes)
			return answers && its.Program == c.Program && its.Peer == c.Peer && slices.Equal(its.Prefixes, c.Prefixes)
		})
		c.Any = slices.ContainsFunc(c.Prefixes, func(p netip.Prefix) bool { return p.Bits() == 0 })
		c.Beside = v.carriers()
		switch wasInside := sighted[c.Program] || (v.tunnel() != "" && c.Any); {
		case c.Doubt.isOfMachine() && c.Doubt.Via != "":
			c.Tunnel = c.Doubt.Via
		case wasInside && !hasLeft:
			c.Tunnel = anyVPN
		}
		if c.Any {
			c.Prefixes = nil
		}
		s.Confirmations[i] = c
	}
	delete(s.Latest, anyPublisher)
	for id, from := range s.Sources {
		if from.Peer == anyPublisher {
			from.Peer = ""
		}
		past := old.Pasts[id]
		if old.withheldOnDoubt(id, from, earlier) {
			past.At = nil
		}
		from.At = past.At
		s.Sources[id] = from
		wasWithheld := from.Unseen != "" || (v.IsSelective && v.tunnel() == "")
		var named []netip.Addr
		if from.Unseen != "" {
			named = from.Named // It passed only at an address that it had named.
		}
		switch {
		case len(past.At) > 0 && (past.Cover == "vpn" || past.Cover == "link"):
			s.keep(id, past.At, anyVPN, v)
		case len(past.At) > 0 && routes.MayBeLine(v.tunnel()):
			s.keep(id, past.At, v.tunnel(), v)
		case len(past.At) > 0:
			s.keep(id, past.At, "", v)
		case old.Pasts != nil, wasWithheld && len(named) == 0:
		case sighted[from.Program]:
			s.keep(id, named, anyVPN, v)
		default:
			s.keep(id, named, v.tunnel(), v)
		}
	}
}

// anyPublisher is the peer ID that the first format gave to all who published IPNS names.
const anyPublisher = "ipns"

// earlierProgram stands for those whose leases are from before protocol 3.
const earlierProgram = "before-upgrade"

// adoptEarlier lets the leases of a source stay if they are from before protocol 3, and reports whether they are.
func (s *state) adoptEarlier(id string, v view) bool {
	peer, isEarlier := strings.CutPrefix(id, lease.EarlierSource)
	if isEarlier {
		s.Sources[id] = source{Program: earlierProgram, Peer: peer, User: uint32(os.Geteuid())}
		s.keep(id, nil, v.tunnel(), v)
	}
	return isEarlier
}

// keep lets the leases that a source has stay at the addresses where they are published. Without any, those are the
// first that the node knows.
func (s *state) keep(id string, at []netip.Addr, tunnel string, v view) {
	c := confirmation{Source: id, Program: s.Sources[id].Program, Prefixes: prefixesOf(at), Tunnel: tunnel}
	c.Beside = v.carriers()
	s.Confirmations = append(s.Confirmations, c)
}

// Kept returns the sources under which a lease should stay when it is renewed with the given one. Those are from before
// an upgrade, and the user has yet to confirm their program.
func (r *Rule) Kept(source string) (earlier []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	open := r.verdicts[source].open
	if len(open) == 0 || slices.ContainsFunc(open, func(d doubt) bool { return !d.isOfMachine() && d.Kind != unseen }) {
		return nil
	}
	for _, c := range r.state.Confirmations {
		if c.Source != "" {
			earlier = append(earlier, c.Source)
		}
	}
	return earlier
}
