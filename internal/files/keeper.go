package files

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

// A Keeper replaces a small private file in the background. It is safe for concurrent use.
type Keeper struct {
	path string

	mu sync.Mutex
	// latest is the last text that was put, and unwritten is that until its write has begun.
	latest, unwritten []byte
	// writing is closed when the writer stops, and is nil while there is none. failure is why it last did.
	writing chan struct{}
	failure error
}

// NewKeeper returns one for the file at path.
func NewKeeper(path string) *Keeper { return &Keeper{path: path} }

// Assume says that text need not be written. It must come before any other call.
func (k *Keeper) Assume(text []byte) { k.latest = text }

// Put starts a write if text is news, or the last write has failed.
func (k *Keeper) Put(text []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !bytes.Equal(text, k.latest) {
		k.latest, k.unwritten = text, text
	}
	if k.unwritten != nil && k.writing == nil {
		k.writing = make(chan struct{})
		go k.write()
	}
}

// IsBehind reports whether the last text is not known to be on disk yet.
func (k *Keeper) IsBehind() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.unwritten != nil || k.writing != nil
}

func (k *Keeper) write() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for k.failure = nil; k.unwritten != nil && k.failure == nil; {
		text := k.unwritten
		k.unwritten = nil
		k.mu.Unlock()
		err := Replace(k.path, 0o600, func(out *os.File) error {
			_, err := out.Write(text)
			return err
		})
		k.mu.Lock()
		k.failure = err
		if err != nil && k.unwritten == nil {
			k.unwritten = text
		}
	}
	close(k.writing)
	k.writing = nil
}

// Wait returns once all that has been put is on disk, or why it is not within the limit.
func (k *Keeper) Wait(ctx context.Context, limit time.Duration) error {
	k.mu.Lock()
	writing := k.writing
	k.mu.Unlock()
	if writing != nil {
		select {
		case <-writing:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(limit):
			return fmt.Errorf("%s has not been written in %v", k.path, limit)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.failure
}
