package ledger

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// An offer that is renewed does not run out on a backup. It is the user's, or a shared folder's.

// setAside is the source of an offer of the user's that is kept, and counts as none.
const setAside = "set aside"

// renewedFromDisk returns the longest lifetime of such offers that nobody has given since the start, or 0.
func (r *Row) renewedFromDisk(s Setting) (lifetime time.Duration) {
	for writer, o := range r.Offers(s) {
		if o.Renew && !r.Word(writer).Fresh() {
			lifetime = max(lifetime, o.Lifetime)
		}
	}
	return lifetime
}

// LacksRenewal reports whether r has a renewed offer from a backup that was made at one time, and knows of no version
// that holders still keep, although they would keep one if the owner had renewed it until a later time.
func (r *Row) LacksRenewal(s Setting, backup, ranUntil time.Time) bool {
	lifetime := r.renewedFromDisk(s)
	if lifetime == 0 || r.Version.IsZero() || r.Version.Issued().After(backup) {
		return false
	}
	now := s.Now.Add(-s.Ahead)
	renewedAfter := ranUntil.Add(-2 * lifetime / 3)
	if r.Version.Issued().After(renewedAfter) {
		return false // No renewal was due yet, and holders keep a first version only for its lifetime.
	}
	return r.Keep <= now.UnixMilli() && now.Before(renewedAfter.Add(s.MaxLifetime))
}

// SetAside stops publishing those offers, unless a holder shows a later version. The user's is kept until the user
// speaks. A folder's is dropped, since the folder adds it again if it still has the file.
func (r *Row) SetAside() {
	for _, w := range r.Words {
		offer, renewed := r.renewedOffer()
		switch {
		case w.Fresh():
		case w.Writer != record.User:
			r.Amend(w.Writer, slices.DeleteFunc(slices.Clone(w.Offers), func(o Offer) bool { return o.Renew }))
		case renewed:
			offer.Source = setAside
			r.Amend(record.User, []Offer{offer})
		}
	}
}

// IsSetAside reports whether the user's offer is.
func (r *Row) IsSetAside() bool {
	offer, _ := r.renewedOffer()
	return offer.Source == setAside
}
