package record

// A record has no field that says whether it is to be renewed, and earlier releases refuse one that has more fields.
// So it says that by its number, which an owner may choose freely as long as it rises: a version for once is
// numbered onceLead milliseconds after a whole number of seconds before its expiry. Only its owner goes by that.
//
// Earlier releases number a version with the time of signing, and so almost never by accident in that way.
const onceLead, onceCycle = 7, 1000

// Marked returns d with the first number from d.Seq on by which it says whether it is for once.
func (d Draft) Marked(once bool) Draft {
	if short := shortOfOnce(d.Seq, SeqAt(d.Expires)); once {
		d.Seq += short
	} else if short == 0 {
		d.Seq++
	}
	return d
}

// Once reports whether r says that it is an offer which is not to be renewed. Those of earlier releases do not say so.
func (r Record) Once() bool { return !r.Withdrawn() && shortOfOnce(r.Seq(), r.number(expiresAt)) == 0 }

func shortOfOnce(seq, expires uint64) uint64 {
	return (expires + onceLead + onceCycle - seq%onceCycle) % onceCycle
}
