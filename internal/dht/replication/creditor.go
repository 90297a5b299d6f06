package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A holder is waited for no longer than longDoubt unless records keep coming. That is time enough to hand over a full store within the default cap.
	// The others are explained at creditor.open and creditor.grace.
	longDoubt, usualDoubt, briefDoubt = 10 * time.Minute, time.Minute, 15 * time.Second
	// A holder is asked again after a quarter of the time that it has been waited for, from pursuitGap up to repairGap.
	pursuitGap = 250 * time.Millisecond
	// Each missed record that comes pays for so much more doubt. A hand-over at the least cap brings them faster than that.
	recordPays = 200 * time.Millisecond
	// A peer waits for no further holder once it has spent maxDoubt on those who have shown records. It earns that back in restPerDoubt times as long.
	maxDoubt, restPerDoubt = 24 * time.Minute, 16
	// maxStrangers is how many holders are remembered until they are listed.
	maxStrangers = 32
)

// A creditor goes after the holders who may have had more for the peer when it caught up.
//
// It has each of them name the versions, and the peer is unsure only of the keys of those that it lacks. A liar gains little by
// that. A holder that has more than it has named leaves other keys in doubt too. Any liar can pose as one, so that counts
// only where the peer's neighbours know no better than it does, and only for a time.
type creditor struct {
	*Repairer
	debts []*debt
	// missed are the holders who were given up on before they had said what they have.
	missed []wire.Contact
	// strangers have sent records that the peer had missed, and were not listed. A holder that has just come on is ahead of its announcement.
	strangers []keyspace.Point
	// opened is when the peer caught up. until is when versions that have not been named stop counting, and
	// limit is when it stops going after further holders on their mere word.
	opened, until, limit time.Time
	// spent is how long it has lately waited for holders who have shown records, less what those have paid for.
	spent time.Duration
	// newUntil is on disk. It is set once a holder may have much for the peer as a newcomer.
	newUntil time.Time
}

// newKey is where newUntil is, in Unix milliseconds. Earlier releases ignore it.
const newKey = "new-until"

// Entries returns what r has on disk.
func (r *Repairer) Entries() []disk.Entry {
	entries := []disk.Entry{timeEntry(newKey, r.creditor.newUntil), timeEntry(lostKey, r.lostUntil)}
	return slices.DeleteFunc(entries, func(e disk.Entry) bool { return e.Value == "" })
}

