package rollcall

// A panel costs a lookup three times its packets. So a call that denies nothing outright may go by a glance at those
// whom it has asked anyway. A side that is too small to pass hears at least a fifth fewer of the members than usual,
// unless the other cannot save either. journal/glance.md has the odds, and the open bug first-seconds is what is left.

// A glance must find usualPart of those who usually answer, and at least leastShare of all.
const usualPart, leastShare = 0.82, 2.0 / 3

// Large reports whether the network is called through a panel. A smaller one is cheap enough to call each time.
func (r *Roll) Large() bool { return r.members.Size() > 2*firstPanel }

// SeemsWhole reports whether nothing hints at a partition: not the peer's list, its latest call, its polls, or the
// share of some members that has just answered.
func (r *Roll) SeemsWhole(share float64) bool {
	steady := r.kept > 0 && !r.Short() && !r.suspects
	return steady && !r.isFall(min(share, r.ep.Gauge.ResponseRate()))
}

// SeemsOnlySlow is SeemsWhole for a caller whom that share has answered late. The polls and other calls have then given
// up too soon to show anything.
func (r *Roll) SeemsOnlySlow(share float64) bool { return r.kept > 0 && !r.Short() && !r.isFall(share) }

func (r *Roll) isFall(share float64) bool {
	return share < max(usualPart*r.ep.Gauge.SteadyRate(), leastShare)
}
