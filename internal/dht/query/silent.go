package query

import (
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// This file weighs what is left of a witness that gave its page and then fell silent. It may be honest and flooded,
// or a liar who wants the reader to wait. Between them the first answers of honest holders bring nearly all records
// of their page, so its word goes as far as those have borne it out.

// borneOut reports whether at least half of the versions on w's page have been shown, by anyone.
func (t *tally) borneOut(w *witness) bool {
	unshown := 0
	for _, v := range w.claims[:w.onPage] {
		if t.owner(v.Owner).unshownOf([]record.Version{v}) > 0 {
			unshown++
		}
	}
	return 2*unshown <= w.onPage
}

// vetoed reports whether most voters have listed a newer version of o's than was shown, on a page that is too long
// for their first answers to be sure of bringing it. That does not hold the page up, but o has no place on it.
//
// Bluffers gain nothing by a veto, since they could as well have left o off their pages. So it does not reach an
// owner to whom more than enoughVoters give a minority's place.
func (t *tally) vetoed(o *owner) bool {
	against, others := 0, 0
	for _, w := range t.witnesses {
		switch {
		case !w.votes, w.out && !w.mute:
		case w.unshown(o) == 0:
			others++
		case w.onPage > maxEach && t.borneOut(w):
			against++
		}
	}
	protected := t.page.After == 0 && o.standing <= rivalSenior && others > enoughVoters
	// Beside a lone survivor, the Sybils' share of a home would be most of the voters.
	sybils := min(len(t.witnesses), membership.HomeSize) / threat.OneIn
	return against > max(others, sybils) && !protected
}

// lingers reports whether w holds out about o by its silence alone, and has not made good even its own page.
// If it is honest, the owners on that page keep the reading open.
func (t *tally) lingers(w *witness, o *owner) bool {
	return w.mute && w.unshown(o) == 0 && !t.borneOut(w)
}
