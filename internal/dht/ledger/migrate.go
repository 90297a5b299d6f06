package ledger

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// This file has all that the ledger does for earlier releases. Up to protocol 3 they wrote rows as JSON. Those of
// protocols 1 and 2 kept one intent for each key, and signed plain records.
//
// A row is converted when it is read. Three things outlast the start, since their causes do: holders keep plain
// records until those expire, a backup can bring an old row back, and a lease that was guessed runs until its end.

// lastJSON is the format of the first builds of protocol 3. The releases before those wrote no format.
const lastJSON = 3

func decodeJSON(text string) (r Row, attacked bool, err error) {
	s := struct {
		Format int `json:"format"`
		*Row
		Record   []byte `json:"record"`
		Attacked bool   `json:"attacked"`
	}{Row: &r}
	err = json.Unmarshal([]byte(text), &s)
	if err == nil && r.hasUnknownWriter() {
		err = errMalformed
	}
	if err == nil && len(s.Record) > 0 {
		r.Version, err = record.Parse(string(s.Record))
	}
	if err == nil && s.Format < lastJSON {
		err = r.migrate(text)
	}
	return r, s.Attacked, err
}

// intent is a row of protocols 1 and 2. Each left out some of the fields.
type intent struct {
	Addresses [][]byte      `json:"addresses"`
	Lifetime  time.Duration `json:"lifetime"`
	Renew     bool          `json:"renew"`
	Withdraw  bool          `json:"withdraw"`
	// Asked is when it was given. Saved and Held say how far the record has come, if that says what the intent does.
	Asked int64 `json:"asked"`
	Saved bool  `json:"saved"`
	Held  bool  `json:"held"`
	// Lapses is when an offer for once ends, if the record is of a later call that has failed.
	Lapses int64 `json:"lapses"`
}

// migrate fills in r from such a row. Its label, version, Owed and Ends have the same names, and are read already.
// Nothing is written until the row next changes, so a kill loses nothing.
func (r *Row) migrate(text string) error {
	var was intent
	if err := json.Unmarshal([]byte(text), &was); err != nil {
		return err
	}
	word := Word{Writer: record.User, Edit: uint64(max(was.Asked, 1))}
	offer := Offer{Addresses: was.Addresses, Lifetime: was.Lifetime, Renew: was.Renew}
	r.Lapses, r.Mixed = 0, true
	if v := r.Version; !v.IsZero() {
		r.Top, r.Keep = v.Seq(), v.Keep().UnixMilli()
		r.Ends = max(r.Ends, v.Expires().UnixMilli())
		r.Lapses = max(was.Lapses, v.Expires().UnixMilli())
		word.Edit = r.migratedEdit(was, word.Edit)
	}
	if !was.Renew && !r.Owed {
		offer.Until = max(r.Lapses, 1)
	}
	if was.Withdraw {
		word.Writer = record.Everyone
	} else if was.Lifetime > 0 {
		word.Offers = []Offer{offer}
	}
	r.Words = []Word{word}
	return nil
}

// migratedEdit sets the stage of a version from an earlier release, and returns the edit of the intent beside it.
func (r *Row) migratedEdit(was intent, asked uint64) uint64 {
	failedOnce := !was.Renew && !was.Withdraw && !r.Owed && was.Lapses == 0
	switch {
	case was.Saved:
		r.Stage, r.Reached = Saved, r.Top
	case was.Held:
		r.Stage, r.Reached = Held, r.Top
	case failedOnce:
		r.Stage = Held // It is not to be tried again. Whoever has it keeps it until it expires.
	default:
		r.Stage = Signed
		return max(asked, r.Version.Edit()+1) // The version may be of an earlier intent.
	}
	return r.Version.Edit()
}

// claimsIn returns the claims in a version that a holder has shown. A plain one has its addresses filled in, and mostly
// does not say whether it was to be renewed. It is if the row's own offer is, unless something shows otherwise.
func (r *Row) claimsIn(shown record.Record) []record.Claim {
	offer, renewed := r.renewedOffer()
	if !shown.IsPlain() || !renewed || shown.Withdrawn() {
		return shown.Claims()
	}
	lifetime, term := shown.Expires().Sub(shown.Issued()), termOf(shown)
	sameLifetime := (lifetime - offer.Lifetime).Abs() <= 2*time.Second
	switch {
	case term == termOnce, term != termRenewed && !sameLifetime:
		return shown.Claims()
	case !sameLifetime:
		offer.Lifetime = lifetime.Truncate(time.Second) + time.Second
	}
	templates := record.Unfill(shown.Addresses(), offer.Addresses)
	return []record.Claim{{Writer: record.User, Edit: shown.Edit(), Lifetime: offer.Lifetime, Addresses: templates}}
}

// plainEdit returns the least edit of a version that follows a plain one, or 0. Each plain renewal had the time for its
// edit, and readers may remember one that a backup lacks.
func (r *Row) plainEdit(s Setting) uint64 {
	if r.Version.IsZero() || !r.Version.IsPlain() {
		return 0
	}
	return record.Millis(s.Now.Add(-s.Ahead))
}

// The last release of protocol 2 chose the number of an offer so that termOf says whether it was to be renewed.
const termRenewed, termOnce = 6, 7

// termOf returns by how many milliseconds a plain record's life falls short of a whole number of seconds.
func termOf(plain record.Record) int64 {
	return 1000 - plain.Expires().Sub(plain.Issued()).Milliseconds()%1000
}

// MayMixLeases reports whether r is Mixed and has an offer for once, which is what those releases made of leases.
func (r *Row) MayMixLeases() bool {
	offers := r.Word(record.User).Offers
	return r.Mixed && len(offers) > 0 && !offers[0].Renew
}

// isSurelyUsers reports whether the user's offer cannot be a program's. That of a Mixed row may be once it has begun.
func (r *Row) isSurelyUsers() bool { return !r.MayMixLeases() || r.unbegun() }

// Unmix replaces the one offer of a Mixed row with the user's own, if there is one, and the programs' leases.
// asked is when the last of those was given, if that is known.
func (r *Row) Unmix(offers map[record.Writer][]Offer, asked time.Time) {
	edit := max(r.Word(record.User).Edit, r.Word(record.Everyone).Edit+1, record.Millis(asked))
	r.takeOut(func(w Word) bool { return w.Writer != record.Everyone })
	r.Mixed = false
	for _, writer := range []record.Writer{record.User, record.Router, record.Tracker} {
		if writer == record.User || len(offers[writer]) > 0 {
			r.put(Word{Writer: writer, Edit: edit, Offers: offers[writer]})
		}
	}
	for o := range r.leases {
		if o.Source != "" {
			r.Shows = append(r.Shows, o.Source)
		}
	}
}

func isInherited(o Offer) bool { return o.Inherited }

// EndInherited takes out the leases that may have been an offer of the user's, who has now replaced that.
func (r *Row) EndInherited() {
	for _, w := range r.Words {
		if slices.ContainsFunc(w.Offers, isInherited) {
			r.Amend(w.Writer, slices.DeleteFunc(slices.Clone(w.Offers), isInherited))
		}
	}
}

// restoreInherited undoes EndInherited.
func (r *Row) restoreInherited(before *Row) {
	for _, w := range before.Words {
		if slices.ContainsFunc(w.Offers, isInherited) && r.Word(w.Writer).Edit == w.Edit {
			r.Amend(w.Writer, w.Offers)
		}
	}
}
