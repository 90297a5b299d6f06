package record

import "time"

// An owner's versions of one key are ordered by two numbers. The edit rises when a caller changes something, and
// is about the time of that in Unix milliseconds, so an owner that has lost its disk still counts upwards. The renewal
// orders the versions of one edit. So no renewal outranks a later edit, even if its owner has forgotten that edit.
//
// Inside the node the two are one number, the Seq. Users see them apart, as "seq" and "renewal".
const (
	renewalBits = 21
	maxRenewal  = 1<<renewalBits - 1
	maxEdit     = 1<<(64-renewalBits) - 1
)

// MaxLag is how long after its edit a version may be issued. An owner that renews for longer moves the edit along.
// So all versions below a number have expired MaxLag and a lifetime after it, and a reader can forget that number.
const MaxLag = 14 * 24 * time.Hour

// SeqOf joins an edit and a renewal.
func SeqOf(edit, renewal uint64) uint64 { return edit<<renewalBits | min(renewal, maxRenewal) }

// SeqAt returns the lowest Seq of an edit that was made at t.
func SeqAt(t time.Time) uint64 { return SeqOf(Millis(t), 0) }

// EditOf returns the edit in a Seq.
func EditOf(seq uint64) uint64 { return seq >> renewalBits }

// TimeOf returns the time that the edit in a Seq stands for.
func TimeOf(seq uint64) time.Time { return time.UnixMilli(int64(EditOf(seq))) }

// Seq returns r's place among its owner's versions of its key. The highest wins.
func (r Record) Seq() uint64 { return SeqOf(r.Edit(), r.Renewal()) }

// Edit returns the upper part of r's Seq.
func (r Record) Edit() uint64 { return number(r.signed[editAt:expiresAt]) }

// Renewal returns the lower part of r's Seq.
func (r Record) Renewal() uint64 {
	if r.IsPlain() {
		return 0
	}
	return number(r.signed[renewalAt:issuedAt])
}
