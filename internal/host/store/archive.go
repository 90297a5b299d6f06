package store

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// The archive is a hash table of the marks that the core has no memory for, in a file beside the log. The log has floors
// that stand in for them, so nothing can roll back if the archive is lost, damaged or out of date. It then only gives no answer.
//
//	head: magic, salt (8 bytes), bits (8), folds (8), checksum of those (4); alone in its block
//	page: complement of the checksum of the rest, from the salt and its number (4), floor (8), marks, zeros
//	mark: key (8), number (8), time of issue in minutes, rounded up (4)
//
// A page of protocol 2 has the checksum itself, and marks of a key and a number that is both the
// edit and the time. It is converted when it is read.
const (
	archiveName  = "marks"
	archiveMagic = "lanternway marks 1\n"

	pageSize, pageHead    = 4096, 12
	markSize, oldMarkSize = 20, 16
	pageMarks             = (pageSize - pageHead) / markSize
	minute                = 60_000
	// It has 1<<bits pages, and doubles whenever one overflows. Only the disk bounds that, since no mark may be dropped.
	leastBits = 6
	// foldTries is explained at Store.fold. The log is read back and synced before each, so the disk is there.
	foldTries = 30
)

var errOverflow = errors.New("a page of the archive is full")

type archive struct {
	// File is nil for one that has yet to be made.
	File
	system System
	// salt is secret, so that no stranger can aim marks at one page. folds is the number of the last one that it has.
	salt, bits, folds uint64
}

// A page has marks, and a floor: the latest time of issue of those that it has lost.
type page struct {
	floor uint64
	marks []disk.Mark
}

// Answer answers the questions among entries, which have been written. It leaves out those whose marks are lost.
func (s *Store) Answer(entries []dht.Entry) (answers []disk.Answer) {
	if !slices.ContainsFunc(entries, inArchive) {
		return nil
	}
	a, err := openArchive(s.system, s.archivePath())
	if isLost(err) {
		return nil
	}
	defer a.close()
	for _, e := range entries {
		switch q, ok := disk.QuestionIn(e); {
		case !ok:
		case err != nil:
			answers = append(answers, disk.Answer{Question: q, Err: err})
		case q.Folds <= a.folds:
			if p, err := a.read(a.pageOf(q.Key)); !isLost(err) {
				answers = append(answers, disk.Answer{Question: q, Seq: p.seq(q.Key), LostUntil: p.floor, Err: err})
			}
		}
	}
	return answers
}

// coverArchive gives keep a floor over all that the archive has, if there is one.
func (s *Store) coverArchive(keep func(dht.Entry)) error {
	a, err := openArchive(s.system, s.archivePath())
	if isLost(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer a.close()
	var top disk.Mark
	for n := range uint64(1) << a.bits {
		p, err := a.readOr(n, 0)
		if err != nil {
			return err
		}
		for _, m := range append(p.marks, disk.Mark{Issued: p.floor}) {
			if m.Issued == disk.Forever {
				m.Issued = record.EditOf(m.Seq)
			}
			top.Seq, top.Issued = max(top.Seq, m.Seq), max(top.Issued, m.Issued)
		}
	}
	for _, floor := range marks.FloorsOver(a.folds, top) {
		keep(floor)
	}
	return nil
}

// isLost reports whether an error shows that the archive or a page is gone or wrong. Any other shows nothing.
func isLost(err error) bool { return errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrCorrupt) }

func inArchive(e dht.Entry) bool { return e.Shelf == disk.Archive }

func (s *Store) archivePath() string { return filepath.Join(filepath.Dir(s.path), archiveName) }

// fold adds to the archive, and may be tried again if it fails. An archive that is missing or has missed a fold is begun anew.
// All writes wait for it, so after foldTries the file is copied without what cannot be read, which goes under a floor.
func (s *Store) fold(f disk.Fold) error {
	if s.failedFolds >= foldTries {
		if err := copyAround(s.system, s.archivePath(), s.archivePath()); err != nil {
			return err
		}
	}
	err := s.addToArchive(f)
	if failure, ok := errors.AsType[*fs.PathError](err); ok && failure.Op == "read" {
		s.failedFolds++
	} else {
		s.failedFolds = 0
	}
	return err
}

