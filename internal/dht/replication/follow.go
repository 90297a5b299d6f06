package replication

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file finds a peer's sources, and follows each until it has no more.

// inherit takes up what a round of catching up has left unfinished.
func (ss *sources) inherit(this *round) {
	ss.caughtUp = ss.r.env.Now()
	for _, a := range this.neighbours {
		if a.pending() {
			ss.unfinished(a.with.Position, a.Outcome)
		}
	}
	for _, s := range ss.all {
		s.early = true
	}
}

// called takes what a member has said to the roll call for a radius.
func (ss *sources) called(member keyspace.Point, radius keyspace.Distance, reply *wire.Packet) {
	compared, ok := rpc.BodyOf[*wire.Compared](reply)
	switch {
	case reply == nil:
		ss.suspect(member)
	case busy(reply):
		s := ss.hear(member, firstPause)
		s.shares, s.busy, s.refused = true, true, true
		s.mayOweAnywhere()
	case !ok:
		ss.suspect(member) // One that has just started has no place at first, and has shown nothing.
	case compared.Owing:
		ss.told(ss.hear(member, firstPause), compared, radius)
	}
}

// told takes what a source owes within a radius of the peer.
func (ss *sources) told(s *source, compared *wire.Compared, radius keyspace.Distance) {
	s.owes, s.owed, s.where, s.asked = compared.Owing, compared.Owed, compared.Where, radius
}

// hasMuch reports whether a source may have more than one datagram carries. In a growing network most have a little,
// so a newcomer wants a sign of that.
func (ss *sources) hasMuch(s *source) bool {
	sign := s.overflows || s.busy || len(s.owed) == wire.MaxOwed
	return sign || ss.r.keptRecords()
}

// owesOnlyHeld reports whether a source has nothing left to pull, and the peer holds all of its sample of what it owes.
// A holder owes each stray until three members have acknowledged it, and they may have fetched it from others long ago.
func (ss *sources) owesOnlyHeld(s *source) bool {
	return !s.shares && !s.busy && len(s.owed) > 0 && !slices.ContainsFunc(s.owed, ss.r.wants)
}

func (s *source) mayOweAnywhere() { s.owes, s.where = true, wire.Filter{} }

// suspect has a member called that the roll call has missed. It is named once it answers. A peer that this one has
// joined through is named at once: it is the likeliest to hold its keys, and to be overloaded by other newcomers.
func (ss *sources) suspect(member keyspace.Point) {
	if s := ss.find(member); s != nil {
		if s.misses == 0 { // Otherwise it has been silent since it said what it owes.
			s.mayOweAnywhere()
		}
		return
	}
	s := ss.hear(member, 0)
	s.owes, s.shares = true, true
	if !s.bootstrap {
		s.misses = maxMisses
	}
}

// unfinished takes a neighbour that has more than a session has pulled so far.
func (ss *sources) unfinished(neighbour keyspace.Point, o Outcome) *source {
	s := ss.hear(neighbour, firstPause)
	s.shares, s.radius = true, o.Radius
	return s
}

// finished takes a neighbour with which a session has ended and left nothing.
func (ss *sources) finished(neighbour keyspace.Point) {
	if s := ss.find(neighbour); s != nil {
		s.shares = false
	}
}

// offered takes a holder that has listed versions of which the peer lacked some, and has more. If it has not said
// before that it owes those, it is soon asked again what it does.
func (ss *sources) offered(holder keyspace.Point, listed []wire.Listing) {
	s := ss.hear(holder, firstPause)
	s.offered = true
	untold := func(l wire.Listing) bool { return ss.r.Ball().Has(l.Point) && !ss.mayOwe(s, l.Point) }
	if !slices.ContainsFunc(listed, untold) {
		return
	}
	s.mayOweAnywhere()
	if ss.r.env.Left(&s.turn) > firstPause {
		ss.r.env.Reset(&s.turn, firstPause)
	}
}

// gave takes a record that was news. One of the holder's own shows less: it may never have been saved.
func (ss *sources) gave(holder wire.Contact, r record.Record) {
	if ss.find(holder.Position) == nil {
		return
	}
	s := ss.hear(holder.Position, 0)
	s.given++
	if r.Owner() != holder.Key {
		s.gave = ss.r.env.Now()
	}
}

