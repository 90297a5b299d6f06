//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/wire"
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

func TestAFullHolderStillSaysThatItLackedRoomAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	full := w.nodes[9]
	outgrown := func(key int) (said bool) {
		get := &wire.Get{Point: content(key).Point(full.env.Network, 0), Page: wire.Page{Limit: 20}}
		q := &rpc.Inquiry{Room: wire.MaxDatagram, Reply: func(b wire.Body) { said = b.(*wire.Answer).Outgrown }}
		full.server.ServeGet(q, get, storage.Replica)
		return said
	}
	full.kill()
	full.adjust = func(cfg *Config) { cfg.Quota = 1 }
	full.start().awaitServing()
	w.nodes[0].save(provide(0))
	w.run(10 * time.Second)
	if !outgrown(0) || outgrown(1) {
		t.Fatal("it does not say under which key it has declined a record")
	}
	kill(w.nodes)
	if full.start(); !outgrown(0) {
		t.Error("after a restart it vouches for that key")
	}
	for range 4 {
		w.run(20 * time.Minute)
		full.restartOn(full.saved)
	}
	if outgrown(1) {
		t.Error("it doubts all keys though it has declined nothing for over an hour")
	}
}
