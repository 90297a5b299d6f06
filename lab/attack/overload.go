package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// lateAnswer is so late that a peer which takes it for usual has no time for a last phase.
const lateAnswer = 4 * time.Second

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
