//go:build linux

package fleet

import (
	"context"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// call makes a step's call as soon as the node is up, and writes down what comes of it.
func (m *member) call(step plan.Step) {
	f, settled := m.f, m.settled
	f.tally.open.Add(1)
	f.work.Go(func() {
		defer f.tally.open.Add(-1)
		<-settled
		var walk calls.Walk
		for cursor := m.callOnce(step, walk, ""); cursor != ""; cursor = m.callOnce(step, walk, cursor) {
			walk, step.At = walk.Next(step), f.now()
		}
	})
}

// callOnce makes one request, and returns the cursor if it was a follow-up that has more pages to read.
func (m *member) callOnce(step plan.Step, walk calls.Walk, cursor string) (next string) {
	f, answer := m.f, calls.Answer{Outcome: history.Broken, Walk: walk}
	if f.Peers[m.id].Light {
		answer.Outcome = calls.OutcomeOf(m.askAsLightClient(step, &answer))
	} else if l := m.life.Load(); l != nil {
		var err error
		next, err = m.ask(l.ctx, step, cursor, &answer)
		answer.Outcome, answer.Cursor = calls.OutcomeOf(err), calls.HashOf(next)
		if answer.Outcome == history.Broken && m.awake() == l && f.tally.broken.Add(1) <= loggedMishaps {
			f.log.Warn("a call broke", "peer", m.id, "key", step.Key, "error", err)
		}
	}
	if f.ctx.Err() != nil && !f.completed() {
		return "" // If the run is resumed, this call is among those that the outage took.
	}
	answer.End = f.now()
	line := f.scribe.Line(step, answer)
	f.record(line)
	f.tally.addCall(step, answer)
	if line.Lookup == nil {
		return ""
	}
	f.followMu.Lock()
	defer f.followMu.Unlock()
	f.followUps.Note(line.Lookup, step.Want, f.Honest)
	f.brake.Note(line.Lookup, f.Patience(step))
	if !line.Lookup.More {
		return ""
	}
	return next
}

func (m *member) ask(ctx context.Context, step plan.Step, cursor string, a *calls.Answer) (next string, err error) {
	if pointer, ok := m.f.PointerOf(step.Key); ok {
		return "", m.askAboutPointer(ctx, step, pointer, a)
	}
	key, err := lanternway.KeyFromMultihash(m.f.Multihash(step.Key))
	if err != nil {
		return "", err
	}
	if step.Do == plan.Publish || step.Do == plan.Withdraw {
		return "", m.publish(ctx, step, key, a)
	}

	// The API tells of a node's own address record only as it does of any other, so NoteAddress is a lookup too.
	query := api.Query{Online: m.f.scribe.AsksOnline(step), Cursor: cursor, Early: func(api.Early) {
		if a.First == 0 {
			a.First = m.f.now()
		}
	}}
	query.Explain, query.Passive, query.Enough = true, true, m.f.Scenario.Load.Enough
	var found api.Answer
	if peer, ok := m.f.AddressOf(step.Key); ok {
		found, err = m.api.FindPeer(ctx, m.f.keys[peer], query)
	} else {
		found, err = m.api.Find(ctx, key, query)
	}
	asks := m.account(step, found.Steps, err)
	a.Cost = costOf(found.Cost)
	if m.f.samples(step) {
		a.Asks = asks
	}
	for _, r := range found.Records {
		if a.Records = append(a.Records, r.Signed); query.Online {
			a.Presences, a.Answered = append(a.Presences, history.Presence(r.Online)), m.f.now()
		}
	}
	noteUnconfirmed(a, err)
	return found.Next, err
}

// noteUnconfirmed adds to a what a lookup that ended with err has handed over, and why it did not settle.
func noteUnconfirmed(a *calls.Answer, err error) {
	if err == nil {
		return
	}
	problem := api.ProblemOf(err)
	a.Reason = string(problem.Reason)
	for _, r := range problem.Unconfirmed {
		a.Unconfirmed = append(a.Unconfirmed, r.Signed)
		if r.Value != nil {
			a.Value = *r.Value
		}
	}
}

func (m *member) publish(ctx context.Context, step plan.Step, key lanternway.Key, a *calls.Answer) (err error) {
	var saved api.Saved
	if rules := m.f.Scenario.Records; step.Do == plan.Publish {
		saved, err = m.api.Provide(ctx, key, api.Offer{TTLSeconds: new(rules.TTL.Seconds()), Renew: new(!rules.OwnersLeave)})
	} else {
		saved, err = m.api.Withdraw(ctx, key)
	}
	if a.Cost = costOf(saved.Cost); err == nil {
		a.Records, a.Receipts = [][]byte{saved.Signed}, receiptsOf(saved.Receipts)
	}
	return err
}

func receiptsOf(shown []api.Receipt) (receipts []check.Receipt) {
	for _, r := range shown {
		receipts = append(receipts, check.Receipt{Peer: r.Peer[:], Signature: r.Signature})
	}
	return receipts
}

func costOf(t api.Traffic) history.Cost {
	return history.Cost{Packets: int64(t.Packets), Bytes: int64(t.Bytes)}
}
