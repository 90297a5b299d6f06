package lookup

// ShareHeard returns that of the members whom l has asked as a fair sample.
func (l *Lookup) ShareHeard() float64 {
	e := l.evidence()
	return e.shareHeard()
}

func (e *evidence) shareHeard() float64 {
	heard, asked := e.ownSample()
	return heard / max(asked, 1)
}

// IsWholeRoll reports whether so many signers are all of the members, so that a roll call could tell a writer no more.
func (f Finder) IsWholeRoll(signers int) bool {
	return f.Roll != nil && float64(signers) >= f.Roll.Number()
}

// glances reports whether l is spared the roll call for a page with records, as long as nothing hints at a partition.
func (l *Lookup) glances(share float64) bool {
	return l.Roll != nil && l.stage == uncalled && l.Roll.Large() && l.Roll.SeemsWhole(share)
}
