package egress

import (
	"net/netip"
	"slices"
)

// A carried link may be a VPN's or the line itself, and the next link of that name may be the other. So a program that
// has been on one passes again only where that link led, until the same address is shown to be the line's.

// place returns where e leads. Until peers have shown that, the link stands in for the address.
func (e exit) place() string {
	if !e.isSure() || !e.public.IsValid() {
		return e.way
	}
	return prefixOf(e.public).String()
}

// isAt reports whether e leads to a place, as far as the node knows.
func (e exit) isAt(place string) bool { return place == e.way || place == prefixOf(e.public).String() }

// prefixOf takes an IPv6 address by its /64, since a machine changes the rest by itself.
func prefixOf(ip netip.Addr) netip.Prefix {
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64)) // The length fits.
	return prefix
}

func prefixesOf(ips []netip.Addr) (prefixes []netip.Prefix) {
	for _, ip := range ips {
		prefixes = append(prefixes, prefixOf(ip))
	}
	return prefixes
}

// carried returns the first exit that is on a carried link, or a zero one.
func (f footing) carried() exit {
	for _, e := range f.exits {
		if e.cover() == onCarriedLink {
			return e
		}
	}
	return exit{}
}

// via returns the name of that exit's link. Until peers have answered, the route says more than the last address.
func (f footing) via() string {
	if e := f.carried(); e.routeCover != "" && !e.isSure() {
		return e.route.link
	}
	return f.carried().link
}

// settlePlaces tells the sightings on carried links what has come to be known, and reports whether any has changed.
func (r *Rule) settlePlaces() (changed bool) {
	for _, e := range r.footing.exits {
		isHere := func(seen sighting) bool { return e.isAt(seen.Place) }
		// A VPN outlives its carrier for a while, and then looks like a line. But no peer answers through it.
		looksLikeLine := e.cover() == "" && !r.footing.links.haveLineBeside(e.link)
		if looksLikeLine && e.confirmed {
			r.line.Store(int64(r.footing.links.named(e.link).index))
		}
		if !e.isSure() || !slices.ContainsFunc(r.state.Sightings, isHere) {
			continue
		}
		if looksLikeLine {
			r.recheck()
		}
		before := r.state.Sightings
		r.state.rewriteSightings(func(seen *sighting) {
			switch {
			case !isHere(*seen):
			case looksLikeLine && e.confirmed:
				seen.Cover = ""
			default:
				seen.Place = e.place()
			}
		})
		changed = changed || !slices.Equal(before, r.state.Sightings)
	}
	return changed
}

// haveLineBeside reports whether a line other than the named link is up, or that link has not been read.
func (all links) haveLineBeside(name string) bool {
	isOther := func(l link) bool { return l.name != name && l.running && begins(l.name, lineNames) }
	return all.named(name).name == "" || slices.ContainsFunc(all, isOther)
}
