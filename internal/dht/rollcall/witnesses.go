package rollcall

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A roll is only a number, so a count alone can mislead in two ways. Newcomers can fill the seats of members who are
// beyond a partition, and a peer that was away does not know how the network has grown. This file has what a call
// takes beside its count. journal/roll-call-witnesses.md has the reasons.

// A standing is what a peer's own calls have shown of its place.
type standing struct {
	// isNew says that the peer has never been on the roll, and has yet to pass toJoin in a network that can save.
	// It is on disk.
	isNew bool
	// enrolled is how many members of its roll are no longer new, at least. It is on disk too.
	enrolled float64
	// cleared is the size of its list when it last passed toJoin. It is 0 if that was not since it started or came back.
	cleared float64
	// admitted is when it stopped being new, if it had failed to for minutes.
	admitted time.Time
	// vouched says that a voucher has answered who is neither new nor short. Any other may count only a side.
	vouched bool
	// reviewed is the size of its list at its last try, and claimed is the roll that others then had. newcomers is how
	// many then said that they were new.
	reviewed, claimed, newcomers float64
	// failing says that it has tried since and failed. It tries again at next, which is after pause.
	failing, calling bool
	next             time.Time
	pause            time.Duration
}

// toJoin lets a newcomer count, and the roll fall. Any two sets that clear it have an honest member in common.
// A network that is too small to
// save has nothing to keep newcomers out of.
func toJoin(n float64) float64 {
	if ToDeny(n) < 0 {
		return -1
	}
	return (n + liarsAmong(n)) / 2
}

// BeNew says that the peer's identity has had no earlier life. It must follow Restore.
func (r *Roll) BeNew() {
	r.standing.isNew = true
	r.write()
}

// Tried reports whether the peer has passed a call in a network that could save. Otherwise it cannot know who is
// missing.
func (r *Roll) Tried() bool { return r.standing.enrolled > 0 }

// Ignorant reports whether the peer is not Tried, and has been told of such a network, most of which it cannot hear.
func (r *Roll) Ignorant() bool { return !r.Tried() && r.standing.failing && r.standing.claimed > 0 }

// Admitted returns when the peer first passed a call, if it had joined while most members were gone. It cannot know
// what they had saved until then. The time is zero for any other peer.
func (r *Roll) Admitted() time.Time { return r.standing.admitted }

// NoWitness is for rpc.Endpoint, whose "busy" stands in for a Pong.
func (r *Roll) NoWitness() bool { return r.Forgot() || r.standing.isNew }

// Review has a peer call the roll for the roll's own sake, if it is new or back, or its list has changed in size.
func (r *Roll) Review() {
	s := &r.standing
	mayCall := !s.calling && !r.env.Now().Before(s.next)
	if !mayCall || !r.Ready() || !r.needsReview() {
		return
	}
	s.calling = true
	since := r.env.Now()
	r.Call(Call{Job: r.ep.TableJob(), Bar: toJoin, Since: since}, func(passed bool) {
		s.calling, s.failing = false, !passed
		if d := r.latest; d != nil && !d.began.Before(since.Add(-Lifetime)) {
			s.reviewed, s.claimed = d.size, d.claimed()
			s.newcomers = d.size * float64(d.there.heard-d.there.old) / float64(max(d.seats, 1))
		}
		if passed {
			r.enrol(r.latest)
		}
		s.pause = min(max(2*s.pause, time.Second), reviewGap)
		if !r.needsReview() {
			s.pause = 0
		}
		s.next = r.env.Now().Add(s.pause)
		r.write()
	})
}

func (r *Roll) needsReview() bool {
	s, size := &r.standing, r.listed()
	unproven := s.cleared == 0 || s.enrolled < (1-drift)*size
	if size < record.Quorum {
		unproven = r.members.Size() != s.reviewed // Whoever has come may know of a larger network.
	}
	return unproven || r.kept == 0 || r.Short() || s.failing
}

