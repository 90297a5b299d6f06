package keylist

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
)

// A JSON list is any number of documents. One is a key in a string, a list of those, or an object whose fields are
// named like the headings of a table. An object may also hold the list, as what "lanternway list --json" prints does.
// Documents are read as they come, so one may be of any length.

// containers are the fields that hold the list in the answers of this node, Transmission and qBittorrent.
var containers = []string{"publications", "arguments", "torrents"}

// maxDepth is far deeper than any program puts its list.
const maxDepth = 32

var (
	errNoField = fmt.Errorf(`%w: some JSON in the list is neither a key nor an object with a "key" or a "hash"`,
		lanternway.ErrInvalid)
	errLeft = errors.New("the caller has left")
)

// goesOn reports whether a document begins in line and goes on in rest. Otherwise the line stands alone, and any damage
// to it, as from a writer that was killed, costs no other.
func goesOn(line string, rest *bufio.Reader) bool {
	var err error
	for documents := json.NewDecoder(strings.NewReader(line)); err == nil; {
		err = documents.Decode(new(json.RawMessage))
	}
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		return false
	}
	if json.Valid([]byte(line + `"]`)) {
		return false // It ends within a string, which cannot have a line break.
	}
	next := firstAfterBlankLines(rest)
	if !strings.HasPrefix(line, "{") || string(next) != "{" {
		return len(next) > 0
	}
	line = strings.TrimSpace(line)
	return strings.ContainsAny(line[len(line)-1:], "[,:") && !startsWithDocument(rest)
}

// firstAfterBlankLines returns the next byte that is no line break, or nothing at the end.
func firstAfterBlankLines(r *bufio.Reader) []byte {
	for n := 1; ; n++ {
		ahead, err := r.Peek(n)
		if err != nil {
			return nil
		}
		if last := ahead[n-1]; (last != '\n' && last != '\r') || n == r.Size() {
			return ahead[n-1:]
		}
	}
}

// startsWithDocument tells an object that stands alone from one within another, by what comes after it.
func startsWithDocument(r *bufio.Reader) bool {
	ahead, _ := r.Peek(r.Size())
	values := json.NewDecoder(bytes.NewReader(ahead))
	if values.Decode(new(json.RawMessage)) != nil {
		return false
	}
	after := bytes.TrimSpace(ahead[values.InputOffset():])
	return len(after) == 0 || after[0] == '{'
}

// readJSON yields the entries in r up to its first damage, which it returns. It returns errLeft if yield has said no.
func readJSON(r io.Reader, yield func(Entry) bool) error {
	j := jsonList{Decoder: json.NewDecoder(r)}
	j.UseNumber()
	emit := func(e Entry) {
		if j.err == nil && !yield(e) {
			j.err = errLeft
		}
	}
	for j.more() {
		j.value(emit, 0)
	}
	if j.err == nil {
		if _, err := j.Token(); !errors.Is(err, io.EOF) {
			return err
		}
	}
	if rest, _ := io.ReadAll(j.Buffered()); strings.TrimSpace(string(rest)) == "```" && !errors.Is(j.err, errLeft) {
		return nil // It was pasted from a chat, in a fence.
	}
	return j.err
}

// A jsonList reads nothing more after its first error.
type jsonList struct {
	*json.Decoder
	err error
	// lists counts those that are open, within the innermost object.
	lists int
}

func (j *jsonList) more() bool { return j.err == nil && j.More() }

func (j *jsonList) note(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	j.err = cmp.Or(j.err, err)
}

func (j *jsonList) next() json.Token {
	if j.err != nil {
		return nil
	}
	token, err := j.Token()
	j.note(err)
	return token
}

// word moves past the next value, and returns it as text unless it is null, a list or an object.
func (j *jsonList) word() string { return j.wordFrom(j.next()) }

// remark reads the value of a field. A list or an object does not say that a torrent is public.
func (j *jsonList) remark(about *remarks, field string) {
	token := j.next()
	_, nests := token.(json.Delim)
	about.private = about.private || (nests && privateHeading().MatchString(field))
	about.take(field, j.wordFrom(token))
}

