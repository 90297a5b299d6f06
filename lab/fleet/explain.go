//go:build linux

package fleet

import (
	"time"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/trace"
)

// samples reports whether a step is the next lookup of the sample. That goes by its time alone, so the sample is fair.
func (f *fleet) samples(step plan.Step) bool {
	isMeasured := step.Do == plan.Lookup && !step.FollowUp && step.At >= f.From
	if f.ExplainGap == 0 || !isMeasured {
		return false
	}
	slot := int64(step.At/f.ExplainGap) + 1
	last := f.explained.Load()
	return slot > last && f.explained.CompareAndSwap(last, slot)
}

// account keeps what a lookup said of itself, since only the checker can tell which were wrong. It returns the asks.
func (m *member) account(step plan.Step, steps []api.Step, err error) []history.Ask {
	a := trace.Account{CallID: history.CallID{Peer: m.id, Key: step.Key, Start: step.At}, Asks: m.asksIn(steps)}
	if err != nil {
		a.Problem = err.Error()
	}
	m.f.must(m.f.accounts.Keep(a))
	return a.Asks
}

// asksIn keeps tenths of milliseconds, since the rest would only make the history larger.
func (m *member) asksIn(steps []api.Step) (asks []history.Ask) {
	const precision = 100 * time.Microsecond
	of := func(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)).Round(precision) }
	for _, s := range steps {
		ask := history.Ask{Named: s.Named, At: of(s.AskedMS), Took: of(s.TookMS), Outcome: s.Outcome}
		ask.Path, ask.By = s.Path, s.By
		ask.Peer = m.f.scribe.Verifier.PeerOf(s.Peer)
		if ask.Peer != history.Stranger && ask.Peer != m.id {
			ask.Wire = (2 * m.f.Links.Delay(m.id, ask.Peer)).Round(precision)
		}
		asks = append(asks, ask)
	}
	return asks
}
