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
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// A logbook is the file of "find --resume": a line of JSON for each key that has had an answer.
type logbook struct {
	*os.File
	// found says, of each thing that an earlier run has settled, whether it had providers. It goes by all of its keys.
	found map[string]bool
}

// openLogbook makes the file if it is missing. It refuses one that has anything else in it.
func openLogbook(path string, limit int) (*logbook, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	l := &logbook{f, map[string]bool{}}
	if err := l.read(limit); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return l, nil
}

// read goes to the end of the last whole line, and cuts off one that a kill has torn. An answer with a cursor and
// fewer than limit records was cut short, and settles nothing.
func (l *logbook) read(limit int) error {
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
			Key     lanternway.Key
			Others  []lanternway.Key
			Status  int
			Records []struct{}
			Next    string
		}
		if err != nil || json.Unmarshal(text, &line) != nil || line.Status == 0 {
			return hintedError{fmt.Errorf("line %d of %s is not an answer from find", number, l.Name()),
				"name a new file, or the one that an earlier run was given"}
		}
		if cutShort := line.Next != "" && len(line.Records) < limit; line.Status != http.StatusGatewayTimeout && !cutShort {
			l.found[api.Spell(append([]lanternway.Key{line.Key}, line.Others...))] = line.Status == http.StatusOK
		}
		whole += int64(len(text))
	}
}

// outcome returns whether an earlier run has settled some keys, and if so its failure. A nil logbook has none.
func (l *logbook) outcome(keys []lanternway.Key) (settled bool, failure error) {
	if l == nil {
		return false, nil
	}
	found, settled := l.found[api.Spell(keys)]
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
