package record

import "time"

// A Term is what an offer says of its renewal. Only its owner goes by that, once it has forgotten signing it.
//
// A record has no field for it, and earlier releases refuse one that has more fields. So it is said by the number, which
// an owner may choose freely as long as it rises: a Term is by how many milliseconds that comes after a whole number of
// seconds before the expiry. Earlier releases number a version with the time of signing, and so almost never say either by accident.
type Term uint64

// The terms. Any other value says nothing.
const (
	Renewed Term = 6
	Once    Term = 7

	terms = 1000
)

// Marked returns d with the first number from d.Seq on that says term.
func (d Draft) Marked(term Term) Draft {
	d.Seq += uint64(term+terms-termOf(d.Seq, SeqAt(d.Expires))) % terms
	return d
}

// Above returns d with a number above seq, and saying what it did. If the number has to rise, the expiry moves with it, by less
// than a second. Taking the next number that suits the expiry would put quick versions a second further ahead of the clock each.
func (d Draft) Above(seq uint64) Draft {
	if d.Seq > seq {
		return d
	}
	d.Seq, d.Expires = seq+1, d.Expires.Add(time.Duration((seq+1-d.Seq)%terms)*time.Millisecond)
	if d.Keep.Before(d.Expires) {
		d.Keep = d.Expires
	}
	return d
}

// Says reports whether r is an offer with the given term.
func (r Record) Says(term Term) bool {
	return !r.Withdrawn() && termOf(r.Seq(), r.number(expiresAt)) == term
}

func termOf(seq, expires uint64) Term { return Term((seq + terms - expires%terms) % terms) }
