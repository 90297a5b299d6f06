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
	// fewCaches is the fewest paths whose caches are worth waiting for.
	fewCaches = 3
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
	if len(crowds) > 0 && !p.voted {
		slices.Sort(crowds)
		p.voted, p.crowd = true, crowds[(len(crowds)-1)/4]
	}
}

func set(flag *bool, count *int) {
	if !*flag {
		*flag = true
		*count++
	}
}

// warnings returns how many paths give the home at least the given crowd.
func (w *Walk) warnings(crowd uint8) int {
	return w.countPaths(func(p *path) bool { return p.crowd >= crowd })
}

// Cramped reports whether a third of the paths give the home several times its share
// of peers. Readers and writers then use the salted homes too.
func (w *Walk) Cramped() bool { return w.Crowded() || 3*w.warnings(Cramped) > len(w.paths) }

// Crowded reports whether most paths find the home packed, so that they may well
// meet no honest peer there.
func (w *Walk) Crowded() bool {
	crowd := uint8(wire.Packed)
	if w.plan.Choosy {
		crowd = Cramped
	}
	return w.state == Crowded || w.plan.Quorum > 0 && 2*w.warnings(crowd) > len(w.paths)
}

// Alarmed reports whether the home is cramped, or its holders say that it lately was.
func (w *Walk) Alarmed() bool {
	witnesses, warnings := 0, 0
	for _, c := range w.asked {
		if c.Home && w.inHome(c) {
			if witnesses++; c.Crowded {
				warnings++
			}
		}
	}
	return w.Cramped() || warnings > 3 && 5*warnings >= 2*witnesses
}

func (w *Walk) isPacked(l lead) bool { return l.crowd >= wire.Packed }

// FromCaches reports whether most paths have ended at caches. Only then do those
// count as witnesses, so liars cannot cut a walk short by posing as one.
func (w *Walk) FromCaches() bool { return w.cached >= w.convincing() && w.cachesLead() }

// cachesLead reports whether they are most of those that have been answered, however few.
func (w *Walk) cachesLead() bool { return w.cached >= fewCaches && 2*w.cached >= w.answered }

// isHot reports whether waiting for the caches is the way to an answer.
// It is not while half a quorum of holders do answer: then liars are crying it.
func (w *Walk) isHot(home count) bool {
	if 2*home.holders >= w.plan.Quorum && !w.FromCaches() {
		return false
	}
	return w.hot >= fewCaches && w.FromCaches() || w.hot >= w.convincing() && 2*w.hot >= home.answered
}

func (w *Walk) convincing() int { return max(len(w.paths)/2, fewCaches) }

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
