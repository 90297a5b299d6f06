package torrent

import (
	"errors"
	"io"
	"strconv"
)

// maxText is how much of a string is kept, which is room for a magnet link with hundreds of trackers.
const maxText = 1 << 20

// maxDigits is more than any number in a torrent has.
const maxDigits = 64

var errSyntax = errors.New("not a torrent: it is not a bencoded dictionary with an info in it")

// A scanner reads bencoding as it comes. A stranger may have written it, so its memory does not grow with the file,
// and it does not recurse. After an error, it reads nothing more.
type scanner struct {
	r   io.Reader
	err error
	// buffer has been scanned up to at, and copied to tap up to tapped.
	buffer     []byte
	at, tapped int
	tap        io.Writer
	kept       []byte
}

func newScanner(r io.Reader) *scanner {
	return &scanner{r: r, buffer: make([]byte, 0, 32<<10), tap: io.Discard}
}

// copyTo has all that is scanned from here on written to w, which must not fail.
func (s *scanner) copyTo(w io.Writer) {
	_, _ = s.tap.Write(s.buffer[s.tapped:s.at])
	s.tap, s.tapped = w, s.at
}

// peek returns the next byte, or 0 after an error.
func (s *scanner) peek() byte {
	if s.at == len(s.buffer) && s.err == nil {
		s.copyTo(s.tap)
		n, err := io.ReadAtLeast(s.r, s.buffer[:cap(s.buffer)], 1)
		if errors.Is(err, io.EOF) {
			err = errSyntax
		}
		s.buffer, s.at, s.tapped, s.err = s.buffer[:n], 0, 0, err
	}
	if s.err != nil {
		return 0
	}
	return s.buffer[s.at]
}

// take moves past the next byte if that is b.
func (s *scanner) take(b byte) bool {
	if s.peek() != b {
		return false
	}
	s.at++
	return true
}

func (s *scanner) fail() {
	if s.err == nil {
		s.err = errSyntax
	}
}

// digits appends what comes before end to into, and moves past both.
func (s *scanner) digits(into []byte, end byte) []byte {
	for !s.take(end) && s.err == nil {
		into, s.at = append(into, s.buffer[s.at]), s.at+1
		if len(into) == maxDigits {
			s.fail()
		}
	}
	return into
}

// head returns at most so many bytes of the string that must come next, and moves past all of it. They are valid until
// the next call.
func (s *scanner) head(most int) []byte {
	s.kept = s.kept[:0]
	size, err := strconv.ParseUint(string(s.digits(make([]byte, 0, maxDigits), ':')), 10, 31)
	if err != nil {
		s.fail()
	}
	for left := int(size); left > 0 && s.err == nil; {
		s.peek()
		part := s.buffer[s.at:][:min(left, len(s.buffer)-s.at)]
		s.kept = append(s.kept, part[:min(len(part), most-len(s.kept))]...)
		s.at, left = s.at+len(part), left-len(part)
	}
	return s.kept
}

// text moves past the next value, and returns it if it is a string, or its digits if it is a number.
func (s *scanner) text() string {
	switch next := s.peek(); {
	case s.take('i'):
		return string(s.digits(nil, 'e'))
	case next == 'd' || next == 'l':
		s.skip()
		return ""
	}
	return string(s.head(maxText))
}

// skip moves past the next value.
func (s *scanner) skip() {
	for depth := 0; s.err == nil; {
		switch {
		case s.take('d') || s.take('l'):
			depth++
		case depth > 0 && s.take('e'):
			depth--
		case s.take('i'):
			s.digits(make([]byte, 0, maxDigits), 'e')
		default:
			s.head(0)
		}
		if depth == 0 {
			return
		}
	}
}

// fields says what to do with the values of a dictionary, by their names. Each function must move past its value.
type fields map[string]func()

// into returns a field that keeps its value's text.
func (s *scanner) into(text *string) func() { return func() { *text = s.text() } }

// dictionary moves past the next value, and reads the wanted fields if that is a dictionary. They may be in any order,
// as they may for the clients.
func (s *scanner) dictionary(wanted fields) {
	const maxName = 32 // That is longer than any which is wanted.
	if !s.take('d') {
		s.skip()
		return
	}
	for !s.take('e') && s.err == nil {
		if read := wanted[string(s.head(maxName))]; read != nil {
			read()
		} else {
			s.skip()
		}
	}
}
