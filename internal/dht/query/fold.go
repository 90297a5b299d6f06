package query

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

const (
	// One fold frees a part in foldPart of MaxMarks, so that it is seldom needed.
	foldPart = 16
	// With more than maxOwners owners, most have too few marks for a floor of their own to save room.
	maxOwners = MaxMarks / 4
	// maxInUse is how many marks a fold spares, since they would most likely have to be recalled at once.
	maxInUse = 4096
)

// Floored reports whether r has no mark of its own, and is no newer than a floor.
func (s *markSet) Floored(r record.Record) bool {
	m := markOf(r)
	_, has := s.levelOf(r, m.Key)
	return !has && m.Seq <= s.seq(r, m)
}

// Use keeps the marks of records in memory for a while.
func (s *markSet) Use(records []record.Record) {
	if s.others() < MaxMarks-maxInUse {
		s.inUse = nil // No fold is near.
		return
	}
	for _, r := range records {
		s.inUse = append(s.inUse[max(len(s.inUse)-maxInUse+1, 0):], markOf(r).Key)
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

// Fold makes room in a set of over MaxMarks, by putting floors in the place of some. It returns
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
	chosen, raised := s.chooseFloors(s.others()-MaxMarks+MaxMarks/foldPart, spared), map[record.Tag]level{}
	for _, l := range chosen {
		raised[l.Owner] = l.cover(s.levels[floorKey(l.Owner)])
	}
	// floorOver returns the new floor that a mark goes under, if any.
	floorOver := func(m mark) (floor level, under bool) {
		floor, under = raised[m.Owner]
		if under && m.Key == floorKey(m.Owner) {
			return floor, false
		}
		if !under {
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
		return []level{{Owner: anyone, Issued: all[needed].Issued}}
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
