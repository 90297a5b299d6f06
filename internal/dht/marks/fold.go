package marks

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

const (
	// One fold frees a part in foldPart of MaxInMemory, so that it is seldom needed.
	foldPart = 16
	// With more than maxOwners owners, most have too few marks for a floor of their own to save room.
	maxOwners = MaxInMemory / 4
	// maxInUse is how many marks a fold spares, since they would most likely have to be recalled at once.
	maxInUse = 4096
)

// Floored reports whether r lacks a mark of its own, and is no newer than the floor that stands in for it.
func (s *markSet) Floored(r record.Record) bool { return len(s.underFloor(r)) > 0 }

// underFloor returns those of the marks that r would set for which the archive may have a higher one.
func (s *markSet) underFloor(r record.Record) (under []mark) {
	for _, m := range s.marksOf(r) {
		if _, has := s.levelOf(r, m.Key); !has && m.Seq <= s.floor(m.Owner).Seq {
			under = append(under, m)
		}
	}
	return under
}

// Use keeps the marks of records in memory for a while.
func (s *markSet) Use(records []record.Record) {
	if s.others() < MaxInMemory-maxInUse {
		s.inUse = nil // No fold is near.
		return
	}
	for _, r := range records {
		for _, m := range s.marksOf(r) {
			s.inUse = append(s.inUse[max(len(s.inUse)-maxInUse+1, 0):], m.Key)
		}
	}
}

// others counts the marks that are not the peer's own.
func (s *markSet) others() int { return len(s.levels) - s.own }

// latestFloor returns when the last version was issued that any floor covers.
func (s *markSet) latestFloor() (issued uint64) {
	for key, l := range s.levels {
		if key.isFloor() {
			issued = max(issued, l.Issued)
		}
	}
	return issued
}

// Fold makes room in a set of over MaxInMemory, by putting floors in the place of some. It returns
// the floors, which must go to disk first, and the marks that they replace.
//
// A floor has a price: its owner's older records wait for the archive, and without that until they are renewed. The
// owners with the most marks pay it, so liars who sign for whatever is asked only hinder themselves. If there are
// very many owners, the peer has simply looked up more than it can remember, and the oldest marks go under a floor for all.
func (s *markSet) Fold() (floors, folded []mark) {
	spared := map[markKey]bool{}
	for _, key := range s.inUse {
		spared[key] = true
	}
	chosen, raised := s.chooseFloors(s.others()-MaxInMemory+MaxInMemory/foldPart, spared), map[record.Tag]level{}
	for _, l := range chosen {
		raised[l.Owner] = l.cover(s.levels[floorKey(l.Owner)])
	}
	// floorOver returns the new floor that a mark goes under, if any.
	floorOver := func(m mark) (floor level, under bool) {
		floor, under = raised[m.Owner]
		if under && m.Key == floorKey(m.Owner) {
			return floor, false
		}
		if !under && !m.lasts() { // The floor for all owners expires.
			floor, under = raised[anyone]
		}
		return floor, under && m.Issued <= floor.Issued && m.Owner != s.self && !spared[m.Key]
	}
	folded = s.forget(func(m mark) bool {
		_, under := floorOver(m)
		return under
	})
	for _, m := range folded {
		floor, _ := floorOver(m)
		raised[floor.Owner] = floor.cover(m.level)
	}
	for _, l := range chosen {
		floor := mark{floorKey(l.Owner), raised[l.Owner]}
		s.Restore(floor)
		floors = append(floors, floor)
	}
	return floors, folded
}

// chooseFloors returns floors that make at least so many marks needless.
func (s *markSet) chooseFloors(needed int, spared map[markKey]bool) (floors []level) {
	all := make([]level, 0, s.others())
	for key, l := range s.levels {
		if l.Owner != s.self && !spared[key] {
			all = append(all, l)
		}
	}
	byAge := func(a, b level) int { return cmp.Or(cmp.Compare(a.Issued, b.Issued), cmp.Compare(a.Seq, b.Seq)) }
	slices.SortFunc(all, func(a, b level) int { return cmp.Or(cmp.Compare(a.Owner, b.Owner), byAge(a, b)) })
	var owners [][]level
	for rest := all; len(rest) > 0 && len(owners) <= maxOwners; {
		n := 1
		for n < len(rest) && rest[n].Owner == rest[0].Owner {
			n++
		}
		owners, rest = append(owners, rest[:n]), rest[n:]
	}
	if len(owners) > maxOwners {
		slices.SortFunc(all, byAge)
		floors = []level{{Owner: anyone, Issued: all[needed].Issued}}
		if slices.ContainsFunc(all[:needed+1], level.lasts) {
			floors = append(floors, level{Owner: pointerValues, Issued: all[needed].Issued})
		}
		return floors
	}
	// Each owner, from the one with the most, gives up the older half of its marks for one floor.
	slices.SortStableFunc(owners, func(a, b []level) int { return cmp.Compare(len(b), len(a)) })
	for _, marks := range owners {
		if needed <= 0 {
			break
		}
		half := min(len(marks)/2, needed)
		floors, needed = append(floors, marks[half]), needed-half
	}
	return floors
}
