package peer

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/census"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// homeSize is how many peers are expected in a key's home. It is more than K
	// so that the closest K are in it whatever the luck of the draw, and whether or
	// not two peers quite agree on the network's size.
	homeSize = 28

	// firstSurveys tell the network's size to within a third, and reSurveys to
	// within a fifth. The table's own searches do the rest.
	firstSurveys, reSurveys = 16, 32
	// A new table's first hurried searches follow each other closely. From then
	// on they are searchGap apart at the least, since each takes a few more of a
	// home router's entries. A network of under crowdsRouter peers cannot fill those.
	hurried, searchGap, crowdsRouter = 48, time.Second, 2000
	// maxSearches is how many may be out when the hurry is over, so that a slow
	// network gets fewer of them and not more at once.
	maxSearches = 3
	// maxPings is how many contacts a tick checks at most.
	maxPings = 32
	// surprise is by what factor the number of neighbours must be off for the
	// network to be measured again.
	surprise = 1.6
)

// survey is the state of searching random points, which fills the table's cells
// and measures the network.
type survey struct {
	census census.Census
	// size is the network's, or 0, and radius bounds a key's home.
	size   float64
	radius keyspace.Distance

	timer timer.Timer
	// hurry counts the hurried searches that are left, and searches those that are out.
	hurry, searches int
	// again is the earliest time for measuring afresh, and backoff the wait after
	// that: a crowd among our neighbours is a surprise that does not go away.
	again   time.Time
	backoff time.Duration
}

func (p *Peer) checkTable() {
	for _, c := range p.table.Due(maxPings) {
		p.ping(c, ignore)
	}
	if !p.survey.timer.Running() {
		p.searchCells()
	}
	// A small network has no cells to search, and changes all the same.
	if p.table.Neighbourhood() < 2 && p.rand.IntN(6) == 0 && p.mayExplore() {
		p.surveyPoint(p.anywhere(), func(bool) {})
	}
	// A newcomer's first walk may have been captured, and then only Sybils know that it is here.
	if (p.rand.IntN(90) == 0 || p.young() && p.rand.IntN(4) == 0) && p.mayExplore() {
		p.findNeighbours(nil, func() {})
	}
	p.checkSize()
}

// searchCells searches one cell that is due, and comes back for the next.
func (p *Peer) searchCells() {
	if !p.mayExplore() || p.survey.hurry == 0 && p.survey.searches >= maxSearches {
		p.timers.Set(&p.survey.timer, p.now.Add(searchGap/4))
		return
	}
	point, due := p.table.NextSearch()
	if !due || p.offline() {
		return
	}
	gap := searchGap
	if p.survey.hurry > 0 {
		p.survey.hurry, gap = p.survey.hurry-1, searchGap/5
	} else if p.survey.size < crowdsRouter {
		gap = searchGap / 4
	}
	p.timers.Set(&p.survey.timer, p.now.Add(gap))
	p.survey.searches++
	p.surveyPoint(p.table.Draw(point), func(bool) { p.survey.searches-- })
}

// anywhere returns a draw that the peer nearest to a random point wins. A cell's lottery
// would not do for measuring afresh: among far more peers than expected, a search hears of too few.
func (p *Peer) anywhere() keyspace.Draw { return keyspace.Draw{Point: keyspace.Point(p.rand.Uint64())} }

// surveyPoint finds the winner of draw, and tells done whether it did.
func (p *Peer) surveyPoint(draw keyspace.Draw, done func(found bool)) {
	point := draw.Point
	// Before joining, nearly every seed gets a path, since only one may be honest.
	plan := lookup.Plan{Target: point, Draw: draw, Paths: paths / 2, Closest: 1}
	if p.joining.joined {
		seeds := p.sample(p.joining.seeds, 2)
		plan.Roots = p.scatteredRoots(point, seeds)
		// Measuring afresh keeps its many paths, since the table may be what is wrong.
		if draw.Reach > 0 {
			plan.Paths = 3 + len(seeds)
		}
	}
	p.explore(plan, func(w *lookup.Walk) {
		var nearest []*wire.Contact
		sure := !p.joining.joined
		for _, c := range w.Closest() {
			sure = sure || c.Home
			if c.Outcome.Answered() {
				nearest = append(nearest, &c.Contact)
			}
		}
		sure = sure && len(nearest) > 0
		if sure {
			p.surveyed(draw, nearest[0])
			p.resize()
		}
		switch {
		case sure && !p.joining.joined:
			// A span is kept in shares, and the first estimates of those are wild.
			p.table.Searched(point, new(*nearest[0]), 0)
		case sure && draw.Reach > 0:
			p.table.Searched(point, new(*nearest[0]), w.Span())
			p.noteSearch(point)
		}
		done(sure)
	})
}

