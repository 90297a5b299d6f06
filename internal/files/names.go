package files

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

const (
	// spareNames is how many lines a names file may have beyond twice the names that are needed.
	spareNames = 4096
	// namesInMemory is how many are kept there. Each takes about 200 bytes, so once there are more, all are read when
	// they are asked for.
	namesInMemory = 2*MaxSequences + 2*spareNames
)

// Names is a file that says what a node's owner calls its keys. Each line is a JSON
// object such as {"KEY": "holiday.mkv"}, and a later line wins. It is safe for concurrent use.
type Names struct {
	path string

	// writing is held while the file is written. A change takes mu too, so Of never waits for a write.
	writing, mu sync.Mutex
	known
	// reader is open once a name has had to be read.
	reader *os.File
	// unsure says that an error has left known without some of the file. It is guarded by writing.
	unsure bool
	steps  atomic.Uint64
}

// known is what is kept in memory of a names file.
type known struct {
	// byKey has all the names until it has no room. From then on it is nil, and index has their lines.
	byKey   map[string]keptName
	index   lineIndex
	indexed bool
	lines   int
}

type keptName struct {
	name   string
	offset int64
}

func (k *known) note(key, name string, offset int64) {
	k.lines++
	if k.indexed {
		k.index.add(key, offset)
		return
	}
	if k.byKey == nil {
		k.byKey = map[string]keptName{}
	}
	k.byKey[key] = keptName{name, offset}
	if len(k.byKey) > namesInMemory {
		k.index.fill(k.byKey)
		k.byKey, k.indexed = nil, true
	}
}

// ReadNames reads the file at path, if there is one. A name is not worth failing to start for. So it
// passes over a line that a crash has torn, and beside an error it returns the names that it could read.
func ReadNames(path string) (*Names, error) {
	n := &Names{path: path}
	return n, n.load()
}

// load reads the file anew.
func (n *Names) load() error {
	var read known
	err := n.scan(read.note)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	n.unsure = err != nil
	if err == nil || n.lines == 0 {
		n.know(read)
	}
	return err
}

func (n *Names) know(k known) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.known = k
	n.closeReader()
}

// Steps counts the lines that have been gone through and the writes that have been made. It shows that the disk works.
func (n *Names) Steps() uint64 { return n.steps.Load() }

// scan visits the names in the file in order, each with the offset of its line.
func (n *Names) scan(visit func(key, name string, offset int64)) error {
	f, err := Open(n.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	lines, offset := bufio.NewReaderSize(f, 1<<16), int64(0)
	for {
		line, err := lines.ReadBytes('\n')
		parseNames(line, func(key, name string) { visit(key, name, offset) })
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		offset += int64(len(line))
		n.steps.Add(1)
	}
}

func parseNames(line []byte, visit func(key, name string)) {
	if key, name, ok := parsePlain(line); ok {
		visit(key, name)
		return
	}
	var names map[string]string
	_ = json.Unmarshal(line, &names) // A torn line has none.
	for key, name := range names {
		visit(key, name)
	}
}

// parsePlain reads a line as appendName writes it if nothing has to be escaped, in a tenth of the decoder's time.
func parsePlain(line []byte) (key, name string, ok bool) {
	text, opens := strings.CutPrefix(string(line), `{"`)
	text, closes := strings.CutSuffix(text, "\"}\n")
	key, name, paired := strings.Cut(text, `":"`)
	plain := strings.Count(text, `"`) == 2 && !strings.Contains(text, `\`) && utf8.ValidString(text)
	whole := opens && closes && paired
	return key, name, whole && plain
}

// Empty reports whether no key has been given a name.
func (n *Names) Empty() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lines == 0
}

// Of returns the name of key, or "" if it has none or the disk cannot give it.
func (n *Names) Of(key string) string {
	name, _, _ := n.latest(key)
	return name
}

// latest returns the name of key, and the offset of its line or -1 if it was not read from one.
func (n *Names) latest(key string) (name string, offset int64, _ error) {
	name, offsets, reader, err := n.locate(key)
	if err != nil {
		return "", -1, err
	}
	for _, offset := range slices.Backward(offsets) {
		line, err := bufio.NewReaderSize(io.NewSectionReader(reader, offset, math.MaxInt32), 256).ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return "", -1, err
		}
		found := false
		parseNames(line, func(other, its string) {
			if other == key {
				name, found = strings.Clone(its), true // A listing keeps thousands, and has no use for their lines.
			}
		})
		if found {
			return name, offset, nil
		}
	}
	return name, -1, nil
}

// stands reports whether the line at an offset has the name that its key has now, and that is not empty.
func (n *Names) stands(key, name string, offset int64) (bool, error) {
	latest, at, err := n.latest(key)
	return name != "" && name == latest && at <= offset, err
}

// locate returns the name of key if that is in memory, and otherwise where it may be.
func (n *Names) locate(key string) (name string, offsets []int64, reader *os.File, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if line, has := n.byKey[key]; has {
		return line.name, nil, nil, nil
	}
	offsets = n.index.find(key)
	if len(offsets) > 0 && n.reader == nil {
		n.reader, err = os.Open(n.path)
	}
	return "", offsets, n.reader, err
}

// Close closes the file, if it is open for reading.
func (n *Names) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closeReader()
}

func (n *Names) closeReader() {
	_ = n.reader.Close() // Nothing was written to it, and it may be nil.
	n.reader = nil
}

// Add writes down names by their keys.
func (n *Names) Add(names map[string]string) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	defer n.steps.Add(1)
	text, offsets := []byte("\n"), map[string]int{} // It ends a torn line, if there is one.
	for key, name := range names {
		if was, _, err := n.latest(key); was != name || err != nil || n.unsure {
			offsets[key] = len(text)
			text = appendName(text, key, name)
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	f, err := Open(n.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	if err != nil {
		return err
	}
	start, seekErr := f.Seek(0, io.SeekEnd)
	_, err = f.Write(text)
	if err := errors.Join(seekErr, err, f.Sync(), f.Close()); err != nil {
		return noteIfFull(n.path, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lines++
	for key, offset := range offsets {
		n.note(key, names[key], start+int64(offset))
	}
	return nil
}

// Trim forgets all but the names of the needed keys, of which there are about count. It does so only
// once the file has grown to twice their size, so that the rewriting costs little for each name.
func (n *Names) Trim(count int, needed func(key string) bool) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	if n.unsure {
		if err := n.load(); err != nil {
			return err
		}
	}
	if n.lines <= 2*count+spareNames {
		return nil
	}
	var kept known
	err := Replace(n.path, 0o600, func(f *os.File) error {
		defer n.Close() // Windows cannot replace an open file.
		w, offset := bufio.NewWriter(f), int64(0)
		var unread error
		err := n.scan(func(key, name string, at int64) {
			stands, err := n.stands(key, name, at)
			unread = cmp.Or(unread, err)
			if _, has := kept.byKey[key]; has || !stands || !needed(key) {
				return
			}
			kept.note(key, name, offset)
			written, _ := w.Write(appendName(nil, key, name)) // Flush returns the first error.
			offset += int64(written)
		})
		return errors.Join(err, unread, w.Flush())
	})
	n.unsure = err != nil // The file may be either.
	if err == nil {
		n.know(kept)
	}
	return err
}

func appendName(text []byte, key, name string) []byte {
	line, _ := json.Marshal(map[string]string{key: name}) // Strings cannot fail.
	return append(append(text, line...), '\n')
}
