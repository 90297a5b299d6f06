package driver

// A node that makes many lookups, without an upload cap, starts shards so as to use all of its processors. Each is a
// Driver of its own, with its own lock and socket. See dht.Peer.Adopt.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// Shards start once a node is asked for shardAt searches in a shardPeriod, which is a fifth of what one core makes.
	// They stop when it has been asked for under a quarter of that for shardsLinger.
	shardAt, shardPeriod, shardsLinger = 250, 500 * time.Millisecond, time.Minute
	// A quarter of the processors are left to the callers and the parent.
	leastProcessors, maxShards = 4, 24
)

// shards is the state of those.
type shards struct {
	// config is the parent's.
	config  Config
	network network.ID
	// asked counts the searches of this period that a shard could make, and tended says that tendShards is running.
	asked  atomic.Int64
	tended atomic.Bool
	// ready is nil unless there are shards to ask.
	ready atomic.Pointer[readyShards]

	mu     sync.Mutex
	capped bool
	all    []*Driver
	// ended is what those that have stopped had counted.
	ended dht.Counters
}

type readyShards struct {
	shards []*Driver
	// own are the points whose records the parent holds.
	own keyspace.Ball
}

// shardFor returns the shard that is to make a search, or nil.
func (d *Driver) shardFor(s dht.Search, bulk bool) *Driver {
	ss := &d.shards
	if ss.config.ListenShard == nil || !dht.MayShard(s) {
		return nil
	}
	if ss.asked.Add(1) >= shardAt && ss.tended.CompareAndSwap(false, true) {
		ss.asked.Store(0)
		d.step(func(time.Time) { d.workers.Go(d.tendShards) })
	}
	ready := ss.ready.Load()
	if ready == nil {
		return nil
	}
	point := s.Keys[0].Point(ss.network, 0)
	if ready.own.Has(point) {
		return nil
	}
	// Each has one stretch of the points, so it meets only those members, and sends each more in one datagram.
	// A list goes through the points in order, and would keep to one shard at a time.
	place := uint64(point)
	if bulk {
		place = keyspace.Mix(place)
	}
	i, _ := bits.Mul64(place, uint64(len(ready.shards)))
	return ready.shards[i]
}