// scatteredRoots begins a walk for the table's sake. A stretch of the table that is built
// only through itself can fall to the Sybils for good. So after the seeds one path starts
// near point, and all others anywhere.
func (p *Peer) scatteredRoots(point keyspace.Point, seeds []wire.Contact) func(n int) []wire.Lead {
	return func(n int) []wire.Lead {
		roots := slices.Concat(leadsTo(seeds), p.roots(point, p.survey.radius, 1))
		for range min(n, 12) {
			roots = append(roots, p.roots(keyspace.Point(p.rand.Uint64()), p.survey.radius, 1)...)
		}
		return roots
	}
}

// surveyed takes the distance from a searched point to the nearest peer as a
// sample, unless the point is near us, where a crowd would count for too much.
func (p *Peer) surveyed(draw keyspace.Draw, nearest *wire.Contact) {
	if p.self.Position.Depth(draw.Point) >= 3 {
		return
	}
	gap := draw.To(nearest.Position)
	// Where packets are lost a search misses many, and the network would seem to shrink.
	for known := range p.table.Outward(draw.Point) {
		gap = min(gap, draw.To(known.Position))
		break
	}
	p.survey.census.Add(gap)
}

// surveyAfresh measures the network from n new samples.
// The slowest are not waited for.
func (p *Peer) surveyAfresh(n int, done func()) {
	ended, found := 0, 0
	for range n {
		p.surveyPoint(p.anywhere(), func(ok bool) {
			ended++
			if ok {
				found++
			}
			if ended == n*5/8 {
				if found > n/4 {
					p.survey.census.Recount(found)
					p.resize()
				}
				done()
			}
		})
	}
}

// resize takes up the latest estimate of the network's size.
func (p *Peer) resize() {
	s := &p.survey
	s.size = s.census.Size()
	if s.size == 0 {
		return
	}
	s.size = max(s.size, p.leastSize())
	before := p.table.Neighbourhood()
	p.table.Resize(s.size)
	if p.table.Neighbourhood() < before {
		p.announceAgain()
	}
	// Where everyone is a neighbour, counting them beats any estimate, unless that shows that
	// we have yet to meet them. Those whom we lost we have met.
	known, lost := float64(p.table.Neighbours()+1), float64(len(p.outage.Lost()))
	if p.table.Neighbourhood() == 0 && known < 2*s.size && s.size < 2*(known+lost) {
		s.size = known
	}
	s.radius = keyspace.Radius(homeSize, s.size)
	p.repairing.radius = max(s.radius, p.table.Reach(keyspace.K))
}

// surveyTable measures a network that has outgrown a table without cells, from that table.
// To a peer with too small an estimate everyone is packed, so its searches get nowhere,
// and it tells others that every key is under attack.
func (p *Peer) surveyTable() {
	if p.table.Neighbourhood() > 0 || float64(p.table.Neighbours()) < 2*p.survey.size {
		return
	}
	for range reSurveys {
		draw := p.anywhere()
		for nearest := range p.table.Outward(draw.Point) {
			p.surveyed(draw, nearest)
			break
		}
	}
	p.survey.census.Recount(reSurveys * 3 / 4)
	p.resize()
}

// leastSize returns in how many 64ths of the key space we have a contact, so a pack counts for
// one. Searches that lose most of their packets end early, and make any network look tiny.
func (p *Peer) leastSize() float64 {
	if p.table.Neighbourhood() > 0 {
		return 0
	}
	var parts uint64
	for c := range p.table.All() {
		parts |= 1 << (c.Position >> 58)
	}
	return float64(bits.OnesCount64(parts))
}

// neighboursMet returns our neighbours as a share of those that the estimate expects.
func (p *Peer) neighboursMet() float64 {
	return float64(p.table.Neighbours()+1) / math.Ldexp(p.survey.size, -p.table.Neighbourhood())
}

// hurrying reports whether a new table's first searches are still being made.
func (p *Peer) hurrying() bool { return p.survey.hurry > 0 && p.survey.timer.Running() }

// checkSize measures the network again if our neighbours are too many or too
// few for the estimate. They alone are no measure, since an attacker can be them.
func (p *Peer) checkSize() {
	s := &p.survey
	p.resize()
	switch ratio := p.neighboursMet(); {
	case ratio < surprise && 1/ratio < surprise:
		s.backoff = 0
	case p.hurrying() && ratio < 2*surprise:
		// Those searches are samples too, and we may have yet to meet our neighbours.
	case p.now.After(s.again) && !p.offline() && p.mayExplore():
		s.backoff = min(max(4*s.backoff, 2*time.Second), time.Hour)
		s.again = p.now.Add(s.backoff)
		before := s.size
		p.surveyAfresh(reSurveys, func() {
			if s.size > before*surprise {
				s.backoff = 0 // It is the network that is growing.
			}
			p.findNeighbours(nil, func() {})
		})
	}
}
