package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// presence checks what an answer says of who is online. It reports whether the answer leads to someone who is, if
// anyone who is due has been running for a minute.
func (j *judge) presence(c *history.Call, page []history.Record) bool {
	if !c.Online {
		return true
	}
	for _, r := range page {
		n, said := j.number[r.Owner], string(r.Online)
		if !slices.ContainsFunc(j.running[n], span{c.Start - linger - lag, c.End}.overlaps) {
			j.report.try(FalseOnline)
			if said == "true" {
				j.report.add(FalseOnline, fmt.Sprintf("node %d had not run for %v", n, linger), c)
			}
		}
		if throughout(j.up[n], settled(c)) && j.healed(settled(c)) {
			j.report.try(FalseOffline)
			if said == "false" {
				j.report.add(FalseOffline, fmt.Sprintf("node %d had been running for a minute", n), c)
			}
			j.rate("presence", c, said == "true", c)
		}
	}
	return len(page) > 0 && string(page[0].Online) == "true" || !j.healed(settled(c)) ||
		!slices.ContainsFunc(j.offers[keyOf(c)], func(o *offer) bool { return j.standing(o, c).due(c) && throughout(j.up[o.owner], settled(c)) })
}

func presenceRudeness(c *history.Call) string {
	rank := func(r history.Record) int { return slices.Index([]string{"true", "null", "false"}, string(r.Online)) }
	switch {
	case !c.Online || len(unconfirmed(c)) > 0:
	case slices.ContainsFunc(c.Records, func(r history.Record) bool { return rank(r) < 0 }):
		return "a record does not say whether its owner is online"
	case !slices.IsSortedFunc(c.Records, func(a, b history.Record) int { return cmp.Compare(rank(a), rank(b)) }):
		return "those who are online do not come first, or those who are not last"
	}
	return ""
}
