package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// Anyone can say that it has more, so the wait for a source has to end. But only its owner can sign an edit. One that
// the peer had missed puts that owner's earlier records in doubt, and no other's, so that needs no limit in time.

// maxEdited bounds the owners in one set of edits. Those with many records are the likeliest to come first.
const maxEdited = 512

// edits has the date of each owner's latest edit that has replaced a copy of the peer's.
type edits map[record.Tag]time.Time

func (es *edits) add(owner record.Tag, edited time.Time) {
	if *es == nil {
		*es = edits{}
	}
	latest, known := (*es)[owner]
	if edited.After(latest) && (known || len(*es) < maxEdited) {
		(*es)[owner] = edited
	}
}

// outdate reports whether a version is from before an edit of its owner's that the peer had missed.
func (es edits) outdate(held record.Record) bool {
	return held.Issued().Before(es[held.Version().Owner])
}

// replaced takes a version that a holder has given in the place of an older one.
func (ss *sources) replaced(holder keyspace.Point, was, now record.Record) {
	if now.Edit() <= was.Edit() || !ss.r.missed(now.Issued()) || !ss.r.absence.waiting() {
		return
	}
	owner, edited := now.Version().Owner, record.TimeOf(now.Seq())
	ss.edits.add(owner, edited)
	if s := ss.find(holder); s != nil {
		s.edits.add(owner, edited)
	}
}

// settleEdits runs when the wait for listed members ends. A holder deals each edit to one member, so until then those
// that others have passed on count too. One who stayed has given them all.
func (ss *sources) settleEdits(t tally) {
	ss.edits = nil
	for _, s := range ss.all {
		if t.stayed > 0 || !s.early {
			s.edits = nil
		}
	}
}

// provesEdits reports whether a source has given an edit that the peer had missed, and is still a member.
func (ss *sources) provesEdits(s *source) bool {
	if len(s.edits) == 0 {
		return false
	}
	e, listed := ss.r.members.Get(s.position)
	return listed && e.Live(ss.r.env.Now()) && !ss.r.forgotten(s.position)
}

// outdates reports whether a source may have later versions of all that the peer would show of a key. One live record
// of another owner's is enough to go by, or a liar could keep any key in doubt with a record of its own.
func (ss *sources) outdates(s *source, point keyspace.Point, t tally) (some bool) {
	var passedOn edits
	switch waiting := ss.r.absence.waiting(); {
	case waiting && t.aboutListed() >= mayBeOld && ss.r.waitFor(s, point, false) == isOwing:
		passedOn = ss.edits
	case waiting, !ss.provesEdits(s), !ss.mayHave(s, point, false):
		return false
	}
	for _, held := range ss.r.server.At(point) {
		outdated := passedOn.outdate(held.Record) || s.edits.outdate(held.Record)
		if !outdated && held.Record.Live(ss.r.env.Now()) {
			return false
		}
		some = some || outdated
	}
	return some
}

// outdated reports whether any source does.
func (ss *sources) outdated(point keyspace.Point, t tally) bool {
	return slices.ContainsFunc(ss.all, func(s *source) bool { return ss.outdates(s, point, t) })
}
