package lanternway

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
)

// mintingKiB bounds the memory that all miners fill together. The usual puzzle allows for 48 cores. The collector lets the
// heap grow to twice that, and the whole process then stays within 64 MiB.
const mintingKiB = 12 << 10

// mint returns a new identity whose key meets the network's final difficulty.
func mint(ctx context.Context, network files.Network, progress func(tried, expected uint64)) (files.Identity, error) {
	self, err := mine(ctx, network, progress, func() (self files.Identity, _ identity.Key) {
		rand.Read(self.Secret[:])
		return self, self.Secret.Key()
	})
	id, _ := network.Puzzle.Try(self.Secret.Key())
	self.Network, self.Position = network.ID(), id.Position
	return self, err
}

// stamp returns self with a stamp that meets the network's final difficulty.
func stamp(ctx context.Context, network files.Network, progress func(tried, expected uint64), self files.Identity) (files.Identity, error) {
	key := self.Secret.Key()
	return mine(ctx, network, progress, func() (files.Identity, identity.Key) {
		stamped := self
		stamped.Stamp = identity.Stamp(mathrand.Uint64N(1 << (8 * identity.StampSize)))
		return stamped, key
	})
}

// mine draws identities, each with its key, on every core until one meets the network's final difficulty.
func mine(ctx context.Context, network files.Network, progress func(tried, expected uint64), draw func() (files.Identity, identity.Key)) (files.Identity, error) {
	ctx, stop := context.WithCancel(ctx)
	var miners sync.WaitGroup
	defer miners.Wait()
	defer stop()

	difficulty := network.FinalDifficulty()
	cores := min(runtime.GOMAXPROCS(0), max(mintingKiB/max(int(network.Puzzle.MemoryKiB), 1), 1))
	var tried atomic.Uint64
	found := make(chan files.Identity, cores)
	for range cores {
		miners.Go(func() {
			for ; ctx.Err() == nil; tried.Add(1) {
				if self, key := draw(); network.Puzzle.Work(key, self.Stamp) >= difficulty {
					found <- self
					return
				}
			}
		})
	}

	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case self := <-found:
			return self, nil
		case <-ctx.Done():
			return files.Identity{}, fmt.Errorf("minting an identity: %w", ctx.Err())
		case <-ticker.C:
			if progress != nil {
				progress(tried.Load(), 1<<difficulty)
			}
		}
	}
}
