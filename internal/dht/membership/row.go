package membership

import "slices"

// A Row has the leaves of one Roster, in order. The methods that change it return the Row to use from then on.
type Row interface {
	At(i int) Leaf
	Set(i int, l Leaf) Row
	// Split puts several leaves in the place of one.
	Split(i int, parts []Leaf) Row
	Clone() Row
}

// NewRow returns a Row that keeps the given slice.
func NewRow(leaves []Leaf) Row { return &plainRow{leaves} }

type plainRow struct{ leaves []Leaf }

func (r *plainRow) At(i int) Leaf { return r.leaves[i] }

func (r *plainRow) Set(i int, l Leaf) Row {
	r.leaves[i] = l
	return r
}

func (r *plainRow) Split(i int, parts []Leaf) Row {
	r.leaves = slices.Concat(r.leaves[:i], parts, r.leaves[i+1:]) // A list's size is steady, so it gets no spare room.
	return r
}

func (r *plainRow) Clone() Row { return NewRow(slices.Clone(r.leaves)) }
