package spool

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var texts = Kind[string]{
	Compare: strings.Compare,
	Append:  func(text string, b []byte) []byte { return append(b, text...) },
	Parse:   func(b []byte) string { return string(b) },
}

// someTexts has repeats, empty ones, and some that are longer than any buffer.
func someTexts(n int) (values []string) {
	for i := range n {
		values = append(values, strings.Repeat(fmt.Sprint(rand.IntN(n)), rand.IntN(4)))
		if i%10_000 == 1 {
			values[i] += strings.Repeat("\n", 70_000)
		}
	}
	return values
}

func TestValuesComeBackInOrderAndNoFileIsLeft(t *testing.T) {
	for _, n := range []int{0, 1, runLength, runLength + 1, 3*runLength + 7} {
		dir, want := t.TempDir(), someTexts(n)
		sorted := Sort(dir, slices.Values(want), texts)
		var got []string
		for sorted.Left() > 0 {
			some, err := sorted.Take(999)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, some...)
		}
		sorted.Close()
		slices.Sort(want)
		if left, _ := os.ReadDir(dir); !slices.Equal(got, want) || len(left) > 0 {
			t.Errorf("%d of %d values have come back, maybe out of order, and %v are left", len(got), n, left)
		}
	}
}

func TestOnlyManyValuesNeedTheDisk(t *testing.T) {
	for _, n := range []int{runLength, runLength + 1} {
		sorted := Sort(filepath.Join(t.TempDir(), "missing"), slices.Values(someTexts(n)), texts)
		if _, err := sorted.Take(1); (err != nil) != (n > runLength) {
			t.Errorf("with %d values and no folder: %v", n, err)
		}
		sorted.Close()
	}
}
