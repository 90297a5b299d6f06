package keyspace

import "testing"

func TestSubtreeHoldsThePointsOfItsDepth(t *testing.T) {
	const p Point = 0xa5a5_a5a5_a5a5_a5a5
	for depth := range 65 {
		first, last := p.Subtree(depth)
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
