package replication

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Nothing is waited for longer than longDoubt, which is time enough to hand over a full store within the default cap.
	// The others are explained at creditor.open and creditor.grace.
	longDoubt, usualDoubt, briefDoubt = 10 * time.Minute, time.Minute, 15 * time.Second
	// A holder is asked again after a quarter of the time that it has been waited for, from pursuitGap up to repairGap.
	pursuitGap = 250 * time.Millisecond
)

// A creditor goes after the holders who may have had more for the peer when it caught up.
//
// It has each of them name the versions, and the peer is unsure only of the keys of those that it lacks. A liar gains little by
// that. A holder that has more than it has named leaves other keys in doubt too. Any liar can pose as one, so that counts
// only where the peer's neighbours know no better than it does, and only for a time.
type creditor struct {
	*Repairer
	debts []*debt
	// until is when versions that have not been named stop counting, and limit is when they do for a holder that has shown some.
	until, limit time.Time
	// newUntil is on disk. It is set once a holder has shown the peer, as a newcomer, that it lacks many records.
	newUntil time.Time
}

// newKey is where newUntil is, in Unix milliseconds. Earlier releases ignore it.
const newKey = "new-until"

// Entries returns what r has on disk.
func (r *Repairer) Entries() []disk.Entry {
	if r.creditor.newUntil.IsZero() {
		return nil
	}
	return []disk.Entry{{Shelf: disk.Peers, Key: newKey, Value: strconv.FormatInt(r.creditor.newUntil.UnixMilli(), 10)}}
}

// Restore takes the entries of an earlier life, by key. A newcomer that restarts in the middle of a hand-over is a newcomer still.
func (r *Repairer) Restore(saved map[string]string) {
	if millis, err := strconv.ParseInt(saved[newKey], 10, 64); err == nil {
		r.creditor.newUntil = r.env.Now().Add(min(time.UnixMilli(millis).Sub(r.env.Now()), longDoubt))
	}
}

// A debt is what one holder may have for the peer.
type debt struct {
	with wire.Contact
	// shared is what lies within the holder's radius, and takes a session. strays is what lies beyond it, and takes a call.
	shared, strays claim
	// compared is the holder's radius in the last session that left nothing. Strays that a smaller one makes have been seen to.
	compared keyspace.Distance
	// rest is where its strays have yet to be named.
	rest wire.Span
	// believed is until when the holder's word counts for what it has not named.
	began, believed time.Time
	// answered says that it has, and owing that it has said that it has strays.
	answered, owing bool
	// shown says that it has sent a record that the peer lacked, while it had more than it had named.
	shown bool
	// fruitless counts the turns in a row in which it has neither given nor named anything.
	fruitless int
	// turn runs between two turns.
	turn timer.Timer
}

type claim struct {
	// named are versions that the peer lacked. vague says that there may be others.
	named []wire.Listing
	vague bool
}

func (d *debt) vague() bool { return d.shared.vague || d.strays.vague }

// awaits reports whether some holder may have a record at point that the peer lacks.
func (c *creditor) awaits(point keyspace.Point) bool {
	return slices.ContainsFunc(c.debts, func(d *debt) bool { return c.covers(d, point) || c.names(d, point) })
}

// lags reports whether the peer has been back for a while with the copies that it had at point, and a holder may have newer ones.
func (c *creditor) lags(point keyspace.Point) bool {
	return slices.ContainsFunc(c.debts, func(d *debt) bool {
		return c.env.Since(d.began) >= briefDoubt && (d.shown && c.covers(d, point) || c.names(d, point))
	}) && !c.newcomer() && len(c.server.At(point)) > 0
}

// names reports whether a holder has named a version at point that the peer lacks.
func (c *creditor) names(d *debt, point keyspace.Point) bool {
	lacked := func(l wire.Listing) bool { return l.Point == point && c.lacks(l) }
	return slices.ContainsFunc(d.shared.named, lacked) || slices.ContainsFunc(d.strays.named, lacked)
}

// covers reports whether a holder may have a record at point that it has not named.
func (c *creditor) covers(d *debt, point keyspace.Point) bool {
	return (d.shared.vague || d.strays.vague && point >= d.rest.First.Point) && c.counts(d) && c.env.Now().Before(d.believed)
}

