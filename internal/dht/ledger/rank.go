package ledger

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// This file numbers versions, so that one from an old disk loses to the words which that disk lacks.

// programLag is how far behind its time a program's word ranks where the user offers nothing, unless it is sure to be
// the last word of all. So it outranks what came long before, but nothing that the user has said lately and the owner
// has forgotten.
const programLag = record.MaxLag / 2

// nextSeq returns the lowest number above all that the row knows of which ranks its words as they deserve.
func (r *Row) nextSeq(s Setting) uint64 {
	at := r.numberedAt(s)
	edit := max(record.EditOf(r.Top), r.rank(s), record.Millis(at.Add(-record.MaxLag)), r.plainEdit(s))
	// Counting in seconds lets a renewal from an old disk outrank the earlier renewals of the same edit.
	since := max(at.Sub(time.UnixMilli(int64(edit))), 0)
	return max(record.SeqOf(edit, uint64(since/time.Second)), r.Top+1)
}

// numberedAt returns the time that the next version is numbered by. That is now, unless a program has lately spoken
// beside the user's offer. A renewal from a disk that lacks that word must lose while holders keep the word, and must
// win once they have forgotten it, since only readers still know its number then. So the number starts out ahead by as
// long as holders keep a version, and rises at half speed until the time has caught up.
func (r *Row) numberedAt(s Setting) time.Time {
	now := s.Now.Add(-s.Ahead)
	if !r.userOffers(s) || r.LastWriter() <= record.User || !s.CopiedAt.IsZero() {
		return now
	}
	since := max(now.Sub(time.UnixMilli(int64(r.lastEdit()))), 0)
	return latest(now, now.Add(min(s.MaxLifetime, programLag)-since/2))
}

// rank returns the edit that the words call for.
func (r *Row) rank(s Setting) uint64 {
	users, programs := max(r.Word(record.User).Edit, r.Word(record.Everyone).Edit), r.lastEdit()
	if r.userOffers(s) {
		return users
	}
	// Readers may remember a number that both the disk and the holders have forgotten, so this is as high as is safe.
	if !s.Confirmed {
		programs = record.Millis(time.UnixMilli(int64(programs)).Add(-programLag))
	}
	if !s.CopiedAt.IsZero() {
		programs = min(programs, record.Millis(s.CopiedAt))
	}
	return max(users, programs)
}

func (r *Row) userOffers(s Setting) bool {
	return slices.ContainsFunc(r.Word(record.User).Offers, func(o Offer) bool { return r.counts(record.User, o, s) })
}

// RanksLow reports whether the version has reached its holders under a lower number than its words now deserve.
func (r *Row) RanksLow(s Setting) bool {
	return r.Stage >= Findable && r.Version.Live(s.Now) && r.Version.Edit() < r.rank(s)
}

// LiftsOffer reports whether the next version would rank the user's offer, or a renewed one from the disk, above a
// word that the row may have forgotten.
// Any such word is later than the row's version. The margin is for the renewals that follow while holders remember it.
func (r *Row) LiftsOffer(s Setting) bool {
	known := max(record.EditOf(r.Top), r.Word(record.User).Edit)
	shared := !r.userOffers(s) && r.renewedFromDisk(s) > 0
	if shared {
		known = max(known, r.Word(record.Share).Edit)
	}
	if !r.Version.IsZero() {
		known = max(known, record.Millis(r.Version.Issued().Add(-s.MaxLifetime)))
	}
	return (r.userOffers(s) || shared) && record.EditOf(r.nextSeq(s)) > known
}
