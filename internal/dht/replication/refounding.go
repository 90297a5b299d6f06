package replication

import "slices"

// A founder that has started afresh has missed nothing of its own community, and everything of the one that it then
// joins. Its lineage and the times of its absence must not go with it.

// TakeLink takes the news that the operator has given the running peer others to join through.
func (r *Repairer) TakeLink() {
	if r.leaveFounding() {
		r.FallBehind()
		r.Review()
	}
}

// leaveFounding makes a newcomer of a founder that has been its community's only member, and now has peers to join
// through. It reports whether it has. One that the network file names is a founder there too.
func (r *Repairer) leaveFounding() bool {
	if !r.absence.founded || !r.Joins() {
		return false
	}
	r.absence.founded = false
	hadOthers := r.members.Zone.Len() > 1 || r.members.Lapsed.Len()+len(r.lapsed) > 0
	if hadOthers || slices.Contains(r.Vouchers, r.env.Self.Key) {
		r.Save(r.absenceEntry())
		return false
	}
	r.env.Founding = false
	r.BreakLineage(false)
	r.setAbsence(savedAbsence{})
	return true
}
