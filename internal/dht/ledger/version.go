package ledger

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A Task is what a row is in need of.
type Task uint8

// The tasks.
const (
	Nothing Task = iota
	// Deliver is for a version that says what it should, and has not reached its holders.
	Deliver
	// Renew is for one that says what it should, and will expire too soon or ranks too low.
	Renew
	// Replace is for one that does not.
	Replace
)

// Due returns what r is in need of now, and when the time alone may next change that, which is zero for never. That
// follows from the words, the version and the setting, and from nothing else. phase is from 0 to 1, and spreads the
// renewals of a library over a sixth of their lifetime.
func (r *Row) Due(s Setting, phase float64) (task Task, next time.Time) {
	lookAt := func(t time.Time) {
		if t.After(s.Now) && (next.IsZero() || t.Before(next)) {
			next = t
		}
	}
	for _, w := range r.Words {
		for _, o := range w.Offers {
			lookAt(time.UnixMilli(o.Until))
		}
	}
	if r.Version.IsZero() {
		if r.Stands(s) || r.Word(record.Everyone).Edit > 0 || r.endsForgottenFile(s.Now) {
			task = Replace
		}
		return task, next
	}
	lookAt(r.Version.Expires())
	lookAt(r.Version.Keep())
	lookAt(r.Version.Issued().Add(-network.Skew))

	renewal, renews := r.renewal(s, phase)
	if renews {
		lookAt(renewal)
	}
	if r.Owed && r.Stage >= Held {
		lookAt(r.Version.Expires().Add(-r.Lifetime(s) / 2)) // It then stops being a mere repeat.
	}
	switch {
	case r.needsAnother(s):
		task = Replace
	case renews && !s.Now.Before(renewal), r.RanksLow(s), r.predatesHolders(s):
		task = Renew
	case r.Stage == Signed && r.matters(s.Now):
		task = Deliver
	}
	if task != Nothing && r.Waits(s) && !r.showsSuspended(s) {
		_, userRenews := r.renewedOffer()
		if !r.userOwed() && (!userRenews || s.Now.Before(renewal)) {
			return Nothing, next
		}
	}
	return task, next
}

// EndForgottenFile takes a shared folder's word that it no longer has a file of which r knows nothing, and that readers
// may get until the given time.
func (r *Row) EndForgottenFile(until time.Time, date Date) {
	r.Say(record.Share, nil, date)
	r.Ends = max(r.Ends, until.UnixMilli())
}

func (r *Row) endsForgottenFile(now time.Time) bool {
	w := r.Word(record.Share)
	return w.Edit > 0 && len(w.Offers) == 0 && now.UnixMilli() < r.Ends
}

// predatesHolders reports whether readers would get a live version only as unconfirmed.
func (r *Row) predatesHolders(s Setting) bool {
	return r.Version.Issued().Before(s.ConfirmedFrom) && r.Version.Live(s.Now)
}

// needsAnother reports whether the version says something else than the words do.
func (r *Row) needsAnother(s Setting) bool {
	v := r.Version
	switch {
	case v.Issued().After(s.Now.Add(network.Skew)):
		return true // It was signed by a clock that was fast, and nobody takes it.
	case r.userOwed():
		return true
	case r.Stage == Outdated:
		return r.Stands(s) || s.Now.UnixMilli() < r.Keep
	case !r.Stands(s):
		return v.Live(s.Now)
	case r.Stage == Signed && r.unbegun():
		return true
	}
	claims := r.Claims(s)
	addresses := s.IPsFor(v).FillAll(claims)
	if v.Withdrawn() {
		return len(addresses) > 0 || s.IPs == record.IPs{}
	}
	return !v.Edits().Cover(r.edits()) || !sameAddresses(addresses, v.Addresses()) || endsEarly(v, claims)
}

// LacksOnlyIPs reports whether all that the version offers is still offered, so that nobody has asked to end it.
func (r *Row) LacksOnlyIPs(s Setting) bool {
	v := r.Version
	if v.IsZero() || v.Withdrawn() || r.Stage == Outdated {
		return false
	}
	return len(without(v.Addresses(), v.IPs().FillAll(r.Claims(s)))) == 0
}

// endsEarly reports whether readers would leave out a lease of v's while that is live, although it has been put off.
func endsEarly(v record.Record, claims []record.Claim) bool {
	return len(claims) > 1 && slices.ContainsFunc(v.Claims(), func(signed record.Claim) bool {
		putOff := func(c record.Claim) bool { return c.Writer == signed.Writer && c.Until.After(signed.Until) }
		isLease := signed.Writer > record.User && !signed.Until.IsZero()
		return isLease && signed.Until.Before(v.Expires()) && slices.ContainsFunc(claims, putOff)
	})
}

