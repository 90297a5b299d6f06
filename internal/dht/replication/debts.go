package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A peer that has come back among others who were away too stays behind wherever a source has more for it, until that
// has given it all or has left the network. How much the peer then doubts depends on what a liar could have made up:
//
//   - Anyone can list versions, or sign records of its own. So that only keeps the peer from saying that a key has
//     nothing, and only for as long as a member that has stopped stays listed.
//   - Only its owner can sign an edit. So one that the peer had missed puts that owner's earlier records in doubt, and
//     no other's. That needs no limit in time.

// maxOutdated bounds the owners in one set of corrections. Those with many records are the likeliest to come first.
const maxOutdated = 512

// edits has the date of each owner's latest edit that has replaced a copy of the peer's.
type edits map[record.Tag]time.Time

func (es *edits) add(owner record.Tag, edited time.Time) {
	if *es == nil {
		*es = edits{}
	}
	latest, known := (*es)[owner]
	if edited.After(latest) && (known || len(*es) < maxOutdated) {
		(*es)[owner] = edited
	}
}

// outdate reports whether a version is from before an edit of its owner's that the peer had missed.
func (es edits) outdate(held record.Record) bool {
	return held.Issued().Before(es[held.Version().Owner])
}

// corrected takes a version that a holder has given in the place of an older one.
func (ss *sources) corrected(holder keyspace.Point, was, now record.Record) {
	if !ss.r.missedEdit(was, now) || ss.amongSettled() {
		return
	}
	owner, edited := now.Version().Owner, record.TimeOf(now.Seq())
	ss.corrections.add(owner, edited)
	if s := ss.find(holder); s != nil {
		isFirst := len(s.corrections) == 0
		s.corrections.add(owner, edited)
		if isFirst && ss.inDebt(s) {
			ss.saveDebts()
		}
	}
}

// missedEdit reports whether a version is a later edit than one that the peer holds, from before it fell behind.
func (r *Repairer) missedEdit(held, given record.Record) bool {
	return !held.IsZero() && given.Edit() > held.Edit() && r.missed(given.Issued())
}

func (ss *sources) amongSettled() bool { return ss.r.catchUp.done && ss.footing == amongSettled }

// original reports whether the peer would still be catching up from a source, if it could tell that this is no liar.
// No stranger can become that later.
func (ss *sources) original(s *source) bool {
	return !ss.r.catchUp.done || (!ss.amongSettled() && s.added.Sub(ss.caughtUp) < settlingTime)
}

// inDebt reports whether an original source has shown something of what it has left, and is still a member.
func (ss *sources) inDebt(s *source) bool {
	told := s.offered || len(s.owed) > 0 || s.given > 0
	hasMore := (s.owes && told) || (s.shares && s.count > 0)
	if !hasMore || !ss.original(s) {
		return false
	}
	e, listed := ss.r.members.Get(s.position)
	return listed && e.Live(ss.r.env.Now())
}

// awaited reports whether such a source has fallen silent. If it stays listed for longer, it runs and will not answer.
func (ss *sources) awaited(s *source) bool {
	return s.misses > 0 && s.absent < membership.Lifetime && ss.inDebt(s)
}

// missed reports whether the peer lacks records for want of an awaited source.
func (ss *sources) missed(s *source) bool { return ss.awaited(s) && ss.undelivered(s) }

// passedOn returns the missed edits that count against a source beside those that it has brought. A holder deals each
// to one member, so those are all that have come. They may as well be another holder's, so they count only while the
// source is needed anyway.
func (ss *sources) passedOn(s *source) edits {
	if !ss.awaited(s) && !ss.neededSinceStart(s) {
		return nil
	}
	return ss.corrections
}

// corrects reports whether a source in debt may have more of the missed edits at a point.
func (ss *sources) corrects(s *source, point keyspace.Point) bool {
	if len(s.corrections)+len(ss.passedOn(s)) == 0 || !ss.inDebt(s) {
		return false
	}
	return !ss.isMended(point)
}

func (ss *sources) isMended(point keyspace.Point) bool {
	return slices.ContainsFunc(ss.mended, func(b keyspace.Ball) bool { return b.Has(point) })
}

// outdates reports whether a source may have later versions of all that the peer would show of a key. One live record
// of another owner's is enough to go by, or a liar could hide any key behind a record of its own.
func (ss *sources) outdates(s *source, point keyspace.Point) bool {
	if !ss.corrects(s, point) {
		return false
	}
	some, passedOn := false, ss.passedOn(s)
	for _, held := range ss.r.server.At(point) {
		outdated := passedOn.outdate(held.Record) || s.corrections.outdate(held.Record)
		if !outdated && held.Record.Live(ss.r.env.Now()) {
			return false
		}
		some = some || outdated
	}
	return some
}

// outdated reports whether any source that the peer would name for a key outdates it.
func (ss *sources) outdated(point keyspace.Point) bool {
	return slices.ContainsFunc(ss.all, func(s *source) bool { return ss.outdates(s, point) && ss.covers(s, point) })
}

// noteMended takes a neighbour that has no more to pull. If it had what the peer missed and lacks nothing itself, the
// peer has all edits within its radius. So a liar that was there too gains nothing by holding its copies back.
func (ss *sources) noteMended(neighbour keyspace.Point, o Outcome) {
	s := ss.find(neighbour)
	hadMissed := o.Corrected || (s != nil && !s.lastNews.IsZero())
	if hadMissed && o.stayed() && len(ss.mended) < maxSources {
		ss.mended = append(ss.mended, keyspace.Ball{Centre: neighbour, Radius: o.Radius})
		ss.settleDebts()
	}
}

// settleDebts forgets what a source has proved, once others have given all of that. A restart would revive it.
func (ss *sources) settleDebts() {
	for _, s := range ss.all {
		if !ss.inDebt(s) || (s.shares && s.hadMore) {
			continue
		}
		paid := ss.isMended(ss.r.env.Self.Position) || (ss.silent(s) && !ss.undelivered(s))
		if paid && !slices.ContainsFunc(s.owed, ss.r.wants) {
			s.offered, s.given, s.count = false, 0, 0
			s.owed, s.corrections = nil, nil
		}
	}
	if !slices.ContainsFunc(ss.all, ss.inDebt) {
		ss.corrections = nil
	}
	ss.saveDebts()
}
