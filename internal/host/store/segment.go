package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
)

// A segment is one file of the vault. It has a head like the log's, and then a frame for each entry at the offset that
// its address gives. So any entry can be read and checked alone, and a bad sector costs only those in it.
//
//	frame: checksum of the rest, from the seed plus the offset (4 bytes), length (2), value, zeros up to the alignment
//
// The file's name has its number and its seed, since the head is rewritten at every sync and is the likeliest to be
// lost.
type segment struct {
	system System
	path   string
	number uint64
	seed   uint32
	// file is nil until it has been made. It is replaced when it fails, since a disk that has gone away and come back
	// takes only files that are opened anew.
	file atomic.Pointer[handle]
	// sound says that the last write succeeded.
	sound bool
	// scratched says that the start has found bad sectors in it.
	scratched bool
}

const segmentName = "%08d-%08x"

type handle struct{ File }

func (v *vault) newSegment(number uint64, seed uint32) *segment {
	path := filepath.Join(v.dir, fmt.Sprintf(segmentName, number, seed))
	return &segment{system: v.system, path: path, number: number, seed: seed}
}

func (v *vault) segmentNamed(name string) (*segment, bool) {
	var number uint64
	var seed uint32
	_, err := fmt.Sscanf(name, "%d-%x", &number, &seed)
	s := v.newSegment(number, seed)
	return s, err == nil && filepath.Base(s.path) == name
}

// resume opens a segment of an earlier life, and makes all of it durable.
func (s *segment) resume() error {
	if err := s.reopen(0); err != nil {
		return err
	}
	file := s.file.Load()
	all, err := wholeOf(file)
	if err != nil {
		return err
	}
	patched := &patchedReader{file: all}
	from, err := durableEnd(patched.whole())
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, io.NewSectionReader(patched, from, max(all.Size()-from, 0))); err != nil {
		return err
	}
	for _, to := range append(patched.bad, all.Size()) {
		if err := writeAgain(file, from, to); err != nil {
			return err
		}
		from = max(from, to+sector)
	}
	return nil
}

// durableEnd returns how far a segment is known to be durable.
func durableEnd(file *io.SectionReader) (int64, error) {
	h, err := headOf(file)
	if _, wrong := errors.AsType[damage](err); wrong || errors.Is(err, errFormat) {
		return 0, nil
	}
	return h.end, err
}

// withAdvice says what to do if much of a segment cannot be read at a start. Only the operator can tell a ruined file
// from a disk that will be back.
func (s *segment) withAdvice(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); !ok || failure.Op != "read" {
		return err
	}
	return fmt.Errorf("cannot read the records that this node holds for others: %w; check the disk and start again. "+
		"If that fails too, move %s to %s: the node keeps all that can still be read, and fetches the rest from its neighbours",
		err, s.path, s.path+damagedSuffix)
}

// salvage makes the file anew from what can be read of the one that the operator has called damaged.
func (s *segment) salvage() error {
	if err := copyAround(s.system, s.path+damagedSuffix, s.path); err != nil {
		return err
	}
	return os.Rename(s.path+damagedSuffix, s.path+salvagedSuffix)
}

func (s *segment) reopen(flags int) error {
	file, err := s.system.Open(s.path, os.O_RDWR|flags)
	if err != nil {
		return err
	}
	if old := s.file.Swap(&handle{file}); old != nil {
		_ = old.Close() // It has failed.
	}
	return nil
}

func (s *segment) close() error {
	if file := s.file.Swap(nil); file != nil {
		return file.Close()
	}
	return nil
}

