package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file finds a peer's sources, and follows each until it has no more.

// inherit takes up what a round of catching up has left unfinished.
func (ss *sources) inherit(this *round, footing footing) {
	ss.caughtUp, ss.footing = ss.r.env.Now(), footing
	for _, a := range this.neighbours {
		if a.pending() {
			ss.unfinished(a.with.Position, a.Outcome)
		}
	}
	if ss.r.cameEmpty() {
		ss.newUntil = ss.caughtUp.Add(neededFor)
	}
	if footing != amongSettled && ss.unsettled() && ss.caughtUp.Before(ss.newUntil) {
		ss.r.Save(timeEntry(newKey, ss.newUntil))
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
		s.shares, s.busy = true, true
		s.mayOweAnywhere()
	case ok && compared.Owing:
		ss.told(ss.hear(member, firstPause), compared, radius)
	}
}

// told takes what a source owes within a radius of the peer.
func (ss *sources) told(s *source, compared *wire.Compared, radius keyspace.Distance) {
	s.owes, s.owed, s.where, s.asked = compared.Owing, compared.Owed, compared.Where, radius
	ss.noteOrigin(s, compared.CaughtUp && !compared.Unsettled)
}

// noteOrigin tells a holder of what the peer has missed from the many who only pass that on.
func (ss *sources) noteOrigin(s *source, stayed bool) {
	if (stayed && ss.inDebt(s)) || ss.owesMuch(s) {
		s.origin = true
	}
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
func (ss *sources) unfinished(neighbour keyspace.Point, o Outcome) {
	s := ss.hear(neighbour, firstPause)
	s.shares, s.radius = true, o.Radius
	if o.Compared {
		s.count, s.counted = o.Count, o.Asked
		ss.noteOrigin(s, o.stayed())
	}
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
	if !s.offered {
		s.offered, s.firstOffer = true, ss.r.env.Now()
	}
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
	if s.given == 1 && ss.inDebt(s) {
		ss.saveDebts()
	}
	if ss.r.missed(r.Issued()) {
		s.lastNews, ss.lastNews = ss.r.env.Now(), ss.r.env.Now()
		ss.r.catchUp.gathers = ss.r.catchUp.gathers || s.filler
	}
	if r.Owner() != holder.Key {
		s.gave = ss.r.env.Now()
	}
}

// askNow is for a source that has fallen silent, answers again, has moved or is listed at last.
func (ss *sources) askNow(member keyspace.Point) {
	if s := ss.find(member); s != nil && s.turn.Running() {
		s.pause = firstPause
		ss.r.env.Reset(&s.turn, 0)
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
		s = &source{position: position, added: ss.r.env.Now(), radius: keyspace.Everywhere, pause: firstPause}
		s.bootstrap, s.turn.Fire = ss.r.isBootstrap(position), func() { ss.ask(s) }
		ss.all = append(ss.all, s)
		ss.r.env.Reset(&s.turn, firstTurn)
	}
	if s.misses >= maxMisses {
		ss.askNow(position)
	}
	s.heard, s.misses = ss.r.env.Now(), 0
	return s
}

// least returns the source that is least missed. Outsiders go first, since there can be any number of those.
func (ss *sources) least() *source {
	if i := slices.IndexFunc(ss.all, func(s *source) bool { return !ss.listed(s) }); i >= 0 {
		return ss.all[i]
	}
	return slices.MinFunc(ss.all, func(a, b *source) int { return cmp.Or(ss.byMerit(a, b), a.heard.Compare(b.heard)) })
}

func (ss *sources) drop(s *source) {
	ss.r.env.Stop(&s.turn)
	ss.all = slices.DeleteFunc(ss.all, func(other *source) bool { return other == s })
}

// ask is one turn: a call, and a session if there may be more to pull.
func (ss *sources) ask(s *source) {
	r, given, radius := ss.r, s.given, ss.r.radius
	member, listed := r.contactAt(s.position)
	switch {
	case !s.owes && !s.shares:
		ss.drop(s)
		return
	case !listed || radius == 0 || slices.Contains(r.reconciling, s.position):
		ss.endTurn(s, given)
		return
	}
	r.call(member, func(reply *wire.Packet) {
		compared, ok := rpc.BodyOf[*wire.Compared](reply)
		s.busy = busy(reply)
		switch {
		case reply == nil:
			likelyDead := !ss.silent(s) && r.gone(s.position)
			if s.misses == 0 || likelyDead {
				s.pause = firstPause
			}
			mayHaveMore := s.misses == 0 || s.hadMore // Copies that expire here meanwhile show nothing.
			s.misses, s.hadMore = s.misses+1, mayHaveMore && ss.hadMore(s)
		case s.busy, !ok && slices.ContainsFunc(s.owed, r.wants): // One that restarts has no place at first.
			s.heard, s.misses = r.env.Now(), 0
		case !ok:
			s.owes, s.shares = false, false
		default:
			s.heard, s.misses = r.env.Now(), 0
			s.shares, s.radius = s.shares && shares(compared), compared.Radius
			ss.told(s, compared, radius)
			more := s.shares || ss.owesMissed(s)
			s.filler = s.filler && more
		}
		if !ok || !s.shares || r.overfeeds(member) {
			ss.endTurn(s, given)
			return
		}
		r.reconcile(member, true, func(o Outcome) {
			// A radius that has shrunk since the call has made strays that neither has shown.
			if o.Radius < compared.Radius {
				s.mayOweAnywhere()
			}
			ss.endTurn(s, given)
		})
	})
}

// hadMore reports whether a source last had more copies to pull than the peer has by now, from anyone.
func (ss *sources) hadMore(s *source) bool {
	r := ss.r
	view := storage.View{
		Store: r.server.Store, Clock: r.env.Now(),
		Ours:   keyspace.Ball{Centre: r.env.Self.Position, Radius: s.counted},
		Theirs: keyspace.Ball{Centre: s.position, Radius: s.radius},
	}
	count := s.count
	if kept := r.radius; kept < s.counted {
		// The peer no longer pulls the rest, and can only guess how many of them were within what it keeps.
		view.Ours.Radius, count = kept, int(float64(count)*float64(kept)/float64(s.counted)*3/4)
	}
	return s.shares && view.Count(wire.Everything, count) < count
}

// endTurn drops a source that has no more, or sets its next turn. given is its count when this one began.
func (ss *sources) endTurn(s *source, given int) {
	r := ss.r
	if r.lags() {
		r.env.After(0, r.Review)
	}
	missed := ss.silent(s) && ss.there(s)
	forgotten := r.env.Since(s.heard) >= forgetAfter && !missed
	if over := !s.owes && !s.shares; over || forgotten {
		ss.drop(s)
		return
	}
	if s.given > given && s.shares {
		s.pause = firstPause
	}
	if ss.there(s) {
		s.pause = min(s.pause, longestPause)
	}
	if r.lags() && ss.fills(s) && !ss.owesMuch(s) {
		s.pause = min(s.pause, secondLook)
	}
	if ss.find(s.position) == s {
		r.env.Reset(&s.turn, r.env.Jitter(s.pause))
	}
	s.pause = min(3*s.pause, forgetAfter/2)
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
	scope := wire.Scope{Radius: r.radius, Salt: r.catchUp.salt, Span: wire.Everything}
	r.ep.Call(&r.job, member, &wire.Compare{Scope: scope, Parts: 1, Calling: true}, r.wait(member), heard)
}

// shares reports whether the reply to a call shows any copy that lies within both radii.
func shares(reply *wire.Compared) bool { return len(reply.Parts) > 0 && reply.Parts[0].Sum != 0 }

func busy(reply *wire.Packet) bool {
	refusal, ok := rpc.BodyOf[*wire.Refusal](reply)
	return ok && refusal.Reason == wire.Busy
}
