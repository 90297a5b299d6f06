package publish

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
)

// A reservation has to reach the holders before any of them learns the key. The polls say how long that takes, but
// they are few, and those of a busy start count for a quarter of an hour. Each offer measures it too.

// flightFor is how long such a measurement stands, unless a lower one comes.
const flightFor = 5 * time.Minute

// A flight is the round trip of the slowest member of some home. Sybils can only lengthen that.
type flight struct {
	took time.Duration
	at   time.Time
}

// noteFlight takes the lookup of an offer that has ended.
func (p *Publisher) noteFlight(l *lookup.Lookup) {
	members, signers := l.Members(), l.Replicas()
	if l.Attacked() || l.Dense() || 4*len(signers) < 3*max(len(members), lookup.Quorum) {
		return // The signers may all be Sybils, and the others only slow.
	}
	var slowest time.Duration
	for _, m := range members {
		slowest = max(slowest, m.RoundTrip)
	}
	slowest += time.Millisecond // Holders note arrivals in whole milliseconds.
	if slowest < p.flight.took || !p.knowsFlight() {
		p.flight = flight{slowest, p.env.Now()}
	}
}

func (p *Publisher) knowsFlight() bool { return p.env.Since(p.flight.at).Abs() < flightFor }

// reservationTime returns how long a reservation gets to arrive.
func (p *Publisher) reservationTime() time.Duration {
	byPolls := p.Finder.Endpoint.Gauge.Flight()
	if p.knowsFlight() {
		return min(byPolls, p.flight.took)
	}
	return byPolls
}
