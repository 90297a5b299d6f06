package replication

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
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
	// A key is polled pollDelay after its first owners were pulled, and then at most once in pollGap.
	pollDelay, pollGap = 2 * time.Second, time.Minute
	// Anyone can invent keys with two owners, so polls have a budget. Its burst is enough for a join.
	pollBurst, pollsPerSecond = 256, 0.1
	// maxInheriting is how many keys' polls are remembered, at least.
	maxInheriting = 1024
	// A poll decides nothing with fewer than leastVoters, unless there are no more members. After so many
	// such polls of one key it seems that nobody knows, and the holder goes by its own order, or by its giver's.
	leastVoters, maxFailures = 3, 3
)

// An heir learns who came first under the keys that its peer has taken over from others, and from where.
//
// A holder orders a key's owners by when it first held them, and repair brings them in another order. One neighbour's word
// for the true order cannot be taken, since each lie would be passed on to the next newcomer. So the heir asks
// the whole home, and takes what most of it says. It does that only for the owners that came while the key was new to it:
// a holder that knows the order does not change its mind, even if liars become a majority around it.
//
// What is still to be asked follows from the copies' arrivals, which are on disk. So no key is forgotten, however many wait.
type heir struct {
	*Repairer
	keys recent.Map[keyspace.Point, legacy]
	// bequeathers have lately handed us keys that were new to us. If the whole home is new, they are who knows.
	bequeathers []wire.Contact
	// idle says that no key has needed a poll since the store had taken so many changes.
	idle    bool
	changes int
	polling bool
	budget  *rate.Limiter
	timer   timer.Timer
}

// A legacy is what has come of a key's polls.
type legacy struct {
	// next is when it may be polled again. Owners who come before open ends may still be older than those that were polled.
	next, open time.Time
	// reopened is open for the owners that were missed under an anchored key. Those who were placed by settled stay as they are.
	reopened time.Time
	settled  int64
	// traced is when the sources of its owners were last asked for, in Unix milliseconds.
	traced   int64
	failures int
	// blind says that owners have come by repair while the peer was not sure of the key. What was stored on it before them then proves nothing.
	blind bool
	// short says that the last poll has named owners whom the peer should have, and lacks.
	short bool
}

func newHeir(r *Repairer) *heir {
	h := &heir{Repairer: r, keys: recent.New[keyspace.Point, legacy](maxInheriting), budget: rate.NewLimiter(pollsPerSecond, pollBurst)}
	h.timer.Fire = h.next
	return h
}

// pulled notes that repair has brought an owner who is new at point.
func (h *heir) pulled(point keyspace.Point) {
	if len(h.server.At(point)) < 2 {
		return
	}
	if key, _ := h.keys.Get(point); !key.blind && h.firstArrival(point) == storage.Astray && !h.complete(point) {
		key.blind = true
		h.keys.Put(point, key)
	}
	if !h.timer.Running() {
		h.env.Reset(&h.timer, pollDelay)
	}
}

// firstArrival returns how the owner came whom the peer has held longest at point. There must be one.
func (h *heir) firstArrival(point keyspace.Point) storage.Arrival {
	return h.server.Oldest(point, 0, 1)[0].Arrival
}

// offered notes who hands over a key that the peer has yet to learn the order of.
func (h *heir) offered(by wire.Contact, offer *wire.Offer) {
	inherits := func(point keyspace.Point) bool { return h.Ball().Has(point) && !h.knows(point) }
	bequeaths := slices.ContainsFunc(offer.Listed, func(l wire.Listing) bool { return inherits(l.Point) }) ||
		slices.ContainsFunc(offer.Stretches, func(s wire.Stretch) bool { return inherits(s.First.Point) })
	if !bequeaths {
		return
	}
	if c, ok := h.members.ContactAt(by.Position); ok && c.Key == by.Key && !slices.Contains(h.bequeathers, c) {
		h.bequeathers = append(h.bequeathers[max(len(h.bequeathers)-heldSize+1, 0):], c)
	}
}

