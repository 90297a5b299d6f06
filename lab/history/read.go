package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
)

// Read yields the lines of the history in the folder dir, in order. An error is the last thing that it yields.
func Read(dir string) iter.Seq2[Line, error] {
	path := filepath.Join(dir, FileName)
	return func(yield func(Line, error) bool) {
		err := read(path, func(line Line) bool { return yield(line, nil) })
		if err != nil {
			yield(Line{}, err)
		}
	}
}

type decoded struct {
	lines []Line
	err   error
}

func read(path string, yield func(Line) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	in := bufio.NewReaderSize(zip, 1<<16)

	var pending []chan decoded
	for number, more := 1, true; more || len(pending) > 0; pending = pending[1:] {
		for more && len(pending) < batchesInFlight {
			text, err := readBatch(in)
			more = err == nil
			result := make(chan decoded, 1)
			pending = append(pending, result)
			go func() { result <- decode(text, err) }()
		}
		batch := <-pending[0]
		for _, line := range batch.lines {
			if !yield(line) {
				return nil
			}
			number++
		}
		if batch.err != nil && !errors.Is(batch.err, io.EOF) {
			return fmt.Errorf("%s, line %d: %w", path, number, batch.err)
		}
	}
	return nil
}

func readBatch(in *bufio.Reader) (text []byte, err error) {
	for n := 0; n < batchLines && err == nil; {
		var part []byte
		part, err = in.ReadSlice('\n')
		text = append(text, part...)
		if errors.Is(err, bufio.ErrBufferFull) {
			err = nil
		} else {
			n++
		}
	}
	return text, err
}

// decode passes on readErr, the error that ended the text, unless it meets one of its own first.
func decode(text []byte, readErr error) decoded {
	lines := make([]Line, 0, bytes.Count(text, []byte{'\n'}))
	for raw := range bytes.Lines(text) {
		var line Line
		if err := json.Unmarshal(raw, &line); err != nil {
			return decoded{lines, err}
		}
		lines = append(lines, line)
	}
	return decoded{lines, readErr}
}
