package replication

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// newFor is how long a key is new to a holder. It is time enough to pull the largest.
	newFor = 10 * time.Minute
	// A key is polled pollDelay after its first owners were pulled, and pollGap after any that come later.
	pollDelay, pollGap = 2 * time.Second, time.Minute
	// Anyone can invent keys with two owners, so polls have a budget. Its burst is enough for a join.
	pollBurst, pollsPerSecond = 256, 0.1
	// maxInheriting bounds the keys that wait for a poll.
	maxInheriting = 1024
)

// An heir learns who came first under the keys that its peer has taken over from others.
//
// A holder orders a key's owners by when it first held them, and repair brings them in another order. One neighbour's word
// for the true order cannot be taken, since each lie would be passed on to the next newcomer. So the heir asks
// the whole home, and takes what most of it says. It does that only while a key is new to it: a holder that
// knows the order does not change its mind, even if liars become a majority around it.
type heir struct {
	*Repairer
	keys recent.Map[keyspace.Point, legacy]
	// due are the keys to be polled, and waiting counts them together with those that will be.
	due     []keyspace.Point
	waiting int
	polling bool
	budget  *rate.Limiter
	timer   timer.Timer
}

// A legacy is a key that is new to the peer until the given time.
type legacy struct {
	until           time.Time
	waiting, polled bool
}

func newHeir(r *Repairer) *heir {
	h := &heir{Repairer: r, keys: recent.New[keyspace.Point, legacy](maxInheriting), budget: rate.NewLimiter(pollsPerSecond, pollBurst)}
	h.timer.Fire = h.next
	return h
}

// pulled notes that repair has brought an owner who is new at point.
func (h *heir) pulled(point keyspace.Point) {
	now := h.env.Now()
	key, _ := h.keys.Get(point)
	if key.waiting || h.waiting == maxInheriting || len(h.server.At(point)) < 2 {
		return
	}
	if now.After(key.until) {
		if h.knows(point) {
			return
		}
		key = legacy{until: now.Add(newFor)}
	}
	delay := pollDelay
	if key.polled {
		delay = pollGap
	}
	key.waiting = true
	h.keys.Put(point, key)
	h.waiting++
	h.env.After(delay, func() {
		h.due = append(h.due, point)
		h.next()
	})
}

// knows reports whether the peer saw who came first at point, or has held the key for longer than it takes to learn that.
// What was stored on it before it was a replica does not count, or an attacker could be first at every future holder.
func (h *heir) knows(point keyspace.Point) bool {
	settled := h.env.Now().Add(-newFor).UnixMilli()
	return slices.ContainsFunc(h.server.At(point), func(c storage.Copy) bool { return c.Arrival != storage.Astray && c.Since < settled }) ||
		h.server.Oldest(point, 0, 1)[0].Arrival == storage.Witnessed
}

// next polls the key that has waited longest.
func (h *heir) next() {
	if h.polling || len(h.due) == 0 {
		return
	}
	if !h.CaughtUp() || h.ep.Congested() || !h.budget.AllowN(h.env.Now(), 1) {
		h.env.Reset(&h.timer, pollDelay)
		return
	}
	point := h.due[0]
	h.due, h.waiting, h.polling = h.due[1:], h.waiting-1, true
	key, _ := h.keys.Get(point)
	key.waiting = false
	h.keys.Put(point, key)
	held := len(h.server.At(point))
	// The home may have a few owners that we lack. Liars must not be able to offer pages without end.
	h.ask(&poll{point: point, limit: min(held+held/4+2, wire.MaxTenures), pages: 1 + 2*held/wire.MaxTenures, dated: map[record.Tag]bool{}})
}

// A poll goes through a key's owners, the oldest first, a page at a time.
type poll struct {
	point        keyspace.Point
	limit, pages int
	// from is where the page begins, and last is the latest Since given out, both in Unix milliseconds.
	from, last int64
	dated      map[record.Tag]bool
}

// A ballot is what one member says of one owner.
type ballot struct {
	place  int
	since  int64
	source uint32
}

func (h *heir) ask(p *poll) {
	recall := &wire.Recall{Point: p.point, Limit: p.limit}
	if p.from > 0 {
		recall.MaxAge = max(wire.AgeOf(h.env.Now(), p.from), 1)
	}
	var t tenures
	var asking *rpc.Fanout
	finish := func() {
		if !asking.Waiting() {
			asking.Close()
			h.conclude(p, &t)
		}
	}
	asking = h.ep.Fanout(&h.job, finish)
	for _, c := range h.holders(p.point) {
		asking.Ask(c, recall, 3*h.ep.Gauge.FullPatience(), func(reply *wire.Packet, _ bool) {
			if recalled, ok := rpc.BodyOf[*wire.Recalled](reply); ok {
				t.add(h.env.Now(), recalled.Tenures, p.limit)
			}
		})
	}
	finish()
}

