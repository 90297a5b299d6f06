package peer

import (
	"slices"

	"github.com/lanternway/lanternway/internal/heat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// hotRequest returns q as package heat sees it.
func (p *Peer) hotRequest(q inquiry, get *wire.Get, point keyspace.Point) heat.Request {
	return heat.Request{
		Get: get, Point: point, Asker: record.TagOf(q.Sender), Source: p.gate.Source(q.from),
		Tier: heat.TierAt(point.To(q.Position), p.survey.radius), Ours: p.tierAt(point),
		Further: point.Compare(q.Position, p.self.Position) > 0,
	}
}

func (p *Peer) tierAt(point keyspace.Point) heat.Tier {
	return heat.TierAt(point.To(p.self.Position), p.survey.radius)
}

// serveHot answers for a hot key from its cache, or says that it soon can. It
// reports false if the request is to be answered as any other.
func (p *Peer) serveHot(q inquiry, r heat.Request) bool {
	c, due := p.heat.Note(p.now, r)
	if due {
		turn := heat.Turn(r.Point.To(p.self.Position), p.survey.radius, link.Patience)
		first := lookup.Query{Key: r.Key, Limit: wire.MaxLimit, From: 1}
		p.after(c.Begin(p.now, turn, p.jitter(heat.Refresh)), func() { p.fillCache(c, first) })
	}
	if c == nil || !r.MayUseCache() {
		return false
	}
	leads := func() []wire.Lead {
		all := p.leadsOnward(q, r)
		return all[:min(len(all), 2)]
	}
	if answer := c.Answer(p.now, r, leads, q.room); answer != nil {
		q.reply(p.heat.Ration(p.now, r, answer))
		return true
	}
	// Sending a crowd on to the holders would drown the lookups that fill the inner caches.
	if c.Filling() && r.Limit > 0 && (r.Tier == heat.Distant || r.Ours == heat.Inner) {
		q.reply(&wire.Answer{Hot: true})
		return true
	}
	return false
}

// leadsOnward returns the leads for a key whose home is elsewhere.
func (p *Peer) leadsOnward(q inquiry, r heat.Request) []wire.Lead {
	leads := p.leadsFor(q, r.Point, p.survey.radius, r.Want)
	if p.heat.Diverts(p.now, r) {
		return p.divert(leads, r.Point)
	}
	return leads
}

// divert puts the leads into a home behind those around it.
func (p *Peer) divert(leads []wire.Lead, point keyspace.Point) []wire.Lead {
	inside := 0
	for inside < len(leads) && point.To(leads[inside].Position) < p.survey.radius {
		inside++
	}
	return slices.Concat(leads[inside:], leads[:inside])
}

// fillCache reads pages into c from q on, for as long as it wants more.
func (p *Peer) fillCache(c *heat.Cache, q lookup.Query) {
	r := p.newReading(wire.ForLookup, q, func(r *reading, err error) {
		if err != nil {
			c.Stop()
			return
		}
		page := heat.Page{Point: q.Key.Point(p.network, 0), AsOf: r.began.Add(-r.visits[0].walk.Age())}
		page.Records, page.Next = r.tally.Page(p.now)
		if c.Add(p.now, page) {
			q.From = page.Next
			p.fillCache(c, q)
		}
	})
	r.rigour = caching
	for held := range c.Records {
		r.tally.Know(held)
	}
	p.read(r)
}
