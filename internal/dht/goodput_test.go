//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// Where most members are dead a lookup takes several rounds, and sends many times what an ordinary one does.
func TestASurvivorThatIsAskedForTooMuchStillAnswersWhatItsCapAllows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	n := w.nodes[0]
	for i := range 10 {
		w.nodes[i].save(provide(i))
	}
	n.stop()
	n.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	n.startWith(w.nodes[1].contact)
	w.run(time.Minute)
	kill(w.nodes[4:])
	w.run(3 * time.Minute)

	answered := func(gap time.Duration) (found int) {
		var calls []Call
		for i := range int(2 * time.Minute / gap) {
			calls = append(calls, n.Lookup(n.clock(), Query{Key: content(i % 10)}))
			n.drain()
			w.run(gap)
		}
		for _, c := range calls {
			if n.await(c).Err == nil {
				found++
			}
		}
		return found
	}
	// The first rate is about all that the cap allows.
	if most, overloaded := answered(4*time.Second), answered(time.Second/2); most < 25 || overloaded < most/2 {
		t.Errorf("it answered %d lookups in two minutes, and %d when it was asked for eight times as many", most, overloaded)
	}
}
