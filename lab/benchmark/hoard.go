package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// hoarders is how many requests are out at once. So many lots are enough for the node to sync without a wait.
const hoarders = 16

var longest = slices.Repeat([][]byte{make([]byte, 205)}, 3)

// A hoardShape is a way to fill a store: owner after owner takes up to each records, with these addresses.
type hoardShape struct {
	name      string
	each      int
	addresses [][]byte
	// scattered gives them numbers, lifetimes and lengths that have as little in common as can be.
	scattered bool
}

// cram measures the memory of a node whose marks and store are both full, for several ways of filling the store.
func cram(ctx context.Context, program, dir string) (err error) {
	for i, shape := range []hoardShape{
		{name: "most owners", each: 1},
		{name: "smallest", each: hoard},
		{name: "largest", each: hoard, addresses: longest},
		{name: "scattered", each: hoard, scattered: true},
	} {
		if failure := shape.measure(ctx, program, filepath.Join(dir, fmt.Sprint(i))); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", shape.name, failure))
		}
	}
	return err
}

// measure uses two nodes, so that there is a neighbour who copies the hoard.
func (h hoardShape) measure(ctx context.Context, program, dir string) error {
	d, t, err := startTarget(ctx, program, dir, 2, strainNodes)
	if err != nil {
		return err
	}
	if err := cmp.Or(d.Close(), fillMarks(t.Data)); err != nil {
		return err
	}
	rewriter := t.speaker()
	t.scattered = h.scattered
	for _, life := range []string{"filled", "restarted"} {
		if d, err = devnet.Start(ctx, program, dir, 2); err != nil {
			return err
		}
		t.Node, t.addr = d.Nodes[0], netip.MustParseAddrPort(d.Nodes[0].Listen)
		if life == "filled" {
			err = t.rewrite(ctx, rewriter)
		}
		// What is left when the shape's owners are declined goes to single short records.
		for _, shape := range []hoardShape{h, {each: 1}} {
			err = cmp.Or(err, t.hoard(ctx, shape))
		}
		if life == "restarted" {
			err = cmp.Or(err, t.wearOut(ctx, rewriter))
		}
		s, statusErr := api.NewClient(t.API).Status(ctx)
		peak, peakErr := peakMiB(t.PID)
		if err := cmp.Or(err, statusErr, peakErr, d.Close()); err != nil {
			return err
		}
		fmt.Printf("%-13s%-11s%d records, %.1f MiB at the peak\n", h.name, life, s.Held, peak)
		if peak > memoryBound {
			return fmt.Errorf("the node must stay within %d MiB", memoryBound)
		}
	}
	return nil
}

// fillMarks gives the node in dir one more high-water mark than it keeps, so that it also has to fold them.
func fillMarks(dir string) error {
	s, err := store.Open(dir)
	if err != nil {
		return err
	}
	for owner := uint64(1); owner <= marks.MaxInMemory/1000+1 && err == nil; owner++ {
		entries := make([]dht.Entry, 1000)
		for i := range entries {
			edit := record.Millis(time.Now()) - uint64(i)
			value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, edit), owner)
			entries[i] = dht.Entry{Shelf: disk.Marks, Key: rand.Text()[:16], Value: string(value)}
		}
		err = s.Write(entries)
	}
	return errors.Join(err, s.Close())
}

// hoard has new owners take room until one gets none.
func (t *target) hoard(ctx context.Context, shape hoardShape) error {
	var requests atomic.Uint32
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(t.awaitFull(ctx)) }()
	group, running := errgroup.WithContext(ctx)
	for range hoarders {
		group.Go(func() error {
			for s, held := t.speaker(), 0; running.Err() == nil; {
				if held == 0 && shape.addresses == nil {
					held = s.storeLots(running, shape.each-1, &requests)
				}
				reply, err := s.ask(spread(int(requests.Add(1))), s.store(held, shape.addresses...), patience)
				refusal, refused := reply.(*wire.Refusal)
				full := refused && refusal.Reason == wire.Full
				if err != nil || full && held == 0 {
					return err
				}
				// A node that is catching up keeps the record all the same.
				if reply != nil && (!refused || refusal.Reason == wire.CatchingUp || refusal.Reason == wire.NoMember) {
					held++
				}
				if full || held == shape.each {
					s, held = t.speaker(), 0
				}
			}
			return running.Err()
		})
	}
	err := group.Wait()
	if errors.Is(context.Cause(ctx), errFull) {
		return nil
	}
	return err
}

var errFull = errors.New("the store is full")

// awaitFull returns errFull once the node declines records and takes none, or else why ctx has ended. Filling takes
// minutes, in which a node with one neighbour may become a client. Its refusals then no longer say that it is full.
func (t *target) awaitFull(ctx context.Context) error {
	var last api.Status
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Second):
		}
		s, err := api.NewClient(t.API).Status(ctx)
		if err == nil && s.Held == last.Held && s.Declined > last.Declined {
			return errFull
		}
		last = s
	}
}

// storeLots has s store up to so many short records in lots, which is quicker, and returns how many it has stored
// before any was declined.
func (s *speaker) storeLots(ctx context.Context, most int, requests *atomic.Uint32) (held int) {
	for held+wire.MaxLot <= most && ctx.Err() == nil {
		lot := new(wire.StoreLot)
		for i := range wire.MaxLot {
			lot.Copies = append(lot.Copies, *s.store(held + i))
		}
		reply, _ := s.ask(spread(int(requests.Add(1))), lot, patience) // The single records meet any error too.
		stored, ok := reply.(*wire.StoredLot)
		if !ok || slices.Contains(stored.Verdicts, byte(wire.NoRoom)) {
			break
		}
		held += wire.MaxLot
	}
	return held
}

// wearOut has s update its records until the node has emptied its oldest segment, and has deleted it.
func (t *target) wearOut(ctx context.Context, s *speaker) error {
	vault := filepath.Join(t.Data, store.VaultName)
	segments, err := os.ReadDir(vault)
	for err == nil {
		_, err = os.Stat(filepath.Join(vault, segments[0].Name()))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		err = cmp.Or(err, t.rewrite(ctx, s))
	}
	return err
}

// rewrite has s store a new version of a few long records.
func (t *target) rewrite(ctx context.Context, s *speaker) (err error) {
	for i := 0; i < hoarders && err == nil; i++ {
		_, err = s.ask(spread(mathrand.Int()), s.store(i, longest...), patience)
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// spread gives each request another subnet, so that the node's gate does not set the pace.
func spread(request int) netip.Addr { return netip.AddrFrom4([4]byte{127, 4, byte(request), 1}) }
