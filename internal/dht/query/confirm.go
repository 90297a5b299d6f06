package query

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
)

// Liars always have a page ready. Honest caches lack theirs while the group is new, or while their fills fail.
// So where some caches lack the page, those may be all the honest ones, or they may be liars who only say so.
// The larger side is far more likely to be the honest one, and a reader asks further groups until its lead leaves
// no doubt. docs/design/odds.md has the chance of an error.

// fewLacking caches without the page are hardly ever all the honest ones who answer, however many IDs have been placed.
const fewLacking = 3

// One such group needs the lead of a quorum, or clearLead after the reader has met cold ones.
// Several must add up to sureLead.
const clearLead, sureLead = 16, 14

// mostDebt is how far cold groups can take the lead below zero. More would cost time, and add little safety.
const mostDebt = 5

// fillTime is how long a fill takes while a crowd of readers is arriving.
const fillTime = time.Second

// A confirmation is what the groups that a reader has settled on add up to. The zero value is ready.
type confirmation struct {
	// salts are those of the groups.
	salts []uint32
	// lead is by how many their caches with the page have outnumbered those without.
	lead int
}

// add takes a group that has been heard out, and reports whether some honest cache has surely shown its page by now.
func (c *confirmation) add(salt uint32, warm, lacking int) (sure bool) {
	if lacking == 0 {
		return true // Every honest cache that was heard has the page, as in a home.
	}
	if lacking <= fewLacking && warm-lacking >= clearLead {
		return true
	}
	if slices.Contains(c.salts, salt) {
		return false
	}
	c.salts, c.lead = append(c.salts, salt), c.lead+warm-lacking
	if len(c.salts) == 1 {
		return lacking <= fewLacking && c.lead >= lookup.Quorum
	}
	return c.lead >= sureLead
}

// leave takes a group that has failed. If that was cold, others are more likely to be so too.
func (c *confirmation) leave(warm, lacking int) {
	c.lead = max(c.lead-max(lacking-warm, 0), -mostDebt)
}

// mostlyWarm reports whether enough of a group have the page for it to count at all.
func mostlyWarm(warm, lacking int) bool { return warm > lacking && lacking < tooMany }

// confirmed takes the group that has just been settled, and reports whether the reader may go by what it has heard.
func (g *Reading) confirmed() bool {
	warm, filling, idle := g.tally.caches()
	return g.detour.confirmation.add(g.tally.page.Salt, warm, filling+idle)
}

// awaitsFills reports whether a group in doubt is worth waiting in. During a rush the others have no room to spare, and
// it costs far less to ask again those who are filling. Liars can say so in every group, so it is done in only one.
func (g *Reading) awaitsFills() bool {
	d := &g.detour
	warm, filling, idle := g.tally.caches()
	first := d.rush && len(d.confirmation.salts) == 0
	if !first || filling == 0 || g.env.Since(d.visited) >= fillTime {
		return false
	}
	trial := confirmation{lead: d.confirmation.lead}
	return mostlyWarm(warm, filling+idle) && !trial.add(g.tally.page.Salt, warm, filling+idle)
}

// askFurtherGroup goes on to a group that has not been counted, or home if there is none. A later page has only one.
func (g *Reading) askFurtherGroup() {
	slots := g.furtherSlots()
	if len(slots) == 0 || g.tally.page.After > 0 || g.overdue() {
		g.goHome()
		return
	}
	untried := slices.IndexFunc(slots, func(slot int) bool { return g.detour.tried&(1<<slot) == 0 })
	g.startOver(true)
	g.visitGroup(slots[max(untried, 0)])
}

// furtherSlots returns those of the groups that have not been counted. The open ones come first, in random order,
// since a group that is asked before its turn adds to the holders' load.
func (g *Reading) furtherSlots() []int {
	d := &g.detour
	slots := g.env.Rand.Perm(d.open)
	for slot := d.open; slot < d.groups; slot++ {
		slots = append(slots, slot)
	}
	return slices.DeleteFunc(slots, func(slot int) bool {
		return slices.Contains(d.confirmation.salts, SaltAt(g.env.Now(), slot))
	})
}
