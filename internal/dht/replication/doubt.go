package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A peer cannot wait for every holder before it serves, or one liar could keep it from ever doing so. But it must not pass
// for one that knows that a key has nothing. So it serves, and says in its answers that it is unsure. This file says when.

const (
	// Any one liar can pose as a holder who has more, so how long one is waited for depends on how likely that is to be true.
	// longDoubt is for a newcomer who is owed strays, and for a peer that most neighbours have refused. It is time enough
	// to hand over a full store within the default cap. briefDoubt is for a neighbour who has not even shown a difference.
	longDoubt, usualDoubt, briefDoubt = 10 * time.Minute, time.Minute, 15 * time.Second
	// A holder that is not through is asked again at intervals that double from pursuitGap, up to repairGap.
	pursuitGap = 250 * time.Millisecond
	// foundingTime is how long a peer that knows of no other waits for a call. Members who list it send several in that time, and a lookup can wait as long.
	foundingTime = 6 * time.Second
)

// doubts are the holders who, when the peer caught up, seemed to have more for it than it had got.
type doubts struct {
	all      []doubt
	formers  []*former
	pursuing bool
	gap      time.Duration
	timer    timer.Timer
}

type doubt struct {
	with  wire.Contact
	until time.Time
	// misses counts the requests in a row that it has not answered.
	misses int
	// owing says that the holder has strays to hand over. Otherwise a session with it has yet to end.
	owing bool
}

// unsure reports whether records at a point that the peer has caught up on may be with peers that it has not copied from.
func (r *Repairer) unsure(point keyspace.Point) bool {
	c := &r.catchUp
	switch {
	case slices.ContainsFunc(r.doubts.all, r.stands), slices.ContainsFunc(r.doubts.formers, r.mayBeBack):
		return true
	case r.members.Size() >= 2*c.size:
		return true // Two networks may have merged, and the round for that has not ended.
	case c.alone && r.members.Zone.Len() <= 1 && r.env.Since(c.started) < foundingTime:
		return true
	case c.rooted && r.env.Self.Position.To(point) <= r.members.Radius(heldSize):
		return false
	}
	return r.orphaned(point)
}

// orphaned reports whether most of those who should hold a point are silent, and the peer has copied from none of the rest.
// It has then taken over keys without their records. That lasts until the silent answer, or lapse.
func (r *Repairer) orphaned(point keyspace.Point) bool {
	c, radius := &r.catchUp, r.members.Radius(heldSize)
	listed, silent := 0, 0
	for e := range r.members.Live(&r.members.Zone.Roster, point) {
		if listed >= membership.HomeSize && point.To(e.Position) > radius || listed == 2*maxNeighbours {
			break
		}
		if c.rooted && e.Position == r.env.Self.Position || slices.Contains(c.sources, e.Position) {
			return false
		}
		if listed++; r.table.Silent(e.Position) {
			silent++
		}
	}
	return 2*silent > listed
}

// rooted reports whether the peer can be a source for others: it has had its records from somewhere, or has them from its disk.
func (r *Repairer) rooted() bool {
	c := &r.catchUp
	c.rooted = c.rooted || r.keptRecords() || c.done && !r.orphaned(r.env.Self.Position)
	return c.rooted
}

// awaitStrays has the peer wait for a holder that says that it has copies to hand over.
func (r *Repairer) awaitStrays(from wire.Contact) {
	lasts := usualDoubt
	if !r.keptRecords() {
		lasts = max(lasts, longDoubt-r.env.Since(r.catchUp.started))
	}
	r.doubt(doubt{with: from, until: r.env.Now().Add(lasts), owing: true})
}

// awaitWord has a newcomer wait until a member that is overloaded has said whether it has strays. The one who has most
// to hand over is the likeliest to be. A liar gains nothing by it that it could not have by saying that it has some.
func (r *Repairer) awaitWord(from wire.Contact) {
	if !r.keptRecords() && r.env.Since(r.catchUp.started) < longDoubt {
		r.awaitStrays(from)
	}
}

// awaitSession has the peer wait for a neighbour that was not through when a round ended.
func (r *Repairer) awaitSession(a *attempt, outvoted bool) {
	lasts := briefDoubt
	if outvoted {
		lasts = longDoubt
	} else if a.Differed {
		lasts = usualDoubt
	}
	r.doubt(doubt{with: a.with, until: r.env.Now().Add(lasts)})
}

func (r *Repairer) doubt(d doubt) {
	all := &r.doubts.all
	if i := slices.IndexFunc(*all, func(other doubt) bool { return other.with == d.with && other.owing == d.owing }); i >= 0 {
		(*all)[i] = d
	} else if len(*all) < 2*maxCalled {
		*all = append(*all, d)
	}
}

// stands reports whether a holder is still waited for. One that has left has taken its copies with it.
func (r *Repairer) stands(d doubt) bool { return r.env.Now().Before(d.until) && d.misses < tries }

// pursue asks the holders that are waited for, one after another.
func (r *Repairer) pursue() {
	d := &r.doubts
	if d.pursuing {
		return
	}
	d.all = slices.DeleteFunc(d.all, func(old doubt) bool { return !r.stands(old) })
	if len(d.all) == 0 {
		d.gap = 0
		return
	}
	next := d.all[0]
	settle := func(answered, through, progress bool) {
		asked := d.all[0]
		if d.all, d.pursuing, asked.misses = d.all[1:], false, asked.misses+1; answered {
			asked.misses = 0
		}
		if asked.owing && (through || asked.misses >= tries) {
			r.release(asked)
		} else if !through {
			d.all = append(d.all, asked)
		}
		if through || progress || !answered {
			r.env.Reset(&d.timer, 0)
			return
		}
		d.gap = min(max(2*d.gap, pursuitGap), repairGap)
		r.env.Reset(&d.timer, d.gap)
	}
	if d.pursuing = true; next.owing {
		r.call(next.with, func(reply *wire.Packet) {
			compared, ok := rpc.BodyOf[*wire.Compared](reply)
			refusal, refused := rpc.BodyOf[*wire.Refusal](reply)
			settle(reply != nil, ok && !compared.Owing || refused && refusal.Reason != wire.Busy, false)
		})
		return
	}
	r.reconcile(next.with, true, func(o Outcome) { settle(o.Answered, o.Answered && !o.leavesDoubt(), o.News > 0) })
}

// leavesDoubt reports whether the neighbour may have more. One that has had all the credit of a session and shown nothing has had its chance.
func (o Outcome) leavesDoubt() bool { return o.Answered && (o.Broken || o.Short && o.News > 0) }

// call asks a member whether it has strays for us, and for one fingerprint of what it shares with us.
func (r *Repairer) call(member wire.Contact, heard func(*wire.Packet)) {
	compare := &wire.Compare{Scope: wire.Scope{Radius: r.radius, Salt: r.catchUp.salt, Span: wire.Everything}, Parts: 1, Calling: true}
	r.ep.Call(&r.job, member, compare, 3*r.ep.Gauge.FullPatience(), heard)
}
