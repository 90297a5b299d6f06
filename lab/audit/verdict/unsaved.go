package verdict

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// founded counts the open nodes that had ever been started by some time.
func (j *judge) founded(at time.Duration) (count int) {
	for n, node := range j.h.Nodes {
		if !node.NAT && len(j.processes[n]) > 0 && j.processes[n][0].At <= at {
			count++
		}
	}
	return count
}

// ratePublish expects a publish to be saved, unless its owner hoards or there are too few holders. It must then be
// called findable, as quickly as a lookup is answered.
func (j *judge) ratePublish(c *history.Call) {
	switch {
	case c.Batch:
	case c.Draw == "hoarder":
		if first := (span{c.Start, c.Start + lookupDeadline}); c.Status == http.StatusServiceUnavailable && j.healed(first) && !j.overloaded(first) {
			j.full = true
			j.report.note("publishes of the hoarder that were turned away", c)
		}
	case j.founded(c.End) < quorum:
		j.rate("few", c, c.Findable && c.End-c.Start <= slowLookup, c)
	case j.h.Play == history.Founding && j.founded(c.Start-minute) < quorum:
		j.rate("growing", c, c.Findable || acknowledged(c), c)
	default:
		j.rate("publish", c, acknowledged(c), c)
		if j.full {
			j.rate("beside a hoard", c, acknowledged(c), c)
		}
	}
}

// last is an offer's last write before a call ends, if no other ran beside it and its owner has not forgotten it.
func (j *judge) last(o *offer, c *history.Call) *history.Call {
	i := slices.IndexFunc(o.writes, func(w *history.Call) bool { return w.Start > c.End })
	if i < 0 {
		i = len(o.writes)
	}
	if i == 0 {
		return nil
	}
	w := o.writes[i-1]
	if w.End > c.Start || !j.remembers(o.owner, w.Start, c.End) || !j.remembers(o.owner, w.End, c.End) ||
		slices.ContainsFunc(o.writes[:i-1], func(other *history.Call) bool { return other.End > w.Start }) {
		return nil
	}
	return w
}

// owed reports whether readers must get a version that has no receipts. One that was called findable needs a holder
// from that time. One that was left to its node needs that node to have had a minute.
func (j *judge) owed(w, c *history.Call) bool {
	if w.Status == http.StatusAccepted {
		return w.End < c.Start-minute && throughout(j.up[w.Node], settled(c)) && !j.overloaded(settled(c))
	}
	for n := range j.h.Nodes {
		if w.Findable && throughout(j.serving[n], during(w)) && j.reaches(w.Node, n, during(w)) && j.keeps(n, w, during(c)) {
			return true
		}
	}
	return false
}

// unfindable holds an answer that has room to the versions that are owed.
func (j *judge) unfindable(o *offer, c *history.Call, page []history.Record) {
	w := j.last(o, c)
	if w == nil || acknowledged(w) || !answered(c) || w.Op == history.Provide && w.Start+w.TTL-j.skew < c.End || !j.owed(w, c) || !j.healed(settled(c)) {
		return
	}
	j.report.try(Unfindable)
	i := slices.IndexFunc(page, func(r history.Record) bool { return r.Owner == j.h.Nodes[o.owner].Peer })
	if i < 0 && w.Op == history.Provide || i >= 0 && o.origin(page[i]) != w {
		j.report.add(Unfindable, fmt.Sprintf("the answer does not have what node %d last said", o.owner), w, c)
	}
}

// own checks that a node calls nothing saved while there are too few holders, and that a minute after the eighth has
// come it has saved what it had called findable.
func (j *judge) own(c *history.Call) {
	for _, p := range c.Publications {
		if j.founded(c.End) < quorum {
			j.report.try(FalseSaved)
			if p.Saved {
				j.report.add(FalseSaved, fmt.Sprintf("%v is said to be saved, with %d holders", p.Addresses, j.founded(c.End)), c)
			}
		}
	}
	if c.Status != http.StatusOK || j.founded(c.Start-minute) < quorum || !j.healed(settled(c)) {
		return
	}
	for _, w := range j.h.Calls {
		if w.Node != c.Node || !w.Findable || !w.Renew || w.Start+w.TTL < c.End || j.last(j.offer(keyOf(w), j.h.Nodes[w.Node].Peer), c) != w {
			continue
		}
		j.report.try(LeftUnsaved)
		if !slices.ContainsFunc(c.Publications, func(p history.Publication) bool { return p.Saved && slices.Equal(p.Addresses, []string{w.Address}) }) {
			j.report.add(LeftUnsaved, "it is still not saved", w, c)
		}
	}
}

// diagnoses checks that a node's status names its trouble: too little of the processor, a full disk or too few holders.
func (j *judge) diagnoses() {
	for _, hardship := range j.hardships {
		for _, n := range hardship.event.Nodes {
			switch s := (span{hardship.from, hardship.to + rolePoll}); {
			case !throughout(j.up[n], s):
			case hardship.event.Kind == history.Starve:
				j.mustSay(n, "overloaded", s)
			case hardship.event.Kind == history.Fill && j.wrote(n, span{s.from + lag, hardship.to - rolePoll}):
				j.mustSay(n, "disk", s)
			}
		}
	}
	for _, c := range j.h.Calls {
		if c.Op == history.Own && j.founded(c.End) < quorum && j.healed(settled(c)) && throughout(j.up[c.Node], settled(c)) {
			j.mustSay(c.Node, "few-peers", span{c.Start, c.End})
		}
	}
}

// wrote reports whether a node was asked to publish, for which it must write to its disk.
func (j *judge) wrote(n int, s span) bool {
	return slices.ContainsFunc(j.h.Calls, func(c *history.Call) bool { return c.Node == n && c.Writes() && s.covers(during(c)) })
}

func (j *judge) mustSay(n int, code string, s span) {
	j.report.try(Unsaid)
	said := false
	for _, e := range j.h.Events {
		if e.Kind == history.Says && e.Nodes[0] == n && e.At <= s.to && (e.At <= s.from || !said) {
			said = slices.Contains(strings.Fields(e.Name), code)
		}
	}
	if !said {
		j.report.add(Unsaid, fmt.Sprintf("node %d did not say %q from %v to %v", n, code, s.from, s.to))
	}
}
