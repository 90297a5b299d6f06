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
	// dead are the honest owners' versions that it saw and could not return. They bind the client as the others do.
	dead   []history.Record
	source fmt.Stringer // The lookup or the publish.
	// chosen is the earliest moment at which the client can have chosen the records.
	chosen time.Duration
}

// judgeRollbacks follows each client through its calls for the key, in the order in which they ended.
func (k *key) judgeRollbacks(n *network) {
	var all []showing
	for i := range k.lookups {
		if l := &k.lookups[i]; len(l.Records)+len(l.Unconfirmed)+len(l.Dead) > 0 {
			dead := slices.DeleteFunc(slices.Clone(l.Dead), func(r history.Record) bool { return r.Forged || !n.peer(r.Owner).honest })
			records := l.Records
			if len(l.Unconfirmed) > 0 {
				records = slices.Concat(records, l.Unconfirmed)
			}
			all = append(all, showing{&l.Call, records, dead, l, n.returned(l.Call)})
		}
	}
	for _, p := range k.publishes {
		if p.Outcome == history.OK {
			all = append(all, showing{&p.Call, []history.Record{p.Record}, nil, p, p.Start})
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
		for _, r := range s.dead {
			highest[r.Owner] = max(highest[r.Owner], r.Seq)
		}
	}
}

// judgeRollback looks among a client's earlier calls for a higher number that it must have remembered when it showed r.
func (k *key) judgeRollback(n *network, earlier []showing, s showing, r history.Record) bool {
	for _, before := range slices.Backward(earlier) {
		seen := slices.Concat(before.records, before.dead)
		i := slices.IndexFunc(seen, func(b history.Record) bool {
			return b.Owner == r.Owner && b.Seq > r.Seq && !b.Forged
		})
		if i < 0 || before.End >= s.chosen || !n.peer(s.Peer).remembers(*before.Call, s.End) {
			continue
		}
		if l, ok := s.source.(*lookup); ok {
			l.failure = wrong
		}
		k.violates(rollback, s.End, fmt.Sprintf("peer %d went back from seq %d to seq %d of owner %d",
			s.Peer, seen[i].Seq, r.Seq, r.Owner), before.source, s.source)
		return true
	}
	return false
}