// knows reports whether the peer saw who came first at point, or has held the key for longer than it takes to be given all its owners.
// What was stored on it before it was a replica does not count, or an attacker could be first at every future holder.
func (h *heir) knows(point keyspace.Point) bool {
	if key, _ := h.keys.Get(point); h.env.Now().Before(key.open) {
		return false
	}
	copies, settled := h.server.At(point), h.env.Now().Add(-newFor).UnixMilli()
	if len(copies) == 0 {
		return false
	}
	first := h.firstArrival(point)
	return first == storage.Witnessed || first == storage.Placed ||
		slices.ContainsFunc(copies, func(c storage.Copy) bool { return c.Arrival != storage.Astray && c.Since < settled })
}

// unordered reports whether repair has brought some of a key's owners who may be older than others that were here before them.
func unordered(copies []storage.Copy) bool {
	first := 0
	for i := range copies {
		if copies[i].Since < copies[first].Since {
			first = i
		}
	}
	for i := 0; i < len(copies) && copies[first].Arrival != storage.Witnessed; i++ {
		if i != first && copies[i].Arrival == storage.Handed {
			return true
		}
	}
	return false
}

// unwitnessed reports whether a key has more owners than are seniors, and the first was stored here while the peer could
// not tell that it was the first. Until a poll has settled that, the peer could not give the order to a home that is all new.
func (h *heir) unwitnessed(copies []storage.Copy) bool {
	return len(copies) > wire.MaxLimit/2 && h.firstArrival(copies[0].Point) == storage.Astray
}

// untraced returns owners of a key whose sources are unknown, and who came after those were last asked for. The earliest come first.
// Sources matter only where there are more owners than a page has places.
func untraced(copies []storage.Copy, traced int64) (owners []storage.Copy) {
	for i := 0; i < len(copies) && len(copies) > wire.MaxLimit; i++ {
		if copies[i].Source == 0 && copies[i].Since >= traced {
			owners = append(owners, copies[i])
		}
	}
	slices.SortStableFunc(owners, func(a, b storage.Copy) int { return cmp.Compare(a.Since, b.Since) })
	return owners
}

// next polls the key with the most owners that needs it, since order matters only to those that do not all fit on a page.
func (h *heir) next() {
	if h.polling || h.timer.Running() || h.idle && h.changes == h.server.Changes() {
		return
	}
	if !h.catchUp.done || h.ep.Defers() || h.budget.TokensAt(h.env.Now()) < 1 {
		h.env.Reset(&h.timer, pollDelay)
		return
	}
	var best []storage.Copy
	h.idle, h.changes = true, h.server.Changes()
	h.server.Charge(func() {
		for copies := range h.server.Shared() {
			if len(copies) <= len(best) || !h.Ball().Has(copies[0].Point) {
				continue
			}
			key, _ := h.keys.Get(copies[0].Point)
			if due := h.needsOrder(copies) || len(untraced(copies, key.traced)) > 0; due || h.unwitnessed(copies) {
				h.idle = false
				if !h.env.Now().Before(key.next) && (due || h.complete(copies[0].Point)) {
					best = copies
				}
			}
		}
	})
	if best == nil {
		return
	}
	// A hand-over can fill the upload cap for minutes. Meanwhile only the keys are polled whose pages depend on it.
	if len(best) <= wire.MaxLimit && h.ep.Congested() {
		h.env.Reset(&h.timer, pollDelay)
		return
	}
	h.polling = h.budget.AllowN(h.env.Now(), 1)
	// The home may have a few owners that we lack. Liars must not be able to offer pages without end.
	p := &poll{point: best[0].Point, began: h.env.Now().UnixMilli(), pages: 1 + 2*len(best)/wire.MaxTenures}
	key, _ := h.keys.Get(p.point)
	if !h.needsOrder(best) { // With nobody to trace, the poll is about the order.
		p.tracing = untraced(best, key.traced)
	} else if h.anchored(p.point) {
		h.reopen(p, best)
	}
	p.firsthand = p.tracing == nil && h.firstArrival(p.point) == storage.Astray && !key.blind
	p.limit, p.dated = min(len(best)+len(best)/4+2, wire.MaxTenures), map[record.Tag]bool{}
	h.ask(p)
}

