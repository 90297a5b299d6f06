package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file counts the members for doubt.go, and turns the result into what readers are told.

// A wait is why the peer awaits a source, from the least.
type wait uint8

const (
	notAwaited wait = iota
	// wasAway is for one that has answered, and stopped serving no later than the peer. Readers hear it anyway, and
	// such members would crowd the one real holder out of the names in an answer.
	wasAway
	isUnheard
	hasRun
	isOwing
)

// mayHave reports whether a source may have more at a point. If broadly is set, one that owes anything does.
func (ss *sources) mayHave(s *source, point keyspace.Point, broadly bool) bool {
	shared := s.shares && s.position.To(point) <= s.radius
	return shared || ss.mayOwe(s, point) || (broadly && s.owes)
}

// waitFor returns why a source is awaited at a point.
func (r *Repairer) waitFor(s *source, point keyspace.Point, broadly bool) wait {
	if !r.sources.mayHave(s, point, broadly) {
		return notAwaited
	}
	return r.awaits(s)
}

// awaits returns why a source is awaited wherever it may have more.
func (r *Repairer) awaits(s *source) wait {
	if !r.absence.waiting() {
		return notAwaited
	}
	return r.wouldAwait(s)
}

// wouldAwait is awaits, whether or not other members have outvoted the source.
func (r *Repairer) wouldAwait(s *source) wait {
	a := &r.absence
	if !s.early || a.overdue(r.env.Now()) {
		return notAwaited
	}
	e, listed := r.members.Get(s.position)
	if !listed || !e.Live(r.env.Now()) || r.forgotten(s.position) {
		return notAwaited
	}
	// Each side writes its time down only once in saveGap.
	w, spoke := a.reports[s.position]
	leftTogether := !w.served.IsZero() && w.served.After(a.since.Add(-2*saveGap))
	switch {
	case w.signs, w.served.After(a.since.Add(2 * saveGap)), s.refused && !spoke:
		return isOwing
	case w.again, leftTogether && s.misses > 0:
		return isUnheard
	case spoke:
		return wasAway
	case e.Date().After(a.since.Add(stillListed)):
		return hasRun
	}
	return isUnheard
}

// A member is all that the peer knows of one of the others, whatever the point. A review counts for many points, and
// looks each up only once.
type member struct {
	report
	position keyspace.Point
	// source is nil if it has no more anywhere.
	source *source
	wait   wait
	// spoke says that it has a report, and lately that it has lapsed since the peer last had no doubt.
	spoke, lapsed, lately bool
	// trust is what its word adds towards a trusted testimony.
	trust int
}

// A census has the members that an absence is about, and the counts that are the same for every point.
type census struct {
	members []member
	around  neighbourhood
	absent  absentees
	// unwitnessed is as in a tally.
	unwitnessed bool
}

func (r *Repairer) census() census {
	a := &r.absence
	all, index := make([]member, 0, len(a.reports)+len(r.sources.all)), map[keyspace.Point]int{}
	at := func(position keyspace.Point) *member {
		i, ok := index[position]
		if !ok {
			i, index[position] = len(all), len(all)
			all = append(all, member{position: position})
		}
		return &all[i]
	}
	for position, w := range a.reports {
		n := at(position)
		n.report, n.spoke = w, true
	}
	for _, s := range r.sources.unfinishedOnes() {
		n := at(s.position)
		n.source, n.wait = s, r.wouldAwait(s)
	}
	// Where a count can end a doubt, those who have only just lapsed must be in it. The loop below has the rest.
	if r.knowsAll() {
		for e := range r.lapsedIn(keyspace.All) {
			if _, isBack := r.members.Get(e.Position); !isBack {
				n := at(e.Position)
				n.lapsed, n.lately = true, true
			}
		}
	}
	for _, l := range r.lapsed {
		// A peer that does not know when it left gives up on those who lapse after its return, as on any liar.
		n, counts := at(l.Position), !a.whole.IsZero() || !l.Noticed.After(a.returned)
		// One that is back has as long to hand its records over as one that stayed listed.
		overdue := r.env.Since(n.spokeAt) <= forgetAfter && r.env.Since(n.cameAt) >= membership.Lifetime
		n.lapsed = counts && l.Forgotten.IsZero() && !overdue
		n.lately = n.lapsed && l.Noticed.After(a.whole)
		n.forgot = n.forgot || l.Forgotten.After(a.whole) // It may have signed together with those who are still missing.
	}
	for _, given := range r.Bootstrap() {
		at(given.Position).trust += r.trustIn(given.Key)
	}
	c := r.countAll(all)
	c.unwitnessed = r.unwitnessed(all)
	return c
}

