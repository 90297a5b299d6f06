package verdict

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// cached reports whether an explanation shows that caches answered: a third of its sources are far outside the
// key's home. Under overload they may be the holders beyond it.
func (j *judge) cached(c *history.Call) bool {
	if len(c.Sources) == 0 || !j.healed(settled(c)) {
		return false
	}
	const beyondHome = 36
	home := j.nearest(keyOf(c), beyondHome, func(n int) bool { return throughout(j.serving[n], during(c)) })
	outside := slices.DeleteFunc(slices.Clone(c.Sources), func(peer string) bool { return slices.Contains(home, j.number[peer]) })
	return 3*len(outside) > len(c.Sources) && !j.overloaded(during(c))
}

// oldCache holds every answer for a hot key to the caches' 30 s. Only one that is known to be theirs counts as a test.
func (j *judge) oldCache(c *history.Call, r history.Record, cached bool) {
	o := j.offer(keyOf(c), r.Owner)
	if c.Draw != "hot" || !j.healed(settled(c)) {
		return
	}
	if cached {
		j.report.try(OldCache)
	}
	for _, v := range o.saved {
		if v.End < c.Start-cacheAge && o.replaces(v, r) && len(j.keepers(v, during(c))) > 0 {
			j.report.add(OldCache, fmt.Sprintf("version %d of %.8s was replaced %v before", r.Seq, r.Owner, c.Start-v.End), v, c)
			return
		}
	}
}

// hasty checks that overload costs only time. A lookup may then time out, but if it answers, it has all who are due.
// One that runs out of time between pages may give those that it has, with a cursor for the rest.
func (j *judge) hasty(c *history.Call, s standing, has bool) {
	if c.More && c.End-c.Start >= lookupDeadline {
		return
	}
	if !answered(c) || !s.due(c) || s.renewed || !j.overloaded(during(c)) || !j.healed(settled(c)) || len(j.keepers(s.saved, during(c))) == 0 {
		return
	}
	j.report.try(Hasty)
	if !has {
		j.report.add(Hasty, fmt.Sprintf("it settled without the record of node %d", s.saved.Node), s.saved, c)
	}
}

func (s standing) due(c *history.Call) bool { return s.live && s.since <= c.Start-minute }

// draws is how an owner has fared in the lottery for first pages.
type draws struct{ won, expected float64 }

// place judges whether an owner is on a full first page. A senior must be, and any other should have its chance.
func (j *judge) place(o *offer, c *history.Call, s standing, has bool) {
	if !answered(c) || !s.due(c) || s.renewed || len(j.keepers(s.saved, during(c))) == 0 {
		return
	}
	seats, rivals := min(c.Limit, pageSize)/2, j.offers[o.key]
	elders := 0
	for _, rival := range rivals {
		if rival != o && rival.writes[0].Start < s.since+j.skew {
			elders++
		}
	}
	switch {
	case elders < seats:
		j.rate("senior", c, has, c, o.saved[0])
	case c.Limit == pageSize && c.Draw == "skewed" && j.healed(settled(c)):
		// Readers of a hot key share a few draws, so only others count. Every owner that there ever was is taken to compete.
		o.draws.expected += float64(seats) / float64(len(rivals)-seats)
		if has {
			o.draws.won++
		}
	}
}

// lotteries finds owners who were drawn five standard deviations too seldom.
func (j *judge) lotteries() {
	const deviations = 5
	for _, key := range slices.Sorted(maps.Keys(j.offers)) {
		for _, o := range j.offers[key] {
			least := o.draws.expected - deviations*math.Sqrt(o.draws.expected)
			if least <= 0 {
				continue
			}
			j.report.try(Unfair)
			if o.draws.won < least {
				j.report.add(Unfair, fmt.Sprintf("node %d was on %.0f first pages, and not about %.0f", o.owner, o.draws.won, o.draws.expected), o.saved[0])
			}
		}
	}
}
