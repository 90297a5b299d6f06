package history

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
)

// Lines are encoded and decoded in batches, several at a time, so that a history of millions of calls holds up
// neither the driver nor the checker.
const (
	batchLines      = 4096
	batchesInFlight = 8
)

// A Writer writes a history. It is safe for concurrent use, and the same lines in the same order give the same bytes.
type Writer struct {
	mu      sync.Mutex
	batch   []Line
	batches chan chan encoded // In the order in which they are to be written.
	done    chan error
}

// Create starts the history in the folder dir, which it makes if need be.
func Create(dir string, run Run) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("making the folder for the history: %w", err)
	}
	file, err := os.Create(filepath.Join(dir, FileName))
	if err != nil {
		return nil, fmt.Errorf("creating the history: %w", err)
	}
	w := &Writer{batches: make(chan chan encoded, batchesInFlight), done: make(chan error, 1)}
	go func() { w.done <- errors.Join(drain(w.batches, file), file.Close()) }()
	w.Write(Line{Run: &run})
	return w, nil
}

// Write adds a line. It is encoded later, so the caller must not change what it points to. Close reports any error.
func (w *Writer) Write(line Line) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.batch = append(w.batch, line); len(w.batch) == batchLines {
		w.flush()
	}
}

// Close writes what is left and closes the file. A driver whose run was completed writes an [End] first.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flush()
	close(w.batches)
	if err := <-w.done; err != nil {
		return fmt.Errorf("writing the history: %w", err)
	}
	return nil
}

type encoded struct {
	data []byte
	err  error
}

func (w *Writer) flush() {
	lines, result := w.batch, make(chan encoded, 1)
	w.batch = nil
	w.batches <- result
	go func() { result <- encode(lines) }()
}

// encode makes a whole gzip member of the lines. Members that follow one another are one gzip file.
func encode(lines []Line) encoded {
	var buf bytes.Buffer
	zip := gzip.NewWriter(&buf)
	enc := json.NewEncoder(zip)
	enc.SetEscapeHTML(false)
	for i := range lines {
		if err := enc.Encode(&lines[i]); err != nil {
			return encoded{err: err}
		}
	}
	err := zip.Close()
	return encoded{buf.Bytes(), err}
}

// drain goes on taking batches after an error, so that the driver is never left blocked.
func drain(batches <-chan chan encoded, out io.Writer) (err error) {
	for result := range batches {
		batch := <-result
		if err == nil {
			err = batch.err
		}
		if err == nil {
			_, err = out.Write(batch.data)
		}
	}
	return err
}