// visited takes a request. A member that had lapsed is back, and a source may have shown where it can be reached.
func (ss *sources) visited(q *rpc.Inquiry) {
	ss.cameBack(q.Position)
	if s := ss.find(q.Position); s != nil && q.Claimant.Proven() {
		s.proven = q.Asker()
	}
}

// cameBack makes a source of a member, once after each time that it has lapsed.
func (ss *sources) cameBack(member keyspace.Point) {
	i := slices.IndexFunc(ss.r.lapsed, func(l lapse) bool { return l.Position == member && !l.back })
	if i < 0 || !ss.r.catchUp.done {
		return
	}
	s := ss.hear(member, 0)
	s.mayOweAnywhere()
	ss.r.lapsed[i].back, s.shares, s.returned = true, true, ss.r.env.Now()
}

// askNow is for a source that has fallen silent, answers again, has moved or is listed at last.
func (ss *sources) askNow(member keyspace.Point) {
	if s := ss.find(member); s != nil && s.turn.Running() {
		s.pause = firstPause
		ss.r.env.Reset(&s.turn, 0)
	}
}

// noteNamed brings a source's next turn forward if readers keep paying for it. Its pauses grow while it gives nothing,
// which is just when it is about to finish.
func (ss *sources) noteNamed(s *source) {
	s.named++
	if s.named == namedPerTurn && s.misses == 0 && ss.r.env.Left(&s.turn) > firstPause {
		ss.r.env.Reset(&s.turn, firstPause)
	}
}

func (ss *sources) find(position keyspace.Point) *source {
	if i := slices.IndexFunc(ss.all, func(s *source) bool { return s.position == position }); i >= 0 {
		return ss.all[i]
	}
	return nil
}

// hear returns the source of a holder that has spoken. A new one has its first turn after the given time.
func (ss *sources) hear(position keyspace.Point, firstTurn time.Duration) *source {
	s := ss.find(position)
	if s == nil {
		if len(ss.all) == maxSources {
			ss.drop(ss.least())
		}
		s = &source{position: position, radius: keyspace.Everywhere, pause: firstPause}
		s.bootstrap, s.turn.Fire = ss.r.isBootstrap(position), func() { ss.ask(s) }
		s.early = ss.r.env.Since(ss.caughtUp) < settlingTime
		ss.all = append(ss.all, s)
		ss.r.env.Reset(&s.turn, firstTurn)
	}
	if s.misses >= maxMisses {
		ss.askNow(position)
	}
	s.heard, s.misses = ss.r.env.Now(), 0
	return s
}

// least returns the source that is least missed.
func (ss *sources) least() *source {
	return slices.MinFunc(ss.all, func(a, b *source) int { return cmp.Or(ss.byMerit(a, b), a.heard.Compare(b.heard)) })
}

func (ss *sources) drop(s *source) {
	ss.r.env.Stop(&s.turn)
	ss.all = slices.DeleteFunc(ss.all, func(other *source) bool { return other == s })
}

// ask is one turn: a call, and a session if there may be more to pull.
func (ss *sources) ask(s *source) {
	r, given, radius := ss.r, s.given, ss.r.radius
	member, known := ss.contact(s)
	switch {
	case !s.owes && !s.shares:
		ss.drop(s)
		return
	case !known || radius == 0 || slices.Contains(r.reconciling, s.position):
		ss.endTurn(s, given)
		return
	}
	r.call(member, func(reply *wire.Packet) {
		compared, ok := rpc.BodyOf[*wire.Compared](reply)
		s.busy = busy(reply)
		s.refused = s.refused || s.busy
		switch {
		case reply == nil:
			likelyDead := !ss.silent(s) && r.gone(s.position)
			if s.misses == 0 || likelyDead {
				s.pause = firstPause
			}
			s.misses++
		case s.busy, !ok && slices.ContainsFunc(s.owed, r.wants): // One that restarts has no place at first.
			s.heard, s.misses = r.env.Now(), 0
		case !ok && (ss.awaited(s) || !r.catchUp.done): // It has shown nothing, not even that it has lost its disk.
		case !ok:
			s.owes, s.shares = false, false
		default:
			s.heard, s.misses = r.env.Now(), 0
			// What it has owed, it may now hold within its radius, as when it has only just got its place.
			mayShare := s.shares || (s.owes && compared.Radius > s.radius)
			s.shares, s.radius = mayShare && shares(compared), compared.Radius
			ss.told(s, compared, radius)
			r.askForProof(s, member)
		}
		if !ok || !s.shares || r.overfeeds(member) {
			ss.endTurn(s, given)
			return
		}
		// Most who come back are only out of date, and a patient session would walk through all of that.
		r.reconcile(member, s.returned.IsZero() || s.given > 0 || !r.absence.ended(), func(o Outcome) {
			// A radius that has shrunk since the call has made strays that neither has shown.
			if o.Radius < compared.Radius {
				s.mayOweAnywhere()
			}
			ss.endTurn(s, given)
		})
	})
}