func (s *Store) addToArchive(f disk.Fold) error {
	path := s.archivePath()
	a, err := openArchive(s.system, path)
	if err == nil && (f.Top == 0 || a.folds+1 < f.Number) {
		err = errors.Join(a.Close(), os.ErrNotExist)
	}
	if isLost(err) {
		var salt [8]byte
		rand.Read(salt[:])
		a = archive{system: s.system, salt: binary.BigEndian.Uint64(salt[:]), bits: leastBits, folds: f.Number - 1}
		err = a.create(path, func(uint64) (page, error) { return page{floor: f.Top}, nil })
	}
	if err != nil {
		return err
	}
	defer a.close()
	for err = a.add(f); errors.Is(err, errOverflow); {
		if err = a.grow(path, f.Top); err == nil {
			err = a.add(f)
		}
	}
	if err != nil {
		return err
	}
	// The number may go down, since a log from a backup uses its numbers again.
	a.folds = f.Number
	_, err = a.WriteAt(a.head(), 0)
	return errors.Join(err, a.Sync())
}

func openArchive(system System, path string) (a archive, err error) {
	a.system = system
	a.File, err = system.Open(path, os.O_RDWR)
	if err != nil {
		return a, err
	}
	head := make([]byte, len(a.head()))
	err = a.readAt(head, 0)
	fields := head[len(archiveMagic):]
	a.salt, a.bits, a.folds = binary.BigEndian.Uint64(fields), binary.BigEndian.Uint64(fields[8:]), binary.BigEndian.Uint64(fields[16:])
	if err == nil && !slices.Equal(head, a.head()) {
		err = ErrCorrupt
	}
	if err != nil {
		a.close()
	}
	return a, err
}

func (a *archive) readAt(b []byte, offset int64) error {
	_, err := a.ReadAt(b, offset)
	if errors.Is(err, io.EOF) {
		return ErrCorrupt
	}
	if err != nil {
		return fmt.Errorf("%w; if that lasts, delete the file, and the records that it was for are hidden until they are renewed", err)
	}
	return nil
}

func (a *archive) close() {
	if a.File != nil {
		_ = a.Close() // All that counts has been synced.
	}
}

