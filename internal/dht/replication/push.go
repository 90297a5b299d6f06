package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Copies within a holder's radius are left to its neighbours to pull. If it is their only holder, each neighbour would
// pull them all through its one uplink, and readers may leave no room even for that. So a holder whose cap is full,
// or who has strays that nobody has acknowledged, finds out whether the homes lack its other copies. If they do it
// pushes: it hands over all that it has, as if it were strays.

// soundGap is the time between two soundings of a holder that has both reasons for them. One often misses, because the
// neighbour has just pulled the copies that it lists, and meanwhile the homes deny the rest.
const soundGap = 2 * time.Second

// soundIfSuspect is for each tick.
func (c *courier) soundIfSuspect() {
	// A push makes the peer a needed source for all its keys, so a cap that is full for a moment is not reason enough.
	staysCrowded := c.wasCrowded && c.ep.Crowded()
	c.wasCrowded = c.ep.Crowded()
	if staysCrowded || c.hasOnlyCopies() {
		c.sound()
	}
}

// soundIfPressed is for each step of a sweep.
func (c *courier) soundIfPressed() {
	if c.hasOnlyCopies() && c.ep.Crowded() && c.env.Since(c.sounded) >= soundGap {
		c.sound()
	}
}

// hasOnlyCopies reports whether a sweep is at copies that nobody has acknowledged.
func (c *courier) hasOnlyCopies() bool { return c.sweep != nil && c.sweep.stage < spreading }

// sound lists some copies for one neighbour, and asks the home about one that the neighbour lacks.
func (c *courier) sound() {
	if !c.ready() || c.pushing || c.isPupil() {
		return
	}
	c.sounded = c.env.Now()
	present := slices.DeleteFunc(c.neighbours(), func(n wire.Contact) bool {
		return c.table.Silent(n.Position) || !c.Ball().Has(n.Position)
	})
	for _, to := range env.Draw(c.env.Rand, present, 1) {
		listed := c.sample(keyspace.Ball{Centre: to.Position, Radius: c.members.Radius(keyspace.K)})
		if len(listed) == 0 {
			return
		}
		c.probe(to, listed, func(offered *wire.Offered) {
			for i, l := range listed {
				if offered.Wanted>>i&1 == 1 {
					c.survey(l)
					return
				}
			}
		})
	}
}

// isPupil reports whether the peer is being given what it has missed. After a mass return most of a home lacks that for
// a while. If all who had some of it pushed, none would let the others pull, and each would await all the rest.
func (c *courier) isPupil() bool {
	return c.catchUp.given && (!c.CaughtUp() || c.MayBeOld())
}

// sample lists the copies that follow a random point of a ball, within both it and the peer's own.
func (c *courier) sample(in keyspace.Ball) (listed []wire.Listing) {
	hull, from := hullOf(in), wire.Place{Point: in.Hull().Pick(c.env.Rand)}
	for _, span := range []wire.Span{{First: from, Last: hull.Last}, {First: hull.First, Last: from}} {
		for held := range c.server.Strays(c.nothing(), span) {
			if len(listed) == wire.MaxOffered {
				return listed
			}
			if shared := in.Has(held.Point) && c.Ball().Has(held.Point); shared && held.Keep().After(c.env.Now()) {
				listed = append(listed, held.Listing())
			}
		}
	}
	return listed
}

// survey lists a copy for its home, and begins to push if two thirds of those who answer lack it. Liars are too few
// to bring that about, or to prevent it. Those who lack it take the peer for a source, so it also tells them.
// The silent are asked too, since they may have been beyond a partition that has ended.
func (c *courier) survey(copied wire.Listing) {
	out, lacking, having := 0, 0, 0
	for _, e := range env.Draw(c.env.Rand, c.table.Home(copied.Point), maxNeighbours) {
		member, usable := c.members.Contact(e)
		if !usable || member.Key == c.env.Self.Key {
			continue
		}
		out++
		c.probe(member, []wire.Listing{copied}, func(offered *wire.Offered) {
			out--
			lacking, having = lacking+int(offered.Wanted&1), having+int(offered.Held&1)
			if out == 0 && lacking > 2*having && !c.pushing {
				c.pushing = true
				c.startSweep(corrections)
			}
		})
	}
}

// probe lists versions for a member, ahead of the repairs that fill the cap. A refusal or silence declines them all.
func (c *courier) probe(to wire.Contact, listed []wire.Listing, heard func(*wire.Offered)) {
	offer := &wire.Offer{Listed: listed, More: true}
	c.ep.Call(&rpc.Job{Purpose: wire.ForTable}, to, offer, c.wait(to), func(reply *wire.Packet) {
		offered, ok := rpc.BodyOf[*wire.Offered](reply)
		if !ok {
			offered = new(wire.Offered)
		}
		heard(offered)
	})
}

// dealing reports whether the peer is pushing copies that nobody else has yet. It then lets nobody pull,
// so that each leaves it once. Members get the rest from each other.
func (c *courier) dealing() bool { return c.pushing && c.hasOnlyCopies() }

// published leaves a version out of a push, since its owner has just sent it to the whole home. A push would otherwise
// last for as long as anyone publishes, and so would its neighbours' wait for what the peer owes them.
func (c *courier) published(version wire.Listing) {
	if !c.pushing || !c.Ball().Has(version.Point) {
		return
	}
	if h := c.server.Handover(version); h != nil {
		h.Held = 1<<findableAt - 1
	}
}

// endPush leaves the copies within the radius to the neighbours again, and forgets who has acknowledged them.
// If they become strays, it is for other homes.
func (c *courier) endPush() {
	c.pushing = false
	for held := range c.server.Strays(c.nothing(), wire.Everything) {
		if c.tended().Has(held.Point) {
			held.Handover = storage.Handover{}
		}
	}
}

// urgent picks the reads that a holder serves first when its cap is full. A reader who has been shown an old version
// returns that if it is turned away, and any other can time out. But until a sweep has made the members need the
// holder, one who is turned away is told that there is nothing.
func (c *courier) urgent(request wire.Body) bool {
	get, ok := request.(*wire.Get)
	idle := c.sweep == nil && !c.pushing
	return ok && (c.server.Corrects(get) || (idle && c.server.Owners(get.Point) > 0))
}
