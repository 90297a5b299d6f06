package membership

import "time"

// A member lists its whole zone because others ask it who is there. Nobody asks a client, and every renewal that
// it fetches is at a member's expense. So once its lists are of age, a client keeps only the part of its zone around
// itself, from which it has its witnesses, its polls and the network's size. It finds the rest as it does other zones.

const (
	// trimBits leaves an eighth of a zone, which is 500 to 1,250 members.
	trimBits = 3
	// With fewer zones than trimFrom bits make, the further lookups would cost the members most of what the list does.
	trimFrom = 2
	// trimAfter is time enough for a peer that has just started to find that strangers do reach it.
	trimAfter = 2 * time.Minute
)

// Trim must be called every few seconds, with whether the peer is still one that strangers do not reach.
//
// A column is filled through the zone, and the part that a client keeps has too few of its members for that.
// So a client whose column must be compared afresh, as after a long absence, first lists its whole zone again.
func (j *Joiner) Trim(client bool) {
	m := j.members
	eligible := client && m.shape.ZoneBits >= trimFrom
	switch {
	case !m.trimmed:
		if eligible && j.mayTrim() {
			m.reshape(m.shape, true)
		}
	case !eligible || m.Column.passes == 0:
		m.reshape(m.shape, false)
	}
}

// mayTrim reports whether the lists are of age, and nobody takes the peer for a member or is about to.
func (j *Joiner) mayTrim() bool {
	m := j.members
	if _, listed := m.Get(j.env.Self.Position); listed || j.env.Since(m.since) < trimAfter {
		return false
	}
	return m.passes() == FullPasses && j.book.settled
}

// zoneDepth returns how many leading bits the members in the zone's list share.
func (m *Members) zoneDepth() int {
	if m.trimmed {
		return m.shape.ZoneBits + trimBits
	}
	return m.shape.ZoneBits
}
