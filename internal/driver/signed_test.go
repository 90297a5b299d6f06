package driver

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var diskSeed = flag.Uint64("disk-seed", 1, "the seed for TestAHolderKeepsAllThatItSignsForWhicheverDiskCallFails")

func TestAHolderKeepsAllThatItSignsForWhicheverDiskCallFails(t *testing.T) {
	seeds := rand.New(rand.NewPCG(*diskSeed, 0))
	for _, kind := range []string{"open", "read", "write", "sync", "rename"} {
		for _, until := range []string{"a moment has passed", "a restart", "a power cut"} {
			for resident, where := range []string{store.Name, store.VaultName} {
				dice := rand.New(rand.NewPCG(seeds.Uint64(), 0))
				t.Run(fmt.Sprintf("%s until %s, with records in %s", kind, until, where), func(t *testing.T) {
					t.Parallel()
					h := &signer{system: newFaultySystem(), dir: t.TempDir(), resident: resident, dice: dice}
					synctest.Test(t, func(t *testing.T) { h.play(t, kind, until) })
				})
			}
		}
	}
}

// A signer is a member with a faulty disk, in a network so small that nothing is saved without its receipt.
type signer struct {
	*Driver
	t        *testing.T
	dice     *rand.Rand
	system   *faultySystem
	dir      string
	resident int
	owner    *Driver

	// saved has the last version of each key that it has signed for.
	savedMu sync.Mutex
	saved   map[record.Key]record.Record
}

var firstMember = []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "10.0.0.1", Port: 7500}}

func (h *signer) play(t *testing.T, kind, until string) {
	h.t, h.saved = t, map[record.Key]record.Record{}
	net := new(lan)
	for i := byte(1); i < record.Quorum; i++ {
		h.owner = start(t, Config{
			Identity: identityOf(i), Socket: net.listen(fmt.Sprintf("10.0.0.%d:7500", i), false), Disk: new(gatedDisk),
			Bootstrap: firstMember[:min(i-1, 1)], Newborn: true, OnSaved: h.noteSaved,
		})
	}
	h.boot(net)
	time.Sleep(30 * time.Second)
	h.work(2)

	h.system.fail(kind, h.dice.IntN(2))
	h.work(3)
	if until == "a moment has passed" || kind != "sync" { // Otherwise the next life finds the write whose sync has failed.
		h.compact()
		h.work(1)
	}
	switch until {
	case "a restart":
		h.kill()
		h.boot(net)
	case "a power cut":
		h.kill()
		h.system.cutPower()
		h.boot(net)
	}
	if h.system.fail("", 0) == 0 {
		t.Error("no call has failed")
	}

	h.work(1)
	for began := time.Now(); status(h.owner).Unsaved > 0 || status(h.Driver).DiskErr != nil; time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("%d records stay unsaved, and the disk has %v", status(h.owner).Unsaved, status(h.Driver).DiskErr)
		}
	}
	h.kill()
	h.system.cutPower()
	h.boot(new(lan))
	if err := h.expectSaved(); err != nil {
		t.Error(err)
	}
}

func (h *signer) noteSaved(r record.Record, _ []record.Receipt) {
	h.savedMu.Lock()
	defer h.savedMu.Unlock()
	h.saved[r.Key()] = r
}

func (h *signer) boot(net *lan) {
	h.system.fail("", 0)
	disk, err := store.OpenOn(h.system, h.dir)
	if err != nil {
		h.t.Fatal(err)
	}
	h.Driver = start(h.t, Config{
		Identity: identityOf(record.Quorum), Socket: net.listen("10.0.1.1:7500", false), Disk: disk, Saved: disk.Read,
		Bootstrap: firstMember, Resident: h.resident,
	})
}

func (h *signer) kill() {
	h.system.fail("all", 0)
	h.Close()
}

// work publishes new keys and updates for some seconds, and checks the signer's answers after each.
func (h *signer) work(seconds int) {
	for range seconds {
		var intents []dht.Intent
		for _, key := range h.dice.Perm(40)[:8] {
			in := offers(fmt.Sprint(key))[0]
			in.Addresses = [][]byte{{0x04, 192, 0, 2, byte(h.dice.Uint32())}}
			intents = append(intents, in)
		}
		if err := h.owner.Entrust(h.t.Context(), intents); err != nil {
			h.t.Fatal(err)
		}
		time.Sleep(time.Second)
		if err := h.expectSaved(); err != nil && status(h.Driver).DiskErr == nil {
			h.t.Errorf("it refuses with %v, and its status has nothing", err)
		}
	}
}

// compact has the log written anew, twice.
func (h *signer) compact() {
	for range 2 {
		padding := []dht.Entry{{Key: "padding", Value: strings.Repeat("x", 200<<10)}, {Key: "padding"}}
		padding[0].Shelf, padding[1].Shelf = 200, 200
		h.step(func(time.Time) { h.out.Writes = append(h.out.Writes, slices.Repeat(padding, 4)...) })
		time.Sleep(time.Second)
	}
}

// expectSaved fails the test if the signer answers without something that it has signed for. It may refuse to answer.
func (h *signer) expectSaved() error {
	h.savedMu.Lock()
	saved := maps.Clone(h.saved)
	h.savedMu.Unlock()
	var places []wire.Place
	h.Inspect(func(p *dht.Peer, _ time.Time) {
		for b := range p.Held(wire.Everything) {
			places = append(places, b.Place())
		}
	})
	held, err := h.ReadHeld(h.t.Context(), places)
	if err != nil {
		return err
	}
	signed := len(saved)
	for _, r := range held {
		if want, ok := saved[r.Key()]; ok && r.Seq() >= want.Seq() {
			delete(saved, r.Key())
		}
	}
	if len(saved) > 0 || signed == 0 {
		h.t.Fatalf("it lacks %d of the %d records that it has signed for", len(saved), signed)
	}
	return nil
}

func TestWhatAStartFindsOfAWriteWhoseSyncHasFailedOutlastsAPowerCut(t *testing.T) {
	first := disk.InVault(disk.SegmentHead, "first")
	second := disk.InVault(first.Address()+uint64(disk.FrameSize(len(first.Value))), "second")
	for _, e := range []dht.Entry{{Key: "key", Value: "value"}, second} {
		system, dir := newFaultySystem(), t.TempDir()
		open := func() (s *store.Store, found bool) {
			s = must(store.OpenOn(system, dir))
			if err := s.Read(func(kept dht.Entry) { found = found || kept == e }); err != nil {
				t.Fatal(err)
			}
			return s, found
		}
		s, _ := open()
		before := s.Write([]dht.Entry{first})
		system.fail("sync", 0)
		if err := s.Write([]dht.Entry{e}); before != nil || err == nil {
			t.Fatalf("the writes end with %v and %v", before, err)
		}
		s.Close()
		system.fail("", 0)
		s, cached := open()
		s.Close()
		system.cutPower()
		s, durable := open()
		s.Close()
		if !cached || !durable {
			t.Errorf("on the shelf %v, it is there after the restart: %v, and after the power cut: %v", e.Shelf, cached, durable)
		}
	}
}
