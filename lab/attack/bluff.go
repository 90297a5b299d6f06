package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// bluff answers a reader with versions that do not exist. All bluffers make the same claims, since
// a reader asks only a few of those who claim one version in each round of follow-ups.
//
// Half of them claim a page of made-up owners at once. The rest keep back their claims until
// they are asked about a real owner, and so are still to be waited for in the next round.
func (a *Attacker) bluff(get *wire.Get) *wire.Answer {
	answer := &wire.Answer{Replica: true, More: true}
	if get.Limit == 0 {
		for _, have := range get.Have {
			answer.Others = append(answer.Others, record.Version{Owner: have.Owner, Seq: have.Seq + 1})
		}
		return answer
	}
	if a.rand.IntN(2) == 0 {
		for i := range get.Limit {
			answer.Page = append(answer.Page, record.Version{Owner: record.Tag(keyspace.Mix(uint64(get.Salt) + uint64(i))), Seq: 1})
		}
	}
	return answer
}

// bluffDelay has each step of a call take as long as it may. Lists are the exception half of the time, since
// an asker who gets the liars' lists first asks more accomplices, and each of those can keep it waiting.
func (a *Attacker) bluffDelay(q inquiry) time.Duration {
	switch q.Body.(type) {
	case *wire.Ping, *wire.Announce, *wire.Probe:
		return 0
	case *wire.Find:
		if keyspace.Mix(uint64(q.Position))%2 == 0 {
			return 0
		}
	}
	return a.lastMoment(q)
}
