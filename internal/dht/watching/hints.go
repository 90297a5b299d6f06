package watching

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// This file decides when a hint is acted on. One holder's word is enough, since it may be the only honest one. But
// a holder whose hints have led to nothing waits longer each time, and all of a peer's watches together may waste only
// so many lookups. Several holders who have never been wrong need no allowance, so liars delay hardly any true notice.

// penalties is how long after the last lookup a holder is heeded, by how many of its hints in a row were in vain.
var penalties = [...]time.Duration{0, 2 * time.Second, time.Minute, 30 * time.Minute, 12 * time.Hour}

const (
	// Honest hints are in vain too if the change is off the page. So many holders together wait for manyWait at most.
	many, manyWait = 10, 30 * time.Second
	// So many holders who have never been wrong are believed. On the word of fewer, a peer wastes one lookup in
	// wasteGap, after a burst.
	several, wasteGap, wasteBurst = 4, 80 * time.Second, 30
	// The lookups of one watch are leastGap apart, and steadyGap once a burst is used up.
	leastGap, steadyGap, burst = 200 * time.Millisecond, 5 * time.Second, 100
	// maxHinters bounds the holders that one watch keeps track of.
	maxHinters = 256
)

type hints struct {
	// pending are those that no lookup has yet been made for, one for each holder.
	pending []hint
	vain    map[keyspace.Point]int
	// lookedAt is when the last settled lookup began, and lookingUntil the deadline of one that is under way.
	lookedAt, lookingUntil time.Time
	pace                   timer.Bucket
	// onCredit says that the next lookup has been charged as wasted, until it brings news.
	onCredit bool
	// due tells the callers of the pending hints, and expiry that a record on the page has expired.
	due, expiry timer.Timer
}

// A hint is a holder's word that it has a version which the watch has not seen.
type hint struct {
	holder  keyspace.Point
	version record.Version
	at      time.Time
}

func (w *watch) takeHint(holder keyspace.Point, version record.Version) {
	if w.knows(version) {
		return
	}
	w.pending = slices.DeleteFunc(w.pending, func(h hint) bool { return h.holder == holder })
	if len(w.pending) < maxHinters {
		w.pending = append(w.pending, hint{holder, version, w.env.Now()})
	}
	w.schedule()
}

// schedule sets the time at which the callers are told of the pending hints.
func (w *watch) schedule() {
	if len(w.pending) == 0 {
		w.env.Stop(&w.due)
		return
	}
	wait := penalties[len(penalties)-1]
	for _, h := range w.pending {
		wait = min(wait, penalties[w.vain[h.holder]])
	}
	if len(w.pending) >= many {
		wait = min(wait, manyWait)
	}
	now := w.env.Now()
	wait = max(wait, leastGap) - now.Sub(w.lookedAt)
	w.env.Reset(&w.due, max(wait, w.waitForCredit(), w.pace.Owed(now)-burst*steadyGap, w.lookingUntil.Sub(now), 0))
}

// doubtful reports whether the pending hints may all be lies, and have not been paid for as such.
func (w *watch) doubtful() bool {
	blameless := 0
	for _, h := range w.pending {
		if w.vain[h.holder] == 0 {
			blameless++
		}
	}
	return blameless < several && !w.onCredit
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
	if w.doubtful() {
		w.onCredit = true
		w.waste.Spend(w.env.Now(), wasteGap)
	}
	w.tellCallers()
}

func (w *watch) tellCallers() {
	for _, hint := range slices.Clone(w.callers) {
		(*hint)()
	}
}

// weighHints settles the hints that a lookup, begun at the given time, has borne out or should have.
func (w *watch) weighHints(began time.Time, news bool) {
	if w.vain == nil || len(w.vain) >= maxHinters {
		w.vain = map[keyspace.Point]int{}
	}
	if news && w.onCredit {
		w.waste.Spend(w.env.Now(), -wasteGap)
	}
	w.lookedAt, w.onCredit = began, false
	w.pace.Spend(w.env.Now(), steadyGap/time.Duration(2*len(w.callers)-1))
	var later []hint
	for _, h := range w.pending {
		switch {
		case w.knows(h.version):
			delete(w.vain, h.holder)
		case h.at.After(began):
			later = append(later, h)
		case !news: // The page of a large key changes with a withdrawal, and does not show it.
			w.vain[h.holder] = min(w.vain[h.holder]+1, len(penalties)-1)
		}
	}
	w.pending = later
}
