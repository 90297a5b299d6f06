package query

// takeKept puts the records that the peer keeps beside its marks in the place of older ones that it has been shown.
// The holders are then asked about them like any others. A kept record may since have been withdrawn, and a withdrawal
// is on no holder's page.
func (g *Reading) takeKept() {
	if g.tally.fill {
		return
	}
	for _, o := range g.tally.owners {
		if o.best.IsZero() {
			continue
		}
		if kept, ok := g.Marks.Latest(o.best); ok {
			o.best = kept
		}
	}
}
