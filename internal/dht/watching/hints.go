package watching

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// This file decides when one holder's word is acted on. That is enough, since it may be the only honest one. But
// a holder whose hints have led to nothing waits longer each time, and all of a peer's watches together may waste only
// so many lookups. Hints only make a lookup come sooner: nothing here holds up one that a probe calls for.

// penalties is how long after the last lookup a holder is heeded, by how many of its hints in a row were in vain.
var penalties = [...]time.Duration{0, 2 * time.Second, time.Minute, 30 * time.Minute, 12 * time.Hour}

const (
	// So many holders who have never been wrong are believed. On the word of fewer, a peer wastes one lookup in
	// wasteGap, after a burst.
	several, wasteGap, wasteBurst = 4, 80 * time.Second, 30
	// The lookups of one watch are leastGap apart, and steadyGap once a burst is used up.
	leastGap, steadyGap, burst = 200 * time.Millisecond, 5 * time.Second, 100
	// maxHinters bounds those that one watch keeps track of.
	maxHinters = 256
)

type hints struct {
	hinters []*hinter
	// lookedAt is when the last lookup began, and lookingUntil the deadline of one that is called for or under way.
	lookedAt, lookingUntil time.Time
	pace                   timer.Bucket
	// onCredit says that this round has been charged as wasted, until it brings news.
	onCredit bool
	// due tells the callers of the pending hints.
	due timer.Timer
}

// A hinter is a holder who has said that it has a version which the watch has not seen.
type hinter struct {
	holder keyspace.Point
	// onPage says whether its hints are about owners on a page. An honest holder can be wrong about who belongs there,
	// so it has a second record for those hints, and is still believed when an owner on the page changes or leaves.
	onPage bool
	// version is its last hint, which is pending until a lookup begins.
	version record.Version
	pending bool
	// vain counts its hints in a row that no lookup has borne out.
	vain int
}

func (w *watch) takeHint(holder keyspace.Point, version record.Version) {
	onPage := w.shows(version.Owner)
	i := slices.IndexFunc(w.hinters, func(h *hinter) bool { return h.holder == holder && h.onPage == onPage })
	if i < 0 {
		w.hinters = append(w.hinters[max(len(w.hinters)+1-maxHinters, 0):], &hinter{holder: holder, onPage: onPage})
		i = len(w.hinters) - 1
	}
	if w.hinters[i].version == version && w.isLooking() {
		return // A notice comes by two ways.
	}
	w.hinters[i].version, w.hinters[i].pending = version, true
	w.schedule()
}

// isOld reports whether a notice of v comes too late to be news.
func (w *watch) isOld(v record.Version) bool {
	// A large key's page does not show a withdrawal. It only lacks the owner.
	borneOut := func(h *hinter) bool { return h.version == v && !h.pending && h.vain == 0 }
	return w.knows(v) || (!w.shows(v.Owner) && slices.ContainsFunc(w.hinters, borneOut))
}

// schedule sets the time at which the callers are told of the pending hints.
func (w *watch) schedule() {
	vain := len(penalties)
	for _, h := range w.hinters {
		if h.pending {
			vain = min(vain, h.vain)
		}
	}
	if vain == len(penalties) {
		w.env.Stop(&w.due)
		return
	}
	now := w.env.Now()
	wait := max(penalties[vain], leastGap) - now.Sub(w.lookedAt)
	w.env.Reset(&w.due, max(wait, w.waitForCredit(), w.pace.Owed(now)-burst*steadyGap, w.lookingUntil.Sub(now), 0))
}

// doubtful reports whether the pending hints may all be lies.
func (w *watch) doubtful() bool {
	blameless := map[keyspace.Point]bool{}
	for _, h := range w.hinters {
		if h.pending && h.vain == 0 {
			blameless[h.holder] = true
		}
	}
	return len(blameless) < several
}

func (w *watch) waitForCredit() time.Duration {
	if !w.doubtful() {
		return 0
	}
	return w.waste.Owed(w.env.Now()) - wasteBurst*wasteGap
}

// heed acts on the pending hints, unless another watch has just taken the credit for that.
func (w *watch) heed() {
	if w.waitForCredit() > 0 {
		w.schedule()
		return
	}
	w.tellCallers()
	w.pace.Spend(w.env.Now(), steadyGap)
	w.onCredit = w.doubtful()
	if w.onCredit {
		w.waste.Spend(w.env.Now(), wasteGap)
	}
}

// putHintsToTest counts the pending hints as vain, until the lookup that now begins has borne them out.
func (w *watch) putHintsToTest() {
	w.lookedAt = w.env.Now()
	for _, h := range w.hinters {
		if h.pending {
			h.pending, h.vain = false, min(h.vain+1, len(penalties)-1)
		}
	}
}

// weighHints clears the hinters whom a changed page has borne out, and reports whether there were any.
func (w *watch) weighHints() (foretold bool) {
	if w.onCredit {
		w.onCredit = false
		w.waste.Spend(w.env.Now(), -wasteGap)
	}
	// An owner's absence bears out only a hint that came before the lookup. A later one may tell of its return.
	gone := map[record.Version]bool{}
	for _, h := range w.hinters {
		if h.onPage && !h.pending && !w.shows(h.version.Owner) {
			gone[h.version] = true
		}
	}
	for _, h := range w.hinters {
		if w.knows(h.version) || gone[h.version] {
			foretold = foretold || h.pending || h.vain > 0
			h.pending, h.vain = false, 0
		}
	}
	return foretold
}
