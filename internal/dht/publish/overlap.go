package publish

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/ledger"
)

// A call may have to wait before it signs, most often for a round trip in which a liar has put the peer's address in
// doubt. If the user calls again under the same key meanwhile, each call still gets a version of its own, with its own
// word. They are signed in the order of the calls, so the last word outranks the others.

// follow notes the call that a has come after, if that has yet to sign.
func (a *attempt) follow(earlier *attempt) {
	if earlier != nil && earlier.call > 0 && earlier.record.IsZero() {
		a.earlier = earlier
	}
}

// letEarlierSign ends the wait of the calls before a, which is about to sign.
func (a *attempt) letEarlierSign() {
	var waiting []*attempt
	for b := a.earlier; b != nil; b = b.earlier {
		waiting = append(waiting, b)
	}
	for _, b := range slices.Backward(waiting) {
		b.inquired = b.inquired || !a.mustInquire() // What stood before is known, or is being replaced.
		switch {
		case b.wait.Running():
			a.p.env.Stop(&b.wait)
			b.try()
		case b.inquiring && b.inquired:
			b.inquiring = false
			b.stop()
			b.try()
		}
	}
}

func (a *attempt) isOvertaken() bool { return a.call > 0 && a.call < a.entry.lastCall }

// rowToSign returns the words for a's next version. It reports false if a later call has made it too late for them.
func (a *attempt) rowToSign() (ledger.Row, bool) {
	if !a.isOvertaken() {
		return a.entry.Row, true
	}
	return a.entry.WithEarlier(a.word)
}
