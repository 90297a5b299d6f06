package check

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// An excuse is why an answer may lack an owner who is due, and still say that there are no more.
type excuse uint8

const (
	noExcuse excuse = iota
	noCopy
	beyondPartition
)

// judgeDenial looks for a wrong answer in a lookup with all its pages: one that lacks an owner who is due, and does not
// say that it is partial. That holds during an outage too, since a node can always time out.
func (k *key) judgeDenial(n *network, all owners, l *lookup) {
	if l.Page > 0 || !l.claimsAll(n) {
		return
	}
	a, call := answerOf(n, l), l.whole()
	for _, o := range all {
		v := o.due(call)
		switch {
		case v == nil || a.reached(o):
		case o.savedBeyondPartition(n, call):
			l.denialExcused = beyondPartition
		case v.destroyed(n, call) && (!l.Held || len(all) > 1):
			l.denialExcused = noCopy
		default:
			l.denialExcused = noExcuse
			k.violates(denied, call.End, fmt.Sprintf("the answer lacked owner %d, live for %v, and said that there was no more",
				o.id, l.Start-v.since), v.publish, l)
			return
		}
	}
}

// claimsAll reports whether l's last page said that there is nothing after it. A time-out or a cursor says that there
// may be.
func (l *lookup) claimsAll(n *network) bool {
	last := l.lastPage()
	settled := last.Outcome == history.OK || last.Outcome == history.NotFound
	return settled && last.Cursor == 0 && !last.More && !pageOf(n, last).full()
}

// destroyed reports whether none of the honest copies of v that the history knows of outlasted a call. A peer that is
// paused, or is off and comes back with its disk, still has its copy. If only attackers signed, none was destroyed.
func (v *version) destroyed(n *network, during history.Call) bool {
	keeps := func(id history.PeerID) bool { return n.peer(id).keeps(v.Call, during.End) }
	return v.hasHonestSigner(n) && !slices.ContainsFunc(v.Signers, keeps) && (!v.Renew || !keeps(v.Peer))
}

// savedBeyondPartition reports whether a partition lay between o and a caller, and whatever o had saved before it had
// run out.
func (o *owner) savedBeyondPartition(n *network, c history.Call) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool {
		if f.Kind != history.Partition || !f.inForce.touches(c.Start, c.End) || !f.separates(o.id, c.Peer) {
			return false
		}
		before := o.at(f.At)
		return before == nil || before.Record.Withdrawn || before.Record.Expires-n.skew-n.lag <= c.End
	})
}
