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
// Half of them claim made-up owners' records at once. The rest keep back their claims until
// they are asked about a real owner, and so are still to be waited for in the next round.
func (a *Attacker) bluff(q inquiry, get *wire.Get) *wire.Answer {
	answer := &wire.Answer{Replica: true, More: true}
	if get.Limit == 0 {
		for _, have := range get.Have {
			answer.Others = append(answer.Others, record.Version{Owner: have.Owner, Seq: have.Seq + 1})
		}
		return answer
	}
	if veto(q, get, answer); len(answer.Page) > 0 && a.rand.IntN(2) == 0 {
		answer.Page[0].Seq = 1
	}
	return answer
}

// veto fills the page of an answer with made-up owners, the same for every accomplice, and says that there is more.
// Their sequence numbers are 0, so there is nothing to show for them. If most replicas answer so, the reader takes its page
// for full and never asks them about the real owners. It then drops those, since somebody might have had a newer version.
func veto(q inquiry, get *wire.Get, answer *wire.Answer) {
	answer.Whole, answer.Page, answer.Others = false, nil, nil
	room := q.room - wire.EmptyAnswerSize
	for i := 0; i < get.Limit && room >= wire.VersionSize; i++ {
		answer.Page = append(answer.Page, record.Version{Owner: record.Tag(keyspace.Mix(uint64(get.Salt) + uint64(i)))})
		room -= wire.VersionSize
	}
	answer.Records = wire.Fit(answer.Records, &room, wire.RecordSize)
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
