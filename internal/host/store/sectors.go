package store

import (
	"errors"
	"io"
	"slices"
)

// mostBadSectors is how many of one file may fail before that is taken for a disk that is away.
const mostBadSectors = 16

// A patchedReader reads a file with zeros in the place of its bad sectors. Any other failure stays an error.
type patchedReader struct {
	file *io.SectionReader
	// bad has the offset of each, once a read has failed.
	bad []int64
}

func (r *patchedReader) whole() *io.SectionReader { return io.NewSectionReader(r, 0, r.file.Size()) }

func (r *patchedReader) ReadAt(b []byte, offset int64) (int, error) {
	if r.bad == nil {
		n, err := r.file.ReadAt(b, offset)
		if err == nil || errors.Is(err, io.EOF) {
			return n, err
		}
		r.bad, err = badSectors(r.file)
		if err != nil {
			return 0, err
		}
	}
	for n := 0; n < len(b); {
		at := offset + int64(n)
		part := b[n:min(len(b), n+sector-int(at%sector))]
		if slices.Contains(r.bad, at-at%sector) {
			clear(part)
		} else if got, err := r.file.ReadAt(part, at); err != nil {
			return n + got, err
		}
		n += len(part)
	}
	return len(b), nil
}

// badSectors returns the offsets of those that fail in each of two passes, while the rest of the file can be read.
// A disk that goes away, or comes back, does not fail the same few sectors twice.
func badSectors(file *io.SectionReader) ([]int64, error) {
	var passes [2][]int64
	var failure error
	b := make([]byte, sector)
	for i := range passes {
		for at := int64(0); at < file.Size(); at += sector {
			if _, err := file.ReadAt(b, at); err != nil && !errors.Is(err, io.EOF) {
				passes[i], failure = append(passes[i], at), err
			}
			if failed := int64(len(passes[i])); failed > mostBadSectors || failed*sector >= file.Size() {
				return nil, failure
			}
		}
	}
	if !slices.Equal(passes[0], passes[1]) {
		return nil, failure
	}
	return passes[0], nil
}

// copyAround makes the file at path a copy of a damaged one, with zeros for the sectors that cannot be read.
func copyAround(system System, damaged, path string) error {
	left, err := readDamaged(system, damaged)
	if err != nil {
		return err
	}
	return system.Replace(path, func(f File) error {
		_, err := f.WriteAt(left, 0)
		return err
	})
}
