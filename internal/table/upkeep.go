package table

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Tick is about how often Table.Due is to be called. The table has no other clock.
const Tick = 10 * time.Second

const (
	// checkPeriod leaves 4% of contacts gone unnoticed, at 30% churn an hour.
	checkPeriod = int(20 * time.Minute / Tick)
	// searchPeriod bounds how long a Sybil keeps a cell after a nearer peer has come.
	searchPeriod = int(2 * time.Hour / Tick)
	// retryPeriod is how soon a search that found nobody is made again.
	retryPeriod = uint16(time.Minute / Tick)
	// maxStrikes allows for two lost packets.
	maxStrikes = 3
	// suspects is how many contacts are checked early when one near them is
	// lost. Churn stops there, and an outage is mapped in a few rounds.
	suspects = 3
)

// Due moves the table's clock on by a tick, and returns up to n contacts to ping.
func (t *Table) Due(n int) (due []wire.Contact) {
	for s := range t.slots() {
		s.search -= min(s.search, 1)
		if s.check -= min(s.check, 1); s.check == 0 && s.contact != nil && len(due) < n {
			due = append(due, *s.contact)
		}
	}
	return t.twinsDue(due, n)
}

// NextSearch returns the secret point of a cell that is due for a search, and
// takes it that one is made. It favours the bucket with the least share filled, so
// that a new table can route anywhere before it is full anywhere.
func (t *Table) NextSearch() (keyspace.Point, bool) {
	var next keyspace.Point
	least := 1.0
	for depth, bucket := range t.buckets {
		due, filled, shuffle := -1, 0, t.rand.IntN(len(bucket))
		for i := range bucket {
			if s := &bucket[i^shuffle]; s.search > 0 {
				filled++
			} else if due < 0 || bucket[due].searched && !s.searched {
				due = i ^ shuffle
			}
		}
		if share := float64(filled) / float64(len(bucket)); share < least {
			next, least = t.start(depth, due), share
		}
	}
	if least == 1 {
		return 0, false
	}
	t.cell(next).search = retryPeriod
	return t.pointOf(next), true
}

// SearchAgain makes the cell that point lies in due for a search.
func (t *Table) SearchAgain(point keyspace.Point) {
	if cell := t.cell(point); cell != nil {
		cell.search = 0
	}
}

// Silent notes that c has left a request unanswered, and reports whether that
// cost it its place.
func (t *Table) Silent(c wire.Contact) (dropped bool) {
	s := t.find(c.ID)
	if w, ok := t.twins[c.ID]; ok && w.addr == c.Addr && w.state != claimed {
		t.twins[c.ID] = twin{w.addr, 1, claimed}
	}
	// A burst of requests that were lost together is one strike.
	if s == nil || s.contact.Addr != c.Addr || s.strikes > 0 && s.check > 0 {
		return false
	}
	if s.strikes, s.check = s.strikes+1, 1; s.strikes == maxStrikes {
		t.drop(s)
		return true
	}
	return false
}

// Unanswering returns the contacts whose last request went unanswered.
func (t *Table) Unanswering() (silent []wire.Contact) {
	for s := range t.slots() {
		if s.strikes > 0 {
			silent = append(silent, *s.contact)
		}
	}
	return silent
}

// Forget drops a peer that no longer asks to be in tables at c's address.
func (t *Table) Forget(c wire.Contact) {
	switch s := t.find(c.ID); {
	case s == nil:
	case s.isTwin(c.Addr):
		t.setTwin(c.ID, twin{c.Addr, t.checkPeriod(), answers})
	default:
		t.drop(s)
	}
}

func (t *Table) drop(s *slot) {
	position := s.contact.Position
	t.contacts--
	if t.cell(position) != nil {
		*s = slot{span: s.span}
	} else {
		i, _ := t.neighbourAt(position)
		t.neighbours = slices.Delete(t.neighbours, i, i+1)
	}
	// Only near the peer does it matter to hear of an outage within minutes.
	if t.self.Depth(position) >= len(t.buckets)-1 {
		n := 0
		for other := range t.outward(position) {
			if other.check, n = 0, n+1; n == suspects {
				break
			}
		}
	}
}

// Settle fills an empty table as if it had been kept up for a long time, given a way
// to find the n peers closest to a point. It keeps the pointers.
func (t *Table) Settle(closest func(point keyspace.Point, n int) []*wire.Contact) {
	t.settleCells(closest)
	var near []*wire.Contact
	for n := 2 << neighbourhood; len(near) == 0 || len(near) == n/4 && t.cell(near[len(near)-1].Position) == nil; n *= 4 {
		if near = closest(t.self, n); len(near) == 0 {
			break
		}
	}
	t.rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	for _, c := range near {
		if t.cell(c.Position) == nil {
			t.addNeighbour(c)
		}
	}
	for s := range t.slots() {
		s.check, s.search = uint8(1+t.rand.IntN(checkPeriod)), uint16(1+t.rand.IntN(searchPeriod))
	}
}

func (t *Table) settleCells(closest func(point keyspace.Point, n int) []*wire.Contact) {
	var seated [1 << 16]bool // by subnetHash, which spares nearly every count of a subnet
	for point, s := range t.cells() {
		near, draw := closest(point, wire.Packed), t.Draw(point)
		if len(near) == 0 {
			continue
		}
		s.searched, s.search, s.span = true, t.searchPeriod(), t.spanOf(point.To(near[len(near)-1].Position))
		winner := slices.MinFunc(near, func(a, b *wire.Contact) int { return draw.Compare(a.Position, b.Position) })
		if t.cell(winner.Position) == s && (!seated[subnetHash(winner)] || t.subnetHasRoom(winner, s)) {
			t.seat(s, winner)
			seated[s.subnet] = true
		}
	}
}

func (t *Table) checkPeriod() uint8 { return uint8(checkPeriod/2 + t.rand.IntN(checkPeriod)) }

func (t *Table) searchPeriod() uint16 { return uint16(searchPeriod/2 + t.rand.IntN(searchPeriod)) }
