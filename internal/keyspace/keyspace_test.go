package keyspace

import (
	"math/rand/v2"
	"testing"
)

func TestSubtreeHoldsThePointsOfItsDepth(t *testing.T) {
	const p Point = 0xa5a5_a5a5_a5a5_a5a5
	for depth := range 65 {
		subtree := p.Subtree(depth)
		first, last := subtree.First, subtree.Last
		if p.Depth(first) < depth || p.Depth(last) < depth || first.To(last) != Everywhere>>depth {
			t.Errorf("depth %d gives %v to %v", depth, first, last)
		}
	}
}

func TestRadius(t *testing.T) {
	if got := Radius(K, 2_000_000).Share(); got < 0.99e-5 || got > 1.01e-5 {
		t.Errorf("20 of 2 million peers take %g of the key space", got)
	}
	if Radius(K, 5) != Everywhere || Radius(K, 0) != Everywhere {
		t.Error("a small network is not all one neighbourhood")
	}
}

func TestAHullIsTheSmallestSubtreeThatHoldsItsBall(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		b := Ball{Point(dice.Uint64()), Distance(dice.Uint64()>>dice.IntN(63)) | 1}
		hull, edge := b.Hull(), b.Centre^Point(b.Radius)
		if !b.Has(edge) || !hull.Has(edge) || hull != b.Centre.Subtree(b.Centre.Depth(edge)) {
			t.Fatalf("the hull of %+v is %+v", b, hull)
		}
		if p := hull.Pick(dice); !hull.Has(p) || !All.Covers(hull) {
			t.Fatalf("%v was picked from %+v", p, hull)
		}
	}
}
