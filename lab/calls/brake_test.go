package calls

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

func TestBrakeComesOnOnlyWellPastTheP99(t *testing.T) {
	const patience = 5 * time.Second
	var b Brake
	ask := func(lookups, slowEvery int) {
		for i := range lookups {
			l := new(history.Lookup)
			if i%slowEvery == 0 {
				l.End = patience + 1
			}
			b.Note(l, patience)
		}
	}
	if ask(10_000, 25); b.Holds(patience) {
		t.Error("it came on with 4% slow")
	}
	ask(brakeSample, 10)
	if ask(10_000, 10_000); !b.Holds(patience) || b.Holds(0) {
		t.Error("after 10% were slow it must hold back surges for good, and nothing else")
	}
}
