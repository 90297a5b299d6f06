package calls

import (
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A brake comes on when more than brakeSlow of brakeSample lookups are too slow.
// One in twenty leaves no doubt that the p99 has passed, even in so few.
const brakeSample, brakeSlow = 200, 10

// A Brake calls off, for good, the surges that have a patience. Load beyond the
// ceiling says nothing more about it. The zero value is ready for use.
type Brake struct{ seen, slow int }

// Note takes a lookup that has ended, and the patience of its step.
func (b *Brake) Note(l *history.Lookup, patience time.Duration) {
	if patience == 0 || b.Holds(patience) {
		return
	}
	if l.End-l.Start > patience || l.Outcome == history.TimedOut {
		b.slow++
	}
	if b.seen++; b.seen == brakeSample && !b.Holds(patience) {
		*b = Brake{}
	}
}

// Holds reports whether a step with the given patience is to be left out.
func (b *Brake) Holds(patience time.Duration) bool { return patience > 0 && b.slow > brakeSlow }
