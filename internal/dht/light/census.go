package light

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// One home is a small sample. One in 500 is too thin by chance to pass for the network of the link, and half of them
// are once a third of the members have gone to bed. A newcomer then goes by its list. A light client takes a census:
// it pings the homes of random points, until more members have answered there than Sybils could account for.

const (
	// A census pings homesAtOnce homes at a time, and gives up after maxHomes or censusTime.
	homesAtOnce, maxHomes, censusTime = 2, 8, 7 * time.Second
	// countedFor is how long its result stands.
	countedFor = 10 * time.Minute
	// Sybils are taken to be threat.MostSybils of the link's members. It takes so many standard
	// deviations more than that, which they reach in one census of 400.
	deviations = 3.3
)

// A census is one in progress.
type census struct {
	*Guide
	// open are its latest lookups, and homes counts all that have ended.
	open  []*lookup.Lookup
	homes int
	// answered counts the members that have, in a space where the link would put expected.
	answered, expected float64
}

// TakeCensus begins one, unless there is no doubt for it to lift, or one has just been taken.
func (g *Guide) TakeCensus() {
	if !g.Unvouched() || g.View().Size == 0 || g.env.Since(g.counted) < censusTime {
		return
	}
	g.counted = g.env.Now()
	c := &census{Guide: g}
	c.pingHomes()
	g.env.After(censusTime, func() {
		for _, l := range c.open {
			l.Stop()
		}
	})
}

func (c *census) pingHomes() {
	finder := lookup.Finder{Env: c.env, Endpoint: c.ep, Directory: c.Guide}
	c.open = make([]*lookup.Lookup, homesAtOnce)
	for i := range c.open {
		c.open[i] = finder.Ping(&rpc.Job{Purpose: wire.ForLookup}, keyspace.All.Pick(c.env.Rand), c.count)
	}
}

// count takes a home that has been pinged. A lookup asks only those whose work it has checked.
func (c *census) count(l *lookup.Lookup) {
	linked := c.linkSize()
	home := keyspace.Ball{Centre: l.Point(), Radius: keyspace.Radius(membership.HomeSize, linked)}
	answered := map[keyspace.Point]bool{}
	for _, p := range l.Members() {
		if p.Replica && home.Has(p.Contact.Position) {
			answered[p.Contact.Position] = true
		}
	}
	c.homes++
	c.answered += float64(len(answered))
	c.expected += home.Radius.Share() * linked

	sybils := threat.MostSybils * c.expected
	switch {
	case c.homes%homesAtOnce != 0:
	case c.answered >= max(threat.Plenty*c.expected, sybils+deviations*math.Sqrt(sybils)):
		c.vouch(linked*min(c.answered/c.expected, 1), countedFor)
	case c.homes < maxHomes:
		c.pingHomes()
	}
}
