package lanternway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

// membership returns the network that cfg's data folder is to join and its
// identity there, and leaves both in the folder for the next start.
func membership(ctx context.Context, cfg Config) (*Network, files.Identity, error) {
	path := filepath.Join(cfg.Dir, files.NetworkName)
	network := cfg.Network
	last, err := LoadNetwork(path)
	switch {
	case network != nil:
		err = invalid(network.file().Check())
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%w: %s has joined none yet; give it a community's network file, or found a new network", ErrNoNetwork, cfg.Dir)
	default:
		network = last
	}
	if err != nil {
		return nil, files.Identity{}, err
	}
	self, err := identityIn(ctx, cfg, network.file())
	if err == nil && !reflect.DeepEqual(network, last) {
		err = network.Write(path)
	}
	return network, self, err
}

// identityIn reads the identity in cfg's data folder, or mints one.
func identityIn(ctx context.Context, cfg Config, network files.Network) (files.Identity, error) {
	path := filepath.Join(cfg.Dir, files.IdentityName)
	self, err := files.ReadIdentity(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if self, err = mint(ctx, network, cfg.Minting); err == nil {
			err = self.Write(path)
		}
	case err != nil:
	case self.Network != network.ID():
		err = fmt.Errorf("%w: %s was made for network %.8s, and %q is %.8s; use another folder, or the network file that it was made with",
			ErrOtherNetwork, cfg.Dir, self.Network, network.Name, network.ID())
	case !network.Puzzle.Check(self.ID()):
		err = &FileError{Path: path, Err: errors.New("it does not solve the network's puzzle; remove it to become a new peer")}
	}
	return self, err
}

// mint tries random keys on every core until one solves the network's puzzle.
func mint(ctx context.Context, network files.Network, progress func(tried, expected uint64)) (files.Identity, error) {
	cores := runtime.GOMAXPROCS(0)
	defer roomForGarbage(network.Puzzle, cores)()
	ctx, stop := context.WithCancel(ctx)
	var miners sync.WaitGroup
	defer miners.Wait()
	defer stop()

	var tried atomic.Uint64
	minted := make(chan files.Identity, cores)
	for range cores {
		miners.Go(func() {
			for self := (files.Identity{Network: network.ID()}); ctx.Err() == nil; tried.Add(1) {
				rand.Read(self.Secret[:])
				if id, ok := network.Puzzle.Try(self.Secret.Key()); ok {
					self.Position = id.Position
					minted <- self
					return
				}
			}
		})
	}

	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case self := <-minted:
			return self, nil
		case <-ctx.Done():
			return files.Identity{}, fmt.Errorf("minting an identity: %w", ctx.Err())
		case <-ticker.C:
			if progress != nil {
				progress(tried.Load(), uint64(network.Puzzle.Tries()))
			}
		}
	}
}

// roomForGarbage makes the collector run less often until release is called.
//
// Every try leaves its memory as garbage. On a small heap that means a collection
// every few tries, and four cores mint more slowly than one. The collector paces
// itself by the live heap, so an untouched block cures that without a change to
// settings that belong to the whole program.
func roomForGarbage(p Puzzle, cores int) (release func()) {
	tries := min(p.Tries(), 64*float64(cores))
	size := min(int64(tries)*int64(p.MemoryKiB)<<10, 256<<20, debug.SetMemoryLimit(-1)/4)
	if size < 4<<20 {
		return func() {}
	}
	block := make([]byte, size)
	return func() {
		runtime.KeepAlive(block)
		block = nil
		debug.FreeOSMemory()
	}
}