// Restore takes the entries of an earlier life, by key. A newcomer that restarts in the middle of a hand-over is a newcomer still.
func (r *Repairer) Restore(saved map[string]string) {
	r.creditor.newUntil, r.lostUntil = r.savedTime(saved[newKey]), r.savedTime(saved[lostKey])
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
	// until takes the place of the creditor's, for a holder that has come back after it was given up on.
	until time.Time
	// answered says that it has, and owing that it has said that it has strays.
	answered, owing bool
	// shown says that it has sent a record that the peer lacked, while it had more than it had named. sampled says that this was a sample.
	shown, sampled bool
	// paid is until when that counts. Each holder has its own time, so that one who leaves does not take the next one's with it.
	paid time.Time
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

// lags reports whether a holder may have more at point, and the peer has nothing there, or a version from before it can have missed any.
// That is before it came back, even if it has had the copy only since, from a neighbour who has missed as much. Of a holder
// that has sent a sample it is not known since when it has been apart, so there it is before the peer went after it.
func (c *creditor) lags(point keyspace.Point) bool {
	copies, fell := c.server.At(point), c.catchUp.fell
	return slices.ContainsFunc(c.debts, func(d *debt) bool {
		earlier := func(held storage.Copy) bool {
			return held.Since < fell.UnixMilli() || held.Record.Issued().Before(fell) || d.sampled && held.Record.Issued().Before(d.began)
		}
		return (c.covers(d, point) || c.names(d, point)) && (len(copies) == 0 || slices.ContainsFunc(copies, earlier))
	})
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
	now := c.env.Now()
	return now.Before(c.until) || now.Before(d.until) && now.Before(c.limit) || c.proven(d)
}

func (c *creditor) proven(d *debt) bool { return d.shown && c.env.Now().Before(d.paid) }

// credit gives a holder that has shown a record its time.
func (c *creditor) credit(d *debt) { d.shown, d.paid = true, c.env.Now().Add(longDoubt) }

// affords reports whether the peer can give a holder that time. Any liar can show records, so the peer has only so much for all
// of them. Each takes no more than it leaves, so one liar cannot make it deaf to the next holder.
func (c *creditor) affords(holder account) bool {
	return c.spent+holder.awaited.Owed(c.env.Now())/restPerDoubt < maxDoubt
}

func (c *creditor) tick() {
	waiting := false
	for _, d := range c.debts {
		if d.shown {
			account, _ := c.accounts.Get(d.with.Key)
			account.awaited.Spend(c.env.Now(), (restPerDoubt+1)*repairGap)
			account.awaited.Forgive(c.env.Now(), restPerDoubt*maxDoubt)
			c.accounts.Put(d.with.Key, account)
			waiting = true
		}
	}
	if waiting {
		c.spent = min(c.spent+repairGap, maxDoubt+longDoubt)
	} else {
		c.spent = max(c.spent-repairGap/restPerDoubt, 0)
	}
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
	c.opened, c.spent = c.env.Now(), 0
	for _, d := range c.debts {
		d.paid = c.opened.Add(longDoubt)
	}
	if c.until, c.limit = c.env.Now().Add(lasts), c.env.Now(); lasts > 0 {
		c.limit = c.limit.Add(longDoubt)
	}
	for _, a := range this.neighbours {
		if !a.pending() {
			continue
		}
		if d := c.owe(a.with, true); d != nil {
			if a.News > 0 && lasts > 0 {
				c.credit(d)
			}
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
	for _, position := range this.unlisted {
		c.callLate(position)
	}
}

// callLate goes after a member that was listed too late for the roll call. It has as long to answer as it would have had there.
func (c *creditor) callLate(position keyspace.Point) {
	if member, ok := c.members.ContactAt(position); ok && c.debtOf(member) == nil {
		if d := c.owe(member, c.leansOn(member)); d != nil {
			c.believe(d, c.wait(member))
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

// gave takes a record that was news. One that was signed before the peer caught up proves that it has missed a holder, who may have many more.
// So does one that a holder sends as a sample, whenever it was signed: the holder may have been beyond a partition since the peer compared with it.
func (c *creditor) gave(from wire.Contact, point keyspace.Point, r record.Record, sample bool) {
	d := c.debtOf(from)
	late := r.Issued().Before(c.opened) || sample || d != nil && d.sampled
	missed := c.CaughtUp() && late && c.env.Self.Position.To(point) <= c.catchUp.radius
	if c.pay(r, missed); !missed && (d == nil || !c.env.Now().Before(c.limit)) {
		return
	}
	// One that has been away starts afresh. One that has had its time, and only goes on sending too few, does not.
	account, known := c.accounts.Get(from.Key)
	back := c.env.Since(account.showed) >= usualDoubt
	credible := c.affords(account) && (back || account.awaited.Owed(c.env.Now())/restPerDoubt < longDoubt/2)
	resumes := c.env.Now().Before(account.paid)
	if account.showed = c.env.Now(); known || d != nil || sample {
		c.accounts.Put(from.Key, account)
	}
	if (credible || resumes) && d == nil && (sample || !slices.Contains(c.catchUp.compared, from.Position)) {
		if member, ok := c.members.ContactAt(from.Position); ok && member.Key == from.Key {
			d = c.owe(member, true)
		} else if !slices.Contains(c.strangers, from.Position) {
			c.strangers = append(c.strangers[max(len(c.strangers)-maxStrangers+1, 0):], from.Position)
		}
	}
	if d == nil || !d.vague() {
		return
	}
	if credible && (back || !d.shown) {
		c.credit(d)
	} else if resumes && !d.shown {
		d.shown, d.paid = true, account.paid
	}
	d.sampled = d.sampled || sample
	c.heard(d, true)
}

// pay books a record that was news. Most of what a holder hands over comes by way of the neighbours, so it counts for each who may have been its source.
func (c *creditor) pay(r record.Record, missed bool) {
	pays := missed
	for _, d := range c.debts {
		if c.proven(d) && (missed || d.sampled && r.Issued().Before(d.began)) {
			if pays = true; d.paid.Sub(c.env.Now()) < longDoubt {
				d.paid = d.paid.Add(recordPays)
			}
		}
	}
	if pays {
		c.spent = max(c.spent-recordPays, 0)
	}
}

// introduced goes after a stranger that is listed at last, and so has an address that can be trusted.
func (c *creditor) introduced(position keyspace.Point) {
	c.strangers = slices.DeleteFunc(c.strangers, func(other keyspace.Point) bool { return other == position })
	if member, ok := c.members.ContactAt(position); ok {
		if d := c.owe(member, true); d != nil {
			c.credit(d)
			d.sampled = true
		}
	}
}

// follow has a holder asked where it is now. Its silence at an address that it has left says nothing.
func (c *creditor) follow(d *debt) {
	if member, ok := c.members.ContactAt(d.with.Position); ok && member.Key == d.with.Key && member != d.with {
		d.with, d.fruitless = member, 0
	}
}

// returned has a holder that answers again, or has moved, asked at once.
func (c *creditor) returned(position keyspace.Point) {
	for _, d := range c.debts {
		if d.with.Position != position {
			continue
		}
		if c.follow(d); d.turn.Running() {
			c.env.Reset(&d.turn, 0)
		}
	}
	at := slices.IndexFunc(c.missed, func(holder wire.Contact) bool { return holder.Position == position })
	if at < 0 {
		return
	}
	c.missed = slices.Delete(c.missed, at, at+1)
	if member, ok := c.members.ContactAt(position); ok && c.env.Now().Before(c.limit) {
		if d := c.owe(member, false); d != nil {
			d.until = c.env.Now().Add(usualDoubt)
		}
	}
}

// giveUp ends a debt. A holder that has not said all that it has may only be down, and is asked again if it returns in time.
func (c *creditor) giveUp(d *debt) {
	c.debts = slices.DeleteFunc(c.debts, func(other *debt) bool { return other == d })
	if account, known := c.accounts.Get(d.with.Key); known && c.proven(d) {
		account.paid = d.paid
		c.accounts.Put(d.with.Key, account)
	}
	if !c.env.Now().Before(c.limit) {
		c.missed = nil
	} else if d.vague() && len(c.missed) < 2*maxCalled && !slices.Contains(c.missed, d.with) {
		c.missed = append(c.missed, d.with)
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
	if c.follow(d); answered {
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
