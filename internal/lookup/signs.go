package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// Any one path may be a liar's, so what paths say of the home counts only when
// enough of them say it.
const (
	// Cramped is the smallest crowd that is out of the ordinary. One honest peer
	// in fifty has it.
	Cramped = 5
	// suspicious is how many cramped paths it takes to look closer.
	suspicious = 3
	// convincing is the fewest paths that can make a majority.
	convincing = 8
)

// note takes what c's answer says about its path.
func (w *Walk) note(c *Candidate) {
	if c.Hot {
		w.hot++
	}
	if c.Path < 0 {
		return
	}
	p := &w.paths[c.Path]
	set(&p.answered, &w.answered)
	p.hot, p.witnessed = p.hot || c.Hot, p.witnessed || c.Home || c.Cached
	if c.Cached || c.Hot {
		// Nearly every path meets some liar in the home, where nobody caches.
		if !w.inHome(c) {
			set(&p.cached, &w.cached)
		}
		return
	}
	var crowds []uint8
	for _, l := range c.leads {
		if w.inHome(l.Candidate) {
			crowds = append(crowds, l.crowd)
		}
	}
	// Only the first word counts: those after it may be the crowd's own.
	if len(crowds) == 0 || p.arrived {
		return
	}
	p.arrived = true
	slices.Sort(crowds)
	for crowd := range min(crowds[(len(crowds)-1)/4], wire.Packed) + 1 {
		w.warned[crowd]++
	}
}

func set(flag *bool, count *int) {
	if !*flag {
		*flag = true
		*count++
	}
}

// Cramped reports whether the home has several times its share of peers. A reader
// can still ask its way through that, but a writer should not count on it.
func (w *Walk) Cramped() bool {
	return w.Crowded() || w.Surrounded() || w.isDenounced() || w.warned[Cramped] >= min(suspicious, len(w.paths)/2+1) && 3*w.warned[Cramped] >= w.warned[0]
}

// Crowded reports whether most paths find the home packed, so that they may well
// meet no honest peer there.
func (w *Walk) Crowded() bool {
	paths := w.warned[wire.Packed]
	if w.plan.Choosy {
		paths = w.warned[Cramped]
	}
	return w.state == Crowded || w.plan.Quorum > 0 && (w.seenPacked || paths >= min(convincing, len(w.paths)/2+1) && 5*paths >= 3*w.warned[0])
}

// survey takes what our own contacts say of the home, which needs no second opinion.
func (w *Walk) survey() {
	inside, packed := 0, 0
	for _, l := range w.self.leads {
		if w.inHome(l.Candidate) {
			if inside++; l.crowd >= wire.Packed {
				packed++
			}
		}
	}
	w.seenPacked, w.direct = packed >= convincing/2 && 2*packed >= inside, inside >= convincing
}

// isUneasy reports whether the region has enough extra peers to wait for every path.
// That takes more where paths are one hop long, so that liars have no short cut.
func (w *Walk) isUneasy() bool { return w.plan.Excess > 1.4 || w.plan.Excess > 1.1 && !w.direct }

// Surrounded reports whether the crowd reaches as far out as our own contacts, so
// that every path may be a liar's from its start.
func (w *Walk) Surrounded() bool {
	cramped := 0
	for _, l := range w.self.leads {
		if l.crowd >= Cramped {
			cramped++
		}
	}
	return w.plan.Quorum > 0 && 4*cramped > len(w.self.leads) && cramped >= convincing
}

// Suspect reports whether enough paths call the home dense for its word to be checked
// against others'. Liars can have that said of any key, but nothing more sure would do:
// at a crowded home honest paths fail, and the walk opens more until liars' are enough.
func (w *Walk) Suspect() bool { return w.warned[Cramped-1] > suspicious }

// Alarmed reports whether the home may be crowded or have been so, in which case
// its word is not enough.
func (w *Walk) Alarmed() bool {
	witnesses, warnings := 0, 0
	for _, c := range w.asked {
		if c.Home && w.inHome(c) {
			if witnesses++; c.Crowded {
				warnings++
			}
		}
	}
	return w.Crowded() || w.Surrounded() || w.isDenounced() || warnings > suspicious && 5*warnings >= 2*witnesses
}

func (w *Walk) isDenounced() bool {
	return w.warned[Cramped] >= convincing && w.areEnough(w.warned[Cramped]) || w.warned[wire.Packed] > suspicious && w.areEnough(w.warned[wire.Packed])
}

// areEnough reports whether the warnings of so many paths are to be believed. Where
// liars may be half of the paths no majority is to be had, and a few must do.
func (w *Walk) areEnough(warnings int) bool {
	return float64(warnings) >= float64(w.warned[0])*min(0.5, 2*(1.4-w.plan.Excess))
}

// FromCaches reports whether most paths have ended at caches. Only then do those
// count as witnesses, so liars cannot cut a walk short by posing as one.
func (w *Walk) FromCaches() bool { return w.cached >= w.convincing() && w.cachesLead() }

// cachesLead reports whether they are most of those that have been answered, however few.
func (w *Walk) cachesLead() bool { return w.cached >= suspicious && 2*w.cached >= w.answered }

// isHot reports whether waiting for the caches is the way to an answer.
// It is not while half a quorum of holders do answer: then liars are crying it.
// Once waiting has not helped twice, it takes more paths than liars have.
func (w *Walk) isHot(home count) bool {
	switch {
	case w.plan.Resigned:
		turnedAway := 0
		for _, p := range w.paths {
			if p.hot && !p.witnessed {
				turnedAway++
			}
		}
		return turnedAway >= convincing && 5*turnedAway >= 3*w.answered
	case 2*home.holders >= w.plan.Quorum && !w.FromCaches():
		return false
	}
	return w.awaitsCaches() || w.hot >= w.convincing() && 2*w.hot >= home.answered
}

// awaitsCaches reports whether enough are still being filled to matter.
func (w *Walk) awaitsCaches() bool {
	return w.hot >= suspicious && 5*w.hot >= 2*w.cached && w.FromCaches()
}

func (w *Walk) convincing() int { return min(convincing, max(w.plan.Quorum, suspicious)) }

// cachesEnd is when paths go on past caches that have turned out to be too few.
func (w *Walk) cachesEnd() time.Time {
	if w.cachesLead() {
		return w.opened.Add(LongWait(w.plan.Patience))
	}
	return w.opened.Add(w.plan.Patience * 3 / 2)
}

// Age returns how old the word of the caches is, leaving out the oldest quarter,
// which liars could otherwise set.
func (w *Walk) Age() time.Duration {
	if !w.FromCaches() {
		return 0
	}
	ages := []int{0}
	for _, c := range w.asked {
		if c.Cached {
			ages = append(ages, c.Age)
		}
	}
	slices.Sort(ages)
	return time.Duration(ages[len(ages)*3/4]) * time.Second
}

// Holders returns how many peers have said that the key belongs on them, and shown it.
func (w *Walk) Holders() (n int) {
	for _, c := range w.asked {
		if c.holder {
			n++
		}
	}
	return n
}

// Deserted reports whether fewer than a quorum have answered from the home itself. Peers
// further out then speak for the key, but need not have its last version.
func (w *Walk) Deserted() bool { return !w.FromCaches() && w.countHome().answered < w.plan.Quorum }

// Scarce reports whether the holders are fewer than a quorum.
func (w *Walk) Scarce() bool { return !w.FromCaches() && w.Holders() < w.plan.Quorum }
