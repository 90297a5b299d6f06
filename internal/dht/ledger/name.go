package ledger

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// The router's word under an IPNS name only carries a record that the name's own key has numbered. A program that was
// restored with the node gives an old one anew, so the time of asking says nothing of which is the newer.

// SayName takes an offer with a verified IPNS record. One with the number that the row has only renews that, and so
// outranks no update which the row has forgotten.
func (r *Row) SayName(name identity.Key, offer Offer, date Date) {
	held, sequence := r.Word(record.Router).Offers, record.IPNSIn(name, offer.Addresses).Sequence
	if len(held) > 0 && record.IPNSIn(name, held[0].Addresses).Sequence == sequence {
		r.Amend(record.Router, []Offer{offer})
		r.Stage, r.Owed = Outdated, true // Its caller is to get receipts, even for the very same record.
	} else {
		r.Say(record.Router, []Offer{offer}, date)
	}
}

// newerName returns the offer for the newer of the row's IPNS record and that in shown, if one is newer and is live.
func (r *Row) newerName(shown record.Record, now time.Time) (newer Offer, ok bool) {
	own, claims := r.Word(record.Router).Offers, shown.Claims()
	at := slices.IndexFunc(claims, func(c record.Claim) bool { return c.Writer == record.Router && !c.Ended() })
	if shown.Key().Kind != record.Name || len(own) == 0 || at < 0 {
		return newer, false
	}
	order := shown.IPNS().Compare(record.IPNSIn(shown.Key().Hash, own[0].Addresses))
	newer = own[0]
	if order > 0 {
		newer = offersOf(claims[at], nil, shown)[0]
		newer.Source = own[0].Source
	}
	return newer, order != 0 && newer.Live(now)
}

// carries reports whether the router's word is an offer's IPNS record.
func (r *Row) carries(o Offer) bool {
	held := r.Word(record.Router).Offers
	return len(held) > 0 && sameAddresses(held[0].Addresses, o.Addresses)
}
