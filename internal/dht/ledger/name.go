package ledger

import (
	"slices"

	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/record"
)

// The router's word under an IPNS name only carries a record that the name's own key has numbered. A program that was
// restored with the node gives an old one anew, so the time of asking says nothing of which is the newer.

// keepNewerName says the newer of the row's IPNS record and that in shown once more, if it is live and would otherwise
// lose by its edit. It reports whether it has.
func (r *Row) keepNewerName(shown record.Record, s Setting) bool {
	own, claims := r.Word(record.Router), shown.Claims()
	at := slices.IndexFunc(claims, func(c record.Claim) bool { return c.Writer == record.Router })
	if shown.Key().Kind != record.Name || len(own.Offers) == 0 || at < 0 {
		return false
	}
	ours, theirs := ipns.Reread(shown.Key().Hash, record.ValueIn(own.Offers[0].Addresses)), shown.IPNS()
	var newer []Offer
	switch order, edit := theirs.Compare(ours), claims[at].Edit; {
	case order > 0 && (own.Fresh() || own.Edit >= edit):
		newer = offersOf(claims[at], own.Offers, shown)
	case order < 0 && own.Edit <= edit:
		newer = own.Offers
	}
	if len(newer) == 0 || !newer[0].Live(s.Now) {
		return false
	}
	r.Say(record.Router, newer, Date{Time: s.Now.Add(-s.Ahead), Agreed: true})
	return true
}