// wordFrom is like word, for a value that begins with token.
func (j *jsonList) wordFrom(token json.Token) string {
	if _, nests := token.(json.Delim); !nests && token != nil {
		return fmt.Sprint(token)
	}
	for depth := 0; j.err == nil; token = j.next() {
		switch token {
		case json.Delim('['), json.Delim('{'):
			depth++
		case json.Delim(']'), json.Delim('}'):
			depth--
		}
		if depth == 0 || j.isTooDeep(depth) {
			break
		}
	}
	return ""
}

func (j *jsonList) isTooDeep(depth int) bool {
	if depth > maxDepth {
		j.note(fmt.Errorf("it is nested more than %d deep", maxDepth))
	}
	return depth > maxDepth
}

// value reads one that must name something.
func (j *jsonList) value(emit func(Entry), depth int) {
	if !j.valueIfAny(emit, depth) {
		emit(Entry{Err: errNoField})
	}
}

// valueIfAny reports false for null and for an empty string.
func (j *jsonList) valueIfAny(emit func(Entry), depth int) bool {
	token := j.next()
	switch text, isText := token.(string); {
	case token == nil, token == "":
		return false
	case isText && j.lists > 1 && keyHeading().MatchString(text):
		// Its rows may mark some torrents as private, so their hashes must not be picked out.
		j.note(errors.New(`it is a table of lists; ask for the format "objects"`))
	case isText:
		c, err := lanternway.ParseContent(text)
		emit(Entry{Content: c, Err: err})
	case !j.container(token, emit, depth):
		emit(Entry{Err: errNoField})
	}
	return true
}

// object reads the rest of one. Its own keys wait for its end, since any field may say that they are private.
func (j *jsonList) object(emit func(Entry), depth int) {
	var own, result []Entry
	var about remarks
	found, keep := false, func(e Entry) { own = append(own, e) }
	for j.more() {
		field := j.word()
		switch c, isKey := asKey(field); {
		case isKey: // as from ipfs pin ls
			emit(j.remarks().on(Entry{Content: c}))
			found = true
		case field == "result":
			found = j.container(j.next(), func(e Entry) { result = append(result, e) }, depth) || found
		case slices.Contains(containers, field):
			found = j.container(j.next(), keep, depth) || found
		case field == "info": // as in a torrent's file
			about.private = j.remarks().private || about.private
		case keyHeading().MatchString(field):
			found = j.valueIfAny(func(e Entry) {
				e.Content = asNamed(field, e.Content)
				keep(e)
			}, depth) || found
		case field == "instance": // A problem of this node's has the key only in its path.
			if c, err := lanternway.ParseContent(strings.TrimPrefix(j.word(), "/v1/providers/")); err == nil {
				own, found = append(own, Entry{Content: c}), true
			}
		default:
			j.remark(&about, field)
		}
	}
	j.next()
	if !found {
		emit(Entry{Err: errNoField})
	}
	if len(own) == 0 {
		own = result // Beside a key it is some other result than Transmission's.
	}
	for _, e := range own {
		emit(about.on(e))
	}
}

// container reads the rest of a list or an object. It reports false if first begins neither, as Transmission's older
// "result" does not.
func (j *jsonList) container(first json.Token, emit func(Entry), depth int) bool {
	if j.isTooDeep(depth) {
		return false
	}
	defer func(open int) { j.lists = open }(j.lists)
	switch first {
	case json.Delim('['):
		j.lists++
		for j.more() {
			j.value(emit, depth+1)
		}
		j.next()
	case json.Delim('{'):
		j.lists = 0
		j.object(emit, depth+1)
	default:
		return false
	}
	return true
}

// remarks reads the value of a field whose name is a key.
func (j *jsonList) remarks() (about remarks) {
	switch j.next() {
	case json.Delim('['):
		for j.more() {
			j.word()
		}
		j.next()
	case json.Delim('{'):
		for j.more() {
			j.remark(&about, j.word())
		}
		j.next()
	}
	return about
}