// OnlyRepeats reports whether the user has said again what the version says, which will stay live for a while yet.
func (r *Row) OnlyRepeats(s Setting) bool {
	offer, renewed := r.renewedOffer()
	if r.LastWriter() == record.Everyone {
		return r.Version.Withdrawn()
	}
	lasts := renewed && r.Version.Live(s.EndOf(offer.Lifetime/2))
	return lasts && r.LastWriter() == record.User && sameAddresses(s.IPs.FillAll(r.Claims(s)), r.Version.Addresses())
}

// userOwed reports whether the user has said something that the version does not.
func (r *Row) userOwed() bool {
	edits := r.edits()
	users := record.Edits{record.Everyone: edits[record.Everyone], record.User: edits[record.User]}
	return !r.Version.Edits().Cover(users)
}

// unbegun reports whether the user has an offer for once whose lifetime has yet to begin.
func (r *Row) unbegun() bool {
	return slices.ContainsFunc(r.Word(record.User).Offers, func(o Offer) bool { return !o.Renew && o.Until == 0 })
}

func (r *Row) renewedOffer() (Offer, bool) {
	offers := r.Word(record.User).Offers
	if len(offers) == 0 {
		return Offer{}, false
	}
	return offers[0], offers[0].Renew
}

// matters reports whether it makes a difference to readers who holds the version.
func (r *Row) matters(now time.Time) bool {
	return now.UnixMilli() < max(r.Ends, r.Contested) || (r.Version.Withdrawn() && now.Before(r.Version.Keep()))
}

// Guards reports whether the version has reached its holders, and readers could be misled if they lost it.
func (r *Row) Guards(now time.Time) bool { return r.Stage >= Held && now.Before(r.Version.Keep()) }

// Lifetime returns for how long a version is signed that is to be followed by another, or 0 if none is to follow.
func (r *Row) Lifetime(s Setting) (lifetime time.Duration) {
	for _, o := range r.Offers(s) {
		if o.Renew {
			return o.Lifetime
		}
		if !r.Version.IsZero() && o.Until > r.Version.Expires().UnixMilli() {
			lifetime = max(lifetime, min(o.Lifetime, s.MaxLifetime))
		}
	}
	outlasts := func(c record.Claim) bool { return c.Until.After(r.Version.Expires()) }
	if lifetime > 0 && !slices.ContainsFunc(r.Claims(s), outlasts) {
		return 0 // The lease does not fit in a record, so another version would last no longer.
	}
	return lifetime
}

// IsRenewalDue reports whether readers get a version that it is time to renew. phase is as for Due.
func (r *Row) IsRenewalDue(s Setting, phase float64) bool {
	if s.Now.UnixMilli() >= r.Lapses {
		return false
	}
	at, renews := r.renewal(s, phase)
	return renews && !s.Now.Before(at)
}

// renewal returns when to renew the version: when a hand that goes round the key space, six times in a lifetime,
// passes its key nearest to the middle of its life. So neighbours fall due together.
// That life is by the readers' clocks.
func (r *Row) renewal(s Setting, phase float64) (at time.Time, renews bool) {
	lifetime := r.Lifetime(s)
	if lifetime == 0 || r.Version.Withdrawn() {
		return at, false
	}
	lap := lifetime / 6
	offset := time.Duration(phase * float64(lap))
	at = r.Version.Expires().Add(-lifetime/2 + lap/2 - offset).Truncate(lap).Add(offset - s.Behind())
	// A lease that has been carried is renewed as if its program had asked, since the node may be off at the next turn.
	for _, o := range r.Offers(s) {
		asked := time.UnixMilli(o.Until).Add(-o.Lifetime)
		if o.Carried > 0 && r.Version.Issued().Add(s.Ahead).Before(asked.Add(-time.Second)) {
			at = earliest(at, asked)
		}
	}
	return at, true
}

// Draft returns the next version, but for its key and owner. It is a withdrawal if no offer has an address.
// keep is the least Keep that the caller wants.
func (r *Row) Draft(s Setting, keep time.Time) record.Draft {
	issued := s.Now.Add(-s.Ahead) // Readers compare this with the dates of heartbeats.
	longest := issued.Add(s.MaxLifetime)
	d := record.Draft{Seq: r.nextSeq(s), Issued: issued, Expires: s.Now, Claims: r.Claims(s), IPs: s.IPs}
	d.Withdrawn = len(s.IPs.FillAll(d.Claims)) == 0
	for _, c := range d.Claims {
		end := c.Until
		if c.Lifetime > 0 {
			end = latest(end, s.EndOf(c.Lifetime))
		}
		if !d.Withdrawn {
			d.Expires = latest(d.Expires, end)
		}
	}
	// A backup may have an offer that the user has replaced or ended. Holders can say so only while they keep this.
	if r.followsRenewedOffer() {
		keep = longest
	}
	d.Expires = earliest(d.Expires, longest)
	d.Keep = earliest(latest(d.Expires, time.UnixMilli(r.Keep), keep), longest)
	if d.Withdrawn && r.Version.Key().Kind == record.Name {
		return r.withProof(d, s)
	}
	return d
}