// counts reports whether it is not too late for what a holder has not named.
func (c *creditor) counts(d *debt) bool {
	return c.env.Now().Before(c.until) || d.shown && c.env.Now().Before(c.limit)
}

// unsettled reports whether the peer may yet turn out to lack any number of records.
func (c *creditor) unsettled() bool {
	return slices.ContainsFunc(c.debts, func(d *debt) bool { return d.vague() && c.counts(d) })
}

// open takes up what a round has left unfinished.
//
// If most neighbours are settled, the peer has all that its home has, and a doubt of its own would tell readers nothing.
// Otherwise it may lack what was saved while it was away, which is seldom much, or everything if it is new or has been refused.
func (c *creditor) open(this *round, outvoted bool) {
	lasts := usualDoubt
	switch {
	case outvoted:
		lasts = longDoubt
	case c.everywhere(this, func(n count) bool { return 2*n.settled > n.through+n.pending }):
		lasts = 0
	case c.newcomer():
		lasts = max(lasts, c.newFor())
	}
	if c.until, c.limit = c.env.Now().Add(lasts), c.env.Now(); lasts > 0 {
		c.limit = c.limit.Add(longDoubt)
	}
	for _, a := range this.neighbours {
		if !a.pending() {
			continue
		}
		if d := c.owe(a.with, true); d != nil {
			if d.shared.vague = true; outvoted {
				d.believed = c.until
			}
		}
	}
	for _, call := range this.roll {
		var compared keyspace.Distance
		if a := this.attemptWith(call.with); a != nil && a.Answered && !a.pending() {
			compared = a.Radius
		}
		// A radius that has shrunk between the call and the session has made strays that neither has shown.
		if call.clear && compared >= call.sharing {
			continue
		}
		if d := c.owe(call.with, call.answered || c.leansOn(call.with)); d != nil {
			d.compared, d.owing = compared, call.owing
		}
	}
}

// offered takes an offer. Its sender may be a holder that the roll call has missed.
func (c *creditor) offered(by wire.Contact, offer *wire.Offer) {
	if !c.env.Now().Before(c.limit) || c.debtOf(by) != nil || !slices.ContainsFunc(offer.Listed, c.lacks) {
		return
	}
	if member, ok := c.members.ContactAt(by.Position); ok && member.Key == by.Key {
		c.owe(member, true)
	}
}

// gave takes a peer that has sent a record that was news.
func (c *creditor) gave(from wire.Contact) {
	if d := c.debtOf(from); d != nil && d.vague() {
		d.shown = true
		c.heard(d, true)
	}
}

// returned has a holder that answers again asked at once.
func (c *creditor) returned(position keyspace.Point) {
	for _, d := range c.debts {
		if d.with.Position == position && d.turn.Running() {
			c.env.Reset(&d.turn, 0)
		}
	}
}

// owe has a holder asked about all its strays. It returns nil if there are too many debts.
func (c *creditor) owe(with wire.Contact, answered bool) *debt {
	d, now := c.debtOf(with), c.env.Now()
	if c.returned(with.Position); d == nil {
		if len(c.debts) == 2*maxCalled {
			return nil
		}
		d = &debt{believed: now}
		c.debts, d.turn.Fire = append(c.debts, d), func() { c.pursue(d) }
		c.env.Reset(&d.turn, 0)
	}
	d.with, d.began, d.fruitless, d.answered, d.strays.vague, d.rest = with, now, 0, answered, true, wire.Everything
	if answered {
		c.believe(d, c.grace())
	} else if c.newcomer() {
		c.believe(d, (tries-1)*rpc.ReplyWait) // The holder with most to hand over is the likeliest to drop a call.
	}
	return d
}

func (c *creditor) debtOf(holder wire.Contact) *debt {
	if i := slices.IndexFunc(c.debts, func(d *debt) bool { return d.with.Key == holder.Key }); i >= 0 {
		return c.debts[i]
	}
	return nil
}

// newFor returns for how much longer the peer counts as having lately started with nothing.
func (c *creditor) newFor() time.Duration {
	if c.keptRecords() {
		return c.newUntil.Sub(c.env.Now())
	}
	return longDoubt - c.env.Since(c.catchUp.started)
}

