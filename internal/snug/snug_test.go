package snug

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPagesAgreeWithOneSliceAndStayNearlyFull(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	// An item begins with a sixth of its length.
	p := Pages[byte]{ItemSize: func(rest []byte) int { return 6 * int(rest[0]) }}
	var model [][]byte
	locate := func(item int) (page, offset int) {
		for _, before := range model[:item] {
			offset += len(before)
		}
		for ; page < len(p.All)-1 && offset >= len(p.All[page]); page++ {
			offset -= len(p.All[page])
		}
		return page, offset
	}
	expectFilled := func(percent int) {
		t.Helper()
		want := slices.Concat(model...)
		odd := func(page []byte) bool { return len(page) == 0 || cap(page) != pageSize }
		if !bytes.Equal(slices.Concat(p.All...), want) || slices.ContainsFunc(p.All, odd) {
			t.Fatalf("with %d items they differ, or a page is empty or has grown", len(model))
		}
		if 100*len(want) < percent*len(p.All)*pageSize {
			t.Fatalf("%d bytes take %d pages", len(want), len(p.All))
		}
	}
	for i := range 12_000 {
		item := []byte{byte(8 + dice.IntN(4))}
		if i >= 10_000 && i%10 == 0 {
			item[0] = byte(1 + dice.IntN(255))
		}
		item = append(item, bytes.Repeat([]byte{byte(i)}, p.ItemSize(item)-1)...)
		at := dice.IntN(len(model) + 1)
		page, offset := locate(at)
		p.Insert(page, offset, item...)
		model = slices.Insert(model, at, item)
		if i == 9_999 {
			expectFilled(92)
		}
	}
	for len(model) > 0 {
		at := dice.IntN(len(model))
		page, offset := locate(at)
		p.Remove(page, offset, len(model[at]))
		model = slices.Delete(model, at, at+1)
		if len(model)%1000 == 0 {
			expectFilled(25)
		}
	}
}
