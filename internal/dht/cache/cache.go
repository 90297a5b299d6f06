// Package cache spares the holders of hot keys. docs/caches.md explains the design.
//
// An Adviser tells readers that a key is hot. They then spread over groups of peers, each of which keeps one page
// of the key in its Cache. A cache says nothing that it has not heard from the key's holders within maxAge,
// and it can speak of any owner, on its page or not. So one honest cache is enough, as one honest holder is.
package cache

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxAge is how long anything is served, counted from before the holders were asked.
	// That is half of the minute in which an update must show. The other half is for their repair.
	maxAge = 30 * time.Second
	// A page that is in demand is filled again after refresh, give or take half of spread.
	refresh, spread = 20 * time.Second, 12 * time.Second
	// After a fill that has failed, the next waits for at least failedPause. The holders may be swamped.
	failedPause = 3 * time.Second
	// price is how many peers, each at an address of its own, must ask for a page for each fill. A fill
	// sends one request to each holder, so strangers cause no more than wire.Amplification times what they send.
	price = membership.HomeSize / wire.Amplification
	// At least maxPages that have been paid for are remembered, and apart from those maxUnpaid others. maxFills may be under way.
	maxPages, maxUnpaid, maxFills = 32, 256, 16
)

// A Cache serves pages of keys in its peer's zone.
type Cache struct {
	env     *env.Env
	ep      *rpc.Endpoint
	reader  *query.Reader
	members *membership.Members

	pages, unpaid recent.Map[question, *page]
	fills         int
	owners        owners
}

type question struct {
	key record.Key
	wire.Page
}

type page struct {
	records []record.Record
	// more and unsure are as in a wire.Answer.
	more, unsure bool
	// asOf is when the fill began that brought the records, and due is when the next one may.
	asOf, due time.Time
	filling   bool
	// payers have asked since the last fill.
	payers []payer
}

type payer struct {
	key    identity.Key
	source netip.AddrPort
}

// New returns an empty Cache.
func New(reader *query.Reader, members *membership.Members, table *routing.Table) *Cache {
	c := &Cache{env: reader.Finder.Env, ep: reader.Finder.Endpoint, reader: reader, members: members}
	c.owners = owners{env: c.env, ep: c.ep, members: members, table: table}
	c.Clear()
	return c
}

// Clear forgets everything. It is for a peer that has been asleep, while its clock may have stood still.
func (c *Cache) Clear() {
	c.pages, c.unpaid = recent.New[question, *page](maxPages), recent.New[question, *page](maxUnpaid)
	c.owners.clear()
}

// Serve answers a Get for a cache.
func (c *Cache) Serve(q *rpc.Inquiry, get *wire.Get) {
	switch {
	case !c.members.Knows(get.Cached.Point(c.env.Network, 0)):
		q.Refuse(wire.TooFar)
	case get.Limit == 0:
		c.owners.serve(q, get)
	default:
		c.servePage(q, get, c.demand(q, question{get.Cached, get.Page}))
	}
}

func (c *Cache) servePage(q *rpc.Inquiry, get *wire.Get, p *page) {
	if c.env.Since(p.asOf) > maxAge {
		q.Reply(&wire.Answer{Filling: p.filling || c.env.Now().Before(p.due)})
		return
	}
	a := &wire.Answer{Replica: true, More: p.more, Unsure: p.unsure}
	var listed []record.Record
	for _, r := range p.records {
		// One that has expired since we last heard of it stays listed, so that the reader asks for its renewal.
		if f := c.owners.latest(fact{newest: r, asOf: p.asOf}); f.newest.Live(f.asOf) {
			listed, a.Page = append(listed, f.newest), append(a.Page, f.newest.Version())
		}
	}
	listed = listed[:min(len(listed), get.Limit)] // A spare is seldom needed.
	first := get.FirstOf(len(listed))
	reply(q, a, slices.Concat(listed[first:], listed[:first]))
}

// reply sends a with as many of records as fit, or refuses if a itself does not.
func reply(q *rpc.Inquiry, a *wire.Answer, records []record.Record) {
	if a.Size() > q.Room {
		q.Refuse(wire.Busy)
		return
	}
	a.Show(records, q.Room)
	q.Reply(a)
}

// demand takes q's sender as paying for a page, and fills that if it is due and paid for.
func (c *Cache) demand(q *rpc.Inquiry, asked question) *page {
	p, paid := c.pages.Get(asked)
	if !paid {
		if p, _ = c.unpaid.Get(asked); p == nil {
			p = new(page)
		}
		c.unpaid.Put(asked, p)
	}
	by := payer{q.Sender, c.ep.Source(q.Addr)}
	again := slices.ContainsFunc(p.payers, func(other payer) bool { return other.key == by.key || other.source == by.source })
	if len(p.payers) < price && !again && c.env.HasWorked(q.From()) {
		p.payers = append(p.payers, by)
	}
	if len(p.payers) == price && !p.filling && !c.env.Now().Before(p.due) && c.fills < maxFills && !c.ep.Queued() {
		c.unpaid.Delete(asked)
		c.fill(asked, p)
		paid = true
	}
	if paid {
		c.pages.Put(asked, p)
	}
	return p
}

// fill reads a page from the key's holders, with all the care of any other lookup.
func (c *Cache) fill(asked question, p *page) {
	began, known := c.env.Now(), c.owners.known
	c.fills, p.filling, p.payers = c.fills+1, true, nil
	newest := func(owner record.Tag) record.Record {
		f, _ := known.Get(name{asked.key, owner})
		return f.newest
	}
	c.reader.Fill(&rpc.Job{Purpose: wire.ForLookup}, asked.key, asked.Page, newest, func(a query.Answer) {
		if c.fills, p.filling = c.fills-1, false; a.Err != nil {
			p.due = c.env.Now().Add(failedPause + c.env.Jitter(failedPause))
			return
		}
		for _, r := range a.Records {
			learn(known, name{asked.key, r.Version().Owner}, fact{newest: r, asOf: began})
		}
		p.records = slices.DeleteFunc(a.Records, func(r record.Record) bool { return !r.Live(began) })
		p.records = p.records[:min(len(p.records), asked.Limit+wire.MaxSpares)]
		p.unsure = a.Unsure
		p.more, p.asOf, p.due = a.Next.After != 0 || len(p.records) == asked.Limit+wire.MaxSpares, began, began.Add(refresh-spread+c.env.Jitter(spread))
	})
}
