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
	// fewestLotteries is how many must share a key's pages. A hot key has four groups of caches or more, of which one may fail.
	fewestLotteries = 3
)

// A chance counts places on pages, and how many a fair lottery would have given on average.
type chance struct{ got, due float64 }

func (c chance) tooFew() bool  { return c.got < c.due-deviations*math.Sqrt(c.due) }
func (c chance) tooMany() bool { return c.got > c.due+deviations*math.Sqrt(c.due)+deviations }

// judgeChances weighs the places beyond the seniors', over all of a key's full pages. Each honest owner must get
// an equal share of those that go to stored records, and the attackers together no more than theirs. A key counts once.
//
// Readers of a cache share its lottery, so their pages are not independent draws. Pages with the same cursor have the weight of one between them.
func (k *key) judgeChances(n *network) {
	var full, sample []*lookup
	for i := range k.lookups {
		if l := &k.lookups[i]; l.Page == 0 && len(l.Records) >= l.limit() && n.healed(l.Start-grace, l.End) {
			full = append(full, l)
		}
	}
	if len(full) == 0 {
		return
	}
	readers, most := map[uint32]int{}, 0
	for part := range slices.Chunk(full, 1+len(full)/sampledPages) {
		// A padded page was not drawn by lottery, and is counted under its own rule.
		if l := part[0]; !l.padded {
			if sample = append(sample, l); l.Cursor != 0 {
				readers[l.Cursor]++
				most = max(most, readers[l.Cursor])
			}
		}
	}
	var attackers, latecomers chance
	honest := make([]chance, len(k.queue.owners))
	for _, l := range sample {
		k.queue.weigh(l, pageOf(n, l), allowance(n.liarsAround(k.point, l.Call)), ratio(1, max(readers[l.Cursor], 1)), honest, &attackers)
	}
	// A few shared lotteries say little about any one owner, and still much about half of them.
	for _, c := range honest[len(honest)/2:] {
		latecomers.got, latecomers.due = latecomers.got+c.got, latecomers.due+c.due
	}
	var what string
	switch i := slices.IndexFunc(honest, chance.tooFew); {
	case i >= 0:
		what = fmt.Sprintf("owner %d was on %.0f first pages of key %d, where an equal chance gives %.0f", k.queue.owners[i].id, honest[i].got, k.id, honest[i].due)
	case most > 1 && latecomers.tooFew():
		what = fmt.Sprintf("the later half of the owners had %.0f places on first pages of key %d, where an equal chance gives %.0f", latecomers.got, k.id, latecomers.due)
	case attackers.tooMany():
		what = fmt.Sprintf("attackers' stored records had %.0f places on first pages of key %d, where an equal chance gives %.0f", attackers.got, k.id, attackers.due)
	case chance{float64(most), ratio(len(sample), fewestLotteries)}.tooMany():
		what = fmt.Sprintf("one lottery drew %d of %d first pages of key %d", most, len(sample), k.id)
	default:
		return
	}
	last := full[len(full)-1]
	k.violates(unfair, last.End, what, last)
}

// weigh adds one page to the chances. Owners that may or may not be held count against the honest
// owners' due and not against the attackers', so neither is held to more than is certain.
func (q queue) weigh(l *lookup, p page, allowed int, weight float64, honest []chance, attackers *chance) {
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
		if honest[i].due += weight * ratio(places, possible-p.seniors()); p.has(q.owners[i].id) {
			honest[i].got += weight
		}
	}
	attackers.got += weight * float64(got-seniors)
	attackers.due += weight * min(ratio(places, max(planted+len(due)-p.seniors(), 1)), 1) * float64(planted-seniors)
}