func (c *creditor) newcomer() bool { return c.newFor() > 0 }

// leansOn reports whether the peer has just joined through a member. If it and many others have, that one is the
// likeliest to hold their keys, and may be too overloaded by them to say so for minutes.
func (c *creditor) leansOn(member wire.Contact) bool {
	return c.newcomer() && slices.Contains(c.Elders(), member.Position)
}

// grace is how long a holder has to name something. One that hands over to a whole home of newcomers is overloaded by them.
func (c *creditor) grace() time.Duration {
	if c.newcomer() {
		return usualDoubt
	}
	return briefDoubt
}

func (c *creditor) believe(d *debt, lasts time.Duration) {
	if until := c.env.Now().Add(lasts); until.After(d.believed) {
		d.believed = until
	}
}

// heard takes a holder that has answered, and whether it has given or named anything.
func (c *creditor) heard(d *debt, fruitful bool) {
	if fruitful || !d.answered {
		d.answered, d.fruitless = true, 0
		c.believe(d, c.grace())
	}
}

// lacks reports whether a version is the peer's to hold, and it has neither that nor a newer one.
func (c *creditor) lacks(l wire.Listing) bool { return c.Ball().Has(l.Point) && c.server.Lacks(l) }

// pursue asks a holder in turn after turn, until it has nothing more or has had its time.
func (c *creditor) pursue(d *debt) {
	if c.review(d) {
		c.debts = slices.DeleteFunc(c.debts, func(other *debt) bool { return other == d })
		return
	}
	d.fruitless++
	c.compare(d, func() {
		c.askForStrays(d, func() {
			if len(d.shared.named)+len(d.strays.named) >= wire.MaxOffered && c.newcomer() && !c.env.Now().Before(c.newUntil) {
				c.newUntil = c.env.Now().Add(c.newFor())
				c.Save(c.Entries()[0])
			}
			c.sample(d)
			c.env.Reset(&d.turn, min(max(c.env.Since(d.began)/4, pursuitGap), repairGap))
		})
	})
}

// sample asks for one of the versions that a holder has named. It hands over in its own order, and may not come to ours for minutes.
func (c *creditor) sample(d *debt) {
	named := slices.Concat(d.shared.named, d.strays.named)
	if d.shown || !d.vague() || len(named) == 0 || !c.env.Now().Before(c.limit) {
		return
	}
	l := named[c.env.Rand.IntN(len(named))]
	get := &wire.Get{Point: l.Point, Have: []record.Version{{Owner: l.Owner, Seq: max(l.Seq, 1) - 1}}}
	c.ep.Call(&c.job, d.with, get, rpc.ReplyWait, func(reply *wire.Packet) {
		if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok && len(answer.Records) > 0 {
			_, _, _ = c.hold(&wire.Store{Record: answer.Records[0]}, d.with) // If that fails, another is asked for.
		}
	})
}

// review strikes out the versions that have come, and reports whether the debt is over.
func (c *creditor) review(d *debt) (over bool) {
	came := func(l wire.Listing) bool { return !c.lacks(l) }
	d.shared.named, d.strays.named = slices.DeleteFunc(d.shared.named, came), slices.DeleteFunc(d.strays.named, came)
	switch {
	case c.env.Since(d.began) >= longDoubt:
		return true
	case len(d.shared.named)+len(d.strays.named) > 0:
		// Silence does not end this, since the holder may only be away. If others have the same records, the named ones come too.
		c.believe(d, briefDoubt+repairGap)
		return false
	case !d.vague():
		return true
	}
	return d.fruitless >= tries && (!c.counts(d) || !d.answered && !c.newcomer() || c.env.Since(d.believed) >= usualDoubt)
}

// compare has a session with the holder. Any liar can draw one out, so where that can be helped it is only about what has been named.
func (c *creditor) compare(d *debt, then func()) {
	shared := &d.shared
	switch {
	case shared.vague && (len(shared.named) == 0 || c.counts(d)):
		c.reconcile(d.with, true, func(o Outcome) {
			if o.Answered {
				c.heard(d, len(o.Withheld) > 0)
			}
			if through := o.Answered && !o.cutShort(); through {
				d.compared = o.Radius
				d.endShared(o.Withheld)
			} else if len(o.Withheld) > 0 {
				shared.named = o.Withheld
			}
			then()
		})
	case len(shared.named) > 0:
		s := c.newSession(d.with, 0, false)
		s.Only(shared.named)
		c.drive(d.with, s, func(o Outcome) {
			if o.Whole() && (!shared.vague || !c.counts(d)) {
				d.endShared(nil)
			}
			then()
		})
	default:
		then()
	}
}

