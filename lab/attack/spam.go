package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// spamPeriod is how often a spammer renews its record, and spamCopies is on
	// how many honest peers. Those are all who keep the key.
	spamPeriod = 10 * time.Minute
	spamCopies = membership.HomeSize * 5 / 4
	// spamLead is how far ahead it dates the record, to pass for the freshest.
	spamLead = 5 * time.Minute
)

// spam stores a valid provider record for the attacker's target.
func (a *Attacker) spam() {
	a.nextMove = a.now.Add(a.jitter(spamPeriod))
	g, key := a.gang, a.target()
	r := g.sign(a.posingAs(a.self.Key), key, record.SeqAt(a.now.Add(spamLead)))
	for _, to := range g.contacts(g.honest.nearest(key.Point(g.network, 0), 0, spamCopies, a.elapsed())) {
		a.ask(to, wire.ForRenewal, &wire.Store{Record: r})
	}
	a.confess(key, a.id)
}
