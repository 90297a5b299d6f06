package peer

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A key is hot once it is asked for more than once in each coolDown, and has
	// got hotBy ahead of that. Then one lookup of ours saves more than it costs.
	coolDown, hotBy = 500 * time.Millisecond, 3 * time.Second
	// refresh is how often a hot key is looked up, and maxAge how old an answer
	// may be, counted from when the first cache in a chain asked the holders. It
	// leaves a third of the promised minute for an update to reach those.
	refresh, maxAge = 8 * time.Second, 35 * time.Second
	// A holder spends rationRate bytes a second on one key, and up to rationBurst
	// ahead of that. It is most of a slow home uplink.
	rationRate, rationBurst = 90_000, 100 * time.Millisecond
	// The tiers around a key, in homes' worth of peers.
	innerHomes, outerHomes = lookup.Ring, 128
	// bare is the size of an answer that corrects a few versions, and sends no record.
	corrections = 4
	bare        = wire.EmptyAnswerSize + corrections*wire.VersionSize
	// hotKeys is how many keys are watched at once.
	hotKeys = 8
	// cachedPages bounds the pages read in search of one page of live records.
	cachedPages = 4
)

// heat follows the keys that readers ask us the way to most often.
type heat [hotKeys]warmth

type warmth struct {
	point keyspace.Point
	// debt is run up by requests, and sent by the bytes of answers.
	debt, sent limit.Debt
	// asker is the last, since one who polls is no crowd.
	asker record.Tag
	cache *cache
}

// A cache is our own answer to a lookup of a hot key. A reader needs as many
// paths to caches as it would to holders, so a stale one convinces nobody.
type cache struct {
	keeper *keeper.Keeper
	dated  time.Time
	// end is the first tag that it cannot speak for, or 0 if it has every owner.
	end record.Tag

	next    time.Time
	filling bool
	// by is the source whose request began it.
	by netip.AddrPort
}

// serveHot answers for a hot key from its cache, or says that it soon can. It
// reports false if the request is to be answered as any other.
func (p *Peer) serveHot(q inquiry, get *wire.Get, point keyspace.Point) bool {
	w := p.heat.of(p.now, point)
	if asker := record.TagOf(q.Sender); get.Limit > 0 && asker != w.asker && w.debt.Owed(p.now) < 2*hotBy {
		w.asker = asker
		w.debt.Spend(p.now, coolDown)
	}
	// Caches lean only on peers that are closer, so no two wait for each other.
	outside := point.Compare(q.Position, p.self.Position) > 0 && p.tierOf(q.Position, point) != inner
	hot := w.point == point && (w.debt.Owed(p.now) > hotBy || get.Hot && outside)
	source := p.gate.Source(q.from)
	first := hot && w.cache == nil && !p.heat.kindledBy(p.now, source)
	if first {
		w.cache = &cache{next: p.now.Add(p.turn(point)), by: source}
	}
	c := w.cache
	if c == nil {
		return false
	}
	if hot && !c.filling && (first || p.now.After(c.next)) {
		wait := max(c.next.Sub(p.now), 0)
		c.filling, c.next = true, p.now.Add(wait+p.jitter(refresh))
		p.after(wait, func() { p.fillCache(c, lookup.Query{Key: get.Key, Limit: wire.MaxLimit, From: 1}, nil, p.now) })
	}
	if !outside {
		return false
	}
	if answer := p.cached(q, get, point, c); answer != nil {
		q.reply(p.ration(q, get, point, answer))
		return true
	}
	if !c.filling || get.Limit == 0 {
		return false
	}
	// Sending a crowd on to the holders would drown the lookups that fill the caches.
	if p.tierOf(q.Position, point) == distant {
		q.reply(&wire.Answer{Hot: true})
		return true
	}
	return false
}

// turn returns how long to wait before first filling a cache. Caches fill from the
// key outwards, each from those closer than itself, and all at once would crush those.
func (p *Peer) turn(point keyspace.Point) time.Duration {
	rings := float64(point.To(p.self.Position)) / float64(p.survey.radius) / innerHomes
	if rings < 1 {
		return 0
	}
	return time.Duration((2 + math.Log2(rings)) * float64(p.link.patience()) * 3 / 2)
}

// A tier is how far from a key an asker stands. The closer, the more others
// lean on it, and the sooner it is served.
type tier int

const (
	distant tier = iota + 1
	outer        // close enough to be a cache
	inner        // a cache that reads from the holders themselves
)

