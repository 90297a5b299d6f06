package sim

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// A batch has no receipts to show. So its first keys are watched as a user would, by asking the owner every second. Once
// it calls one saved, that is written down as a settled publish, and the closest peers that hold the version stand for its signers.

// entrust hands a peer all the keys of a batch.
func (s *shard) entrust(n *node, step plan.Step) {
	if !n.awake() {
		return
	}
	intents := make([]dht.Intent, s.Events[step.Index].Keys)
	for i := range intents {
		intents[i] = s.intent(s.RecordKey(step.Key+plan.KeyID(i), s.keyOf))
		intents[i].Withdraw = step.Do == plan.Recall
	}
	n.core.Entrust(s.clock(n), intents)
	s.drain(n)
}

// watchBatch writes down that the keys have been asked for, since that may end what stood before, and begins to watch them.
func (w *world) watchBatch(batch plan.Step) {
	for i := range min(w.Events[batch.Index].Keys, plan.Watched) {
		step := plan.Step{At: batch.At, Peer: batch.Peer, Key: batch.Key + plan.KeyID(i), Do: plan.Publish}
		if batch.Do == plan.Recall {
			step.Do = plan.Withdraw
		}
		w.unwatch(step)
		w.entrusted = append(w.entrusted, step)
		line := w.scribe.Line(step, calls.Answer{End: step.At, Outcome: history.NotSaved})
		line.Publish.Settled = true
		w.record(line)
	}
}

// unwatch takes a call that replaces whatever its owner was entrusted with under the key.
func (w *world) unwatch(call plan.Step) {
	w.entrusted = slices.DeleteFunc(w.entrusted, func(s plan.Step) bool { return s.Key == call.Key && s.Peer == call.Peer })
}

// reviewBatches runs at the end of a window.
func (w *world) reviewBatches() {
	w.entrusted = slices.DeleteFunc(w.entrusted, func(step plan.Step) bool {
		n := w.node(step.Peer)
		if !n.awake() {
			return false
		}
		owned, _ := n.core.Owns(w.RecordKey(step.Key, w.keyOf))
		if !owned.Saved || owned.Withdraw != (step.Do == plan.Withdraw) {
			return false
		}
		line := w.scribe.Line(step, calls.Answer{End: w.horizon, Outcome: history.OK, Records: [][]byte{[]byte(owned.Record.Signed())}})
		line.Publish.Settled, line.Publish.Signers = true, w.closestHolders(owned.Record, keyspace.Point(line.Publish.Point))
		w.record(line)
		return true
	})
}

func (w *world) closestHolders(r record.Record, point keyspace.Point) []plan.PeerID {
	holders := w.peersWho(func(p *dht.Peer) bool { return p.Role() == dht.Serving && p.HoldsVersion(r) })
	slices.SortFunc(holders, func(a, b plan.PeerID) int {
		return cmp.Compare(point.To(w.Peers[a].Position), point.To(w.Peers[b].Position))
	})
	return holders[:min(len(holders), record.Quorum)]
}

// giveUpBatches counts what is still unsaved at the end of the run as failed publishes.
func (w *world) giveUpBatches() {
	for _, step := range w.entrusted {
		w.record(w.scribe.Line(step, calls.Answer{End: w.now, Outcome: history.NotSaved}))
	}
}
