//go:build !race

package dht

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestANewNamesPlaceIsReservedBeforeAnyHolderSeesIt(t *testing.T) {
	t.Parallel()
	w, name := newWorld(t, 20), identity.Secret{7}
	owner, tap, reserved, stored := w.nodes[9], w.wiretap(), map[*node]bool{}, 0
	w.tap = func(from *node, d Datagram) bool {
		if to, packet := tap.open(from, d); from == owner && packet != nil {
			switch packet.Body.(type) {
			case *wire.Reserve:
				reserved[to] = true
			case *wire.Store:
				if stored++; !reserved[to] {
					t.Fatal("a holder was sent the name without a reservation")
				}
			}
		}
		return true
	}
	signed := ipnstest.Sign(name, "/ipfs/one", 1, w.now.Add(2*time.Hour))
	owner.lease(record.NameOf(name.Key()), record.Router, ledger.Offer{Lifetime: time.Hour, Addresses: record.Pieces(signed)})
	w.run(2 * time.Second)
	if stored < record.Quorum {
		t.Errorf("only %d requests to store it were seen", stored)
	}
}

// A nameStage has an owner with a backup from when a name had its first record.
type nameStage struct {
	*world
	owner  *node
	key    record.Key
	backup map[Entry]string
}

func newNameStage(t *testing.T, members int) *nameStage {
	t.Parallel()
	w := newWorld(t, members)
	s := &nameStage{world: w, owner: w.addBehindNAT(), key: record.NameOf(identity.Secret{7}.Key())}
	s.give(1)
	w.run(soon)
	s.backup = s.owner.backup()
	return s
}

// give hands the owner a record of the name, and returns that.
func (s *nameStage) give(sequence uint64) string {
	signed := ipnstest.Sign(identity.Secret{7}, "/ipfs/value", sequence, s.now.Add(3*time.Hour))
	offer := ledger.Offer{Lifetime: 2 * time.Hour, Until: s.now.Add(2 * time.Hour).UnixMilli(), Addresses: record.Pieces(signed)}
	s.owner.UseLedger(s.owner.clock(), func(b ledger.Book) {
		b.Change(s.key, func(row *ledger.Row, date ledger.Date) { row.SayName(s.key.Hash, offer, date) })
	})
	s.owner.drain()
	return signed
}

// having counts the holders whose live version has an IPNS record.
func (s *nameStage) having(signed string, holders []*node) (n int) {
	for _, h := range holders {
		held, ok := h.server.Get(s.pointOf(s.key), record.TagOf(s.owner.contact.Key))
		if ok && held.Record.Live(s.now) && held.Record.Value() == signed {
			n++
		}
	}
	return n
}

func TestARestoredOwnerDoesNotTakeANameBackEvenForAMoment(t *testing.T) {
	for _, c := range []struct {
		members int
		empty   bool
	}{{12, false}, {12, true}, {5, false}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newNameStage(t, c.members)
			update, holders := s.give(2), s.nodes[:c.members]
			s.run(soon)
			if c.empty {
				clear(s.backup)
			}
			s.isolate(s.owner)
			s.owner.restartOn(s.backup)
			s.run(soon)
			s.give(1)
			s.run(soon)
			s.tap = nil
			for end := s.now.Add(3 * time.Minute); s.now.Before(end); s.run(10 * time.Millisecond) {
				if n := s.having(update, holders); n < len(holders) {
					t.Fatalf("only %d holders still have the update", n)
				}
			}
			if got := s.owner.recordOf(s.key).Value(); got != update || s.owner.Queued() > 0 {
				t.Errorf("its owner goes on with %q", got)
			}
		})
	}
}

// splitName has a name's update saved on one side of a partition, and its old record on the other after a restore.
func splitName(t *testing.T, emptyDisk bool) (s *nameStage, old, update string) {
	s = newNameStage(t, 24)
	near, far := s.nodes[:12], s.nodes[12:24]
	joinSide := func(side []*node) {
		isIn := func(n *node) bool { return n == s.owner || slices.Contains(side, n) }
		s.cut(func(a, b *node) bool { return isIn(a) != isIn(b) })
	}
	s.give(1) // The backup lacks this renewal.
	s.run(soon)
	joinSide(far)
	update = s.give(2)
	s.run(2 * time.Minute)
	joinSide(near)
	if emptyDisk {
		clear(s.backup)
	}
	s.owner.restartOn(s.backup)
	old = s.give(1)
	s.run(3 * time.Minute)
	if s.having(update, far) < record.Quorum || s.having(old, near) < record.Quorum {
		t.Fatal("the sides do not have one record each")
	}
	return s, old, update
}

func TestANamesUpdateBeyondAPartitionOutlastsARestoredOwnersOldRecord(t *testing.T) {
	s, _, update := splitName(t, true)
	s.tap = nil
	s.run(5 * time.Minute)
	if n := s.having(update, s.nodes[:24]); n < 20 {
		t.Errorf("only %d holders have the update", n)
	}
}

func TestANamesUpdateBeyondAPartitionIsGivenWhileItsRestoredOwnerIsOff(t *testing.T) {
	s, _, update := splitName(t, false)
	s.owner.kill()
	s.tap = nil
	s.run(5 * time.Minute)
	if found := s.nodes[2].find(s.key); len(found.Records) != 1 || found.Records[0].Value() != update {
		t.Errorf("a reader gets %v, %v", found.Records, found.Err)
	}
}

func TestANamesUpdateBeyondAPartitionIsGivenWhileAnOwnerThatLostItsDiskIsOff(t *testing.T) {
	s, old, update := splitName(t, true)
	s.owner.kill()
	s.tap = nil
	s.run(5 * time.Minute)
	found := s.nodes[2].find(s.key).Records
	knownbug.Shows(t, "name-across-partition", len(found) == 1 && found[0].Value() == old, "a reader got the old record")
	s.owner.start()
	s.run(5 * time.Minute)
	if n := s.having(update, s.nodes[:24]); n < 20 {
		t.Errorf("with its owner back, only %d holders have the update", n)
	}
}

func TestANewerRecordOfANameTakesEffectAfterARestore(t *testing.T) {
	s := newNameStage(t, 12)
	s.give(2)
	s.run(soon)
	s.owner.restartOn(s.backup)
	for _, what := range []string{"it", "its renewal"} {
		newest := s.give(3)
		s.run(soon)
		if n := s.having(newest, s.nodes[:12]); n < 12 {
			t.Errorf("only %d holders have %s", n, what)
		}
	}
}
