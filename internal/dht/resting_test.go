//go:build !race

package dht

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// The library is large enough for most of its rows to be packed.
func TestALibraryOfPackedRowsIsSavedRenewedConfirmedAndWithdrawn(t *testing.T) {
	t.Parallel()
	const keys, lifetime = 2500, 30 * time.Minute
	w := newWorld(t, 9)
	owner, reader, intents := w.nodes[1], w.nodes[2], make([]Intent, keys)
	for i := range intents {
		label := binary.BigEndian.AppendUint32(nil, uint32(i))
		intents[i] = Intent{Key: record.ProvidersOf(label), Label: label, Lifetime: lifetime, Renew: true}
	}
	expectSaved := func(when string) (records []record.Record) {
		t.Helper()
		for _, in := range intents {
			o, _ := owner.Owns(in.Key)
			held, _ := reader.server.Get(w.pointOf(in.Key), record.TagOf(owner.contact.Key))
			if !o.Saved || held.Record != o.Record {
				t.Fatalf("%s a key is saved: %t, and its holder has that version: %t", when, o.Saved, held.Record == o.Record)
			}
			records = append(records, o.Record)
		}
		if s := owner.Status(owner.clock()); s.Owned != keys+1 || s.Unsaved > 0 {
			t.Fatalf("%s it counts %d records, of which %d are unsaved", when, s.Owned, s.Unsaved)
		}
		soonest, total := owner.Soonest(5)
		byExpiry := func(a, b record.Record) int { return a.Expires().Compare(b.Expires()) }
		late := soonest[0].Record.Expires().Sub(slices.MinFunc(records, byExpiry).Expires())
		if total != keys || late > time.Minute || !slices.Contains(records, soonest[4].Record) {
			t.Fatalf("%s the first of %d to expire are %v late, or are not what was saved", when, total, late)
		}
		return records
	}

	owner.handOver(intents...)
	owner.workDownTo(keys / 2)
	owner.kill()
	owner.start()
	w.run(time.Second)
	owner.workDownTo(0)
	w.run(time.Minute)
	first := expectSaved("after a power cut halfway")

	w.run(lifetime * 2 / 3)
	if renewed := expectSaved("after the renewals"); renewed[0] == first[0] || owner.written(disk.Marks) > keys/2 {
		t.Errorf("a key is not renewed, or there are still %d marks", owner.written(disk.Marks))
	}

	owner.kill()
	owner.start()
	if shown := owner.Returnable(owner.clock(), first); len(shown) > 0 {
		t.Errorf("it would show %d of its own versions that it has replaced", len(shown))
	}
	w.run(30 * time.Second)
	expectSaved("half a minute after a restart")

	for i := range intents {
		intents[i].Withdraw = true
	}
	owner.handOver(intents...)
	owner.workDownTo(0)
	w.run(time.Minute)
	if live := reader.Status(reader.clock()).Held; live != len(w.nodes) || owner.Status(owner.clock()).Owned != 1 {
		t.Errorf("after the withdrawals a holder has %d live records", live)
	}
}

func TestPackedRowsThatAreRefusedSaySoAndAreTriedAgain(t *testing.T) {
	t.Parallel()
	const keys = 1500
	w := newWorld(t, 9)
	restartHolders := func(quota int) {
		for _, n := range w.nodes[1:] {
			n.adjust = func(cfg *Config) { cfg.Quota = quota }
			n.kill()
			n.start().awaitServing()
		}
	}
	restartHolders(1)
	owner := w.nodes[0]
	owner.handOver(archive(keys, Intent{Lifetime: time.Hour, Renew: true})...)
	w.run(5 * time.Second)
	if count, one := owner.Failures(); count != keys || !errors.Is(one.Err, ErrNotSaved) {
		t.Errorf("%d keys have failed, one with %v", count, one.Err)
	}
	restartHolders(DefaultQuota)
	owner.workDownTo(0)
	if count, _ := owner.Failures(); count > 0 || owner.Status(owner.clock()).Unsaved > 0 {
		t.Errorf("%d keys still count as failed, or some as unsaved", count)
	}
}