// endTurn drops a source that has no more, or sets its next turn. given is its count when this one began.
func (ss *sources) endTurn(s *source, given int) {
	r := ss.r
	missed := (ss.silent(s) && ss.there(s)) || ss.awaited(s)
	forgotten := r.env.Since(s.heard) >= forgetAfter && !missed
	if over := !s.owes && !s.shares; over || forgotten || ss.needless(s) {
		ss.drop(s)
		if r.absence.waiting() && !ss.review.Running() {
			r.env.Reset(&ss.review, backOff)
		}
		return
	}
	if s.given > given && s.shares {
		s.pause = firstPause
	}
	if ss.there(s) || (ss.awaited(s) && r.absence.listed >= mayBeOld) {
		s.pause = min(s.pause, longestPause)
	}
	if ss.find(s.position) == s {
		s.named = 0
		r.env.Reset(&s.turn, r.env.Jitter(s.pause))
	}
	s.pause = min(3*s.pause, forgetAfter/2)
}

// awaited reports whether a source was there at the peer's return, and is followed however long it is silent.
func (ss *sources) awaited(s *source) bool {
	a := &ss.r.absence
	return (s.early && !a.ended() && !a.overdue(ss.r.env.Now())) || ss.provesEdits(s)
}

// wants reports whether the peer should hold a version, and does not.
func (r *Repairer) wants(l wire.Listing) bool { return r.Ball().Has(l.Point) && r.server.Lacks(l) }

func (r *Repairer) isBootstrap(position keyspace.Point) bool {
	return slices.ContainsFunc(r.Bootstrap(), func(c wire.Contact) bool { return c.Position == position })
}

// contactAt returns how to reach a member. After a long absence the list may not have a bootstrap peer yet.
func (r *Repairer) contactAt(position keyspace.Point) (wire.Contact, bool) {
	if member, listed := r.members.ContactAt(position); listed {
		return member, true
	}
	for _, given := range r.Bootstrap() {
		if given.Position == position {
			return given, true
		}
	}
	return wire.Contact{}, false
}

// call asks a member whether it has copies to hand to us, and for one fingerprint of what it shares with us.
func (r *Repairer) call(member wire.Contact, heard func(*wire.Packet)) {
	r.ep.Call(&r.job, member, r.callTo(member), r.wait(member), func(reply *wire.Packet) {
		if compared, ok := rpc.BodyOf[*wire.Compared](reply); ok {
			r.noteReport(member.Position, compared)
			if len(compared.Parts) > 0 && !shares(compared) {
				r.noteCompared(member.Position)
			}
		}
		heard(reply)
	})
}

// callTo returns the request of a call. Its salt differs for each member, so that a liar cannot mint records that make
// another's fingerprint match ours.
func (r *Repairer) callTo(member wire.Contact) *wire.Compare {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(member.Key[:], r.catchUp.salt))
	scope := wire.Scope{Radius: r.radius, Salt: binary.BigEndian.Uint64(sum[:]), Span: wire.Everything}
	return &wire.Compare{Scope: scope, Parts: 1, Calling: true}
}

// shares reports whether the reply to a call shows any copy that lies within both radii.
func shares(reply *wire.Compared) bool { return len(reply.Parts) > 0 && reply.Parts[0].Sum != 0 }

func busy(reply *wire.Packet) bool {
	refusal, ok := rpc.BodyOf[*wire.Refusal](reply)
	return ok && refusal.Reason == wire.Busy
}
