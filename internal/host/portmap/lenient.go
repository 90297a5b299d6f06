package portmap

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
)

// lenient mends the XML in a router's answers. Routers have stray bytes and bare ampersands in their names, declare
// encodings that they may or may not use, and end with zero bytes. All that we need of them is plain ASCII.
type lenient struct{ http.RoundTripper }

func (l lenient) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The length may be wrong too. If the document is cut short, its reader says so.
	body = mend(body)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, nil
}

var (
	declaration = regexp.MustCompile(`<\?xml[^>]*>`)
	// reference is an ampersand, and whatever would make it an entity.
	reference = regexp.MustCompile(`&(#?\w+;)?`)
	// plainReference is one for a character that mend would keep.
	plainReference = regexp.MustCompile(`^&(amp|lt|gt|quot|apos|#(3[2-9]|[4-9]\d|1[01]\d)|#x[2-6][[:xdigit:]]);$`)
)

func mend(document []byte) []byte {
	document = bytes.Map(func(r rune) rune {
		isSpace := r == '\t' || r == '\n' || r == '\r'
		if isSpace || (r >= ' ' && r <= '~') {
			return r
		}
		return -1
	}, document)
	return reference.ReplaceAllFunc(declaration.ReplaceAll(document, nil), func(found []byte) []byte {
		if plainReference.Match(found) {
			return found
		}
		return append([]byte("&amp;"), found[1:]...)
	})
}
