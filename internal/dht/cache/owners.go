package cache

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file answers questions about particular owners. Lying caches can list an old version of an owner that no honest
// cache has on its page. "I do not know that one" could be no reason to leave it out, since liars would say the same of
// the honest page. So an honest cache finds out. It asks few holders, because the reader is asking a whole group.

const (
	// A check asks one in checkShare of the home, at least 2 and at most maxChecked.
	checkShare, maxChecked = 12, 16
	// maxWaiting bounds the questions that wait for checks, and waitingEach those of one source.
	maxWaiting, waitingEach = 256, 4
	// Optional questions cause one check in optionalGap, after a burst.
	optionalGap, optionalBurst = time.Second, 8
	// After a check that no holder has answered, there is none for so long. The holders may be overloaded, and every reader would cause another.
	checkPause = 2 * time.Second
	// maxKnown is how many owners are remembered, at least.
	maxKnown = 512
	// drawLasts is how long a key's checks go to the same holders. It is less than an ID takes to leave a home and make way for another.
	drawLasts = membership.RenewalPeriod
)

type owners struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	table   *routing.Table

	// secret decides which holders are asked, and drawn is when it was.
	secret   uint64
	drawn    time.Time
	known    *recent.Map[name, fact]
	checks   []*check
	waiting  []waiter
	optional timer.Bucket
	// failed is when a check last went unanswered.
	failed time.Time
}

type name struct {
	key   record.Key
	owner record.Tag
}

// A fact is that the holders had nothing above newest, or if that is zero nothing above seq.
type fact struct {
	newest record.Record
	seq    uint64
	asOf   time.Time
}

// A check is a question that has been put to some holders.
type check struct {
	key   record.Key
	about []record.Version
	// shown has the newest version of each owner that they have sent, and claims those that they had no room for.
	shown  map[record.Tag]record.Record
	claims []record.Version
	// answered says that a replica has, and over that the time for more is up.
	answered, over bool
}

// A waiter is a question that we have been asked.
type waiter struct {
	*rpc.Inquiry
	get    *wire.Get
	source netip.AddrPort
	// For each of get.Have, either known has its newest record, if any, or checks has the check that will tell.
	known  []record.Record
	checks []*check
}

// clear makes a new map, so that the fills and checks under way write to the old one.
func (o *owners) clear() { o.known = new(recent.New[name, fact](maxKnown)) }

func (o *owners) serve(q *rpc.Inquiry, get *wire.Get) {
	w := waiter{q, get, o.ep.Source(q.Addr), make([]record.Record, len(get.Have)), make([]*check, len(get.Have))}
	next := &check{key: get.Cached, shown: map[record.Tag]record.Record{}}
	for i, have := range get.Have {
		if f, _ := o.known.Get(name{get.Cached, have.Owner}); o.env.Since(f.asOf) <= maxAge && f.seq <= have.Seq {
			w.known[i] = f.newest
		} else if j := slices.IndexFunc(o.checks, func(c *check) bool { return c.covers(get.Cached, have) }); j >= 0 {
			w.checks[i] = o.checks[j]
		} else {
			w.checks[i], next.about = next, append(next.about, have)
		}
	}
	switch {
	case w.ready():
		w.answer()
	case !o.admits(w, len(next.about) > 0):
		q.Refuse(wire.Busy)
	default:
		if o.waiting = append(o.waiting, w); len(next.about) > 0 {
			o.begin(next)
		}
	}
}

// admits reports whether w may wait, and cause a new check if it needs one.
func (o *owners) admits(w waiter, newCheck bool) bool {
	theirs := 0
	for _, other := range o.waiting {
		if other.source == w.source {
			theirs++
		}
	}
	if len(o.waiting) == maxWaiting || theirs == waitingEach || newCheck && (o.ep.Queued() || o.env.Since(o.failed) < checkPause) {
		return false
	}
	if newCheck && w.get.Optional {
		if o.optional.Owed(o.env.Now()) >= optionalBurst*optionalGap {
			return false
		}
		o.optional.Spend(o.env.Now(), optionalGap)
	}
	return true
}

// covers reports whether c will show if the holders have anything newer than v.
func (c *check) covers(key record.Key, v record.Version) bool {
	return c.key == key && slices.ContainsFunc(c.about, func(ours record.Version) bool { return ours.Owner == v.Owner && ours.Seq <= v.Seq })
}

// holders returns the home of point in an order that is random, and the same for every check. If each were a
// new draw, a stranger could ask until the cache had drawn only liars, and it would tell their word to every reader.
func (o *owners) holders(point keyspace.Point) []membership.Entry {
	if o.env.Since(o.drawn) > drawLasts {
		o.secret, o.drawn = o.env.Rand.Uint64(), o.env.Now()
	}
	home, salt := o.table.Home(point), keyspace.Mix(o.secret^uint64(point))
	slices.SortFunc(home, func(a, b membership.Entry) int {
		return cmp.Compare(keyspace.Mix(salt^uint64(a.Position)), keyspace.Mix(salt^uint64(b.Position)))
	})
	return o.table.TakeTurns(keyspace.Ball{Centre: point, Radius: o.members.Radius(membership.HomeSize)}, home)
}

