package consign

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An owner that has only the IP version of a minority reaches no holder of the majority's, and the readers there do not
// wait for a minority. So it has members with both versions pass its records on, and bring back receipts.

// crossingRounds is how many such bridges are tried.
const crossingRounds = 3

// Cross has records signed for in the other IP version, and gives done the [quorum.Write.Beyond] of each.
// Mostly that is none.
func (s *Sender) Cross(job *rpc.Job, records []record.Record, done func(beyond [][]quorum.Replica)) {
	c := &consignment{s: s, job: job, packer: wire.Packer{Room: wire.LotRoom}}
	var bridges []wire.Contact
	for _, r := range records {
		var beyond []keyspace.Point
		point := r.Key().Point(s.env.Network, 0)
		if s.Table != nil {
			beyond, bridges = s.Table.Majority(point, record.Quorum, bridges)
		}
		home := make([]wire.Prefix, len(beyond))
		for i, position := range beyond {
			home[i] = wire.PrefixOf(position)
		}
		c.addRecord(r, point, home) // They have fitted in one datagram before.
	}
	c.district = &district{delegates: newPanel(s.env.Now(), bridges)}
	c.crossRound(done)
}

func (c *consignment) crossRound(done func([][]quorum.Replica)) {
	beyond := make([][]quorum.Replica, len(c.tallies))
	for i := range c.tallies {
		beyond[i] = c.tallies[i].replicas(c.s.env.Self.Position)
	}
	lacking := slices.ContainsFunc(beyond, func(replicas []quorum.Replica) bool { return !quorum.HasCrossed(replicas) })
	if !lacking || c.rounds == crossingRounds || c.job.Over {
		done(beyond)
		return
	}
	c.rounds++
	round := env.Countdown{Then: func() { c.crossRound(done) }}
	for part := range slices.Chunk(c.unsigned(), wire.MaxDelegated) {
		if len(c.used) >= len(c.district.delegates.members) {
			c.used = nil // There may be only one bridge.
		}
		tried := round.Add()
		c.delegate(part, func(bool) { tried() })
	}
	round.Start()
}
