package driver

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stuckVault answers no read until it is freed.
type stuckVault struct {
	*store.Store
	freed chan struct{}
}

func (v stuckVault) Fetch(r disk.Read) disk.Reading {
	<-v.freed
	return v.Store.Fetch(r)
}

func TestReadsThatWaitBehindStuckOnesTimeOut(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		net, freed := new(lan), make(chan struct{})
		boot := func() *Driver {
			v := stuckVault{must(store.Open(dir)), freed}
			socket := net.listen("10.0.0.1:7500", false)
			return start(t, Config{Identity: identityOf(1), Socket: socket, Disk: v, Saved: v.Read, Resident: 1})
		}
		close(freed)
		holder := boot()
		owner := start(t, Config{
			Identity: identityOf(2), Socket: net.listen("10.0.1.1:7500", false), Disk: new(gatedDisk), Bootstrap: firstMember,
		})
		for i := range 3 * maxReaders {
			if err := owner.Entrust(t.Context(), offers(fmt.Sprint(i))); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if err := errors.Join(owner.Close(), holder.Close()); err != nil {
			t.Fatal(err)
		}
		freed = make(chan struct{})
		holder = boot()
		var places []wire.Place
		holder.Inspect(func(p *dht.Peer, _ time.Time) {
			for held := range p.Held(wire.Everything) {
				places = append(places, held.Place())
			}
		})
		began := time.Now()
		time.AfterFunc(time.Minute, func() { close(freed) })
		var calls sync.WaitGroup
		for _, place := range places {
			calls.Go(func() {
				if _, err := holder.ReadHeld(t.Context(), []wire.Place{place}); !errors.Is(err, errSlow) {
					t.Errorf("a read ends with %v", err)
				}
			})
		}
		calls.Wait()
		if len(places) <= maxReaders || time.Since(began) > stallAfter {
			t.Errorf("%d reads end after %v", len(places), time.Since(began))
		}
		<-freed
	})
}
