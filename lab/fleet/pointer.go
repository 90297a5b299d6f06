//go:build linux

package fleet

import (
	"context"
	"iter"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/plan"
)

// askAboutPointer is ask for a step whose key is a pointer's.
func (m *member) askAboutPointer(ctx context.Context, step plan.Step, p plan.Pointer, a *calls.Answer) (err error) {
	var shown api.Pointer
	switch rules := m.f.Scenario.Records; step.Do {
	case plan.Publish:
		shown, err = m.api.SetPointer(ctx, p.Label, api.Value{
			Value: new(plan.ValueOf(step)), TTLSeconds: new(rules.TTL.Seconds()), Renew: new(!rules.OwnersLeave),
		})
	case plan.Withdraw:
		shown, err = m.api.WithdrawPointer(ctx, p.Label)
	default:
		shown, err = m.api.FindPointer(ctx, m.f.keys[p.Owner], p.Label)
	}
	notePointer(a, shown, err)
	return err
}

// pointerPages is pages for a pointer.
func (m *member) pointerPages(ctx context.Context, p plan.Pointer) iter.Seq[calls.Answer] {
	return func(yield func(calls.Answer) bool) {
		for shown, err := range m.api.WatchPointer(ctx, m.f.keys[p.Owner], p.Label) {
			answer := calls.Answer{Outcome: calls.OutcomeOf(err)}
			notePointer(&answer, shown, err)
			if !yield(answer) {
				return
			}
		}
	}
}

func notePointer(a *calls.Answer, shown api.Pointer, err error) {
	a.Cost = costOf(shown.Cost)
	if err == nil {
		a.Records, a.Value, a.Receipts = [][]byte{shown.Signed}, shown.Value, receiptsOf(shown.Receipts)
	}
	noteUnconfirmed(a, err)
}