// begin puts c to the first few holders, and ends it when all have answered or had their patience.
func (o *owners) begin(c *check) {
	began, known, point := o.env.Now(), o.known, c.key.Point(o.env.Network, 0)
	var asking *rpc.Fanout
	end := func() {
		if !asking.Waiting() {
			asking.Close()
			o.end(c, known, began)
		}
	}
	asking, o.checks = o.ep.Fanout(&rpc.Job{Purpose: wire.ForLookup}, end), append(o.checks, c)
	home := o.holders(point)
	n := min(max(len(home)/checkShare, 2), maxChecked)
	spare := n / 2
	for _, e := range home {
		holder, ok := o.members.Contact(e)
		if !ok || n == 0 || o.table.Liar(e.Position) {
			continue
		}
		// A silent holder is asked besides, and not waited for. Otherwise each lost packet would be a new draw.
		wait := o.ep.Gauge.Patience()
		if !o.table.Silent(e.Position) {
			n--
		} else if spare, wait = spare-1, 0; spare < 0 {
			continue
		}
		asking.Ask(holder, &wire.Get{Point: point, Have: c.about}, wait, func(reply *wire.Packet, _ bool) {
			if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
				c.heard(answer, o.env.VerifyRecord)
			}
		})
	}
	end()
}

func (c *check) heard(a *wire.Answer, verify func(record.Record) error) {
	newer := func(v record.Version) bool {
		return slices.ContainsFunc(c.about, func(have record.Version) bool { return have.Owner == v.Owner && have.Seq < v.Seq })
	}
	shown := false
	for _, r := range a.Records {
		if r.Key() != c.key || !newer(r.Version()) || verify(r) != nil {
			continue
		}
		if shown = true; r.Supersedes(c.shown[r.Version().Owner]) {
			c.shown[r.Version().Owner] = r
		}
	}
	// The reader will hold a false claim against us. An honest holder makes claims only when it has run out of room.
	if shown && a.Size() > wire.MaxDatagram/4 {
		c.claims = append(c.claims, slices.DeleteFunc(a.Others, func(v record.Version) bool { return !newer(v) })...)
	}
	c.answered = c.answered || a.Replica
}

// claim returns the highest version of an owner's that was claimed and not shown, or 0.
func (c *check) claim(owner record.Tag) (seq uint64) {
	for _, v := range c.claims {
		if v.Owner == owner && v.Seq > seqOf(c.shown[owner]) {
			seq = max(seq, v.Seq)
		}
	}
	return seq
}

func (o *owners) end(c *check, known *recent.Map[name, fact], began time.Time) {
	for _, have := range c.about {
		if f := (fact{newest: c.shown[have.Owner], asOf: began}); c.answered && c.claim(have.Owner) == 0 {
			if f.newest.IsZero() {
				f.seq = have.Seq
			}
			// Liars can see to it that a check which only they have answered ends last.
			if before, _ := known.Get(name{c.key, have.Owner}); seqOf(before.newest) > seqOf(f.newest) {
				f.newest = before.newest
			}
			known.Put(name{c.key, have.Owner}, f)
		}
	}
	if !c.answered {
		o.failed = o.env.Now()
	}
	c.over, o.checks = true, slices.DeleteFunc(o.checks, func(other *check) bool { return other == c })
	all := o.waiting
	o.waiting = slices.DeleteFunc(slices.Clone(all), waiter.ready)
	for _, w := range all {
		if w.ready() {
			w.answer()
		}
	}
}

func (w waiter) ready() bool {
	return !slices.ContainsFunc(w.checks, func(c *check) bool { return c != nil && !c.over })
}

// answer lists every version that is newer than the asker's, and sends as many as fit.
func (w waiter) answer() {
	a, records := &wire.Answer{Replica: true}, []record.Record{}
	for i, have := range w.get.Have {
		newest, claim := w.known[i], uint64(0)
		if c := w.checks[i]; c != nil {
			if newest, claim = c.shown[have.Owner], c.claim(have.Owner); !c.answered {
				w.Refuse(wire.CatchingUp) // To say nothing of an owner would be to vouch for the asker's version.
				return
			}
		}
		if seq := max(seqOf(newest), claim); seq > have.Seq {
			a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: seq})
		}
		if seqOf(newest) > have.Seq {
			records = append(records, newest)
		}
	}
	reply(w.Inquiry, a, records)
}

func seqOf(r record.Record) uint64 {
	if r.IsZero() {
		return 0
	}
	return r.Seq()
}
