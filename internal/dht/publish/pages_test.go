package publish

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// Rows come and go in runs of neighbours, as in a pass through a library, and also scattered. Many share a point.
func TestPagesAgreeWithASortedSlice(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	rowAt := func(point keyspace.Point) packedRow {
		return packedRow{point, int(point % 200), bytes.Repeat([]byte{byte(point)}, 40+int(point%7)*20)}
	}
	var ps pages
	ps.ItemSize = rowSize
	var model []keyspace.Point
	for range 150 {
		first, width := dice.IntN(100_000), 1+dice.IntN(1<<dice.IntN(17))
		var rows []packedRow
		for range dice.IntN(400) {
			point := keyspace.Point(first + dice.IntN(width))
			rows, model = append(rows, rowAt(point)), append(model, point)
		}
		ps.insert(rows)
		slices.SortFunc(model, cmp.Compare)

		for point, left := keyspace.Point(dice.IntN(100_000)), dice.IntN(400); left > 0; left-- {
			i, _ := slices.BinarySearch(model, point)
			at := ps.seek(point)
			if i == len(model) && ps.ends(at) {
				break
			}
			if ps.pointAt(at) != model[i] {
				t.Fatalf("the first row from %d on is at %d, want %d", point, ps.pointAt(at), model[i])
			}
			point = model[i] + keyspace.Point(dice.IntN(4)) - 1
			if dice.IntN(4) > 0 {
				ps.remove(at)
				model = slices.Delete(model, i, i+1)
			}
		}
	}
	var at spot
	for i, point := range model {
		row, next := ps.read(at)
		if want := rowAt(point); row.point != point || row.class != want.class || !bytes.Equal(row.own, want.own) {
			t.Fatalf("row %d is %v, want %v", i, row, want)
		}
		at = next
	}
	if !ps.ends(at) {
		t.Error("there are more rows")
	}
}
