package folder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

// readSize fits in a core's cache, beside the kernel's copy.
const readSize = 256 << 10

var (
	errBeingWritten = errors.New("a program has the file open for writing")
	errPrivate      = errors.New("it is a private torrent, and may have your key to its tracker")
)

// hashQueued is one of the hashers, and runs until ctx ends.
func (f *Folder) hashQueued(ctx context.Context) {
	h := &hasher{Folder: f}
	defer h.leaveDir()
	for file := h.next(ctx); file != nil; file = h.next(ctx) {
		h.left = file.stamp.Size
		sum, err := h.hash(ctx, file)
		if ctx.Err() == nil {
			f.finish(file, sum, h.left, err)
		}
	}
}

// A hasher reads one file after another.
type hasher struct {
	*Folder
	buffer []byte
	// root is open on dir. Files are queued by directory, and walking down to each costs more than hashing a small one.
	dir  *directory
	root *os.Root
	// left is how much of the present file has yet to be added to the progress.
	left int64
}

func (h *hasher) enterDir(dir *directory) error {
	if h.dir == dir {
		return nil
	}
	h.leaveDir()
	top, err := os.OpenRoot(h.Path)
	if err != nil {
		return err
	}
	defer top.Close()
	h.root, err = top.OpenRoot(dir.path)
	if err == nil {
		h.dir = dir
	}
	return err
}

// leaveDir lets the folder's disk be unmounted.
func (h *hasher) leaveDir() {
	if h.dir != nil {
		h.root.Close()
		h.dir = nil
	}
}

func (h *hasher) next(ctx context.Context) *file {
	f := h.Folder
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil {
		if len(f.queue) == 0 {
			h.leaveDir()
			f.queue = nil
			f.work.Wait()
			continue
		}
		file := f.queue[0]
		f.queue = f.queue[1:]
		if file.state != gone {
			return file
		}
		f.progress.Read += file.stamp.Size
	}
	return nil
}

func (h *hasher) open(file *file) (opened *os.File, err error) {
	if err = h.enterDir(file.dir); err == nil {
		opened, err = h.root.OpenFile(file.name, openFlags, 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		h.leaveDir()
		return nil, errChanged
	}
	return opened, err
}

// hash checks only at the end that it has read the right version, since any change shows then too.
func (h *hasher) hash(ctx context.Context, file *file) (Sum, error) {
	opened, err := h.open(file)
	if err != nil {
		return Sum{}, err
	}
	defer opened.Close()
	if time.Since(time.Unix(0, file.stamp.Modified)).Abs() < pauseTime && hasWriter(opened) {
		return Sum{}, errBeingWritten
	}
	sum, err := h.read(ctx, opened, file.stamp.Size)
	return sum, cmp.Or(file.check(opened), err)
}

func (h *hasher) read(ctx context.Context, opened *os.File, size int64) (sum Sum, _ error) {
	if h.buffer == nil {
		h.buffer = make([]byte, readSize)
	}
	digest := sha256.New()
	for done := int64(0); done < size; {
		n, err := opened.Read(h.buffer)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return sum, err
		}
		if done == 0 && isPrivateTorrent(opened, h.buffer[:n]) {
			return sum, errPrivate
		}
		digest.Write(h.buffer[:n])
		done += int64(n)
		if n == readSize {
			h.left -= readSize
			h.mu.Lock()
			h.progress.Read += readSize
			h.mu.Unlock()
		}
	}
	digest.Sum(sum[:0])
	return sum, nil
}

func isPrivateTorrent(f *os.File, head []byte) bool {
	if !torrent.MayBe(head[:min(len(head), torrent.HeadSize)]) {
		return false
	}
	t, err := torrent.Read(io.NewSectionReader(f, 0, math.MaxInt64))
	return err == nil && t.Private
}

func (f *Folder) finish(file *file, sum Sum, left int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.progress.Read += left
	switch {
	case file.state == gone:
	case err == nil:
		file.sum = sum
		f.index.add(file.stamp, sum)
		f.move(file, hashed)
	case errors.Is(err, errChanged), errors.Is(err, errBeingWritten):
		f.putOff(file)
	case errors.Is(err, errPrivate):
		f.warnf("%q is left out: %w", file.path(), err)
		f.move(file, leftOut)
	default:
		if file.state != retried {
			f.warnf("%q is left out: %w", file.path(), err)
		}
		f.move(file, unreadable)
	}
	if f.progress.Queued == 0 {
		signal(f.idle)
	}
}

// putOff has a file looked at again after the quiet time.
func (f *Folder) putOff(file *file) {
	file.notBefore = time.Now().Add(quietTime).UnixNano()
	f.move(file, waiting)
	f.dirty[file.dir.path] = struct{}{}
	signal(f.wake)
}
