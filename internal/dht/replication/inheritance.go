package replication

import "time"

// A newcomer does not know who has lapsed, so it has that doubt only from its neighbours' reports, and each absence of
// its own begins without any. Newcomers who come back together would then take each other for members without a doubt,
// and outvote those who had warned them. So each goes on saying what it last did, until it has heard its neighbours.

// An inheritance is the doubt that its neighbours have given a peer which has never been without one.
type inheritance struct {
	// Doubt is the one that it had when it last served, and Since is when it first had any.
	Doubt doubt     `json:"doubt"`
	Since time.Time `json:"since"`
}

// noteInheritance takes the tally of a peer that has heard its neighbours. It leaves out what the peer has counted
// itself, since that is counted anew.
func (r *Repairer) noteInheritance(own tally) {
	a := &r.absence
	is := inheritance{min(a.lapsed, max(own.inherited(), own.before)), a.inheritance.Since}
	switch {
	case is.Doubt == noDoubt || !a.whole.IsZero():
		is = inheritance{}
	case is.Since.IsZero():
		is.Since = r.env.Now().UTC()
	}
	if is != a.inheritance {
		a.inheritance = is
		r.Save(r.absenceEntry())
	}
}

// inheritedBefore returns that doubt for as long as a lapsed member is remembered. Newcomers who are off every night
// would otherwise keep each other in it for good.
func (r *Repairer) inheritedBefore() doubt {
	was := r.absence.inheritance
	if was.Doubt == noDoubt || r.env.Outlived(was.Since, was.Since.Add(r.env.Rules.MaxLifetime)) {
		return noDoubt
	}
	return was.Doubt
}
