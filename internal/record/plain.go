package record

import "time"

// A plain record has the form of protocol 2: after its flags come its addresses, each after a byte that gives its
// length. It has no claims and no IPs, and its edit is the time of signing. Nobody signs these any more, but a holder
// that upgrades has some, and only their owners could sign them anew.

// IsPlain reports whether r has that form.
func (r Record) IsPlain() bool { return r.signed[flagsAt] <= isWithdrawn }

func (r Record) wellFormedPlain() bool {
	for rest := r.body()[renewalAt:]; rest != ""; rest = rest[1+int(rest[0]):] {
		if rest[0] == 0 || int(rest[0]) >= len(rest) {
			return false
		}
	}
	return r.Edit() <= maxEdit
}

// plainClaim returns the least that a plain record can have meant: an offer for once, or a withdrawal.
func (r Record) plainClaim() Claim {
	if r.Withdrawn() {
		return Claim{Writer: Everyone, Edit: r.Edit()}
	}
	until := min(max(r.Expires().UnixMilli(), 1), maxEdit) // No claim can have any other.
	claim := Claim{Writer: User, Edit: r.Edit(), Until: time.UnixMilli(until)}
	for rest := r.body()[renewalAt:]; rest != ""; rest = rest[1+int(rest[0]):] {
		claim.Addresses = append(claim.Addresses, []byte(rest[1:1+int(rest[0])]))
	}
	return claim
}
