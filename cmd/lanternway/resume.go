package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/lanternway/lanternway"
)

// A logbook is the file of "find --resume": a line of JSON for each key that has had an answer.
type logbook struct {
	*os.File
	// found says, of each key that an earlier run has settled, whether it had providers.
	found map[lanternway.Key]bool
}

// openLogbook makes the file if it is missing. It refuses one that has anything else in it.
func openLogbook(path string) (*logbook, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	l := &logbook{f, map[lanternway.Key]bool{}}
	if err := l.read(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return l, nil
}

// read goes to the end of the last whole line, and cuts off one that a kill has torn.
func (l *logbook) read() error {
	const start = `{"key":"`
	lines, whole := bufio.NewReader(l), int64(0)
	for number := 1; ; number++ {
		text, err := lines.ReadBytes('\n')
		head := min(len(text), len(start))
		if errors.Is(err, io.EOF) && string(text[:head]) == start[:head] {
			_, err := l.Seek(whole, io.SeekStart)
			return errors.Join(err, l.Truncate(whole))
		}
		var line struct {
			Key    lanternway.Key
			Status int
		}
		if err != nil || json.Unmarshal(text, &line) != nil || line.Status == 0 {
			return hintedError{fmt.Errorf("line %d of %s is not an answer from find", number, l.Name()),
				"name a new file, or the one that an earlier run was given"}
		}
		if line.Status != http.StatusGatewayTimeout {
			l.found[line.Key] = line.Status == http.StatusOK
		}
		whole += int64(len(text))
	}
}

// outcome returns whether an earlier run has settled a key, and if so its failure. A nil logbook has none.
func (l *logbook) outcome(key lanternway.Key) (settled bool, failure error) {
	if l == nil {
		return false, nil
	}
	found, settled := l.found[key]
	if !found {
		failure = lanternway.ErrNotFound
	}
	return settled, failure
}

func (l *logbook) add(line foundLine) error {
	if l == nil {
		return nil
	}
	return json.NewEncoder(l).Encode(line)
}
