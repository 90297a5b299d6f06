// Package usertext undoes what editors, shells, mail programs and phones do to text on its way to the node.
// Every reader of a file or of a pasted value begins here.
package usertext

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNotText is for input that has a zero byte once it has been decoded.
var ErrNotText = errors.New("it has zero bytes, so it is not text, or is UTF-16 with no byte-order mark; save it as UTF-8")

// NewReader returns the text in r as UTF-8 with no byte-order mark. Notepad and PowerShell write that mark, and
// often UTF-16 after it. Text without one passes unchanged, since the names of files need not be valid UTF-8.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, textunicode.BOMOverride(transform.Nop))
}

var lineEnds = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// ReadAll returns all the text in r, with each line ended by "\n".
func ReadAll(r io.Reader) (string, error) {
	b, err := io.ReadAll(NewReader(r))
	text := lineEnds.Replace(string(b))
	if err == nil && strings.ContainsRune(text, 0) {
		return "", ErrNotText
	}
	return text, err
}

// ReadAtMost is ReadAll for text that may have so many bytes. It refuses more, and never cuts it short.
func ReadAtMost(r io.Reader, limit int64) (string, error) {
	limited := &io.LimitedReader{R: r, N: limit + 1}
	text, err := ReadAll(limited)
	if limited.N == 0 {
		return "", fmt.Errorf("it may have %d bytes at most", limit)
	}
	return text, err
}

// closers has what may end the text that each quote or bracket begins.
var closers = map[rune]string{
	'"': `"”`, '\'': `'’`, '`': "`", '“': `”"`, '‘': `’'`, '„': `“”`, '«': "»", '»': "«", '「': "」",
	'<': ">", '(': ")", '[': "]", '*': "*", '_': "_",
}

// Unwrap takes off the blank space around s, and any quotes or brackets that enclose all of it. After the closing
// one there may be the punctuation of a sentence.
func Unwrap(s string) string {
	for {
		s = strings.TrimFunc(s, isBlank)
		opener, start := utf8.DecodeRuneInString(s)
		inner := TrimPunctuation(s[start:])
		closer, size := utf8.DecodeLastRuneInString(inner)
		if size == 0 || !strings.ContainsRune(closers[opener], closer) {
			return s
		}
		s = inner[:len(inner)-size]
	}
}

// Clean is Unwrap for a value that never has an invisible character in it, such as a hash or a link.
// Web pages and chat programs put those into long words, so that a line can break there.
func Clean(s string) string {
	return Unwrap(strings.Map(func(r rune) rune {
		if isInvisible(r) {
			return -1
		}
		return r
	}, s))
}

var breakHints = strings.NewReplacer("\u00ad", "", "\u200b", "", "\u2060", "", "\ufeff", "")

// WithoutBreakHints takes out only those invisible characters that say where a line may break, and spell nothing.
func WithoutBreakHints(s string) string { return breakHints.Replace(s) }

// TrimPunctuation takes off one mark that ends a sentence or a clause. It leaves "...", where text is missing.
func TrimPunctuation(s string) string {
	last, size := utf8.DecodeLastRuneInString(s)
	if strings.ContainsRune(".,;:!?。", last) && !strings.HasSuffix(s, "..") {
		return s[:len(s)-size]
	}
	return s
}

// Word is Clean for a value that never ends in punctuation either.
func Word(s string) string { return TrimPunctuation(Clean(s)) }

func isInvisible(r rune) bool { return r >= utf8.RuneSelf && unicode.Is(unicode.Cf, r) }

func isBlank(r rune) bool { return unicode.IsSpace(r) || isInvisible(r) }
