package check

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// pointer reports whether the key is a pointer's.
func (k *key) pointer() bool { return len(k.publishes) > 0 && k.publishes[0].Record.Value != 0 }

// judgeValue holds a pointer's value against those that its owner was asked to set. The other rules go by numbers,
// and would not see an owner's node sign a value of its own making, or an old one under a new number.
func (o *owner) judgeValue(r *history.Record, during history.Call, violates func(rule, string, ...fmt.Stringer)) {
	i := slices.IndexFunc(o.offers, func(p publish) bool { return p.Record.Value == r.Value && p.Start <= during.End })
	if i < 0 {
		r.Forged = true
		violates(forged, fmt.Sprintf("the seq %d returned has a value that owner %d was never given", r.Seq, r.Owner))
		return
	}
	set := o.offers[i]
	for _, v := range o.versions {
		if set.End < v.Start && v.Record.Seq < r.Seq {
			what := fmt.Sprintf("owner %d's seq %d has a value from before its seq %d", r.Owner, r.Seq, v.Record.Seq)
			violates(rollback, what, set, v.publish)
			return
		}
	}
}

// valueIn reads a pointer's value from the signed part of its record, and reports whether there is one.
func valueIn(body []byte) (value []byte, ok bool) {
	const (
		hasIPv4, hasIPv6 = 4, 8
		user, ended      = 1, 0
		timeSize         = 6
	)
	rest := body
	take := func(n int) (taken []byte) {
		n = min(n, len(rest))
		taken, rest = rest[:n], rest[n:]
		return taken
	}
	next := func() int { return int(number(take(1))) }

	take(issuedAt + timeSize)
	if body[flagsAt]&hasIPv4 != 0 {
		take(4 + 2)
	}
	if body[flagsAt]&hasIPv6 != 0 {
		take(16 + 2)
	}
	for len(rest) > 0 {
		head := next()
		take(timeSize)
		if head%16 == ended {
			continue
		}
		take(timeSize)
		var piece []byte
		for range next() {
			own, shared := next(), next()
			piece = slices.Concat(take(own), piece[max(len(piece)-shared, 0):])
			value = append(value, piece[min(1, len(piece)):]...)
		}
		return value, head/16 == user // No other writer has a say in a pointer.
	}
	return nil, false
}
