package replication

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// originGap is the least time between two questions about one key. A crowd is junior for over twice as long.
	originGap = 2 * time.Minute
	// Anyone can store a key with many owners at a salted home, so the questions have a budget.
	originBurst, originsPerSecond = 32, 0.05
)

// origins has a holder take the order of a key's owners from another home, where its own cannot know it.
//
// The order in which they come to a salted home proves nothing. Anyone can store records there long before a
// crowd makes holders copy the key, and would then be its seniors. So while the elders of home 0 can be trusted,
// a holder of a salted copy asks them who came first whenever the key has gained owners.
//
// Once a crowd is among the elders, it goes the other way. The crowd would tell each new holder of home 0
// its own order, which would outlast it. So such a holder asks a salted home.
type origins struct {
	*Repairer
	finder lookup.Finder
	asked  recent.Map[keyspace.Point, inquest]
	budget *rate.Limiter
}

// An inquest is when a key was last asked about, and what the peer then had.
type inquest struct {
	at     time.Time
	owners int
	// final says that the heir had done with the key, and so will not undo the answer.
	final bool
}

func newOrigins(r *Repairer, finder lookup.Finder) *origins {
	return &origins{
		Repairer: r, finder: finder, asked: recent.New[keyspace.Point, inquest](maxInheriting),
		budget: rate.NewLimiter(originsPerSecond, originBurst),
	}
}

// tick asks about the keys that are due. Order matters only to one with more owners than are seniors.
func (o *origins) tick() {
	if o.ep.Defers() {
		return
	}
	for copies := range o.server.Shared() {
		if len(copies) <= wire.MaxLimit/2 {
			continue
		}
		point := copies[0].Point
		last, _ := o.asked.Get(point)
		if o.env.Since(last.at) < originGap || (last.final && last.owners == len(copies)) {
			continue
		}
		if home, ok := o.source(&copies[0]); ok && o.budget.AllowN(o.env.Now(), 1) {
			o.asked.Put(point, inquest{at: o.env.Now(), owners: len(copies), final: o.heir.knows(point)})
			o.ask(point, copies[0].Record.Key().Point(o.env.Network, home))
		}
	}
}

// source returns the home to ask about the key of c, if there is any.
func (o *origins) source(c *storage.Copy) (record.Home, bool) {
	if c.Home > 0 {
		return 0, true
	}
	if !o.table.EldersAreDense(c.Point) || o.heir.firstArrival(c.Point) == storage.Witnessed {
		return 0, false
	}
	return env.Draw(o.env.Rand, record.Level(1), 1)[0], true
}

func (o *origins) ask(held, origin keyspace.Point) {
	job := &rpc.Job{Purpose: wire.ForRepair}
	o.finder.Elders(job, origin, func(elders lookup.Elders) {
		var t tenures
		var asking *rpc.Fanout
		recall := &wire.Recall{Point: origin, Limit: inOrder}
		finish := func() {
			if asking.Waiting() {
				return
			}
			asking.Close()
			// Liars always vote, so it takes most of the elders.
			if t.voters >= record.Quorum && 2*t.voters > len(elders.Voters) {
				o.adopt(held, t.agreed())
			}
		}
		asking = o.ep.Fanout(job, finish)
		for _, c := range elders.Voters {
			asking.Ask(c, recall, 3*o.ep.Gauge.FullPatience(), func(reply *wire.Packet, _ bool) {
				if recalled, ok := rpc.BodyOf[*wire.Recalled](reply); ok && len(recalled.Tenures) > 0 {
					t.add(o.env.Now(), recalled.Tenures, recall.Limit)
				}
			})
		}
		finish()
	})
}

// adopt puts the agreed owners first, in their order.
func (o *origins) adopt(point keyspace.Point, agreed []verdict) {
	var last int64
	placed := map[record.Tag]bool{}
	for _, v := range agreed {
		last, placed[v.owner] = max(v.since, last+1), true
		o.server.Redate(wire.Place{Point: point, Owner: v.owner}, last)
	}
	overtaken := func(c storage.Copy) bool { return c.Since <= last && !placed[c.Place().Owner] }
	for _, c := range o.server.At(point) {
		if overtaken(c) {
			o.server.Redate(c.Place(), last+1)
		}
	}
}