// trustIn returns the weight of a bootstrap peer's word. A voucher has that of them all.
func (r *Repairer) trustIn(given identity.Key) int {
	switch {
	case given == r.env.Self.Key:
		return 0
	case slices.Contains(r.Vouchers, given):
		return r.given()
	}
	return 1
}

// trusts reports whether a weight is that of most bootstrap peers. The silent count too, or one liar could be all.
func (r *Repairer) trusts(weight int) bool { return 2*weight > r.given() }

// testimonyOf returns the testimony of so many members, whose word has that weight.
func (r *Repairer) testimonyOf(members, weight int) testimony {
	return testimony{members: members, trusted: r.trusts(weight), vouched: weight >= max(r.given(), 1)}
}

func (r *Repairer) given() int { return max(r.Given(), len(r.Bootstrap())) }

// unfinishedOnes returns the sources that are not heard out. A sample can miss what only one holder has, so those who
// owe only what the peer holds are heard out once enough of them have had the time to make a stray findable. Two liars
// could make up that number beside a sole holder, but they could as well outvote it.
func (ss *sources) unfinishedOnes() []*source {
	hadTime := ss.r.nothingComes()
	rest := slices.DeleteFunc(slices.Clone(ss.all), func(s *source) bool {
		w := ss.r.absence.reports[s.position]
		hasOffered := w.stayed || hadTime
		return hasOffered && w.compared && ss.owesOnlyHeld(s)
	})
	if len(ss.all)-len(rest) < findableAt {
		return ss.all
	}
	return rest
}

// tallyAt counts a census for a point. broadly is as for mayHave.
func (r *Repairer) tallyAt(c census, point keyspace.Point, broadly bool) tally {
	a, known := &r.absence, !r.absence.since.IsZero()
	t := tally{
		waiting: a.waiting(), short: known && a.returned.Sub(a.since) < stillListed, counted: a.counted,
		awake: known && !a.awake.After(a.since), lacked: a.whole.Before(a.since), covered: !a.gapEnd.After(a.since),
		closed: !a.gapEnd.After(a.whole) || r.outlived(a.gapEnd), around: c.around, absent: c.absent,
	}
	t.unwitnessed = c.unwitnessed
	if a.whole.IsZero() && a.counted < mayBeOld {
		t.counted = noDoubt // Its lists may be from after the others had lapsed.
	}
	if a.forgot {
		t.forgot++
	}
	near, trustSettled, trustSure := r.members.Radius(heldSize), 0, 0
	for i := range c.members {
		n, d := &c.members[i], c.members[i].position.To(point)
		unfinished := n.source != nil && r.sources.mayHave(n.source, point, broadly)
		awaited := unfinished && n.wait != notAwaited && t.waiting
		if unfinished && n.wait >= isUnheard && d <= near {
			t.lapsing++
		}
		if awaited {
			r.countAwaited(&t, n, d <= near)
		}
		if n.forgot && d <= near {
			t.forgot++
		}
		if missing := n.lapsed && (unfinished || !n.compared); missing && !awaited && d <= near {
			t.lapsed++
		}
		speaks := n.spoke && d <= n.radius
		heardOut := speaks && n.compared && !awaited
		if speaks {
			// Any liar can claim a wide radius, so only those who stand where holders should can outvote others.
			t.add(&n.report, heardOut, d <= max(near, r.radius))
		}
		// One that misses nobody and has not let itself be heard out in time settles records, as it could by lying.
		missesNobody := n.caughtUp && !n.untried && n.gapEnd.IsZero() && r.env.Since(n.spokeAt) <= forgetAfter
		if mayHold := speaks || !n.compared; missesNobody && mayHold && a.overdue(r.env.Now()) {
			t.attended = true
		}
		if !heardOut || !n.settled {
			continue
		}
		trustSettled += n.trust
		if n.gapEnd.IsZero() {
			t.sure.members++
			trustSure += n.trust
		} else if n.attended || !n.gapEnd.After(a.since) || r.outlived(n.gapEnd) {
			t.attended = true
		}
	}
	// After a long absence it takes a credible testimony to say "not found" in any case.
	t.trusted = r.trusts(trustSettled) || (!t.short && 2*trustSettled > len(r.Bootstrap()))
	t.sure = r.testimonyOf(t.sure.members, trustSure)
	// A link that was made while the honest were off has only liars in it. A newcomer that believed them against most of
	// its neighbours would be one more witness for those.
	if a.whole.IsZero() && t.inherited() != noDoubt {
		t.sure.vouched = false
	}
	if !r.catchUp.done || t.heard == 0 {
		t.before = r.inheritedBefore()
	}
	return t
}

