package files

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// maxText is far more than any file of settings has. A larger one was named by mistake.
const maxText = 1 << 20

// readText reads a file that a person may have saved, in any editor.
func readText(path string) ([]byte, error) {
	raw, err := readAll(path, maxText+1)
	if err != nil {
		return nil, err
	}
	return textOf(path, bytes.NewReader(raw))
}

// textOf is readText for a file that is open.
func textOf(path string, f io.Reader) ([]byte, error) {
	limited := &io.LimitedReader{R: f, N: maxText + 1}
	text, err := usertext.ReadAll(limited)
	switch {
	case errors.Is(err, usertext.ErrNotText):
		return nil, &Error{Path: path, Err: err}
	case limited.N == 0:
		return nil, &Error{Path: path, Err: fmt.Errorf("it has over %d bytes, so it is some other kind of file", maxText)}
	}
	return []byte(text), err
}

const backslashAdvice = `a backslash between double quotes begins an escape; put a Windows path between single quotes`

var quotedBackslash = lazy.Regexp(`"[^"]*\\`)

// likelyCause explains a line that is not valid TOML, if it shows what an editor has done to it.
func likelyCause(text []byte, number int) (cause string) {
	lines := strings.Split(string(text), "\n")
	switch line := lines[min(max(number, 1), len(lines))-1]; {
	case strings.HasPrefix(lines[0], `{\rtf`):
		return "the file is rich text; save it as plain text"
	case strings.HasPrefix(line, "```"):
		return "remove the lines of backticks, with which a chat program marks code"
	case !utf8.ValidString(line):
		return "the file is not in UTF-8; save it in that encoding"
	case strings.ContainsAny(line, "“”„‘’"):
		return `it has curly quotes; write straight ones, like "this"`
	case strings.Contains(line, "\u00a0"):
		return "it has a no-break space, as text from a web page often does; type the line again"
	case quotedBackslash().MatchString(line):
		return backslashAdvice
	}
	return ""
}
