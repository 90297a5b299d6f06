package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// A call is a step that a peer has been asked to carry out.
type call struct {
	plan.Step
	id    dht.Call
	first time.Duration
	// walk says which page a lookup is for, and next is the cursor that it returned.
	walk calls.Walk
	next string
	// watch is the one that it was made for, if any.
	watch *watch
	// steps and err are kept for the explainer.
	steps []lookup.Step
	err   error
}

func (s *shard) call(n *node, o order) {
	step, c := o.Step, &call{Step: o.Step, walk: o.walk}
	if !n.awake() {
		s.tell(note{call: c})
		return
	}
	switch key := s.RecordKey(step.Key, s.keyOf); step.Do {
	case plan.NoteAddress:
		s.tell(note{line: s.addressLine(n, key, step), call: c})
		return
	case plan.Lookup:
		c.id = n.core.Find(s.clock(n), dht.Search{
			Keys: []record.Key{key}, Cursor: o.from, Early: true, MaySpotCheck: true,
			Online: s.scribe.AsksOnline(step), Enough: s.Scenario.Load.Enough, Explain: s.explainer.wants(step.Key),
			Guest: s.Peers[step.Peer].Visitor,
		})
	default:
		intent := s.intent(key)
		intent.Withdraw = step.Do == plan.Withdraw
		if step.Do == plan.Lease {
			intent.Lifetime, intent.Renew = s.Scenario.Records.LeaseTTL, false
		}
		if pointer, ok := s.PointerOf(step.Key); ok {
			intent.Label = []byte(pointer.Label)
			if !intent.Withdraw {
				intent.Addresses = record.Pieces(plan.ValueOf(step))
			}
		}
		if n.library != nil {
			n.library.Replaced(step)
		}
		c.id = n.core.Publish(s.clock(n), intent)
	}
	n.calls = append(n.calls, c)
	s.drain(n)
}

// intent returns what an owner wants said under a key. A node picks the
// lifetime of its address record itself, and this must be the same.
func (w *world) intent(key record.Key) dht.Intent {
	if key.Kind == record.Address {
		return dht.Intent{Key: key, Lifetime: 24 * time.Hour, Renew: true}
	}
	return dht.Intent{Key: key, Lifetime: w.Scenario.Records.TTL, Renew: !w.Scenario.Records.OwnersLeave}
}

func (s *shard) addressLine(n *node, key record.Key, step plan.Step) history.Line {
	answer := calls.Answer{End: s.now, Outcome: history.NotSaved}
	if owned, _ := n.core.Owns(key); owned.Saved {
		answer.Outcome, answer.Records = history.OK, [][]byte{[]byte(owned.Record.Signed())}
	}
	return s.scribe.Line(step, answer)
}

// returned takes a result of one of a peer's calls.
func (s *shard) returned(n *node, r *dht.Result) {
	i := slices.IndexFunc(n.calls, func(c *call) bool { return c.id == r.Call })
	if i < 0 {
		n.hinted(r) // Or else it has taken on a batch, whose keys are followed one by one.
		return
	}
	c := n.calls[i]
	if r.Early {
		if c.first == 0 {
			c.first = s.now
		}
		return
	}
	n.calls = slices.Delete(n.calls, i, i+1)

	answer := calls.Answer{
		End: s.now, First: c.first, Outcome: calls.OutcomeOf(r.Err), Walk: c.walk, Cursor: calls.HashOf(r.Cursor),
		Cost: history.Cost{Packets: int64(r.Cost.Packets), Bytes: int64(r.Cost.Bytes)},
	}
	if s.scribe.AsksOnline(c.Step) {
		s.notePresence(n, r, &answer)
	}
	for _, rec := range r.Records {
		answer.Records, answer.Value = append(answer.Records, []byte(rec.Signed())), rec.Value()
	}
	for _, rec := range r.Unconfirmed {
		answer.Unconfirmed, answer.Value = append(answer.Unconfirmed, []byte(rec.Signed())), rec.Value()
	}
	if r.Reason != lookup.NoReason {
		answer.Reason = r.Reason.String()
	}
	for _, rec := range r.Dead {
		answer.Dead = append(answer.Dead, []byte(rec.Signed()))
	}
	answer.Receipts = receiptsOf(r.Receipts)
	c.steps, c.err, c.next = r.Steps, r.Err, r.Cursor
	line := s.scribe.Line(c.Step, answer)
	if c.watch != nil {
		c.watch.looked(line.Lookup)
	}
	s.tell(note{line: line, call: c})
}

var presences = map[presence.State]history.Presence{presence.Online: history.Online, presence.Unknown: history.Unknown, presence.Gone: history.Offline}

// notePresence puts r's records in the order in which a node's API shows them, and adds to answer who is online.
func (s *shard) notePresence(n *node, r *dht.Result, answer *calls.Answer) {
	found := r.Presence
	found.States.Sort(r.Records)
	for _, rec := range r.Records {
		answer.Presences = append(answer.Presences, presences[found.States[rec.Owner()]])
	}
	if answer.CheckCost = (history.Cost{Packets: int64(found.Cost.Packets), Bytes: int64(found.Cost.Bytes)}); !found.FirstOnline.IsZero() {
		answer.Answered = found.FirstOnline.Sub(epoch) - n.clock
	}
}

func (s *shard) abandonCalls(n *node) {
	for _, c := range n.calls {
		s.tell(note{line: s.scribe.Line(c.Step, calls.Answer{End: s.now, Outcome: history.Broken, Walk: c.walk}), call: c})
	}
	n.calls, n.watches = nil, nil
}
