package publish

import (
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

// Withdrawing returns the keys whose withdrawals the peer is at work on and has not saved, up to a limit, and how many
// there are in all. It takes no longer in a large library, since the rows of a class are alike in this.
func (p *Publisher) Withdrawing(limit int) (first []Owned, total int) {
	setting := p.setting()
	isLeaving := func(e *entry) bool {
		o := e.view(setting)
		return e.key.Kind == record.Provider && len(o.Label) > 0 && o.Withdraw && !o.Saved
	}
	isAtWork := func(counted [totals]bool) bool { return counted[queuedTotal] && !counted[standingTotal] }
	entries := slices.DeleteFunc(p.shelf.byPlace.Values(), func(e *entry) bool {
		return !isAtWork(e.counted) || !isLeaving(e)
	})
	total = len(entries)
	for c := range p.shelf.classes {
		if !isAtWork(c.counted) {
			continue
		}
		if some := p.shelf.resting.firstOf(c, max(limit-len(entries), 1)); len(some) > 0 && isLeaving(some[0]) {
			entries, total = append(entries, some...), total+c.rows
		}
	}
	for _, e := range entries[:min(max(limit, 0), len(entries))] {
		first = append(first, e.view(setting))
	}
	return first, total
}
