package verdict

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

func (j *judge) lookup(c *history.Call) {
	before := j.report.count
	var page []history.Record
	cached := j.cached(c)
	for _, r := range c.Records {
		if !j.genuine(c, r) {
			continue
		}
		j.expired(c, r)
		j.rollback(c, r)
		if r.Settled() {
			j.stale(c, r)
			j.oldCache(c, r, cached)
			j.revived(c, r)
			page = append(page, r)
		}
	}
	j.noteUnconfirmed(c)
	if c.Packets > 5000*max(c.Pages, 1) {
		j.report.note("lookups that cost over 5,000 packets", c)
	}
	if j.interrupted(c) {
		return
	}
	right := answered(c) && j.report.count == before
	right = j.presence(c, page) && right
	if c.Op == history.Locate {
		j.located(c, page, right)
	} else {
		j.found(c, page, right)
	}
}

// genuine holds a record to its signature, to the key that was asked, and to what its owner was asked to say.
func (j *judge) genuine(c *history.Call, r history.Record) bool {
	j.report.try(Forged)
	why := j.forgery(c, r)
	if why != "" {
		j.report.add(Forged, fmt.Sprintf("the record of %.8s %s", r.Owner, why), c)
	}
	return why == ""
}

func (j *judge) forgery(c *history.Call, r history.Record) string {
	signed := j.open(r)
	_, member := j.number[r.Owner]
	switch {
	case signed.err != nil:
		return "is invalid: " + signed.err.Error()
	case signed.Key != keyOf(c) || !member:
		return "is for another key, or by a stranger"
	case signed.Owner != r.Owner || signed.Seq != r.Seq || signed.Expires != r.Expires.UnixMilli() || !slices.Equal(signed.Addresses, r.Addresses):
		return "is not shown as it was signed"
	case signed.Renewal != r.Renewal:
		return "is not shown as it was signed"
	case signed.Withdrawn != (c.Op == history.Withdraw):
		return "is a withdrawal where it should not be, or the other way round"
	case c.Op == history.Locate || c.Op == history.Withdraw:
		return ""
	}
	o := j.offer(signed.Key, r.Owner)
	if o == nil || o.origin(r) == nil || o.origin(r).Start > r.At {
		return "says what its owner was never asked to"
	}
	for _, v := range o.saved {
		if version(v).Compare(r) == 0 && !bytes.Equal(version(v).Signed, r.Signed) {
			return fmt.Sprint("differs from the one with its number in call ", v.ID)
		}
	}
	return ""
}

// expired goes by the client's clock. A node may be frozen with its answer half sent, and is then judged by the start.
func (j *judge) expired(c *history.Call, r history.Record) {
	j.report.try(Expired)
	returned := max(c.Start, r.At-lag-j.stall(c.Node, during(c)))
	if j.interrupted(c) {
		returned = c.Start
	}
	if late := returned + j.processAt(c.Node, c.Start).Clock - j.when(r.Expires); late >= 0 {
		j.report.add(Expired, fmt.Sprintf("the record of %.8s had expired %v before", r.Owner, late), c)
	}
}

func (j *judge) rollback(c *history.Call, r history.Record) {
	tried := false
	for _, seen := range j.shown[sighting{c.Node, keyOf(c), r.Owner}] {
		earlier := seen.At < c.Start || seen.call == c && seen.At < r.At
		harmless := tried && seen.Compare(r) <= 0 && !c.Writes()
		if !earlier || harmless {
			continue
		}
		if !j.remembers(c.Node, seen.call.Start, c.Start) || !j.remembers(c.Node, seen.At, c.Start) {
			continue
		}
		if !tried {
			j.report.try(Rollback)
		}
		tried = true
		reused := c.Writes() && seen.call != c && seen.Seq == r.Seq
		if seen.Compare(r) > 0 || reused {
			j.report.add(Rollback, fmt.Sprintf("the record of %.8s went from %d to %d", r.Owner, seen.Seq, r.Seq), seen.call, c)
			return
		}
	}
}

func (j *judge) stale(c *history.Call, r history.Record) {
	o := j.offer(keyOf(c), r.Owner)
	if o == nil {
		return
	}
	promised := j.healed(settled(c))
	if promised && len(o.saved) > 1 && o.saved[1].End < c.Start-minute {
		j.report.try(Stale)
	}
	var note string
	var newer *history.Call
	for _, v := range o.saved {
		switch {
		case v.End > c.Start || !o.replaces(v, r):
		case !promised || v.End > c.Start-minute:
			note, newer = "old versions returned within a minute of an update or an outage", v
		case len(j.keepers(v, during(c))) == 0 && (!v.Renew || !j.keeps(v.Node, v, during(c))):
			note, newer = "stale versions excused, as no signer was left", v
		default:
			j.report.add(Stale, fmt.Sprintf("version %d of %.8s was replaced %v before", r.Seq, r.Owner, c.Start-v.End), v, c)
			return
		}
	}
	if newer != nil {
		j.report.note(note, newer, c)
	}
}

