package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A bootstrap peer that speaks of more members than the lists have may be the only honest one, or the only liar.
// So it is not believed, but checked. It names members around a random point of our zone, and we pull the
// announcements there from all of them. Announcements take work, so they prove that the list is short.

const (
	// checkedMembers is the least number that the range of a check is expected to have.
	checkedMembers = 2 * HomeSize
	// checkTime is how long a check pulls from one partner.
	checkTime = 2 * rpc.ReplyWait
	// recheckGap is the time between two calls on bootstrap peers that are heard out, or have long been silent.
	recheckGap = 36 * time.Second
)

// hearOut checks the bootstrap peers whose word the lists do not bear out, once those have stopped filling.
func (j *Joiner) hearOut() {
	b, m := j.book, j.members
	filling := !b.ofAge() && m.Zone.Len() > j.listed+fewNews
	if !j.joined || j.trying || filling {
		return
	}
	for _, g := range b.Guides() {
		if h := b.answered[g.Key]; h != nil && !h.exhausted() && !m.bearOut(h.size) {
			j.check(g.Contact, h)
		}
	}
	// No number of checks ends a voucher's say. The peer stays in doubt until they agree.
	for _, c := range b.reached {
		if !b.settled && b.isVoucher(c.Key) && !b.listsMost() {
			j.check(c, b.answered[c.Key])
		}
	}
	if j.env.Since(j.rechecked) >= recheckGap {
		j.rechecked = j.env.Now()
		j.recheck()
	}
}

// recheck calls on the bootstrap peers that have been silent, and checks one of the others.
// That one may have been a newcomer among Sybils itself when it was heard out.
func (j *Joiner) recheck() {
	b := j.book
	for _, c := range b.longSilent() {
		j.call(c, func() {})
	}
	if j.env.Since(b.started) > youngFor || b.heardVoucher() {
		return
	}
	for _, c := range b.sample(b.reached, 1) {
		if h := b.answered[c.Key]; h.heardOut {
			j.check(c, h)
		}
	}
}

// check asks a bootstrap peer who is where the zone's list is thinnest.
func (j *Joiner) check(c wire.Contact, h *hearing) {
	if h.checking {
		return
	}
	h.checking = true
	h.checks++
	// A peer that gives no size has yet to join. One that has been heard out must speak of many more members than it did.
	disproved := 0.0
	if h.heardOut && j.book.settled {
		disproved = h.size / plausibleShare
	}
	part, _ := j.members.thinnestPart(h.size)
	find := &wire.Find{Point: part.Pick(j.env.Rand), IPv6: j.ep.Families.Usable[wire.IPv6]}
	j.ep.Call(&j.job, c, find, rpc.ReplyWait, func(reply *wire.Packet) {
		found, ok := rpc.BodyOf[*wire.Found](reply)
		if !ok && !h.heardOut {
			h.missed++
		}
		if !ok || float64(found.Size) <= disproved || j.members.bearOut(float64(found.Size)) {
			h.checking = false
			return
		}
		size, partners := j.members.size, j.usable(found.Contacts)
		if found.Whole {
			partners = append(partners, c)
		}
		j.pullAround(find.Point, partners, func(informants, finished []wire.Contact) {
			h.matched = found.Whole && len(informants) == 0 && slices.Contains(finished, c)
			j.checked(h, size, informants)
			j.book.review()
		})
	})
}

// usable returns those of a list of names whom we could ask. That some are listed shows nothing:
// a few honest members among many Sybils are seldom drawn as partners.
func (j *Joiner) usable(names []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(j.book.sample(names, HomeSize), func(c wire.Contact) bool {
		return !j.env.Rules.Allows(c.Addr) || !j.ep.Families.Usable[wire.IPOf(c.Addr)] || c.Key == j.env.Self.Key
	})
}

// pullAround compares the list around a point with each of partners. If that makes it a third longer, which joins
// do not explain, done is given those who have answered. Otherwise it is given none. It is also given
// those who had nothing left to send.
func (j *Joiner) pullAround(at keyspace.Point, partners []wire.Contact, done func(informants, spent []wire.Contact)) {
	if len(partners) == 0 {
		done(nil, nil)
		return
	}
	m := j.members
	around := at.Subtree(max(m.zoneDepth(), math.Ilogb(max(m.size/checkedMembers, 1))))
	before, left := m.Zone.Count(around), len(partners)
	var informants, finished []wire.Contact
	for _, c := range partners {
		s := session{list: &m.Zone, partner: c, rest: around, deadline: j.env.Now().Add(checkTime), visit: true}
		j.gossip.pull(s, func(p pulled) {
			if p.answered {
				informants = append(informants, c)
			}
			if p.finished {
				finished = append(finished, c)
			}
			left--
			switch {
			case left > 0:
			case m.Zone.Count(around) > before+before/3+fewNews:
				done(informants, finished)
			default:
				done(nil, finished)
			}
		})
	}
}

// checked ends a check that began with lists of the given size.
// If it has shown that those are an island, the peer joins again, through the informants too.
func (j *Joiner) checked(h *hearing, size float64, informants []wire.Contact) {
	h.checking = false
	if len(informants) == 0 {
		h.idle++
		return
	}
	h.idle, h.heardOut = 0, false
	j.suspect(size)
	j.informants = j.book.sample(informants, entrances/2)
	j.env.Reset(&j.timer, 0)
}

// suspect notes the size of lists that may be an island, since a bootstrap peer has answered late or has shown more.
func (j *Joiner) suspect(size float64) { j.suspected = cmp.Or(j.suspected, size) }

// noticeRescue calls Rescued if the lists have since become half as long again, by whatever way.
func (j *Joiner) noticeRescue() {
	m := j.members
	if j.book.settledFor() > guidedFor+youngFor {
		j.suspected = 0
	}
	if j.suspected > 0 && m.passes() == FullPasses && m.size > j.suspected*3/2+fewNews {
		j.suspected = 0
		j.Rescued(j.book.started)
	}
}