// endShared leaves only the given versions of what is shared. The holder's radius may have shrunk since it was last called.
func (d *debt) endShared(named []wire.Listing) {
	d.shared, d.strays.vague, d.rest = claim{named: named}, true, wire.Everything
}

// askForStrays goes through the holder's strays for as long as the peer has most of them. Once enough have been named that
// it lacks, it asks only whether those are still owed.
func (c *creditor) askForStrays(d *debt, then func()) {
	span, began := d.rest, d.began
	switch named := d.strays.named; {
	case !d.strays.vague && len(named) == 0:
		then()
		return
	case !d.strays.vague || len(named) >= wire.MaxOffered && !d.rest.Has(named[0].Place):
		span.First = named[0].Place
	}
	c.call(d.with, span, d.owing, func(reply *wire.Packet) {
		compared, ok := rpc.BodyOf[*wire.Compared](reply)
		switch {
		case reply == nil || began != d.began: // A later round asks about all strays again.
		case busy(reply):
			c.heard(d, d.shown || c.leansOn(d.with) || d.owing && c.newcomer())
		case !ok:
			d.strays = claim{}
		case c.takeStrays(d, span, compared):
			c.askForStrays(d, then)
			return
		}
		then()
	})
}

// takeStrays takes the reply to a call about a span, and reports whether another should follow at once.
// A liar can bring that about only by naming what the peer holds, each version once.
func (c *creditor) takeStrays(d *debt, span wire.Span, reply *wire.Compared) (again bool) {
	first := reply.Owing && !d.owing
	c.heard(d, first || len(reply.Listed) > 0)
	d.owing, d.shared.vague = d.owing || first, d.shared.vague || shares(reply) && reply.Radius > d.compared
	if reply.Owing && len(reply.Listed) == 0 {
		return first
	}
	if reply.Owing && reply.More {
		span.Last = reply.Listed[len(reply.Listed)-1].Place
	}
	// What the holder no longer owes is with members whom readers ask.
	d.strays.named = slices.DeleteFunc(d.strays.named, func(l wire.Listing) bool { return span.Has(l.Place) && !slices.Contains(reply.Listed, l) })
	held := 0
	for _, l := range reply.Listed {
		if !d.strays.vague || !span.Has(l.Place) || !d.rest.Has(l.Place) {
			continue
		}
		if !c.server.Lacks(l) {
			held++
		} else if c.lacks(l) && !slices.Contains(d.strays.named, l) {
			d.strays.named = append(d.strays.named, l)
		}
		if rest, ok := d.rest.After(l.Place); ok {
			d.rest = rest
		}
	}
	slices.SortFunc(d.strays.named, func(a, b wire.Listing) int { return a.Compare(b.Place) })
	d.strays.named = d.strays.named[:min(len(d.strays.named), 2*wire.MaxOffered)]
	d.strays.vague = d.strays.vague && reply.Owing && reply.More
	return d.strays.vague && 2*held > wire.MaxOffered
}

// call asks a member whether it has strays for us in a span, or with naming which, and for one fingerprint of what it shares with us there.
func (r *Repairer) call(member wire.Contact, span wire.Span, naming bool, heard func(*wire.Packet)) {
	compare := &wire.Compare{Scope: wire.Scope{Radius: r.radius, Salt: r.catchUp.salt, Span: span}, Parts: 1, Calling: true, Naming: naming}
	r.ep.Call(&r.job, member, compare, 3*r.ep.Gauge.FullPatience(), heard)
}

// shares reports whether the reply to a call shows any copy that lies within both radii.
func shares(reply *wire.Compared) bool { return len(reply.Parts) > 0 && reply.Parts[0].Sum != 0 }

func busy(reply *wire.Packet) bool {
	refusal, ok := rpc.BodyOf[*wire.Refusal](reply)
	return ok && refusal.Reason == wire.Busy
}
