// Package keylist reads lists of keys as people save them and as other programs print them.
//
// A line is a key alone, a line of one of the formats in formats.go, or a row of a table that has a key in it.
// The whole list may also be JSON. What could be read in two ways is an error, and never a guess.
package keylist

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// An Entry is one thing that a list names.
type Entry struct {
	// Line counts from 1. It is 0 in JSON whose documents have several lines.
	Line int
	// Either Path is a file or a folder, or Content is set, or Err says why neither is. [ErrComment] is no fault.
	Path string
	lanternway.Content
	Err error
	// Private says that the list calls it a private torrent.
	Private bool

	mayBeTitle bool
}

// remarks are what a row or an object says beside its keys.
type remarks struct {
	name    string
	private bool
}

// take takes a cell or a field.
func (r *remarks) take(heading, text string) {
	switch {
	case privateHeading().MatchString(heading):
		r.private = r.private || !notPrivate().MatchString(text)
	case strings.EqualFold(heading, "name"):
		r.name = cmp.Or(text, r.name)
	case nameHeading().MatchString(heading):
		r.name = cmp.Or(r.name, text)
	}
}

func (r remarks) on(e Entry) Entry {
	e.Name, e.Private = cmp.Or(e.Name, r.name), e.Private || r.private
	return e
}

// maxLine is room for a magnet link with hundreds of trackers, or for ten thousand hashes on one line.
const maxLine = 1 << 20

// maxRow is the longest row of several lines.
const maxRow = 4096

var (
	errOpenQuote = fmt.Errorf("%w: a quote is not closed, so the rest of the list is left out", lanternway.ErrInvalid)
	errLongLine  = fmt.Errorf("a line may have %d bytes at most", maxLine)
	errZeroByte  = fmt.Errorf("%w, or leave out -print0 or -z", usertext.ErrNotText)
)

// startsJSON tells JSON from the name of a file such as "[1928] Steamboat.mkv".
var startsJSON = lazy.Regexp(`^\s*(\{\s*("|$)|\[\s*("|\{|\]\s*$|$))`)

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
	for number, isJSON, blanks := 1, false, 0; ; number++ {
		line, err := readLine(text)
		blanks++
		if line != "" || err != nil {
			blanks = 0
		} else if blanks > 1 {
			continue // Only the first of several can end anything.
		}
		isJSON = isJSON || (t.mayBeJSON(line) && !isPath(line))
		isLong := errors.Is(err, errLongLine)
		spansLines := isJSON && (isLong || (err == nil && goesOn(line, text)))
		// Zero bytes before any entry say that this is no list at all.
		isDamaged := isLong || (errors.Is(err, errZeroByte) && t.begun)
		switch {
		case errors.Is(err, io.EOF):
			return
		case spansLines:
			if err := readJSON(io.MultiReader(strings.NewReader(line), text), yield); err != nil && !errors.Is(err, errLeft) {
				yield(Entry{Err: fmt.Errorf("%w, so the rest of the list is left out", badJSON(err))})
			}
			return
		case isDamaged:
			if !yield(Entry{Line: number, Err: err}) {
				return
			}
			skipLine(text)
			continue
		case err != nil:
			yield(Entry{Line: number, Err: fmt.Errorf("%w; the rest of the list is left out", err)})
			return
		case isJSON:
			t.begun = true
			if !readJSONLine(line, number, yield) {
				return
			}
			continue
		}
		lines := []string{line}
		for err == nil && t.hasOpenQuote(line) && len(line) < maxRow {
			var rest string
			rest, err = readLine(text)
			line, lines = line+" "+rest, append(lines, rest)
		}
		if t.hasOpenQuote(line) {
			yield(Entry{Line: number, Err: errOpenQuote})
			return
		}
		rows := []string{line}
		if t.areSeveralRows(lines) {
			rows = lines
		}
		for i, row := range rows {
			for _, e := range t.entriesIn(row, isPath) {
				e.Line, e.mayBeTitle = number+i, e.Err != nil && !errors.Is(e.Err, ErrComment) && t.mayBeTitle(row)
				if !yield(e) {
					return
				}
			}
		}
		number += len(lines) - 1
	}
}

var colourCode = lazy.Regexp(`\x1b\[[\d;]*[mK]`)

// asTyped takes out what a terminal's colours and a web page's no-break spaces add to a line that is copied.
func asTyped(line string) string {
	return strings.ReplaceAll(colourCode().ReplaceAllString(line, ""), "\u00a0", " ")
}

// mayBeJSON tells the start of a document from a row whose name begins with a bracket.
func (t *table) mayBeJSON(line string) bool {
	if t.begun || t.headings != nil || !startsJSON().MatchString(line) {
		return false
	}
	// No document has a key outside its strings.
	return !hasKey().MatchString(quoted().ReplaceAllString(line, ""))
}

var quoted = lazy.Regexp(`"(\\.|[^"\\])*("|$)`)

func badJSON(err error) error {
	return fmt.Errorf("%w: the list begins as JSON, and then: %w", lanternway.ErrInvalid, err)
}

// readJSONLine reports whether the caller wants more.
func readJSONLine(line string, number int, yield func(Entry) bool) bool {
	err := readJSON(strings.NewReader(line), func(e Entry) bool {
		e.Line = number
		return yield(e)
	})
	return err == nil || (!errors.Is(err, errLeft) && yield(Entry{Line: number, Err: badJSON(err)}))
}

// skipLine passes over the rest of a damaged line.
func skipLine(r *bufio.Reader) {
	for err := errLongLine; errors.Is(err, errLongLine) || errors.Is(err, errZeroByte); {
		_, err = readLine(r)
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
			return "", errZeroByte
		default:
			line = append(line, b)
		}
	}
	return string(line), errLongLine
}

func (t *table) entriesIn(line string, isPath func(string) bool) (entries []Entry) {
	line = strings.TrimPrefix(line, "\ufeff") // Each of several joined files may begin with a byte-order mark.
	trimmed := strings.TrimSpace(line)
	for _, path := range []string{line, trimmed, usertext.Unwrap(line)} {
		// An empty comment of two slashes is also a name for the root folder.
		if path != "" && trimmed != "//" && isPath(path) {
			t.begun = true
			return []Entry{{Path: path}}
		}
	}
	if e, isEscaped := asEscaped(line); isEscaped {
		t.begun = true
		return []Entry{e}
	}
	line, isArmour := t.signature.unwrap(asTyped(line))
	if isArmour {
		return nil
	}
	contents, err := t.contentsIn(line)
	if err == nil && len(contents) == 0 {
		err = t.whyPassedOver(strings.TrimSpace(line))
	}
	if hasNoKey := err != nil || len(contents) == 0; hasNoKey && t.private == (privateColumn{}) {
		t.private.takeHeadings(line)
	}
	if err != nil {
		return []Entry{{Err: err}}
	}
	private := len(contents) > 0 && t.private.marks(line)
	for _, c := range contents {
		t.begun, entries = true, append(entries, Entry{Content: c, Private: private})
	}
	return entries
}