// withProof makes a withdrawal fit for an IPNS name. Holders take it only with an IPNS record that was valid at its
// date.
func (r *Row) withProof(d record.Draft, s Setting) record.Draft {
	d.Claims = r.Version.Claims()
	for _, c := range d.Claims {
		if c.Writer == record.Router {
			d.Issued, d.Expires = earliest(d.Issued, c.Until), earliest(d.Expires, c.Until)
		}
	}
	d.Keep = earliest(d.Keep, d.Issued.Add(s.MaxLifetime))
	return d
}

// followsRenewedOffer reports whether the next version renews, replaces or ends something that would not run out on a
// backup.
func (r *Row) followsRenewedOffer() bool {
	if r.Version.IsZero() {
		return r.Word(record.Everyone).Edit > 0
	}
	if r.Version.Key().Kind == record.Address {
		return false // A restored peer says anew where it is.
	}
	withdraws := r.Word(record.Everyone).Edit > r.Version.Edits()[record.Everyone]
	// A lease through the router is made to last longer after a start.
	return slices.ContainsFunc(r.Version.Claims(), func(c record.Claim) bool {
		return c.Lifetime > 0 || (withdraws && c.Writer == record.Router)
	})
}

// Sign takes the version that was made of Draft.
func (r *Row) Sign(v record.Record, s Setting) {
	switch {
	case r.Version.IsZero() && v.Withdrawn():
		r.Contested = v.Keep().UnixMilli() // It ends something that the owner has forgotten.
	case r.Version.IsZero(), r.Stage == Outdated, v.Edits() != r.Version.Edits():
		r.Contested = max(r.Contested, r.Ends)
	}
	// Dates beyond those of v are from a clock that was fast.
	limit := s.Now.Add(s.MaxLifetime).UnixMilli()
	r.Version, r.Stage, r.Top = v, Signed, v.Seq()
	r.Keep = v.Keep().UnixMilli()
	r.Ends = min(max(r.Ends, v.Expires().UnixMilli()), limit)
	r.Contested = min(r.Contested, limit)
	r.Shows = r.withSources(r.Shows, s)
}

// Reach takes how far a version has come. The lifetime of an offer for once begins when readers are sure to get it.
func (r *Row) Reach(v record.Record, stage Stage, s Setting) {
	begins := stage >= Findable && r.unbegun()
	for _, c := range v.Claims() {
		if w := r.Word(record.User); c.Writer == record.User && c.Edit == w.Edit && begins {
			offer := w.Offers[0]
			offer.Until = c.Until.UnixMilli()
			r.Amend(record.User, []Offer{offer})
		}
	}
	r.Reached = max(r.Reached, v.Seq())
	r.Owed = r.Owed && !v.Edits().Cover(r.edits())
	if v == r.Version || r.Stage < Held {
		r.Lapses = v.Expires().UnixMilli()
	}
	if v == r.Version && r.Stage != Outdated {
		r.Stage = stage
		if !r.needsAnother(s) {
			r.Shows = r.withSources(nil, s)
		}
	}
}

// withSources returns sources and those of the leases that count now.
func (r *Row) withSources(sources []string, s Setting) []string {
	for _, o := range r.Offers(s) {
		if o.Source != "" && !slices.Contains(sources, o.Source) {
			sources = append(slices.Clip(sources), o.Source)
		}
	}
	return sources
}

// OverAt returns from when on only its Top would be lost by forgetting r, if it has no task then and does not stand.
// A lease that has run out is kept for one more lifetime, since its gateway may make up for a call that it has missed.
func (r *Row) OverAt() time.Time {
	over := time.UnixMilli(r.Keep)
	for o := range r.leases {
		over = latest(over, time.UnixMilli(o.Until).Add(o.Lifetime))
	}
	return over.Add(network.Skew)
}

// TopMattersUntil returns until when a program's word in a new row could rank below r's Top, which readers remember.
func (r *Row) TopMattersUntil() time.Time { return record.TimeOf(r.Top).Add(programLag + network.Skew) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func earliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
