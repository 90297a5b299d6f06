package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/introduction"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/table"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A peer that has not joined tries again at intervals that double between these.
	minRetry, maxRetry = time.Second, 30 * time.Second
	// eagerRetry is the longest that a call waits for one of the later tries.
	eagerRetry = 4 * time.Second
	// greeted is how many bootstrap peers one try asks, and how many remembered ones.
	greeted = 16
	// enoughSeeds is how many independent starts make it safe not to take on
	// the peers that those name.
	enoughSeeds = introduction.Enough
	// maxSeeds bounds the seeds, and the peers remembered across a restart.
	maxSeeds = 64
)

// joining is the state of getting into the network: greet the peers that we
// were given, measure the network through them, then find our neighbours.
type joining struct {
	bootstrap, remembered []wire.Contact
	// nearby are peers on our LAN, and met bounds how fast they are taken on.
	nearby []wire.Contact
	met    limit.Debt
	// seeds are where searches start while the table is young.
	seeds []wire.Contact
	// hearsay are the leads of greeted peers who do not serve.
	hearsay  []wire.Contact
	timer    timer.Timer
	interval time.Duration
	// surveying is set while the first surveys are out, and joined after them.
	surveying, joined bool
	// alone says that the peer has only its visitors to join through, as the first
	// of a network does. Otherwise the most eager of them would be Sybils.
	alone   bool
	waiting []waitingCall
	// saved is how many contacts the table had when it was last written down.
	saved int
}

type waitingCall struct {
	call *call
	then func()
}

// join greets the peers that we know of without a table, and goes on doing so
// until the peer has joined.
func (p *Peer) join() {
	j := &p.joining
	if j.joined {
		return
	}
	j.interval = min(max(2*j.interval, minRetry), maxRetry)
	p.timers.Set(&j.timer, p.now.Add(p.jitter(j.interval)))
	known := slices.Concat(p.sample(j.bootstrap, greeted), p.sample(j.remembered, greeted), p.sample(j.seeds, greeted))
	known = slices.DeleteFunc(known, func(c wire.Contact) bool { return c.Key == p.self.Key })
	j.alone = len(known) == 0 || j.interval >= 8*minRetry
	if j.interval == 8*minRetry && len(known) > 0 {
		p.warn("no bootstrap or remembered peer answers; check the network file, and that UDP can leave this machine",
			"bootstrap", len(j.bootstrap), "remembered", len(j.remembered))
	}
	if j.interval > 8*minRetry && len(j.seeds) == 0 && p.standing.reachable && p.keeper.Bytes() > 0 {
		// Only clients call, so it may be the last to serve, and all that they have.
		p.survey.census.Add(keyspace.Everywhere)
		p.resize()
		p.arrive()
	}
	p.greet(known)
	if j.trustsNearby() {
		p.greet(j.nearby)
	}
}

// Meet takes a peer that was found on the LAN, whose position need not be known.
func (p *Peer) Meet(now time.Time, c wire.Contact) {
	p.Wake(now)
	j := &p.joining
	if slices.Contains(j.nearby, c) || j.met.Owed(now) > greeted*time.Second {
		return
	}
	j.met.Spend(now, time.Second)
	j.nearby = append(j.nearby[max(len(j.nearby)-greeted+1, 0):], c)
	switch {
	case !j.joined && j.trustsNearby():
		p.greet([]wire.Contact{c})
	case j.joined && p.rules.Allows(c.Addr):
		// It may have joined others than we did.
		p.ping(c, func(reply *wire.Packet) {
			if _, ok := bodyOf[*wire.Found](reply); ok {
				p.findNeighbours(&wire.Contact{ID: reply.From(), Addr: c.Addr}, func() {})
			}
		})
	}
}

// trustsNearby reports whether the peers that we were given have had their turn.
// Anyone can sit on a café's LAN, and would always be the first to answer.
func (j *joining) trustsNearby() bool { return j.alone || j.interval > minRetry }

// greet makes seeds of those contacts that answer, and then starts the first surveys.
func (p *Peer) greet(contacts []wire.Contact) {
	j := &p.joining
	var silent []wire.Contact
	pending, first := len(contacts), true
	for _, c := range contacts {
		p.upkeep(c, &wire.Find{Point: keyspace.Point(p.rand.Uint64()), Want: keyspace.K / 2}, func(reply *wire.Packet) {
			if found, ok := bodyOf[*wire.Found](reply); ok {
				// One that strangers may not be told of can only show the way.
				guide := !p.rules.Allows(c.Addr)
				if !guide {
					p.addSeed(wire.Contact{ID: reply.From(), Addr: c.Addr})
				}
				for _, l := range found.Leads {
					switch {
					case !p.rules.Allows(l.Addr):
					case guide || len(contacts) < enoughSeeds:
						p.addSeed(l.Contact)
					case !reply.Serving && len(j.hearsay) < maxSeeds/2 && !slices.Contains(j.hearsay, l.Contact):
						j.hearsay = append(j.hearsay, l.Contact)
					}
				}
				// The first to answer may be a liar in a hurry, so others get their turn.
				if first {
					first = false
					p.after(min(link.Patience, time.Duration(len(contacts)-1)*50*time.Millisecond), p.orient)
				}
			} else if reply == nil && p.rules.Allows(c.Addr) {
				silent = append(silent, c)
			}
			pending--
			if pending == 0 && len(j.seeds) > 0 && 4*len(silent) >= len(contacts) {
				p.lose(silent...)
			}
		})
	}
}

