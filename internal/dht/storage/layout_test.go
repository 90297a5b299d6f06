package storage

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestStubsAndTheirHandoversOutlastEveryWideningOfTheLayout(t *testing.T) {
	const stubs = 20_000
	dice, x, want := rand.New(rand.NewPCG(1, 2)), new(stubIndex), map[keyspace.Point]stub{}
	handoverOf := func(st stub) Handover { return Handover{Held: uint16(st.point>>58) % 2 * (st.check % 3)} }
	for n := range stubs {
		// At first all are alike, and in the end they differ in every bit.
		draw := func(width int) uint64 { return 0xa5a5a5a5a5a5a5a5 ^ dice.Uint64()>>(64-(width+1)*n/stubs) }
		st := stub{
			point: keyspace.Point(dice.Uint64()), seq: draw(64), at: uint32(draw(32)), until: uint32(draw(32)),
			check: uint16(draw(16)), early: uint16(draw(16)),
		}
		st.packed = x.parties.take(party{sender: uint32(n / 10)})<<partyShift | uint32(draw(partyShift)%(1<<partyShift))
		x.makeFit(&st)
		page, i, _ := x.seek(x.place(&st))
		x.insert(page, i, st)
		page, i, _ = x.seek(x.place(&st))
		*x.handover(page, i), want[st.point] = handoverOf(st), st
		if n%5 == 4 {
			other := *x.layout.unpack(x.at(dice.IntN(len(x.pages.All)), 0), new(stub))
			x.remove(x.place(&other))
			delete(want, other.point)
		}
	}
	inOrder := slices.SortedFunc(maps.Values(want), func(a, b stub) int { return cmp.Compare(a.point, b.point) })
	var got []stub
	for st := range x.each(wire.Everything) {
		page, i, _ := x.seek(x.place(st))
		if *x.handover(page, i) != handoverOf(*st) {
			t.Fatalf("stub %d has another's handover", len(got))
		}
		got = append(got, *st)
	}
	if !slices.Equal(got, inOrder) {
		t.Errorf("the %d stubs are not the %d that were put in", len(got), len(want))
	}
}

func TestALibrarysStubsTakeFarLessThanTheMost(t *testing.T) {
	if size := library(3000, 20_000).vault.stubs.layout.size; size > 20 {
		t.Errorf("each takes %d bytes", size)
	}
}