func (s *segment) remove() error {
	_ = s.close() // Nothing in it is needed, and Windows cannot delete an open file.
	remove := files.Remove
	if s.scratched { // Its bad sectors would otherwise go to the next file.
		remove = func(path string) error { return os.Rename(path, path+salvagedSuffix) }
	}
	if err := remove(s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.system.SyncFolder(filepath.Dir(s.path))
}

// create opens the file anew, and makes it if there is none.
func (s *segment) create() error {
	dir := filepath.Dir(s.path)
	if err := errors.Join(files.MakeFolder(dir), s.putBack()); err != nil {
		return err
	}
	return errors.Join(s.reopen(os.O_CREATE), s.system.SyncFolder(dir))
}

// putBack writes the file anew if it has been deleted while it was open.
func (s *segment) putBack() error {
	file := s.file.Load()
	if _, err := os.Stat(s.path); file == nil || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := files.MakeFolder(filepath.Dir(s.path)); err != nil {
		return err
	}
	err := s.system.Replace(s.path, func(f File) error {
		_, err := io.Copy(io.NewOffsetWriter(f, 0), io.NewSectionReader(file, 0, disk.SegmentSize))
		return err
	})
	return errors.Join(err, s.reopen(0))
}

// append makes entries durable whose addresses follow each other.
func (s *segment) append(entries []dht.Entry) error {
	if !s.sound {
		if err := s.create(); err != nil {
			return err
		}
	}
	s.sound = false
	file, offset := s.file.Load(), int64(entries[0].Address()%disk.SegmentSize)
	frames := s.frames(offset, entries)
	if _, err := file.WriteAt(frames, offset); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	// As in the log, the head follows the sync and needs none of its own.
	_, _ = file.WriteAt(head{s.seed, offset + int64(len(frames))}.bytes(), 0)
	err := s.putBack()
	s.sound = err == nil
	return err
}

func (s *segment) frames(offset int64, entries []dht.Entry) []byte {
	size := 0
	for _, e := range entries {
		size += disk.FrameSize(len(e.Value))
	}
	frames, at := make([]byte, size), 0
	for _, e := range entries {
		frame := frames[at:][:disk.FrameHead+len(e.Value)]
		binary.BigEndian.PutUint16(frame[4:], uint16(len(e.Value)))
		copy(frame[disk.FrameHead:], e.Value)
		binary.BigEndian.PutUint32(frame, s.checksum(offset+int64(at), frame))
		at += disk.FrameSize(len(e.Value))
	}
	return frames
}

func (s *segment) checksum(offset int64, frame []byte) uint32 {
	return crc32.Update(s.seed+uint32(offset), castagnoli, frame[4:])
}

// valueAt returns the value of the frame with which b begins, or nothing unless a whole one for that offset does.
func (s *segment) valueAt(offset int64, b []byte) string {
	if len(b) <= disk.FrameHead {
		return ""
	}
	size := disk.FrameHead + int(binary.BigEndian.Uint16(b[4:]))
	if size > len(b) || binary.BigEndian.Uint32(b) != s.checksum(offset, b[:size]) {
		return ""
	}
	return string(b[disk.FrameHead:size])
}

// fetch returns the value at an extent, or nothing if its bytes have been read and are wrong. An error says nothing
// about them.
func (s *segment) fetch(extent disk.Extent) (string, error) {
	open := s.file.Load()
	if open == nil {
		return "", fs.ErrClosed
	}
	value, err := s.fetchFrom(open, extent)
	if err == nil {
		return value, nil
	}
	file, err := s.system.Open(s.path, os.O_RDWR)
	if err != nil {
		return "", err
	}
	// Others may be using the old file, so it is given up only for one that does better.
	value, err = s.fetchFrom(file, extent)
	if err == nil && s.file.CompareAndSwap(open, &handle{file}) {
		file = open
	}
	_ = file.Close() // A write that this cuts short fails, and is tried again.
	return value, err
}

func (s *segment) fetchFrom(file File, extent disk.Extent) (string, error) {
	offset, frame := int64(extent.Address%disk.SegmentSize), make([]byte, disk.FrameHead+extent.Length)
	n, err := file.ReadAt(frame, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	return s.valueAt(offset, frame[:n]), nil
}

// scan gives keep the entries that are whole, and returns how many bytes that had been durable are not.
func (s *segment) scan(keep func(dht.Entry)) (damaged int64, err error) {
	all, err := wholeOf(s.file.Load())
	if err != nil {
		return 0, err
	}
	patched := &patchedReader{file: all}
	damaged, err = s.scanFrom(patched.whole(), keep)
	s.scratched = len(patched.bad) > 0
	return max(damaged, int64(len(patched.bad))*sector), err
}

func (s *segment) scanFrom(file *io.SectionReader, keep func(dht.Entry)) (damaged int64, err error) {
	durable, err := durableEnd(file)
	if err != nil {
		return 0, err
	}
	offset := int64(disk.SegmentHead)
	frames := bufio.NewReaderSize(io.NewSectionReader(file, offset, disk.SegmentSize-offset), 64*sector)
	for {
		next, err := frames.Peek(disk.FrameSize(disk.MaxValue))
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if len(next) == 0 {
			return damaged + max(durable-offset, 0), nil
		}
		size := disk.Alignment
		if value := s.valueAt(offset, next); value != "" {
			keep(disk.InVault(s.number*disk.SegmentSize+uint64(offset), value))
			size = disk.FrameSize(len(value))
		} else if offset < durable {
			damaged += disk.Alignment
		}
		_, _ = frames.Discard(size) // At the end there may be less.
		offset += int64(size)
	}
}