func (p *Peer) addSeed(c wire.Contact) {
	j := &p.joining
	j.seeds = slices.DeleteFunc(j.seeds, func(s wire.Contact) bool { return s.Key == c.Key })
	if c.Key != p.self.Key {
		j.seeds = append(j.seeds[max(len(j.seeds)-maxSeeds+1, 0):], c)
	}
}

// orient measures the network, which everything else depends on.
func (p *Peer) orient() {
	j := &p.joining
	p.checkStanding()
	if j.joined || j.surveying {
		return
	}
	j.surveying = true
	p.surveyAfresh(firstSurveys, func() {
		j.surveying = false
		if p.survey.size > 0 {
			p.arrive()
		}
	})
}

func (p *Peer) arrive() {
	j := &p.joining
	j.joined, j.interval = true, 0
	p.inform("joined the network", "size", int(p.survey.size))
	p.savePeers()
	if j.alone {
		// Its visitors may all be Sybils, and those that it was given across a partition.
		p.lose(slices.Concat(p.sample(j.remembered, greeted), p.sample(j.bootstrap, greeted))...)
	}
	p.followHearsay()
	p.survey.hurry = hurried
	p.searchCells()
	p.findNeighbours(nil, p.catchUp)
	waiting := j.waiting
	j.waiting = nil
	for _, w := range waiting {
		p.whenJoined(w.call, w.then)
	}
}

// followHearsay is for a network so small that those who serve may be Sybils, but for one
// whom only the clients name. In a large one it would let a liar choose most of our seeds.
func (p *Peer) followHearsay() {
	if p.survey.size < maxSeeds/2 {
		for _, c := range p.joining.hearsay {
			p.addSeed(c)
			p.court(errand{purpose: wire.ForTable}, c)
		}
	}
	p.joining.hearsay = nil
}

// startOver joins afresh, for when the table is no longer to be trusted.
func (p *Peer) startOver(seeds ...wire.Contact) {
	j := &p.joining
	j.remembered = append(p.worthRemembering(), p.sample(j.remembered, greeted)...)
	j.seeds, j.joined, j.saved = slices.Clone(seeds), false, 0
	p.table = table.New(p.self.Position, p.rules.SubnetLimit, p.rand)
	p.fallBehind()
	p.join()
}

// whenJoined runs then once the peer has joined and has room for a walk, unless c
// ends first.
func (p *Peer) whenJoined(c *call, then func()) {
	switch j := &p.joining; {
	case c.over:
	case j.joined:
		p.whenRoom(c, then)
	default:
		j.waiting = append(slices.DeleteFunc(j.waiting, func(w waitingCall) bool { return w.call.over }), waitingCall{c, then})
		if soon := p.now.Add(eagerRetry); j.interval > 8*minRetry && j.timer.At().After(soon) {
			p.timers.Set(&j.timer, soon)
		}
	}
}

// young reports whether the table is still being filled, so that its paths are
// longer than most.
func (p *Peer) young() bool {
	return p.table.Len() < min(int(p.survey.size)/4, 4*maxSeeds) && !p.company.bereft(p.now)
}

// roots returns the first n peers to ask on a walk towards point, as Table.Leads does.
func (p *Peer) roots(point keyspace.Point, radius keyspace.Distance, n int) []wire.Lead {
	roots := p.table.Leads(point, radius, n)
	return append(roots, leadsTo(p.sample(p.joining.seeds, n-len(roots)))...)
}

// leadsTo returns leads to peers whose room we have no reason to doubt.
func leadsTo(contacts []wire.Contact) []wire.Lead {
	leads := make([]wire.Lead, len(contacts))
	for i, c := range contacts {
		leads[i].Contact = c
	}
	return leads
}

// anyone returns a peer of our own choosing, at an address of version v.
func (p *Peer) anyone(v wire.IP) (wire.Contact, bool) {
	if c, ok := p.table.Random(v); ok && p.table.Neighbours() > 0 {
		// Where liars are most of the table, they would decide where we are and whether we serve.
		for i := 0; i < maxSeeds && p.liars.knows(c.Key); i++ {
			c, _ = p.table.Random(v)
		}
		return c, true
	}
	seeds := slices.DeleteFunc(slices.Clone(p.joining.seeds), func(c wire.Contact) bool { return wire.IPOf(c.Addr) != v })
	for _, c := range p.sample(seeds, 1) {
		return c, true
	}
	return wire.Contact{}, false
}

// worthRemembering returns the peers to start from next time. Some are of those
// we lost, in case we are on the wrong side of a partition.
func (p *Peer) worthRemembering() []wire.Contact {
	lost := p.sample(p.outage.Lost(), maxSeeds/4)
	known := append(p.draw(slices.AppendSeq(make([]wire.Contact, 0, p.table.Len()), p.table.All()), maxSeeds-len(lost)), lost...)
	// A young table may be all that a few liars had to say.
	for _, c := range slices.Concat(p.joining.seeds, p.joining.remembered) {
		if len(known) < greeted && !slices.Contains(known, c) {
			known = append(known, c)
		}
	}
	return known
}

// sample returns up to n of contacts, drawn at random.
func (p *Peer) sample(contacts []wire.Contact, n int) []wire.Contact {
	if n == 0 {
		return nil
	}
	return p.draw(slices.Clone(contacts), n)
}

// draw is sample for contacts that may be shuffled.
func (p *Peer) draw(contacts []wire.Contact, n int) []wire.Contact {
	n = min(n, len(contacts))
	for i := range n {
		j := i + p.rand.IntN(len(contacts)-i)
		contacts[i], contacts[j] = contacts[j], contacts[i]
	}
	return contacts[:n]
}
