package fetch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// A part is written in chunks of at most chunkSize, of which so many may wait to be hashed.
	chunkSize, chunks = 256 << 10, 8
	// flushSize is how much is written before the disk is told to begin on it.
	flushSize = 32 << 20
)

// A Sum is the SHA-256 of a file.
type Sum = [sha256.Size]byte

// ErrLocal marks a failure of this machine's disk, which no other provider would mend.
var ErrLocal = errors.New("the file cannot be written")

// ErrDiffers means that a file's name is taken.
var ErrDiffers = errors.New("a different file has that name")

// A part is a hidden file that has the start of a download. It outlasts the process, so that a later one can resume.
type part struct {
	dir  *os.Root
	name string
	file *os.File
	hash hash.Hash
	// length is how many bytes it has, all of which are hashed while nothing is being added.
	length atomic.Int64
}

// openPart takes the part for a target, and reads what an earlier run has left in it.
func openPart(ctx context.Context, t Target) (*part, error) {
	hidden := fmt.Sprintf(".lanternway-%.12x.part", sha256.Sum256(append(t.Sum[:], t.Name...)))
	p := &part{dir: t.Dir, name: filepath.Join(filepath.Dir(t.Name), hidden), hash: sha256.New()}
	var err error
	p.file, err = t.Dir.OpenFile(p.name, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLocal, err)
	}
	if !tryLock(p.file) || !p.hasItsName() {
		p.file.Close()
		return nil, fmt.Errorf("%w: another command is fetching it", ErrLocal)
	}
	if err := p.fill(ctx, p.file, io.Discard); err != nil {
		p.file.Close()
		return nil, fmt.Errorf("%w: %w", ErrLocal, err)
	}
	return p, nil
}

// hasItsName is false if the last holder of the lock has just finished, or if the name is a link to another file.
func (p *part) hasItsName() bool {
	opened, err := p.file.Stat()
	named, nameErr := p.dir.Lstat(p.name)
	return err == nil && nameErr == nil && os.SameFile(opened, named)
}

// add appends all of r.
func (p *part) add(ctx context.Context, r io.Reader) error { return p.fill(ctx, r, p.file) }

// fill copies r to w, and hashes it on another core.
func (p *part) fill(ctx context.Context, r io.Reader, w io.Writer) error {
	free, full := make(chan []byte, chunks), make(chan []byte, chunks)
	var hashing, flushing errgroup.Group
	flushing.SetLimit(1)
	hashing.Go(func() error {
		for chunk := range full {
			p.hash.Write(chunk)
			free <- chunk[:cap(chunk)]
		}
		return nil
	})
	var err error
	for made, unflushed := 0, 0; err == nil && ctx.Err() == nil; {
		if len(free) == 0 && made < chunks {
			free <- make([]byte, chunkSize>>max(3-made, 0)) // Most files are small.
			made++
		}
		chunk := <-free
		var n int
		n, err = r.Read(chunk)
		n, failure := w.Write(chunk[:n])
		if failure != nil {
			err = fmt.Errorf("%w: %w", ErrLocal, failure)
		}
		full <- chunk[:n]
		p.length.Add(int64(n))
		unflushed += n
		if unflushed > flushSize && flushing.TryGo(p.file.Sync) {
			unflushed = 0
		}
	}
	close(full)
	_ = hashing.Wait() // It cannot fail.
	if failure := flushing.Wait(); failure != nil {
		return fmt.Errorf("%w: %w", ErrLocal, failure)
	}
	if errors.Is(err, io.EOF) {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// room returns how long the part may grow.
func (p *part) room() int64 {
	return p.length.Load() + min(roomFor(p.file), math.MaxInt64/2) - spareRoom
}

func (p *part) sum() Sum { return Sum(p.hash.Sum(nil)) }

func (p *part) clear() error {
	p.hash.Reset()
	p.length.Store(0)
	_, err := p.file.Seek(0, io.SeekStart)
	if err = errors.Join(err, p.file.Truncate(0)); err != nil {
		return fmt.Errorf("%w: %w", ErrLocal, err)
	}
	return nil
}

// finish gives the part its name once all of it is on the disk.
func (p *part) finish(t Target) error {
	defer p.file.Close()
	err := p.file.Sync()
	if err == nil {
		err = p.rename(t)
	}
	if err != nil && !errors.Is(err, ErrDiffers) {
		return fmt.Errorf("%w: %w", ErrLocal, err)
	}
	return err
}

// rename makes a link where it can, since that fails if a file has appeared under the name meanwhile.
func (p *part) rename(t Target) error {
	if !p.hasItsName() {
		return errors.New("its hidden part has been deleted meanwhile") // Another download may have that name by now.
	}
	if !t.Replace {
		if p.dir.Link(p.name, t.Name) == nil {
			return p.dir.Remove(p.name)
		}
		if _, err := p.dir.Lstat(t.Name); !errors.Is(err, fs.ErrNotExist) {
			_ = p.dir.Remove(p.name) // Failing that, the next run finds it whole.
			if has, _ := t.Has(); has {
				return nil
			}
			return errors.Join(ErrDiffers, err)
		}
	}
	return p.dir.Rename(p.name, t.Name)
}

// abandon keeps the part only if it has something to resume from.
func (p *part) abandon() {
	if p.length.Load() == 0 {
		_ = p.dir.Remove(p.name) // It is hidden and empty.
	}
	p.file.Close()
}
