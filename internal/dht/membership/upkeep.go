package membership

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// suppose takes others' word for the network's size, for as long as we cannot count.
// A lie could leave a peer a zone without its neighbours, whose list is soon complete. So one that has
// a size keeps it until it lists two homes' worth of the narrower zone. Any honest seed can show it those.
func (m *Members) suppose(size float64) {
	m.told = 0
	if m.complete {
		return
	}
	bits := m.shape.resized(size).ZoneBits
	if m.size > 0 && bits > m.shape.ZoneBits && evenCount(&m.Zone.Roster, m.env.Self.Position.Subtree(bits)) < 2*HomeSize {
		m.told = size
		return
	}
	m.resize(size)
}

// passed notes that gossip has been through all of l once more.
func (m *Members) passed(l *List) {
	// A young list that has just grown much shows that the partners before had kept members from us.
	// Those passes then count for nothing, and nor do the column's, whose partners came from the zone.
	if l.passes < FullPasses && l.muchLongerThan(l.passedLen) {
		l.passes, m.Column.passes = 0, 0
	}
	l.passes, l.passedLen = min(l.passes+1, FullPasses), l.Len()
	// A few passes may all have been with liars. That shows if the list is far shorter than others say.
	if l == &m.Zone && (l.passes >= completePasses && m.plausible() || l.passes == FullPasses) {
		m.known, m.complete, m.told = l.within, true, 0
	}
	m.recount()
}

// muchLongerThan reports whether l has grown by more, since it had n members, than joins explain.
func (l *List) muchLongerThan(n int) bool { return l.Len() > n+n/16+HomeSize }

// plausibleShare is how much of the members that others speak of a sound list has at least.
const plausibleShare = 0.75

// plausible reports whether the zone's list is about as long as the network's size says.
func (m *Members) plausible() bool {
	return float64(m.Zone.Len()) >= m.size*m.Zone.within.Share()*plausibleShare
}

// distrust has both lists compared afresh before they are relied on.
func (m *Members) distrust() { m.Zone.passes, m.Column.passes, m.complete = 0, 0, false }

// resume is distrust for lists that have only been out of use. If hardly any member has lapsed meanwhile they keep
// most of their passes, so a restart costs a few comparisons. They lose those too if the next pass finds much missing.
func (m *Members) resume() {
	kept, live := max(m.passes()-completePasses, 0), 0
	for e := range m.Zone.In(keyspace.All) {
		if e.Live(m.env.Now()) {
			live++
		}
	}
	if m.distrust(); float64(live) >= m.size*m.Zone.within.Share()*7/8 {
		m.Zone.passes, m.Zone.passedLen = kept, m.Zone.Len()
		m.Column.passes, m.Column.passedLen = kept, m.Column.Len()
	}
}

// passes returns how many passes both lists have had, or the zone's if that is everyone.
func (m *Members) passes() int {
	if m.shape.ZoneBits == 0 {
		return m.Zone.passes
	}
	return min(m.Zone.passes, m.Column.passes)
}

// recount estimates the network's size from each list that is complete, and takes the lower.
// An attacker can only add members, and seldom to both lists. An estimate that is too low makes
// homes wider than they need be, which is safe.
func (m *Members) recount() {
	size := math.Inf(1)
	m.counted, m.sizedByColumn = m.Zone.Len(), false
	if m.complete {
		size = float64(evenCount(&m.Zone.Roster, m.known)) / m.known.Share()
	} else if m.Zone.Len() >= maxListed {
		size = float64(m.Zone.Len()) / m.Zone.within.Share() // What we were told was far too low.
	}
	if m.shape.ZoneBits > 0 && m.Column.passes == FullPasses {
		// The column is the smaller sample. One standard deviation keeps chance from often making it the lower.
		n := float64(evenCount(&m.Column.Roster, keyspace.All))
		if estimate := math.Ldexp(n+math.Sqrt(n), m.Column.columnBits); estimate < size {
			size, m.sizedByColumn = estimate, true
		}
	}
	if !math.IsInf(size, 1) {
		m.resize(size)
		m.ebb.usual = max(m.ebb.usual, size)
	}
}

func (m *Members) resize(size float64) {
	m.size = max(size, 1)
	// A newcomer that has counted only Sybils would widen its zone beyond those of the honest members. They could then not fill it.
	if shape := m.shape.resized(max(m.size, m.expected())); shape != m.shape {
		m.reshape(shape, m.trimmed && shape.ZoneBits >= trimFrom)
	}
}