// searchThrough has a shard make a search, and makes it again if the result cannot be adopted.
func (d *Driver) searchThrough(ctx context.Context, shard *Driver, s dht.Search, deadline time.Time) dht.Result {
	if ctx.Err() == nil && d.IsFull() { // Its adoption would only wait.
		return dht.Result{Err: dht.ErrBusy}
	}
	if s.Online {
		deadline = deadline.Add(presence.Limit)
	}
	result := shard.search(ctx, s, nil)
	refused := errors.Is(result.Err, dht.ErrBusy) || errors.Is(result.Err, dht.ErrInvalid)
	if refused || (errors.Is(result.Err, dht.ErrTimedOut) && len(result.Unconfirmed)+len(result.Dead) == 0) {
		return result
	}
	if ctx.Err() != nil && len(result.Records) > 0 { // The pages that have settled are due to a caller who gives up.
		ctx, deadline = context.WithoutCancel(ctx), time.Now().Add(paging.Margin)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := dht.ErrNotAdopted
	if !errors.Is(result.Err, dht.ErrStopped) {
		adopt := func(now time.Time) dht.Call { return d.core.Adopt(now, s, result) }
		err = d.callInTurn(ctx, make(chan dht.Result, 1), nil, adopt).Err
	}
	switch {
	case err == nil:
		return result
	case !errors.Is(err, dht.ErrNotAdopted):
		return dht.Result{Err: err, Cost: result.Cost}
	}
	again := d.search(ctx, s, nil)
	again.Cost = again.Cost.Plus(result.Cost)
	return again
}

// tendShards runs for as long as there are many searches.
func (d *Driver) tendShards() {
	ss := &d.shards
	defer ss.tended.Store(false)
	defer ss.stop()
	for ticks, needed := time.Tick(shardPeriod), (time.Time{}); ; {
		select {
		case <-d.ended:
			return
		case <-ticks:
		}
		asked := ss.asked.Swap(0)
		if asked >= shardAt || (asked >= shardAt/4 && !needed.IsZero()) {
			needed = time.Now()
		}
		if time.Since(needed) > shardsLinger {
			return
		}
		d.reviewShards()
	}
}

// reviewShards starts those that are missing, and notes which of them are fit to be asked.
func (d *Driver) reviewShards() {
	ss, ready := &d.shards, new(readyShards)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	wanted := 0
	if processors := runtime.GOMAXPROCS(0); processors >= leastProcessors && !ss.capped {
		wanted = min(processors*3/4, maxShards)
	}
	var untroubled bool
	var entries []dht.Entry
	var experience dht.Experience
	d.Inspect(func(p *dht.Peer, _ time.Time) {
		untroubled, ready.own, experience = p.Untroubled(), p.Ball(), p.Experience()
		if untroubled && len(ss.all) < wanted {
			entries = p.ShardEntries()
		}
	})
	for entries != nil && len(ss.all) < wanted {
		shard, err := ss.start(entries)
		if err != nil {
			break // The node makes the searches itself, and tries again at the next review.
		}
		ss.all = append(ss.all, shard)
	}
	for _, shard := range ss.all {
		shard.Inspect(func(p *dht.Peer, _ time.Time) {
			p.Inherit(experience)
			if p.Untroubled() {
				ready.shards = append(ready.shards, shard)
			}
		})
	}
	if !untroubled || len(ready.shards) == 0 {
		ready = nil
	}
	ss.ready.Store(ready)
}

func (ss *shards) start(entries []dht.Entry) (*Driver, error) {
	parent := ss.config
	socket, err := parent.ListenShard()
	if err != nil {
		return nil, err
	}
	cfg := Config{
		Rules: parent.Rules, Identity: files.Identity{Position: dht.ShardPosition(parent.Identity.Position)},
		Bootstrap: parent.Bootstrap, Founders: parent.Founders, Inviter: parent.Inviter,
		Members: parent.Members, Counted: parent.Counted, ClockOffset: parent.ClockOffset,
		Socket: socket, Disk: noDisk{}, Logger: slog.New(slog.DiscardHandler), QuietAlarm: parent.QuietAlarm,
		isShard: true,
	}
	rand.Read(cfg.Identity.Secret[:])
	cfg.Saved = func(keep func(dht.Entry)) error {
		for _, e := range entries {
			keep(e)
		}
		return nil
	}
	shard, err := Start(cfg)
	if err != nil {
		return nil, fmt.Errorf("cannot start a shard: %w", errors.Join(err, socket.Close()))
	}
	return shard, nil
}

// stop ends all shards. The parent makes their searches again.
func (ss *shards) stop() {
	ss.mu.Lock()
	ss.ready.Store(nil)
	all := ss.all
	for _, shard := range all {
		shard.Inspect(func(p *dht.Peer, _ time.Time) { ss.ended = sum(ss.ended, p.Counters()) })
	}
	ss.all = nil
	ss.mu.Unlock()
	for _, shard := range all {
		_ = shard.Close() // It has nothing to save.
	}
}

// setCapped takes whether the node has an upload cap, which shards would not keep to.
func (ss *shards) setCapped(capped bool) {
	ss.mu.Lock()
	ss.capped = capped
	ss.mu.Unlock()
	if capped {
		ss.stop()
	}
}

// WithShards adds what the node's shards have counted to its own counters.
func (d *Driver) WithShards(own dht.Counters) dht.Counters {
	ss := &d.shards
	ss.mu.Lock()
	defer ss.mu.Unlock()
	own = sum(own, ss.ended)
	for _, shard := range ss.all {
		shard.Inspect(func(p *dht.Peer, _ time.Time) { own = sum(own, p.Counters()) })
	}
	return own
}

func sum(a, b dht.Counters) dht.Counters {
	for i, sent := range b.Sent {
		a.Sent[i] = a.Sent[i].Plus(sent)
	}
	for i, dropped := range b.Dropped {
		a.Dropped[i] += dropped
	}
	a.Received = a.Received.Plus(b.Received)
	a.PuzzleChecks, a.SignatureChecks = a.PuzzleChecks+b.PuzzleChecks, a.SignatureChecks+b.SignatureChecks
	return a
}

// noDisk is a shard's Disk.
type noDisk struct{}

func (noDisk) Write([]dht.Entry) error { return nil }
func (noDisk) Tidy() error             { return nil }
func (noDisk) Close() error            { return nil }
