package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// A newcomer counts among the closest a minute after it began to serve, and gossip takes minutes to list it. Its
// neighbours know at once. So an offer also has the closest members say who stands around the key.

const (
	// neighbourLists is how many of them must. One honest list is enough, and while the network grows twice as many are heard.
	neighbourLists = 4
	// surveyFor is how long their word holds for other keys of that home. It is well within a newcomer's first minute.
	surveyFor = 30 * time.Second
	// The network grows if it is larger by a factor of grown than it has been on average in the last growthSpan.
	grown, growthSpan = 1.1, 5 * time.Minute
)

// A survey is a time when a home's members knew of nobody whom the peer does not list.
type survey struct {
	point keyspace.Point
	at    time.Time
}

// growth follows the estimate of the network's size.
type growth struct{ usual float64 }

// follow must be called once in every rpc.Tick.
func (g *growth) follow(size float64) {
	if g.usual == 0 || size < g.usual {
		g.usual = size
	}
	g.usual += (size - g.usual) * float64(rpc.Tick) / float64(growthSpan)
}

func (p *Publisher) growing() bool {
	return p.growth.usual > 0 && p.Finder.Directory.Size() > grown*p.growth.usual
}

// surveysKept is enough for all the homes that the backlog works on at once. They would otherwise keep pushing each other out.
const surveysKept = 32

// listsNeeded returns how many members of point's home must give their lists. A long list of keys goes to one home after
// another, so most of its offers need none.
func (p *Publisher) listsNeeded(job *rpc.Job, point keyspace.Point) int {
	radius := keyspace.Radius(membership.HomeSize, p.Finder.Directory.Size())
	covers := func(s survey) bool { return p.env.Since(s.at) < surveyFor && s.point.To(point) <= radius }
	switch {
	case background(job) && slices.ContainsFunc(p.surveys, covers):
		return 0
	case p.growing():
		return 2 * neighbourLists
	}
	return neighbourLists
}

// surveyed takes a lookup that began at the given time, and has ended.
func (p *Publisher) surveyed(l *lookup.Lookup, began time.Time) {
	if l.OwnListStands() {
		p.surveys = append(slices.Delete(p.surveys, 0, max(len(p.surveys)-surveysKept+1, 0)), survey{l.Point(), began})
	}
}
