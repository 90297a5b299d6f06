package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A showing is a call in which a client returned or published records.
type showing struct {
	*history.Call
	records []history.Record
	source  fmt.Stringer // The lookup or the publish.
	// chosen is the earliest moment at which the client can have chosen the records.
	chosen time.Duration
}

// judgeRollbacks follows each client through its calls for the key, in the order in which they ended.
func (k *key) judgeRollbacks(n *network) {
	var all []showing
	for i := range k.lookups {
		if l := &k.lookups[i]; len(l.Records) > 0 {
			all = append(all, showing{&l.Call, l.Records, l, n.returned(l.Call)})
		}
	}
	for _, p := range k.publishes {
		if p.Outcome == history.OK {
			all = append(all, showing{&p.Call, []history.Record{p.Record}, p, p.Start})
		}
	}
	slices.SortStableFunc(all, func(a, b showing) int { return cmp.Or(cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.End, b.End)) })

	highest, first := map[history.PeerID]uint64{}, 0
	for i, s := range all {
		if s.Peer != all[first].Peer {
			clear(highest)
			first = i
		}
		caught := false
		for _, r := range s.records {
			if r.Forged || r.Owner == history.Stranger {
				continue
			}
			if r.Seq < highest[r.Owner] && !caught {
				caught = k.judgeRollback(n, all[first:i], s, r)
			}
			highest[r.Owner] = max(highest[r.Owner], r.Seq)
		}
	}
}

// judgeRollback looks among a client's earlier calls for a higher number that it must have remembered when it showed r.
func (k *key) judgeRollback(n *network, earlier []showing, s showing, r history.Record) bool {
	for _, before := range slices.Backward(earlier) {
		i := slices.IndexFunc(before.records, func(b history.Record) bool {
			return b.Owner == r.Owner && b.Seq > r.Seq && !b.Forged
		})
		if i < 0 || before.End >= s.chosen || !n.peer(s.Peer).remembers(*before.Call, s.End) {
			continue
		}
		if l, ok := s.source.(*lookup); ok {
			l.failure = wrong
		}
		k.violates(rollback, s.End, fmt.Sprintf("peer %d went back from seq %d to seq %d of owner %d",
			s.Peer, before.records[i].Seq, r.Seq, r.Owner), before.source, s.source)
		return true
	}
	return false
}