// knowsAll reports whether the peer knows every member that may have saved what it lacks.
func (r *Repairer) knowsAll() bool { return r.isSmall() && !r.absence.whole.IsZero() }

// countAll counts the members for all the peer's keys together.
func (r *Repairer) countAll(members []member) census {
	a, sharing, warning := &r.absence, r.sharing(), 0
	c := census{members: members, absent: absentees{known: 1, away: 1, complete: r.knowsAll()}}
	if a.forgot {
		c.absent.forgot++
	}
	for i := range members {
		n := &members[i]
		awaited := n.wait != notAwaited && a.waiting()
		lapsed := n.lapsed && !awaited && (n.source != nil || !n.compared)
		c.absent.add(n, lapsed, n.source == nil || r.sources.owesOnlyHeld(n.source))
		if !sharing.Has(n.position) {
			continue
		}
		if n.warns && !n.forgot {
			warning++
		}
		switch heardOut := n.compared && !awaited; {
		case heardOut && n.settled && n.gapEnd.IsZero():
			c.around.sure++
			c.around.answering++
		case n.wait >= isUnheard, n.lately && !n.compared:
			c.around.missing++
		case n.spoke:
			c.around.answering++
		case lapsed:
			c.around.earlier++
		}
	}
	// A peer that goes by its neighbours cannot count the lapsed, so each warning stands for one. Those who have
	// forgotten would warn each other.
	if a.whole.IsZero() || a.counted == noDoubt {
		c.around.missing = max(c.around.missing, warning)
	}
	return c
}

// add counts a member. noNews says that it has shown nothing that the peer lacks, though it may owe copies.
func (a *absentees) add(n *member, lapsed, noNews bool) {
	switch hasOwnDisk := !n.forgot && !n.served.IsZero(); {
	case lapsed:
		a.lapsed++
	case noNews && hasOwnDisk && !n.stayed:
		a.away++
	case n.wait >= isUnheard:
		a.unheard++
	case n.forgot:
		a.forgot++
	case n.stayed && n.gapEnd.IsZero(), !noNews && n.source.misses == 0:
		a.stayed++
	case !n.spoke:
		return
	}
	a.known++
}

// outlived reports whether all that was saved until some time has expired.
func (r *Repairer) outlived(saved time.Time) bool {
	return r.env.Since(saved) > r.env.Rules.MaxLifetime+network.Skew
}

func (r *Repairer) countAwaited(t *tally, n *member, isNear bool) {
	if n.wait == isOwing {
		t.owing++
		t.offering = t.offering || n.caughtUp
		if n.source.given == 0 && n.source.misses == 0 && r.nothingComes() {
			t.idle++
		}
	}
	if n.wait == isOwing && r.receivesFrom(n.source) {
		t.giving++
		t.filling = t.filling || (n.source.given > maxWalk && !r.keptRecords() && r.absence.since.IsZero())
	}
	// Those who have ended a loss speak for the silent, though the island may have grown far beyond their radius.
	if n.wait == hasRun && !r.absence.rejoined {
		t.ran++
	}
	if n.wait == isOwing || (n.wait >= isUnheard && isNear) {
		t.unheard++
	}
}

// nothingComes reports whether holders have had the time to begin a hand-over, and none is under way.
func (r *Repairer) nothingComes() bool {
	quiet := r.env.Since(later(r.sources.caughtUp, r.absence.lastMissed)) >= fillGap
	return quiet && r.catchUp.done && r.env.Since(r.catchUp.fell) >= settlingTime
}

// receivesFrom reports whether an owing source keeps the peer from signing. Its mere word does so only for fillGap. A
// holder deals to one member after another, so once it has given something or has been too busy to, what others pass on
// counts too. A liar can sign records without end, so all that ends after longestWait.
func (r *Repairer) receivesFrom(s *source) bool {
	giving := (s.given > 0 || s.overloaded()) && r.env.Since(r.absence.lastMissed) < givingFor
	mayBegin := r.env.Since(r.sources.caughtUp) < fillGap
	// A member that went back would fail the publishes that count on it, and their retries keep its sources busy.
	signs := r.absence.served.After(r.absence.returned)
	// An overloaded holder has no room to tell everyone that it is busy.
	gone := r.sources.silent(s) && (!s.overloaded() || r.env.Since(s.heard) >= fillGap)
	active := !signs && r.sources.hasMuch(s) && !gone && !r.sources.owesOnlyHeld(s)
	return (giving || mayBegin) && active && r.env.Since(r.catchUp.fell) < longestWait
}

