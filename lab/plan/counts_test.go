package plan

import "testing"

func TestMembersAreTheSybilsAndThoseWithoutANAT(t *testing.T) {
	p := planOf(t, "start=grown")
	p.Script = []Step{{Do: Start}}
	var counts []int
	for _, members := range p.Counts {
		counts = append(counts, members)
	}
	// There are 100 Sybils, and 120 of the 400 honest peers are behind NATs.
	if first, last := counts[0], counts[len(counts)-1]; first != 0 || last != 380 {
		t.Errorf("there are %d members before the first start, and %d after the setup", first, last)
	}
}
