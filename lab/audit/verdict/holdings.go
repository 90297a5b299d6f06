package verdict

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// holdings checks that a node still has what it signed for, and that one which begins to serve has caught up.
func (j *judge) holdings(c *history.Call) {
	if !j.whole(c) {
		j.report.note("lists of holdings that could not be had whole", c)
		return
	}
	for _, r := range c.Records {
		if signed := j.open(r); signed.err != nil || signed.Owner != r.Owner || signed.Seq != r.Seq {
			j.report.add(Forged, fmt.Sprintf("the record of %.8s is held, but is not as it was signed", r.Owner), c)
		}
	}
	held := j.list(c)
	for _, key := range slices.Sorted(maps.Keys(j.offers)) {
		near := c.Draw == "serving" && j.near(c.Node, key, span{c.End, c.End})
		knownNear := near && j.near(c.Node, key, span{c.End - unnoticed, c.End})
		for _, o := range j.offers[key] {
			switch s := j.standing(o, c); {
			case !s.live || s.renewed:
			case slices.Contains(j.keepers(s.saved, during(c)), c.Node):
				j.demand(Forgot, held, o, s.saved)
			case !near || !j.fetchable(s.saved, c):
			case j.hadNoRoom(held, s.saved) && j.lacks(Behind, held, o, s.saved):
				j.report.note("records of the hoarder that a node had no room for, once it had caught up", s.saved, c)
			case knownNear || !j.lacks(Behind, held, o, s.saved):
				j.demand(Behind, held, o, s.saved)
			default:
				j.demandLater(c, o, s.saved)
			}
		}
	}
}

// hadNoRoom reports whether v is the hoarder's, who has been turned away, and a node holds within 1% of the most that
// any does. Full stores have different parts of a hoard, so no node can have what each of its neighbours does.
func (j *judge) hadNoRoom(held listing, v *history.Call) bool {
	if v.Draw != "hoarder" || !j.full {
		return false
	}
	most := 0
	for _, lists := range j.lists {
		for _, list := range lists {
			most = max(most, list.Total)
		}
	}
	return 100*held.Total >= 99*most
}

// near reports whether a node is among the 20 closest to a key. An open peer has a rank from its first answer until
// it stops for good, and here counts if it had one at any time in s.
func (j *judge) near(node int, key string, s span) bool {
	return slices.Contains(j.nearest(key, closest, func(n int) bool {
		up := j.up[n]
		return !j.h.Nodes[n].NAT && len(up) > 0 && span{up[0].from, up[len(up)-1].to}.overlaps(s)
	}), node)
}

// fetchable reports whether v was saved before c's node started, and a signer served within its reach from then on.
func (j *judge) fetchable(v, c *history.Call) bool {
	since := span{j.processAt(c.Node, c.Start).At, c.End}
	return v.End < since.from && j.withinReach(c.Node, v, since)
}

func (j *judge) demand(rule Rule, held listing, o *offer, v *history.Call) {
	j.report.try(rule)
	if j.lacks(rule, held, o, v) {
		j.report.add(rule, fmt.Sprintf("node %d has versions %d of node %d's record", held.Node, held.seqs[o], o.owner), v, held.Call)
	}
}

// demandLater gives a node a minute for a version that is near only because others have just left without a word.
// It must then show it, unless it cannot have had a fair chance. To have no list to show it in is no excuse.
func (j *judge) demandLater(c *history.Call, o *offer, v *history.Call) {
	due := c.Start + minute
	evidence := []*history.Call{v, c}
	for _, later := range j.lists[c.Node] {
		if later.Start <= c.Start || later.Start > due || !j.whole(later) {
			continue
		}
		if !j.lacks(Behind, j.list(later), o, v) {
			j.report.try(Behind)
			j.report.note("records fetched within a minute, by a node that could not have known them to be its own", v, c, later)
			return
		}
		evidence = append(evidence, later)
	}
	live := j.standing(o, &history.Call{Start: due, End: due}).live && j.when(version(v).Expires)-j.skew >= due
	there := j.processAt(c.Node, due).At <= c.Start && throughout(j.up[c.Node], span{due - time.Second, due})
	if !live || !there || j.chance(c.Node, v, span{c.Start, due}) < minute/2 {
		j.report.note("records owed within a minute, that ended, whose node was gone by then, or whose signers were mostly out of reach", evidence...)
		return
	}
	j.report.try(Behind)
	j.report.add(Behind, fmt.Sprintf("node %d did not show node %d's record within a minute", c.Node, o.owner), evidence...)
}

// chance is for how much of s a node was up with one of v's signers in its reach, in whole seconds.
func (j *judge) chance(node int, v *history.Call, s span) (total time.Duration) {
	for at := s.from; at < s.to; at += time.Second {
		if second := (span{at, at + time.Second}); throughout(j.up[node], second) && j.withinReach(node, v, second) {
			total += time.Second
		}
	}
	return total
}

// whole reports whether a call has all that its node holds. The total may change between pages, so it binds only a
// list that has one.
func (j *judge) whole(c *history.Call) bool {
	return c.Status == http.StatusOK && !j.interrupted(c) && (c.Pages > 1 || c.Total <= len(c.Records)+c.Omitted)
}

// listing is the versions of each offer that a node says it holds. It may have a copy for each of a key's homes.
type listing struct {
	*history.Call
	seqs map[*offer][]int64
}

func (j *judge) list(c *history.Call) listing {
	l := listing{c, map[*offer][]int64{}}
	for _, r := range c.Records {
		if o := j.offer(j.open(r).Key, r.Owner); o != nil {
			l.seqs[o] = append(l.seqs[o], r.Seq)
		}
	}
	return l
}

// lacks reports whether a list has neither v's version nor a newer one. Any copy shows that v was not forgotten. But
// the list does not say which copy the node would answer with, so it has caught up only if none is older.
func (j *judge) lacks(rule Rule, l listing, o *offer, v *history.Call) bool {
	switch seqs := l.seqs[o]; {
	case len(seqs) == 0:
		return !j.slipped(l, o, v)
	case rule == Forgot:
		return slices.Max(seqs) < version(v).Seq
	default:
		return slices.Min(seqs) < version(v).Seq
	}
}

// slipped reports whether an update of v can have arrived between two pages, which go by expiry, and taken the record
// from ahead of the cursor to behind it. An update just before may have put it ahead.
func (j *judge) slipped(l listing, o *offer, v *history.Call) bool {
	cursors := map[int]time.Duration{}
	for _, r := range l.Records {
		if r.Page < l.Pages-1 {
			cursors[r.Page] = j.when(r.Expires)
		}
	}
	for _, cursor := range cursors {
		for _, ahead := range o.saved {
			current := ahead == v || (o.mayFollow(ahead, v) && ahead.Start < l.End)
			behind := func(w *history.Call) bool {
				return o.mayFollow(w, ahead) && w.Start < l.End && j.soonestExpiry(w) <= cursor
			}
			if current && cursor <= j.when(version(ahead).Expires) && slices.ContainsFunc(o.writes, behind) {
				return true
			}
		}
	}
	return false
}

// soonestExpiry is the earliest that a write's version can expire. The clocks' skew leaves that in doubt only if no
// acknowledgement shows the version.
func (j *judge) soonestExpiry(w *history.Call) time.Duration {
	soonest := w.Start + w.TTL - j.skew
	if acknowledged(w) {
		return max(soonest, j.when(version(w).Expires))
	}
	return soonest
}
