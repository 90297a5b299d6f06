package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAnIndexAgreesWithOneSortedSlice(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	// A third of the places are under one key, which outgrows a run.
	draw := func() wire.Place {
		return wire.Place{Point: keyspace.Point([]int{500, dice.IntN(1000), dice.IntN(1000)}[dice.IntN(3)]), Owner: record.Tag(dice.IntN(2000))}
	}
	var x index
	var model []Copy
	for step := range 12_000 {
		p := draw()
		c, i := Copy{Point: p.Point, owner: p.Owner}, rankOf(model, p)
		if i < len(model) && model[i] == c {
			found := *x.find(p)
			x.removeFunc(func(c Copy) bool { return c == found })
			model = slices.Delete(model, i, i+1)
		} else {
			x.insert(c)
			model = slices.Insert(model, i, c)
		}
		switch gone := func(c Copy) bool { return c.Point%4 > 0 }; step % 5000 {
		case 3000:
			x = indexOf(slices.Clone(model))
		case 4000:
			x.removeFunc(gone)
			model = slices.DeleteFunc(model, gone)
		}
		if step%20 > 0 {
			continue
		}
		var got []Copy
		span := wire.Span{First: draw(), Last: draw()}
		for c := range x.in(span) {
			got = append(got, *c)
		}
		if !slices.Equal(got, within(model, span)) || !slices.Equal(x.at(p.Point), within(model, spanOf(p.Point))) {
			t.Fatalf("they differ after %d steps", step)
		}
		if slices.ContainsFunc(x.runs, func(run []Copy) bool { return len(run) > maxRun && run[0].Point != run[len(run)-1].Point }) {
			t.Fatalf("a run is too long after %d steps", step)
		}
	}
}
