package rollcall

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// fairPanel is the largest that costs no more than a few lookups, and fairWait the longest that a page with records
// waits for a busy peer's next round.
const fairPanel, fairWait = 4 * firstPanel, rpc.ReplyWait / 2

// Dear reports whether a reader's call takes more than a fairPanel, or a long wait for its turn. That is so just when
// the network can least bear it, so a reader that has records to return does without.
func (r *Roll) Dear(job *rpc.Job, since time.Time) bool {
	d := r.latest
	if needsAnother := d == nil || d.began.Before(since); needsAnother && r.ep.RollWait(job) > fairWait {
		return true
	}
	if d == nil || d.everyone || d.seats <= firstPanel {
		return false
	}
	return d.seats > fairPanel || (!d.asking.Waiting() && !d.passes(Call{Bar: ToDeny, Witnesses: true}, deviations))
}

// warn lets the callers reconsider before a panel grows for their sake.
func (r *Roll) warn() {
	for _, c := range slices.Clone(r.callers) {
		if reconsider := c.Reconsider; reconsider != nil && r.Dear(c.Job, c.Since) && slices.Contains(r.callers, c) {
			c.Reconsider = nil
			reconsider()
		}
	}
}
