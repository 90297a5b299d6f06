package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// lateAnswer is so late that a peer which takes it for usual has no time for a last phase.
const lateAnswer = 4 * time.Second

// keptPingers is more than have one member on their panels at a time.
const keptPingers = 256

// lagDelay answers a peer's first ping at once, since that is a poll and sets the round trip that later ones are compared with.
// Those are echoes, and come so late that the peer cuts its window and gives lost requests room in it for longest. Readers get
// no answer, so that their requests are lost.
func (a *Attacker) lagDelay(q inquiry) time.Duration {
	if _, ping := q.Body.(*wire.Ping); !ping {
		return dragDelay(q)
	}
	if _, again := a.pingers.Get(q.Position); again {
		return rpc.ReplyWait
	}
	a.pingers.Put(q.Position, struct{}{})
	return 0
}

// feign answers a reader first as a member that is catching up. That adds nothing to the quorum, and may pass for a
// sign that the home is alive. When the reader asks again with what it has found, it says that it is too busy to answer.
func feign(get *wire.Get) wire.Body {
	if len(get.Have) == 0 {
		return &wire.Answer{}
	}
	return &wire.Refusal{Reason: wire.Busy}
}

// dragDelay answers polls very late, so that a peer lengthens its waits and rations its retries. Readers
// and publishers get no answer at all, so that they need those retries.
func dragDelay(q inquiry) time.Duration {
	switch q.Body.(type) {
	case *wire.Ping:
		return lateAnswer
	case *wire.Find, *wire.Get, *wire.Fetch, *wire.Store:
		return never
	}
	return 0
}
