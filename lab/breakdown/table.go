package breakdown

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A table is one in Markdown, under a sentence that says what it has.
type table struct{ strings.Builder }

// A share is from 0 to 1.
type share float64

func newTable(caption string, headings ...string) *table {
	t := new(table)
	fmt.Fprintf(t, "%s.\n\n| %s |\n|%s\n", caption, strings.Join(headings, " | "), strings.Repeat("---|", len(headings)))
	return t
}

func (t *table) add(cells ...any) {
	for _, cell := range cells {
		fmt.Fprint(t, "| ", textOf(cell), " ")
	}
	t.WriteString("|\n")
}

func textOf(cell any) string {
	switch v := cell.(type) {
	case share:
		return fmt.Sprintf("%.1f%%", 100*v)
	case time.Duration:
		if v == history.Forever {
			return "never"
		}
		return fmt.Sprint(v.Round(time.Millisecond).Milliseconds())
	}
	return fmt.Sprint(cell)
}

// quantile returns the least value that a share of them do not exceed, or zero if there are none.
func quantile[T cmp.Ordered](values []T, share float64) T {
	return nth(values, int(math.Ceil(share*float64(len(values)))))
}

// nth counts from 1, and returns the greatest if there are fewer. It sorts values.
func nth[T cmp.Ordered](values []T, n int) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[min(max(n, 1), len(values))-1]
}
