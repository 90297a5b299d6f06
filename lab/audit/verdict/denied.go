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
	case j.savedBeyondCut(o, c):
		j.report.note("denials excused, as the record was saved beyond a cut", s.saved, c)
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

// savedBeyondCut reports whether a cut lay between o's owner and a caller, and all that was saved before it had ended.
// The caller must also hear half of the members, or it could tell that from their leaving.
func (j *judge) savedBeyondCut(o *offer, c *history.Call) bool {
	return slices.ContainsFunc(j.cuts, func(cut cut) bool {
		parted := slices.Contains(cut.event.Nodes, o.owner) != slices.Contains(cut.event.Nodes, c.Node)
		if cut.event.Kind != history.Cut || !cut.overlaps(during(c)) || !parted {
			return false
		}
		before := j.standing(o, &history.Call{Start: cut.from, End: c.End})
		// An owner renews a version before two thirds of its lifetime are over.
		ended := !before.live || (before.renewed && c.End >= cut.from+before.saved.TTL/3-j.skew)
		return ended && j.hearsHalf(c, cut)
	})
}

func (j *judge) hearsHalf(c *history.Call, cut cut) bool {
	heard, beyond := 0, 0
	for n, node := range j.h.Nodes {
		switch {
		case node.NAT || !slices.ContainsFunc(j.up[n], during(c).overlaps):
		case slices.Contains(cut.event.Nodes, n) == slices.Contains(cut.event.Nodes, c.Node):
			heard++
		default:
			beyond++
		}
	}
	return heard >= beyond
}
