package verdict

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/lanternway/lanternway/audit/history"
)

// holdings checks that a node still has what it signed for, and that one which begins to serve has caught up.
func (j *judge) holdings(c *history.Call) {
	if !j.whole(c) {
		j.report.note("lists of holdings that could not be had whole", c)
		return
	}
	held := j.list(c)
	for _, key := range slices.Sorted(maps.Keys(j.offers)) {
		near := c.Draw == "serving" && slices.Contains(j.nearest(key, quorum, func(n int) bool {
			return !j.h.Nodes[n].NAT && (n == c.Node || len(j.up[n]) > 0 && j.up[n][0].from < c.End && j.up[n][len(j.up[n])-1].to > c.End)
		}), c.Node)
		for _, o := range j.offers[key] {
			s := j.standing(o, c)
			rule := j.duty(c, s, near)
			if rule == "" {
				continue
			}
			j.report.try(rule)
			if j.lacks(held, o, s.saved) {
				j.report.add(rule, fmt.Sprintf("node %d has version %d of node %d's record", c.Node, held.seqs[o], o.owner), s.saved, c)
			}
		}
	}
}

// duty is the rule, if any, by which a node must have a version. It must catch up on the keys that it is among the 8
// closest to, if they were saved before it started, and a signer served within its reach from then on.
func (j *judge) duty(c *history.Call, s standing, near bool) Rule {
	if !s.live || s.renewed {
		return ""
	}
	if slices.Contains(j.keepers(s.saved, during(c)), c.Node) {
		return Forgot
	}
	since := span{j.processAt(c.Node, c.Start).At, c.End}
	if near && s.saved.End < since.from && j.withinReach(c.Node, s.saved, since) {
		return Behind
	}
	return ""
}

// whole reports whether a call has all that its node holds. The total may change between pages, so it binds only a
// list that has one.
func (j *judge) whole(c *history.Call) bool {
	return c.Status == http.StatusOK && !j.interrupted(c) && (c.Pages > 1 || c.Total <= len(c.Records))
}

// listing is the newest version of each offer that a node says it holds.
type listing struct {
	*history.Call
	seqs map[*offer]int64
}

func (j *judge) list(c *history.Call) listing {
	l := listing{c, map[*offer]int64{}}
	for _, r := range c.Records {
		if o := j.offer(j.open(r).Key, r.Owner); o != nil {
			l.seqs[o] = max(l.seqs[o], r.Seq)
		}
	}
	return l
}

// lacks reports whether a list has neither v's version nor a newer one. Pages go by expiry, so a shorter life that
// arrives between two of them can take a record behind the cursor.
func (j *judge) lacks(l listing, o *offer, v *history.Call) bool {
	slipped := l.Pages > 1 && l.seqs[o] == 0 && slices.ContainsFunc(o.writes, func(w *history.Call) bool {
		return w != v && w.End > v.Start && w.Start < l.End && w.Start+w.TTL < j.when(version(v).Expires)-j.skew
	})
	return l.seqs[o] < version(v).Seq && !slipped
}
