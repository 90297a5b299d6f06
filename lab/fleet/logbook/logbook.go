// Package logbook keeps the lines of a history while a real run goes on, in a form that survives the machine's losing
// power: plain JSON lines, each written at once and synced every so often. The history is made from it at the end.
package logbook

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"sync"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A Book is safe for concurrent use.
type Book struct {
	// Resumed reports whether the book had been begun by an earlier process of the same run.
	Resumed bool

	file *os.File
	mu   sync.Mutex
	err  error
}

// Open goes on with the book at path if it is of the given run, and otherwise begins it anew.
func Open(path string, run history.Run) (*Book, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	b := &Book{file: file}
	var whole int64
	for line, end := range b.read() {
		if whole == 0 && !same(line.Run, run) {
			break
		}
		whole, b.Resumed = end, true
	}
	if b.note(file.Truncate(whole)) == nil && !b.Resumed {
		b.Write(history.Line{Run: &run})
	}
	if b.err != nil {
		return nil, b.Close()
	}
	return b, nil
}

func same(a *history.Run, b history.Run) bool {
	return a != nil && a.Epoch.Equal(b.Epoch) && a.Replay == b.Replay && a.Machine == b.Machine && a.Machines == b.Machines
}

// Write adds a line. Sync and Close report any error.
func (b *Book) Write(line history.Line) {
	text, err := json.Marshal(line)
	if err == nil {
		_, err = b.file.Write(append(text, '\n'))
	}
	_ = b.note(err)
}

// Sync makes what has been written durable, with an End line to say that the run had got as far as now.
func (b *Book) Sync(now time.Duration) error {
	b.Write(history.Line{End: &history.End{At: now}})
	return b.note(b.file.Sync())
}

// Lines yields what has been written.
func (b *Book) Lines() iter.Seq[history.Line] {
	return func(yield func(history.Line) bool) {
		for line := range b.read() {
			if !yield(line) {
				return
			}
		}
	}
}

// Close closes the file.
func (b *Book) Close() error { return b.note(b.file.Close()) }

// read yields each line with the offset of its end. It stops at one that a power cut has torn.
func (b *Book) read() iter.Seq2[history.Line, int64] {
	return func(yield func(history.Line, int64) bool) {
		in := bufio.NewReader(io.NewSectionReader(b.file, 0, math.MaxInt64))
		for end := int64(0); ; {
			var line history.Line
			text, err := in.ReadBytes('\n')
			if !errors.Is(err, io.EOF) {
				_ = b.note(err)
			}
			if end += int64(len(text)); err != nil || json.Unmarshal(text, &line) != nil || !yield(line, end) {
				return
			}
		}
	}
}

// note returns the first error that the book has met.
func (b *Book) note(err error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.err = cmp.Or(b.err, fmt.Errorf("keeping the logbook: %w", err))
	}
	return b.err
}
