//go:build !race

package dht

import (
	"testing"
	"time"
)

func TestAFullHolderSaysSoInItsStatus(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	owner, full := w.nodes[0], w.nodes[9]
	full.kill()
	full.adjust = func(cfg *Config) { cfg.Quota = 1 }
	full.start().awaitServing()
	before := full.Status(w.now).Declined
	owner.save(provide(0))
	w.run(10 * time.Second)
	if s := full.Status(w.now); !s.Declining || s.Declined == before {
		t.Errorf("it has declined %d, as before, and says %v", s.Declined, s.Declining)
	}
	if s := owner.Status(w.now); s.Declining || s.Declined > 0 {
		t.Errorf("a holder with room has declined %d", s.Declined)
	}
}
