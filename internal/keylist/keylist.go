// Package keylist reads lists of keys as people save them and as other programs print them.
//
// A line is a key alone, a line of one of the formats in formats.go, or a row of a table that has a key in it.
// The whole list may also be JSON. What could be read in two ways is an error, and never a guess.
package keylist

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/usertext"
)

// An Entry is one thing that a list names.
type Entry struct {
	// Line counts from 1. It is 0 in JSON.
	Line int
	// Either Path is a file or a folder, or Content is set, or Err says why neither is.
	Path string
	lanternway.Content
	Err error

	mayBeTitle bool
}

// maxLine is room for a magnet link with hundreds of trackers, or for ten thousand hashes on one line.
const maxLine = 1 << 20

// maxRow is the longest row of several lines.
const maxRow = 4096

var errOpenQuote = fmt.Errorf("%w: a quote is not closed, so the rest of the list is left out", lanternway.ErrInvalid)

// startsJSON tells JSON from the name of a file such as "[1928] Steamboat.mkv".
var startsJSON = regexp.MustCompile(`^\s*(\{\s*("|$)|\[\s*("|\{|\]\s*$|$))`)

// Read yields the entries of the list in r as they come. isPath says whether some text names a file or a folder,
// which then stands for itself whatever it looks like. A bad line is an entry with an error, and the list goes on.
func Read(r io.Reader, isPath func(string) bool) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var t table
		// The errors of the first lines wait, and are dropped if a table's headings follow.
		var titles []Entry
		release := func() bool {
			held := titles
			titles = nil
			return t.headings != nil || !slices.ContainsFunc(held, func(e Entry) bool { return !yield(e) })
		}
		t.read(r, isPath, func(e Entry) bool {
			if e.mayBeTitle && e.Line <= maxTitleLines {
				titles = append(titles, e)
				return true
			}
			return release() && yield(e)
		})
		release()
	}
}

// maxTitleLines is how far down a title may go.
const maxTitleLines = 4

func (t *table) read(r io.Reader, isPath func(string) bool, yield func(Entry) bool) {
	text := bufio.NewReader(usertext.NewReader(r))
	for number := 1; ; number++ {
		line, err := readLine(text)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				yield(Entry{Line: number, Err: err})
			}
			return
		}
		if !t.begun && startsJSON.MatchString(line) && !isPath(line) {
			readJSON(io.MultiReader(strings.NewReader(line), text), yield)
			return
		}
		first := number
		for err == nil && t.hasOpenQuote(line) && len(line) < maxRow {
			var rest string
			rest, err = readLine(text)
			line, number = line+" "+rest, number+1
		}
		if t.hasOpenQuote(line) {
			yield(Entry{Line: first, Err: errOpenQuote})
			return
		}
		for _, e := range t.entriesIn(line, isPath) {
			e.Line, e.mayBeTitle = first, e.Err != nil && t.mayBeTitle(line)
			if !yield(e) {
				return
			}
		}
	}
}

// readLine returns the text up to the next LF, CRLF or CR. Unlike a Scanner it takes no more than that from r.
func readLine(r *bufio.Reader) (string, error) {
	var line []byte
	for len(line) <= maxLine {
		switch b, err := r.ReadByte(); {
		case errors.Is(err, io.EOF) && len(line) > 0, b == '\n':
			return string(line), nil
		case err != nil:
			return "", err
		case b == '\r':
			if next, _ := r.Peek(1); bytes.Equal(next, []byte("\n")) {
				_, _ = r.Discard(1) // It has just been peeked at.
			}
			return string(line), nil
		case b == 0:
			return "", fmt.Errorf("%w, or leave out -print0 or -z", usertext.ErrNotText)
		default:
			line = append(line, b)
		}
	}
	return "", fmt.Errorf("a line may have %d bytes at most", maxLine)
}

func (t *table) entriesIn(line string, isPath func(string) bool) (entries []Entry) {
	trimmed := strings.TrimSpace(line)
	for _, path := range []string{line, trimmed, usertext.Unwrap(line)} {
		// An empty comment of two slashes is also a name for the root folder.
		if path != "" && trimmed != "//" && isPath(path) {
			t.begun = true
			return []Entry{{Path: path}}
		}
	}
	contents, err := t.contentsIn(trimmed)
	if err != nil {
		return []Entry{{Err: err}}
	}
	for _, c := range contents {
		t.begun, entries = true, append(entries, Entry{Content: c})
	}
	return entries
}
