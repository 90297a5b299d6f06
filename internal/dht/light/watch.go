package light

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// watchGap is about how often a watched key is looked up. That costs some 1.6 kB/s.
const watchGap = 30 * time.Second

// Watch calls hint whenever a key should be looked up again, until stop is called. A light client
// has no witnesses to bring it notices and no lists to probe by, so that is simply now and then.
func (g *Guide) Watch(_ record.Key, hint func()) (stop func(), err error) {
	t := new(timer.Timer)
	t.Fire = func() {
		g.env.Reset(t, g.env.Jitter(watchGap))
		hint()
	}
	g.env.Reset(t, g.env.Jitter(watchGap))
	return func() { g.env.Stop(t) }, nil
}