// A poll goes through a key's owners, the oldest first, a page at a time.
type poll struct {
	point        keyspace.Point
	limit, pages int
	// began is when it did, from is where the page begins, and last is the latest Since given out, all in Unix milliseconds.
	began, from, last int64
	dated             map[record.Tag]bool
	// tracing, if it is set, are the owners that are left to ask the sources of. The order is then not in question.
	tracing []storage.Copy
	// wider says that too few of the home know, so the bequeathers are asked too.
	wider bool
	// firsthand says that the owner whom the peer has held longest did not come by repair, and that it had missed none before that one.
	firsthand bool
	// anchored says that the poll is only about owners that were missed. missed has those while it is at its first page.
	anchored bool
	missed   []record.Tag
	// short is as in a legacy.
	short bool
	// giver, if it is set, is the only one to ask. waits says that more may yet come to vote. See fallBack.
	giver *wire.Contact
	waits bool
}

func (h *heir) ask(p *poll) {
	recall := &wire.Recall{Point: p.point, Limit: p.limit}
	if p.from > 0 {
		recall.MaxAge = max(wire.AgeOf(h.env.Now(), p.from), 1)
	}
	for _, c := range p.tracing[:min(len(p.tracing), p.limit)] {
		recall.Owners = append(recall.Owners, c.Place().Owner)
		recall.Limit = len(recall.Owners)
	}
	asked := h.holders(p.point)
	for i := 0; p.wider && i < len(h.bequeathers); i++ {
		if !slices.Contains(asked, h.bequeathers[i]) {
			asked = append(asked, h.bequeathers[i])
		}
	}
	if p.giver != nil {
		asked, p.wider = []wire.Contact{*p.giver}, true
	}
	var t tenures
	var voters []wire.Contact
	var asking *rpc.Fanout
	answered := 0
	finish := func() {
		if asking.Waiting() {
			return
		}
		switch asking.Close(); {
		case !p.wider && 2*t.voters <= answered && slices.ContainsFunc(h.bequeathers, func(c wire.Contact) bool { return !slices.Contains(asked, c) }):
			p.wider = true
			h.ask(p)
		case t.voters < max(min(leastVoters, len(asked)), 1):
			h.fallBack(p, voters)
		case 2*t.voters <= answered && p.firsthand:
			h.end(p, false) // Liars always vote. A minority may be them, and is believed only where the peer has seen nothing itself.
		default:
			h.conclude(p, &t)
		}
	}
	asking = h.ep.Fanout(&h.job, finish)
	for _, c := range asked {
		asking.Ask(c, recall, 3*h.ep.Gauge.FullPatience(), func(reply *wire.Packet, _ bool) {
			recalled, ok := rpc.BodyOf[*wire.Recalled](reply)
			if ok && (len(recalled.Tenures) == 0 && p.from == 0 && p.tracing == nil || p.missedToo(recalled.Tenures)) {
				return // An honest member that holds nobody refuses. As a vote, this would put every owner last.
			}
			if answered++; ok {
				t.add(h.env.Now(), recalled.Tenures, recall.Limit)
				voters = append(voters, c)
			}
		})
	}
	finish()
}