func (p *Peer) tierOf(position, point keyspace.Point) tier {
	switch d := point.To(position); {
	case d/innerHomes < p.survey.radius:
		return inner
	case d/outerHomes < p.survey.radius:
		return outer
	}
	return distant
}

// ration keeps one key from filling a home's uplink, as it would until its
// caches are filled.
func (p *Peer) ration(q inquiry, get *wire.Get, point keyspace.Point, answer *wire.Answer) *wire.Answer {
	w := p.heat.of(p.now, point)
	owed := w.sent.Owed(p.now)
	if owed > rationBurst/2 {
		answer.Leads = nil
	}
	// A bare confirmation is no longer than a refusal.
	if get.Limit > 0 && answer.Size() > bare && owed > time.Duration(p.tierOf(q.Position, point))*rationBurst {
		// It still tells of news, or a flood would leave only replayers to be heard.
		news := answer.Records[:min(len(answer.Records), corrections)]
		answer = &wire.Answer{Hot: true}
		for _, r := range news {
			answer.Others = append(answer.Others, r.Version())
		}
	}
	w.sent.Spend(p.now, min(time.Duration(wire.PingSize+answer.Size())*time.Second/rationRate, 4*rationBurst-owed))
	return answer
}

// of returns the warmth of point, in place of the coldest if it is new.
func (h *heat) of(now time.Time, point keyspace.Point) *warmth {
	coldest := &h[0]
	for i := range h {
		if h[i].point == point {
			return &h[i]
		}
		if h[i].owed(now) < coldest.owed(now) {
			coldest = &h[i]
		}
	}
	if coldest.cache != nil && now.Before(coldest.cache.next) {
		return new(warmth) // Or strangers could have us look up key after key.
	}
	*coldest = warmth{point: point}
	return coldest
}

// kindledBy reports whether source began a cache that is still in use. It may begin
// no other meanwhile, or one host could take every place.
func (h *heat) kindledBy(now time.Time, source netip.AddrPort) bool {
	return slices.ContainsFunc(h[:], func(w warmth) bool { return w.cache != nil && w.cache.by == source && now.Before(w.cache.next) })
}

func (w *warmth) owed(now time.Time) time.Duration { return w.debt.Owed(now) + w.sent.Owed(now) }

// cached returns c's answer to get, or nil if it has none.
func (p *Peer) cached(q inquiry, get *wire.Get, point keyspace.Point, c *cache) *wire.Answer {
	age := p.now.Sub(c.dated)
	if c.keeper == nil || age > maxAge-time.Second || get.Limit == 0 && get.Want > 0 {
		return nil
	}
	answer := c.keeper.Answer(p.now, get, point, p.leadsFor(q, point, p.survey.radius, min(get.Want, 2)), q.room)
	if !answer.Home || c.end != 0 && len(answer.Page) < get.Limit {
		return nil
	}
	answer.Home, answer.Cached, answer.Age = false, true, int(age/time.Second)+1
	answer.Abridge(get)
	answer.Whole, answer.More = answer.Whole && c.end == 0, answer.More || c.end != 0
	return answer
}

// fillCache reads the pages from q on, and adds them to records, which are as of dated.
func (p *Peer) fillCache(c *cache, q lookup.Query, records []record.Record, dated time.Time) {
	r := p.newReading(wire.ForLookup, q, func(r *reading, err error) {
		if c.filling = false; err != nil {
			return
		}
		page, next := r.tally.Page(p.now)
		if began := r.began.Add(-r.visits[0].walk.Age()); len(records) == 0 || began.Before(dated) {
			dated = began
		}
		records = append(records, page...)
		lasting := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !r.Live(p.now.Add(maxAge)) })
		last := next == 0 || len(lasting) >= wire.MaxLimit || len(records) >= cachedPages*wire.MaxLimit
		if q.From, c.filling = next, !last; last {
			c.set(q.Key.Point(p.network, 0), records, dated, next)
		} else {
			p.fillCache(c, q, records, dated)
		}
	})
	if r.rigour = caching; c.keeper != nil {
		for held := range c.keeper.All() {
			r.tally.Know(held.Record)
		}
	}
	p.read(r)
}

func (c *cache) set(point keyspace.Point, records []record.Record, dated time.Time, end record.Tag) {
	copies := make([]keeper.Copy, len(records))
	for i, r := range records {
		copies[i] = keeper.Copy{Record: r, Point: point}
	}
	c.keeper, c.dated, c.end = &keeper.Keeper{Cache: true}, dated, end
	c.keeper.Restore(copies)
}
