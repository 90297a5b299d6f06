package calls

import (
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// After a miss, a driver asks again this often, for this long.
const (
	followEvery = 10 * time.Second
	followFor   = 60 * time.Second
)

// FollowUps schedules the lookups that decide whether a record is lost. Misses
// of one key share one series of them. The zero value is ready for use.
type FollowUps struct {
	// due is in order of time, with one entry for each key that is being followed.
	due []plan.Step
	// until is when each of those keys was last missed, plus followFor.
	until map[plan.KeyID]time.Duration
	// unfound has how many records were wanted of each key that no follow-up has found since it was last missed.
	unfound map[plan.KeyID]uint8
}

// Note takes a lookup that has ended, and the number of records that its step wanted. Only those of
// honest owners count as found, so a page that attackers have filled is followed up like an empty one.
func (f *FollowUps) Note(l *history.Lookup, want uint8, honest func(plan.PeerID) bool) {
	found := 0
	for _, r := range l.Records {
		if !r.Forged && honest(r.Owner) {
			found++
		}
	}
	if l.FollowUp && found >= int(f.unfound[l.Key]) {
		delete(f.unfound, l.Key)
	}
	if l.FollowUp || l.Outcome == history.Broken || found >= int(want) {
		return
	}
	if f.until == nil {
		f.until, f.unfound = map[plan.KeyID]time.Duration{}, map[plan.KeyID]uint8{}
	}
	f.unfound[l.Key] = want
	if _, followed := f.until[l.Key]; !followed {
		f.schedule(plan.Step{At: l.End, Do: plan.Lookup, Peer: l.Peer, Key: l.Key, FollowUp: true})
	}
	f.until[l.Key] = l.End + followFor
}

// Pending reports whether any lookup is still to be made.
func (f *FollowUps) Pending() bool { return len(f.due) > 0 }

// Unfound returns how many keys no follow-up has found since they were last missed.
func (f *FollowUps) Unfound() int { return len(f.unfound) }

// Next returns a lookup that is due before the given time, if there is one. Its
// Peer is the one that missed: the driver must draw another to make the call.
func (f *FollowUps) Next(before time.Duration) (plan.Step, bool) {
	if len(f.due) == 0 || f.due[0].At >= before {
		return plan.Step{}, false
	}
	step := f.due[0]
	if f.due = f.due[1:]; step.At < f.until[step.Key] {
		f.schedule(step)
	} else {
		delete(f.until, step.Key)
	}
	return step, true
}

func (f *FollowUps) schedule(after plan.Step) {
	after.At += followEvery
	i := len(f.due)
	for f.due = append(f.due, after); i > 0 && f.due[i-1].At > after.At; i-- {
		f.due[i] = f.due[i-1]
	}
	f.due[i] = after
}

// A Walk is how far a follow-up has got with the cursor. The zero value is the first page.
type Walk struct {
	page  int
	began time.Duration
}

// Next returns the walk after the page that step asked for.
func (w Walk) Next(step plan.Step) Walk {
	if w.page == 0 {
		w.began = step.At
	}
	w.page++
	return w
}

// endless reports whether the walk has had twice the pages that it would take if every peer were an owner.
func (w Walk) endless(p *plan.Plan) bool { return w.page > 2*(1+len(p.Peers)/history.DefaultLimit) }