// reshape sorts the members into the lists of a new shape. A list that has grown has to be filled.
func (m *Members) reshape(shape Shape, trimmed bool) {
	old, oldDepth := m.shape, m.zoneDepth()
	m.shape, m.trimmed = shape, trimmed
	if shape.ZoneBits == 0 && old.ZoneBits == 0 {
		return
	}
	zone, column := m.Zone.Clone(), m.Column.Clone()
	m.Zone.within, m.Column.columnBits = m.env.Self.Position.Subtree(m.zoneDepth()), shape.ColumnBits
	if m.zoneDepth() < oldDepth {
		m.Zone.passes = 0
	} else if m.known.Covers(m.Zone.within) {
		m.known = m.Zone.within
	}
	if shape.ColumnBits < old.ColumnBits {
		m.Column.passes = 0
	} else if old.ZoneBits == 0 {
		m.Column.passes = m.Zone.passes // The zone was everyone.
	}

	outside := func(e Entry) bool { return !m.Zone.within.Has(e.Position) }
	m.Zone.deleteFunc(outside)
	m.Zone.passedLen = min(m.Zone.passedLen, m.Zone.Len())
	m.Lapsed.deleteFunc(outside)
	m.Column.deleteFunc(func(e Entry) bool { return !m.inColumn(e.Position) })
	if root := rootOf(m.pool, columnKind(m.env.Self.Position, shape.ColumnBits)); root != m.Column.root {
		m.Column.Roster = rosterOf(root, slices.Collect(m.Column.In(keyspace.All)))
	}
	for e := range zone.In(keyspace.All) {
		if m.inColumn(e.Position) {
			m.Column.put(e)
		}
	}
	for e := range column.In(m.Zone.within) {
		m.Zone.put(e)
	}
}

// sweep moves the members who have lapsed aside, and returns those that it forgets for good. It forgets none
// unless the clock is agreed, and if the clock is set back, the lapsed are listed again.
func (m *Members) sweep() (forgotten []Entry) {
	now, agreed := m.env.Now(), m.env.ClockIsAgreed()
	m.juniors = [2]Roster{{root: m.juniors[0].root}, m.juniors[0]}
	misdated := func(e Entry) bool { return agreed && m.premature(e.date) }
	m.Column.deleteFunc(func(e Entry) bool { return !e.Live(now) || misdated(e) })
	m.Zone.deleteFunc(func(e Entry) bool {
		if !e.Live(now) && m.Lapsed.Len() < maxListed {
			m.Lapsed.put(e)
		}
		if misdated(e) {
			forgotten = append(forgotten, e)
		}
		return !e.Live(now) || misdated(e)
	})
	m.Lapsed.deleteFunc(func(e Entry) bool {
		_, back := m.Zone.Get(e.Position)
		over := agreed && m.env.Outlived(e.date.time(), e.date.time().Add(Lifetime+lapsedFor))
		switch {
		case back:
		case over:
			forgotten = append(forgotten, e)
		case e.Live(now):
			m.Zone.put(e)
		default:
			return false
		}
		return true
	})
	m.recount()
	m.countLapsed()
	return forgotten
}

// anyLapsed reports whether a sweep would move a member of the zone aside.
func (m *Members) anyLapsed() bool {
	for e := range m.Zone.In(keyspace.All) {
		if !e.Live(m.env.Now()) {
			return true
		}
	}
	return false
}

// countLapsed goes by a few hundred members around the peer. A zone that has just been doubled knows nothing of those who lapsed in its other half.
func (m *Members) countLapsed() {
	const sample = 512
	around := m.env.Self.Position.Subtree(max(m.zoneDepth(), math.Ilogb(max(m.size/sample, 1))))
	then := m.env.Now().Add(-CrowdLingers)
	m.lapsedSize = float64(evenly(around, func(part keyspace.Range) (n int) {
		for e := range m.Lapsed.In(part) {
			if e.Live(then) {
				n++
			}
		}
		return n
	})) / around.Share()
}

// Lately yields the members in a range of the zone that are live, and then those that lapsed within CrowdLingers.
func (m *Members) Lately(within keyspace.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range m.Zone.In(within) {
			if e.Live(m.env.Now()) && !yield(e) {
				return
			}
		}
		m.LatelyLapsed(within)(yield)
	}
}

// LatelyLapsed yields the members in a range of the zone that lapsed within CrowdLingers, and have not come back.
func (m *Members) LatelyLapsed(within keyspace.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		now, then := m.env.Now(), m.env.Now().Add(-CrowdLingers)
		for e := range m.Zone.In(within) {
			if !e.Live(now) && e.Live(then) && !yield(e) {
				return
			}
		}
		for e := range m.Lapsed.In(within) {
			if _, back := m.Zone.Get(e.Position); !back && e.Live(then) && !yield(e) {
				return
			}
		}
	}
}
