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
)

// Fold makes room if there are more than MaxMarks marks, by putting floors in the place of some. It returns
// the floors, which must go to disk first, and the marks that they replace.
//
// A floor has a price: its owner's older records are not returned until they are renewed. The owners with the
// most marks pay it, so liars who sign for whatever is asked only shut out themselves. If there are very many
// owners, the peer has simply looked up more than it can remember, and the oldest marks go under a floor for all.
func (s *markSet) Fold() (floors, folded []mark) {
	if len(s.levels)-s.own <= MaxMarks {
		return nil, nil
	}
	raised := map[record.Tag]uint64{}
	for _, l := range s.chooseFloors(len(s.levels) - s.own - MaxMarks + MaxMarks/foldPart) {
		l.Seq = max(l.Seq, s.levels[floorKey(l.Owner)].Seq)
		floors, raised[l.Owner] = append(floors, mark{floorKey(l.Owner), l}), l.Seq
	}
	for _, floor := range floors {
		s.Restore(floor)
	}
	return floors, s.forget(func(m mark) bool {
		isNew := m.Key == floorKey(m.Owner) && raised[m.Owner] > 0
		return m.Owner != s.self && !isNew && m.Seq <= max(raised[m.Owner], raised[anyone])
	})
}

// chooseFloors returns floors that make at least so many marks needless.
func (s *markSet) chooseFloors(needed int) (floors []level) {
	all := make([]level, 0, len(s.levels)-s.own)
	for _, l := range s.levels {
		if l.Owner != s.self {
			all = append(all, l)
		}
	}
	slices.SortFunc(all, func(a, b level) int { return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Seq, b.Seq)) })
	var owners [][]level
	for rest := all; len(rest) > 0 && len(owners) <= maxOwners; {
		n := 1
		for n < len(rest) && rest[n].Owner == rest[0].Owner {
			n++
		}
		owners, rest = append(owners, rest[:n]), rest[n:]
	}
	if len(owners) > maxOwners {
		slices.SortFunc(all, func(a, b level) int { return cmp.Compare(a.Seq, b.Seq) })
		return []level{{all[needed].Seq, anyone}}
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
