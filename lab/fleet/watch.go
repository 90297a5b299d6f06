//go:build linux

package fleet

import (
	"context"
	"iter"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// watch follows a key until the measured time or the node's process ends, and writes each page down as a lookup.
// The API does not say when that began, so its start is the earliest that it can have been.
func (m *member) watch(step plan.Step) {
	f, settled := m.f, m.settled
	step.Do = plan.Lookup
	f.work.Go(func() {
		<-settled
		l := m.life.Load()
		if l == nil {
			return
		}
		ctx, cancel := context.WithTimeout(l.ctx, f.Until-f.now())
		defer cancel()
		for answer := range m.pages(ctx, step.Key) {
			answer.End = f.now()
			step.At = max(step.At, answer.End-dht.LookupTime)
			line := f.scribe.Line(step, answer)
			line.Lookup.Watch, line.Lookup.Online, step.At = true, false, answer.End
			f.record(line)
		}
	})
}

// pages yields what a watch of a key shows.
func (m *member) pages(ctx context.Context, id plan.KeyID) iter.Seq[calls.Answer] {
	if pointer, ok := m.f.PointerOf(id); ok {
		return m.pointerPages(ctx, pointer)
	}
	return func(yield func(calls.Answer) bool) {
		key, err := lanternway.KeyFromMultihash(m.f.Multihash(id))
		if err != nil {
			return
		}
		for page, err := range m.api.WatchContent(ctx, []lanternway.Key{key}, api.Query{}) {
			answer := calls.Answer{Outcome: calls.OutcomeOf(err), Cost: costOf(page.Cost)}
			for _, r := range page.Records {
				answer.Records = append(answer.Records, r.Signed)
			}
			noteUnconfirmed(&answer, err)
			if err == nil && len(page.Records) == 0 {
				answer.Outcome = history.NotFound
			}
			if !yield(answer) {
				return
			}
		}
	}
}