// holders returns the other members that should hold point. They are more than its home, and the more
// there are, the less often liars are most of them. Beyond them only liars would answer.
// IDs that are packed together count as a few.
func (h *heir) holders(point keyspace.Point) (contacts []wire.Contact) {
	radius, present := h.members.Radius(heldSize), 0
	census := routing.NewCensus(keyspace.Ball{Centre: point, Radius: h.members.Radius(membership.HomeSize)})
	for e := range h.members.Live(&h.members.Zone.Roster, point) {
		if present >= membership.HomeSize && point.To(e.Position) > radius || len(contacts) == 2*maxNeighbours {
			break
		}
		if !census.Admit(e.Position) {
			continue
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
	for _, c := range h.server.At(p.point) {
		if p.giver == nil { // Repair brings no sources, so a giver has had no say in them.
			h.server.Trace(c.Place(), t.source(c.Place().Owner))
		}
	}
	if p.tracing != nil {
		if p.tracing = p.tracing[min(len(p.tracing), p.limit):]; len(p.tracing) > 0 {
			h.ask(p)
		} else {
			h.end(p, true)
		}
		return
	}
	key, _ := h.keys.Get(p.point)
	for _, o := range t.agreed() {
		// An owner whose place the peer knows for itself keeps it.
		c, held := h.server.Get(p.point, o.owner)
		p.short = p.short || !held && o.since < p.began-repairGap.Milliseconds()
		if !held || p.dated[o.owner] || h.fixed(key, c) {
			continue
		}
		if p.anchored {
			p.last = max(p.last, h.floor(key, p.point, c.Since))
		}
		// Liars can shift a median time by as much as honest clocks and links differ, so the places decide the order.
		// Nobody came later than it came here, so they cannot put the others behind such an owner either.
		p.last, p.dated[o.owner] = max(min(o.since, c.Since), p.last+1), true
		h.server.Redate(c.Place(), p.last)
	}
	// Owners who came all at once have no agreed order. The poll goes on past them, and they stay the youngest.
	if p.pages--; p.pages > 0 && 2*len(t.ends) > t.voters {
		slices.Sort(t.ends)
		p.from, p.missed = max(t.ends[t.voters/2], p.from+time.Second.Milliseconds()), nil
		h.ask(p)
		return
	}
	h.end(p, true)
}

// end ends a poll, and goes on to the next.
func (h *heir) end(p *poll, decided bool) {
	key, _ := h.keys.Get(p.point)
	key.next = h.env.Now().Add(h.env.Jitter(pollGap))
	if decided && p.tracing == nil {
		if key.short = p.short; p.short {
			key.next = h.env.Now().Add(repairGap)
		}
	}
	tries := maxFailures
	if p.waits {
		tries *= 2
	}
	key.failures++
	if decided || key.failures >= tries {
		key.failures, key.traced = 0, p.began
		if p.tracing == nil && !p.anchored && key.open.IsZero() {
			key.open = h.env.Now().Add(newFor)
		}
		sure := p.tracing == nil && h.complete(p.point)
		for _, c := range h.server.At(p.point) {
			if (c.Arrival == storage.Handed || c.Arrival == storage.Astray && sure) && c.Since <= p.began {
				h.server.Redate(c.Place(), c.Since)
			}
		}
	}
	h.keys.Put(p.point, key)
	h.polling = false
	h.next()
}

// abstains reports whether the peer has yet to learn the order that m asks about, or to be given some of those owners. As a voter it would put them last.
func (h *heir) abstains(m *wire.Recall, copies []storage.Copy) bool {
	switch key, _ := h.keys.Get(m.Point); {
	case h.anchored(m.Point):
		return m.MaxAge > 0 && h.missedSome(copies)
	case key.open.IsZero():
		return unordered(copies) || (!h.knows(m.Point) && h.sources.need(m.Point))
	default:
		return key.short && h.env.Now().Before(key.open)
	}
}

// ServeRecall says how long the peer has held a key's owners. It refuses unless it knows who came first.
// That goes for a key that it has handed over too, since all of its present home may be new.
// The asker may stand anywhere, as the key's salted homes do.
func (r *Repairer) ServeRecall(q *rpc.Inquiry, m *wire.Recall) {
	if !r.env.HasWorked(q.From()) {
		q.Refuse(wire.BadWork)
		return
	}
	r.server.Charge(func() {
		copies := r.server.At(m.Point)
		if len(copies) == 0 || r.heir.abstains(m, copies) || !r.hasTended(m.Point) {
			q.Refuse(wire.CatchingUp)
			return
		}
		reply := new(wire.Recalled)
		for _, c := range r.recalled(m, min(m.Limit, (q.Room-wire.EmptyRecalledSize)/wire.TenureSize)) {
			reply.Tenures = append(reply.Tenures, wire.Tenure{Owner: c.Place().Owner, Age: wire.AgeOf(r.env.Now(), c.Since), Source: c.Source})
		}
		q.Reply(reply)
	})
}

// hasTended reports whether the peer keeps a key that it holds up to date, or did before it handed that over.
func (r *Repairer) hasTended(point keyspace.Point) bool {
	if r.Ball().Has(point) {
		return r.fullDuty(point) >= storage.Unsure
	}
	return r.heir.firstArrival(point) != storage.Astray
}

// recalled returns up to n of the copies that m asks about.
func (r *Repairer) recalled(m *wire.Recall, n int) (copies []storage.Copy) {
	if len(m.Owners) == 0 {
		var from int64
		if m.MaxAge > 0 {
			from = r.env.Now().UnixMilli() - int64(m.MaxAge)
		}
		return r.server.OldestRepaired(r.env.Now(), m.Point, from, n)
	}
	for _, owner := range m.Owners {
		if c, ok := r.server.Get(m.Point, owner); ok && len(copies) < n {
			copies = append(copies, c)
		}
	}
	return copies
}
