// Package spool sorts more values than a node has memory for. It writes sorted runs to a temporary file, and merges
// them as the values are taken.
package spool

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"os"
	"slices"
)

// runLength is how many values are sorted in memory at a time. Up to so many need no file.
const runLength = 16_384

// A Kind says how values are ordered and written down.
type Kind[T any] struct {
	Compare func(a, b T) int
	Append  func(value T, b []byte) []byte
	// Parse is the inverse of Append. It must not keep b.
	Parse func(b []byte) T
}

// A Sorted gives out values in order. It must be closed.
type Sorted[T any] struct {
	kind Kind[T]
	file *os.File
	size int64
	// runs are those with values left, in order of their next.
	runs    []*run[T]
	left    int
	scratch []byte
	err     error
}

// A run is some values in order. Those after the next are in memory if it is the last run, and otherwise in the file.
type run[T any] struct {
	next     T
	left     int
	inMemory []T
	inFile   *bufio.Reader
}

// Sort sorts values, with a file in dir if it needs one. Take reports any failure.
func Sort[T any](dir string, values iter.Seq[T], kind Kind[T]) *Sorted[T] {
	s := &Sorted[T]{kind: kind}
	var some []T
	for value := range values {
		if len(some) == runLength {
			s.err, some = s.spill(dir, some), some[:0]
		}
		if s.err != nil {
			return s
		}
		some, s.left = append(some, value), s.left+1
	}
	slices.SortFunc(some, kind.Compare)
	s.err = s.advance(&run[T]{left: len(some), inMemory: some})
	return s
}

func (s *Sorted[T]) spill(dir string, values []T) (err error) {
	if s.file == nil {
		s.file, err = os.CreateTemp(dir, "sorting-")
		if err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // Then a kill leaves nothing behind. Windows allows it only after Close.
	}
	slices.SortFunc(values, s.kind.Compare)
	w, start := bufio.NewWriterSize(s.file, 1<<16), s.size
	for _, value := range values {
		s.scratch = s.kind.Append(value, s.scratch[:0])
		framed := append(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(s.scratch))), s.scratch...)
		written, _ := w.Write(framed) // Flush returns the first error.
		s.size += int64(written)
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return s.advance(&run[T]{left: len(values), inFile: bufio.NewReader(io.NewSectionReader(s.file, start, s.size-start))})
}

// advance gives r its next value and its place among the runs, unless it has ended.
func (s *Sorted[T]) advance(r *run[T]) (err error) {
	switch {
	case r.left == 0:
		return nil
	case r.inFile == nil:
		r.next, r.inMemory = r.inMemory[0], r.inMemory[1:]
	default:
		r.next, err = s.read(r.inFile)
	}
	r.left--
	at, _ := slices.BinarySearchFunc(s.runs, r, func(a, b *run[T]) int { return s.kind.Compare(a.next, b.next) })
	s.runs = slices.Insert(s.runs, at, r)
	return err
}

func (s *Sorted[T]) read(file *bufio.Reader) (value T, err error) {
	length, err := binary.ReadUvarint(file)
	if err != nil || length > uint64(s.size) {
		return value, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	s.scratch = slices.Grow(s.scratch[:0], int(length))[:length]
	if _, err := io.ReadFull(file, s.scratch); err != nil {
		return value, err
	}
	return s.kind.Parse(s.scratch), nil
}

// Take returns the next values, at most n.
func (s *Sorted[T]) Take(n int) (values []T, err error) {
	for len(values) < n && s.left > 0 && s.err == nil {
		first := s.runs[0]
		values, s.left, s.runs = append(values, first.next), s.left-1, slices.Delete(s.runs, 0, 1)
		s.err = s.advance(first)
	}
	return values, s.err
}

// Left returns how many values have yet to be taken.
func (s *Sorted[T]) Left() int { return s.left }

// Close removes the file, if there is one.
func (s *Sorted[T]) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed.
		_ = os.Remove(s.file.Name())
	}
}