func (a *archive) head() []byte {
	b := []byte(archiveMagic)
	for _, field := range []uint64{a.salt, a.bits, a.folds} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// create makes the file at path one with a's head and the given pages, and opens it.
func (a *archive) create(path string, pages func(n uint64) (page, error)) error {
	err := a.system.Replace(path, func(f File) error {
		w := bufio.NewWriterSize(io.NewOffsetWriter(f, 0), 16*pageSize) // It keeps its first error for Flush.
		_, _ = w.Write(append(a.head(), make([]byte, pageSize)...)[:pageSize])
		for n := range uint64(1) << a.bits {
			p, err := pages(n)
			if err != nil {
				return err
			}
			_, _ = w.Write(a.encode(n, p))
		}
		a.close() // Windows cannot replace an open file.
		return w.Flush()
	})
	if err == nil {
		*a, err = openArchive(a.system, path)
	}
	return err
}

// grow splits each page in two, or in more if one of protocol 2, which had more room, would still overflow.
// top stands in for the marks of a page that is damaged.
func (a *archive) grow(path string, top uint64) error {
	small, err := *a, errOverflow
	for errors.Is(err, errOverflow) {
		a.bits++
		err = a.create(path, func(n uint64) (page, error) {
			p, err := small.readOr(n>>(a.bits-small.bits), top)
			p.marks = slices.DeleteFunc(p.marks, func(m disk.Mark) bool { return a.pageOf(m.Key) != n })
			if len(p.marks) > pageMarks {
				return p, errOverflow
			}
			return p, err
		})
	}
	return err
}

// add makes a fold's marks durable.
func (a *archive) add(f disk.Fold) error {
	slices.SortFunc(f.Marks, func(x, y disk.Mark) int { return cmp.Compare(a.pageOf(x.Key), a.pageOf(y.Key)) })
	for rest := f.Marks; len(rest) > 0; {
		n := a.pageOf(rest[0].Key)
		p, err := a.readOr(n, f.Top)
		if err != nil {
			return err
		}
		for ; len(rest) > 0 && a.pageOf(rest[0].Key) == n; rest = rest[1:] {
			p.raise(rest[0])
		}
		p.marks = slices.DeleteFunc(p.marks, func(m disk.Mark) bool { return m.Issued < f.Cutoff })
		if len(p.marks) > pageMarks {
			return errOverflow
		}
		if _, err := a.WriteAt(a.encode(n, p), int64(n+1)*pageSize); err != nil {
			return err
		}
	}
	return a.Sync()
}

func (a *archive) pageOf(key uint64) uint64 { return keyspace.Mix(key^a.salt) >> (64 - a.bits) }

func (a *archive) checksum(n uint64, block []byte) uint32 {
	return crc32.Update(uint32(keyspace.Mix(a.salt^(n|1<<a.bits))), castagnoli, block[4:])
}

func (a *archive) encode(n uint64, p page) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 4, pageSize), p.floor)
	for _, m := range p.marks {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, m.Key), m.Seq)
		b = binary.BigEndian.AppendUint32(b, uint32((m.Issued+minute-1)/minute))
	}
	b = b[:pageSize]
	binary.BigEndian.PutUint32(b, ^a.checksum(n, b))
	return b
}

// read returns a page, or ErrCorrupt if it is not whole.
func (a *archive) read(n uint64) (p page, err error) {
	b := make([]byte, pageSize)
	if err := a.readAt(b, int64(n+1)*pageSize); err != nil {
		return p, err
	}
	size, parse := markSize, parseMark
	switch sum := a.checksum(n, b); binary.BigEndian.Uint32(b) {
	case ^sum:
	case sum:
		size, parse = oldMarkSize, parseOldMark
	default:
		return p, ErrCorrupt
	}
	p.floor = binary.BigEndian.Uint64(b[4:])
	for rest := b[pageHead:]; len(rest) >= size; rest = rest[size:] {
		if m := parse(rest); m.Seq > 0 {
			p.marks = append(p.marks, m)
		}
	}
	return p, nil
}

func parseMark(b []byte) disk.Mark {
	issued := uint64(binary.BigEndian.Uint32(b[16:])) * minute
	return disk.Mark{Key: binary.BigEndian.Uint64(b), Seq: binary.BigEndian.Uint64(b[8:]), Issued: issued}
}

func parseOldMark(b []byte) disk.Mark {
	edit := binary.BigEndian.Uint64(b[8:])
	return disk.Mark{Key: binary.BigEndian.Uint64(b), Seq: record.SeqOf(edit, 0), Issued: edit}
}

// readOr is read, but a page that is not whole is an empty one with the given floor.
func (a *archive) readOr(n, floor uint64) (page, error) {
	p, err := a.read(n)
	if isLost(err) {
		return page{floor: floor}, nil
	}
	return p, err
}

func (p *page) find(key uint64) int {
	return slices.IndexFunc(p.marks, func(m disk.Mark) bool { return m.Key == key })
}

// seq returns the mark that p has under key, or 0.
func (p *page) seq(key uint64) uint64 {
	if i := p.find(key); i >= 0 {
		return p.marks[i].Seq
	}
	return 0
}

func (p *page) raise(m disk.Mark) {
	if i := p.find(m.Key); i >= 0 {
		was := &p.marks[i]
		was.Seq, was.Issued = max(was.Seq, m.Seq), max(was.Issued, m.Issued)
	} else {
		p.marks = append(p.marks, m)
	}
}
