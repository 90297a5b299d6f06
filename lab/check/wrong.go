package check

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// listWrong lists the violations, and then the other lookups that denied a live record.
func (r *Report) listWrong(n *network, keys []*key) {
	var excused []history.Wrong
	for _, k := range keys {
		listed := map[history.CallID]bool{}
		for _, f := range k.findings {
			w := wrongOf(n, f.rule.String(), f.what, f.calls...)
			r.Wrong = append(r.Wrong, w)
			for _, id := range w.Lookups {
				listed[id] = true
			}
		}
		for i := range k.lookups {
			if l := &k.lookups[i]; l.denies && !listed[l.id()] {
				excused = append(excused, wrongOf(n, "wrong_answer", "it lacked a live owner, but broke no promise", l))
			}
		}
	}
	r.Wrong = append(r.Wrong, excused...)
}

func wrongOf(n *network, kind, what string, calls ...fmt.Stringer) history.Wrong {
	w := history.Wrong{Kind: kind, What: what}
	addLookup := func(l *lookup) {
		w.Lookups, w.Peers = append(w.Lookups, l.id()), append(w.Peers, l.Peer)
		if l.Gateway != nil {
			w.Peers = append(w.Peers, *l.Gateway)
		}
	}
	for _, call := range calls {
		w.Calls = append(w.Calls, call.String())
		switch c := call.(type) {
		case publish:
			w.Peers = append(append(w.Peers, c.Peer), c.Signers...)
		case *lookup:
			addLookup(c)
		case answer:
			addLookup(c.lookup)
		}
	}
	w.Peers = slices.DeleteFunc(w.Peers, func(id history.PeerID) bool { return !n.peer(id).honest })
	return w
}

func (l lookup) id() history.CallID { return history.CallID{Peer: l.Peer, Key: l.Key, Start: l.Start} }
