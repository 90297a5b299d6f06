package sim

import (
	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// entrust hands a peer all the keys of a batch.
func (s *shard) entrust(n *node, step plan.Step) {
	if n.library == nil {
		n.library = s.scribe.NewLibrary(func(line history.Line) { s.tell(note{line: line}) })
	}
	n.library.Begin(step)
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

// saved takes a version that a peer has got saved.
func (s *shard) saved(n *node, r record.Record, receipts []record.Receipt) {
	if n.library != nil {
		n.library.Saved(s.now, []byte(r.Signed()), receiptsOf(receipts))
	}
}

func receiptsOf(receipts []record.Receipt) (toCheck []check.Receipt) {
	for _, r := range receipts {
		toCheck = append(toCheck, check.Receipt{Peer: r.Peer[:], Signature: r.Signature[:], Lot: []byte(r.Lot)})
	}
	return toCheck
}

// endBatches gives up what a peer has yet to save at the end of the run.
func (s *shard) endBatches(n *node) {
	if n.library == nil {
		return
	}
	for _, withdrawn := range []bool{false, true} {
		for _, key := range n.library.Pending(withdrawn) {
			if n.core == nil {
				break
			}
			if owned, _ := n.core.Owns(s.RecordKey(key, s.keyOf)); owned.Saved && owned.Withdraw == withdrawn {
				n.library.CalledSaved(key)
			}
		}
	}
	n.library.End(s.now)
}