// holders returns the other members that should hold point. They are more than its home, and the more
// there are, the less often liars are most of them. Beyond them only liars would answer.
func (h *heir) holders(point keyspace.Point) (contacts []wire.Contact) {
	radius, present := h.members.Radius(heldSize), 0
	for e := range h.members.Live(&h.members.Zone.Roster, point) {
		if present >= membership.HomeSize && point.To(e.Position) > radius || len(contacts) == 2*maxNeighbours {
			break
		}
		if !h.table.Silent(e.Position) {
			present++
		}
		if c, ok := h.members.Contact(e); ok && c.Key != h.env.Self.Key {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

func (h *heir) conclude(p *poll, t *tenures) {
	for _, o := range t.agreed() {
		if !p.dated[o.owner] {
			// Liars can shift a median time by as much as honest clocks and links differ, so the places decide the order.
			p.last, p.dated[o.owner] = max(o.since, p.last+1), true
			h.server.Redate(wire.Place{Point: p.point, Owner: o.owner}, p.last, o.source)
		}
	}
	if key, ok := h.keys.Get(p.point); ok {
		key.polled = true
		h.keys.Put(p.point, key)
	}
	// Owners who came all at once have no agreed order. The poll goes on past them, and they stay the youngest.
	if p.pages--; p.pages > 0 && 2*len(t.ends) > t.voters {
		slices.Sort(t.ends)
		p.from = max(t.ends[t.voters/2], p.from+time.Second.Milliseconds())
		h.ask(p)
		return
	}
	h.polling = false
	h.next()
}

// ServeRecall says how long the peer has held a key's owners. It refuses unless it knows who came first.
func (r *Repairer) ServeRecall(q *rpc.Inquiry, m *wire.Recall) {
	if _, ok := r.viewFor(q, wire.Scope{}); !ok {
		return
	}
	key, inheriting := r.heir.keys.Get(m.Point)
	if r.Duty(m.Point) < storage.Unsure || len(r.server.At(m.Point)) == 0 || inheriting && !key.polled {
		q.Refuse(wire.CatchingUp)
		return
	}
	now, from, reply := r.env.Now(), int64(0), new(wire.Recalled)
	if m.MaxAge > 0 {
		from = now.UnixMilli() - int64(m.MaxAge)
	}
	r.server.Charge(func() {
		for _, c := range r.server.Oldest(m.Point, from, min(m.Limit, (q.Room-wire.EmptyRecalledSize)/wire.TenureSize)) {
			reply.Tenures = append(reply.Tenures, wire.Tenure{Owner: c.Place().Owner, Age: wire.AgeOf(now, c.Since), Source: c.Source})
		}
	})
	q.Reply(reply)
}

// tenures are the answers to one page of a poll.
type tenures struct {
	voters  int
	ballots map[record.Tag][]ballot
	// ends has where the next page should begin, by each voter who has more. Pages overlap, since voters' pages end at different owners.
	ends []int64
}

func (t *tenures) add(now time.Time, list []wire.Tenure, limit int) {
	if t.voters++; t.ballots == nil {
		t.ballots = map[record.Tag][]ballot{}
	}
	list = list[:min(len(list), limit)]
	for place, tenure := range list {
		since := now.UnixMilli() - int64(tenure.Age)
		if !slices.ContainsFunc(list[:place], func(other wire.Tenure) bool { return other.Owner == tenure.Owner }) {
			t.ballots[tenure.Owner] = append(t.ballots[tenure.Owner], ballot{place, since, tenure.Source})
		}
		if len(list) == limit && place == limit*3/4 {
			t.ends = append(t.ends, since)
		}
	}
}

type verdict struct {
	owner record.Tag
	ballot
}

// agreed returns the owners that most voters list, in the order of their median places. A voter
// who does not list an owner counts as giving it the last place.
func (t *tenures) agreed() (verdicts []verdict) {
	for owner, ballots := range t.ballots {
		median := t.voters / 2
		if len(ballots) <= median {
			continue
		}
		v := verdict{owner: owner}
		slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.place, b.place) })
		v.place = ballots[median].place
		slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.since, b.since) })
		v.since = ballots[median].since
		// A source that most ballots have is in the middle of them.
		slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.source, b.source) })
		source, all := ballots[len(ballots)/2].source, len(ballots)
		if same := slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool { return b.source != source }); 2*len(same) > all {
			v.source = source
		}
		verdicts = append(verdicts, v)
	}
	slices.SortFunc(verdicts, func(a, b verdict) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.since, b.since), cmp.Compare(a.owner, b.owner))
	})
	return verdicts
}
