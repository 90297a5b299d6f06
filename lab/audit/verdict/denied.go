package verdict

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// denied checks that an answer without a cursor has every owner who is live. An outage is no excuse, since the node
// could have timed out. Only the caches of a hot key may lack one for a minute.
func (j *judge) denied(o *offer, c *history.Call, s standing, has bool) {
	owed := s.due(c) || (s.live && !j.mayBeCached(c))
	if !answered(c) || c.More || !owed {
		return
	}
	j.report.try(Denied)
	switch {
	case has:
	case !j.outlasts(s.saved, c):
		j.report.note("denials excused, as no copy was left", s.saved, c)
	default:
		j.report.add(Denied, fmt.Sprintf("it lacked the record of node %d, and had no cursor", o.owner), s.saved, c)
	}
}

// mayBeCached reports whether a call is for a key that the script makes hot, among enough nodes for caches.
func (j *judge) mayBeCached(c *history.Call) bool {
	const cachedFrom = 192
	return j.hot[c.Key] && len(j.h.Nodes) >= cachedFrom
}

// outlasts reports whether a copy of v existed after c: it was seen again, or a signer or its renewing owner was up
// with its disk, then or later.
func (j *judge) outlasts(v, c *history.Call) bool {
	keeps := func(n int) bool {
		return slices.ContainsFunc(j.up[n], func(up span) bool {
			at := max(up.from, c.End)
			return j.keeps(n, v, span{at, at})
		})
	}
	for _, receipt := range v.Receipts {
		if n, known := j.number[receipt.Peer]; known && keeps(n) {
			return true
		}
	}
	return (v.Renew && keeps(v.Node)) || j.lastSeen[[2]string{keyOf(v), version(v).Owner}] > c.End
}
