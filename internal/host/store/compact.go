package store

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"os"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// The log of a large library takes seconds to compact, and writes cannot wait so long. So a compaction pauses after
// each stretch, and in the end takes over the writes that were made meanwhile. A small log needs only one stretch.

// stretch is how many bytes a compaction reads between two pauses, beside those that make up for the writes between
// them.
const stretch = 32 << 20

var errAbandoned = errors.New("the compaction was given up")

// A compaction is one that is under way.
type compaction struct {
	// resume runs it until its next pause, and reports false once it has ended with err.
	resume  func() (struct{}, bool)
	abandon func()
	err     error
}

// compact begins a compaction or goes on with one, for one stretch.
func (s *Store) compact() error {
	if s.compaction == nil {
		c := new(compaction)
		c.resume, c.abandon = iter.Pull(func(yield func(struct{}) bool) {
			c.err = s.rewrite(func() bool { return yield(struct{}{}) })
		})
		s.compaction = c
	}
	c := s.compaction
	s.compaction = nil // It may close the log itself, which abandons any other.
	if _, paused := c.resume(); paused {
		s.compaction = c
		return nil
	}
	if c.err == nil {
		return nil
	}
	// Opening the log anew tells whether it is damaged, and then nothing more is written to it.
	return cmp.Or(s.closeFile(), s.reopen(), c.err)
}

// rewrite replaces the log with one that has only what stands, and opens that. It leaves the log as it is unless three
// fifths are dead, so one that is mostly growing is not copied again and again. pause reports false to have it give up.
func (s *Store) rewrite(pause func() bool) error {
	w, began, written := newLogWriter(nil), s.head, s.head.end
	old := io.NewSectionReader(&pausing{file: s.file, left: stretch, pause: func() (int64, bool) {
		if w.file != nil {
			w.failure = cmp.Or(w.failure, w.file.Sync())
		}
		goOn, before := pause(), written
		written = s.head.end
		// It reads the log a few times over, and is to be done before that has grown by much.
		return stretch + 32*(written-before), goOn && w.failure == nil
	}}, 0, began.end)
	live, err := findStanding(old, maxKeys)
	if err != nil {
		return err
	}
	if 5*live.size > 2*began.end {
		s.live = live.size
		return nil
	}
	err = s.system.Replace(s.path, func(f File) error {
		w.file = f
		read, err := live.replay(old, w.add)
		if err != nil || read != began {
			return cmp.Or(w.failure, err, error(damage("it lacks what was written to it")))
		}
		return s.takeOver(began, w)
	})
	if err != nil {
		return err
	}
	s.head, s.live, s.size = w.head, live.size, w.head.end
	file, err := s.system.Open(s.path, os.O_RDWR)
	if err == nil {
		s.use(file, s.head)
	}
	s.lost = s.lost || err != nil
	return err
}

// takeOver gives w the writes from a point of the log on, and then closes the log, since Windows cannot replace an open
// file.
func (s *Store) takeOver(from head, w *logWriter) error {
	read, err := scanFrom(io.NewSectionReader(s.file, 0, s.head.end), from, func(_ uint32, later write) {
		w.add(dht.Entry{Shelf: disk.Shelf(later.shelf), Key: string(later.key), Value: string(later.value)})
	})
	if err != nil || read != s.head {
		return cmp.Or(err, error(damage("it lacks what was last written to it")))
	}
	if err := w.finish(); err != nil {
		return err
	}
	if err := s.checkPlace(); err != nil {
		return err
	}
	s.head, s.onDisk, s.birth = head{}, head{}, "" // Either log may be the one that is opened next.
	return s.closeFile()
}

// A pausing file calls pause whenever it has given so many bytes as the last call allowed.
type pausing struct {
	file  io.ReaderAt
	left  int64
	pause func() (allowed int64, goOn bool)
	// head is the log's as it was at the first read, since later writes move it.
	head []byte
}

func (p *pausing) ReadAt(b []byte, offset int64) (int, error) {
	if offset == 0 && p.head != nil {
		return copy(b, p.head), nil
	}
	if p.left < 0 {
		allowed, goOn := p.pause()
		if !goOn {
			return 0, errAbandoned
		}
		p.left = allowed
	}
	n, err := p.file.ReadAt(b, offset)
	p.left -= int64(n)
	if offset == 0 {
		p.head = append(p.head, b[:n]...)
	}
	return n, err
}

// replace makes the log one that holds just the entries that read gives.
func (s *Store) replace(read func(keep func(dht.Entry)) error) error {
	err := s.system.Replace(s.path, func(f File) error {
		w := newLogWriter(f)
		if err := cmp.Or(read(w.add), w.finish(), s.checkOwn()); err != nil {
			return err
		}
		s.onDisk, s.birth = head{}, "" // After an error, either log may be there.
		return nil
	})
	if err == nil {
		s.head = head{}
	}
	return err
}

// A logWriter makes a new log.
type logWriter struct {
	file File
	head head
	// entries, of size bytes, are for the next frame. frames have yet to be written.
	entries []dht.Entry
	size    int
	frames  []byte
	failure error
}

func newLogWriter(f File) *logWriter { return &logWriter{file: f, head: newHead()} }

func (w *logWriter) add(e dht.Entry) {
	w.entries, w.size = append(w.entries, e), w.size+entriesSize(e)
	if w.size >= compactFrame {
		w.endFrame()
	}
	if len(w.frames) >= growth {
		w.flush()
	}
}

func (w *logWriter) endFrame() {
	w.frames = append(w.frames, w.head.frame(w.entries)...)
	w.entries, w.size = w.entries[:0], 0
}

func (w *logWriter) flush() {
	n, err := w.file.WriteAt(w.frames, w.head.end)
	w.head.end, w.frames, w.failure = w.head.end+int64(n), w.frames[:0], cmp.Or(w.failure, err)
}

// finish syncs too, so that no time passes between the last look at the old log and its replacement.
func (w *logWriter) finish() error {
	w.endFrame()
	w.flush()
	_, err := w.file.WriteAt(w.head.bytes(), 0)
	return cmp.Or(w.failure, err, w.file.Sync())
}
