package lookup

import "github.com/lanternway/lanternway/internal/dht/membership"

// ShareHeard returns that of the members whom l has asked as a fair sample. Those are its probes and the replica set,
// which weighs only as much as its seats however many IDs are placed there.
func (l *Lookup) ShareHeard() float64 {
	e := l.evidence()
	return e.shareHeard()
}

func (e *evidence) shareHeard() float64 {
	inside := func(p *Peer) bool { return e.listed.Has(p.Contact.Position) && (p.Replied() || p.listed) }
	seats, probes := min(membership.HomeSize, e.size), e.trail.probes
	there := countIDs(e.members, func(p *Peer) bool { return inside(p) && p.Replied() })
	heard := seats * float64(there) / float64(max(countIDs(e.members, inside), 1))
	return (heard + float64(count(probes, (*Peer).Replied))) / max(seats+float64(len(probes)), 1)
}

// glances reports whether l is spared the roll call for a page with records, as long as nothing hints at a partition.
func (l *Lookup) glances(share float64) bool {
	return l.Roll != nil && l.stage == uncalled && l.Roll.Large() && l.Roll.SeemsWhole(share)
}
