package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has what a creditor asks one holder, turn by turn.

// pursue asks a holder in turn after turn, until it has nothing more or has had its time.
func (c *creditor) pursue(d *debt) {
	if c.review(d) {
		c.giveUp(d)
		return
	}
	d.fruitless++
	c.compare(d, func() {
		c.askForStrays(d, func() {
			much := len(d.shared.named)+len(d.strays.named) >= wire.MaxOffered || d.answered && d.vague()
			if much && c.newcomer() && !c.env.Now().Before(c.newUntil) {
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
			_, _, _ = c.hold(&wire.Store{Record: answer.Records[0]}, d.with, false) // If that fails, another is asked for.
		}
	})
}

// review strikes out the versions that have come, and reports whether the debt is over.
func (c *creditor) review(d *debt) (over bool) {
	came := func(l wire.Listing) bool { return !c.lacks(l) }
	d.shared.named, d.strays.named = slices.DeleteFunc(d.shared.named, came), slices.DeleteFunc(d.strays.named, came)
	switch {
	case c.env.Since(d.began) >= longDoubt && !(d.vague() && c.proven(d)):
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
	r.ep.Call(&r.job, member, compare, r.wait(member), heard)
}

// shares reports whether the reply to a call shows any copy that lies within both radii.
func shares(reply *wire.Compared) bool { return len(reply.Parts) > 0 && reply.Parts[0].Sum != 0 }

func busy(reply *wire.Packet) bool {
	refusal, ok := rpc.BodyOf[*wire.Refusal](reply)
	return ok && refusal.Reason == wire.Busy
}