// revived finds an offer that its owner has signed anew after it was withdrawn or changed.
func (j *judge) revived(c *history.Call, r history.Record) {
	o := j.offer(keyOf(c), r.Owner)
	if o == nil {
		return
	}
	origin := o.origin(r)
	if origin.Renew {
		j.report.try(Revived)
	}
	for _, v := range slices.Backward(o.saved) {
		if v.Start < origin.End || o.replaces(v, r) {
			continue
		}
		if !j.remembers(o.owner, v.End, c.End) {
			j.report.note("withdrawn or changed offers returned, that an owner on an old disk had signed anew", origin, v, c)
			return
		}
		j.report.add(Revived, fmt.Sprintf("version %d of %.8s repeats an offer that had been replaced", r.Seq, r.Owner), origin, v, c)
		return
	}
}

// found judges whether a lookup has all that it should.
func (j *judge) found(c *history.Call, page []history.Record, right bool) {
	room := c.Op == history.Browse || len(page) < c.Limit
	evidence, expected := []*history.Call{c}, false
	for _, o := range j.offers[keyOf(c)] {
		s, owner := j.standing(o, c), j.h.Nodes[o.owner].Peer
		has := slices.ContainsFunc(page, func(r history.Record) bool { return r.Owner == owner })
		if has || room {
			j.lost(o, c, s, has || j.answersUnconfirmed(c, owner))
			j.denied(o, c, s, has)
			j.hasty(c, s, has)
			j.unfindable(o, c, page)
		}
		if !room {
			j.place(o, c, s, has)
		}
		if !s.live {
			continue
		}
		if j.lastSeen[[2]string{o.key, owner}] < c.Start && len(j.keepers(s.saved, during(c))) == 0 && !j.renews(s.saved, c) && !has {
			j.report.note("misses excused, as no signer was left and the record was never seen again", s.saved, c)
			continue
		}
		expected = true
		if !has && room && (len(page) == 0 || s.since <= c.Start-minute) {
			evidence, right = append(evidence, s.saved), false
		}
	}
	if !expected && len(page) == 0 {
		j.rate("absent", c, right, c)
		return
	}
	if answered(c) && len(evidence) > 1 {
		kind := "settled answers that lacked a live record, "
		if c.More {
			kind = "answers with a cursor for more that lacked a live record, "
		}
		j.report.note(kind+j.circumstance(c, evidence[1:]), evidence...)
	}
	j.rate(c.Draw, c, right, evidence...)
	if j.h.Nodes[c.Node].NAT {
		j.rate("nat", c, right, evidence...)
	}
}

// circumstance says how much excuse a lookup had for missing some versions.
func (j *judge) circumstance(c *history.Call, missed []*history.Call) string {
	if j.healed(settled(c)) {
		return "after a calm minute"
	}
	if slices.ContainsFunc(missed, func(v *history.Call) bool { return j.withinReach(c.Node, v, during(c)) }) {
		return "near an outage, with a signer in reach"
	}
	return "near an outage, with no signer in reach"
}

// lost keeps count of an offer's misses. Like the lab, it wants five of them in the minute.
func (j *judge) lost(o *offer, c *history.Call, s standing, has bool) {
	if !s.live || s.renewed || !j.healed(during(c)) {
		return
	}
	keepers := len(j.keepers(s.saved, during(c)))
	if keepers > 0 {
		j.report.try(Lost)
	}
	if keepers == 1 {
		j.report.note("records looked up that were down to one signer", s.saved, c)
	}
	if has {
		o.misses = nil
		return
	}
	excused := func(miss *history.Call) bool {
		since := span{miss.Start, c.End}
		return miss.Start < s.since || !j.healed(since) || len(j.keepers(s.saved, since)) == 0
	}
	// The misses are kept in order of their starts, since whatever excuses one excuses all before it.
	at := len(o.misses)
	for at > 0 && o.misses[at-1].Start > c.Start {
		at--
	}
	o.misses = slices.Insert(o.misses, at, c)
	for len(o.misses) > 0 && excused(o.misses[0]) {
		o.misses = o.misses[1:]
	}
	if !o.lost && len(o.misses) >= 5 && c.Start-o.misses[0].Start >= minute {
		o.lost = true
		j.report.add(Lost, fmt.Sprintf("%d lookups in a row missed the record of node %d", len(o.misses), o.owner), s.saved, o.misses[0], c)
	}
}

// located expects an open peer's present address, once it and the network have had a minute.
func (j *judge) located(c *history.Call, page []history.Record, right bool) {
	n := j.number[c.Key]
	if j.h.Nodes[n].NAT || !throughout(j.up[n], settled(c)) || !j.healed(settled(c)) {
		return
	}
	port := fmt.Sprint("/udp/", j.processAt(n, c.Start).Port)
	j.rate(c.Draw, c, right && len(page) == 1 && slices.ContainsFunc(page[0].Addresses, func(a string) bool { return strings.HasSuffix(a, port) }), c)
}

func (j *judge) rate(class string, c *history.Call, right bool, evidence ...*history.Call) {
	switch {
	case !j.healed(during(c)) || j.suffers(c.Node, during(c), history.Fill):
		class += ", in outages"
	case j.overloaded(during(c)):
		class += ", overloaded"
	}
	wait := (c.End - c.Due) / time.Duration(max(c.Pages, 1))
	if !right {
		wait = never
	}
	j.report.sample(class, wait, wait == never || c.Reads() && wait > slowLookup, evidence)
}