// enrol takes a round that has cleared toJoin.
func (r *Roll) enrol(d *round) {
	s := &r.standing
	fall := max(r.kept-r.listed(), 0)
	r.lower()
	s.enrolled = max(s.enrolled-fall, min(s.enrolled, 1))
	if d.size < record.Quorum {
		return
	}
	if s.isNew && s.pause == reviewGap {
		s.admitted = r.env.Now()
	}
	// A count that had many newcomers in it could keep them from ever passing. But a few who stay new must be liars.
	known, newcomers := d.size*float64(d.there.old)/float64(d.seats), float64(d.there.heard-d.there.old)
	if newcomers == 0 {
		known = d.size
	} else if s.pause == reviewGap && newcomers <= threat.MostSybils*float64(d.there.heard) {
		known = max(known, s.cleared)
	}
	s.isNew, s.enrolled, s.cleared = false, min(max(s.enrolled, known, 1), r.kept), d.size
}

// giveUp stops waiting for the members who have been enrolled so far, and for any whom others claim beyond the list.
func (s *standing) giveUp(listed float64) {
	s.isNew, s.enrolled, s.cleared, s.failing = false, 0, listed, false
}

// shrinkTo takes an operator's word that only n members are left. Newcomers still do not stand in for any of them.
func (s *standing) shrinkTo(n float64) {
	s.enrolled, s.failing = min(s.enrolled, max(n-s.newcomers, 0)), false
}

// witnessed reports whether enough of those who have answered a round are old, which is to say not new. byWord says
// that the count has passed by the word of others, and not by the peer's own roll.
func (d *round) witnessed(old int, bar Bar, byWord bool, margin float64) bool {
	r := d.r
	majority := func(n float64) float64 { return min(bar(n), toJoin(n)) }
	need := majority(r.standing.enrolled)
	// Only a peer that has been away can have missed a fall of the roll.
	if before := r.remembered(); byWord && r.standing.cleared == 0 && before >= record.Quorum {
		need = min(threat.Plenty*before, majority(before))
	}
	// When a network is founded, its links count members who are still new.
	vouches := func(p *member) bool { return p.vouches && p.isSound() }
	if i := slices.IndexFunc(d.called, vouches); i >= 0 && byWord {
		need = majority(float64(d.called[i].said.Enrolled))
	}
	if r.standing.cleared == 0 && r.declared == 0 && !d.mostAreCurrent() {
		if d.waves == 1 && d.asking.Waiting() {
			return false // Those who know of a larger roll may be the last to answer.
		}
		need = max(need, majority(d.claimed()))
	}
	return d.clears(old, need, margin)
}

func (p *member) isSound() bool { return p.there && !p.short && !p.said.New }

// callVouchers adds them to the round of a peer that is not Tried. They have no seats unless they were drawn.
func (d *round) callVouchers(call func(wire.Contact) *member) {
	for _, group := range d.r.Vouchers() {
		if !d.r.Tried() && len(group) == 1 {
			call(group[0]).vouches = true
		}
	}
}

// mostAreCurrent reports whether most members have cleared their rolls since they came back, and miss nobody. Any
// larger roll is then an old one.
func (d *round) mostAreCurrent() bool {
	seats := 0
	for _, p := range d.called {
		if p.isSound() && !p.said.Back {
			seats += p.seats
		}
	}
	return d.clears(seats, max(toJoin(d.size), d.size/2), deviations)
}

// claimed returns the largest roll that a voucher has, or more members than could lie if the peer's own roll were
// right. The list is no measure of that, since liars stay in it while honest members are off.
func (d *round) claimed() float64 {
	claimants := slices.DeleteFunc(slices.Clone(d.called), func(p *member) bool { return p.said.Enrolled == 0 })
	slices.SortFunc(claimants, func(a, b *member) int { return cmp.Compare(b.said.Enrolled, a.said.Enrolled) })
	seats := 0
	for _, p := range claimants {
		seats += p.seats
		if p.vouches || d.clears(seats, max(d.size, d.r.kept)/threat.OneIn, deviations) {
			return float64(p.said.Enrolled)
		}
	}
	return 0
}
