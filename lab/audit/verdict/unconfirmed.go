package verdict

import (
	"slices"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// unconfirmed returns the records that came with a time-out.
func unconfirmed(c *history.Call) []history.Record {
	return slices.DeleteFunc(slices.Clone(c.Records), func(r history.Record) bool { return !r.Unconfirmed })
}

func (j *judge) noteUnconfirmed(c *history.Call) {
	if len(unconfirmed(c)) == 0 {
		return
	}
	when := "within 5 s"
	if c.End-c.Due > slowLookup {
		when = "after over 5 s"
	}
	j.report.note("time-outs that showed unconfirmed records "+when+", for the reason "+c.Reason, c)
}

// answersUnconfirmed reports whether an unconfirmed record shows that an owner's is not lost. It does only if most of
// the members that are now closest to the key have been away. No play is long enough for an absence to be over, and the
// joins before the first call do not count.
func (j *judge) answersUnconfirmed(c *history.Call, owner string) bool {
	if !slices.ContainsFunc(c.Records, func(r history.Record) bool { return r.Unconfirmed && r.Owner == owner }) {
		return false
	}
	const homeSize = 24
	isMember := func(n int) bool { return !j.h.Nodes[n].NAT && throughout(j.up[n], during(c)) }
	home, away := j.nearest(keyOf(c), homeSize, isMember), 0
	for _, n := range home {
		if !throughout(j.up[n], span{j.h.Calls[0].Start, c.End}) {
			away++
		}
	}
	return 2*away > len(home)
}
