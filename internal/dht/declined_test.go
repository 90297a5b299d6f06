//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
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
	outgrown := full.saysOutgrown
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

// A session of repair ends after a few copies that there is no room for, so the holder never hears of the others.
func TestAFullHolderDoesNotVouchForKeysThatRepairHasNotComeTo(t *testing.T) {
	t.Parallel()
	const keys = 400
	w := newWorld(t, 10)
	full := w.nodes[9]
	full.kill()
	var library []Intent
	for i := range keys {
		library = append(library, Intent{Key: content(i), Lifetime: 24 * time.Hour})
	}
	if r := w.nodes[0].await(w.nodes[0].Entrust(w.now, library)); r.Err != nil {
		t.Fatal(r.Err)
	}
	w.run(2 * time.Minute)
	full.adjust = func(cfg *Config) { cfg.Quota = 1 }
	full.start().awaitServing()
	for _, wait := range []time.Duration{0, 70 * time.Minute, 30 * time.Minute} {
		w.run(wait)
		vouched := 0
		for i := range keys {
			if !w.nodes[1].Holds(content(i)) || full.Holds(content(i)) {
				t.Fatal("the wrong members hold a key")
			}
			if !full.saysOutgrown(i) {
				vouched++
			}
		}
		if vouched > 0 {
			t.Errorf("after a further %v it vouches for %d of %d keys whose records it lacks", wait, vouched, keys)
		}
	}
}

func (n *node) saysOutgrown(key int) (said bool) {
	get := &wire.Get{Point: content(key).Point(n.env.Network, 0), Page: wire.Page{Limit: 20}}
	q := &rpc.Inquiry{Room: wire.MaxDatagram, Reply: func(b wire.Body) { said = b.(*wire.Answer).Outgrown }}
	n.server.ServeGet(q, get, storage.Replica)
	return said
}

// newFullWorld has 20 members, of whom only the signers have room.
func newFullWorld(t *testing.T) (w *world, signers []*node, reader *node) {
	w = newWorld(t, 20)
	signers, full, reader := w.nodes[:8:8], w.nodes[8:20:20], w.addBehindNAT()
	for _, n := range full {
		n.kill()
		n.adjust = func(cfg *Config) { cfg.Quota = 1 }
		n.start().awaitServing()
	}
	return w, signers, reader
}

func TestARelayPassesOnALongRecordBesideAShortOneOrAWithdrawal(t *testing.T) {
	t.Parallel()
	const keys = 8
	w, signers, reader := newFullWorld(t)
	for i := range keys {
		signers[0].save(provide(i))
		if i%2 == 0 {
			signers[0].save(withdrawal(i))
		}
		long := provide(i)
		long.Addresses = longAddresses
		signers[1].save(long)
	}
	kill(signers[:7])
	w.cut(func(a, b *node) bool { return a == reader && b == signers[7] })
	for i := range keys {
		if r := reader.find(content(i)); len(r.Records) != 1+i%2 {
			t.Errorf("under key %d, %d of %d records came (%v)", i, len(r.Records), 1+i%2, r.Err)
		}
	}
}

func TestAReaderGetsWhatFullHoldersLackFromALastSignerThatItIsBlockedFrom(t *testing.T) {
	t.Parallel()
	w, signers, reader := newFullWorld(t)
	var saved []record.Record
	for i, addresses := range [][][]byte{nil, longAddresses[:1], longAddresses, append(slices.Clone(longAddresses), make([]byte, 200))} {
		in := provide(i)
		in.Addresses = addresses
		saved = append(saved, signers[0].save(in))
	}
	kill(signers[:7])
	w.cut(func(a, b *node) bool { return a == reader && b == signers[7] })
	for range 8 {
		for _, r := range saved {
			reader.expectWithin(5*time.Second, r.Key(), r)
		}
		w.run(10 * time.Second)
	}
}
