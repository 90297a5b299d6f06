package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// Learn takes a version of the owner's own that a holder has shown, and whose signature is good.
// It reports whether the row's version fails to account for it.
func (r *Row) Learn(shown record.Record, s Setting) (news bool) {
	if shown == r.Version {
		return false
	}
	newer, isName := r.newerName(shown, s.Now)
	news = r.learnWords(shown, s)
	if isName && !r.carries(newer) {
		r.SayName(shown.Key().Hash, newer, Date{Time: s.Now.Add(-s.Ahead), Agreed: true})
		return true
	}
	return news
}

// learnWords is Learn by the edits alone.
func (r *Row) learnWords(shown record.Record, s Setting) (news bool) {
	claims := r.claimsIn(shown)
	outranks := r.Version.IsZero() || shown.Seq() >= r.Version.Seq()
	unknown := slices.DeleteFunc(claims, func(c record.Claim) bool { return r.knows(c, outranks) })
	ends := earliest(shown.Expires(), s.Now.Add(s.MaxLifetime)).UnixMilli()
	r.Ends = max(r.Ends, ends)
	if !r.Version.IsZero() && shown.Edits() != r.Version.Edits() {
		r.Contested = max(r.Contested, ends)
	}
	if !outranks && len(unknown) == 0 && r.outlasts(shown, s) {
		return false
	}

	insisted := r.merge(unknown, shown)
	r.Top, r.Keep = max(r.Top, shown.Seq()), max(r.Keep, shown.Keep().UnixMilli())
	if !insisted && r.isSaidBy(shown) {
		r.Version, r.Stage, r.Lapses = shown, Signed, shown.Expires().UnixMilli()
	} else {
		r.Stage = Outdated
	}
	return true
}

// Accounts reports whether v may be one of the versions that r has signed or learned.
// A row that is over keeps only its number.
func (r *Row) Accounts(v record.Record) bool {
	return v.Seq() <= r.Top && (len(r.Words) == 0 || r.edits().Cover(v.Edits()))
}

// StopInsisting lets r's words give way to later ones, as if they were from before the start.
func (r *Row) StopInsisting() {
	r.Words = slices.Clone(r.Words)
	for i := range r.Words {
		r.Words[i].insists = 0
	}
}

// knows reports whether the row has c or a later word. Of two with one edit, that in the higher version stands.
func (r *Row) knows(c record.Claim, outranks bool) bool {
	own := r.Word(c.Writer)
	withdrawn := c.Writer != record.Everyone && c.Edit <= r.Word(record.Everyone).Edit
	return withdrawn || c.Edit < own.Edit || (c.Edit == own.Edit && !outranks)
}

// outlasts reports whether the version is kept for as long as shown is, or as any could be.
func (r *Row) outlasts(shown record.Record, s Setting) bool {
	longest := r.Version.Issued().Add(s.MaxLifetime)
	return !r.Version.Keep().Before(earliest(shown.Keep(), longest))
}

// isSaidBy reports whether shown can stand as the row's version, so that nothing need be signed.
func (r *Row) isSaidBy(shown record.Record) bool {
	wins := r.Version.IsZero() || shown.Seq() > r.Version.Seq()
	lasts := shown.Keep().UnixMilli() >= r.Keep
	return wins && lasts && shown.Seq() == r.Top && shown.Edits().Cover(r.edits())
}

// merge takes claims that the row has forgotten. Then it puts the words that were given since the start back above
// them, and reports whether any had to be moved for that.
func (r *Row) merge(claims []record.Claim, shown record.Record) (insisted bool) {
	var top uint64
	for _, c := range claims {
		top = max(top, c.Edit)
	}
	fresh := r.takeOut(Word.Fresh)
	for _, c := range claims {
		r.put(Word{Writer: c.Writer, Edit: c.Edit, Offers: offersOf(c, r.Word(c.Writer).Offers, shown)})
	}
	for _, w := range fresh {
		if w.Edit <= top {
			top = max(top, record.EditOf(shown.Seq())) + 1
			w.Edit, insisted = top, true
			w.insists--
		}
		r.put(w)
	}
	return insisted
}

// offersOf returns what a claim asks for. had are the offers that its writer has in the row, whose notes are kept
// as far as the claim bears them out.
func offersOf(c record.Claim, had []Offer, in record.Record) (offers []Offer) {
	switch {
	case c.Ended():
		return nil
	case c.Lifetime > 0 && c.Writer == record.Share:
		// A record does not say which folder has the file, so no folder could end it. It lasts if one asks again.
		c.Until = in.Expires()
	case c.Lifetime > 0:
		return []Offer{{Addresses: c.Addresses, Lifetime: c.Lifetime, Renew: true}}
	}
	whole := Offer{Addresses: c.Addresses, Until: c.Until.UnixMilli()}
	whole.Lifetime = max(c.Until.Sub(in.Issued()), time.Second)
	if c.Writer == record.User {
		return []Offer{whole}
	}
	whole.Partial = hasAddress(c.Addresses, Downloading)
	rest := without(c.Addresses, [][]byte{Downloading})
	for _, o := range had {
		if len(without(o.Addresses, c.Addresses)) == 0 {
			o.Until, o.Lifetime = whole.Until, max(o.Lifetime, whole.Lifetime)
			offers, rest = append(offers, o), without(rest, o.Addresses)
		}
	}
	if len(rest) > 0 || len(c.Addresses)+len(offers) == 0 {
		whole.Addresses, whole.Source = rest, sourceFor(in, had)
		offers = append(offers, whole)
	}
	return offers
}

// sourceFor returns the source of a lease that is known only from a record. One without IPs, such as an IPNS name's,
// does not show where it was permitted. It goes by the evidence of the lease that it has replaced, if there is one.
func sourceFor(in record.Record, replaced []Offer) string {
	if in.IPs() == (record.IPs{}) && len(replaced) == 1 {
		return replaced[0].Source
	}
	return sourceAt(in.IPs())
}

// A lease that is known only from a record was permitted where that record was signed, and nothing shows it to be
// anywhere else. So its source is made of those IPs.
const learnedAt = "learned at "

// Unplaced is the source of one whose record has no IPs. Nothing shows that the node has moved, nor that it has not.
var Unplaced = sourceAt(record.IPs{})

func sourceAt(ips record.IPs) string {
	return learnedAt + ips[0].Addr().String() + " " + ips[1].Addr().String() + " "
}

func learnedPermit(source string, ips record.IPs) Permit {
	if ips == (record.IPs{}) {
		return Undecided
	}
	for _, a := range ips {
		if a.IsValid() && strings.Contains(source, " "+a.Addr().String()+" ") {
			return Permitted
		}
	}
	return Suspended
}

func without(addresses, unwanted [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(addresses), func(a []byte) bool { return hasAddress(unwanted, a) })
}
