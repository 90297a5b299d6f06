package check

import (
	"fmt"
	"math"
	"slices"
)

const (
	// sampledPages is about how many of a key's full pages are weighed, at most. Each costs a pass over its owners.
	sampledPages = 4096
	// deviations is by how many standard deviations a count must be off. Chance does that less than once in a million times.
	deviations = 5
)

// A chance counts places on pages, and how many a fair lottery would have given on average.
type chance struct{ got, due float64 }

func (c chance) tooFew() bool  { return c.got < c.due-deviations*math.Sqrt(c.due) }
func (c chance) tooMany() bool { return c.got > c.due+deviations*math.Sqrt(c.due)+deviations }

// judgeChances weighs the places beyond the seniors', over all of a key's full pages. Each honest owner must get
// an equal share of those that go to stored records, and the attackers together no more than theirs. A key counts once.
func (k *key) judgeChances(n *network) {
	var full []*lookup
	for i := range k.lookups {
		if l := &k.lookups[i]; l.Page == 0 && len(l.Records) >= l.limit() && n.healed(l.Start-grace, l.End) {
			full = append(full, l)
		}
	}
	if len(full) == 0 {
		return
	}
	var attackers chance
	honest := make([]chance, len(k.queue.owners))
	for part := range slices.Chunk(full, 1+len(full)/sampledPages) {
		// A padded page was not drawn by lottery, and is counted under its own rule.
		if l := part[0]; !l.padded {
			k.queue.weigh(l, pageOf(n, l), allowance(n.liarsAround(k.point, l.Call)), honest, &attackers)
		}
	}
	last := full[len(full)-1]
	if i := slices.IndexFunc(honest, chance.tooFew); i >= 0 {
		k.violates(unfair, last.End, fmt.Sprintf("owner %d was on %.0f first pages of key %d, where an equal chance gives %.0f",
			k.queue.owners[i].id, honest[i].got, k.id, honest[i].due), last)
	} else if attackers.tooMany() {
		k.violates(unfair, last.End, fmt.Sprintf("attackers' stored records had %.0f places on first pages of key %d, where an equal chance gives %.0f",
			attackers.got, k.id, attackers.due), last)
	}
}

// weigh adds one page to the chances. Owners that may or may not be held count against the honest
// owners' due and not against the attackers', so neither is held to more than is certain.
func (q queue) weigh(l *lookup, p page, allowed int, honest []chance, attackers *chance) {
	var due []int
	possible, planted, seniors := 0, 0, 0
	for i := range q.owners {
		o := &q.owners[i]
		if !o.mayBeHeld(l.Call) {
			continue
		}
		if possible++; o.due(l.Call) != nil {
			due = append(due, i)
		} else if o.honest == nil {
			if planted++; planted+len(due) <= p.seniors() {
				seniors++
			}
		}
	}
	// Liars can spend their allowance on stored records as well as on others, and those places were not drawn.
	got := q.planted(l, p)
	got -= max(min(allowed-(len(p.attackers)-got), got-seniors), 0)
	places := len(p.honest) + got - p.seniors()
	if places <= 0 || possible <= p.seniors() {
		return
	}
	for _, i := range due {
		if honest[i].due += ratio(places, possible-p.seniors()); p.has(q.owners[i].id) {
			honest[i].got++
		}
	}
	attackers.got += float64(got - seniors)
	attackers.due += min(ratio(places, max(planted+len(due)-p.seniors(), 1)), 1) * float64(planted-seniors)
}