// add counts a neighbour that has answered.
func (t *tally) add(w *report, heardOut, isNear bool) {
	if isNew := w.served.IsZero() && !w.forgot && !w.signs; w.warns || !isNew {
		t.heard++
		if w.hearsay {
			t.repeating++
		}
	}
	if w.warns {
		t.warned++
	}
	if w.warns && !w.attended {
		t.alarmed++
	}
	if !heardOut || !w.caughtUp {
		return
	}
	t.caughtUp++
	if w.settled && isNear {
		t.settled++
	}
	if w.stayed && isNear {
		t.stayed++
	}
}

// worst returns the worst doubt of each kind in the peer's ball.
func (r *Repairer) worst(c census, broadly bool) (listed, lapsed doubt) {
	for i := range keyspace.Distance(samples) {
		t := r.tallyAt(c, r.env.Self.Position^keyspace.Point(r.radius/samples*i+r.radius/samples/2), broadly)
		listed, lapsed = max(listed, t.aboutListed()), max(lapsed, t.aboutLapsed())
	}
	return listed, lapsed
}

// inDoubt returns the tally for a point, which is empty unless the peer serves and its absence has yet to end.
func (r *Repairer) inDoubt(point keyspace.Point) tally {
	if r.absence.ended() || !r.catchUp.done {
		return tally{}
	}
	return r.tallyAt(r.census(), point, false)
}

// indispensable returns which of the awaited a reader must hear before it believes a record, and how many they are.
// One who has caught up speaks for those who only ran.
func (t tally) indispensable() (least wait, count int) {
	if (t.caughtUp > 0 || t.offering) && !t.unwitnessed {
		return isOwing, t.owing
	}
	return hasRun, t.owing + t.ran
}

// unnamed returns the doubt that a reader cannot end by asking the sources that an answer has room for.
func (t tally) unnamed() doubt {
	_, indispensable := t.indispensable()
	switch listed := t.aboutListed(); {
	case listed >= mayBeOld && indispensable > wire.MaxSources:
		return mayBeOld
	case listed != noDoubt && t.unheard > wire.MaxSources:
		return max(mayLack, t.aboutLapsed())
	}
	return t.aboutLapsed()
}

// leastNamed returns which of the awaited are worth a reader's request. The silent are so only if all can be named.
func (t tally) leastNamed() wait {
	if t.unheard <= wire.MaxSources {
		return isUnheard
	}
	if least, count := t.indispensable(); count <= wire.MaxSources {
		return least
	}
	return isOwing
}

// doubts returns what an answer for a point has to say beside its sources.
func (r *Repairer) doubts(point keyspace.Point) (unsure, outdated bool) {
	outdated = (r.inDoubt(point).unnamed() >= mayBeOld && !r.confirmed(point)) || r.Ignorant()
	outdated = outdated || (!r.catchUp.done && r.justRestored())
	return r.fullDuty(point) == storage.Unsure, outdated
}

// current reports whether the peer is unsure of a point only for members whom it misses, and someone has spoken for
// those. Its word then still counts for the records that it has.
func (r *Repairer) current(point keyspace.Point) bool {
	t := r.inDoubt(point)
	witnessed := t.aboutListed() == noDoubt || t.stayed > 0
	return t.judge() == mayLack && witnessed && !r.uprooted(point)
}

// confirmed reports whether the peer has live records at a point, and no later version of any can have been saved
// without it. Other owners' records may still be missing.
func (r *Repairer) confirmed(point keyspace.Point) (some bool) {
	for _, held := range r.server.At(point) {
		if !held.Record.Live(r.env.Now()) {
			continue
		}
		if r.mayBeReplaced(held.Record, point) {
			return false
		}
		some = true
	}
	return some
}

// mayBeReplaced reports whether a record is from before the return, and its owner has not been heard out.
func (r *Repairer) mayBeReplaced(held record.Record, point keyspace.Point) bool {
	if !r.missed(held.Issued()) {
		return false
	}
	for position, w := range r.absence.reports {
		intact := w.compared && !w.forgot && (w.caughtUp || !w.served.IsZero())
		if !intact || position.To(point) > w.radius || r.sources.find(position) != nil {
			continue
		}
		if e, listed := r.members.Get(position); listed && e.ID().Key == held.Owner() {
			return false
		}
	}
	return true
}
