package files

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"sync"
)

// spareNames is how many lines a names file may have beyond twice the names that are needed.
const spareNames = 4096

// Names is a file that says what a node's owner calls its keys. Each line is a JSON
// object such as {"KEY": "holiday.mkv"}, and a later line wins. It is safe for concurrent use.
type Names struct {
	path string

	// writing is held while the file is. It is enough for reading byKey, and a change takes mu too, so Of never waits for the disk.
	writing, mu sync.Mutex
	byKey       map[string]string
	lines       int
}

// ReadNames reads the file at path, if there is one. A name is not worth failing to start for. So it
// passes over a line that a crash has torn, and beside an error it returns the names that it could read.
func ReadNames(path string) (*Names, error) {
	n := &Names{path: path, byKey: map[string]string{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for line := range bytes.Lines(text) {
		var names map[string]string
		_ = json.Unmarshal(line, &names)
		maps.Copy(n.byKey, names)
		n.lines++
	}
	return n, err
}

// Of returns the name of key, or "".
func (n *Names) Of(key string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.byKey[key]
}

// Add writes down names by their keys.
func (n *Names) Add(names map[string]string) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	news := maps.Clone(names)
	if maps.DeleteFunc(news, func(key, name string) bool { return n.byKey[key] == name }); len(news) == 0 {
		return nil
	}
	f, err := os.OpenFile(n.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString("\n") // It ends a torn line, if there is one.
	if err := errors.Join(err, writeNames(f, news), f.Sync(), f.Close()); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.Copy(n.byKey, news)
	n.lines += 1 + len(news)
	return nil
}

// Trim forgets all but the names of the needed keys, of which there are about count. It does so only
// once the file has grown to twice their size, so that the rewriting costs little for each name.
func (n *Names) Trim(count int, needed func() []string) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	if n.lines <= 2*count+spareNames {
		return nil
	}
	kept := map[string]string{}
	for _, key := range needed() {
		if name := n.byKey[key]; name != "" {
			kept[key] = name
		}
	}
	if err := Replace(n.path, 0o600, func(f *os.File) error { return writeNames(f, kept) }); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.byKey, n.lines = kept, len(kept)
	return nil
}

func writeNames(w io.Writer, names map[string]string) error {
	buffer := bufio.NewWriter(w)
	lines := json.NewEncoder(buffer)
	for key, name := range names {
		_ = lines.Encode(map[string]string{key: name}) // Flush returns the first error.
	}
	return buffer.Flush()
}
