package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A page is the owners whose records a lookup returned. Attackers' records never count as finding anything, so they
// are kept apart. Only strangers appear more than once.
type page struct {
	honest, attackers []history.PeerID
	limit             int
}

func pageOf(n *network, l *lookup) page {
	p := page{limit: l.limit()}
	for _, r := range l.Records {
		owners := &p.attackers
		if n.peer(r.Owner).honest {
			owners = &p.honest
		}
		if !r.Forged && !r.Withdrawn && (r.Owner == history.Stranger || !slices.Contains(*owners, r.Owner)) {
			*owners = append(*owners, r.Owner)
		}
	}
	return p
}

func (p page) full() bool { return len(p.honest)+len(p.attackers) >= p.limit }

// leavesOut reports whether a page lacks the record of v's owner although it had room for it. A provider who was there
// before the attackers keeps its place, so their records take up no room. One who came later has only the same
// chance as they have, and may rightly lie beyond a page that they helped to fill.
func (k *key) leavesOut(p page, v *version) bool {
	room := !p.full() || len(p.honest) < p.limit && v.since <= k.attacked
	return room && !slices.Contains(p.honest, v.Peer)
}

// firstAttacked returns when a lookup first returned an attacker's record for the key, or Forever. Attackers make no
// calls, so that is all that a history knows of when they came. Until then every provider is taken to be there first.
func (k *key) firstAttacked(n *network) time.Duration {
	first := history.Forever
	for _, l := range k.lookups {
		if l.End < first && slices.ContainsFunc(l.Records, func(r history.Record) bool { return !r.Forged && !n.peer(r.Owner).honest }) {
			first = l.End
		}
	}
	return first
}
